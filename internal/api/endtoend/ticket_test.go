package endtoend

import (
	"encoding/json"
	"net/http"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func createTicketURL(t *testing.T, eventsURL, token string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, eventsURL+"/tickets", nil)
	apitest.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	var ticket client.Ticket
	apitest.RequireNoError(t, json.NewDecoder(response.Body).Decode(&ticket))
	return eventsURL + "?ticket=" + ticket.Ticket
}

func expectFinalStatus(t *testing.T, ticketURL string, expected int) {
	var status int
	apitest.WaitUntil(t, "the read has a final answer", func() bool {
		response, err := http.Get(ticketURL)
		apitest.RequireNoError(t, err)
		response.Body.Close()
		status = response.StatusCode
		return status != http.StatusServiceUnavailable
	})
	if status != expected {
		t.Errorf("the status is %d, expected %d", status, expected)
	}
}

func TestTicketOutlastsARestartButNotItsToken(t *testing.T) {
	c := startCluster(t, 3)
	home, alice := c.findHome("alice"), c.openAccount("alice")
	device, err := alice.CreateDevice(t.Context(), client.NewDevice{Name: "browser"})
	apitest.RequireNoError(t, err)
	ticketURL := createTicketURL(t, home.APIURL+"/v1/accounts/alice/events", device.Token)
	c.restartRelay(home.Index)
	expectFinalStatus(t, ticketURL, http.StatusOK)
	apitest.RequireNoError(t, alice.RevokeDevice(t.Context(), device.ID))
	c.restartRelay(home.Index)
	expectFinalStatus(t, ticketURL, http.StatusUnauthorized)
}

func TestTicketOutlastsARenameOnAShardedRelay(t *testing.T) {
	c := newRenameCluster(startShardedCluster(t))
	accountsURL := c.Processes[1].APIURL + "/v1/accounts/"
	ticketURLs := []string{createTicketURL(t, accountsURL+"sam/events", c.sam.Token), createTicketURL(t, accountsURL+"tom/events", c.tom.Token)}
	c.publishHandles("samuel", "sam")
	for _, ticketURL := range ticketURLs {
		expectFinalStatus(t, ticketURL, http.StatusOK)
	}
}

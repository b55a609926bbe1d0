package endtoend

import (
	"encoding/json"
	"net/http"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func TestTicketOutlastsARestartButNotItsToken(t *testing.T) {
	c := startCluster(t, 3)
	home, alice := c.findHome("alice"), c.openAccount("alice")
	device, err := alice.CreateDevice(t.Context(), client.NewDevice{Name: "browser"})
	apitest.RequireNoError(t, err)
	eventsURL := home.APIURL + "/v1/accounts/alice/events"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, eventsURL+"/tickets", nil)
	apitest.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+device.Token)
	response, err := http.DefaultClient.Do(request)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	var ticket client.Ticket
	apitest.RequireNoError(t, json.NewDecoder(response.Body).Decode(&ticket))
	expectStatus := func(expected int) {
		var status int
		apitest.WaitUntil(t, "the read has a final answer", func() bool {
			response, err := http.Get(eventsURL + "?ticket=" + ticket.Ticket)
			apitest.RequireNoError(t, err)
			response.Body.Close()
			status = response.StatusCode
			return status != http.StatusServiceUnavailable
		})
		if status != expected {
			t.Errorf("the status is %d, expected %d", status, expected)
		}
	}
	c.restartRelay(home.Index)
	expectStatus(http.StatusOK)
	apitest.RequireNoError(t, alice.RevokeDevice(t.Context(), device.ID))
	c.restartRelay(home.Index)
	expectStatus(http.StatusUnauthorized)
}

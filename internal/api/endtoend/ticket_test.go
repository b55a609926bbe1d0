package endtoend

import (
	"net/http"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestTicketOutlastsARestartButNotItsToken(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home, alice := c.FindHome("alice"), c.OpenAccount("alice")
	device, err := alice.CreateDevice(t.Context(), client.NewDevice{Name: "browser"})
	apitest.RequireNoError(t, err)
	ticketURL := clustertest.CreateTicketURL(t, home.APIURL+"/v1/accounts/alice/events", device.Token)
	c.RestartRelay(home.Index)
	clustertest.ExpectFinalStatus(t, ticketURL, http.StatusOK)
	apitest.RequireNoError(t, alice.RevokeDevice(t.Context(), device.ID))
	c.RestartRelay(home.Index)
	clustertest.ExpectFinalStatus(t, ticketURL, http.StatusUnauthorized)
}

func TestTicketOutlastsARenameOnAShardedRelay(t *testing.T) {
	c := clustertest.NewRenameCluster(startShardedCluster(t))
	accountsURL := c.Processes[1].APIURL + "/v1/accounts/"
	ticketURLs := []string{clustertest.CreateTicketURL(t, accountsURL+"sam/events", c.Sam.Token), clustertest.CreateTicketURL(t, accountsURL+"tom/events", c.Tom.Token)}
	c.PublishHandles("samuel", "sam")
	for _, ticketURL := range ticketURLs {
		clustertest.ExpectFinalStatus(t, ticketURL, http.StatusOK)
	}
}

package browsertest

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestEventSourceReconnectsAfterItsTicketHasExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits a minute for a ticket to expire")
	}
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("bob")
	b := startBrowser(t, home.APIURL+"/healthz")
	ticketURL := clustertest.CreateTicketURL(t, home.APIURL+"/v1/accounts/bob/events", home.Accounts["bob"])
	expiresAt := time.Now().Add(62 * time.Second)
	b.evaluateExpression(`window.bodies = []; window.openCount = 0; window.source = new EventSource(%q);
		source.onopen = () => openCount++;
		source.onmessage = ({data, lastEventId}) => {
			const event = JSON.parse(data);
			if (event.type === "message") bodies.push(event.cursor === lastEventId ? event.body : lastEventId);
		}; true`, ticketURL)
	c.RunCommand("send --timeout 1m --from alice --to bob before")
	b.waitForExpression(`bodies.join() === "before"`)
	time.Sleep(time.Until(expiresAt))
	clustertest.ExpectFinalStatus(t, ticketURL, http.StatusUnauthorized)

	// Without its peers the restarted relay is not ready, and refuses the first reconnects.
	signalPeers := func(signal syscall.Signal) {
		for _, process := range c.Processes {
			if process != home {
				process.Signal(signal)
			}
		}
	}
	signalPeers(syscall.SIGSTOP)
	c.KillRelay(home.Index)
	apitest.RequireNoError(t, home.Start())
	b.waitForExpression(`openCount > 1`)
	signalPeers(syscall.SIGCONT)
	c.RunCommand("send --timeout 1m --from alice --to bob after")
	b.waitForExpression(`bodies.join() === "before,after"`)
}

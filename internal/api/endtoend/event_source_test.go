package endtoend

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func TestEventSourceReconnectsAfterItsTicketHasExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits a minute for a ticket to expire")
	}
	c := startCluster(t, 3)
	home := c.findHome("bob")
	b := startBrowser(t, home.APIURL+"/healthz")
	ticketURL := createTicketURL(t, home.APIURL+"/v1/accounts/bob/events", home.Accounts["bob"])
	expiresAt := time.Now().Add(62 * time.Second)
	b.evaluateExpression(`window.bodies = []; window.openCount = 0; window.source = new EventSource(%q);
		source.onopen = () => openCount++;
		source.onmessage = ({data, lastEventId}) => {
			const event = JSON.parse(data);
			if (event.type === "message") bodies.push(event.cursor === lastEventId ? event.body : lastEventId);
		}; true`, ticketURL)
	c.runCommand("send --timeout 1m --from alice --to bob before")
	b.waitForExpression(`bodies.join() === "before"`)
	time.Sleep(time.Until(expiresAt))
	expectFinalStatus(t, ticketURL, http.StatusUnauthorized)

	// Without its peers the restarted relay is not ready, and refuses the first reconnects.
	signalPeers := func(signal syscall.Signal) {
		for _, process := range c.Processes {
			if process != home {
				process.Signal(signal)
			}
		}
	}
	signalPeers(syscall.SIGSTOP)
	c.killRelay(home.Index)
	apitest.RequireNoError(t, home.Start())
	b.waitForExpression(`openCount > 1`)
	signalPeers(syscall.SIGCONT)
	c.runCommand("send --timeout 1m --from alice --to bob after")
	b.waitForExpression(`bodies.join() === "before,after"`)
}

package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleLeavesItsFailedMachine(t *testing.T) {
	for _, name := range []string{"killed", "frozen"} {
		t.Run(name, func(t *testing.T) {
			c, leader := clustertest.StartGroupCluster(t)
			bob, page := c.OpenAccount("bob"), startBrowser(t, leader.APIURL)
			page.submitForm("#sign-in", "alice", leader.Accounts["alice"], "")
			clustertest.SendMessage(t, bob, client.Message{To: "alice", Body: "before"})
			page.waitForText("#messages", "before")
			leader.Signal(clustertest.LeaderFaults[name])
			page.submitForm("#composer", "first")
			page.submitForm("#composer", "second")
			page.waitForText(".outgoing:has(.delivered)", "second")
			clustertest.ExpectBodies(t, bob, "first", "second")
		})
	}
}

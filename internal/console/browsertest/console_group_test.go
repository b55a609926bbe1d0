package browsertest

import (
	"fmt"
	"net/http/httptest"
	"syscall"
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

func TestConsoleLeavesAFrozenMachineBehindTLSAndALoadBalancer(t *testing.T) {
	c, leader := clustertest.StartGroupCluster(t)
	balancer := newLoadBalancer(leader)
	server := httptest.NewTLSServer(balancer)
	t.Cleanup(server.Close)
	bob, page := c.OpenAccount("bob"), startBrowser(t, server.URL)
	page.submitForm("#sign-in", "alice", leader.Accounts["alice"], "")
	clustertest.SendMessage(t, bob, client.Message{To: "alice", Body: "before"})
	page.waitForText("#messages", "before")
	failOver(syscall.SIGSTOP)(c, balancer)
	page.submitForm("#composer", "after")
	page.waitForText(".outgoing:has(.delivered)", "after")
	clustertest.ExpectBodies(t, bob, "after")
}

func TestConsoleShowsTheFiguresOfTheWholeGroup(t *testing.T) {
	c, leader := clustertest.StartGroupCluster(t)
	follower := listFollowers(c, leader)[0]
	page := startBrowser(t, follower.APIURL)
	page.submitForm("#sign-in", "", "", leader.AdminToken)
	expectedAccounts := fmt.Sprint("Hosted accounts", len(leader.Accounts), "Machines3")
	page.waitForText("#figures", expectedAccounts+"Spare machines1")
	page.waitForText("#readiness.ready", "relay ready")
	c.KillRelay(follower.Index)
	page.waitForText("#figures", expectedAccounts+"Spare machines0")
	page.waitForText("#readiness:not(.ready)", "no machine to spare")
}

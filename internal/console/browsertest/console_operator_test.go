package browsertest

import (
	"fmt"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleBlocksASenderAndInvitesForTheOperator(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home, bob := c.FindHome("alice"), c.OpenAccount("bob")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "", "", home.AdminToken)
	page.waitForText("#identity", "operator")
	page.clickElement("#open-operator")
	page.submitForm("#block-sender", "nobody")
	page.waitForText("#operator [role=alert]", "nobody")
	page.submitForm("#block-sender", "bob")
	page.waitForText("#operator-blocks", "bob is blocked")
	_, err := bob.Send(t.Context(), client.Message{To: "alice", Body: "blocked"})
	apitest.RequireNoError(t, err)
	clustertest.WaitForEvents(t, bob, client.EventFailed, 1)
	page.clickElement("#operator-blocks button")
	page.waitForExpression(`document.querySelector("#operator-blocks").childElementCount === 0`)
	c.RunCommand("send --from bob --to alice unblocked")
	c.ExpectBodies("alice", "unblocked")

	page.clickElement("#create-invitation")
	page.waitForText("#invitation", "hm_invite_")
	page.waitForText("#operator", "It works once the publishers")
	c.PublishRequests()
	c.RunCommand(fmt.Sprint("signup dana --url ", home.APIURL, " --invite ", page.evaluateExpression(`document.querySelector("#invitation").textContent`)))
}

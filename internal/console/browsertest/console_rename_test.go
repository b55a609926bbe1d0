package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func openByID(c *clustertest.RenameCluster, account client.Enrolment) *client.Account {
	return c.Processes[1].Client.Account(account.ID, account.Token)
}

// blockRequests fails the requests whose URL matches one of patterns, and no others.
func (b *browser) blockRequests(patterns ...string) {
	b.callMethod("Network.enable", nil)
	b.callMethod("Network.setBlockedURLs", parameters{"urls": append([]string{}, patterns...)})
}

func TestConsoleKeepsAConversationWithItsAccountWhenTheHandleIsReassigned(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	clustertest.SendMessage(t, openByID(c, c.Sam), client.Message{To: "alice", Body: "question"})
	page := openConsole(c.Cluster)
	page.waitForText("#messages", "question")
	page.blockRequests("*/messages")
	page.submitForm("#composer", "queued")
	page.waitForText(".outgoing", "retrying")
	c.PublishHandles("samuel", "sam")
	page.blockRequests()
	page.clickButton(".message", "Reply")
	page.submitForm("#composer", "reply")
	clustertest.ExpectBodies(t, openByID(c, c.Sam), "queued", "reply")
	page.waitForText("#thread-title", "samuel")

	page.reloadPage()
	page.submitForm("#open-conversation", "sam")
	page.waitForText("#conversations", "samuel")
	page.waitForExpression(messageCountExpression + " === 0")
	page.submitForm("#composer", "for the new holder")
	clustertest.ExpectBodies(t, openByID(c, c.Tom), "for the new holder")
}

func TestConsoleKeepsTheOrderOfAHandleAndAnIDThatAreTypedDuringAnOutage(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.blockRequests("*/v1/addresses/*")
	for _, entry := range [][2]string{{"nobody", "refused"}, {"bob", "first"}, {c.GetAccountID("bob"), "second"}, {"bob", "third"}} {
		page.submitForm("#open-conversation", entry[0])
		page.submitForm("#composer", entry[1])
	}
	page.typeKeys("draft")
	page.blockRequests()
	c.ExpectBodies("bob", "first", "second", "third")
	page.waitForExpression(messageCountExpression + " === 3")
	page.expectValue(draftExpression, "draft")
}

func TestConsoleKeepsUnsentTextWhenItsAccountIsRenamed(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	page := startBrowser(t, c.Processes[1].APIURL)
	device, err := openByID(c, c.Sam).CreateDevice(t.Context(), client.NewDevice{Name: "browser"})
	apitest.RequireNoError(t, err)
	page.submitForm("#sign-in", "sam", device.Token)
	page.openConversation("alice", c.GetAccountID("alice"))
	page.blockRequests("*/messages")
	page.typeKeys("unsent\ndraft")
	c.PublishHandles("samuel", "sam")
	page.waitForText("#identity", "samuel")
	apitest.RequireNoError(t, openByID(c, c.Sam).RevokeDevice(t.Context(), device.ID))
	page.waitForText("#sign-in-again", "")
	page.loadPage("Runtime.evaluate", parameters{"expression": `document.querySelector("#sign-in-again").click()`})
	page.blockRequests()
	page.submitForm("#sign-in", "samuel", c.Sam.Token)
	page.clickButton(".outgoing", "Send again") // with another token, the console does not repeat it by itself
	c.ExpectBodies("alice", "unsent")
	page.expectValue(draftExpression, "draft")
}

func TestConsoleLoadsTheValuesThatAnEarlierVersionStoredByHandle(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: "bob", Body: "saved", IdempotencyKey: "1"})
	page := startBrowser(t, home.APIURL)
	page.evaluateExpression(`Object.entries({
		"credentials.v1": { handle: "alice", token: %q, adminToken: "" },
		"drafts.v1.alice": { peer: "bob", drafts: [["bob", { text: "draft" }]] },
		"outbox.v1.alice": ["saved", "unsent"].map((body, index) => ({ message: { to: "bob", body, idempotency_key: String(index + 1) }, state: "sending" })),
	}).forEach(([name, value]) => sessionStorage.setItem("hypermesh." + name, JSON.stringify(value)))`, home.Accounts["alice"])
	page.reloadPage()
	c.ExpectBodies("bob", "saved", "unsent")
	page.waitForText(".outgoing:has(.delivered)", "unsent")
	page.expectValue(draftExpression, "draft")
}

func TestConsoleSendsToHandlesThatAreDotSegments(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	c.PublishHandles(".", "..")
	page := openConsole(c.Cluster)
	for handle, account := range map[string]client.Enrolment{".": c.Sam, "..": c.Tom} {
		page.submitForm("#open-conversation", handle)
		page.submitForm("#composer", "text")
		clustertest.ExpectBodies(t, openByID(c, account), "text")
	}
}

func TestConsoleSendsToTheNewHolderOfAHandleThatIsTypedDuringAnOutage(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	clustertest.SendMessage(t, openByID(c, c.Sam), client.Message{To: "alice", Body: "question"})
	page := openConsole(c.Cluster)
	page.waitForText("#messages", "question")
	page.blockRequests("*/v1/addresses/*")
	c.PublishHandles("samuel", "sam")
	page.submitForm("#open-conversation", "sam")
	page.submitForm("#composer", "for the new holder")
	page.blockRequests()
	clustertest.ExpectBodies(t, openByID(c, c.Tom), "for the new holder")
}

func TestConsoleSignsInAsAndTracesHandlesThatAreDotSegments(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	c.PublishHandles(".", "..")
	page := startBrowser(t, c.Processes[1].APIURL)
	page.submitForm("#sign-in", ".", c.Sam.Token)
	page.submitForm("#trace", "..")
	page.waitForExpression(`performance.getEntriesByType("resource").some(({ name, responseStatus }) => name.includes("/v1/traces/` + c.Tom.ID + `") && responseStatus === 200)`)
}

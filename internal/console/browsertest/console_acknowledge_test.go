package browsertest

import (
	"fmt"
	"strconv"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// openConsole signs in as alice.
func openConsole(c *clustertest.Cluster) *browser {
	page := startBrowser(c.T, c.FindHome("alice").APIURL)
	signIn(c, page)
	return page
}

func signIn(c *clustertest.Cluster, page *browser) {
	page.submitForm("#sign-in", "alice", c.FindHome("alice").Accounts["alice"])
	page.waitForText("#identity", "alice")
}

// clickButton clicks the first visible button with that label below selector.
func (b *browser) clickButton(selector, label string) {
	b.t.Helper()
	b.waitForExpression(fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((button) => button.checkVisibility() && button.textContent === %q)
		.some((button) => button.click() ?? true)`, selector+" button", label))
}

// acknowledgeEvents returns once the console has handled the response, if it has made a request.
func (b *browser) acknowledgeEvents() {
	b.t.Helper()
	b.evaluateExpression(`{
		const button = document.querySelector("#acknowledge");
		const checkButton = () => requestAnimationFrame(button.ariaBusy === "true" ? checkButton : () => { window.isAcknowledged = true; });
		Object.assign(window, { confirm: () => true, isAcknowledged: false });
		button.click();
		checkButton();
	}`)
	b.waitForExpression(`isAcknowledged`)
}

// waitForBody matches a whole message. In the thread's text, "34" and its time "9:02" would match "349".
func (b *browser) waitForBody(body string) {
	b.t.Helper()
	b.waitForExpression(fmt.Sprintf(`[...document.querySelectorAll(".content p")].some((text) => text.textContent === %q)`, body))
}

// sendNumbers sends the bodies "0" to count-1 to alice, and waits for their arrival.
func sendNumbers(c *clustertest.Cluster, from string, count int) {
	sender := c.OpenAccount(from).NewSender()
	defer sender.Close()
	for index := range count {
		_, err := sender.Enqueue(c.T.Context(), client.SendRequest{Message: client.Message{To: "alice", Body: strconv.Itoa(index)}})
		apitest.RequireNoError(c.T, err)
	}
	clustertest.WaitForEvents(c.T, c.OpenAccount("alice"), client.EventMessage, count)
}

func expectMessageCount(c *clustertest.Cluster, expected int) {
	c.T.Helper()
	if count := len(clustertest.WaitForEvents(c.T, c.OpenAccount("alice"), client.EventMessage, 0)); count != expected {
		c.T.Fatalf("the mailbox has %d messages, expected %d", count, expected)
	}
}

func TestConsoleAcknowledgesOnlyShownMessages(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	sendNumbers(c, "bob", 350)
	page.waitForBody("349")
	page.acknowledgeEvents()
	expectMessageCount(c, 350)
	page.waitForText("#conversations", "unread")
	page.waitForText("#alert", "bob has an unread message")

	_, err := c.OpenAccount("carol").Send(t.Context(), client.Message{To: "alice", BinaryBody: []byte{0xff, 0, 1}})
	apitest.RequireNoError(t, err)
	page.waitForText("#conversations", "carol1 unread")
	page.clickButton("#messages", "Show 50 earlier messages")
	page.expectValue(`document.querySelector(".message p").textContent`, "0")
	page.showUnseenMessages()
	page.acknowledgeEvents()
	expectMessageCount(c, 1)
	page.waitForText("#alert", "carol has an unread message")

	page.submitForm("#open-conversation", "carol")
	page.waitForText("#messages", "/wAB")
	page.acknowledgeEvents()
	expectMessageCount(c, 0)
}

func TestConsoleShowsEveryMessageOfALargeMailboxBeforeItsDeletion(t *testing.T) {
	const messageCount = 6500
	c := clustertest.StartClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.stranger_messages=10000"}})
	sendNumbers(c, "bob", messageCount)
	page := openConsole(c)
	page.setViewport(1440, 4000) // fewer pages to show
	page.evaluateExpression(`window.shownBodies = new Set()`)
	for _, remainingCount := range []int{messageCount - 1000, 0} {
		page.waitForBody(strconv.Itoa(messageCount - 1))
		page.evaluateExpression(`document.querySelector("#show-earlier")?.click();
			for (const text of document.querySelectorAll(".content p")) shownBodies.add(text.textContent)`)
		page.showUnseenMessages()
		page.acknowledgeEvents()
		expectMessageCount(c, remainingCount)
	}
	page.expectValue(`shownBodies.size`, float64(messageCount))
}

func TestConsoleKeepsAPendingMessageAcrossAnAcknowledgementAndAReload(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.RunCommand("send --wait --from bob --to alice earlier")
	c.KillRelay(c.FindHome("bob").Index)
	alice, page := c.OpenAccount("alice"), openConsole(c)
	page.waitForText("#messages", "earlier")
	page.submitForm("#composer", "still pending")
	id := clustertest.WaitForEvents(t, alice, client.EventSent, 1)[0].ID
	page.waitForText(".outgoing .pending", "pending")
	page.acknowledgeEvents()
	expectMessageCount(c, 0)
	page.reloadPage()
	page.waitForText(".outgoing:has(.pending)", "still pending")

	_, err := alice.CancelMessage(t.Context(), id)
	apitest.RequireNoError(t, err)
	page.waitForText(".outgoing:has(.failed)", "still pending")

	// Another client of the token acknowledges the sent event.
	apitest.RequireNoError(t, alice.Acknowledge(t.Context(), clustertest.WaitForEvents(t, alice, client.EventSent, 1)[0].Cursor))
	page.reloadPage()
	page.waitForText(".outgoing:has(.failed)", "Reason: cancelled")
	page.clickButton(".outgoing", "Retry")
	c.RestartRelay(c.FindHome("bob").Index)
	c.ExpectBodies("bob", "still pending")
}

func TestConsoleAcknowledgesADeliveryThatItsStreamHasYetToReport(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.submitForm("#open-conversation", "bob")
	page.evaluateExpression(`{
		const originalFetch = fetch;
		window.fetch = (url, options) => (url.includes("wait=2s") ? new Promise(() => { window.isPaused = true; }) : originalFetch(url, options));
		window.confirm = () => true;
	}`)
	page.waitForExpression(`window.isPaused`)

	// After a lost response, the console requests the status.
	page.evaluateExpression(`window.droppedPath = "/messages"`)
	page.evaluateExpression(dropResponsesExpression)
	page.submitForm("#composer", "delivered")
	clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventDelivered, 1)
	page.evaluateExpression(`window.droppedPath = "/none"`)
	page.waitForText(".outgoing:has(.delivered)", "delivered")

	page.clickElement("#acknowledge")
	page.waitForExpression(`!document.querySelector(".message")`)
	if events := clustertest.RunJSON[client.EventPage](c, "inbox alice --all --wait 0s").Events; len(events) != 0 {
		t.Errorf("events %+v remain after the acknowledgement", events)
	}
}

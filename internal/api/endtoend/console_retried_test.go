package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// The page's long polls never end here unless it aborts them, so the result does not depend on the machine's speed.
func TestConsoleWaitsForNoLongPollBehindRetriedMessages(t *testing.T) {
	c := startCluster(t, 4)
	alice := c.openAccount("alice")
	apitest.RequireNoError(t, c.openAccount("carol").SetBlocked(t.Context(), "alice", true))
	sendMessage(t, alice, client.Message{To: "carol", Body: "refused"})
	waitForEvents(t, alice, client.EventFailed, 1)
	c.runCommand("account delete --yes --relay 1 bob")
	for range 10 {
		saved := sendMessage(t, alice, client.Message{To: "bob"})
		c.runCommand("cancel --from alice", saved.ID)
		apitest.WaitUntil(t, "the retry is saved", func() bool {
			_, err := alice.RetryMessage(t.Context(), saved.ID)
			return err == nil
		})
	}
	page := startBrowser(t, c.findHome("alice").APIURL)
	page.evaluateExpression(`{
		const originalFetch = fetch;
		window.fetch = async (url, options) => {
			if (/wait=[1-9]/.test(url)) await new Promise((resolve) => options.signal.addEventListener("abort", resolve));
			if (url.includes("/messages/")) await new Promise((resolve) => setTimeout(resolve, 100));
			return originalFetch(url, options);
		};
	}`)
	c.signIn(page)
	page.submitForm("#open-conversation", "carol")
	page.waitForText(".outgoing:has(.failed)", "refused")
	page.submitForm("#open-conversation", "bob")
	page.waitForExpression(`document.querySelectorAll(".outgoing .pending").length === 10`)
}

package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// The page's long polls never end here unless it aborts them, so the result does not depend on the machine's speed.
func TestConsoleWaitsForNoLongPollBehindRetriedMessages(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	alice := c.OpenAccount("alice")
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", true))
	clustertest.SendMessage(t, alice, client.Message{To: "carol", Body: "refused"})
	clustertest.WaitForEvents(t, alice, client.EventFailed, 1)
	c.RunCommand("account delete --yes --relay 1 bob")
	for range 10 {
		saved := clustertest.SendMessage(t, alice, client.Message{To: "bob"})
		c.RunCommand("cancel --from alice", saved.ID)
		apitest.WaitUntil(t, "the retry is saved", func() bool {
			_, err := alice.RetryMessage(t.Context(), saved.ID)
			return err == nil
		})
	}
	page := startBrowser(t, c.FindHome("alice").APIURL)
	page.evaluateExpression(`{
		const originalFetch = fetch;
		window.fetch = async (url, options) => {
			if (/wait=[1-9]/.test(url)) await new Promise((resolve) => options.signal.addEventListener("abort", resolve));
			if (url.includes("/messages/")) await new Promise((resolve) => setTimeout(resolve, 100));
			return originalFetch(url, options);
		};
	}`)
	signIn(c, page)
	page.submitForm("#open-conversation", "carol")
	page.waitForText(".outgoing:has(.failed)", "refused")
	page.submitForm("#open-conversation", "bob")
	page.waitForExpression(`document.querySelectorAll(".outgoing .pending").length === 10`)
}

package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// startReusedKeyCluster has alice send carol one message twice, several pages of events apart. Exactly one of them is blocked.
func startReusedKeyCluster(t *testing.T, isFirstBlocked bool) *testCluster {
	c := startCluster(t, 3)
	c.setLimit(c.findHome("alice").Index, "delivery", "message_timeout", "8s")
	c.setLimit(c.findHome("alice").Index, "delivery", "retention", "16s")
	alice := c.openAccount("alice")
	for index, isBlocked := range []bool{isFirstBlocked, !isFirstBlocked} {
		apitest.RequireNoError(t, c.openAccount("carol").SetBlocked(t.Context(), "alice", isBlocked))
		saved := sendMessage(t, alice, client.Message{To: "carol", Body: "daily", IdempotencyKey: "reminder"})
		apitest.WaitUntil(t, "the message has an outcome", func() bool {
			status, err := alice.GetMessageStatus(t.Context(), saved.ID)
			return err == nil && status.State != client.StatePending
		})
		if index == 0 {
			waitForKeyExpiry(t, alice, saved.ID)
		}
	}
	return c
}

func TestConsoleShowsTheFailureOfAReusedKeyAfterALoneDeliveredEvent(t *testing.T) {
	c := startReusedKeyCluster(t, false)
	alice := c.openAccount("alice")
	apitest.RequireNoError(t, alice.Acknowledge(t.Context(), waitForEvents(t, alice, client.EventSent, 1)[0].Cursor))
	page := c.openConsole()
	page.submitForm("#open-conversation", "carol")
	page.waitForText(".outgoing:has(.failed)", "daily")
}

func TestConsoleShowsNoStatusOfAReusedKeyBeforeItsLastPage(t *testing.T) {
	c := startReusedKeyCluster(t, true)
	page := startBrowser(t, c.findHome("alice").APIURL)
	page.evaluateExpression(`{
		const originalFetch = fetch, decodeBody = Response.prototype.json, resumed = new Promise((resolve) => { window.resumeEvents = resolve; });
		window.fetch = (url, options) => (/after=[^&]/.test(url) ? resumed.then(() => originalFetch(url, options)) : originalFetch(url, options));
		Response.prototype.json = async function () {
			const body = await decodeBody.call(this);
			if (body.state === "delivered") requestAnimationFrame(() => requestAnimationFrame(() => { window.hasStatus = true; }));
			return body;
		};
	}`)
	c.signIn(page)
	page.waitForExpression(`window.hasStatus`)
	page.waitForText(".outgoing", "daily")
	page.expectValue(`document.querySelectorAll(".delivered").length`, 0.0)
	page.evaluateExpression(`resumeEvents()`)
	page.waitForText(".outgoing:nth-child(2) .delivered", "delivered")
	page.waitForText(".outgoing:first-child .failed", "failed")
}

package browsertest

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// fillEventPage saves as many messages to bob as a page has events, and returns the last one's deadline.
func fillEventPage(t *testing.T, account *client.Account) (deadline time.Time) {
	const maxPageEvents = 1000
	sender := account.NewSender()
	defer sender.Close()
	messages := make([]*client.PendingMessage, maxPageEvents)
	for index := range messages {
		messages[index] = clustertest.EnqueueMessage(t, sender, "bob", "filler")
	}
	for _, pending := range messages {
		saved, err := pending.Wait(t.Context())
		apitest.RequireNoError(t, err)
		deadline = saved.Deadline
	}
	return deadline
}

// startReusedKeyCluster has alice send carol one message twice, on different pages of events. Exactly one of them is blocked.
func startReusedKeyCluster(t *testing.T, isFirstBlocked bool) (c *clustertest.Cluster, messageID string) {
	c = clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "8s")
	c.SetLimit(c.FindHome("alice").Index, "delivery", "retention", "16s")
	alice := c.OpenAccount("alice")
	for index, isBlocked := range []bool{isFirstBlocked, !isFirstBlocked} {
		apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", isBlocked))
		saved := clustertest.SendMessage(t, alice, client.Message{To: "carol", Body: "daily", IdempotencyKey: "reminder"})
		apitest.WaitUntil(t, "the message has an outcome", func() bool {
			status, err := alice.GetMessageStatus(t.Context(), saved.ID)
			return err == nil && status.State != client.StatePending
		})
		if index == 0 {
			fillEventPage(t, alice)
			clustertest.WaitForKeyExpiry(t, alice, saved.ID)
		}
		messageID = saved.ID
	}
	return c, messageID
}

func TestConsoleShowsTheFailureOfAReusedKeyAfterALoneDeliveredEvent(t *testing.T) {
	c, _ := startReusedKeyCluster(t, false)
	alice := c.OpenAccount("alice")
	apitest.RequireNoError(t, alice.Acknowledge(t.Context(), clustertest.WaitForEvents(t, alice, client.EventSent, 1)[0].Cursor))
	page := openConsole(c)
	page.submitForm("#open-conversation", "carol")
	page.waitForText(".outgoing:has(.failed)", "daily")
}

func TestConsoleShowsNoStatusOfAReusedKeyBeforeItsLastPage(t *testing.T) {
	c, messageID := startReusedKeyCluster(t, true)
	page := startBrowser(t, c.FindHome("alice").APIURL)
	page.evaluateExpression(`{
		const originalFetch = fetch, decodeBody = Response.prototype.json, resumed = new Promise((resolve) => { window.resumeEvents = resolve; });
		window.fetch = (url, options) => (/after=[^&]/.test(url) ? resumed.then(() => originalFetch(url, options)) : originalFetch(url, options));
		Response.prototype.json = async function () {
			const body = await decodeBody.call(this);
			if (body.id === %q && body.state === "delivered") requestAnimationFrame(() => requestAnimationFrame(() => { window.hasStatus = true; }));
			return body;
		};
	}`, messageID)
	signIn(c, page)
	page.waitForExpression(`window.hasStatus`)
	page.waitForText(".outgoing", "daily")
	page.expectValue(`document.querySelectorAll(".delivered").length`, 0.0)
	page.evaluateExpression(`resumeEvents()`)
	page.waitForText(".outgoing:nth-child(2) .delivered", "delivered")
	page.waitForText(".outgoing:first-child .failed", "failed")
}

func TestConsoleShowsNoStatusOfAKeyThatIsReusedDuringTheRequest(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "8s")
	c.SetLimit(c.FindHome("alice").Index, "delivery", "retention", "16s")
	alice, reminder := c.OpenAccount("alice"), client.Message{To: "carol", Body: "daily", IdempotencyKey: "reminder"}
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", true))
	saved := clustertest.SendMessage(t, alice, reminder)
	clustertest.WaitForKeyExpiry(t, alice, saved.ID)
	page := startBrowser(t, c.FindHome("alice").APIURL)
	page.evaluateExpression(`{
		const originalFetch = fetch, decodeBody = Response.prototype.json;
		const status = new Promise((resolve) => { window.resumeStatus = resolve; }), events = new Promise((resolve) => { window.resumeEvents = resolve; });
		window.fetch = async (url, options) => {
			if (url.endsWith(%[1]q)) await (window.requestedStatus = status);
			const response = await originalFetch(url, { ...options, signal: undefined });
			if (window.hasReadAllEvents && url.includes("/events?")) await events;
			return response;
		};
		Response.prototype.json = async function () {
			const body = await decodeBody.call(this);
			window.hasReadAllEvents ||= body.events?.length === 0;
			if (body.id === %[1]q && body.state === "delivered") requestAnimationFrame(() => requestAnimationFrame(() => { window.hasStatus = true; }));
			return body;
		};
	}`, saved.ID)
	signIn(c, page)
	page.waitForExpression(`Boolean(window.requestedStatus && window.hasReadAllEvents)`)
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", false))
	clustertest.SendMessage(t, alice, reminder)
	apitest.WaitUntil(t, "the second message is delivered", func() bool {
		status, err := alice.GetMessageStatus(t.Context(), saved.ID)
		return err == nil && status.State == client.StateDelivered
	})
	page.evaluateExpression(`resumeStatus()`)
	page.waitForExpression(`window.hasStatus`)
	page.waitForText(".outgoing", "daily")
	page.expectValue(`document.querySelectorAll(".delivered").length`, 0.0)
	page.evaluateExpression(`resumeEvents()`)
	page.waitForText(".outgoing:nth-child(2) .delivered", "delivered")
	page.waitForText(".outgoing:first-child .failed", "failed")
}

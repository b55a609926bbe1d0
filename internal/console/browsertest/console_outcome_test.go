package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

const countsNoFailureExpression = `document.querySelector("#conversations .warning") === null`

func TestConsoleShowsARetriedMessageAsPendingAfterAReload(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	alice, page := c.OpenAccount("alice"), openConsole(c)
	apitest.RequireNoError(t, c.OpenAccount("bob").SetBlocked(t.Context(), "alice", true))
	page.submitForm("#open-conversation", "bob")
	page.typeKeys("retried\n")
	page.waitForText(".failed", "failed")
	c.KillRelay(c.FindHome("bob").Index)
	page.clickButton(".outgoing", "Retry")
	id := clustertest.WaitForEvents(t, alice, client.EventFailed, 1)[0].ID
	apitest.WaitUntil(t, "the retry is saved", func() bool {
		status, err := alice.GetMessageStatus(t.Context(), id)
		return err == nil && status.State == client.StatePending
	})
	page.reloadPage()
	page.waitForText(".outgoing .pending", "pending")
	page.expectValue(countsNoFailureExpression+` && document.querySelector("#alert").hidden`, true)
}

func TestConsoleKeepsAFailedMessageThatAnotherClientHasRetried(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.KillRelay(c.FindHome("bob").Index)
	alice, page := c.OpenAccount("alice"), openConsole(c)
	saved := clustertest.RunJSON[client.MessageStatus](c, "send --from alice --to bob retried")
	c.RunCommand("cancel --from alice", saved.ID)
	page.waitForText(".failed", "failed")
	_, err := alice.RetryMessage(t.Context(), saved.ID)
	apitest.RequireNoError(t, err)
	page.evaluateExpression(`window.confirm = () => true`)
	page.clickElement("#acknowledge")
	page.waitForText("#alert", "are kept")
	clustertest.WaitForEvents(t, alice, client.EventSent, 1)
}

func TestConsoleIgnoresTheSettlementOfAnEarlierSend(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	alice, page, bobIndex := c.OpenAccount("alice"), openConsole(c), c.FindHome("bob").Index
	c.RunCommand("send --wait --from alice --to bob first")
	c.KillRelay(bobIndex)
	saved := clustertest.RunJSON[client.MessageStatus](c, "send --from alice --to bob retried")
	c.RunCommand("cancel --from alice", saved.ID)
	page.waitForText(".failed", "delivery unknown")
	page.evaluateExpression(`{
		const originalFetch = fetch, resumed = new Promise((resolve) => { window.resumeEvents = resolve; });
		window.fetch = (url, options) => originalFetch(url, options).then((response) => (url.includes("/events?") ? (window.isPaused = true, resumed.then(() => response)) : response));
	}`)
	page.waitForExpression(`window.isPaused`)
	c.RestartRelay(bobIndex)
	clustertest.WaitForEvents(t, alice, client.EventSettled, 1)
	c.KillRelay(bobIndex)
	page.clickButton(".outgoing", "Retry")
	page.waitForText(".outgoing .pending", "pending")
	c.RunCommand("send --wait --from carol --to alice after the settlement")
	page.evaluateExpression(`resumeEvents()`)
	page.waitForText("#conversations", "after the settlement")
	page.waitForText(".outgoing .pending", "pending")
	page.expectValue(countsNoFailureExpression, true)
}

func TestConsoleDoesNotCountAnAutomaticRetryAsFailed(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.SetLimit(0, "delivery", "message_timeout", "2s")
	c.KillRelay(c.FindHome("bob").Index)
	page := openConsole(c)
	c.RunCommand("send --auto-retry --from alice --to bob overdue")
	page.waitForText(".outgoing", "trying until")
	page.expectValue(countsNoFailureExpression, true)
}

func TestConsoleGivesANoticeWhileItsRelayIsDown(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	homeIndex, bobIndex := c.FindHome("alice").Index, c.FindHome("bob").Index
	c.KillRelay(bobIndex)
	c.RunCommand("send --timeout 1m --from alice --to bob from another device")
	page := openConsole(c)
	page.submitForm("#composer", "urgent")
	page.clickElement("#composer input")
	page.submitForm("#composer", "automatic")
	page.waitForExpression(`[...document.querySelectorAll(".pending")].filter((status) => status.textContent === "pending").length === 3`)
	c.KillRelay(homeIndex)
	page.evaluateExpression(advanceClockExpression)
	page.waitForText("#alert", "relay unreachable")
	page.waitForText(".outgoing:has(.failed)", "from another device")
	page.waitForText(".outgoing:has(.failed)", "urgent")
	page.waitForText(".outgoing:last-child", "trying until")

	// The deadlines have not passed on the relay's clock, so it delivers all three.
	c.RestartRelay(bobIndex)
	c.RestartRelay(homeIndex)
	page.waitForExpression(`document.querySelectorAll(".delivered").length === 3 && ` + countsNoFailureExpression)
}

func TestConsoleShowsBothMessagesOfAKeyThatIsReusedAfterItsExpiry(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "5s")
	c.SetLimit(c.FindHome("alice").Index, "delivery", "retention", "10s")
	alice, daily := c.OpenAccount("alice"), client.Message{To: "alice", Body: "daily", IdempotencyKey: "reminder"}
	first, err := alice.Send(t.Context(), daily)
	apitest.RequireNoError(t, err)
	clustertest.WaitForKeyExpiry(t, alice, first.ID)
	clustertest.SendMessage(t, alice, daily)
	c.RunCommand("send --from alice --to alice last")
	c.ExpectBodies("alice", "daily", "daily", "last")
	page := openConsole(c)
	page.waitForText(".message:not(.outgoing)", "last")
	page.expectValue(messageCountExpression, 6.0)
}

func TestConsoleKeepsTheFailureOfAMessageWhoseKeyIsReused(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "5s")
	c.SetLimit(c.FindHome("alice").Index, "delivery", "retention", "10s")
	alice, daily := c.OpenAccount("alice"), client.Message{To: "carol", Body: "daily", IdempotencyKey: "reminder"}
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", true))
	first, err := alice.Send(t.Context(), daily)
	apitest.RequireNoError(t, err)
	clustertest.WaitForKeyExpiry(t, alice, first.ID)
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", false))
	clustertest.SendMessage(t, alice, daily)
	c.ExpectBodies("carol", "daily")
	page := openConsole(c)
	page.waitForText(".outgoing:nth-child(2) .delivered", "delivered")
	page.waitForText(".outgoing:first-child .failed", "failed")
	page.expectValue(`document.querySelector("#messages").innerText.includes("Retry")`, false)
}

func TestConsoleReportsTheAutomaticRetryOfALoadedMessageWhileItsRelayIsDown(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	homeIndex := c.FindHome("alice").Index
	c.KillRelay(c.FindHome("bob").Index)
	page := openConsole(c)
	page.evaluateExpression(`{
		const decodeBody = Response.prototype.json;
		Response.prototype.json = async function () {
			const body = await decodeBody.call(this);
			window.hasStatus ||= body.state === "pending";
			return body;
		};
	}`)
	c.RunCommand("send --auto-retry --timeout 1m --from alice --to bob from another device")
	page.waitForExpression(`window.hasStatus`)
	c.KillRelay(homeIndex)
	page.evaluateExpression(advanceClockExpression)
	page.waitForText("#alert", "keeps trying")
	page.waitForText(".outgoing", "trying until")
}

func TestConsoleKeepsTryingAndCancels(t *testing.T) {
	c, page := startDistantConsole(t)
	c.SetLimit(0, "delivery", "message_timeout", "2s")
	c.KillRelay(1)
	page.clickElement("[name=autoRetry]")
	page.typeKeys("cancelled\nkept\n")
	page.waitForExpression(`[...document.querySelectorAll(".outgoing")].filter((bubble) => bubble.textContent.includes("trying until")).length === 2`)
	page.waitForExpression(`[...document.querySelectorAll(".outgoing button")].find((button) => button.textContent === "Cancel").click() ?? true`)
	page.waitForText(".outgoing", "Reason: cancelled")
	c.RestartRelay(1)
	page.waitForText(".outgoing:has(.delivered)", "kept")
	c.ExpectBodies("bob", "kept")
}

func TestConsoleShowsANoticeInTransit(t *testing.T) {
	c := clustertest.StartClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.message_timeout=15s"}})
	page := openConsole(c)
	c.ExportWithPendingSend(func() { page.waitForText(".outgoing", "pending") })
	page.waitForText(".outgoing .failed", "failed")
	page.waitForText("#sign-in-again", "")
}

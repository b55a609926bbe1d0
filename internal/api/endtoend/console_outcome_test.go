package endtoend

import (
	"errors"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
)

const countsNoFailureExpression = `document.querySelector("#conversations .warning") === null`

func TestConsoleShowsARetriedMessageAsPendingAfterAReload(t *testing.T) {
	c := startCluster(t, 4)
	alice, page := c.openAccount("alice"), c.openConsole()
	apitest.RequireNoError(t, c.openAccount("bob").SetBlocked(t.Context(), "alice", true))
	page.submitForm("#open-conversation", "bob")
	page.typeKeys("retried\n")
	page.waitForText(".failed", "failed")
	c.killRelay(c.findHome("bob").Index)
	page.clickButton(".outgoing", "Retry")
	id := waitForEvents(t, alice, client.EventFailed, 1)[0].ID
	apitest.WaitUntil(t, "the retry is saved", func() bool {
		status, err := alice.GetMessageStatus(t.Context(), id)
		return err == nil && status.State == client.StatePending
	})
	page.reloadPage()
	page.waitForText(".outgoing .pending", "pending")
	page.expectValue(countsNoFailureExpression+` && document.querySelector("#alert").hidden`, true)
}

func TestConsoleKeepsAFailedMessageThatAnotherClientHasRetried(t *testing.T) {
	c := startCluster(t, 4)
	c.killRelay(c.findHome("bob").Index)
	alice, page := c.openAccount("alice"), c.openConsole()
	saved := runJSON[client.MessageStatus](c, "send --from alice --to bob retried")
	c.runCommand("cancel --from alice", saved.ID)
	page.waitForText(".failed", "failed")
	_, err := alice.RetryMessage(t.Context(), saved.ID)
	apitest.RequireNoError(t, err)
	page.evaluateExpression(`window.confirm = () => true`)
	page.clickElement("#acknowledge")
	page.waitForText("#alert", "are kept")
	waitForEvents(t, alice, client.EventSent, 1)
}

func TestConsoleIgnoresTheSettlementOfAnEarlierSend(t *testing.T) {
	c := startCluster(t, 4)
	alice, page, bobIndex := c.openAccount("alice"), c.openConsole(), c.findHome("bob").Index
	c.runCommand("send --wait --from alice --to bob first")
	c.killRelay(bobIndex)
	saved := runJSON[client.MessageStatus](c, "send --from alice --to bob retried")
	c.runCommand("cancel --from alice", saved.ID)
	page.waitForText(".failed", "delivery unknown")
	page.evaluateExpression(`{
		const originalFetch = fetch, resumed = new Promise((resolve) => { window.resumeEvents = resolve; });
		window.fetch = (url, options) => originalFetch(url, options).then((response) => (url.includes("/events?") ? (window.isPaused = true, resumed.then(() => response)) : response));
	}`)
	page.waitForExpression(`window.isPaused`)
	c.restartRelay(bobIndex)
	waitForEvents(t, alice, client.EventSettled, 1)
	c.killRelay(bobIndex)
	page.clickButton(".outgoing", "Retry")
	page.waitForText(".outgoing .pending", "pending")
	c.runCommand("send --wait --from carol --to alice after the settlement")
	page.evaluateExpression(`resumeEvents()`)
	page.waitForText("#conversations", "after the settlement")
	page.waitForText(".outgoing .pending", "pending")
	page.expectValue(countsNoFailureExpression, true)
}

func TestConsoleDoesNotCountAnAutomaticRetryAsFailed(t *testing.T) {
	c := startCluster(t, 4)
	c.setLimit(0, "delivery", "message_timeout", "2s")
	c.killRelay(c.findHome("bob").Index)
	page := c.openConsole()
	c.runCommand("send --auto-retry --from alice --to bob overdue")
	page.waitForText(".outgoing", "trying until")
	page.expectValue(countsNoFailureExpression, true)
}

func TestConsoleGivesANoticeWhileItsRelayIsDown(t *testing.T) {
	c := startCluster(t, 4)
	homeIndex, bobIndex := c.findHome("alice").Index, c.findHome("bob").Index
	c.killRelay(bobIndex)
	c.runCommand("send --timeout 1m --from alice --to bob from another device")
	page := c.openConsole()
	page.submitForm("#composer", "urgent")
	page.clickElement("#composer input")
	page.submitForm("#composer", "automatic")
	page.waitForExpression(`[...document.querySelectorAll(".pending")].filter((status) => status.textContent === "pending").length === 3`)
	c.killRelay(homeIndex)
	page.evaluateExpression(advanceClockExpression)
	page.waitForText("#alert", "relay unreachable")
	page.waitForText(".outgoing:has(.failed)", "from another device")
	page.waitForText(".outgoing:has(.failed)", "urgent")
	page.waitForText(".outgoing:last-child", "trying until")

	// The deadlines have not passed on the relay's clock, so it delivers all three.
	c.restartRelay(bobIndex)
	c.restartRelay(homeIndex)
	page.waitForExpression(`document.querySelectorAll(".delivered").length === 3 && ` + countsNoFailureExpression)
}

func TestConsoleShowsBothMessagesOfAKeyThatIsReusedAfterItsExpiry(t *testing.T) {
	c := startCluster(t, 3)
	c.setLimit(c.findHome("alice").Index, "delivery", "message_timeout", "5s")
	c.setLimit(c.findHome("alice").Index, "delivery", "retention", "10s")
	alice, daily := c.openAccount("alice"), client.Message{To: "alice", Body: "daily", IdempotencyKey: "reminder"}
	first, err := alice.Send(t.Context(), daily)
	apitest.RequireNoError(t, err)
	waitForKeyExpiry(t, alice, first.ID)
	sendMessage(t, alice, daily)
	c.runCommand("send --from alice --to alice last")
	c.expectBodies("alice", "daily", "daily", "last")
	page := c.openConsole()
	page.waitForText(".message:not(.outgoing)", "last")
	page.expectValue(messageCountExpression, 6.0)
}

func waitForKeyExpiry(t *testing.T, account *client.Account, id string) {
	// Keys expire by whole chunks, and only on a relay with traffic.
	sender := account.NewSender()
	defer sender.Close()
	for range history.ChunkSize {
		enqueueMessage(t, sender, "bob", "filler")
	}
	apitest.WaitUntil(t, "the key has expired", func() bool {
		_, err := enqueueMessage(t, sender, "bob", "filler").Wait(t.Context())
		apitest.RequireNoError(t, err)
		_, err = account.GetMessageStatus(t.Context(), id)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		return isRefusal && refusal.Code == client.CodeNotFound
	})
}

func TestConsoleKeepsTheFailureOfAMessageWhoseKeyIsReused(t *testing.T) {
	c := startCluster(t, 3)
	c.setLimit(c.findHome("alice").Index, "delivery", "message_timeout", "5s")
	c.setLimit(c.findHome("alice").Index, "delivery", "retention", "10s")
	alice, daily := c.openAccount("alice"), client.Message{To: "carol", Body: "daily", IdempotencyKey: "reminder"}
	apitest.RequireNoError(t, c.openAccount("carol").SetBlocked(t.Context(), "alice", true))
	first, err := alice.Send(t.Context(), daily)
	apitest.RequireNoError(t, err)
	waitForKeyExpiry(t, alice, first.ID)
	apitest.RequireNoError(t, c.openAccount("carol").SetBlocked(t.Context(), "alice", false))
	sendMessage(t, alice, daily)
	c.expectBodies("carol", "daily")
	page := c.openConsole()
	page.waitForText(".outgoing:nth-child(2) .delivered", "delivered")
	page.waitForText(".outgoing:first-child .failed", "failed")
	page.expectValue(`document.querySelector("#messages").innerText.includes("Retry")`, false)
}

func TestConsoleReportsTheAutomaticRetryOfALoadedMessageWhileItsRelayIsDown(t *testing.T) {
	c := startCluster(t, 4)
	homeIndex := c.findHome("alice").Index
	c.killRelay(c.findHome("bob").Index)
	page := c.openConsole()
	page.evaluateExpression(`{
		const decodeBody = Response.prototype.json;
		Response.prototype.json = async function () {
			const body = await decodeBody.call(this);
			window.hasStatus ||= body.state === "pending";
			return body;
		};
	}`)
	c.runCommand("send --auto-retry --timeout 1m --from alice --to bob from another device")
	page.waitForExpression(`window.hasStatus`)
	c.killRelay(homeIndex)
	page.evaluateExpression(advanceClockExpression)
	page.waitForText("#alert", "keeps trying")
	page.waitForText(".outgoing", "trying until")
}

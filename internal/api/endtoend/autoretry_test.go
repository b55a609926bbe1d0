package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
)

func TestAutoRetryOutlastsAnOutageAndARestart(t *testing.T) {
	c := startCluster(t, 4)
	c.setLimit(0, "delivery", "message_timeout", "2s")
	c.killRelay(1)
	c.expectFailure("goes on trying until", "send --wait --auto-retry --from alice --to bob first")
	cancelled := runJSON[client.MessageStatus](c, "send --auto-retry --from alice --to bob cancelled")
	c.runCommand("send --auto-retry --from alice --to bob second")
	alice := c.openAccount("alice")
	for _, notice := range waitForEvents(t, alice, client.EventFailed, 3) {
		if notice.Delivery != client.DeliveryUnknown || notice.RetryUntil.IsZero() {
			t.Errorf("the notice is %+v, expected delivery unknown and retry_until", notice)
		}
	}
	if status := runJSON[client.MessageStatus](c, "cancel --from alice", cancelled.ID); status.Reason != "cancelled" || !status.RetryUntil.IsZero() {
		t.Errorf("the status is %+v, expected the reason cancelled and no retry_until", status)
	}
	c.restartRelay(0)
	c.waitForStatus(0, "2 overdue")
	c.restartRelay(1)
	c.runCommand("send --auto-retry --from alice --to bob third")
	c.expectBodies("bob", "first", "second", "third")
	waitForEvents(t, alice, client.EventSettled, 2)
}

func TestConsoleKeepsTryingAndCancels(t *testing.T) {
	c, page := startDistantConsole(t)
	c.setLimit(0, "delivery", "message_timeout", "2s")
	c.killRelay(1)
	page.clickElement("[name=autoRetry]")
	page.typeKeys("cancelled\nkept\n")
	page.waitForExpression(`[...document.querySelectorAll(".outgoing")].filter((bubble) => bubble.textContent.includes("trying until")).length === 2`)
	page.waitForExpression(`[...document.querySelectorAll(".outgoing button")].find((button) => button.textContent === "Cancel").click() ?? true`)
	page.waitForText(".outgoing", "Reason: cancelled")
	c.restartRelay(1)
	page.waitForText(".outgoing:has(.delivered)", "kept")
	c.expectBodies("bob", "kept")
}

package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestAutoRetryOutlastsAnOutageAndARestart(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.SetLimit(0, "delivery", "message_timeout", "2s")
	c.KillRelay(1)
	c.ExpectFailure("goes on trying until", "send --wait --auto-retry --from alice --to bob first")
	cancelled := clustertest.RunJSON[client.MessageStatus](c, "send --auto-retry --from alice --to bob cancelled")
	c.RunCommand("send --auto-retry --from alice --to bob second")
	alice := c.OpenAccount("alice")
	for _, notice := range clustertest.WaitForEvents(t, alice, client.EventFailed, 3) {
		if notice.Delivery != client.DeliveryUnknown || notice.RetryUntil.IsZero() {
			t.Errorf("the notice is %+v, expected delivery unknown and retry_until", notice)
		}
	}
	if status := clustertest.RunJSON[client.MessageStatus](c, "cancel --from alice", cancelled.ID); status.Reason != "cancelled" || !status.RetryUntil.IsZero() {
		t.Errorf("the status is %+v, expected the reason cancelled and no retry_until", status)
	}
	c.RestartRelay(0)
	c.WaitForStatus(0, "2 overdue")
	c.RestartRelay(1)
	c.RunCommand("send --auto-retry --from alice --to bob third")
	c.ExpectBodies("bob", "first", "second", "third")
	clustertest.WaitForEvents(t, alice, client.EventSettled, 2)
}

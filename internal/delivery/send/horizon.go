package send

import (
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// passHorizon raises the timestamps of a conversation's messages above the horizon that its recipient
// has reported for rejected. It reports whether rejected can now be accepted.
//
// A recipient drops a pair only after twice Limits.MessageTimeout without a request. A message that was
// first sent in this run and is still pending is younger, so it is below the horizon only by a wrong clock.
func (d *dispatcher) passHorizon(c *conversation, rejected *outgoing, horizon protocol.Timestamp) bool {
	isYoung := func(queued *outgoing) bool {
		return queued.IsPending() && !queued.IsOverdue() && !queued.IsRetry() && queued.Sequence().Incarnation == d.events.GetIncarnation(c.sender) && queued.describe().SavedAt.Epoch == horizon.Epoch
	}
	if !isYoung(rejected) {
		return false
	}
	for queued := range c.queue.Iter() {
		if isYoung(queued) {
			queued.minSavedAt = max(queued.minSavedAt, horizon.UnixMicro+1)
		}
	}
	return horizon.Less(rejected.describe().SavedAt)
}

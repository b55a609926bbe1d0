package send

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/store"
)

// maxDeliveriesAboveOrigin is the number of a pair's deliveries after which its floor passes the origin of a
// retry. Otherwise a retry behind a long queue would hold the recipient at receive.MaxAcceptedPerPair, where it takes
// no message. That retry then fails as forgotten.
const maxDeliveriesAboveOrigin = receive.MaxAcceptedPerPair / 2

// floorTracker computes protocol.Message.Floor. The floor may pass a message only after its outcome
// is known and committed: until then, a restarted sender could ask the recipient about it again.
type floorTracker struct {
	current, next protocol.Sequence
	nextEnd       store.Position      // next becomes current once Log.Committed reaches it
	origins       []protocol.Sequence // sorted; of the retries that are pending or unsettled
	deliveryCount int                 // since next was last raised
}

func (f *floorTracker) addOrigin(added *outgoing) {
	if added.IsRetry() {
		index, _ := slices.BinarySearchFunc(f.origins, added.Origin(), protocol.Sequence.Compare)
		f.origins = slices.Insert(f.origins, index, added.Origin())
	}
}

func (f *floorTracker) removeOrigin(removed *outgoing) {
	if !removed.IsRetry() {
		return
	}
	if index, found := slices.BinarySearchFunc(f.origins, removed.Origin(), protocol.Sequence.Compare); found {
		f.origins = slices.Delete(f.origins, index, index+1)
	}
}

// computeFloor requires a pending message.
func (c *conversation) computeFloor(committed store.Position) protocol.Sequence {
	floor := &c.floor
	if committed < floor.nextEnd {
		return floor.current
	}
	floor.current = floor.next
	if lowest := c.findLowestUnresolved(); floor.next.Less(lowest) {
		floor.next, floor.nextEnd, floor.deliveryCount = lowest, c.outcomeEnd, 0
		if committed >= floor.nextEnd {
			floor.current = floor.next
		}
	}
	return floor.current
}

// findLowestUnresolved returns the lowest sequence that c may still ask its recipient about.
func (c *conversation) findLowestUnresolved() protocol.Sequence {
	lowest := c.queue.Front().Sequence()
	if len(c.unsettled) > 0 && c.unsettled[0].Sequence().Less(lowest) {
		lowest = c.unsettled[0].Sequence()
	}
	origins := c.floor.origins
	passedCount, _ := slices.BinarySearchFunc(origins, c.floor.next, protocol.Sequence.Compare)
	if passedCount < len(origins) && origins[passedCount].Less(lowest) && c.floor.deliveryCount < maxDeliveriesAboveOrigin {
		lowest = origins[passedCount]
	}
	return lowest
}

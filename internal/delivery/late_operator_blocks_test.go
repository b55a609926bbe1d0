package delivery_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestLateListLiftsOnlyAnOperatorBlockFromBeforeTheLoss(t *testing.T) {
	w := newWorld(t, 1, 3, 6, nil)
	home := w.relays[1]
	earlier, later := w.users[0].account.ID, w.users[2].account.ID
	home.engine.OperatorBlocks.SetIDBlocked(w.now, earlier, true, w.check)
	w.runFor(time.Second)
	survivingEnd := home.log.committed
	home.engine.OperatorBlocks.SetIDBlocked(w.now, earlier, false, w.check)
	w.runFor(time.Second)
	tail := home.loseTail(survivingEnd)
	w.runFor(time.Second)
	present := []identity.AccountID{earlier, later}
	slices.SortFunc(present, func(a, b identity.AccountID) int { return slices.Compare(a[:], b[:]) })
	home.engine.OperatorBlocks.Replace(w.now, present, w.check) // like a block by dc4c931b, it writes no entry
	w.runFor(time.Second)
	home.restart()
	home.receiveLateTail(tail)
	isBlocked := home.engine.Salvage.FindOperatorBlock(earlier)
	expectEqual(t, "presence of an unblocking of the sender from before the loss", isBlocked != nil && !*isBlocked, true)
	expectEqual(t, "presence of a change of the block since the loss", home.engine.Salvage.HasQuarantine(later), false)
}

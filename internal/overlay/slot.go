package overlay

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// slot is the position of one ring entry: a member, a side and a level. Level 0 holds the nearest
// neighbour. The account of a slot always has an entry in the table, and may be hosted here.
type slot struct {
	account graph.Index // or noAccount
	next    slotID      // the next slot that holds the same account, or noSlot
	flags   slotFlags
}

type slotFlags uint8

const (
	slotConfirmed   slotFlags = 1 << iota // the neighbour holds the member in its opposite slot
	slotPending                           // a task is queued or running
	slotDeferred                          // in repairQueue.deferred
	slotRetried                           // deferred at least once since it was last confirmed
	slotPassive                           // ignores contacts, since a better one is expected
	slotNeedsLookup                       // the task starts with a lookup of the member
	slotNeedsScan                         // the task starts with a scan of the adjacent ranks
	slotRechecked                         // a far slot that was filled after the first pass
)

// slotID packs a level, a member index and a side.
type slotID uint32

const (
	slotLevelShift        = 28
	noSlot         slotID = 1<<32 - 1
)

func makeSlotID(level, member int, direction side) slotID {
	return slotID(level)<<slotLevelShift | slotID(member)<<1 | slotID(direction)
}

func (id slotID) getLevel() int  { return int(id >> slotLevelShift) }
func (id slotID) getIndex() int  { return int(id & (1<<slotLevelShift - 1)) }
func (id slotID) getMember() int { return id.getIndex() >> 1 }
func (id slotID) getSide() side  { return side(id & 1) }

func (id slotID) withLevel(level int) slotID { return makeSlotID(level, id.getMember(), id.getSide()) }

// getSlot returns nil for a far slot that the view does not keep.
func (v *view) getSlot(id slotID) *slot {
	if id.getLevel() >= maxRingLevels || id.getIndex() >= len(v.slots[id.getLevel()]) {
		return nil
	}
	return &v.slots[id.getLevel()][id.getIndex()]
}

// measureSlotGap returns the ranks between a slot's member and its account, or 0 if it is empty.
func (v *view) measureSlotGap(id slotID) int {
	current := v.getSlot(id)
	if current == nil || current.account == noAccount {
		return 0
	}
	return v.measureGap(v.members[id.getMember()], current.account, id.getSide())
}

// listReferrers yields the slots that hold account.
func (v *view) listReferrers(account graph.Index) iter.Seq[slotID] {
	return func(yield func(slotID) bool) {
		id, exists := v.referrers[account]
		for exists && id != noSlot && yield(id) {
			id = v.getSlot(id).next
		}
	}
}

// assignSlot sets the account of a slot, and updates the flags of the old and the new entry.
func (o *Overlay) assignSlot(v *view, id slotID, account graph.Index) {
	current := v.getSlot(id)
	previous := current.account
	if previous == account {
		return
	}
	if previous != noAccount {
		v.unlinkReferrer(id)
	}
	current.account, current.next = account, noSlot
	current.flags &^= slotConfirmed
	if account != noAccount {
		if head, exists := v.referrers[account]; exists {
			current.next = head
		}
		v.referrers[account] = id
		o.updateRingFlags(v, account)
	}
	if previous != noAccount {
		o.updateRingFlags(v, previous)
	}
}

func (v *view) unlinkReferrer(id slotID) {
	removed := v.getSlot(id)
	switch {
	case v.referrers[removed.account] != id:
		for referrer := range v.listReferrers(removed.account) {
			if before := v.getSlot(referrer); before.next == id {
				before.next = removed.next
			}
		}
	case removed.next == noSlot:
		delete(v.referrers, removed.account)
	default:
		v.referrers[removed.account] = removed.next
	}
}

func (o *Overlay) updateRingFlags(v *view, account graph.Index) {
	entry, exists := v.getEntry(account)
	if !exists || entry.Peer == link.NoPeer {
		return
	}
	flags := entry.Flags & route.Verified
	for id := range v.listReferrers(account) {
		if flags |= route.Ring; id.getLevel() == 0 {
			flags |= route.Nearest
		}
	}
	o.setEntryFlags(v, entry, o.classifyEntry(v, entry, flags))
}

// repairSlot schedules the replacement of a slot's account, which is lost or suspected.
func (o *Overlay) repairSlot(v *view, id slotID) {
	if id.getLevel() == 0 {
		o.scheduleRepair(v, id, slotNeedsLookup)
	} else {
		o.scheduleFarPass(v, farRepairDelay)
	}
}

package overlay

import (
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/link"
)

// maxScannedRanks finds the nearest live account for 99.9% of slots when 10% of accounts are live.
const maxScannedRanks = 64

// advanceRelink starts the scans of a view's initial members, and reports whether all have started.
// Clockwise slots go first: each one that is confirmed saves its neighbour a scan.
func (o *Overlay) advanceRelink(v *view) bool {
	builder := &v.builder
	for ; builder.relinkCursor < 2*builder.relinkCount; builder.relinkCursor++ {
		if o.advanceRepair(v); !o.hasTaskCapacity(!o.isUpcoming(v)) || o.isUpcoming(v) && !o.hasPace(v) {
			return false
		}
		o.budget -= entryCost
		id := makeSlotID(0, builder.relinkCursor%builder.relinkCount, side(builder.relinkCursor/builder.relinkCount))
		switch {
		case v.getSlot(id).flags&slotConfirmed != 0 && v.measureSlotGap(id) <= v.far.estimateGap(contactsPerSide):
			continue
		case v.far.estimateGap(2) > maxScannedRanks:
			o.scheduleRepair(v, id, slotNeedsLookup)
		default:
			o.scheduleRepair(v, id, slotNeedsScan)
		}
		v.pace.Charge([...]float64{clockwise: 1, counterclockwise: linksPerSecondSide}[id.getSide()])
	}
	return true
}

// continueScan finds the nearest live account without a ring in the task's own epoch. Every relay
// knows which accounts come next in rank, so it looks them up one by one in a built epoch, up to
// the nearest known entry at gap. It reports whether it started a lookup.
func (r *repairTask) continueScan(running *task, gap int) bool {
	o, v := r.overlay, running.view
	own, direction, base := v.members[r.id.getMember()], r.id.getSide(), o.findBaseView(v)
	if r.scannedCount > 0 {
		if found, exists := running.findContact(v.getAccountAtGap(own, r.scannedCount, direction)); exists && o.isReachable(found.relayAddress) {
			o.addHint(v, r.id, found)
			return false
		}
	}
	hasFailed := r.scannedCount > 0 && running.contacts == nil // as further lookups probably would
	for r.scannedCount+1 < gap {
		if base == nil || hasFailed || r.scannedCount == maxScannedRanks {
			v.getSlot(r.id).flags |= slotNeedsLookup
			return false
		}
		r.scannedCount++
		account := v.getAccountAtGap(own, r.scannedCount, direction)
		target, exists := base.translateAccount(v, account)
		if !exists || v.epoch.Snapshot.PublicKey(account).IsZero() {
			continue
		}
		if entry, isKnown := base.getEntry(target); isKnown && entry.Peer != link.NoPeer && o.isLive(entry) {
			o.addHint(v, r.id, contact{account, o.makeContact(entry).relayAddress})
			return false
		}
		if o.startLookup(running, base, forward.Request{Target: target, Unreliable: o.isUpcoming(v)}) {
			return true
		}
	}
	return false
}

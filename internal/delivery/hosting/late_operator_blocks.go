package hosting

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Each difference between a lost list of the operator's blocks and the present one is an entry in the quarantine of that sender,
// wherever it is hosted. The entry's record has the sender alone for a block, and an empty list for an unblocking. A choice since
// the loss is a decided entry with a later origin, so no late list reverts it.

// lateOperatorBlocks has the lists of the late tails. Each loss begins a branch of the log, which may lack any earlier record. So
// a list is complete only for its own branch.
type lateOperatorBlocks struct {
	positions map[uint64]uint64               // of the latest list, by generation
	lists     map[uint64]state.OperatorBlocks // by generation
	losses    map[uint64]bool                 // the generations at which branches begin
}

func newLateOperatorBlocks() lateOperatorBlocks {
	return lateOperatorBlocks{map[uint64]uint64{}, map[uint64]state.OperatorBlocks{}, map[uint64]bool{}}
}

// findFirstGeneration returns the generation at which the branch of generation begins.
func (b *lateOperatorBlocks) findFirstGeneration(generation uint64) (first uint64) {
	for loss := range b.losses {
		if loss <= generation {
			first = max(first, loss)
		}
	}
	return first
}

// isLatestOfBranch takes the origin of a previewed list.
func (b *lateOperatorBlocks) isLatestOfBranch(origin record.Origin) bool {
	for generation := range b.lists {
		if generation > origin.Generation && b.findFirstGeneration(generation) <= origin.Generation {
			return false
		}
	}
	return b.positions[origin.Generation] == origin.Position
}

func findOperatorBlockEntry(sender *core.Account) (entry record.Quarantine, found bool) {
	if sender == nil {
		return entry, false
	}
	return sender.FindQuarantineEntry(state.FindQuarantineSubject(&record.Record{Kind: record.KindOperatorBlocks}, record.Origin{}))
}

// mergeOperatorBlock notes whether the list at origin has sender.
func (q *quarantine) mergeOperatorBlock(now clock.Instant, sender identity.AccountID, isBlocked bool, origin record.Origin) {
	if stored, found := findOperatorBlockEntry(q.FindAccount(sender)); found && origin.Compare(stored.Origin) <= 0 {
		return
	}
	late := &record.Record{Kind: record.KindOperatorBlocks, OperatorBlocks: state.OperatorBlocks{}.WithMembership(sender, isBlocked)}
	q.appendEntry(now, q.InternAccount(sender), salvage.Entry{Quarantine: record.Quarantine{Origin: origin}, Late: late}, isBlocked != q.State.OperatorBlocks().Contains(sender))
}

// markSurvivingBlocks gives each sender that is blocked at a loss an entry that any late list replaces. A late list lifts no block
// without an entry, because an earlier release may have confirmed that one since the loss.
func (q *quarantine) markSurvivingBlocks(now clock.Instant) {
	for _, sender := range q.State.OperatorBlocks() {
		q.mergeOperatorBlock(now, sender, true, record.Origin{})
	}
}

// PreviewOperatorBlocks notes a late list of the operator's blocks.
func (l *Salvager) PreviewOperatorBlocks(ids []identity.AccountID, origin record.Origin) {
	if late := &l.lateBlocks; late.positions[origin.Generation] <= origin.Position {
		late.positions[origin.Generation], late.lists[origin.Generation] = origin.Position, slices.Clone(ids)
	}
}

// PreviewEarlierLoss notes that the log of a late tail had continued from a loss in generation. Such a record accompanies each list.
func (l *Salvager) PreviewEarlierLoss(generation uint64) { l.lateBlocks.losses[generation] = true }

// HandleOperatorBlocks quarantines the differences of the previewed list at origin, if that is the latest of its branch.
func (l *Salvager) HandleOperatorBlocks(now clock.Instant, origin record.Origin) {
	if !l.lateBlocks.isLatestOfBranch(origin) {
		return
	}
	present, late := l.State.OperatorBlocks(), l.lateBlocks.lists[origin.Generation]
	firstGeneration := l.lateBlocks.findFirstGeneration(origin.Generation)
	isReported := l.Log.DataLossGeneration() <= l.State.NotifiedGeneration()
	senders := slices.DeleteFunc(slices.Concat(present, late), func(id identity.AccountID) bool {
		_, hasEntry := findOperatorBlockEntry(l.FindAccount(id))
		return present.Contains(id) == late.Contains(id) || present.Contains(id) && isReported && !hasEntry // see markSurvivingBlocks
	})
	for _, sender := range l.ListAccounts(state.SubsetQuarantined) { // from a shorter copy
		if stored, _ := findOperatorBlockEntry(sender); stored.IsPending && (stored.Origin.Generation >= firstGeneration || stored.Origin == record.Origin{}) {
			senders = append(senders, sender.ID())
		}
	}
	for _, sender := range senders {
		l.mergeOperatorBlock(now, sender, late.Contains(sender), origin)
	}
}

// QuarantineCopiedBlocks takes another shard's copy of the operator's list before it is overwritten, because it may have blocks
// that this log has lost. If isIntact, it is later than any late tail's.
func (q *quarantine) QuarantineCopiedBlocks(now clock.Instant, copied []identity.AccountID, isIntact bool) {
	var origin record.Origin
	if isIntact {
		origin.Generation = q.Log.DataLossGeneration()
	}
	for _, sender := range copied {
		if q.Log.DataLossGeneration() > 0 && !q.State.OperatorBlocks().Contains(sender) {
			q.mergeOperatorBlock(now, sender, true, origin)
		}
	}
}

// RecordOperatorChoice follows each command that blocks or unblocks sender, and ends its quarantined change.
func (q *quarantine) RecordOperatorChoice(now clock.Instant, sender identity.AccountID) {
	if _, found := findOperatorBlockEntry(q.FindAccount(sender)); found || q.Log.DataLossGeneration() > 0 {
		q.mergeOperatorBlock(now, sender, q.State.OperatorBlocks().Contains(sender), q.getNextOrigin())
	}
}

// FindOperatorBlock returns whether the quarantine blocks or unblocks sender for the operator, or nil. ApplyQuarantine does not
// apply that, because it concerns all shards.
func (q *quarantine) FindOperatorBlock(sender identity.AccountID) (isBlocked *bool) {
	if !q.HasQuarantine(sender) {
		return nil
	}
	return salvage.MakePlan(&q.FindAccount(sender).Account).IsBlockedByOperator
}

// listApplicableEntries returns the entries of owner except that of FindOperatorBlock.
func listApplicableEntries(owner *core.Account) []salvage.Entry {
	return slices.DeleteFunc(salvage.ListEntries(&owner.Account), func(entry salvage.Entry) bool { return entry.Late.Kind == record.KindOperatorBlocks })
}

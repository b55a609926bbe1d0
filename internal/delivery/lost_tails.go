package delivery

import (
	"cmp"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// A token that has outlasted a data loss may have been revoked in that loss's tail. So the tail of a later loss adds it
// only once the earlier one is merged. The log records that after the revocations, so no loss keeps it without them.

// maxLostTails bounds the losses that a log remembers; the oldest are omitted.
const maxLostTails = 256

// lostTails is sorted by generation, and immutable.
type lostTails []record.LostTail

func (t lostTails) mergeTails(added ...record.LostTail) lostTails {
	merged := slices.Clone(t)
	for _, tail := range added {
		index, found := slices.BinarySearchFunc(merged, tail.Generation, func(known record.LostTail, generation uint64) int { return cmp.Compare(known.Generation, generation) })
		if found {
			merged[index].IsMerged = merged[index].IsMerged || tail.IsMerged
		} else if tail.Generation != 0 {
			merged = slices.Insert(merged, index, tail)
		}
	}
	return merged[max(0, len(merged)-maxLostTails):]
}

// mergeRecord takes a record of the relay's gaps. That of an earlier program names only its latest loss.
func (t lostTails) mergeRecord(gaps *record.Record) lostTails {
	return t.mergeTails(gaps.LostTails...).mergeTails(record.LostTail{Generation: gaps.NotifiedGeneration})
}

func (l *lossHandler) previewLostTails(gaps *record.Record) {
	if l.copyTails == nil {
		l.copyTails = map[uint64]lostTails{}
	}
	l.copyTails[l.lateOrigin.copyID] = l.copyTails[l.lateOrigin.copyID].mergeRecord(gaps)
}

// findCreationBound returns a version that is at most that of the creation of token, whose first record has firstOrigin.
func (c *lateCopy) findCreationBound(token record.Device, firstOrigin record.Version, isInitial bool) record.Version {
	switch {
	case !token.CreatedAt.IsZero():
		return token.CreatedAt
	case c.notifiedGeneration == 0: // the account has had no loss here
		return firstOrigin
	case isInitial:
		return c.purgedAt
	}
	return record.Version{}
}

// mayLackRevocation reports whether a tail that is still missing lies between createdAt and the end of source.
func (l *lossHandler) mayLackRevocation(source *lateCopy, createdAt record.Version) bool {
	return slices.ContainsFunc(l.inbox.lostTails.mergeTails(l.copyTails[source.id]...), func(tail record.LostTail) bool {
		return !tail.IsMerged && uint64(createdAt.Incarnation) < tail.Generation && tail.Generation <= uint64(source.end.Incarnation)
	})
}

// FinishLateCopy follows CompleteLateCopy and the copy's last HandleLateRecord. It records that the tail of
// lossGeneration is merged, and adds the tokens that have waited for either call.
func (e *Engine) FinishLateCopy(now clock.Instant, copyID, lossGeneration uint64) {
	if err := e.Recover(now); err != nil {
		e.logger.Error("cannot finish the merge of a late log tail", "error", err)
		return
	}
	e.reportDataLoss(now)
	e.finishLostTail(now, copyID, lossGeneration)
}

func (l *lossHandler) finishLostTail(now clock.Instant, copyID, lossGeneration uint64) {
	l.inbox.lostTails = l.inbox.lostTails.mergeTails(l.copyTails[copyID]...).mergeTails(record.LostTail{Generation: lossGeneration, IsMerged: true})
	l.events.appendRecord(now, l.inbox.newGapsRecord(), true)
	for _, id := range slices.SortedFunc(maps.Keys(l.summaries), compareAccountIDs) {
		summary := l.summaries[id]
		if slices.ContainsFunc(summary.copies, func(source *lateCopy) bool { return source.hasWithheldToken }) {
			summary.isApplied = false
		}
		l.applySummary(now, l.accounts.getOrCreate(id), summary)
	}
}

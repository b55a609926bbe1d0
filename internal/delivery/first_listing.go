package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// listingsPerAdvance bounds the accounts that one step examines, and the records of one commit.
const listingsPerAdvance = 1024

// listingScan is the pass over the accounts, after each new epoch, that sets dedup.Gaps.ListedFrom.
type listingScan struct {
	nextIndex int
	batchEnd  store.Position // the pass continues once Log.Committed reaches it
}

func (e *Engine) canRecordListings() bool {
	scan := &e.listingScan
	return scan.nextIndex < len(e.State.Accounts()) && e.IsPromoted() && scan.batchEnd <= e.Log.Committed() && e.Log.HasFreeSpace()
}

func (e *Engine) recordListings(now clock.Instant) {
	if !e.canRecordListings() {
		return
	}
	scan := &e.listingScan
	batch := e.State.Accounts()[scan.nextIndex:min(scan.nextIndex+listingsPerAdvance, len(e.State.Accounts()))]
	scan.nextIndex += len(batch)
	for _, durable := range batch {
		owner := core.ToAccount(durable)
		if !owner.IsServed() || owner.Home().Lineage == 0 || owner.Gaps().ListedFrom != 0 {
			continue
		}
		gaps := owner.Gaps()
		for _, held := range e.Epochs.Held {
			if (gaps.ListedFrom == 0 || held.Number < gaps.ListedFrom) && owner.Locate(held).Key != nil {
				gaps.ListedFrom = held.Number
			}
		}
		if gaps.ListedFrom != 0 {
			scan.batchEnd = e.events.AppendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: gaps}, false) + 1
			e.Log.ScheduleCommit(now)
		}
	}
}

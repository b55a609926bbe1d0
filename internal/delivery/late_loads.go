package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// AwaitLateLoads is Log.AwaitLoad for what HandleLateRecord(data) reads if the tail discards or replaces an account.
func (l *lossHandler) AwaitLateLoads(data []byte) (isLoaded bool) {
	var late record.Record
	if !l.isRecovered() || late.Decode(data) != nil {
		return true
	}
	owner, summary := l.accounts.byID.Get(late.Account), l.summaries[late.Account]
	if owner == nil || summary == nil || summary.isApplied || !summary.hasHome ||
		summary.home.Phase != record.PhaseDiscarded && summary.home.Lineage == owner.home.Lineage || !owner.precedes(&summary.home) {
		return true
	}
	lossStamp := owner.findLossStamp(&summary.home)
	return l.hosting.awaitHandoverLoads(owner, handOverExclusive, lossStamp) &&
		!slices.ContainsFunc(owner.state.mailbox.GetEntriesAfter(lossStamp), func(entry mailbox.Entry) bool { return !l.log.AwaitLoad(entry.Position) })
}

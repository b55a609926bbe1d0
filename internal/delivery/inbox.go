package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// inbox is what the relay knows about all mailboxes together.
type inbox struct {
	pairs      *dedup.Table
	eventCount int
	ledger     quota.Ledger
	// notifiedGeneration is the latest Log.DataLossGeneration that the accounts have been told of.
	notifiedGeneration uint64
	// relayLossEnd and relayVoidEnd are the highest GetLossEnd and GetVoidEnd of the relay's shards.
	relayLossEnd, relayVoidEnd uint64
	// mayHaveOpenAccountGaps is set by an account that was imported with dedup.Gaps.IsOpen.
	mayHaveOpenAccountGaps bool
}

// getEventBytes returns the charges of the events in all mailboxes.
func (b *inbox) getEventBytes() int64 {
	return b.ledger.Total()[quota.ClassReceived] + b.ledger.Total()[quota.ClassOwn]
}

// getGaps returns the gaps in what the relay remembers of the messages to recipient.
func (b *inbox) getGaps(recipient *account) dedup.Gaps {
	gaps := recipient.state.gaps
	gaps.Merge(b.pairs.Gaps)
	return gaps
}

// getGapsAfterLoss is getGaps, and includes the data loss of lossGeneration even before it is reported.
func (b *inbox) getGapsAfterLoss(recipient *account, lossGeneration uint64) dedup.Gaps {
	gaps := b.getGaps(recipient)
	gaps.IsOpen = gaps.IsOpen || lossGeneration > b.notifiedGeneration
	return gaps
}

// restorePair returns a pair regardless of Limits.Pairs, because stored data is never dropped.
func (b *inbox) restorePair(now clock.Instant, recipient *account, sender identity.AccountID, position store.Position) *dedup.Pair {
	key := dedup.Key{Sender: sender, Recipient: recipient.index}
	if pair := b.pairs.FindPair(now, key); pair != nil {
		return pair
	}
	return b.pairs.CreatePair(now, key, position)
}

// newGapsRecord restates the relay's gaps and losses.
func (b *inbox) newGapsRecord(accounts *accountTable) *record.Record {
	return &record.Record{Kind: record.KindGaps, Gaps: b.pairs.Gaps, NotifiedGeneration: b.notifiedGeneration, VoidGeneration: accounts.voidGeneration}
}

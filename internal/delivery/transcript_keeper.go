package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// maxUnpackedCount unpacked items are packed. With more, an account takes more memory; with fewer, its last chunk is copied more often.
	maxUnpackedCount = 16
	// An account that exceeds its share loses at most this part of its transcript before the others have had their turn.
	evictionDivisor = 16

	expiryScanInterval = time.Hour
	firstScanDelay     = time.Minute // after a promotion
	// budgetScanInterval separates the scans while all transcripts together exceed their budget.
	budgetScanInterval  = 100 * time.Millisecond
	accountsPerScanStep = 4096
)

// transcriptKeeper packs the unpacked items of transcripts, and deletes their oldest events once those have expired or no longer fit.
type transcriptKeeper struct {
	pacer   // of the work on changed accounts, so that a large acknowledgement delays no message
	storage *storage

	scannedAt clock.Instant // when the latest scan of all accounts ended
	scanIndex int           // of the next account in a scan, which is in progress unless this is 0
}

// countExcessBytes applies the rule of package quota: an account may hold no more than what is still free, or else an equal
// part. The result is what owner must give up for that.
func (k *transcriptKeeper) countExcessBytes(owner *core.Account) int64 {
	all, ownBytes, budget := &k.State.Transcripts, owner.Transcript().Usage().Bytes, k.storage.getTranscriptBudget()
	allowance := max((budget-all.Usage().Bytes+ownBytes)/2, budget/int64(all.CountNonEmpty()+1))
	return ownBytes - min(allowance, k.Limits.MailboxBytes)
}

func (k *transcriptKeeper) getScanDeadline() clock.Instant {
	switch byteCount := k.State.Transcripts.Usage().Bytes; {
	case k.scanIndex > 0:
		return 0
	case byteCount == 0:
		return clock.Never
	case byteCount > k.storage.getTranscriptBudget():
		return k.scannedAt.Add(budgetScanInterval)
	}
	return k.scannedAt.Add(expiryScanInterval)
}

func (k *transcriptKeeper) getDeadline() clock.Instant {
	if k.events.Transcripts.Changed.Len() > 0 {
		return min(k.stepAt, k.getScanDeadline())
	}
	return k.getScanDeadline()
}

// advanceTranscripts does at most as much work as a step of compaction.
func (k *transcriptKeeper) advanceTranscripts(now clock.Instant) {
	k.storage.updateEvictionLimit()
	if now >= k.getScanDeadline() {
		k.scanAccounts(now)
	}
	changed := &k.events.Transcripts.Changed
	if changed.Len() == 0 || now < k.stepAt {
		return
	}
	k.addCredit(now)
	k.stepAt, k.budget = now.Add(compactionStepInterval), compactionStepCost
	for count := changed.Len(); k.budget > 0 && count > 0; k.budget, count = k.budget-examineCost, count-1 {
		owner := k.events.Transcripts.TakeChanged()
		k.shortenTranscript(now, owner)
		k.packUnpackedItems(now, owner)
	}
}

func (k *transcriptKeeper) scanAccounts(now clock.Instant) {
	end := min(k.scanIndex+accountsPerScanStep, len(k.State.Accounts()))
	for ; k.scanIndex < end; k.scanIndex++ {
		if owner := k.GetAccount(k.scanIndex); len(owner.Transcript().Items()) > 0 {
			if k.shortenTranscript(now, owner); owner.Transcript().Usage().UnpackedCount >= maxUnpackedCount {
				k.events.Transcripts.MarkChanged(owner)
			}
		}
	}
	if k.scanIndex == len(k.State.Accounts()) {
		k.scanIndex, k.scannedAt = 0, now
	}
}

// shortenTranscript deletes the expired items, or else some of the excess.
func (k *transcriptKeeper) shortenTranscript(now clock.Instant, owner *core.Account) {
	items, log := owner.Transcript().Items(), &k.events.Transcripts
	if len(items) == 0 || k.storage.CheckSettingSpace() != nil { // the last space of a disk is for notices and acknowledgements
		return
	}
	count, cause := 0, message.HistoryExpired
	for cutoff := log.GetDate(now).GetCutoff(owner.Policy().HistoryDays); count < len(items) && items[count].KeptAt <= cutoff; {
		count++
	}
	if count == 0 {
		cause = message.HistoryEvicted
		for excessBytes := min(k.countExcessBytes(owner), owner.Transcript().Usage().Bytes/evictionDivisor); excessBytes > 0; count++ {
			excessBytes -= items[count].GetCharge()
		}
	}
	if count == 0 {
		return
	}
	formerBytes := owner.Transcript().Usage().Bytes
	log.RaiseFloor(now, owner, items[count-1].Last, cause, items[count-1].KeptAt)
	if log.MarkChanged(owner); cause == message.HistoryEvicted {
		k.Counters.EvictedHistoryBytes.Add(int(formerBytes - owner.Transcript().Usage().Bytes))
		k.Log.RequestCapacity()
	}
}

// packUnpackedItems yields to messages. On a full log, the items stay unpacked until the next change, scan or trim.
func (k *transcriptKeeper) packUnpackedItems(now clock.Instant, owner *core.Account) {
	log := &k.events.Transcripts
	for owner.Transcript().Usage().UnpackedCount >= maxUnpackedCount && k.Log.HasFreeSpace() {
		if k.Log.IsBacklogged(now) || k.credit <= 0 {
			k.stepAt, k.budget = now.Add(compactionBackoff), 0
		}
		if k.budget <= 0 {
			log.MarkChanged(owner)
			return
		}
		items := selectPackedItems(owner.Transcript())
		if k.startLoad(log.FindLoads(items), core.ListPositions(nil)) {
			log.RequeueChanged(owner)
			return
		}
		chunk, err := log.Pack(owner, items, nil)
		if err != nil {
			k.Logger.Error("cannot pack the history of an account", "account", owner.ID(), "error", err)
			return
		}
		k.budget -= readCost * len(items)
		k.appendCopy(now, chunk)
	}
}

// selectPackedItems returns the first unpacked items that fit one chunk, after the last chunk if that has space for maxUnpackedCount of them.
func selectPackedItems(kept *transcript.View) []transcript.Item {
	items := kept.Items()[kept.FindFirstUnpacked():]
	if withChunk := kept.Items()[max(0, kept.FindFirstUnpacked()-1):]; core.CountPackable(withChunk) > maxUnpackedCount {
		items = withChunk
	}
	return items[:core.CountPackable(items)]
}

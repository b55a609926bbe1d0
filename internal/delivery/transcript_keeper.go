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

	expiryScanInterval = time.Hour
	firstScanDelay     = time.Minute // after a promotion
	// waitingScanInterval separates the scans while an account awaits space for its transcript.
	waitingScanInterval = 10 * time.Second
	accountsPerScanStep = 4096
)

// transcriptKeeper packs the unpacked items of transcripts, and deletes their expired and displaced events, and adds those that have waited for space.
type transcriptKeeper struct {
	pacer   // of the work on changed accounts, so that a large acknowledgement delays no message
	storage *storage

	scanAt     clock.Instant // when the next scan of all accounts begins
	scanIndex  int           // of the next account in a scan, which is in progress unless this is 0
	hasScanned bool          // in this run, which at first does not know the accounts that await space
}

func (k *transcriptKeeper) getScanDeadline() clock.Instant {
	switch {
	case k.scanIndex > 0:
		return 0
	case k.hasScanned && k.State.Transcripts.Usage().Bytes == 0 && k.events.Transcripts.WaitingCount == 0:
		return clock.Never
	}
	return k.scanAt
}

func (k *transcriptKeeper) getDeadline() clock.Instant {
	if k.events.Transcripts.Changed.Len() > 0 {
		return min(k.stepAt, k.getScanDeadline())
	}
	return k.getScanDeadline()
}

// advanceTranscripts does at most as much work as a step of compaction.
func (k *transcriptKeeper) advanceTranscripts(now clock.Instant) {
	if k.events.Transcripts.WaitingCount > 0 {
		k.scanAt = min(k.scanAt, now.Add(waitingScanInterval))
	}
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
		k.updateTranscript(now, owner)
		k.packUnpackedItems(now, owner)
	}
}

func (k *transcriptKeeper) scanAccounts(now clock.Instant) {
	end := min(k.scanIndex+accountsPerScanStep, len(k.State.Accounts()))
	for ; k.scanIndex < end; k.scanIndex++ {
		if owner := k.GetAccount(k.scanIndex); owner.Policy().HistoryDays > 0 || len(owner.Transcript().Items()) > 0 || owner.AwaitsHistorySpace() {
			if k.updateTranscript(now, owner); owner.Transcript().Usage().UnpackedCount >= maxUnpackedCount {
				k.events.Transcripts.MarkChanged(owner)
			}
		}
	}
	if k.scanIndex == len(k.State.Accounts()) {
		k.scanIndex, k.scanAt, k.hasScanned = 0, now.Add(expiryScanInterval), true
		if k.events.Transcripts.WaitingCount > 0 {
			k.scanAt = now.Add(waitingScanInterval)
			k.Log.RequestCapacity()
		}
	}
}

func (k *transcriptKeeper) updateTranscript(now clock.Instant, owner *core.Account) {
	if k.storage.CheckSettingSpace() != nil { // the last space of a disk is for notices and acknowledgements
		return
	}
	earliest, _ := k.events.Transcripts.GetPlausibleDates(now)
	k.deleteOldestItems(now, owner, owner.Transcript().FindKeptAfter(earliest.GetCutoff(owner.Policy().HistoryDays)), message.HistoryExpired)
	k.displaceItems(now, owner)
	k.events.ReleaseEvents(now, owner)
}

// displaceItems keeps at least the allowance. Undated events, which may be unread, displace nothing.
func (k *transcriptKeeper) displaceItems(now clock.Instant, owner *core.Account) {
	kept, count := owner.Transcript(), 0
	if owner.Volatile == nil || owner.Volatile.TranscriptAllowance == 0 || !owner.IsServed() || kept.FindKeptAfter(transcript.Undated-1) < len(kept.Items()) {
		return
	}
	for excessBytes := kept.Usage().Bytes - owner.Volatile.TranscriptAllowance; count < len(kept.Items()) && kept.Items()[count].GetCharge() <= excessBytes; count++ {
		excessBytes -= kept.Items()[count].GetCharge()
		k.Counters.EvictedHistoryBytes.Add(int(kept.Items()[count].GetCharge()))
	}
	k.deleteOldestItems(now, owner, count, message.HistoryEvicted)
}

func (k *transcriptKeeper) deleteOldestItems(now clock.Instant, owner *core.Account, count int, cause message.HistoryCause) {
	if count > 0 {
		last := owner.Transcript().Items()[count-1]
		k.events.Transcripts.RaiseFloor(now, owner, last.Last, cause, last.KeptAt)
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

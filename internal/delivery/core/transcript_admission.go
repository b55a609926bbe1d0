package core

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
)

// After an acknowledgement a transcript is the only copy, so no shortage shortens one. An acknowledged event that does not
// fit stays in the mailbox instead, where reads of the history find it too. See journal/history-is-confirmed-data.md.

const (
	// Transcripts get this part of the log's capacity, besides the half of the mailboxes.
	transcriptCapacityDivisor = 4
	// This further part of their budget is divided equally among the accounts.
	transcriptReserveDivisor = 8
	// While the relay's calendar and its peers' differ by more than maxDateError, events stay transcript.Undated.
	maxDateError = transcript.Seconds(24 * 60 * 60)
)

// GetBudget returns how many bytes all transcripts may take.
func (t *TranscriptLog) GetBudget() int64 { return t.log.Log.GetCapacity() / transcriptCapacityDivisor }

// GetFreeBytes returns what is left of the budget, which is negative after a drop of the capacity.
func (t *TranscriptLog) GetFreeBytes() int64 {
	return t.GetBudget() - t.log.State.Transcripts.Usage().Bytes
}

// GetFreeReserve returns how many bytes the transcript of owner may add, whatever the others hold.
func (t *TranscriptLog) GetFreeReserve(owner *Account) int64 {
	return t.GetBudget()/transcriptReserveDivisor/int64(max(1, t.log.State.HostedCount())) - owner.Transcript().Usage().Bytes
}

// GetFreeShare returns how many bytes the transcript of owner may add. It may grow to the size of what is then still free.
func (t *TranscriptLog) GetFreeShare(owner *Account) int64 {
	byteCount := max((t.GetFreeBytes()-owner.Transcript().Usage().Bytes)/2, t.GetFreeReserve(owner))
	if !t.log.Log.HasFreeSpace() { // the last space is for notices and acknowledgements
		return min(byteCount, 0)
	}
	return byteCount
}

// AwaitsHistorySpace reports whether the mailbox keeps acknowledged events because the transcript has no space for them.
func (a *Account) AwaitsHistorySpace() bool {
	return a.Volatile != nil && a.Volatile.awaitsHistorySpace
}

func (t *TranscriptLog) setWaiting(owner *Account, isWaiting bool) {
	if isWaiting == owner.AwaitsHistorySpace() {
		return
	}
	if owner.GetVolatile().awaitsHistorySpace = isWaiting; isWaiting {
		t.WaitingCount++
		t.log.Log.RequestCapacity()
	} else {
		t.WaitingCount--
	}
}

// keepEvents dates and adds the events up to acknowledged, as far as they fit. It reads nothing. It returns how many of
// the events up to freeable may be freed, as a stamp. It precedes the record that frees them, so no prefix of the log
// frees an event that the transcript lacks.
func (t *TranscriptLog) keepEvents(now clock.Instant, owner *Account, acknowledged, freeable protocol.Sequence) (freed protocol.Sequence) {
	kept := owner.Transcript()
	earliest, date := t.GetPlausibleDates(now)
	if date-earliest > maxDateError {
		date = transcript.Undated
	} else {
		undatedIndex := kept.FindKeptAfter(transcript.Undated - 1)
		if undatedIndex > 0 {
			date = max(date, kept.Items()[undatedIndex-1].KeptAt)
		}
		for _, item := range kept.Items()[undatedIndex:max(undatedIndex, kept.FindItemAfter(acknowledged))] {
			t.queueItem(now, owner, item, date)
		}
	}
	freeBytes, limit := t.GetFreeShare(owner), freeable
	if freeBytes < 0 { // a deletion adds events regardless, so only the mailbox's share bounds those
		limit = owner.Freed()
	}
	for item := range ListUnkeptItems(owner, acknowledged) {
		if freeBytes -= item.GetCharge(); freeBytes < 0 {
			if !limit.Less(item.Last) {
				limit = protocol.Sequence{Incarnation: item.Last.Incarnation, Counter: item.Last.Counter - 1}
			}
			break
		}
		t.queueItem(now, owner, item, date)
	}
	t.flushItems(now, owner)
	freed = owner.Mailbox().FindLastStamp(limit)
	t.setWaiting(owner, freeBytes < 0 && freed != owner.Mailbox().FindLastStamp(acknowledged))
	return freed
}

// KeepUndated adds the mailbox's events up to through, whether they fit or not. Their days begin at their acknowledgement.
func (t *TranscriptLog) KeepUndated(now clock.Instant, owner *Account, through protocol.Sequence) {
	for item := range ListUnkeptItems(owner, through) {
		t.queueItem(now, owner, item, transcript.Undated)
	}
	t.flushItems(now, owner)
}

// ListUnkeptItems yields an unpacked item for each of the mailbox's events up to through that the transcript has yet to add.
func ListUnkeptItems(owner *Account, through protocol.Sequence) iter.Seq[transcript.Item] {
	return func(yield func(transcript.Item) bool) {
		if owner.Policy().HistoryDays == 0 {
			return
		}
		for _, entry := range owner.GetEntriesAfter(owner.Transcript().Bounds().Through) {
			if through.Less(entry.Stamp) || IsKept(&entry) && !yield(transcript.Item{Last: entry.Stamp, Position: entry.Position, Size: entry.Size}) {
				return
			}
		}
	}
}

// queueItem adds item with date, or gives it that date. flushItems must follow.
func (t *TranscriptLog) queueItem(now clock.Instant, owner *Account, item transcript.Item, date transcript.Seconds) {
	if volatile := owner.GetVolatile(); volatile.TranscriptAllowance == 0 {
		volatile.TranscriptAllowance = max(t.log.Limits.AccountHistoryBytes, owner.Transcript().Usage().Bytes)
	}
	item.KeptAt = date
	t.queued = append(t.queued, item)
	if t.queuedBytes += item.Measure().IndexBytes; t.queuedBytes >= MaxItemRecordBytes {
		t.flushItems(now, owner)
	}
}

func (t *TranscriptLog) flushItems(now clock.Instant, owner *Account) {
	if len(t.queued) > 0 {
		t.written.Kind, t.written.TranscriptItems = record.KindTranscriptItems, t.queued
		t.log.AppendSetting(now, owner, &t.written, false)
		t.queued, t.queuedBytes = t.queued[:0], 0
		t.MarkChanged(owner)
	}
}

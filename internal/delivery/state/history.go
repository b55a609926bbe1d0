package state

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// History is the delivered messages: the newest in memory, and the others in record.TableHistory. Only Apply adds any.
type History struct {
	state      *State
	resident   *history.History
	archived   *archive.Table
	hasExpired bool // a chunk or a run; see Compare
	retention  time.Duration
}

// History returns the delivered messages.
func (s *State) History() *History { return &s.history }

// Len returns the number of entries, including those that a later one has replaced.
func (h *History) Len() int { return h.resident.Len() + h.archived.Len() }

// ResidentCount returns how many of those are in memory.
func (h *History) ResidentCount() int { return h.resident.Len() }

// CountEntries returns how many belong to sender. It omits the runs of which sender has only a tiny part.
func (h *History) CountEntries(sender *Account) int {
	return h.resident.CountEntries(sender.index) + h.archived.CountItems(sender.id)
}

// GetKey is history.History.GetKey.
func (h *History) GetKey(account uint32, id message.ID) history.Key {
	return h.resident.GetKey(account, id)
}

// PrefetchAccount is history.History.PrefetchAccount.
func (h *History) PrefetchAccount(account uint32) { h.resident.PrefetchAccount(account) }

// Find returns the newest entry of sender with the idempotency key of id. For a new key, it calls read only if the filter
// errs.
func (h *History) Find(sender *Account, id message.ID, read PageReader) (found history.Entry, exists bool, err error) {
	if found, exists = h.resident.Find(sender.index, id); exists {
		return found, true, nil
	}
	key := record.GetHistoryKey(sender.id, id)
	for _, page := range h.state.archive.listCandidates(record.TableHistory, key) {
		if found, exists, err = h.findInPage(page, key, read); exists || err != nil {
			found.Account = sender.index
			break
		}
	}
	return found, exists, err
}

func (h *History) findInPage(page archive.PageID, key archive.Key, read PageReader) (found history.Entry, exists bool, err error) {
	err = h.state.archive.visitPage(record.TableHistory, page, key.Account, read, func(_ *archive.Run, item archive.Item) (err error) {
		if item.Suffix == key.Suffix {
			found, err = record.DecodeArchivedEntry(item)
			exists = err == nil
		}
		return err
	})
	return found, exists, err
}

// ListResident returns the entries of sender that are in memory, oldest first.
func (h *History) ListResident(now clock.Instant, sender *Account) []history.AgedEntry {
	return h.resident.ListEntries(now, sender.index)
}

// ListArchived returns the entries of sender in a result of Archive.ListPages.
func (h *History) ListArchived(now clock.Instant, sender *Account, page archive.PageID, read PageReader) (entries []history.AgedEntry, err error) {
	err = h.state.archive.visitPage(record.TableHistory, page, sender.id, read, func(run *archive.Run, item archive.Item) error {
		entry, err := record.DecodeArchivedEntry(item)
		entry.Account = sender.index
		entries = append(entries, history.AgedEntry{Entry: entry, Age: h.archived.MeasureAge(now, run)})
		return err
	})
	return entries, err
}

// EmitEntries restates entries in emitted, which is scratch space. Each record has the least age of its entries.
func (h *History) EmitEntries(entries []history.AgedEntry, emitted *record.Record, emit Emit) {
	for part := range slices.Chunk(entries, history.ChunkSize) {
		emitted.Kind, emitted.Account, emitted.HistoryAge, emitted.History = record.KindAgedHistory, NoAccount, part[0].Age, emitted.History[:0]
		for _, entry := range part {
			emitted.HistoryAge = min(emitted.HistoryAge, entry.Age).Truncate(time.Second)
			emitted.History = append(emitted.History, record.HistoryEntry{Sender: h.state.accounts[entry.Account].id, Entry: entry.Entry})
		}
		emit(emitted)
	}
}

// ExpireOldest drops the oldest run or chunk if its retention has ended.
func (h *History) ExpireOldest(now clock.Instant) (hasExpired bool) {
	if runs := h.archived.Runs(); len(runs) > 0 && h.archived.MeasureAge(now, runs[0]) > h.retention {
		h.archived.DropRun(0)
	} else if !h.resident.ExpireChunk(now) {
		return false
	}
	h.hasExpired = true
	return true
}

// GetChunkRange is history.History.GetChunkRange.
func (h *History) GetChunkRange() (first, end uint64) { return h.resident.GetChunkRange() }

// DescribeChunk returns the history.Chunk.Position and the length of a chunk in GetChunkRange.
func (h *History) DescribeChunk(number uint64) (position store.Position, entryCount int) {
	chunk := h.resident.FindChunk(number)
	return chunk.Position, len(chunk.Entries())
}

// RelocateChunk restates a chunk in GetChunkRange in emitted, which is scratch space. emit appends it at position or later.
// It omits the entries that a later one has replaced, which a replay would take for the newest.
func (h *History) RelocateChunk(now clock.Instant, number uint64, position store.Position, emitted *record.Record, emit Emit) {
	chunk := h.resident.FindChunk(number)
	entries, age := make([]history.AgedEntry, 0, history.ChunkSize), h.resident.MeasureAge(now, chunk)
	for _, entry := range chunk.Entries() {
		if newest, _ := h.resident.Find(entry.Account, entry.ID); newest == entry {
			entries = append(entries, history.AgedEntry{Entry: entry, Age: age})
		}
	}
	chunk.Position = position
	h.EmitEntries(entries, emitted, emit)
}

// CollectChunk adds the entries of a chunk in GetChunkRange to builder, and returns when the newest was delivered.
func (h *History) CollectChunk(now clock.Instant, number uint64, builder *archive.Builder) (deliveredAt clock.Instant) {
	chunk, value := h.resident.FindChunk(number), make([]byte, 0, 64)
	for _, entry := range chunk.Entries() {
		builder.Add(record.GetHistoryKey(h.state.accounts[entry.Account].id, entry.ID), record.AppendArchivedEntry(value, &entry))
	}
	return now.Add(-h.resident.MeasureAge(now, chunk))
}

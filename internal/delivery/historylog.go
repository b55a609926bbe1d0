package delivery

import (
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// historyReader converts records of record.KindHistory to entries. It has its own buffers, because a
// lookup can happen while those of the Engine are in use.
type historyReader struct {
	*environment
	accounts *accountTable
	data     []byte
	record   record.Record
	entries  []history.Entry
}

// readRecord is history.Config.ReadRecord.
func (r *historyReader) readRecord(position store.Position) ([]history.Entry, error) {
	if r.isRecovered() && !r.log.AwaitLoad(position) {
		return nil, errDiskStalled
	}
	data, _, err := r.log.Read(position, r.data)
	if err == nil {
		r.data, r.record.History = data, r.record.History[:0]
		err = r.record.Decode(data)
	}
	if err != nil {
		r.counters.readErrors.Increment()
		return nil, fmt.Errorf("read log position %d: %w", position, err)
	}
	return r.listEntries(&r.record), nil
}

// listEntries returns the entries of stored. They are valid until the next call.
func (r *historyReader) listEntries(stored *record.Record) []history.Entry {
	r.entries = r.entries[:0]
	for _, entry := range stored.History {
		entry.Account = r.accounts.getOrCreate(entry.Sender).index
		r.entries = append(r.entries, entry.Entry)
	}
	return r.entries
}

// emitHistory emits the entries of chunk: those of sender, or all if that is nil.
func (s *snapshotter) emitHistory(now clock.Instant, chunk *history.Chunk, sender *account, emit emitRecord) error {
	entries, err := s.history.ReadChunk(chunk)
	if err != nil {
		return err
	}
	emitted := record.Record{Kind: record.KindAgedHistory, HistoryAge: s.history.MeasureAge(now, chunk).Truncate(time.Second), History: s.buffers.emitted.History[:0]}
	for _, entry := range entries {
		if sender == nil || entry.Account == sender.index {
			emitted.History = append(emitted.History, record.HistoryEntry{Sender: s.accounts.all[entry.Account].id, Entry: entry})
		}
	}
	s.buffers.emitted = emitted
	emit(&s.buffers.emitted)
	return nil
}

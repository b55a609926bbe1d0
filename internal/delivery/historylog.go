package delivery

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// historyReader reads the records of evicted history. It has its own buffers, because a lookup can happen while those
// of the Engine are in use.
type historyReader struct {
	*environment
	data   []byte
	record record.Record
}

// readRecord is state.Config.ReadHistory.
func (r *historyReader) readRecord(position store.Position) ([]record.HistoryEntry, error) {
	if r.isPromoted() && !r.log.AwaitLoad(position) {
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
	return r.record.History, nil
}

package core

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// historyReader reads the records of evicted history. It has its own buffers, because a lookup can happen while those
// of the Engine are in use.
type historyReader struct {
	*Environment
	data   []byte
	record record.Record
}

// readRecord is state.Config.ReadHistory.
func (r *historyReader) readRecord(position store.Position) ([]record.HistoryEntry, error) {
	if r.IsPromoted() && !r.Log.AwaitLoad(position) {
		return nil, ErrDiskStalled
	}
	data, _, err := r.Log.Read(position, r.data)
	if err == nil {
		r.data, r.record.History = data, r.record.History[:0]
		err = r.record.Decode(data)
	}
	if err != nil {
		r.Counters.readErrors.Increment()
		return nil, fmt.Errorf("read log position %d: %w", position, err)
	}
	return r.record.History, nil
}

// ErrDiskStalled refuses a request that needs a record which the disk has not returned in time.
var ErrDiskStalled = message.RefuseTemporarily(message.CodeNotReady, "a read of the relay's disk has timed out")

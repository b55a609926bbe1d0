package api

import (
	"math"
	"strconv"
	"testing"

	"mosaiccommons.example/hypermesh/internal/message"
)

// diskShard hosts accounts with one event each, which the first byte of a session's account indexes.
type diskShard struct {
	Shard
	message.Service
	isOnDisk []bool
}

func (s *diskShard) Query(work func(message.Service)) { work(s) }

func (*diskShard) PrefetchSessions([]*message.Session) {}

func (s *diskShard) Watch(message.Session, message.Watcher) error { return nil }

func (*diskShard) IsTokenDormant(message.Session) bool { return false }

func (s *diskShard) ReadEvents(session message.Session, after message.Cursor, _ int, page *message.Page) (message.Cursor, error) {
	switch index := session.Account[0]; {
	case s.isOnDisk[index]:
		page.Load = func() { s.isOnDisk[index] = false }
	case after == "":
		after = "1"
		page.Events = append(page.Events, message.Event{Type: message.EventFailed, Cursor: after})
	}
	return after, nil
}

// A saturated shard grants its mutex about once a second, so the number of batches bounds the delay of a notice.
func TestAccountsWithEventsOnDiskShareOneBatchAndDelayNoOther(t *testing.T) {
	const onDiskCount, inMemoryCount = 40, 10
	shard := &diskShard{isOnDisk: make([]bool, onDiskCount+inMemoryCount)}
	events := newFeed(shard, nil, func() {})
	for index := range shard.isOnDisk {
		shard.isOnDisk[index] = index < onDiskCount
		var session message.Session
		session.Account[0] = byte(index)
		events.subscribe(caller{handle: strconv.Itoa(index), session: session}, "")
	}
	var batch eventBatch
	for batchIndex, expectedCount := range []int{inMemoryCount, onDiskCount, 0} {
		events.readBatch(&batch, math.MaxInt)
		if len(batch.page.Events) != expectedCount {
			t.Errorf("batch %d has %d events, expected %d", batchIndex, len(batch.page.Events), expectedCount)
		}
	}
}

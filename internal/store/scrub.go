package store

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// scrubInterval separates the reads of batchLoadSize, which makes 4 MiB a second.
const scrubInterval = 250 * time.Millisecond

// scrubber verifies, in the background, the records that Open has skipped.
type scrubber struct {
	next, end Position
	dueAt     clock.Instant // clock.Never during a load, and at the end
}

// UnverifiedBytes returns the size of the records that Open has skipped, and that have not been verified since.
func (l *Log) UnverifiedBytes() int64 {
	return max(0, int64(l.scrubber.end)-int64(max(l.scrubber.next, l.start)))
}

func (l *Log) advanceScrubber(now clock.Instant) {
	s := &l.scrubber
	if now < s.dueAt {
		return
	}
	if s.dueAt = clock.Never; l.UnverifiedBytes() == 0 {
		return
	}
	from := max(s.next, l.start)
	load := l.findRangeLoad(from, from+batchLoadSize+MaxEntrySize)
	if load == nil {
		l.verifyRecords(now, from)
		return
	}
	l.options.Offload(load, func(now clock.Instant) { l.verifyRecords(now, from) })
}

// verifyRecords checks about batchLoadSize bytes, unless the log has lost the record at from meanwhile.
func (l *Log) verifyRecords(now clock.Instant, from Position) {
	s := &l.scrubber
	s.dueAt = now.Add(scrubInterval)
	if from < l.start {
		return
	}
	var buffer []byte
	for s.next = from; s.next < min(s.end, from+batchLoadSize); {
		var err error
		if buffer, s.next, err = l.ReadBatch(buffer[:0], s.next, s.end); err != nil {
			s.end = s.next
			l.options.HandleDamage(s.next, err)
		}
	}
}

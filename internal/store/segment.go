package store

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	segmentSuffix = ".segment"
	// segmentLifetime is how long a segment should take to fill.
	segmentLifetime  = 8 * time.Second
	maxSegmentGrowth = 4
	// spaceCheckInterval bounds how often writes check whether another process has filled the disk.
	spaceCheckInterval = 250 * time.Millisecond
)

// segment is a preallocated file that holds the bytes [start, start+size) of the log.
type segment struct {
	number     uint64
	start      Position
	size       int64
	creationID uint64
	file       disk.File // nil if the file is missing
	isListed   bool      // the durable manifest names it, so it may be written
}

func (s *segment) getEnd() Position { return s.start + Position(s.size) }

func (s *segment) closeFile() {
	if s.file != nil {
		s.file.Close()
	}
}

// allocator keeps at least half a segment and reserveBytes allocated beyond the log's end. That space hides the
// latency of creating files, and is the reserve when another process fills the disk.
type allocator struct {
	nextNumber   uint64
	segmentSize  int64
	reserveBytes int64
	allocatedAt  clock.Instant // zero unless the time since then shows the write rate
	backlogEnd   Position      // see ExpectBacklog
	checkAt      clock.Instant // of the free space, by the next write
	isEnabled    bool          // a record was appended since Open or Reset
	freeBytes    int64         // as last measured
	isBlocked    bool          // by a full disk, until the next retry
	hasFailed    bool          // the last attempt, although the disk may show free bytes: it can lack inodes or quota
	isLow        bool
}

// ExpectBacklog announces that the records up to end are being copied from another log. The speed
// of that says nothing about later writes, so it does not enlarge the segments.
func (l *Log) ExpectBacklog(end Position) { l.allocator.backlogEnd = end }

// SetReserve keeps byteCount more bytes allocated beyond the log's end, in place of any earlier value.
func (l *Log) SetReserve(byteCount int64) {
	if l.allocator.reserveBytes = byteCount; l.err == nil && l.needsSegment() {
		l.requestAdvance()
	}
}

// AllocatedBytes returns the disk space of the log's segments.
func (l *Log) AllocatedBytes() int64 {
	if len(l.segments) == 0 {
		return 0
	}
	return int64(l.getAllocatedEnd() - l.segments[0].start)
}

// GetFreeBytes returns the disk's free space, as measured at Open, after the last write, by RefreshFreeSpace or while HasFreeSpace is false.
func (l *Log) GetFreeBytes() int64 { return l.allocator.freeBytes }

// GetWritableBytes returns how many more bytes can be written if new segments may take freeBytes of the disk.
func (l *Log) GetWritableBytes(freeBytes int64) int64 {
	if l.allocator.hasFailed {
		freeBytes = 0
	}
	return int64(l.getAllocatedEnd()) - int64(l.end) + max(0, freeBytes-l.options.MinSegmentBytes)
}

// IsAllocating reports whether the log is about to get another segment.
func (l *Log) IsAllocating() bool { return l.lacksReserve() && !l.allocator.hasFailed }

// FreesSegment reports whether Trim(before) would free any disk space.
func (l *Log) FreesSegment(before Position) bool {
	return len(l.segments) > 0 && l.segments[0].getEnd() <= before
}

func (l *Log) getAllocatedEnd() Position {
	if len(l.segments) == 0 {
		return disk.AlignDown(l.start)
	}
	return l.segments[len(l.segments)-1].getEnd()
}

func (l *Log) formatSegmentName(number uint64) string {
	return fmt.Sprintf("%s.%08d%s", l.name, number, segmentSuffix)
}

// findSegment returns the segment that contains position, or nil.
func (l *Log) findSegment(position Position) *segment {
	index := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].getEnd() > position })
	if index == len(l.segments) || l.segments[index].start > position {
		return nil
	}
	return l.segments[index]
}

// discardSegments drops segments[from:to]. Their files are removed once the manifest omits them.
func (l *Log) discardSegments(from, to int) {
	l.manifest.discarded = append(l.manifest.discarded, l.segments[from:to]...)
	l.segments = slices.Delete(l.segments, from, to)
	l.manifest.isDirty = true
	l.requestAdvance()
}

func (l *Log) lacksReserve() bool {
	return l.allocator.isEnabled && l.getAllocatedEnd() < l.end+Position(l.allocator.segmentSize/2+l.allocator.reserveBytes)
}

func (l *Log) needsSegment() bool {
	return !l.allocator.isBlocked && !l.manifest.isBusy && l.lacksReserve()
}

func (l *Log) allocateSegment(now clock.Instant) {
	a := &l.allocator
	size := l.chooseSegmentSize(now)
	if l.options.GetSegmentLimit != nil {
		limit := l.options.GetSegmentLimit(now)
		if limit < l.options.MinSegmentBytes {
			a.hasFailed = !l.checkResult(now, disk.ErrFull, &a.isBlocked)
			return
		}
		size = min(size, disk.AlignUp(limit))
	}
	a.segmentSize, a.allocatedAt = size, now
	if l.end <= a.backlogEnd {
		a.allocatedAt = 0
	}
	created := &segment{number: a.nextNumber, size: a.segmentSize}
	a.nextNumber++
	l.manifest.isBusy = true
	l.options.Directory.Create(l.formatSegmentName(created.number), created.size, func(now clock.Instant, file disk.File, err error) {
		l.manifest.isBusy = false
		if a.hasFailed = !l.checkResult(now, err, &a.isBlocked); !a.hasFailed {
			created.start, created.file, created.creationID = l.getAllocatedEnd(), file, file.Info().CreationID
			l.segments = append(l.segments, created)
			l.manifest.isDirty = true
			l.checkFreeSpace(now)
		}
	})
}

// chooseSegmentSize follows the write rate and the log's size, and takes at most an eighth of the
// free space beyond MinFreeBytes.
func (l *Log) chooseSegmentSize(now clock.Instant) int64 {
	size := l.allocator.segmentSize
	if l.allocator.allocatedAt != 0 {
		elapsed := max(now.Sub(l.allocator.allocatedAt), segmentLifetime/maxSegmentGrowth)
		size = size * segmentLifetime.Milliseconds() / elapsed.Milliseconds()
	}
	size = min(max(size, int64(max(l.end, l.allocator.backlogEnd)-l.start)/8), l.options.MaxSegmentBytes)
	if freeBytes, err := l.options.Directory.FreeBytes(); err == nil {
		size = min(size, (freeBytes-l.options.MinFreeBytes)/8)
	}
	return disk.AlignUp(max(size, l.options.MinSegmentBytes))
}

// measureFreeBytes takes an unknown free space to be unlimited, because a lack of space deletes histories.
func (l *Log) measureFreeBytes() int64 {
	if freeBytes, err := l.options.Directory.FreeBytes(); err == nil {
		return min(freeBytes, int64(MaxPosition))
	}
	return int64(MaxPosition)
}

// RefreshFreeSpace measures the free space, at most once in spaceCheckInterval. A user that stops writing above MinFreeBytes must call it periodically.
func (l *Log) RefreshFreeSpace(now clock.Instant) {
	if !l.allocator.isLow && now >= l.allocator.checkAt {
		l.checkFreeSpace(now)
	}
}

// checkFreeSpace updates isLow. If the free space is unknown, only a failed allocation sets it.
func (l *Log) checkFreeSpace(now clock.Instant) {
	a := &l.allocator
	a.isLow, a.hasFailed, a.checkAt, a.freeBytes = false, a.hasFailed && l.lacksReserve(), now.Add(spaceCheckInterval), l.measureFreeBytes()
	if a.hasFailed || a.isEnabled && a.freeBytes < l.getLowSpaceThreshold() {
		l.reportLowSpace(now)
	}
}

// getLowSpaceThreshold leaves a log that has a reserve enough to copy the records of any one segment, because
// no smaller trim frees space.
func (l *Log) getLowSpaceThreshold() int64 {
	threshold := max(l.options.MinFreeBytes, l.options.MinSegmentBytes)
	if l.options.MinFreeBytes > 0 {
		for _, s := range l.segments {
			threshold = max(threshold, (int64(min(s.getEnd(), l.end))-int64(max(s.start, l.start)))/2*3)
		}
	}
	return threshold
}

func (l *Log) reportLowSpace(now clock.Instant) {
	l.allocator.isLow = true
	l.retryAt = min(l.retryAt, now.Add(fullRetryInterval))
}

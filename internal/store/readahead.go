package store

// The read-ahead doubles from minReadAheadSize to maxReadAheadSize while the reads are sequential.
const (
	minReadAheadSize = 128 << 10
	maxReadAheadSize = 8 << 20
)

// readAhead has the disk load what a sequential reader needs next. The kernel's own is disabled, because it would
// make a read of cached pages wait for a stalled device.
type readAhead struct {
	readEnd, loadEnd Position // of the last read, and of the last load that was started
	size             Position // 0 unless the reads are sequential
}

// noteRead precedes a read of [from, to) from the disk. It may overlap the last one, or skip a few records.
func (l *Log) noteRead(from, to Position) {
	r := &l.readAhead
	if to <= r.readEnd && from+windowSize >= r.readEnd {
		return
	}
	isSequential := to > r.readEnd && from <= r.readEnd+windowSize
	if r.readEnd = to; !isSequential {
		r.loadEnd, r.size = 0, 0
		return
	}
	if r.loadEnd >= to+r.size/2 {
		return
	}
	r.size = min(max(2*r.size, minReadAheadSize), maxReadAheadSize)
	for part := range l.iterateFileRanges(max(to, r.loadEnd), to+r.size) {
		part.file.StartLoad(part.offset, part.size)
	}
	r.loadEnd = to + r.size
}

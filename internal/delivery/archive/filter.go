package archive

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

// A filter keeps 40 bits of each key's hash. The first select a segment and its bucket. The rest share 4 bytes with the
// tag of the key's run. So with 20 million keys, another one matches once in 55,000 times.
const (
	segmentCount = 1 << 8
	bucketBits   = 10
	tagBits      = bucketBits // they take the place of the bucket in a value
	bucketCount  = 1 << bucketBits
	tagCount     = 1 << tagBits
)

// splitHash returns the segment of a Key.computeHash, and its 32 bits there. salt keeps accounts from choosing those.
func splitHash(hash, salt uint64) (segment int, rest uint32) {
	mixed := fixed.Hash(hash ^ salt)
	return int(mixed >> 32 % segmentCount), uint32(mixed)
}

// hashSet is the hashes of one run, by segment and in ascending order.
type hashSet [segmentCount][]uint32

// filter tells which runs can have a key. It is shared by them, because each filter that a lookup asks is a cache miss.
type filter struct {
	salt     uint64
	runs     []*Run // by tag; nil for a free one
	runCount int
	segments [segmentCount]segment
	scratch  []uint32
}

// segment is rebuilt by the first lookup after a run was added, which takes about 0.1 ms for 20 million keys in all.
// Until then it may have values of dropped runs, which cause at most a useless read.
type segment struct {
	values  []uint32 // by bucket
	ends    []uint32 // of each bucket in values; nil while there are none
	pending []taggedHashes
}

type taggedHashes struct {
	tag    uint32
	hashes []uint32
}

func (f *filter) isFull() bool { return f.runCount == tagCount }

// addRun takes over hashes.
func (f *filter) addRun(run *Run, hashes *hashSet) {
	tag := slices.Index(f.runs, nil)
	if tag < 0 {
		tag, f.runs = len(f.runs), append(f.runs, nil)
	}
	f.runs[tag] = run
	f.runCount++
	for index := range f.segments {
		if len(hashes[index]) > 0 {
			f.segments[index].pending = append(f.segments[index].pending, taggedHashes{uint32(tag), hashes[index]})
		}
	}
}

func (f *filter) removeRun(run *Run) {
	tag := slices.Index(f.runs, run)
	f.runs[tag] = nil
	f.runCount--
	for index := range f.segments {
		f.segments[index].pending = slices.DeleteFunc(f.segments[index].pending, func(part taggedHashes) bool { return part.tag == uint32(tag) })
	}
}

// appendRuns appends the runs that can have the key with that Key.computeHash.
func (f *filter) appendRuns(runs []*Run, hash uint64) []*Run {
	index, rest := splitHash(hash, f.salt)
	s := &f.segments[index]
	if len(s.pending) > 0 {
		f.rebuildSegment(s)
	}
	for _, value := range s.getBucket(rest >> (32 - bucketBits)) {
		if tag := value ^ rest<<bucketBits; tag < tagCount && f.runs[tag] != nil {
			runs = append(runs, f.runs[tag])
		}
	}
	return runs
}

func (s *segment) getBucket(bucket uint32) []uint32 {
	switch {
	case s.ends == nil:
		return nil
	case bucket == 0:
		return s.values[:s.ends[0]]
	}
	return s.values[s.ends[bucket-1]:s.ends[bucket]]
}

// rebuildSegment adds the pending hashes, and removes the values of dropped runs. In a steady state it allocates nothing.
func (f *filter) rebuildSegment(s *segment) {
	var keptCounts [tagCount]uint8 // 1 for a tag whose values stay
	for tag, run := range f.runs {
		if run != nil {
			keptCounts[tag] = 1
		}
	}
	maxCount := len(s.values)
	for _, part := range s.pending {
		keptCounts[part.tag], maxCount = 0, maxCount+len(part.hashes) // its values are those of an earlier run
	}
	f.scratch = slices.Grow(f.scratch[:0], maxCount)
	values, count := f.scratch[:maxCount], 0
	var ends [bucketCount]uint32
	for bucket := range uint32(bucketCount) {
		for _, value := range s.getBucket(bucket) {
			values[count] = value
			count += int(keptCounts[value%tagCount])
		}
		for index := range s.pending {
			part := &s.pending[index]
			for ; len(part.hashes) > 0 && part.hashes[0]>>(32-bucketBits) == bucket; part.hashes = part.hashes[1:] {
				values[count] = part.hashes[0]<<bucketBits | part.tag
				count++
			}
		}
		ends[bucket] = uint32(count)
	}
	if count > cap(s.values) || count < cap(s.values)/8*7 {
		s.values = make([]uint32, 0, count+count/32)
	}
	s.values, s.ends, s.pending = append(s.values[:0], values[:count]...), append(s.ends[:0], ends[:]...), nil
}

package forward

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

// attemptSet remembers recent attempts, so that the copies that a detour makes stop where they meet.
// Each bucket is one cache line, and holds the hashes of its latest attempts, newest first. The set
// covers minutes of a typical relay's traffic, and several round trips of a busy one's.
type attemptSet [2048][8]uint64

// add inserts attempt and reports whether it was new.
func (s *attemptSet) add(attempt uint64) bool {
	hash := fixed.Hash(attempt) | 1<<63 // never 0, which marks a free slot
	bucket := &s[hash%uint64(len(s))]
	if slices.Contains(bucket[:], hash) {
		return false
	}
	copy(bucket[1:], bucket[:])
	bucket[0] = hash
	return true
}

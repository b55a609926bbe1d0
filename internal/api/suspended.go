package api

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/message"
)

// maxSuspendedPairs bounds the suspended pairs of all streams of an account. At the limit a stream ends.
const maxSuspendedPairs = 1 << 19

var (
	errPredecessorRefused = message.Refuse(codePredecessorRefused,
		`an earlier message to this recipient was refused; resend from that message on, with "resume": true on the first line`)
	errTooManySuspendedPairs = message.Refuse(message.CodeOverloaded, "the account's streams have the limit of %d pairs that wait for a resend", maxSuspendedPairs)
)

var pairSeed = maphash.MakeSeed()

func hashPair(from, to string) uint64 { return maphash.Comparable(pairSeed, [2]string{from, to}) }

// suspendedPairs holds the hashes of a stream's pairs whose latest line got a temporary refusal.
// The client may have sent more lines since, and accepting one would reorder it with the resent line.
type suspendedPairs struct {
	accountCount *atomic.Int64 // of all streams of the account; while it is 0, the shards share no mutex

	mutex  sync.Mutex
	hashes map[uint64]struct{}
}

func (s *suspendedPairs) contains(hash uint64) bool {
	if s.accountCount.Load() == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.hashes[hash]
	return found
}

func (s *suspendedPairs) suspend(hash uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	if _, found := s.hashes[hash]; !found {
		s.hashes[hash] = struct{}{}
		s.accountCount.Add(1)
	}
}

func (s *suspendedPairs) resume(hash uint64) {
	if s.accountCount.Load() == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.hashes[hash]; found {
		delete(s.hashes, hash)
		s.accountCount.Add(-1)
	}
}

// release follows the last use.
func (s *suspendedPairs) release() { s.accountCount.Add(-int64(len(s.hashes))) }

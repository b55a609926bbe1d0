package api

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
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

// pairMember is an account's ID, or a name that the active epoch does not resolve.
type pairMember struct {
	id   identity.AccountID
	name string
}

func resolvePairMember(service message.Service, name string) pairMember {
	if id, found := service.ResolveAccountName(name); found {
		return pairMember{id: id}
	}
	return pairMember{name: name}
}

func hashPair(from, to pairMember) uint64 {
	return maphash.Comparable(pairSeed, [2]pairMember{from, to})
}

// suspendedPairs holds the hashes of a stream's pairs whose latest line got a temporary refusal.
// The client may have sent more lines since, and accepting one would reorder it with the resent line.
type suspendedPairs struct {
	accountCount *atomic.Int64 // of all streams of the account; while it is 0, the shards share no mutex

	mutex  sync.Mutex
	hashes map[uint64]struct{}
}

// admitLine applies request.Resume, and returns false if the request's pair is still suspended.
// It also checks the unresolved names, under which a pair is suspended while no epoch lists them.
func (s *suspendedPairs) admitLine(service message.Service, request *client.SendRequest) bool {
	if s.accountCount.Load() == 0 {
		return true
	}
	recipients := [...]pairMember{resolvePairMember(service, request.To), {name: request.To}}
	for _, from := range [...]pairMember{resolvePairMember(service, request.From), {name: request.From}} {
		for _, to := range recipients {
			if hash := hashPair(from, to); request.Resume {
				s.resume(hash)
			} else if s.contains(hash) {
				return false
			}
		}
	}
	return true
}

func (s *suspendedPairs) contains(hash uint64) bool {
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.hashes[hash]; found {
		delete(s.hashes, hash)
		s.accountCount.Add(-1)
	}
}

// release follows the last use.
func (s *suspendedPairs) release() { s.accountCount.Add(-int64(len(s.hashes))) }

package api

import (
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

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

// anyID stands for the account of a handle that only a later epoch may resolve. Any line by ID may be to that account.
var anyID = pairMember{name: "\x00"} // no handle has that character

// markIntended returns the member for an account that a line named by its to_id, but not by its handle. Only lines that resolve
// to that account check it, so further lines with the handle get their own refusal.
func markIntended(id identity.AccountID) pairMember { return pairMember{id: id, name: anyID.name} }

// listPairMembers returns the members under which the account with that name can be suspended. The first is the one
// to suspend it under. The handle counts too, because an earlier line may have preceded the epoch that lists it.
func listPairMembers(service message.Service, name string) [3]pairMember {
	typed := pairMember{name: norm.NFC.String(name)}
	if id, shownName, found := service.ResolveAccountName(name); found {
		return [...]pairMember{{id: id}, {name: shownName}, typed}
	}
	return [...]pairMember{typed, typed, typed}
}

func hashPair(from, to pairMember) uint64 {
	return maphash.Comparable(pairSeed, [2]pairMember{from, to})
}

// anySpelling stands for the spelling of a line that its client need not resend.
const anySpelling = 0

// hashSpelling identifies the names of a pair as the client wrote them.
func hashSpelling(from, to string) uint64 {
	return maphash.Comparable(pairSeed, [2]string{from, to})
}

// suspendedPairs holds the hashes of a stream's pairs whose latest line got a temporary refusal.
// The client may have sent more lines since, and accepting one would reorder it with the resent line.
type suspendedPairs struct {
	accountCount *atomic.Int64 // of all streams of the account; while it is 0, the shards share no mutex

	mutex     sync.Mutex
	spellings map[uint64]uint64 // of the first refused line, by the hash of its pair or of that spelling
}

// admitLine applies request.Resume, and returns false if one of the request's pairs is still suspended.
func (s *suspendedPairs) admitLine(service message.Service, request *client.SendRequest) bool {
	if s.accountCount.Load() == 0 {
		return true
	}
	for name, expectedID := range listRecipients(&request.Message) {
		if !s.admitPair(service, request, name, expectedID) {
			return false
		}
	}
	return true
}

// admitPair is admitLine for one recipient.
// A client may take two spellings for two pairs, so Resume under one leaves the refused line's spelling suspended.
func (s *suspendedPairs) admitPair(service message.Service, request *client.SendRequest, recipientName, expectedID string) bool {
	spelling := hashSpelling(request.From, recipientName)
	hashes := append(make([]uint64, 0, 16), spelling)
	recipients, senders := listPairMembers(service, recipientName), listPairMembers(service, request.From)
	_, isNamedByID := identity.ParseAccountID(recipientName)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, from := range senders {
		if hash := hashPair(from, anyID); isNamedByID || s.spellings[hash] == spelling {
			hashes = append(hashes, hash)
		}
		for _, to := range recipients {
			hashes = append(hashes, hashPair(from, to))
		}
		hashes = append(hashes, hashPair(from, markIntended(recipients[0].id)))
		if id, isID := identity.ParseAccountID(expectedID); isID {
			hashes = append(hashes, hashPair(from, pairMember{id: id}))
		}
	}
	for _, hash := range hashes {
		refusedSpelling, isSuspended := s.spellings[hash]
		if !isSuspended {
			continue
		} else if !request.Resume {
			return false
		}
		delete(s.spellings, hash)
		s.accountCount.Add(-1)
		if refusedSpelling != spelling && refusedSpelling != anySpelling {
			s.addLocked(refusedSpelling, refusedSpelling)
		}
	}
	return true
}

// hasInvalidRecipient reports whether sent has a handle that does not resolve, or a name of another account than the expected one.
// Such a line cannot be saved, so it overtakes none. If it waited for a resend, each round of resends would end at its refusal.
func hasInvalidRecipient(service message.Service, sent *client.Message) bool {
	for name, expectedID := range listRecipients(sent) {
		id, _, isResolved := service.ResolveAccountName(name)
		if _, isNamedByID := identity.ParseAccountID(name); !isResolved && !isNamedByID {
			return true
		} else if expected, isID := identity.ParseAccountID(expectedID); isID && isResolved && id != expected {
			return true
		}
	}
	return false
}

// suspendPair takes the refusal of request as cause. A relay that is not ready may be about to learn that the
// recipient's handle belongs to another account, so the pair is then also suspended under that handle.
func (s *suspendedPairs) suspendPair(service message.Service, request *client.SendRequest, cause error) {
	from := listPairMembers(service, request.From)[0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, expectedID := range listRecipients(&request.Message) {
		recipients, spelling := listPairMembers(service, name), hashSpelling(request.From, name)
		s.addLocked(hashPair(from, recipients[0]), spelling)
		if id, isID := identity.ParseAccountID(expectedID); isID {
			s.addLocked(hashPair(from, pairMember{id: id}), spelling)
		}
		if _, isID := identity.ParseAccountID(name); !isID && message.HasCode(cause, message.CodeNotReady) {
			s.addLocked(hashPair(from, recipients[2]), spelling)
			if isUnlisted := recipients[0].name != ""; expectedID == "" && (isUnlisted || errors.Is(cause, message.ErrOutdatedHandle)) {
				s.addLocked(hashPair(from, anyID), spelling)
			}
		}
	}
}

// suspendIntendedPairs follows a final refusal of a handle of request. A partition may hide the epoch in which that names its to_id,
// or without one any account. A client that loses the result repeats the line, which that epoch then saves, so no later line may overtake it.
func (s *suspendedPairs) suspendIntendedPairs(service message.Service, request *client.SendRequest) {
	if request.IdempotencyKey == "" {
		return
	}
	from := listPairMembers(service, request.From)[0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, expectedID := range listRecipients(&request.Message) {
		if id, isID := identity.ParseAccountID(expectedID); isID {
			s.addLocked(hashPair(from, markIntended(id)), anySpelling)
			continue
		}
		recipient := listPairMembers(service, name)[0]
		if s.addLocked(hashPair(from, recipient), anySpelling); recipient.name != "" {
			s.addLocked(hashPair(from, anyID), anySpelling)
		}
	}
}

func (s *suspendedPairs) addLocked(hash, spelling uint64) {
	if s.spellings == nil {
		s.spellings = map[uint64]uint64{}
	}
	if _, found := s.spellings[hash]; !found {
		s.spellings[hash] = spelling
		s.accountCount.Add(1)
	}
}

// release follows the last use.
func (s *suspendedPairs) release() { s.accountCount.Add(-int64(len(s.spellings))) }

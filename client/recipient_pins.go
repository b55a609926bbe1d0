package client

import (
	"strings"
	"sync"
)

// maxPinsPerGeneration bounds recipientPins to about 25 MiB.
const maxPinsPerGeneration = 1 << 16

// recipientPins remembers which account each sender has reached under a handle, because a handle can pass to another
// account and no relay knows that at once. A pin survives at least maxPinsPerGeneration other pairs after its last use.
// The zero value is ready for use, also concurrently.
type recipientPins struct {
	mutex             sync.Mutex
	current, previous map[pair]string // the recipient's ID, by the normalized names
}

// applyPins gives message the pinned ID of each recipient that has no expected one. pairs is the result of its listPairs.
func (p *recipientPins) applyPins(pairs []pair, message *Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(message.Recipients) == 0 {
		if message.ToID == "" {
			message.ToID = p.findLocked(pairs[0])
		}
		return
	}
	ids := make([]string, len(pairs)) // the caller owns the present slice
	copy(ids, message.RecipientIDs)
	for index := range ids {
		if ids[index] == "" {
			ids[index] = p.findLocked(pairs[index])
		}
		if ids[index] != "" {
			message.RecipientIDs = ids
		}
	}
}

// recordPins pins the recipients of saved.
func (p *recipientPins) recordPins(pairs []pair, message *Message, saved *Saved) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(message.Recipients) == 0 {
		p.recordLocked(pairs[0], message.ToID, saved.ToID)
		return
	}
	savedIDs := make(map[string]string, len(saved.Recipients))
	for index, name := range saved.Recipients[:min(len(saved.Recipients), len(saved.RecipientIDs))] {
		savedIDs[name] = saved.RecipientIDs[index]
	}
	for index, names := range pairs {
		expectedID := ""
		if len(message.RecipientIDs) > 0 {
			expectedID = message.RecipientIDs[index]
		}
		p.recordLocked(names, expectedID, savedIDs[names.to])
	}
}

// recordLocked replaces an earlier pin only if the message has expected savedID.
func (p *recipientPins) recordLocked(names pair, expectedID, savedID string) {
	if savedID == "" || isAccountID(names.to) {
		return
	}
	if pinned := p.findLocked(names); pinned == "" || pinned != savedID && normalizeName(expectedID) == savedID {
		p.storeLocked(names, strings.Clone(savedID))
	}
}

func (p *recipientPins) findLocked(names pair) string {
	id, found := p.current[names]
	if !found {
		if id, found = p.previous[names]; found {
			p.storeLocked(names, id)
		}
	}
	return id
}

func (p *recipientPins) storeLocked(names pair, id string) {
	if p.current == nil || len(p.current) >= maxPinsPerGeneration {
		p.current, p.previous = map[pair]string{}, p.current
	}
	p.current[names] = id
}

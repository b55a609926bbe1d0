package client

import (
	"strings"
	"sync"
)

// maxPinsPerGeneration bounds recipientPins to about 50 MiB.
const maxPinsPerGeneration = 1 << 16

// recipientPins remembers which account each sender has reached under a handle, because a handle can pass to another
// account and no relay knows that at once. A pin survives at least maxPinsPerGeneration other pairs after its last use.
// The zero value is ready for use, also concurrently.
type recipientPins struct {
	mutex sync.Mutex
	// byName has the normalized names. byToken has the sender's token in place of its name, which can be a handle or an ID.
	byName, byToken pinTable
}

// applyPins gives message the pinned ID of each recipient that has no expected one. pairs is the result of its listPairs.
func (p *recipientPins) applyPins(pairs []pair, token string, message *Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(message.Recipients) == 0 {
		if message.ToID == "" {
			message.ToID = p.findLocked(pairs[0], token)
		}
		return
	}
	ids := make([]string, len(pairs)) // the caller owns the present slice
	copy(ids, message.RecipientIDs)
	for index := range ids {
		if ids[index] == "" {
			ids[index] = p.findLocked(pairs[index], token)
		}
		if ids[index] != "" {
			message.RecipientIDs = ids
		}
	}
}

// recordPins pins the recipients of saved.
func (p *recipientPins) recordPins(pairs []pair, token string, message *Message, saved *Saved) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(message.Recipients) == 0 {
		p.recordLocked(pairs[0], token, message.ToID, saved.ToID)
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
		p.recordLocked(names, token, expectedID, savedIDs[names.to])
	}
}

func (p *recipientPins) findLocked(names pair, token string) string {
	if id := p.byName.findID(names); id != "" {
		return id
	}
	return p.byToken.findID(pair{token, names.to})
}

func (p *recipientPins) recordLocked(names pair, token, expectedID, savedID string) {
	if savedID != "" && !isAccountID(names.to) {
		p.byName.recordID(names, expectedID, savedID)
		p.byToken.recordID(pair{token, names.to}, expectedID, savedID)
	}
}

// pinTable has the recipient's ID of each pair.
type pinTable struct{ current, previous map[pair]string }

// recordID replaces an earlier pin only if the message has expected savedID.
func (t *pinTable) recordID(key pair, expectedID, savedID string) {
	if pinned := t.findID(key); pinned == "" || pinned != savedID && normalizeName(expectedID) == savedID {
		t.storeID(key, strings.Clone(savedID))
	}
}

func (t *pinTable) findID(key pair) string {
	id, found := t.current[key]
	if !found {
		if id, found = t.previous[key]; found {
			t.storeID(key, id)
		}
	}
	return id
}

func (t *pinTable) storeID(key pair, id string) {
	if t.current == nil || len(t.current) >= maxPinsPerGeneration {
		t.current, t.previous = map[pair]string{}, t.current
	}
	t.current[key] = id
}

package client

import (
	"cmp"
	"strings"
	"sync"
)

// maxPinsPerGeneration bounds recipientPins to about 40 MiB.
const maxPinsPerGeneration = 1 << 16

// recipientPins remembers which account each sender has reached under a handle, because a handle can pass to another
// account and no relay knows that at once. A pin survives at least maxPinsPerGeneration other pairs after its last use.
// The zero value is ready for use, also concurrently.
type recipientPins struct {
	mutex sync.Mutex
	ids   recentValues[pair] // the recipient's ID, by the normalized names
	// senders has the first name of an account, by each token or later name with which it has saved a message.
	senders recentValues[Credential]
}

// applyPins gives message the pinned ID of each recipient that has no expected one. pairs is the result of its listPairs.
func (p *recipientPins) applyPins(pairs []pair, token string, message *Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sender := p.findSenderLocked(pairs[0].from, token)
	if len(message.Recipients) == 0 {
		if message.ToID == "" {
			message.ToID = p.ids.findValue(pair{sender, pairs[0].to})
		}
		return
	}
	ids := make([]string, len(pairs)) // the caller owns the present slice
	copy(ids, message.RecipientIDs)
	for index := range ids {
		if ids[index] == "" {
			ids[index] = p.ids.findValue(pair{sender, pairs[index].to})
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
	sender := p.findSenderLocked(pairs[0].from, token)
	if p.senders.storeValue(Credential{Token: token}, sender); sender != pairs[0].from {
		p.senders.storeValue(Credential{Account: pairs[0].from}, sender)
	}
	if len(message.Recipients) == 0 {
		p.recordLocked(pair{sender, pairs[0].to}, message.ToID, saved.ToID)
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
		p.recordLocked(pair{sender, names.to}, expectedID, savedIDs[names.to])
	}
}

// recordLocked replaces an earlier pin only if the message has expected savedID.
func (p *recipientPins) recordLocked(names pair, expectedID, savedID string) {
	if savedID == "" || isAccountID(names.to) {
		return
	}
	if pinned := p.ids.findValue(names); pinned == "" || pinned != savedID && normalizeName(expectedID) == savedID {
		p.ids.storeValue(names, strings.Clone(savedID))
	}
}

// findSenderLocked returns the name under which the account with name and token has its pins.
func (p *recipientPins) findSenderLocked(name, token string) string {
	return cmp.Or(p.senders.findValue(Credential{Token: token}), p.senders.findValue(Credential{Account: name}), name)
}

// recentValues is a map that keeps a key for at least maxPinsPerGeneration other keys after its last use.
type recentValues[Key comparable] struct{ current, previous map[Key]string }

func (r *recentValues[Key]) findValue(key Key) string {
	value, found := r.current[key]
	if !found {
		if value, found = r.previous[key]; found {
			r.storeValue(key, value)
		}
	}
	return value
}

func (r *recentValues[Key]) storeValue(key Key, value string) {
	if r.current == nil || len(r.current) >= maxPinsPerGeneration {
		r.current, r.previous = map[Key]string{}, r.current
	}
	r.current[key] = value
}

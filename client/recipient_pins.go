package client

import "sync"

// maxPinsPerGeneration bounds recipientPins to about 25 MiB.
const maxPinsPerGeneration = 1 << 16

// recipientPins remembers which account each sender has reached under a handle, because a handle can pass to another
// account and no relay knows that at once. A pin survives at least maxPinsPerGeneration other pairs after its last use.
// The zero value is ready for use, also concurrently.
type recipientPins struct {
	mutex             sync.Mutex
	current, previous map[pair]string // the recipient's ID, by the normalized names
}

// applyPin gives message the pinned ID of its recipient, unless it has a ToID.
func (p *recipientPins) applyPin(names pair, message *Message) {
	if message.ToID != "" {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	message.ToID = p.findLocked(names)
}

// recordPin pins the recipient of saved. Only a message whose ToID names that recipient replaces an earlier pin.
func (p *recipientPins) recordPin(names pair, message *Message, saved *Saved) {
	if saved.ToID == "" || isAccountID(names.to) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pinned := p.findLocked(names); pinned == "" || pinned != saved.ToID && normalizeName(message.ToID) == saved.ToID {
		p.storeLocked(names, saved.ToID)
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

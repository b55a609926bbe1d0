package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// A witness dials an owner to which it has no link, because the owner's next start may wait for it
// and be unable to dial it: the witness may have a new address, or be behind a NAT. The interval is a
// fraction of the owner's absence, so relays that have left for good cost next to nothing.
const (
	minWitnessContactInterval = 4 * time.Second
	maxWitnessContactInterval = 10 * time.Minute
	contactsPerAbsence        = 32
)

// witnessedOwner is a relay that names this one as a witness, as far as it knows.
type witnessedOwner struct {
	member
	absentSince clock.Instant // zero while it is linked
	contactAt   clock.Instant
}

func (t *witnessTable) findOwner(id identity.RelayID) int {
	return slices.IndexFunc(t.owners, func(w witnessedOwner) bool { return w.id == id })
}

// recordOwner has the table synced by writeAt if that changes it.
func (t *witnessTable) recordOwner(owner member, writeAt clock.Instant) {
	index := t.findOwner(owner.id)
	if index < 0 {
		index, t.owners = len(t.owners), append(t.owners, witnessedOwner{})
	}
	if t.owners[index].member != owner {
		t.owners[index].member, t.writeAt = owner, min(t.writeAt, writeAt)
	}
}

// forgetOwner needs no write of its own: after a restart the owner dismisses this relay again.
func (t *witnessTable) forgetOwner(id identity.RelayID) {
	if index := t.findOwner(id); index >= 0 {
		t.owners = slices.Delete(t.owners, index, index+1)
	}
}

func (t *witnessTable) handlePeerUp(now clock.Instant, peer link.Peer) {
	if index := t.findOwner(t.Links.Info(peer).Relay); index >= 0 {
		t.owners[index].absentSince = 0
		t.sendFrame(now, peer, beginFrame(t.frame, kindWitnessing, 0))
	}
}

func (t *witnessTable) handlePeerDown(now clock.Instant, peer link.Peer) {
	if t.findOwner(t.Links.Info(peer).Relay) >= 0 {
		t.contactAt = now
	}
}

func (t *witnessTable) contactOwners(now clock.Instant) {
	t.contactAt = clock.Never
	for index := range t.owners {
		w := &t.owners[index]
		if t.findPeer(w.id) != link.NoPeer {
			continue
		}
		if w.absentSince == 0 {
			w.absentSince, w.contactAt = now, now.Add(minWitnessContactInterval).RoundUp(time.Second)
		}
		if now >= w.contactAt {
			t.Links.Connect(now, w.endpoint, w.id)
			interval := min(max(now.Sub(w.absentSince)/contactsPerAbsence, minWitnessContactInterval), maxWitnessContactInterval)
			w.contactAt = now.Add(interval).RoundUp(time.Second)
		}
		t.contactAt = min(t.contactAt, w.contactAt)
	}
}

// handleWitnessing tells a former witness that it need not make contact any more.
func (o *owner) handleWitnessing(now clock.Instant, peer link.Peer) {
	if o.phase == phaseRunning && o.saving == nil && o.findWitness(peer) == nil {
		o.sendFrame(now, peer, beginFrame(o.frame, kindDismiss, 0))
	}
}

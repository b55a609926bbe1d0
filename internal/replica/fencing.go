package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// A named relay dials an owner to which it has no link, because the owner's next start may wait for
	// it and be unable to dial it: it may have a new address, or be behind a NAT. The interval is a
	// fraction of the owner's absence, so relays that have left for good cost next to nothing.
	minOwnerContactInterval = 4 * time.Second
	maxOwnerContactInterval = 10 * time.Minute
	contactsPerAbsence      = 32

	// It fences an owner that has been silent for fenceDelay, which an ordinary restart is not.
	fenceDelay = 40 * time.Second
	// It dials the other named relays for depositDuration in order to leave its statement with them.
	depositDuration = 5 * time.Minute
)

// absence is the state of a namingOwner that ends with the next link to it.
type absence struct {
	absentSince, contactAt clock.Instant // zero while it is linked

	statement    signedStatement
	isSaltSynced bool     // so that the statement may leave
	recipients   []member // that have yet to be sent the statement
	depositUntil clock.Instant
}

func (t *witnessTable) handlePeerUp(now clock.Instant, peer link.Peer) {
	t.sendHello(now, peer)
	t.sendLostVersion(now, peer)
	if w := t.findOwner(t.Links.Info(peer).Relay); w != nil {
		w.absence, w.isFenced = absence{}, false
		t.sendFrame(now, peer, beginFrame(t.frame, kindWitnessing, 0))
		for _, s := range w.statements { // the owner would ask for them only after a failed attempt to reach their issuers
			t.sendFrame(now, peer, s.appendTo(beginFrame(t.frame, kindStatement, 0)))
		}
	}
	for _, w := range t.owners {
		t.depositStatement(now, w)
	}
}

func (t *witnessTable) handlePeerDown(now clock.Instant, peer link.Peer) {
	info := t.Links.Info(peer)
	if w := t.findOwner(info.Relay); w != nil {
		w.absentSince, w.contactAt = info.LastHeard, now.Add(minOwnerContactInterval).RoundUp(time.Second)
		t.contactAt = min(t.contactAt, w.contactAt)
	}
}

func (s *service) contactOwners(now clock.Instant) {
	t := s.witnessTable
	t.contactAt = clock.Never
	for _, w := range t.owners {
		if s.findPeer(w.id) != link.NoPeer {
			continue
		}
		if w.absentSince == 0 {
			w.absentSince = now
		}
		if now >= w.contactAt {
			s.contactOwner(now, w)
		}
		t.contactAt = min(t.contactAt, w.contactAt)
	}
}

func (s *service) contactOwner(now clock.Instant, w *namingOwner) {
	duration := now.Sub(w.absentSince)
	w.contactAt = now.Add(min(max(duration/contactsPerAbsence, minOwnerContactInterval), maxOwnerContactInterval)).RoundUp(time.Second)
	s.Links.Connect(now, w.endpoint, w.id)
	switch {
	case w.isFenced && now < w.depositUntil:
		s.dialRelays(now, w.recipients)
	case w.isFenced, duration < fenceDelay, len(w.named) < readQuorum: // fewer cannot answer for this relay
	case s.hasWriteQuorum(w):
		s.fenceOwner(now, w)
	default:
		s.dialRelays(now, w.named)
	}
}

func (s *service) dialRelays(now clock.Instant, relays []member) {
	for _, relay := range relays {
		if s.IsEndpointAllowed(relay.endpoint) {
			s.Links.Connect(now, relay.endpoint, relay.id)
		}
	}
}

// hasWriteQuorum reports whether this relay reaches enough others to have its next token confirmed. If it
// does not, the owner may only be paused in the same partition, and would then be unable to commit.
func (s *service) hasWriteQuorum(w *namingOwner) bool {
	isReachable := func(relay member) bool {
		peer := s.findPeer(relay.id)
		return peer != link.NoPeer && !s.Links.Info(peer).Silent
	}
	return countMissingForWriteQuorum(&membership{witnesses: w.named}, isReachable) <= 0
}

// fenceOwner gives up the token of an owner to which there is no link. Every later link has the new one.
func (s *service) fenceOwner(now clock.Instant, w *namingOwner) {
	t := s.witnessTable
	stored, h := s.findStoredVersion(w.id)
	if h != nil && !h.awaitStatementRecords() {
		return // until the next contact
	}
	w.isFenced = true
	if stored == (version{}) {
		return // the membership is from a restored disk
	}
	body := encodeStatement(stored, h)
	w.statement = signedStatement{s.id, body, computeStatementMAC(t.deriveToken(w.id), body)}
	w.recipients, w.depositUntil = slices.Clone(w.named), now.Add(depositDuration)
	w.salt, w.isSaltSynced, w.wasFenced, t.writeAt = t.generateSalt(), false, true, now
	s.counters.fencedOwners.Increment()
	s.dialRelays(now, w.recipients)
}

func (t *witnessTable) depositStatement(now clock.Instant, w *namingOwner) {
	w.recipients = slices.DeleteFunc(w.recipients, func(relay member) bool {
		peer := t.findPeer(relay.id)
		return w.isSaltSynced && peer != link.NoPeer &&
			t.sendFrame(now, peer, w.statement.appendTo(append(beginFrame(t.frame, kindDeposit, 0), w.id[:]...)))
	})
}

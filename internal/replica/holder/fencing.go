package holder

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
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

	statement    protocol.SignedStatement
	isSaltSynced bool              // so that the statement may leave
	recipients   []protocol.Member // that have yet to be sent the statement
	depositUntil clock.Instant
}

func (t *witnessTable) handlePeerUp(now clock.Instant, peer link.Peer) {
	t.sendHello(now, peer)
	t.sendLostVersion(now, peer)
	if w := t.findOwner(t.Links.Info(peer).Relay); w != nil {
		w.absence, w.isFenced = absence{}, false
		t.SendFrame(now, peer, protocol.BeginFrame(t.Frame, protocol.KindWitnessing, 0))
		for _, s := range w.statements { // the owner would ask for them only after a failed attempt to reach their issuers
			t.SendFrame(now, peer, s.AppendTo(protocol.BeginFrame(t.Frame, protocol.KindStatement, 0)))
		}
	}
	for _, w := range t.owners {
		t.depositStatement(now, w)
	}
}

func (t *witnessTable) handlePeerDown(now clock.Instant, peer link.Peer) {
	info := t.Links.Info(peer)
	if w := t.findOwner(info.Relay); w != nil {
		w.absentSince, w.contactAt = info.LastHeard, t.Phase.RoundUp(now.Add(minOwnerContactInterval), time.Second)
		t.contactAt = min(t.contactAt, w.contactAt)
	}
}

func (s *Service) contactOwners(now clock.Instant) {
	t := s.witnessTable
	t.contactAt = clock.Never
	for _, w := range t.owners {
		if s.FindPeer(w.ID) != link.NoPeer {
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

func (s *Service) contactOwner(now clock.Instant, w *namingOwner) {
	duration := now.Sub(w.absentSince)
	w.contactAt = s.Phase.RoundUp(now.Add(min(max(duration/contactsPerAbsence, minOwnerContactInterval), maxOwnerContactInterval)), time.Second)
	s.Links.Connect(now, w.Endpoint, w.ID)
	switch {
	case w.isFenced && now < w.depositUntil:
		s.dialRelays(now, w.recipients)
	case w.isFenced, duration < fenceDelay, len(w.named) < protocol.ReadQuorum: // fewer cannot answer for this relay
	case s.hasWriteQuorum(w):
		s.fenceOwner(now, w)
	default:
		s.dialRelays(now, w.named)
	}
}

func (s *Service) dialRelays(now clock.Instant, relays []protocol.Member) {
	for _, relay := range relays {
		if s.IsEndpointAllowed(relay.Endpoint) {
			s.Links.Connect(now, relay.Endpoint, relay.ID)
		}
	}
}

// hasWriteQuorum reports whether this relay reaches enough others to have its next secret confirmed. If it
// does not, the owner may only be paused in the same partition, and would then be unable to commit.
func (s *Service) hasWriteQuorum(w *namingOwner) bool {
	missingCount := 0
	for _, relay := range w.named {
		if peer := s.FindPeer(relay.ID); peer == link.NoPeer || s.Links.Info(peer).Silent {
			missingCount++
		}
	}
	return missingCount < protocol.ReadQuorum
}

// fenceOwner gives up the secret of an owner to which there is no link. Every later link has the new one.
func (s *Service) fenceOwner(now clock.Instant, w *namingOwner) {
	t := s.witnessTable
	stored, h := s.findStoredVersion(w.ID)
	if h != nil && !h.awaitStatementRecords() {
		return // until the next contact
	}
	w.isFenced = true
	if stored == (protocol.Version{}) {
		return // the membership is from a restored disk
	}
	body := encodeStatement(stored, h)
	w.statement = protocol.SignStatement(s.ID, t.deriveSecret(w.ID), body)
	w.recipients, w.depositUntil = slices.Clone(w.named), now.Add(depositDuration)
	w.salt, w.isSaltSynced, w.wasFenced, t.writeAt = t.generateSalt(), false, true, now
	s.Counters.FencedOwners.Increment()
	s.dialRelays(now, w.recipients)
}

func (t *witnessTable) depositStatement(now clock.Instant, w *namingOwner) {
	w.recipients = slices.DeleteFunc(w.recipients, func(relay protocol.Member) bool {
		peer := t.FindPeer(relay.ID)
		return w.isSaltSynced && peer != link.NoPeer &&
			t.SendFrame(now, peer, w.statement.AppendTo(append(protocol.BeginFrame(t.Frame, protocol.KindDeposit, 0), w.ID[:]...)))
	})
}

package membership

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

const (
	// minConfirmationCount is how many established relays must store a membership to establish its newcomers.
	// One is too few: if it lost its disk, it would answer a restore as if the log had never moved.
	minConfirmationCount = 2
	// secondConfirmationTimeout is how long a blocked failover waits for that before it makes do with a sole confirmer.
	secondConfirmationTimeout = 250 * time.Millisecond
)

// Confirmer has each membership confirmed, which makes every start from an earlier one learn of it. A start that hears from
// enough named relays learns of it from established ones. A start that uses statements learns of it from active ones,
// or from a write quorum.
type Confirmer struct {
	roster *Roster

	confirmedVersion protocol.Version // of confirmations
	confirmations    []confirmation
	soleConfirmer    identity.RelayID // the last one that was made a member
	refuser          identity.RelayID // a sole confirmer that had no space for the log
}

type confirmation struct {
	relay      protocol.Member
	isActive   bool
	receivedAt clock.Instant
}

// NewConfirmer returns the confirmer of the memberships that s puts into effect.
func NewConfirmer(s *Roster) *Confirmer { return &Confirmer{roster: s} }

// chooseAnnouncement asks the witnesses for a confirmation only if the members may not suffice, and at once only if
// a start or a commit may be waiting, or if more than one slot lacks an established relay. Newcomers cannot confirm
// a failover, so each makes it likelier that a partition leaves too few that can. One is the routine replacement of a witness.
func (c *Confirmer) chooseAnnouncement() (kind protocol.FrameKind, isUrgent bool) {
	s, m, healthyCount := c.roster, &c.roster.current, 0
	for _, r := range s.remotes {
		if _, isOverdue := r.GetOverdueWait(); r.IsMember() && r.FailedSince == 0 && !isOverdue && s.isActive(r.ID, r.Peer) {
			healthyCount++
		}
	}
	needsConfirmation := m.needsConfirmation()
	needsWitnesses := needsConfirmation && healthyCount < m.getConfirmationCount()
	isUrgent = s.Run.Phase == PhaseFencing || needsConfirmation && s.isConfirmationAwaited || !s.areFormerPrimariesResponsive() ||
		needsWitnesses && (healthyCount == 0 || len(m.ListEstablished()) < protocol.ReplicaCount+protocol.WitnessCount-1)
	if isUrgent || needsWitnesses {
		return protocol.KindAnnounce, isUrgent
	}
	return protocol.KindAnnounceLazily, false
}

// announceMembership sends the result of buildFrame to every witness that lacks the membership.
func (c *Confirmer) announceMembership(now clock.Instant, buildFrame func() protocol.ConfigureFrame) {
	s, m := c.roster, &c.roster.current
	kind, isUrgent := c.chooseAnnouncement()
	for _, w := range s.witnesses {
		switch {
		case m.HasMember(w.ID), w.IsDeparted && kind == protocol.KindAnnounceLazily:
		case w.peer == link.NoPeer:
			s.dialRelay(now, w.Member, &w.dialer)
		case w.sentVersion == m.Version && (kind == w.sentKind || kind == protocol.KindAnnounceLazily):
		case !isUrgent && !s.Timer.PollDeadline(now, w.sendAt):
		case s.sendToWitness(now, w, buildFrame().AppendTo(protocol.BeginFrame(s.env.Frame, kind, 0))):
			w.sentVersion, w.sentKind = m.Version, kind
			if len(m.ListDistinctRelays()) > protocol.ReadQuorum { // otherwise w cannot fence this relay until the next version
				w.sendAt = s.env.Phase.RoundUp(now.Add(protocol.WitnessSyncDelay), time.Second)
			}
		}
	}
}

// RecordConfirmation takes note that peer has synced the membership of version stored.
func (c *Confirmer) RecordConfirmation(now clock.Instant, peer link.Peer, stored protocol.Version) {
	s := c.roster
	if stored != s.current.Version || !s.current.needsConfirmation() {
		return
	}
	if c.confirmedVersion != stored {
		c.confirmedVersion, c.confirmations = stored, nil
	}
	relay := protocol.NewMember(s.env.Links.Info(peer))
	if !c.hasConfirmed(relay) && (s.current.HasRelay(relay.ID) || s.findWitness(peer) != nil) {
		c.confirmations = append(c.confirmations, confirmation{relay, s.isActive(relay.ID, peer), now})
		s.Timer.RequestRun()
	}
	c.applyConfirmations()
}

// recordRefusal takes note that r has refused to hold the log.
func (c *Confirmer) recordRefusal(r *Remote) {
	if c.roster.IsFailoverBlocked() && r.ID == c.soleConfirmer {
		c.refuser = r.ID
	}
}

func (c *Confirmer) findConfirmation(id identity.RelayID) *confirmation {
	index := slices.IndexFunc(c.confirmations, func(other confirmation) bool { return other.relay.ID == id })
	if index < 0 || c.confirmedVersion != c.roster.current.Version {
		return nil
	}
	return &c.confirmations[index]
}

func (c *Confirmer) hasConfirmed(relay protocol.Member) bool {
	return c.findConfirmation(relay.ID) != nil
}

func (c *Confirmer) applyConfirmations() {
	m := &c.roster.current
	established := m.ListEstablished()
	requiredCount, establishedCount, activeCount := min(minConfirmationCount, len(established)), 0, 0
	for _, relay := range established {
		found := c.findConfirmation(relay.ID)
		if found == nil {
			continue
		}
		establishedCount++
		if found.isActive {
			activeCount++
		}
		if relay.ID == c.refuser {
			requiredCount = 1
		}
	}
	requiredCount = max(requiredCount, m.GetBindingTolerance()+1)
	switch {
	case activeCount < requiredCount && (establishedCount == 0 || m.countMissingForWriteQuorum(c.hasConfirmed) > 0):
	case establishedCount >= requiredCount:
		c.confirmMembership()
	case len(m.Departed) > 0 || m.hasUnconfirmedSecret():
		c.activateRelays()
	}
}

// chooseSoleConfirmer returns the only active relay that a blocked failover has reached. As the primary it needs no confirmation.
func (c *Confirmer) chooseSoleConfirmer(now clock.Instant) (relay protocol.Member, found bool) {
	s, sole := c.roster, c.findActiveConfirmation()
	if sole == nil || s.current.GetBindingTolerance() > 0 || !s.IsFailoverBlocked() || s.current.HasMember(sole.relay.ID) ||
		!s.Timer.PollDeadline(now, sole.receivedAt.Add(secondConfirmationTimeout)) {
		return protocol.Member{}, false
	}
	c.soleConfirmer = sole.relay.ID
	return sole.relay, true
}

func (c *Confirmer) findActiveConfirmation() *confirmation {
	s := c.roster
	for _, relay := range s.current.ListEstablished() {
		if found := c.findConfirmation(relay.ID); found != nil && s.isActive(relay.ID, s.env.FindPeer(relay.ID)) {
			return found
		}
	}
	return nil
}

func (c *Confirmer) confirmMembership() {
	s, m := c.roster, &c.roster.current
	if next := s.pending; next != nil {
		next.newcomers = slices.DeleteFunc(slices.Clone(next.newcomers), m.HasRelay)
		next.formerTolerance, next.formerPrimaries = m.AbsenceTolerance, nil
		if next.Primary != m.Primary && next.GetBindingTolerance() > 0 {
			next.formerPrimaries = []identity.RelayID{m.Primary}
		}
	}
	m.newcomers, m.formerTolerance, m.formerPrimaries = nil, 0, nil
	*c, s.isConfirmationAwaited = Confirmer{roster: s}, false
	c.activateRelays()
}

// ForceConfirmation ends a blocked failover on the operator's order. A start from an earlier membership may then miss this one.
func (c *Confirmer) ForceConfirmation() {
	c.confirmMembership()
	c.roster.current.AbsenceTolerance = 0
}

func (c *Confirmer) activateRelays() {
	s := c.roster
	if s.pending != nil && s.pending.Version == s.current.Version {
		s.pending.confirmSecrets()
	}
	s.current.confirmSecrets()
	s.isCurrentUnsaved = true
	s.Timer.RequestRun()
}

// canConfirm reports whether enough relays are linked, with working disks, to confirm the next membership.
func (c *Confirmer) canConfirm() bool {
	s, m := c.roster, &c.roster.current
	isLinked := func(relay protocol.Member) bool {
		peer := s.env.FindPeer(relay.ID)
		return peer != link.NoPeer && !s.peers[peer].isDiskStalled
	}
	linkedCount, activeCount := 0, 0
	for _, relay := range m.ListEstablished() {
		if isLinked(relay) {
			linkedCount++
		}
		if isLinked(relay) && s.isActive(relay.ID, s.env.FindPeer(relay.ID)) {
			activeCount++
		}
	}
	requiredCount := m.getConfirmationCount()
	return activeCount >= requiredCount || linkedCount >= requiredCount && m.countMissingForWriteQuorum(isLinked) <= 0
}

// ListAwaitedConfirmers returns the relays of which any requiredCount would end a blocked failover.
func (c *Confirmer) ListAwaitedConfirmers() (relays []protocol.Member, requiredCount int) {
	m := &c.roster.current
	active := slices.DeleteFunc(m.ListEstablished(), func(relay protocol.Member) bool { return m.secrets[relay.ID].isUnconfirmed })
	if tolerance := m.GetBindingTolerance(); len(active) > tolerance {
		return active, tolerance + 1
	}
	return slices.DeleteFunc(slices.Concat(m.ListDistinctRelays(), m.Departed), c.hasConfirmed), max(m.countMissingForWriteQuorum(c.hasConfirmed), 1)
}

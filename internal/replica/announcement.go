package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// minConfirmationCount is how many established relays must store a membership to establish its newcomers.
// One is too few: if it lost its disk, it would answer a restore as if the log had never moved.
const minConfirmationCount = 2

// announcer is the state of having each membership confirmed, which makes every start from an earlier
// one learn of it. A start that hears from all named relays learns of it from established ones. A start
// that uses statements learns of it from active ones, or from a write quorum.
type announcer struct {
	isConfirmationAwaited bool // by a member that would otherwise be an active primary
	isConfirmationUnsaved bool // the register has the membership as it was before its confirmation

	confirmedVersion version // of confirmations
	confirmations    []confirmation
	soleConfirmer    identity.RelayID // the last one that was made a member
	refuser          identity.RelayID // a sole confirmer that had no room for the log
}

type confirmation struct {
	relay      member
	isActive   bool
	receivedAt clock.Instant
}

func (m *membership) needsConfirmation() bool {
	return len(m.newcomers)+len(m.departed)+len(m.formerPrimaries) > 0 || m.formerTolerance > m.absenceTolerance || m.hasUnconfirmedToken()
}

// getConfirmationCount returns how many established relays confirm m if that many are reachable.
func (m *membership) getConfirmationCount() int {
	return max(minConfirmationCount, m.getBindingTolerance()+1)
}

// announceMembership sends the membership to every witness that lacks it. They are asked to confirm
// it only if the members may not suffice, and at once only if a start or a commit may be waiting, or if
// few relays are established.
func (o *owner) announceMembership(now clock.Instant) {
	healthyCount := 0
	for _, r := range o.remotes {
		if r.isMember && r.failedSince == 0 && !r.stream.isOverdue && o.isActive(r.id, r.peer) {
			healthyCount++
		}
	}
	kind, needsConfirmation := kindAnnounceLazily, o.membership.needsConfirmation()
	needsWitnesses := needsConfirmation && healthyCount < o.membership.getConfirmationCount()
	isUrgent := o.phase == phaseFencing || needsConfirmation && o.isConfirmationAwaited || !o.areFormerPrimariesResponsive() ||
		needsWitnesses && (healthyCount == 0 || len(o.membership.listEstablished()) < witnessCount)
	if isUrgent || needsWitnesses {
		kind = kindAnnounce
	}
	for _, w := range o.witnesses {
		switch {
		case o.membership.hasMember(w.id), w.isDeparted && kind == kindAnnounceLazily:
		case w.peer == link.NoPeer:
			o.connectMember(now, w.member, &w.connector)
		case w.sentVersion == o.membership.version && (kind == w.sentKind || kind == kindAnnounceLazily):
		case !isUrgent && !o.pollTimer(now, w.sendAt):
		case o.sendToWitness(now, w, o.buildConfigureFrame().appendTo(beginFrame(o.frame, kind, 0))):
			w.sentVersion, w.sentKind = o.membership.version, kind
			if len(o.membership.listDistinctRelays()) > readQuorum { // otherwise w cannot fence this relay until the next version
				w.sendAt = now.Add(witnessSyncDelay).RoundUp(time.Second)
			}
		}
	}
}

// recordConfirmation takes note that peer has synced the membership of version stored.
func (o *owner) recordConfirmation(now clock.Instant, peer link.Peer, stored version) {
	if stored != o.membership.version || !o.membership.needsConfirmation() {
		return
	}
	if o.confirmedVersion != stored {
		o.confirmedVersion, o.confirmations = stored, nil
	}
	relay := newMember(o.Links.Info(peer))
	if o.findConfirmation(relay.id) == nil && (o.membership.hasRelay(relay.id) || o.findWitness(peer) != nil) {
		o.confirmations = append(o.confirmations, confirmation{relay, o.isActive(relay.id, peer), now})
		o.requestReview()
	}
	o.applyConfirmations()
}

func (o *owner) findConfirmation(id identity.RelayID) *confirmation {
	index := slices.IndexFunc(o.confirmations, func(c confirmation) bool { return c.relay.id == id })
	if index < 0 || o.confirmedVersion != o.membership.version {
		return nil
	}
	return &o.confirmations[index]
}

// countMissingConfirmations returns how many more relays a write quorum needs.
func (o *owner) countMissingConfirmations() int {
	return countMissingForWriteQuorum(&o.membership, func(relay member) bool { return o.findConfirmation(relay.id) != nil })
}

func countMissingForWriteQuorum(m *membership, isPresent func(member) bool) int {
	return len(slices.DeleteFunc(slices.Concat(m.listDistinctRelays(), m.departed), isPresent)) - (readQuorum - 1)
}

func (o *owner) applyConfirmations() {
	established := o.membership.listEstablished()
	requiredCount, establishedCount, activeCount := min(minConfirmationCount, len(established)), 0, 0
	for _, relay := range established {
		c := o.findConfirmation(relay.id)
		if c == nil {
			continue
		}
		establishedCount++
		if c.isActive {
			activeCount++
		}
		if relay.id == o.refuser {
			requiredCount = 1
		}
	}
	requiredCount = max(requiredCount, o.membership.getBindingTolerance()+1)
	switch {
	case activeCount < requiredCount && (establishedCount == 0 || o.countMissingConfirmations() > 0):
	case establishedCount >= requiredCount:
		o.confirmMembership()
	case len(o.membership.departed) > 0 || o.membership.hasUnconfirmedToken():
		o.activateRelays()
	}
}

// findSoleConfirmer returns the only active relay that a blocked failover has reached. As the primary
// it needs no confirmation.
func (o *owner) findSoleConfirmer(now clock.Instant) (relay member, found bool) {
	c := o.findActiveConfirmation()
	if c == nil || o.membership.getBindingTolerance() > 0 || !o.isFailoverBlocked() || o.membership.hasMember(c.relay.id) {
		return member{}, false
	}
	return c.relay, o.pollTimer(now, c.receivedAt.Add(secondConfirmationTimeout))
}

func (o *owner) findActiveConfirmation() *confirmation {
	for _, relay := range o.membership.listEstablished() {
		if c := o.findConfirmation(relay.id); c != nil && o.isActive(relay.id, o.findPeer(relay.id)) {
			return c
		}
	}
	return nil
}

func (o *owner) confirmMembership() {
	if o.saving != nil {
		next := &o.saving.membership
		next.newcomers = slices.DeleteFunc(slices.Clone(next.newcomers), o.membership.hasRelay)
		next.formerTolerance, next.formerPrimaries = o.membership.absenceTolerance, nil
		if next.primary != o.membership.primary && next.getBindingTolerance() > 0 {
			next.formerPrimaries = []identity.RelayID{o.membership.primary}
		}
	}
	o.membership.newcomers, o.membership.formerTolerance, o.membership.formerPrimaries, o.announcer = nil, 0, nil, announcer{}
	o.activateRelays()
}

func (o *owner) activateRelays() {
	if o.saving != nil && o.saving.membership.version == o.membership.version {
		o.saving.membership.confirmTokens()
	}
	o.membership.confirmTokens()
	o.isConfirmationUnsaved, o.streamAt = true, 0
	o.requestReview()
}

// canConfirm reports whether enough relays are linked, with working disks, to confirm the next membership.
func (o *owner) canConfirm() bool {
	isLinked := func(relay member) bool {
		peer := o.findPeer(relay.id)
		return peer != link.NoPeer && !o.peers[peer].isDiskStalled
	}
	linkedCount, activeCount := 0, 0
	for _, relay := range o.membership.listEstablished() {
		if isLinked(relay) {
			linkedCount++
		}
		if isLinked(relay) && o.isActive(relay.id, o.findPeer(relay.id)) {
			activeCount++
		}
	}
	requiredCount := o.membership.getConfirmationCount()
	return activeCount >= requiredCount || linkedCount >= requiredCount && countMissingForWriteQuorum(&o.membership, isLinked) <= 0
}

// isFailoverBlocked reports whether commits wait for the membership to be confirmed.
func (o *owner) isFailoverBlocked() bool {
	return o.isConfirmationAwaited && !o.isPrimaryResponsive() ||
		o.phase == phaseRunning && o.isPrimaryResponsive() && !o.areFormerPrimariesResponsive()
}

// IsEstablishingSecondRelay reports whether only the primary could confirm its own replacement, and a peer is
// linked that is about to change that.
func (r *Replicator) IsEstablishingSecondRelay() bool {
	if !r.isOwnLogOpen() {
		return false
	}
	o := r.owner
	established := o.membership.listEstablished()
	if len(established) != 1 {
		return false
	}
	acceptsLocal := o.acceptsLocalPeers()
	for peer, info := range o.listPeers() {
		if o.canWitness(peer, info, established) && (acceptsLocal || !o.isLocal(newMember(info))) {
			return true
		}
	}
	return false
}

package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// confirmationCount is how many established relays must store a membership to establish its newcomers.
// One is too few: if it lost its disk, it would answer a restore as if the log had never moved.
const confirmationCount = 2

// announcer is the state of having each membership confirmed. Only an established relay may be the
// primary, so every earlier membership names a relay that leads to it.
type announcer struct {
	isConfirmationAwaited bool // a newcomer has qualified as the primary
	isConfirmationUnsaved bool // the register lists newcomers that have been confirmed since

	first   confirmation     // of the latest membership that has one
	refuser identity.RelayID // an established relay that had no room for the log during a blocked failover
}

type confirmation struct {
	relay      member
	version    version
	receivedAt clock.Instant
}

// announceMembership sends the membership to every witness that lacks it. They are asked to confirm
// it only if the members may not suffice, and at once only if a start or a commit may be waiting, or if
// few relays are established.
func (o *owner) announceMembership(now clock.Instant) {
	healthyCount := 0
	for _, r := range o.remotes {
		if r.isMember && r.failedSince == 0 && !r.stream.isOverdue && o.membership.isEstablished(r.id) {
			healthyCount++
		}
	}
	kind, hasNewcomers := kindAnnounceLazily, len(o.membership.newcomers) > 0
	needsWitnesses := hasNewcomers && healthyCount < confirmationCount
	isUrgent := o.phase == phaseFencing || hasNewcomers && o.isConfirmationAwaited ||
		needsWitnesses && (healthyCount == 0 || len(o.membership.listEstablished()) < witnessCount)
	if isUrgent || needsWitnesses {
		kind = kindAnnounce
	}
	for _, w := range o.witnesses {
		switch {
		case o.membership.hasMember(w.id):
		case w.peer == link.NoPeer:
			o.connectMember(now, w.member, &w.connector)
		case w.sentVersion == o.membership.version && (kind == w.sentKind || kind == kindAnnounceLazily):
		case !isUrgent && !o.hasPassed(now, w.sendAt):
		case o.sendToWitness(now, w, o.buildConfigureFrame().appendTo(beginFrame(o.frame, kind, 0))):
			w.sentVersion, w.sentKind, w.sendAt = o.membership.version, kind, now.Add(witnessSyncDelay).RoundUp(time.Second)
		}
	}
}

// recordConfirmation takes note that relay has synced the membership of version stored.
func (o *owner) recordConfirmation(now clock.Instant, relay member, stored version) {
	m := &o.membership
	switch {
	case len(m.newcomers) == 0 || stored != m.version || !m.isEstablished(relay.id):
	case o.first.version == stored && o.first.relay.id != relay.id, len(m.listEstablished()) < confirmationCount, relay.id == o.refuser:
		o.confirmNewcomers()
	case o.first.version != stored:
		o.first = confirmation{relay, stored, now}
		o.requestReview()
	}
}

// findSoleConfirmer returns the only established relay that a blocked failover has reached. As the
// primary it needs no confirmation.
func (o *owner) findSoleConfirmer(now clock.Instant) (relay member, found bool) {
	return o.first.relay, o.isFailoverBlocked() && o.first.version == o.membership.version &&
		!o.membership.hasMember(o.first.relay.id) && o.hasPassed(now, o.first.receivedAt.Add(secondConfirmationTimeout))
}

func (o *owner) confirmNewcomers() {
	if o.saving != nil {
		next := &o.saving.membership
		next.newcomers = slices.DeleteFunc(slices.Clone(next.newcomers), o.membership.hasRelay)
	}
	o.membership.newcomers, o.announcer = nil, announcer{isConfirmationUnsaved: true}
	o.requestReview()
}

func (o *owner) isFailoverBlocked() bool { return o.isConfirmationAwaited && !o.isPrimaryResponsive() }

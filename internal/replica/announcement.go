package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// announcer is the state of having each membership confirmed. Only an established relay may be the
// primary, so every earlier membership names a relay that leads to it.
type announcer struct {
	isConfirmationAwaited bool // a newcomer has qualified as the primary
	isConfirmationUnsaved bool // the register lists newcomers that have been confirmed since
}

// announceMembership sends the membership to every witness that lacks it. They are asked to confirm
// it only if a start or a commit may be waiting for that.
func (o *owner) announceMembership(now clock.Instant) {
	canConfirm := func(r *remote) bool {
		return r.isMember && r.failedSince == 0 && !r.stream.isOverdue && o.membership.isEstablished(r.id)
	}
	kind := kindAnnounceLazily
	if o.phase == phaseFencing || len(o.membership.newcomers) > 0 && (o.isConfirmationAwaited || !o.hasRemote(canConfirm)) {
		kind = kindAnnounce
	}
	for _, w := range o.witnesses {
		switch {
		case o.membership.hasMember(w.id):
		case w.peer == link.NoPeer:
			o.connectMember(now, w.member, &w.connector)
		case w.sentVersion == o.membership.version && (kind == w.sentKind || kind == kindAnnounceLazily):
		case kind == kindAnnounceLazily && !o.hasPassed(now, w.sendAt):
		case o.sendToWitness(now, w, o.buildConfigureFrame().appendTo(beginFrame(o.frame, kind, 0))):
			w.sentVersion, w.sentKind, w.sendAt = o.membership.version, kind, now.Add(witnessSyncDelay).RoundUp(time.Second)
		}
	}
}

// recordStoredVersion takes note that peer has synced the membership of version stored, if any.
func (o *owner) recordStoredVersion(peer link.Peer, stored version) {
	if w := o.findWitness(peer); w != nil {
		w.hasAnswered, w.storedTerm = true, stored.term
		o.requestReview()
	}
	if m := &o.membership; len(m.newcomers) > 0 && stored == m.version && m.isEstablished(o.Links.Info(peer).Relay) {
		o.confirmNewcomers()
	}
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

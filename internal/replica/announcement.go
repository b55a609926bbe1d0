package replica

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// announcer is the state of informing the witnesses of each membership.
type announcer struct {
	// announcementDeadline is zero unless a newcomer has qualified as the primary.
	announcementDeadline clock.Instant
	// hasNewCommits says that a record was committed since the membership was saved at savedAt.
	hasNewCommits bool
	savedAt       clock.Instant
}

// recordCommit leaves evidence outside the data directory that o.committed has advanced.
func (o *owner) recordCommit() {
	// On one file system, an image that rolls the log back rolls the mark back too.
	o.commitMark.isSyncNeeded = o.keysStamp.deviceID != o.dataStamp.deviceID
	if o.commitMark.setPosition(o.header.term, o.committed); !o.hasNewCommits {
		o.hasNewCommits = true
		o.scheduleReview(o.getCheckpointDeadline())
	}
}

func (o *owner) getCheckpointDeadline() clock.Instant {
	return o.savedAt.Add(checkpointInterval).RoundUp(time.Second)
}

// isCheckpointDue reports whether an unchanged membership needs a new version, by which the
// witnesses can tell that a disk image from before the latest commits is out of date.
func (o *owner) isCheckpointDue(now clock.Instant) bool {
	return o.hasNewCommits && o.hasPassed(now, o.getCheckpointDeadline())
}

// announceMembership sends the membership to every witness that lacks it. They are asked to confirm
// it only if no member can confirm its newcomers.
func (o *owner) announceMembership(now clock.Instant) {
	canConfirm := func(r *remote) bool {
		return r.isMember && r.failedSince == 0 && !r.stream.isOverdue && o.membership.isEstablished(r.id)
	}
	kind := kindCheckpoint
	if len(o.membership.newcomers) > 0 && (o.announcementDeadline != 0 || !o.hasRemote(canConfirm)) {
		kind = kindAnnounce
	}
	for _, w := range o.witnesses {
		switch {
		case o.membership.hasMember(w.id):
		case w.peer == link.NoPeer:
			o.connectMember(now, w.member, &w.connector)
		case w.sentVersion == o.membership.version && (kind == w.sentKind || kind == kindCheckpoint):
		case kind == kindCheckpoint && !o.hasPassed(now, w.sendAt):
		case o.sendToWitness(now, w, o.buildConfigureFrame().appendTo(beginFrame(o.frame, kind, 0))):
			w.sentVersion, w.sentKind, w.sendAt = o.membership.version, kind, now.Add(witnessSyncDelay).RoundUp(time.Second)
		}
	}
}

// recordStoredVersion takes note that peer has synced the membership of version stored, if any.
func (o *owner) recordStoredVersion(peer link.Peer, stored version) {
	if w := o.findWitness(peer); w != nil && !w.hasAnswered {
		w.hasAnswered, w.storesMembership = true, stored.term != 0
		o.requestReview()
	}
	if m := &o.membership; len(m.newcomers) > 0 && stored == m.version && m.isEstablished(o.Links.Info(peer).Relay) {
		m.newcomers, o.announcementDeadline = nil, 0
		o.requestReview()
	}
}

// mayBecomePrimary delays a newcomer by at most announcementTimeout, so that any two connected
// relays can commit. docs/durability.md states what that leaves undecidable.
func (o *owner) mayBecomePrimary(now clock.Instant, r *remote) bool {
	if o.membership.isEstablished(r.id) {
		return true
	}
	if o.announcementDeadline == 0 {
		o.announcementDeadline = now.Add(announcementTimeout)
	}
	if !o.hasPassed(now, o.announcementDeadline) {
		return false
	}
	o.counters.unannouncedFailovers.Increment()
	o.Logger.Warn("no earlier replica or witness has confirmed the new primary replica; back up the keys directory again", "replica", r.id)
	o.announcementDeadline = 0
	return true
}

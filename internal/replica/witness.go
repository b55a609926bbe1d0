package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// witness is the owner's view of a relay in membership.witnesses. A witness stores the owner's
// latest membership, so that a start can detect a rollback while the members are unreachable or outdated.
type witness struct {
	member
	connector
	peer        link.Peer
	absentSince clock.Instant // zero while it is linked and its disk is not stalled
	answer      witnessAnswer // the last in this run
	isDeparted  bool          // see membership.departed
	isQueried   bool          // on this link
	sentVersion version       // on this link
	sentKind    frameKind
	sendAt      clock.Instant // versions before then are combined, unless they need a confirmation
}

type witnessAnswer struct {
	isPresent, isReliable bool
	storedTerm            term
	token                 token
}

// witnessSet is the state of choosing witnesses.
type witnessSet struct {
	witnesses []*witness
	// selectionAt is the earliest time at which new witnesses alone justify saving a membership.
	selectionAt clock.Instant
}

func (o *owner) findWitness(peer link.Peer) *witness {
	if index := slices.IndexFunc(o.witnesses, func(w *witness) bool { return w.peer == peer }); index >= 0 {
		return o.witnesses[index]
	}
	return nil
}

// adoptWitnesses makes o.witnesses match the membership.
func (o *owner) adoptWitnesses(now clock.Instant) {
	previous := o.witnesses
	o.witnesses = nil
	for index, m := range slices.Concat(o.membership.witnesses, o.membership.departed) {
		isDeparted := index >= len(o.membership.witnesses)
		w := &witness{peer: o.findPeer(m.id)}
		if index := slices.IndexFunc(previous, func(other *witness) bool { return other.id == m.id }); index >= 0 {
			w = previous[index]
		}
		w.member, w.isDeparted = m, isDeparted
		o.witnesses = append(o.witnesses, w)
	}
	for _, w := range slices.Concat(previous, o.witnesses) {
		o.updateHold(now, w.peer)
		if w.peer != link.NoPeer && !slices.Contains(o.witnesses, w) {
			o.dismissIfUnnamed(now, w.peer)
		}
	}
}

func (o *owner) attachWitness(peer link.Peer) {
	id := o.Links.Info(peer).Relay
	for _, w := range o.witnesses {
		if w.id == id {
			*w = witness{member: w.member, peer: peer, answer: w.answer, isDeparted: w.isDeparted}
			o.requestReview()
		}
	}
}

// isWitnessAwaited leaves a witness that is also a member to reviewRemote.
func (o *owner) isWitnessAwaited(w *witness) bool {
	return o.mayMembershipBeStale() && !w.answer.isPresent && !w.isDeparted && !o.membership.hasMember(w.id) && !o.isExcused(w.id)
}

// queryWitnesses skips a witness that is also a remote, because reviewRemote queries it.
func (o *owner) queryWitnesses(now clock.Instant) {
	for _, w := range o.witnesses {
		switch {
		case !o.isWitnessAwaited(w):
		case w.peer == link.NoPeer:
			o.connectMember(now, w.member, &w.connector)
		case !w.isQueried && o.findRemote(w.peer) == nil:
			w.isQueried = o.sendToWitness(now, w, beginFrame(o.frame, kindQuery, 0))
		}
	}
}

func (o *owner) sendToWitness(now clock.Instant, w *witness, frame []byte) bool {
	isSent := o.sendFrame(now, w.peer, frame)
	if !isSent {
		o.scheduleReview(now.Add(minAckTimeout))
	}
	return isSent
}

// chooseWitnesses drops the witnesses that have become replicas, have been absent or stalled too long or are full, and
// fills the vacancies. A full one would never confirm a membership, which could leave every later relay a
// newcomer. isSaving says that the membership changes anyway.
func (o *owner) chooseWitnesses(now clock.Instant, next *membership, isSaving bool) {
	if !isResponsive(o.findRemoteByID(next.primary)) {
		return // this relay may be the unreachable one
	}
	canConfirm, removableCount := o.canConfirm(), o.membership.countRemovableRelays()
	next.witnesses = nil
	for _, w := range o.witnesses {
		switch {
		case w.isDeparted:
		case o.keepsWitness(now, w, next, canConfirm):
			next.witnesses = append(next.witnesses, w.member)
		case !o.membership.isEstablished(w.id) || next.hasMember(w.id):
		case removableCount > 0:
			removableCount--
		default:
			next.witnesses = append(next.witnesses, w.member)
		}
	}
	if canConfirm && len(next.newcomers) == 0 && !o.isLocal(o.findRemoteByID(next.primary).member) {
		o.replaceLocalWitness(next)
	}
	if len(next.witnesses) < witnessCount && (isSaving || now >= o.selectionAt) {
		o.selectionAt = now.Add(witnessSelectionInterval)
		o.addWitnesses(next)
	}
}

func (o *owner) keepsWitness(now clock.Instant, w *witness, next *membership, canConfirm bool) bool {
	isReplica := func(r *remote) bool {
		return next.hasMember(r.id) && r.isCaughtUp() && o.sharesProcess(r.member, w.member)
	}
	if o.peers[w.peer].isFull || o.isGivenUp(w.answer.isPresent || w.peer != link.NoPeer) || o.hasRemote(isReplica) || o.duplicatesWitness(w, next.witnesses) {
		return false
	}
	if w.peer != link.NoPeer && !o.peers[w.peer].isDiskStalled {
		w.member, w.absentSince = newMember(o.Links.Info(w.peer)), 0
		return true
	}
	if w.absentSince == 0 {
		w.absentSince = now
	}
	return !canConfirm && o.membership.isEstablished(w.id) || !o.pollTimer(now, w.absentSince.Add(witnessAbsenceTimeout).RoundUp(time.Second))
}

// duplicatesWitness reports whether others has another shard of the relay of w. Both can be named while one has
// no link, if that relay has a gateway or a new endpoint.
func (o *owner) duplicatesWitness(w *witness, others []member) bool {
	return w.peer != link.NoPeer && slices.ContainsFunc(others, func(other member) bool {
		return o.findPeer(other.id) != link.NoPeer && o.sharesProcess(newMember(o.Links.Info(w.peer)), other)
	})
}

// replaceLocalWitness gives the slot of one witness on this machine to a peer on another, if there is one.
func (o *owner) replaceLocalWitness(next *membership) {
	index := slices.IndexFunc(next.witnesses, o.isLocal)
	if index >= 0 && len(next.witnesses) == witnessCount && o.addWitness(next, false) {
		next.witnesses = slices.Delete(next.witnesses, index, index+1)
	}
}

// addWitnesses picks at random, regardless of distance, so that few partitions cut off all of them.
// Other machines come first.
func (o *owner) addWitnesses(next *membership) {
	for len(next.witnesses) < witnessCount {
		if !o.addWitness(next, false) && (!o.acceptsLocalPeers() || !o.addWitness(next, true)) {
			return
		}
	}
}

// canWitness excludes mere visits to a bootstrap relay, which would otherwise be every relay's witness.
func (o *owner) canWitness(peer link.Peer, info link.Info, named []member) bool {
	return !o.peers[peer].isFull && !o.peers[peer].isDiskStalled &&
		(info.Held || !o.IsBootstrap(info.Endpoint)) && !o.sharesProcessWithAny(newMember(info), named)
}

func (o *owner) addWitness(next *membership, isLocal bool) (found bool) {
	named := next.listRelays()
	sample := o.samplePeers(1, func(peer link.Peer, info link.Info) bool {
		return o.isLocal(newMember(info)) == isLocal && o.canWitness(peer, info, named)
	})
	for _, peer := range sample {
		next.witnesses = append(next.witnesses, newMember(o.Links.Info(peer)))
	}
	return len(sample) > 0
}

// samplePeers returns up to count random peers that are eligible and not silent.
func (e *environment) samplePeers(count int, isEligible func(link.Peer, link.Info) bool) (sample []link.Peer) {
	eligibleCount := uint64(0)
	for peer, info := range e.listPeers() {
		if !isEligible(peer, info) {
			continue
		}
		eligibleCount++
		if len(sample) < count {
			sample = append(sample, peer)
		} else if index := e.Random.Uint64() % eligibleCount; index < uint64(count) {
			sample[index] = peer
		}
	}
	return sample
}

// dismissIfUnnamed tells a former member or witness that it need not make contact any more.
func (o *owner) dismissIfUnnamed(now clock.Instant, peer link.Peer) {
	if o.phase == phaseRunning && o.saving == nil && !o.membership.hasRelay(o.Links.Info(peer).Relay) {
		o.sendFrame(now, peer, beginFrame(o.frame, kindDismiss, 0))
	}
}

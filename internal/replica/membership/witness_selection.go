package membership

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

const (
	witnessSelectionInterval = 3 * time.Second
	witnessAbsenceTimeout    = 30 * time.Second // without a link, until the witness is replaced
)

// chooseWitnesses drops the witnesses that are of no more use, as far as the membership may omit them, and fills the
// vacancies. isSaving says that the membership changes anyway.
func (p *Placer) chooseWitnesses(now clock.Instant, next *Membership, isSaving bool) {
	primary, current := p.roster.FindRemoteByID(next.Primary), &p.roster.current
	if !primary.IsResponsive() {
		return // this relay may be the unreachable one
	}
	canConfirm, removableCount := p.confirmer.canConfirm(), current.countRemovableRelays()
	next.Witnesses = nil
	for _, w := range p.roster.witnesses {
		switch {
		case w.IsDeparted:
		case p.keepsWitness(now, w, next, canConfirm):
			next.Witnesses = append(next.Witnesses, w.Member)
		case !current.IsEstablished(w.ID) || next.HasMember(w.ID):
		case removableCount > 0:
			removableCount--
		default:
			next.Witnesses = append(next.Witnesses, w.Member)
		}
	}
	if canConfirm && len(next.newcomers) == 0 && !p.env.IsLocal(primary.Member) {
		p.replaceLocalWitness(next)
	}
	isSaving = isSaving || len(next.Witnesses) < len(current.Witnesses)
	if len(next.Witnesses) < protocol.WitnessCount && (isSaving || now >= p.witnessSelectionAt) {
		p.witnessSelectionAt = now.Add(witnessSelectionInterval)
		p.addWitnesses(next)
	}
}

// keepsWitness is false for a witness that has become a replica, has been absent or stalled too long, or is full.
// A full one would never confirm a membership, which could leave every later relay a newcomer.
func (p *Placer) keepsWitness(now clock.Instant, w *Witness, next *Membership, canConfirm bool) bool {
	peer := p.roster.peers[w.peer]
	isReplica := func(r *Remote) bool {
		return next.HasMember(r.ID) && r.IsCaughtUp() && p.env.SharesProcess(r.Member, w.Member)
	}
	if peer.isFull || p.isAbandoned(w.Answer.IsPresent || w.peer != link.NoPeer) || p.roster.HasRemote(isReplica) || p.duplicatesWitness(w, next.Witnesses) {
		return false
	}
	if w.peer != link.NoPeer && !peer.isDiskStalled {
		w.Member, w.absentSince = protocol.NewMember(p.env.Links.Info(w.peer)), 0
		return true
	}
	if w.absentSince == 0 {
		w.absentSince = now
	}
	return !canConfirm && p.roster.current.IsEstablished(w.ID) || !p.timer.PollDeadline(now, p.env.Phase.RoundUp(w.absentSince.Add(witnessAbsenceTimeout), time.Second))
}

// duplicatesWitness reports whether others has another shard of the relay of w. Both can be named while one has
// no link, if that relay has a gateway or a new endpoint.
func (p *Placer) duplicatesWitness(w *Witness, others []protocol.Member) bool {
	return w.peer != link.NoPeer && slices.ContainsFunc(others, func(other protocol.Member) bool {
		return p.env.FindPeer(other.ID) != link.NoPeer && p.env.SharesProcess(protocol.NewMember(p.env.Links.Info(w.peer)), other)
	})
}

// replaceLocalWitness gives the slot of one witness on this machine to a peer on another, if there is one.
func (p *Placer) replaceLocalWitness(next *Membership) {
	index := slices.IndexFunc(next.Witnesses, p.env.IsLocal)
	if index >= 0 && len(next.Witnesses) == protocol.WitnessCount && p.addWitness(next, false) {
		next.Witnesses = slices.Delete(next.Witnesses, index, index+1)
	}
}

// addWitnesses picks at random, regardless of distance, so that few partitions cut off all of them.
// Other machines come first.
func (p *Placer) addWitnesses(next *Membership) {
	for len(next.Witnesses) < protocol.WitnessCount {
		if !p.addWitness(next, false) && (!p.acceptsLocalPeers() || !p.addWitness(next, true)) {
			return
		}
	}
}

// canWitness excludes the transient links to a bootstrap relay, which would otherwise be every relay's witness.
func (p *Placer) canWitness(peer link.Peer, info link.Info, named []protocol.Member) bool {
	return !p.roster.peers[peer].isFull && !p.roster.peers[peer].isDiskStalled &&
		(info.Held || !p.env.IsBootstrap(info.Endpoint)) && !p.env.SharesProcessWithAny(protocol.NewMember(info), named)
}

func (p *Placer) addWitness(next *Membership, isLocal bool) (found bool) {
	named := next.ListRelays()
	sample := p.env.SamplePeers(1, func(peer link.Peer, info link.Info) bool {
		return p.env.IsLocal(protocol.NewMember(info)) == isLocal && p.canWitness(peer, info, named)
	})
	for _, peer := range sample {
		next.Witnesses = append(next.Witnesses, protocol.NewMember(p.env.Links.Info(peer)))
	}
	return len(sample) > 0
}

// IsEstablishingSecondRelay reports whether only the primary could confirm its own replacement, and a peer is
// linked that is about to change that.
func (p *Placer) IsEstablishingSecondRelay() bool {
	established := p.roster.current.ListEstablished()
	if len(established) != 1 {
		return false
	}
	acceptsLocal := p.acceptsLocalPeers()
	for peer, info := range p.env.ListPeers() {
		if p.canWitness(peer, info, established) && (acceptsLocal || !p.env.IsLocal(protocol.NewMember(info))) {
			return true
		}
	}
	return false
}

package membership

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// Witness is the owner's view of a relay in membership.witnesses or membership.departed. A witness stores the
// owner's latest membership, so that a start can detect a rollback while the members are unreachable or outdated.
type Witness struct {
	protocol.Member
	dialer      Dialer
	peer        link.Peer
	absentSince clock.Instant // zero while it is linked and its disk is not stalled
	Answer      WitnessAnswer // the last in this run
	IsDeparted  bool          // see membership.departed

	isQueried   bool             // on this link
	sentVersion protocol.Version // on this link
	sentKind    protocol.FrameKind
	sendAt      clock.Instant // versions before then are combined, unless they need a confirmation
}

// WitnessAnswer is what a witness has reported, and the secret of that link.
type WitnessAnswer struct {
	IsPresent, IsReliable bool
	StoredTerm            protocol.Term
	Secret                protocol.Secret
}

// ListWitnesses returns the witnesses and the departed relays. It is valid until the roster changes.
func (s *Roster) ListWitnesses() []*Witness { return s.witnesses }

func (s *Roster) findWitness(peer link.Peer) *Witness {
	if index := slices.IndexFunc(s.witnesses, func(w *Witness) bool { return w.peer == peer }); index >= 0 {
		return s.witnesses[index]
	}
	return nil
}

// adoptWitnesses makes s.witnesses match the membership.
func (s *Roster) adoptWitnesses(now clock.Instant) {
	previous := s.witnesses
	s.witnesses = nil
	for index, m := range slices.Concat(s.current.Witnesses, s.current.Departed) {
		isDeparted := index >= len(s.current.Witnesses)
		w := &Witness{peer: s.env.FindPeer(m.ID)}
		if index := slices.IndexFunc(previous, func(other *Witness) bool { return other.ID == m.ID }); index >= 0 {
			w = previous[index]
		}
		w.Member, w.IsDeparted = m, isDeparted
		s.witnesses = append(s.witnesses, w)
	}
	for _, w := range slices.Concat(previous, s.witnesses) {
		s.env.UpdateHold(now, w.peer)
		if w.peer != link.NoPeer && !slices.Contains(s.witnesses, w) {
			s.DismissIfUnnamed(now, w.peer)
		}
	}
}

func (s *Roster) attachWitness(peer link.Peer) {
	id := s.env.Links.Info(peer).Relay
	for _, w := range s.witnesses {
		if w.ID == id {
			*w = Witness{Member: w.Member, peer: peer, Answer: w.Answer, IsDeparted: w.IsDeparted}
			s.Timer.RequestRun()
		}
	}
}

// QueryWitness dials w, and asks it once on each link what it stores. It skips a remote, which AdvanceSession queries.
func (s *Roster) QueryWitness(now clock.Instant, w *Witness) {
	if w.peer == link.NoPeer {
		s.dialRelay(now, w.Member, &w.dialer)
	} else if !w.isQueried && s.FindRemote(w.peer) == nil {
		w.isQueried = s.sendToWitness(now, w, protocol.BeginFrame(s.env.Frame, protocol.KindQuery, 0))
	}
}

// RepeatQuery asks relay again what it stores, and reports whether it did. It dials with d while there is no link.
func (s *Roster) RepeatQuery(now clock.Instant, relay protocol.Member, d *Dialer) (isSent bool) {
	switch peer, r := s.env.FindPeer(relay.ID), s.FindRemoteByID(relay.ID); {
	case peer == link.NoPeer:
		s.dialRelay(now, relay, d)
	case r == nil:
		return s.env.SendFrame(now, peer, protocol.BeginFrame(s.env.Frame, protocol.KindQuery, 0))
	case r.request.id == 0:
		s.SendRequest(now, r, protocol.KindQuery, nil)
		return true
	}
	return false
}

func (s *Roster) sendToWitness(now clock.Instant, w *Witness, frame []byte) bool {
	isSent := s.env.SendFrame(now, w.peer, frame)
	if !isSent {
		s.Timer.ScheduleRun(now.Add(protocol.MinAckTimeout))
	}
	return isSent
}

// DismissIfUnnamed tells a former member or witness that it need not make contact any more.
func (s *Roster) DismissIfUnnamed(now clock.Instant, peer link.Peer) {
	if s.Run.Phase == PhaseRunning && s.pending == nil && !s.current.HasRelay(s.env.Links.Info(peer).Relay) {
		s.env.SendFrame(now, peer, protocol.BeginFrame(s.env.Frame, protocol.KindDismiss, 0))
	}
}

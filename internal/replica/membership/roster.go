package membership

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// RosterConfig holds what a roster shares with the rest of the owner.
type RosterConfig struct {
	Run           *Run
	Keyring       *sealedlog.Keyring
	Timer         *host.Timer
	FailoverDelay *commit.FailoverDelay
}

// Roster is the membership in effect, and the owner's links and sessions with the relays that it names.
type Roster struct {
	env *host.Environment
	RosterConfig

	current Membership  // durable, from PhaseFencing on
	sealed  []byte      // current as it was last saved
	pending *Membership // nil unless it is being saved
	// isCurrentUnsaved says that the keys directory has current as it was before its confirmation.
	isCurrentUnsaved bool
	// isConfirmationAwaited says that a member would be an active primary if current were confirmed.
	isConfirmationAwaited bool

	remotes       []*Remote
	witnesses     []*Witness // the departed relays too
	peers         map[link.Peer]peerIdentity
	lastRequestID protocol.RequestID
	scratch       []byte
}

// peerIdentity is what a peer has said in its hello and disk stall frames.
type peerIdentity struct {
	secret           protocol.Secret
	isOnOtherMachine bool
	isFull           bool
	isDiskStalled    bool
}

// NewRoster returns a roster that names nobody.
func NewRoster(env *host.Environment, config RosterConfig) *Roster {
	return &Roster{env: env, RosterConfig: config, peers: map[link.Peer]peerIdentity{}}
}

// GetCurrent returns the membership in effect, which the caller must not modify.
func (s *Roster) GetCurrent() *Membership { return &s.current }

// GetPending returns the membership that is being saved, or nil.
func (s *Roster) GetPending() *Membership { return s.pending }

// GetSealed returns the membership that the keys directory has, which is immutable.
func (s *Roster) GetSealed() []byte { return s.sealed }

// HasRecordedRun reports whether the keys directory shows that this run has finished recovery.
func (s *Roster) HasRecordedRun() bool { return s.current.Ancestry.GetLastTerm() == s.Run.Term }

// DeriveNext returns the successor of the current membership, for the caller to modify.
func (s *Roster) DeriveNext() Membership {
	next := s.current
	next.Version = protocol.Version{Term: s.Run.Term, Number: next.Number + 1}
	next.Members = slices.Clone(next.Members)
	return next
}

// BeginSave precedes the write of next. Until FinishSave, the keys directory may come to name either membership.
func (s *Roster) BeginSave(next Membership) { s.pending, s.isCurrentUnsaved = &next, false }

// FinishSave puts the pending membership into effect, now that the keys directory has it as sealed.
func (s *Roster) FinishSave(now clock.Instant, sealed []byte) {
	saved := *s.pending
	s.pending, s.sealed = nil, sealed
	s.AdoptMembership(now, saved)
}

// AdoptMembership puts a membership into effect. Only discovery may adopt one that is not saved.
func (s *Roster) AdoptMembership(now clock.Instant, adopted Membership) {
	s.current = adopted
	s.adoptWitnesses(now)
	for _, member := range adopted.Members {
		s.ensureRemote(now, member)
	}
	for _, r := range s.remotes {
		isMember := adopted.HasMember(r.ID)
		if isMember == r.IsMember() {
			continue
		}
		r.resetSession()
		r.hasFailed, r.FailedSince, r.retryAt = false, 0, 0
		switch {
		case !isMember:
			r.role = roleFormer
		case s.Run.Phase == PhaseRunning:
			r.role, r.Report = roleLearner, &protocol.Report{} // saves the round trip of a query
		default:
			r.role = roleInherited
		}
	}
}

// ListRemotes returns the members and the former members. It is valid until the roster changes.
func (s *Roster) ListRemotes() []*Remote { return s.remotes }

// FindRemoteFunc returns the first remote that matches, or nil.
func (s *Roster) FindRemoteFunc(matches func(*Remote) bool) *Remote {
	if index := slices.IndexFunc(s.remotes, matches); index >= 0 {
		return s.remotes[index]
	}
	return nil
}

// HasRemote reports whether any remote matches.
func (s *Roster) HasRemote(matches func(*Remote) bool) bool { return s.FindRemoteFunc(matches) != nil }

// FindRemote returns the remote on the link peer, or nil.
func (s *Roster) FindRemote(peer link.Peer) *Remote {
	return s.FindRemoteFunc(func(r *Remote) bool { return r.Peer == peer })
}

// FindRemoteByID returns nil unless the relay id is a remote.
func (s *Roster) FindRemoteByID(id identity.RelayID) *Remote {
	return s.FindRemoteFunc(func(r *Remote) bool { return r.ID == id })
}

// FindPrimary returns nil if the membership has no primary.
func (s *Roster) FindPrimary() *Remote { return s.FindRemoteByID(s.current.Primary) }

func (s *Roster) ensureRemote(now clock.Instant, m protocol.Member) *Remote {
	r := s.FindRemoteByID(m.ID)
	if r == nil {
		r = &Remote{Member: m}
		s.remotes = append(s.remotes, r)
		if peer := s.env.FindPeer(m.ID); peer != link.NoPeer {
			s.attachLink(r, peer)
			s.env.UpdateHold(now, peer)
		}
	}
	return r
}

// RemoveRemote forgets a former member. It becomes a remote again if it reports a copy.
func (s *Roster) RemoveRemote(now clock.Instant, r *Remote) {
	s.remotes = slices.DeleteFunc(s.remotes, func(other *Remote) bool { return other == r })
	s.env.UpdateHold(now, r.Peer)
}

func (s *Roster) attachLink(r *Remote, peer link.Peer) {
	info := s.env.Links.Info(peer)
	r.Peer, r.Member, r.IsSilent, r.MinRoundTrip = peer, protocol.NewMember(info), info.Silent, info.RoundTrip
	r.dialer.connectAt, r.dialer.connectInterval, r.FirstMembership, r.silentSince = 0, 0, nil, 0
	r.IsDiskStalled = s.peers[peer].isDiskStalled
	s.Timer.RequestRun()
}

// ChooseKeepalive returns 0 unless peer is a remote or a witness.
func (s *Roster) ChooseKeepalive(peer link.Peer) time.Duration {
	if s.FindRemote(peer) != nil {
		return protocol.KeepaliveInterval
	} else if s.findWitness(peer) != nil {
		return protocol.WitnessKeepaliveInterval
	}
	return 0
}

// HandlePeerUp reports whether the new link leads to a remote.
func (s *Roster) HandlePeerUp(peer link.Peer) (isRemote bool) {
	r := s.FindRemoteByID(s.env.Links.Info(peer).Relay)
	if r != nil {
		s.attachLink(r, peer)
	}
	s.attachWitness(peer)
	return r != nil
}

// HandlePeerSilent starts or ends the failover delay of a remote.
func (s *Roster) HandlePeerSilent(now clock.Instant, peer link.Peer, isSilent bool) {
	r := s.FindRemote(peer)
	switch {
	case r == nil:
		return
	case isSilent:
		r.silentSince = now
	case r.silentSince != 0:
		s.FailoverDelay.RecordFalseAlarm(now, now.Sub(r.silentSince))
		fallthrough
	default:
		r.silentSince, r.IsSilent = 0, false
	}
	s.Timer.RequestRun()
}

// DetectSilence marks the remotes whose links have been silent for the failover delay.
func (s *Roster) DetectSilence(now clock.Instant) {
	for _, r := range s.remotes {
		if r.silentSince != 0 && s.Timer.PollDeadline(now, r.silentSince.Add(s.FailoverDelay.GetDuration(now, s.env.IsOverloaded(now)))) {
			r.IsSilent = true
		}
	}
}

// HandlePeerDown ends the session on that link.
func (s *Roster) HandlePeerDown(peer link.Peer) {
	delete(s.peers, peer)
	if w := s.findWitness(peer); w != nil {
		w.peer = link.NoPeer
		s.Timer.RequestRun()
	}
	if r := s.FindRemote(peer); r != nil {
		r.resetSession()
		r.Peer = link.NoPeer
		s.Timer.RequestRun()
	}
}

// HandleHello takes note of a peer's secret and machine.
func (s *Roster) HandleHello(peer link.Peer, hello protocol.HelloFrame) {
	s.peers[peer] = peerIdentity{hello.Secret, !hello.IsSameMachine(s.env.DeriveMachineTags(s.env.ID)), hello.IsFull, s.peers[peer].isDiskStalled}
	if s.current.HasRelay(s.env.Links.Info(peer).Relay) {
		s.Timer.RequestRun()
	}
}

// HandleDiskStall reports whether isStalled is news.
func (s *Roster) HandleDiskStall(peer link.Peer, isStalled bool) (isChanged bool) {
	state := s.peers[peer]
	if state.isDiskStalled == isStalled {
		return false
	}
	state.isDiskStalled = isStalled
	s.peers[peer] = state
	if r := s.FindRemote(peer); r != nil {
		r.IsDiskStalled = isStalled
	}
	s.Timer.RequestRun()
	return true
}

// GetPresentSecret returns the secret that peer has given on its link, or the zero secret.
func (s *Roster) GetPresentSecret(peer link.Peer) protocol.Secret { return s.peers[peer].secret }

// isActive reports whether what the relay id says on the link peer counts towards a commit, or
// confirms a membership without a write quorum.
func (s *Roster) isActive(id identity.RelayID, peer link.Peer) bool {
	matches := func(m *Membership) bool {
		named := m.GetSecret(id)
		return named == protocol.Secret{} || named == s.peers[peer].secret
	}
	return s.current.IsEstablished(id) && !s.current.secrets[id].isUnconfirmed && matches(&s.current) && (s.pending == nil || matches(s.pending))
}

// AdmitSecrets gives next the present secret of each linked relay. It reports whether a secret replaced
// another, and whether a relay got its first.
func (s *Roster) AdmitSecrets(next *Membership) (isReplaced, isAdded bool) {
	next.secrets = map[identity.RelayID]namedSecret{}
	for _, relay := range next.ListRelays() {
		named, present := s.current.secrets[relay.ID], s.peers[s.env.FindPeer(relay.ID)].secret
		switch {
		case present == protocol.Secret{} || present == named.Secret:
		case named.Secret == protocol.Secret{}:
			named.Secret, isAdded = present, true
		default:
			named, isReplaced = namedSecret{present, s.current.Primary != protocol.NoRelay}, true
		}
		next.secrets[relay.ID] = named
	}
	return isReplaced, isAdded
}

// canCommitOn reports whether r, which may be nil, is responsive and active.
func (s *Roster) canCommitOn(r *Remote) bool { return r.IsResponsive() && s.isActive(r.ID, r.Peer) }

// IsPrimaryResponsive is false for a primary that is not active.
func (s *Roster) IsPrimaryResponsive() bool { return s.canCommitOn(s.FindPrimary()) }

// getPrimaryEnd returns what the primary contributes to a commit.
func (s *Roster) getPrimaryEnd() store.Position {
	if r := s.FindPrimary(); r != nil && s.isActive(r.ID, r.Peer) {
		return r.GetAcknowledged()
	}
	return 0
}

// areFormerPrimariesResponsive reports whether commits can go on before the membership is confirmed.
func (s *Roster) areFormerPrimariesResponsive() bool {
	return !slices.ContainsFunc(s.current.formerPrimaries, func(id identity.RelayID) bool { return !s.canCommitOn(s.FindRemoteByID(id)) })
}

// IsFailoverBlocked reports whether commits wait for the membership to be confirmed.
func (s *Roster) IsFailoverBlocked() bool {
	if !s.IsPrimaryResponsive() {
		return s.isConfirmationAwaited
	}
	return s.Run.Phase == PhaseRunning && !s.areFormerPrimariesResponsive()
}

package replica

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
)

// The bounds on what discovery keeps from relays that the membership does not name.
const (
	maxRetainedStatements = 64
	maxLostVersions       = 1024
)

// collectEvidence returns all that the start knows at present. It is valid until the next event.
func (s *startup) collectEvidence() recovery.Evidence {
	o, current := s.owner, s.owner.roster.GetCurrent()
	e := recovery.Evidence{
		Directories: o.directories, Term: o.run.Term, ReadQuorum: protocol.ReadQuorum,
		Version: current.Version, Ancestry: current.Ancestry, LossTerm: current.LossTerm, AbsenceTolerance: current.AbsenceTolerance,
		Local: o.log.GetExtent(), LocalCommitted: o.log.Committed, LocalHistory: o.log.History,
		RequiredEnd: s.requiredEnd, RequiredAncestry: s.ancestry, HasHadPeer: s.firstPeerAt != 0, Override: s.override,
	}
	for range o.env.ListPeers() {
		e.HasPeer = true
		break
	}
	for _, r := range o.roster.ListRemotes() {
		if !r.IsMember() {
			continue
		}
		relay := s.describeRelay(r.Member, o.roster.GetPresentSecret(r.Peer))
		relay.Role, relay.IsLinked, relay.Report, relay.StoredTerm = recovery.RoleReplica, r.IsLinked(), r.Report, r.StoredVersion.Term
		switch r.ID {
		case current.Primary:
			relay.Role = recovery.RolePrimary
		case current.Base.ID:
			relay.Role = recovery.RoleBase
		}
		e.Relays = append(e.Relays, relay)
	}
	for _, w := range o.roster.ListWitnesses() {
		if current.HasMember(w.ID) {
			continue
		}
		relay := s.describeRelay(w.Member, w.Answer.Secret)
		relay.Role, relay.HasAnswered, relay.StoredTerm = recovery.RoleWitness, w.Answer.IsPresent, w.Answer.StoredTerm
		if w.IsDeparted {
			relay.Role = recovery.RoleDeparted
		}
		e.Relays = append(e.Relays, relay)
	}
	return e
}

// describeRelay returns what is known of relay whatever its role. present is the secret of its answer.
func (s *startup) describeRelay(relay protocol.Member, present protocol.Secret) recovery.Relay {
	roster := s.owner.roster
	r, namedDisk := roster.FindRemoteByID(relay.ID), roster.GetCurrent().GetSecret(relay.ID).GetDiskID()
	described := recovery.Relay{
		Member: relay, IsEstablished: roster.GetCurrent().IsEstablished(relay.ID), HasOtherDisk: namedDisk != protocol.DiskID{} && namedDisk != present.GetDiskID(),
		IsReliable: r != nil && r.Report != nil && r.Report.IsReliable() ||
			slices.ContainsFunc(roster.ListWitnesses(), func(w *membership.Witness) bool { return w.ID == relay.ID && w.Answer.IsReliable }),
	}
	described.LostVersion, described.HasLostData = s.lostVersions[relay.ID]
	if stated, found := s.statements[relay.ID]; found {
		described.Stated = &stated.Extent
	}
	return described
}

// queryWitnesses asks the witnesses that the start waits for.
func (s *startup) queryWitnesses(now clock.Instant) {
	e := s.collectEvidence()
	a := recovery.Decide(e)
	for _, w := range s.owner.roster.ListWitnesses() {
		if index := e.FindRelay(w.ID); a.Awaited.HasIndex(index) && e.Relays[index].Role == recovery.RoleWitness {
			s.owner.roster.QueryWitness(now, w)
		}
	}
}

// followMembership makes discovery follow learned if it is better than the best membership so far.
func (s *startup) followMembership(now clock.Instant, learned membership.Membership) {
	o, current := s.owner, s.owner.roster.GetCurrent()
	isOutranked := current.IsOutranked(&learned)
	if !isOutranked && !current.IsBefore(learned.Version) {
		return
	}
	o.directories.Keys, s.highestTerm = recovery.KeysStale, max(s.highestTerm, current.Term, learned.Term)
	o.timer.RequestRun()
	if !isOutranked {
		return
	}
	o.adoptMembership(now, learned)
	clear(s.statements) // the membership names the secrets that authenticate them
	for _, signed := range s.retainedStatements {
		if opened, isAuthentic := signed.OpenWithSecret(learned.GetSecret(signed.Issuer)); isAuthentic {
			s.acceptStatement(signed.Issuer, opened)
		}
	}
	if s.override.IsLossAccepted { // its relays get their own discovery timeout, and its log may be shorter
		s.firstPeerAt, s.override.OfferedEnd = now, 0
	}
}

// learnCommitted takes note of what a replica's copy proves to have been committed. That includes
// all that precedes a suffix.
func (s *startup) learnCommitted(held protocol.Report) {
	o, committed := s.owner, held.Committed
	if held.IsSuffix {
		committed = max(committed, held.Start)
	}
	if o.directories.DataProblem == "" && min(committed, held.FindUsableEnd(o.roster.GetCurrent().Ancestry)) > o.log.End() {
		o.directories.DataProblem = recovery.ProblemOutdated
	}
}

// handleStatement reports whether signed was made with the secret that the membership names.
func (s *startup) handleStatement(signed protocol.SignedStatement) (isAuthentic bool) {
	o, current := s.owner, s.owner.roster.GetCurrent()
	isDiscovering := o.run.Phase == membership.PhaseDiscovering
	isDuplicate := slices.ContainsFunc(s.retainedStatements, func(other protocol.SignedStatement) bool { return other.MAC == signed.MAC })
	if isDiscovering && !isDuplicate && len(s.retainedStatements) < maxRetainedStatements {
		s.retainedStatements = append(s.retainedStatements, signed)
		o.timer.RequestRun()
	}
	opened, isAuthentic := signed.OpenWithSecret(current.GetSecret(signed.Issuer))
	if !isAuthentic {
		return false
	}
	if isDiscovering && current.IsBefore(opened.Version) {
		o.directories.Keys = recovery.KeysStale
	}
	s.acceptStatement(signed.Issuer, opened)
	return true
}

func (s *startup) acceptStatement(issuer identity.RelayID, opened protocol.Statement) {
	if current := s.owner.roster.GetCurrent(); recovery.IsVersionKnown(opened.Version, current.Version, current.Ancestry) {
		s.statements[issuer] = opened
		s.owner.timer.RequestRun()
	}
}

// appendStatementTails extends a log that looks intact with the records that absent members hold beyond it.
func (s *startup) appendStatementTails(now clock.Instant) {
	o, current := s.owner, s.owner.roster.GetCurrent()
	for _, m := range current.Members {
		stated := s.statements[m.ID]
		s.learnCommitted(protocol.Report{Extent: stated.Extent})
		for position, sealed := range stated.Tail.All() {
			if position != o.log.End() || o.directories.HasRollbackEvidence() {
				continue
			}
			header, lastTerm := sealedlog.ParseHeader(sealed), o.log.History.GetLastTerm()
			_, isAuthentic := o.keyring.OpenRecord(nil, position, sealed)
			if isAuthentic && header.Term == lastTerm && lastTerm == current.Ancestry.GetLastTerm() {
				o.log.Append(sealed)
				o.log.ScheduleSync(now)
				s.hasExtendedLog = true
			}
		}
	}
}

func (s *startup) handleLostVersion(peer link.Peer, lost protocol.Version) {
	if id := s.owner.env.Links.Info(peer).Relay; len(s.lostVersions) < maxLostVersions || s.owner.roster.GetCurrent().HasRelay(id) {
		s.lostVersions[id] = lost
	}
}

// findHighestLostTerm ignores a generation above the calendar bound's maximum, because lost versions are not authenticated.
func (s *startup) findHighestLostTerm() (highest protocol.Term) {
	for _, relay := range s.owner.roster.GetCurrent().ListRelays() {
		if lost := s.lostVersions[relay.ID].Term; lost.GetGeneration() <= math.MaxInt32 {
			highest = max(highest, lost)
		}
	}
	return highest
}

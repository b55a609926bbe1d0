package replica

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// comparisonTimeout is the duration of GraceComparison.
const comparisonTimeout = time.Second

// generationEpoch is the origin of the calendar bound on generations.
var generationEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// startup carries out recovery, from PhaseDiscovering to PhaseRunning. It collects the evidence (evidence.go), and
// performs each action that package recovery decides on. It has no rule of its own about what to wait for.
type startup struct {
	owner *owner
	saved membership.Membership // as the keys directory had it

	highestTerm        protocol.Term                           // of any membership that discovery has seen, which need not be the one that it follows
	statements         map[identity.RelayID]protocol.Statement // by issuer; those that the membership's secrets authenticate
	retainedStatements []protocol.SignedStatement              // also of relays that only a later membership may name
	lostVersions       map[identity.RelayID]protocol.Version
	override           recovery.Override
	recheck            recheck

	firstPeerAt clock.Instant // timeouts count from here; zero until a link exists
	fencedAt    clock.Instant // when the members were first sent the new term

	ancestry       protocol.History // of the log that is being restored
	requiredEnd    store.Position   // see action.RequiredEnd
	hasExtendedLog bool             // with the records of a replica or a statement
	needsReset     bool             // the next fetched record replaces the whole local log
}

// recoveryOutcome is what recovery has found and done.
type recoveryOutcome struct{ wasRestored, wasOutdated, hasFetchedLog bool }

func newStartup(o *owner, saved membership.Membership) *startup {
	return &startup{owner: o, saved: saved, statements: map[identity.RelayID]protocol.Statement{}, lostVersions: map[identity.RelayID]protocol.Version{}}
}

func (s *startup) handlePeerUp(now clock.Instant, isRemote bool) {
	if isRemote {
		s.fencedAt = 0
	}
	s.firstPeerAt = cmp.Or(s.firstPeerAt, now)
}

func (s *startup) advance(now clock.Instant) {
	switch o := s.owner; o.run.Phase {
	case membership.PhaseDiscovering:
		s.appendStatementTails(now)
		s.advanceDiscovery(now)
	case membership.PhaseFencing:
		s.advanceFencing(now)
	case membership.PhaseRestoring:
		if o.findRestoreSource() == nil {
			o.run.Phase = membership.PhaseFencing
			o.timer.RequestRun()
		}
	case membership.PhaseMarking:
		if o.log.Synced() == o.log.End() && o.log.IsManifestSaved() {
			s.beginRunning()
		}
	}
}

// decideStep also extends the operator's override to every record that is reachable now.
func (s *startup) decideStep() (recovery.Evidence, recovery.Action) {
	e := s.collectEvidence()
	a := recovery.Decide(e)
	if s.override.IsLossAccepted {
		s.override.OfferedEnd = max(s.override.OfferedEnd, a.ReachableEnd)
	}
	return e, a
}

// pollGrace reports whether duration has passed since start.
func (s *startup) pollGrace(now, start clock.Instant, duration recovery.Grace) bool {
	timeouts := [...]time.Duration{recovery.GraceComparison: comparisonTimeout, recovery.GraceDiscovery: s.owner.env.Limits.DiscoveryTimeout.Duration}
	return s.owner.timer.PollDeadline(now, start.Add(timeouts[duration]))
}

func (s *startup) advanceDiscovery(now clock.Instant) {
	switch e, a := s.decideStep(); {
	case a.Step == recovery.StepTrustKeys:
		s.owner.resetVolatileMark()
		s.owner.directories.Keys, s.owner.directories.BootID = recovery.KeysCurrent, s.owner.getBootID()
		s.advanceDiscovery(now)
	case a.Step == recovery.StepBeginTerm && s.pollGrace(now, s.firstPeerAt, a.Grace) && s.isRecheckComplete(now, &e):
		s.beginTerm(now, a.Loss)
	}
}

// beginTerm chooses this run's term. The calendar bound keeps generations rising even where every
// record of the last one is lost or unreachable; nothing else depends on it.
func (s *startup) beginTerm(now clock.Instant, loss recovery.Loss) {
	o := s.owner
	generation := max(o.roster.GetCurrent().Term, s.highestTerm, s.findHighestLostTerm(), o.log.History.GetLastTerm()).GetGeneration() + 1
	if generation > 1 || o.directories.MayMembershipBeStale() {
		seconds := s.readCalendarBound(now, loss).Sub(generationEpoch) / time.Second
		generation = max(generation, uint64(min(max(seconds, 2), math.MaxInt32)))
	}
	random := o.env.Random.Uint64()
	o.run = membership.Run{Phase: membership.PhaseFencing, Term: protocol.Term(generation<<32 | random>>32)}
	o.pipeline.BeginTerm(o.run.Term, uint32(random))
	if o.directories.BranchStart != 0 && !o.spool.isEmpty() { // the abandoned branch had commits
		loss = recovery.LossPossible
	}
	s.saveLoss(loss)
}

// readCalendarBound returns the local time, or the peers' if that is later and a data loss may hide the last generation.
func (s *startup) readCalendarBound(now clock.Instant, loss recovery.Loss) time.Time {
	config := &s.owner.config
	if config.MeasureClockOffset == nil || loss == recovery.LossNone {
		return config.Wall(now)
	}
	return config.Wall(now).Add(-min(config.MeasureClockOffset(now), 0))
}

// saveLoss saves the next membership. Any loss is reported to the accounts, and one with evidence also voids their tokens.
func (s *startup) saveLoss(loss recovery.Loss) {
	next := s.owner.roster.DeriveNext()
	if loss != recovery.LossNone {
		next.LossTerm = next.Term
	}
	if loss == recovery.LossPossible {
		next.VoidTerm = next.Term
	}
	s.owner.saveMembership(next)
}

func (s *startup) advanceFencing(now clock.Instant) {
	o := s.owner
	e, a := s.decideStep()
	if a.Unfenced != 0 {
		o.placer.AnnounceMembership(now)
	}
	s.fencedAt = cmp.Or(s.fencedAt, now)
	if a.Step == recovery.StepWait || o.log.Synced() != o.log.End() || !s.pollGrace(now, s.fencedAt, a.Grace) {
		return
	}
	s.ancestry, s.requiredEnd = a.Ancestry, a.RequiredEnd
	switch a.Step {
	case recovery.StepRecordLoss:
		s.saveLoss(a.Loss)
	case recovery.StepRecordOutdatedData:
		o.directories.DataProblem = recovery.ProblemOutdated
		o.saveMembership(o.roster.DeriveNext())
	case recovery.StepFetch:
		s.beginRestore(now, o.roster.FindRemoteByID(e.Relays[a.Fetch.Source].ID), a.Fetch)
	case recovery.StepAppendMarker:
		o.pipeline.AppendMarker(now)
		o.run.Phase = membership.PhaseMarking
	}
}

func (s *startup) beginRestore(now clock.Instant, source *membership.Remote, plan recovery.FetchPlan) {
	o := s.owner
	o.run.Phase, o.outcome.hasFetchedLog, s.needsReset = membership.PhaseRestoring, true, plan.NeedsReset
	o.roster.BeginFetch(now, source, plan.Start, plan.End, s.restoreRecord)
	o.log.ExpectBacklog(plan.End)
	o.env.Logger.Info("restoring the log", "replica", source.ID, "bytes", plan.End-plan.Start, "reason", o.directories.DataProblem)
}

func (o *owner) findRestoreSource() *membership.Remote {
	return o.roster.FindRemoteFunc(func(r *membership.Remote) bool { return r.Fetch != nil })
}

// restoreRecord appends the authentic entry at position if it continues the ancestry. Local records
// are discarded only now that a replacement is known to be authentic.
func (s *startup) restoreRecord(_ clock.Instant, position store.Position, sealed, plaintext []byte) bool {
	o, header := s.owner, sealedlog.ParseHeader(sealed)
	if expected := s.ancestry.GetTermAt(position); expected != 0 && expected != header.Term {
		return false
	}
	if s.needsReset {
		s.needsReset = false
		o.log.Reset(position)
	} else if position < o.log.End() {
		o.env.Fail(o.log.Truncate(position))
	}
	previousTerm := header.Term
	if header.IsMarker() {
		previousTerm = protocol.Term(binary.LittleEndian.Uint64(plaintext))
	}
	if o.env.Err != nil || len(o.log.History) > 0 && previousTerm != o.log.History.GetLastTerm() {
		return false
	}
	o.log.Append(sealed)
	s.hasExtendedLog = true
	o.env.Counters.RestoredBytes.Add(len(sealed) + store.EntryOverhead)
	return true
}

// beginRunning records that both directories are current, and the ancestry that replicas must follow.
func (s *startup) beginRunning() {
	o, d := s.owner, s.owner.directories
	next := o.roster.DeriveNext()
	next.Ancestry = o.log.History.AddAncestors(next.Ancestry).GetRecentSpans()
	if next.LossTerm == next.Term {
		o.env.Logger.Error("starting from a log that may lack committed records; every account is told of a data loss")
	}
	// After a reboot, records that only a replica had are the one sign of an older disk image.
	if d.HasRollbackEvidence() || next.LossTerm == next.Term || d.MayMembershipBeStale() && s.hasExtendedLog {
		next.RestoreTerm = next.Term
	}
	o.roster.AdmitSecrets(&next)
	if d.NeedsWriteQuorum() || s.override.IsLossAccepted {
		next.QuorumTerm = next.Term
	}
	if s.override.IsLossAccepted {
		next.WaiveConfirmation()
	}
	o.resetVolatileMark()
	o.outcome.wasRestored, o.outcome.wasOutdated = d.HasRollbackEvidence(), d.Keys == recovery.KeysStale || d.DataProblem == recovery.ProblemOutdated
	o.run.Phase, o.directories, o.startup = membership.PhaseRunning, recovery.Directories{Keys: recovery.KeysCurrent, BootID: o.getBootID()}, nil
	o.saveMembership(next)
}

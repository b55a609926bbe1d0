package replica

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// generationEpoch is the origin of the calendar bound on generations.
var generationEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// recovery is what a start knows about its directories, and its progress.
type recovery struct {
	// areKeysCurrent means that the keys directory is the original, and no later membership is known.
	areKeysCurrent bool
	// dataProblem says why the local log may lack committed records. It is empty if it has them all.
	dataProblem string
	bootID      uint64 // of the last run that finished recovery
	hasRebooted bool   // since then, and no read quorum has shown the keys directory to be current
	closedTerm  term   // of a run that shut down cleanly, until another has finished recovery
	// branchStart is where the log may leave the one that another run has continued, or 0 (branch.go).
	branchStart store.Position
	// committedEnd is what the commit marks prove to have been committed. A data loss after knownLossTerm voids it.
	committedEnd  store.Position
	knownLossTerm term

	highestTerm term                           // of any membership that discovery has seen, which need not be the one that it follows
	statements  map[identity.RelayID]statement // by issuer
	lossEvidence

	isLossAccepted, isFirstStartConfirmed bool // by the operator
	isFirstStartExcluded                  bool // see Replicator.SetFirstStartExcluded

	firstPeerAt clock.Instant // timeouts count from here; zero until a link exists
	fencedAt    clock.Instant // when the members were first sent the new term

	lineage history // of the log that is being restored
	// requiredEnd covers every committed record of the lineage. Once the required members have
	// established it, any copy that reaches it will do. It is zero before then.
	requiredEnd store.Position
	// offeredEnd is the farthest that a restore could have reached since the operator accepted a loss. That order gave up no earlier record.
	offeredEnd store.Position
}

func (o *owner) advanceRecovery(now clock.Instant) {
	if o.recovery.isLossAccepted && o.phase <= phaseFencing {
		o.recovery.offeredEnd = max(o.recovery.offeredEnd, o.findReachableEnd(o.getLineage()))
	}
	switch o.phase {
	case phaseDiscovering:
		o.appendStatementTails(now)
		if o.recovery.hasRebooted && o.acceptsReadQuorum() && o.countMissingVotes() <= 0 {
			o.resetVolatileMark()
			o.recovery.bootID, o.recovery.hasRebooted = o.getBootID(), false
		}
		if o.isDiscoveryComplete(now) {
			o.beginTerm(now)
		}
	case phaseFencing:
		if o.listUnfencedRelays() != nil {
			o.announceMembership(now)
		}
		if o.isFencingComplete(now) {
			o.compareLogs(now)
		}
	case phaseRestoring:
		if o.findRestoreSource() == nil {
			o.phase = phaseFencing
			o.requestReview()
		}
	case phaseMarking:
		if o.log.Synced() == o.log.End() && o.log.IsManifestSaved() {
			o.beginRunning()
		}
	case phaseClosed:
		o.saveShutdown()
	case phaseEnding:
		o.advanceEnding()
	}
}

// beginTerm chooses this run's term. The calendar bound keeps generations rising even where every
// record of the last one is lost or unreachable; nothing else depends on it.
func (o *owner) beginTerm(now clock.Instant) {
	generation := max(o.membership.term, o.recovery.highestTerm, o.findHighestLostTerm(), o.log.history.getLastTerm()).getGeneration() + 1
	if generation > 1 || o.mayMembershipBeStale() {
		seconds := o.readCalendarBound(now).Sub(generationEpoch) / time.Second
		generation = max(generation, uint64(min(max(seconds, 2), math.MaxInt32)))
	}
	random := o.Random.Uint64()
	o.header = recordHeader{term: term(generation<<32 | random>>32), salt: uint32(random)}
	next := o.deriveMembership()
	if o.recovery.branchStart != 0 && o.spool.End() > 0 {
		next.lossTerm, next.voidTerm = next.term, next.term
	} else if o.isBlocked() {
		o.markAcceptedLoss(&next)
	}
	o.phase = phaseFencing
	o.commitMark.createFile(o.Keys, o.fail)
	o.saveMembership(next)
}

// readCalendarBound returns the local time, or the peers' if that is later and a data loss may hide the last generation.
func (o *owner) readCalendarBound(now clock.Instant) time.Time {
	if o.MeasureClockOffset == nil || !o.isBlocked() {
		return o.Wall(now)
	}
	return o.Wall(now).Add(-min(o.MeasureClockOffset(now), 0))
}

func (o *owner) isFencingComplete(now clock.Instant) bool {
	if o.recovery.fencedAt == 0 {
		o.recovery.fencedAt = now
	}
	isPending := func(r *remote) bool { return r.isMember && r.isLinked() && !o.hasAnswered(r) }
	hasWriteQuorum := o.listUnfencedRelays() == nil
	return o.canProceed() && (hasWriteQuorum || o.recovery.isLossAccepted) && o.log.Synced() == o.log.End() &&
		(hasWriteQuorum && !o.hasRemote(isPending) || o.pollTimer(now, o.recovery.fencedAt.Add(comparisonTimeout)))
}

// compareLogs starts a restore from the member that follows the newest lineage farthest, or ends
// recovery if none follows it farther than the local log.
func (o *owner) compareLogs(now clock.Instant) {
	local, lineage := o.log.getExtent(), o.getLineage()
	localEnd := local.findUsableEnd(lineage)
	source, sourceEnd := o.chooseSource(lineage, localEnd)
	o.recovery.lineage = lineage
	if o.recovery.requiredEnd == 0 && o.recovery.dataProblem != "" && !o.isBlocked() {
		o.recovery.requiredEnd = o.findReachableEnd(lineage)
	}
	isBehind := sourceEnd > localEnd
	isAppendOnly := isBehind && localEnd == local.end && max(source.report.start, source.report.committed) <= localEnd

	switch next := o.deriveMembership(); {
	case o.isBlocked() && next.lossTerm != next.term:
		o.markAcceptedLoss(&next)
		o.saveMembership(next)
	case !isBehind:
		o.appendMarker(now)
	case !isAppendOnly && o.recovery.dataProblem == "":
		// A crash during this restore must not leave a log that looks intact.
		o.recovery.dataProblem = problemOutdated
		o.saveMembership(next)
	default:
		o.phase, o.hasFetchedLog = phaseRestoring, true
		o.beginFetch(now, source, max(localEnd, source.report.start), sourceEnd)
		o.log.ExpectBacklog(sourceEnd)
		source.fetch.acceptRecord = o.restoreRecord
		source.fetch.needsReset = localEnd == 0 || source.report.start > localEnd
		o.Logger.Info("restoring the log", "replica", source.id, "bytes", sourceEnd-source.fetch.next, "reason", o.recovery.dataProblem)
	}
}

// getLineage includes a term whose marker was synced just before the last run ended. A higher term alone is
// not enough: an image may be of a run that no named relay heard of, and a later run may have a lower term.
func (o *owner) getLineage() history {
	if local := o.log.getExtent().history; local.mayContinue(o.membership.lineage) {
		return local.addAncestors(o.membership.lineage)
	}
	return o.membership.lineage
}

// chooseSource returns the member that can extend a log that ends at localEnd farthest.
func (o *owner) chooseSource(lineage history, localEnd store.Position) (source *remote, end store.Position) {
	for _, r := range o.remotes {
		if !r.isMember || !o.hasAnswered(r) || r.report.isSuffix && r.report.start > localEnd {
			continue
		}
		if usableEnd := r.report.findUsableEnd(lineage); usableEnd > end || usableEnd == end && r.id == o.membership.primary {
			source, end = r, usableEnd
		}
	}
	return source, end
}

func (o *owner) findRestoreSource() *remote {
	return o.findRemoteFunc(func(r *remote) bool { return r.fetch != nil })
}

func (o *owner) appendMarker(now clock.Instant) {
	o.appendRecord(markerLag, binary.LittleEndian.AppendUint64(nil, uint64(o.log.history.getLastTerm())))
	o.log.ScheduleSync(now)
	o.phase, o.recoveredEnd, o.flushed = phaseMarking, o.log.End(), o.log.End()
}

// beginRunning records that both directories are current, and the lineage that replicas must follow.
func (o *owner) beginRunning() {
	next := o.deriveMembership()
	next.lineage = o.log.history.addAncestors(next.lineage).getRecentSpans()
	if next.lossTerm == next.term {
		o.Logger.Error("starting from a log that may lack committed records; every account is told of a data loss")
	}
	o.admitTokens(&next)
	if o.needsWriteQuorum() || o.recovery.isLossAccepted {
		next.quorumTerm = next.term
	}
	if o.recovery.isLossAccepted {
		next.confirmTokens()
		next.absenceRule = absenceRule{}
	}
	o.resetVolatileMark()
	o.wasRestored = o.hasRollbackEvidence()
	o.phase, o.recovery = phaseRunning, recovery{areKeysCurrent: true, bootID: o.getBootID()}
	o.saveMembership(next)
}

// ConfirmFirstStart ends the wait of a relay that cannot tell whether it has ever committed. If it has,
// its replicas' records are restored if they make contact during recovery, and are a late tail otherwise.
func (r *Replicator) ConfirmFirstStart(clock.Instant) error {
	if !r.isOwnLogOpen() || !r.owner.mayBeFirstStart() {
		return errors.New("the relay is not waiting for a confirmation of its first start")
	}
	r.owner.recovery.isFirstStartConfirmed = true
	r.owner.requestReview()
	return nil
}

// AcceptDataLoss ends a wait for relays that are gone for good. A recovery that may lack records
// continues with those that are available, and Log.DataLossGeneration reports it from then on.
func (r *Replicator) AcceptDataLoss(clock.Instant) error {
	switch o := r.owner; {
	case !r.isOwnLogOpen() || !o.needsParticularRelays():
		return errors.New("the relay is not waiting for a replica, so there is no data loss to accept")
	case o.isFailoverBlocked():
		o.confirmMembership()
		o.membership.absenceTolerance = 0
	default:
		o.recovery.isLossAccepted, o.recovery.offeredEnd = true, o.findReachableEnd(o.getLineage())
		o.requestReview()
	}
	r.Logger.Warn("continuing without the awaited relays on the operator's order; replace every earlier backup of the keys directory")
	return nil
}

package replica

import (
	"cmp"
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

const problemOutdated = "the data directory is out of date"

// assessDirectories decides what the two directories prove by themselves.
func (o *owner) assessDirectories(encodedState []byte) (err error) {
	var state savedState
	if encodedState != nil {
		if state, err = decodeSavedState(encodedState); err != nil {
			return fmt.Errorf("read %s: %w", stateName, err)
		}
	}
	saved, isAuthentic := o.keyring.openMembership(state.sealedMembership)
	if !isAuthentic && len(state.sealedMembership) > 0 {
		return fmt.Errorf("%s in the keys directory was written with another relay's key", stateName)
	}
	if first, err := o.log.Read(o.log.Start()); err == nil {
		if _, isAuthentic := o.keyring.openRecord(nil, o.log.Start(), first); !isAuthentic {
			return errors.New("the log in the data directory was written with another relay's key")
		}
	}

	keysMark := o.commitMark.getPosition(saved.lineage.getLastTerm())
	volatileMark, isSameBoot := o.readVolatileMark(state.bootID)
	areKeysRolledBack := volatileMark > max(state.synced, keysMark, 1)
	state.synced = max(state.synced, keysMark, volatileMark)
	// A register that lacks its own identity is trusted only beside a log that is provably the original.
	dataProblem := o.findDataProblem(state, saved.lineage)
	keysMatch := o.keysStamp.compareID(state.keysStamp, state.hasLegacyStamps)
	isOriginal := keysMatch != stampReplaced && !areKeysRolledBack &&
		(state.registerID == 0 && dataProblem == "" || state.registerID != 0 && state.registerID == o.register.CreationID())
	o.recovery = recovery{
		areKeysCurrent: isOriginal, dataProblem: dataProblem, bootID: state.bootID, closedTerm: state.closedTerm, branchStart: state.branchStart,
		statements: map[identity.RelayID]statement{}, committedEnd: max(keysMark, volatileMark), knownLossTerm: saved.lossTerm,
		lossEvidence: lossEvidence{lostVersions: map[identity.RelayID]version{}},
	}
	if !isSameBoot || o.MayHaveRunElsewhere && saved.primary == noRelay ||
		keysMatch == stampTouched || o.dataStamp.compareID(state.dataStamp, state.hasLegacyStamps) == stampTouched {
		o.recovery.bootID = 0 // so that a restart before the end of recovery does not forget it
	}
	if o.SaveNewKey != nil {
		o.recovery.areKeysCurrent, o.recovery.bootID = true, o.getBootID()
	}
	o.recovery.hasRebooted = o.recovery.bootID == 0
	if o.log.history.getLastTerm() > saved.term {
		o.recovery.areKeysCurrent = false
	}
	o.membership = saved
	return o.discardBranch()
}

func (o *owner) findDataProblem(state savedState, lineage history) string {
	switch health := o.log.Health(); {
	case health == store.Missing:
		return "the data directory holds no log"
	case health == store.Damaged:
		return fmt.Sprintf("the log is damaged at position %d", o.log.End())
	case state.branchStart != 0:
		return "the last run was overtaken by another with the same key"
	case state.dataStamp == 0:
		return "the last recovery did not finish"
	case health == store.Copied || o.dataStamp.compareID(state.dataStamp, state.hasLegacyStamps) == stampReplaced:
		return "the data directory is a copy and may be out of date"
	case o.log.End() < state.synced || o.log.history.getLastTerm() < lineage.getLastTerm():
		return problemOutdated
	}
	return ""
}

// learnMembership takes note of an authentic membership that a replica holds.
func (o *owner) learnMembership(now clock.Instant, learned membership) {
	switch {
	case o.phase == phaseDiscovering && (o.membership.isBefore(learned.version) || o.membership.isOutranked(&learned)):
		o.recovery.areKeysCurrent, o.recovery.highestTerm = false, max(o.recovery.highestTerm, o.membership.term, learned.term)
		if o.membership.isOutranked(&learned) {
			o.adoptMembership(now, learned)
			o.reopenStatements()
			if o.recovery.isLossAccepted { // its relays get their own discovery timeout, and its log may be shorter
				o.recovery.firstPeerAt, o.recovery.offeredEnd = now, 0
			}
		}
		o.requestReview()
	case o.phase != phaseDiscovering && o.phase != phaseEnding && learned.term > o.header.term:
		o.endRun(mergeMemberships(o.membership, learned), cmp.Or(o.committed, o.recovery.branchStart), fmt.Errorf("%w: this is generation %d, and a replica knows generation %d",
			o.classifyLaterTerm(&learned), o.header.term.getGeneration(), learned.term.getGeneration()))
	case o.isFromOtherBranch(learned.version):
		o.suspectBranch(now, learned)
	}
}

// classifyLaterTerm takes a run that knows nothing of this log's data loss for the lost one, whose clock was fast.
// If it is a second process after all, this relay's next start fences it.
func (o *owner) classifyLaterTerm(learned *membership) error {
	if _, isSuccessor := learned.lineage.findTerm(o.membership.lossTerm); learned.lossTerm < o.membership.lossTerm && !isSuccessor {
		return ErrGenerationTooLow
	}
	return ErrSuperseded
}

// learnCommitted takes note of what a replica's copy proves to have been committed. That includes
// all that precedes a suffix.
func (o *owner) learnCommitted(held report) {
	committed := held.committed
	if held.isSuffix {
		committed = max(committed, held.start)
	}
	if o.phase <= phaseFencing && o.recovery.dataProblem == "" && min(committed, held.findUsableEnd(o.membership.lineage)) > o.log.End() {
		o.recovery.dataProblem = problemOutdated
	}
}

// hasRollbackEvidence reports whether anything shows that a directory was copied, damaged or rolled back.
func (o *owner) hasRollbackEvidence() bool {
	return !o.recovery.areKeysCurrent || o.recovery.dataProblem != ""
}

// mayMembershipBeStale includes every reboot, because a disk image that was rolled back looks intact.
func (o *owner) mayMembershipBeStale() bool {
	return !o.recovery.areKeysCurrent || o.recovery.hasRebooted
}

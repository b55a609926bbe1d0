package replica

import (
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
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

	state.synced = max(state.synced, o.commitMark.getPosition(saved.lineage.getLastTerm()))
	// A register that lacks its own identity is trusted only beside a log that is provably the original.
	dataProblem := o.findDataProblem(state, saved.lineage)
	isOriginal := state.keysStamp != 0 && state.keysStamp == o.keysStamp.id &&
		(state.registerID == 0 && dataProblem == "" || state.registerID != 0 && state.registerID == o.register.CreationID())
	o.recovery = recovery{areKeysCurrent: isOriginal, dataProblem: dataProblem, bootID: state.bootID, closedTerm: state.closedTerm}
	o.recovery.hasRebooted = state.bootID == 0 || state.bootID != o.Data.BootID()
	if o.log.history.getLastTerm() > saved.term {
		o.recovery.areKeysCurrent = false
	}
	o.membership = saved
	return nil
}

func (o *owner) findDataProblem(state savedState, lineage history) string {
	switch health := o.log.Health(); {
	case health == store.Missing:
		return "the data directory holds no log"
	case health == store.Damaged:
		return fmt.Sprintf("the log is damaged at position %d", o.log.End())
	case state.dataStamp == 0:
		return "the last recovery did not finish"
	case health == store.Copied || state.dataStamp != o.dataStamp.id:
		return "the data directory is a copy and may be out of date"
	case o.log.End() < state.synced || o.log.history.getLastTerm() < lineage.getLastTerm():
		return problemOutdated
	}
	return ""
}

// learnMembership takes note of an authentic membership that a replica holds.
func (o *owner) learnMembership(now clock.Instant, learned membership) {
	switch {
	case o.phase == phaseDiscovering && o.membership.isBefore(learned.version):
		o.adoptMembership(now, learned)
	case o.phase != phaseDiscovering && o.phase != phaseSuperseded && learned.term > o.header.term:
		o.phase, o.recovery.successor = phaseSuperseded, learned
	default:
		return
	}
	o.recovery.areKeysCurrent = false
	o.requestReview()
}

// learnCommitted takes note of what a replica's copy proves to have been committed.
func (o *owner) learnCommitted(held extent) {
	if o.phase <= phaseFencing && o.recovery.dataProblem == "" && min(held.committed, held.findUsableEnd(o.membership.lineage)) > o.log.End() {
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

package replica

import (
	"cmp"
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/store"
)

// volatileBootMask distinguishes the boot ID that a run saves if it keeps a volatile mark.
const volatileBootMask = 0x9e3779b97f4a7c15

// inspectDirectories sets o.directories to what the two directories prove by themselves, and returns the saved membership.
func (o *owner) inspectDirectories(encodedState []byte) (saved membership.Membership, err error) {
	var state savedState
	if encodedState != nil {
		if state, err = decodeSavedState(encodedState); err != nil {
			return saved, fmt.Errorf("read %s: %w", stateName, err)
		}
	}
	saved, isAuthentic := membership.Unseal(o.keyring, state.sealedMembership)
	if !isAuthentic && len(state.sealedMembership) > 0 {
		return saved, fmt.Errorf("%s in the keys directory was written with another relay's key", stateName)
	}
	if first, err := o.log.Read(o.log.Start()); err == nil {
		if _, isAuthentic := o.keyring.OpenRecord(nil, o.log.Start(), first); !isAuthentic {
			return saved, errors.New("the log in the data directory was written with another relay's key")
		}
	}
	o.directories = o.assessState(state, &saved)
	return saved, o.discardBranch()
}

func (o *owner) assessState(state savedState, saved *membership.Membership) recovery.Directories {
	keysMark := o.pipeline.ReadCommitMark(saved.Ancestry.GetLastTerm())
	volatileMark, isSameBoot := o.readVolatileMark(state.bootID)
	areKeysRolledBack := o.findExpectedKeysMark(volatileMark) > max(state.synced, keysMark, 1)
	state.synced = max(state.synced, keysMark, volatileMark)
	d := recovery.Directories{
		DataProblem: o.findDataProblem(state, saved.Ancestry), BootID: state.bootID, ClosedTerm: state.closedTerm, BranchStart: state.branchStart,
		CommittedEnd: max(keysMark, volatileMark), KnownLossTerm: saved.LossTerm,
	}
	keysMatch, dataMatch := o.env.KeysStamp.CompareID(state.keysStamp, state.hasLegacyStamps), o.env.DataStamp.CompareID(state.dataStamp, state.hasLegacyStamps)
	// A register that lacks its own identity is trusted only beside a log that is provably the original.
	isOriginal := keysMatch != host.StampReplaced && !areKeysRolledBack &&
		(state.registerID == 0 && d.DataProblem == "" || state.registerID != 0 && state.registerID == o.register.CreationID())
	if !isSameBoot || o.config.MayHaveRunElsewhere && saved.Primary == protocol.NoRelay || keysMatch == host.StampTouched || dataMatch == host.StampTouched {
		d.BootID = 0 // so that a restart before the end of recovery does not forget it
	}
	if o.config.SaveNewKey != nil {
		isOriginal, d.BootID = true, o.getBootID()
	}
	if !isOriginal || o.log.History.GetLastTerm() > saved.Term {
		d.Keys = recovery.KeysStale
	} else if d.BootID == 0 {
		d.Keys = recovery.KeysUnverified
	}
	return d
}

func (o *owner) findDataProblem(state savedState, ancestry protocol.History) string {
	switch health := o.log.Health(); {
	case health == store.Missing:
		return "the data directory holds no log"
	case health == store.Damaged:
		return fmt.Sprintf("the log is damaged at position %d", o.log.End())
	case state.branchStart != 0:
		return "the last run was superseded by another with the same key"
	case state.dataStamp == 0:
		return "the last recovery did not finish"
	case health == store.Copied || o.env.DataStamp.CompareID(state.dataStamp, state.hasLegacyStamps) == host.StampReplaced:
		return "the data directory is a copy and may be out of date"
	case o.log.End() < state.synced || o.log.History.GetLastTerm() < ancestry.GetLastTerm():
		return recovery.ProblemOutdated
	}
	return ""
}

// discardBranch truncates a log that has just been opened to where another run has continued it.
func (o *owner) discardBranch() error {
	if start := o.directories.BranchStart; start != 0 && start < o.log.End() {
		return o.log.Truncate(o.log.FindEntryStart(max(start, o.log.Start())))
	}
	return nil
}

// getBootID returns the boot ID that this run saves.
func (o *owner) getBootID() uint64 {
	bootID := o.env.Data.BootID()
	if bootID != 0 && o.env.VolatileMarks != nil {
		bootID ^= volatileBootMask
	}
	return bootID
}

// readVolatileMark compares the present boot with savedBootID. A mark that has disappeared, as in a new
// container, counts as a reboot, because nothing then excludes a rollback.
func (o *owner) readVolatileMark(savedBootID uint64) (committed store.Position, isSameBoot bool) {
	isUnmarked := savedBootID == o.env.Data.BootID()
	if savedBootID == 0 || !isUnmarked && savedBootID != o.getBootID() {
		return 0, false
	}
	committed = o.env.GetVolatileMark(o.env.ID)
	return committed, isUnmarked || committed > 0
}

// findExpectedKeysMark returns the position that the keys directory has reached in this boot. Without
// a record of that, as after 6b503134, it is the committed position.
func (o *owner) findExpectedKeysMark(committed store.Position) store.Position {
	return min(cmp.Or(o.env.GetVolatileMark(o.env.DeriveBootMarkID(commit.MarkFileName)), committed), committed)
}

// resetVolatileMark precedes saving the result of getBootID. The log may be shorter after a data loss.
func (o *owner) resetVolatileMark() {
	committed := max(1, min(o.directories.CommittedEnd, o.pipeline.GetRecoveredEnd()))
	o.env.SetVolatileMark(o.env.DeriveBootMarkID(commit.MarkFileName), o.findExpectedKeysMark(committed))
	o.env.SetVolatileMark(o.env.ID, committed)
}

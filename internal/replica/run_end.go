package replica

import (
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/store"
)

// closeRun begins a clean shutdown, and reports whether there is nothing more to record.
func (o *owner) closeRun() (isFinished bool) {
	if o.run.Phase == membership.PhaseRunning {
		o.run.Phase = membership.PhaseClosed
		o.timer.RequestRun()
	}
	return o.run.Phase != membership.PhaseClosed || o.directories.ClosedTerm != 0 && o.saving == nil
}

func (o *owner) saveShutdown() {
	if o.directories.ClosedTerm == 0 {
		o.directories.ClosedTerm = o.run.Term
		o.saveMembership(*o.roster.GetCurrent())
		o.env.Logger.Info("recording a clean shutdown")
	}
}

// ending is the state of PhaseEnding.
type ending struct {
	successor membership.Membership
	reason    error
	isSaved   bool
}

// endRun stops all commits. It records that the keys and the log from BranchStart on are out of date,
// and that successor leads to the current ones. Then the relay stops with reason.
func (o *owner) endRun(successor membership.Membership, branchStart store.Position, reason error) {
	o.run.Phase, o.ending = membership.PhaseEnding, ending{successor: successor, reason: reason}
	o.directories.Keys, o.directories.BranchStart = recovery.KeysStale, branchStart
	o.timer.RequestRun()
}

func (o *owner) advanceEnding() {
	switch {
	case !o.spool.isSynced():
	case !o.ending.isSaved:
		o.ending.isSaved = true
		o.saveMembership(o.ending.successor)
	default:
		o.env.Fail(o.ending.reason)
	}
}

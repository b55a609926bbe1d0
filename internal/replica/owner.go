package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// owner replicates the relay's own log. It owns the run's phase and the register in the keys directory, and connects
// the parts. The data path, pipeline.advance, runs on every append and acknowledgement. The control path,
// reconcileState, derives every other action from the current state, and runs only after an event or a
// timer that could change the outcome.
type owner struct {
	env     *host.Environment
	config  Config
	keyring *sealedlog.Keyring
	timer   host.Timer

	run         membership.Run
	directories recovery.Directories
	log         *sealedlog.Log
	register    *store.Register
	saving      *pendingSave // nil unless the register is being written

	pipeline  *commit.Pipeline
	barrier   *commit.ReadBarrier
	roster    *membership.Roster
	confirmer *membership.Confirmer
	placer    *membership.Placer
	startup   *startup // nil once recovery has finished
	spool     spool
	branches  branchGuard
	overload  overloadDetector

	ending        ending
	outcome       recoveryOutcome
	blockageLogAt clock.Instant // zero while there is no blockage
}

type pendingSave struct {
	state   savedState
	retryAt clock.Instant // Never while the write is in progress
}

func newOwner(env *host.Environment, config Config) *owner {
	o, delay := &owner{env: env, config: config, keyring: sealedlog.NewKeyring(config.Key)}, &commit.FailoverDelay{}
	o.roster = membership.NewRoster(env, membership.RosterConfig{Run: &o.run, Keyring: o.keyring, Timer: &o.timer, FailoverDelay: delay})
	o.pipeline = commit.NewPipeline(env, commit.Config{Keyring: o.keyring, Timer: &o.timer, FailoverDelay: delay, FailFollower: o.roster.FailFollower})
	o.barrier = commit.NewReadBarrier(o.pipeline, o.checkStateIsLatest)
	o.confirmer = membership.NewConfirmer(o.roster)
	o.placer = membership.NewPlacer(o.confirmer, o.pipeline)
	o.spool.owner, o.branches.owner = o, o
	return o
}

// openFiles may run on any goroutine. Nothing else uses the owner until it has returned.
func (o *owner) openFiles() (err error) {
	var encodedState []byte
	if o.register, encodedState, err = store.OpenRegister(o.env.Keys, stateName); err != nil {
		return err
	}
	limits := o.env.Limits
	options := o.env.BuildStoreOptions(limits.MaxLogBytes, o.env.Counters.OwnSyncs)
	options.MinFreeBytes = max(limits.MinFreeBytes, limits.MinSegmentBytes)
	options.MinRecentBytes = min(2*commit.LazyBatchSize, limits.MinSegmentBytes) // followers are served from memory
	options.HandleDamage = func(_ store.Position, err error) { o.env.Fail(err) }
	if o.log, err = sealedlog.Open(sealedlog.OwnLogName, options); err != nil {
		return err
	}
	if err := o.spool.openLog(options); err != nil {
		return err
	}
	if err := o.pipeline.AttachLog(o.log); err != nil {
		return err
	}
	saved, err := o.inspectDirectories(encodedState)
	o.startup = newStartup(o, saved)
	return err
}

// closeFiles also accepts the state that a failure of openFiles leaves.
func (o *owner) closeFiles() {
	o.pipeline.CloseMark()
	if o.register != nil {
		o.register.Close()
	}
	if o.log != nil && o.log.Log != nil {
		o.log.Close()
	}
	if o.spool.log != nil {
		o.spool.log.Close()
	}
}

func (o *owner) getDeadline() clock.Instant {
	return min(o.pipeline.GetDeadline(), o.timer.GetDeadline(), o.barrier.GetDeadline(), o.log.Deadline(), o.spool.log.Deadline())
}

func (o *owner) advance(now clock.Instant) {
	if now < o.getDeadline() {
		return
	}
	o.detectOverload(now)
	if now >= o.timer.GetDeadline() || o.run.Phase != membership.PhaseRunning {
		o.reconcileState(now)
	}
	if o.run.Phase == membership.PhaseRunning {
		o.updatePlan()
		o.pipeline.Advance(now)
	} else {
		o.pipeline.CancelTimers()
	}
	o.barrier.Advance(now, o.run.Phase == membership.PhaseRunning)
	o.log.Advance(now)
	o.spool.log.Advance(now)
	o.env.Fail(cmp.Or(o.log.Err(), o.spool.log.Err()))
	o.overload.expectedAt = max(now, o.getDeadline())
	if o.log.IsWriting() {
		o.overload.expectedAt = now
	}
}

// updatePlan precedes each advance of the pipeline, and follows each change of the members, which the space budget reads.
func (o *owner) updatePlan() {
	plan := o.placer.BuildPlan()
	plan.IsSuspended = plan.IsSuspended || o.branches.divergence != nil
	o.pipeline.SetPlan(plan)
}

// reconcileState is the control path.
func (o *owner) reconcileState(now clock.Instant) {
	o.timer.ResetDeadline()
	o.roster.DetectSilence(now)
	switch {
	case o.saving != nil:
		if o.timer.PollDeadline(now, o.saving.retryAt) {
			o.writeRegister()
		}
	case o.run.Phase == membership.PhaseRunning:
		o.reconcileRun(now)
	case o.env.KeysStamp.ID == 0 || o.env.DataStamp.ID == 0:
	case o.run.Phase == membership.PhaseClosed:
		o.saveShutdown()
	case o.run.Phase == membership.PhaseEnding:
		o.advanceEnding()
	default:
		o.startup.advance(now)
	}
	if o.pipeline.IsReady() && o.run.Phase == membership.PhaseRunning {
		o.spool.drainRecords(now)
	}
	for _, r := range slices.Clone(o.roster.ListRemotes()) {
		if o.roster.AdvanceSession(now, r) {
			o.reconcileCopy(now, r)
		}
	}
	if o.run.Phase < membership.PhaseRunning {
		o.startup.queryWitnesses(now)
	}
	o.logBlockage(now)
}

func (o *owner) reconcileRun(now clock.Instant) {
	if o.branches.divergence != nil {
		o.branches.resolveDivergence(now)
		return
	}
	if !o.roster.IsPrimaryResponsive() {
		o.branches.lastInterruption = o.pipeline.GetRequiredEnd()
	}
	if next, isDue := o.placer.ReconcileMembership(now); isDue {
		o.saveMembership(next)
	}
	o.updatePlan()
}

// saveMembership syncs next beside the keys, with what is known of the directories. It takes effect once that is done.
func (o *owner) saveMembership(next membership.Membership) {
	d := &o.directories
	state := savedState{
		bootID: d.BootID, registerID: o.register.CreationID(), closedTerm: d.ClosedTerm,
		branchStart: d.BranchStart, sealedMembership: next.Seal(o.keyring, o.env.Random),
		// A log that awaits its restore must not put the keys directory behind the volatile mark.
		synced: max(o.log.Synced(), d.CommittedEnd),
	}
	if d.Keys != recovery.KeysStale {
		state.keysStamp = o.env.KeysStamp.ID
	}
	if d.DataProblem == "" {
		state.dataStamp = o.env.DataStamp.ID
	}
	o.saving = &pendingSave{state: state}
	o.roster.BeginSave(next)
	o.writeRegister()
}

func (o *owner) writeRegister() {
	saving := o.saving
	saving.retryAt = clock.Never
	o.register.Write(saving.state.encode(), func(now clock.Instant, err error) {
		o.timer.RequestRun()
		switch {
		case errors.Is(err, disk.ErrFull):
			saving.retryAt = now.Add(protocol.RetryInterval)
		case err != nil:
			o.env.Fail(fmt.Errorf("write %s: %w", stateName, err))
		default:
			o.saving = nil
			o.pipeline.RequireMark()
			o.roster.FinishSave(now, saving.state.sealedMembership)
			o.updatePlan()
		}
	})
}

// adoptMembership makes discovery follow adopted.
func (o *owner) adoptMembership(now clock.Instant, adopted membership.Membership) {
	o.roster.AdoptMembership(now, adopted)
	o.updatePlan()
}

// learnMembership takes note of an authentic membership that another relay stores.
func (o *owner) learnMembership(now clock.Instant, learned membership.Membership) {
	switch current := o.roster.GetCurrent(); {
	case o.run.Phase == membership.PhaseDiscovering:
		o.startup.followMembership(now, learned)
	case o.run.Phase != membership.PhaseEnding && learned.Term > o.run.Term:
		o.endRun(membership.Merge(*current, learned), cmp.Or(o.pipeline.GetCommitted(), o.directories.BranchStart),
			fmt.Errorf("%w: this is generation %d, and a replica knows generation %d", classifyLaterTerm(current, &learned), o.run.Term.GetGeneration(), learned.Term.GetGeneration()))
	case o.branches.isFromOtherBranch(learned.Version):
		o.branches.suspectBranch(now, learned)
	}
}

// classifyLaterTerm takes a run that knows nothing of this log's data loss for the lost one, whose clock was fast.
// If it is a second process after all, this relay's next start fences it.
func classifyLaterTerm(current, learned *membership.Membership) error {
	if _, isSuccessor := learned.Ancestry.FindTerm(current.LossTerm); learned.LossTerm < current.LossTerm && !isSuccessor {
		return ErrGenerationTooLow
	}
	return ErrSuperseded
}

// checkStateIsLatest returns ErrStaleState once another run is known to have continued the log.
func (o *owner) checkStateIsLatest() error {
	if o.branches.divergence != nil || o.run.Phase == membership.PhaseEnding {
		return ErrStaleState
	}
	return nil
}

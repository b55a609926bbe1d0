package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

const ownLogName = "log"

// phase is how far a run of the owner has come. Only a failed restore goes back, to phaseFencing.
type phase uint8

const (
	phaseDiscovering phase = iota // reads the members' reports to find the newest membership
	phaseFencing                  // gives them the new term, and chooses the longest log
	phaseRestoring                // copies records from a member
	phaseMarking                  // syncs the term's marker
	phaseRunning
	phaseClosed // records a clean shutdown
	phaseEnding // records that another run has overtaken this one, and then stops
)

// owner replicates the relay's own log. Its data path (stream.go) runs on every append and
// acknowledgement. Its control path (review) derives every other action from the current state,
// and runs only after an event or a timer that could change the outcome.
type owner struct {
	*environment
	keyring    *keyring
	log        *indexedLog
	bundles    bundleCache
	spool      spool
	register   *store.Register
	commitMark commitMark

	phase      phase
	header     recordHeader // of this run's records
	recovery   recovery
	recheck    recheck
	overtaking *overtaking // nil unless another branch is known
	ending     ending
	barrier    readBarrier

	membership       membership // durable, from phaseFencing on
	sealedMembership []byte
	saving           *pendingSave // nil unless the register is being written

	remotes   []*remote
	placement placement
	peers     map[link.Peer]peerIdentity
	witnessSet
	announcer
	lastRequestID requestID

	// recoveredEnd follows this term's marker. Nothing counts as committed before all of that does.
	recoveredEnd     store.Position
	committed        store.Position
	lastInterruption store.Position // the required end when the primary was last not responsive
	dueEnd           store.Position // the records before it are due to be committed
	flushed          store.Position // those before it also have room, so their commit has started
	requestedTrim    store.Position
	stagedTrim       store.Position // the requestedTrim that is applied next
	areReplicasFull  bool
	capacity         replicaCapacity
	copyBytes        int64          // see Log.ReserveCopyRoom
	noticeBytes      int64          // see Log.ReserveDueRoom
	ackBytes         int64          // likewise
	replicaRoomEnd   store.Position // up to which some member can take the log; zero until one has a stream

	expectedAt     clock.Instant // of the next advance
	failoverDelay  failoverDelay
	observedSynced store.Position // by detectOverload

	nextCommitAt clock.Instant // see Limits.MinCommitInterval
	throughput   throughputMeter

	flushAt, streamAt, reviewAt clock.Instant
	blockageLogAt               clock.Instant // zero while there is none
	scratch                     []byte
}

type pendingSave struct {
	membership membership
	state      savedState
	retryAt    clock.Instant // Never while the write is in progress
}

func (o *owner) isReady() bool { return (*Log)(o).IsReady() }

// hasRecordedRun reports whether the keys directory shows that this run has finished recovery.
func (o *owner) hasRecordedRun() bool { return o.membership.lineage.getLastTerm() == o.header.term }

func (o *owner) getDeadline() clock.Instant {
	return min(o.getFlushDeadline(), o.streamAt, o.reviewAt, o.barrier.advanceAt, o.log.Deadline(), o.spool.Deadline())
}

func (o *owner) requestReview() { o.reviewAt = 0 }

func (o *owner) scheduleReview(deadline clock.Instant) { o.reviewAt = min(o.reviewAt, deadline) }

// pollTimer reports whether deadline has passed, and otherwise schedules a review for then.
func (o *owner) pollTimer(now, deadline clock.Instant) bool {
	if now < deadline {
		o.scheduleReview(deadline)
	}
	return now >= deadline
}

func (o *owner) advance(now clock.Instant) {
	if now < o.getDeadline() {
		return
	}
	o.detectOverload(now)
	if now >= o.reviewAt || o.phase != phaseRunning {
		o.review(now)
	}
	if o.phase == phaseRunning {
		o.advanceStreams(now)
	} else {
		o.flushAt, o.streamAt = clock.Never, clock.Never
	}
	o.advanceReadBarrier(now)
	o.log.Advance(now)
	o.spool.Advance(now)
	o.fail(cmp.Or(o.log.Err(), o.spool.Err()))
	o.expectedAt = max(now, o.getDeadline())
	if o.log.IsWriting() {
		o.expectedAt = now
	}
}

func (o *owner) review(now clock.Instant) {
	o.reviewAt = clock.Never
	for _, r := range o.remotes {
		if r.silentSince != 0 && o.pollTimer(now, r.silentSince.Add(o.getFailoverDelay(now))) {
			r.isSilent = true
		}
	}
	switch {
	case o.saving != nil:
		if o.pollTimer(now, o.saving.retryAt) {
			o.writeRegister()
		}
	case o.phase == phaseRunning && o.overtaking != nil:
		o.reviewOvertaking(now)
	case o.phase == phaseRunning:
		o.reviewMembership(now)
	case o.keysStamp.id != 0 && o.dataStamp.id != 0:
		o.advanceRecovery(now)
	}
	if o.isReady() && o.phase == phaseRunning {
		o.drainSpool(now)
	}
	for _, r := range slices.Clone(o.remotes) {
		o.reviewRemote(now, r)
	}
	o.queryWitnesses(now)
	o.logBlockage(now)
}

func (o *owner) appendRecord(commitLag uint32, record []byte) {
	o.header.commitLag = commitLag
	o.scratch = o.keyring.sealRecord(o.scratch, o.header, o.log.End(), record)
	o.log.Append(o.scratch)
}

// deriveMembership returns the successor of the current membership, for the caller to modify.
func (o *owner) deriveMembership() membership {
	next := o.membership
	next.version = version{o.header.term, next.number + 1}
	next.members = slices.Clone(next.members)
	return next
}

// saveMembership syncs next beside the keys. It takes effect once that is done.
func (o *owner) saveMembership(next membership) {
	state := savedState{
		bootID: o.recovery.bootID, registerID: o.register.CreationID(), closedTerm: o.recovery.closedTerm,
		branchStart: o.recovery.branchStart, sealedMembership: o.keyring.sealMembership(o.Random, next),
		// A log that awaits its restore must not put the keys directory behind the volatile mark.
		synced: max(o.log.Synced(), o.recovery.committedEnd),
	}
	if o.recovery.areKeysCurrent {
		state.keysStamp = o.keysStamp.id
	}
	if o.recovery.dataProblem == "" {
		state.dataStamp = o.dataStamp.id
	}
	o.saving, o.isConfirmationUnsaved = &pendingSave{membership: next, state: state}, false
	o.writeRegister()
}

func (o *owner) writeRegister() {
	saving := o.saving
	saving.retryAt = clock.Never
	o.register.Write(saving.state.encode(), func(now clock.Instant, err error) {
		o.requestReview()
		switch {
		case errors.Is(err, disk.ErrFull):
			saving.retryAt = now.Add(fullRetryInterval)
		case err != nil:
			o.fail(fmt.Errorf("write %s: %w", stateName, err))
		default:
			o.saving, o.sealedMembership = nil, saving.state.sealedMembership
			o.adoptMembership(now, saving.membership)
		}
	})
}

func (o *owner) adoptMembership(now clock.Instant, adopted membership) {
	o.membership = adopted
	o.adoptWitnesses(now)
	for _, member := range adopted.members {
		o.ensureRemote(now, member)
	}
	for _, r := range o.remotes {
		wasMember := r.isMember
		r.isMember = adopted.hasMember(r.id)
		if r.isMember != wasMember {
			r.resetSession()
			r.hasFailed, r.failedSince, r.retryAt = false, 0, 0
			r.isRecruit, r.hasCaughtUp = o.phase == phaseRunning, false
			if r.isMember && r.isRecruit {
				r.report = &report{} // saves the round trip of a query
			}
		}
	}
}

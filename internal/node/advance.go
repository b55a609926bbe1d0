package node

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// maxRounds bounds one Advance. Work that is still due afterwards waits for the next call, so a
// backlog cannot keep the driver from its sockets.
const maxRounds = 4

// replayBatchSize is the number of log records that one round replays at a start. An Advance then spends
// about 30 ms on them, and 8 ms on joining. The replay must end first: a sender that finds a route to a
// relay which still refuses its messages backs off for seconds.
const replayBatchSize = 4096

type stateMachine interface {
	Advance(now clock.Instant)
	Deadline() clock.Instant
}

// advanceDue advances the machines whose deadline has passed, and reports whether there was one.
func advanceDue(now clock.Instant, machines ...stateMachine) (advanced bool) {
	for _, machine := range machines {
		if machine.Deadline() <= now {
			machine.Advance(now)
			advanced = true
		}
	}
	return advanced
}

// DetectResume reports whether the process has just run again after a pause, and tells the machines.
func (n *Node) DetectResume(now clock.Instant) bool {
	isResuming, isStarved := n.Links.DetectResume(now)
	if isResuming {
		n.progress.waitingSince, n.progress.diskWaitingSince = now, now // the pause says nothing about the replicas or the disk
		n.Delivery.HandleResume(now, isStarved)
	}
	return isResuming
}

// Advance runs due timers and queued work.
func (n *Node) Advance(now clock.Instant) {
	n.advancedAt = now
	n.DetectResume(now)
	advanceDue(now, n.Clock, n.Epochs, n.Overlay, n.WarmLinks, n.Tracer, n.Shortcuts, &n.recoveryQueue)
	n.handleLaterHomes(now)
	for range maxRounds {
		n.reportLogProgress(now)
		if !advanceDue(now, n.Forwarder, n.Delivery, n.Replication) {
			break
		}
	}
	n.trackIsolation(now)
	n.refusal = n.findRefusal(now)
	n.trackDiskWait(now)
}

func (n *Node) trackDiskWait(now clock.Instant) {
	if !n.recovered {
		return
	}
	if position := n.Log.GetDiskWaitPosition(); position != n.progress.diskWaitPosition {
		n.progress.diskWaitPosition, n.progress.diskWaitingSince = position, now
	}
}

// getStallTime returns when the log's write in progress exceeds diskStallTimeout, or clock.Never without one.
func (n *Node) getStallTime() clock.Instant {
	if n.progress.diskWaitPosition == 0 {
		return clock.Never
	}
	return n.progress.diskWaitingSince.Add(diskStallTimeout)
}

// Deadline returns when Advance is next needed.
func (n *Node) Deadline() clock.Instant {
	if n.hasLogProgress() {
		return 0
	}
	return min(n.Clock.Deadline(), n.Epochs.Deadline(), n.Overlay.Deadline(), n.WarmLinks.Deadline(), n.Tracer.Deadline(), n.Forwarder.Deadline(),
		n.Shortcuts.Deadline(), n.recoveryQueue.Deadline(), n.Delivery.Deadline(),
		n.getLaterHomesDeadline(), n.getIsolationDeadline(), n.Replication.Deadline())
}

// logProgress is the state of the log as last reported to the delivery engine.
type logProgress struct {
	synced, committed store.Position
	waitingSince      clock.Instant // for a replica, if committed < synced

	diskWaitPosition store.Position // see replica.Log.GetDiskWaitPosition
	diskWaitingSince clock.Instant
}

func (n *Node) hasLogProgress() bool {
	log := n.Log
	return n.err == nil && log.IsReady() &&
		(!n.recovered || log.Synced() != n.progress.synced || log.Committed() != n.progress.committed)
}

func (n *Node) reportLogProgress(now clock.Instant) {
	if !n.hasLogProgress() {
		return
	}
	log := n.Log
	if log.Committed() != n.progress.committed || n.progress.committed >= n.progress.synced {
		n.progress.waitingSince = now
	}
	n.progress.synced, n.progress.committed = log.Synced(), log.Committed()
	if !n.recovered {
		n.recoverDelivery(now)
	}
	if n.recovered {
		n.announceCommittedClaims(now)
		n.Delivery.HandleLogProgress(now)
	}
}

func (n *Node) recoverDelivery(now clock.Instant) {
	isReplayed, err := n.Delivery.ReplayRecords(now, replayBatchSize)
	replayedEnd := n.Log.End()
	if isReplayed {
		err = n.Delivery.Promote(now)
	}
	if err != nil {
		n.err = fmt.Errorf("replay the log: %w", err)
	}
	if err != nil || !isReplayed {
		return
	}
	n.recovered, n.recoveryQueue.isRecovered = true, true
	n.reconcileAccounts(now, replayedEnd)
}

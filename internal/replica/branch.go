package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A machine that is restored with its memory runs one term a second time, so the log has two branches.
// The process learns of that from an authentic record or membership of its term that it did not write.
// Its state in memory is out of date, so it stops. The next start discards the local branch and restores
// the other one. Whatever the local branch had committed is handled as a late tail.

// ErrRolledBack reports that the process has returned to an earlier state. A restart recovers.
var ErrRolledBack = errors.New("a replica knows of later work of this very process, so the machine was restored with its memory")

// mayHoldOtherBranch reports whether a copy claims to end with a record of this run that the log lacks.
func (o *owner) mayHoldOtherBranch(held *report) bool {
	if o.phase != phaseRunning || held.history.getLastTerm() != o.header.term {
		return false
	}
	own := o.log.ReadFingerprint(held.end)
	return held.end > o.log.End() || own != 0 && own != held.fingerprint
}

// compareBranches fetches r's records, because a mere claim must not stop the relay.
func (o *owner) compareBranches(now clock.Instant, r *remote) {
	if r.fetch == nil {
		o.beginFetch(now, r, max(r.report.start, r.verifiedEnd, o.recoveredEnd), r.report.end)
		r.fetch.acceptRecord = func(now clock.Instant, f *fetch, sealed, _ []byte) bool {
			o.compareRecord(now, r, f.next, sealed)
			return true
		}
	}
	if r.fetch.next < r.fetch.end && !r.hasForged {
		o.continueFetch(now, r, true)
		return
	}
	o.counters.rejectedForged.Increment()
	r.fetch, r.report.extent, r.hasForged = nil, extent{}, false
	o.requestReview()
}

func (o *owner) compareRecord(now clock.Instant, r *remote, position store.Position, sealed []byte) {
	if o.phase != phaseRunning || position < o.log.Start() || parseRecordHeader(sealed).term != o.header.term {
		return
	}
	if position > o.log.End() {
		o.suspectBranch(now, *r.firstMembership)
	} else if own, _ := o.log.Read(position); !bytes.Equal(own, sealed) {
		o.abandonBranch(now, *r.firstMembership, o.log.findEntryStart(position))
	}
}

// isFromOtherBranch reports whether learned is a membership of this run that the process has not saved.
func (o *owner) isFromOtherBranch(learned version) bool {
	latest := o.membership.version
	if o.saving != nil {
		latest = o.saving.membership.version
	}
	return o.phase == phaseRunning && learned.term == o.header.term && latest.isBefore(learned)
}

// overtaking is the wait of a run that knows of another branch, but not where the two part. A restore
// ends all links. So the local branch has commits only if the primary answers on the present stream,
// and they follow the last interruption.
type overtaking struct {
	other    membership
	streamID requestID
	start    store.Position // of the local branch, if that stream is alive
	deadline clock.Instant
}

// suspectBranch stops commits and probes the primary.
func (o *owner) suspectBranch(now clock.Instant, other membership) {
	if o.overtaking == nil {
		o.overtaking = &overtaking{other: other, start: o.lastInterruption, deadline: now.Add(stallTimeout)}
		if r := o.findRemoteByID(o.membership.primary); isResponsive(r) && o.sendAppend(now, r, urgencyProbe, r.stream.sent) {
			o.overtaking.streamID, r.stream.isOverdue = r.stream.id, true
		}
		o.requestReview()
	}
	if o.overtaking.other.isBefore(other.version) {
		o.overtaking.other = other
	}
}

// reviewOvertaking relies on a primary accepting no records that differ from its own.
func (o *owner) reviewOvertaking(now clock.Instant) {
	t, primary := o.overtaking, o.findRemoteByID(o.membership.primary)
	switch {
	case !o.pollTimer(now, t.deadline):
	case t.other.primary != o.membership.primary && isResponsive(primary) && primary.stream.id == t.streamID:
		o.abandonBranch(now, t.other, t.start)
	default:
		o.abandonBranch(now, t.other, o.getRequiredEnd())
	}
}

// abandonBranch ends the run in favour of the branch that has the membership other.
func (o *owner) abandonBranch(now clock.Instant, other membership, start store.Position) {
	if o.overtaking != nil && other.isBefore(o.overtaking.other.version) {
		other = o.overtaking.other
	}
	start = max(min(start, o.getRequiredEnd()), o.log.Start())
	for position := start; position < o.committed && o.err == nil; {
		sealed, err := o.log.Read(position)
		o.fail(err)
		if err == nil {
			o.spoolEntry(now, position, sealed)
			position = position.Next(sealed)
		}
	}
	if other.primary != o.membership.primary {
		other.number = max(other.number, o.membership.number+2) // above one that is being saved
	}
	// Any other member may have received the local branch.
	other.members = slices.DeleteFunc(slices.Clone(other.members), func(m member) bool { return !other.isRequired(m.id) })
	o.endRun(other, start, fmt.Errorf("%w; start the relay again", ErrRolledBack))
}

// endRun stops all commits. It records that the keys and the log from branchStart on are out of date,
// and that successor leads to the current ones. Then the relay stops with reason.
func (o *owner) endRun(successor membership, branchStart store.Position, reason error) {
	o.phase, o.ending = phaseEnding, ending{successor: successor, reason: reason}
	o.recovery.areKeysCurrent, o.recovery.branchStart = false, branchStart
	o.requestReview()
}

type ending struct {
	successor membership
	reason    error
	isSaved   bool
}

func (o *owner) advanceEnding() {
	switch {
	case o.spool.Synced() < o.spool.End():
	case !o.ending.isSaved:
		o.ending.isSaved = true
		o.saveMembership(o.ending.successor)
	default:
		o.fail(o.ending.reason)
	}
}

// discardBranch truncates a log that has just been opened.
func (o *owner) discardBranch() error {
	if start := o.recovery.branchStart; start != 0 && start < o.log.End() {
		return o.log.Truncate(o.log.findEntryStart(max(start, o.log.Start())))
	}
	return nil
}

package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// branchGuard detects that the process was restored with its memory.
//
// Such a machine runs one term a second time, so the log has two branches. The process learns of that from an authentic
// record or membership of its term that it did not write. Its state in memory is out of date, so it stops. The next start
// discards the local branch and restores the other one. Whatever the local branch had committed is handled as a late tail.
type branchGuard struct {
	owner            *owner
	divergence       *divergence    // nil unless another branch is known
	lastInterruption store.Position // the required end when the primary was last not responsive
}

// divergence is the wait of a run that knows of another branch, but not where the two part. A restore
// ends all links. So the local branch has commits only if the primary answers on the present stream,
// and they follow the last interruption.
type divergence struct {
	other    membership.Membership
	streamID protocol.RequestID
	start    store.Position // of the local branch, if that stream is alive
	deadline clock.Instant
}

// mayHoldOtherBranch reports whether a copy claims to end with a record of this run that the log lacks.
func (g *branchGuard) mayHoldOtherBranch(held *protocol.Report) bool {
	o := g.owner
	if o.run.Phase != membership.PhaseRunning || held.History.GetLastTerm() != o.run.Term {
		return false
	}
	own := o.log.ReadFingerprint(held.End)
	return held.End > o.log.End() || own != 0 && own != held.Fingerprint
}

// compareBranches fetches r's records, because a mere claim must not stop the relay.
func (g *branchGuard) compareBranches(now clock.Instant, r *membership.Remote) {
	o := g.owner
	if r.Fetch == nil {
		start := max(r.Report.Start, r.GetVerifiedEnd(), o.pipeline.GetRecoveredEnd())
		o.roster.BeginFetch(now, r, start, r.Report.End, func(now clock.Instant, position store.Position, sealed, _ []byte) bool {
			g.compareRecord(now, r, position, sealed)
			return true
		})
	}
	if r.IsFetching() && !r.HasForged {
		o.roster.ContinueFetch(now, r, true)
		return
	}
	o.env.Counters.RejectedForged.Increment()
	r.EndFetch()
	r.Report.Extent = protocol.Extent{}
	o.timer.RequestRun()
}

func (g *branchGuard) compareRecord(now clock.Instant, r *membership.Remote, position store.Position, sealed []byte) {
	o := g.owner
	if o.run.Phase != membership.PhaseRunning || position < o.log.Start() || sealedlog.ParseHeader(sealed).Term != o.run.Term {
		return
	}
	if position > o.log.End() {
		g.suspectBranch(now, *r.FirstMembership)
	} else if own, _ := o.log.Read(position); !bytes.Equal(own, sealed) {
		g.abandonBranch(now, *r.FirstMembership, o.log.FindEntryStart(position))
	}
}

// isFromOtherBranch reports whether learned is a membership of this run that the process has not saved.
func (g *branchGuard) isFromOtherBranch(learned protocol.Version) bool {
	o := g.owner
	latest := cmp.Or(o.roster.GetPending(), o.roster.GetCurrent())
	return o.run.Phase == membership.PhaseRunning && learned.Term == o.run.Term && latest.IsBefore(learned)
}

// suspectBranch stops commits and probes the primary.
func (g *branchGuard) suspectBranch(now clock.Instant, other membership.Membership) {
	if o := g.owner; g.divergence == nil {
		g.divergence = &divergence{other: other, start: g.lastInterruption, deadline: now.Add(protocol.StallTimeout)}
		if r := o.roster.FindPrimary(); r.IsResponsive() && o.pipeline.ProbeStream(now, r.GetFollower()) {
			g.divergence.streamID = r.GetStreamID()
		}
		o.timer.RequestRun()
	}
	if g.divergence.other.IsBefore(other.Version) {
		g.divergence.other = other
	}
}

// resolveDivergence relies on a primary accepting no records that differ from its own.
func (g *branchGuard) resolveDivergence(now clock.Instant) {
	o, d := g.owner, g.divergence
	switch primary := o.roster.FindPrimary(); {
	case !o.timer.PollDeadline(now, d.deadline):
	case d.other.Primary != o.roster.GetCurrent().Primary && primary.IsResponsive() && primary.GetStreamID() == d.streamID:
		g.abandonBranch(now, d.other, d.start)
	default:
		g.abandonBranch(now, d.other, o.pipeline.GetRequiredEnd())
	}
}

// abandonBranch ends the run in favour of the branch that has the membership other.
func (g *branchGuard) abandonBranch(now clock.Instant, other membership.Membership, start store.Position) {
	o := g.owner
	if g.divergence != nil && other.IsBefore(g.divergence.other.Version) {
		other = g.divergence.other
	}
	start = max(min(start, o.pipeline.GetRequiredEnd()), o.log.Start())
	late := o.spool.newLateCopy()
	if g.readEntries(now, start, o.pipeline.GetCommitted(), late.addTailEntry); late.hasMissingRecords() {
		g.readEntries(now, o.log.Start(), start, late.addEarlierEntry)
	}
	if current := o.roster.GetCurrent(); other.Primary != current.Primary {
		other.Number = max(other.Number, current.Number+2) // above one that is being saved
	}
	// Any other member may have received the local branch.
	other.Members = slices.DeleteFunc(slices.Clone(other.Members), func(m protocol.Member) bool { return !other.IsRequired(m.ID) })
	o.endRun(other, start, fmt.Errorf("%w; start the relay again", ErrRolledBack))
}

// readEntries passes the local entries [start, end) to add. A failed read stops the relay.
func (g *branchGuard) readEntries(now clock.Instant, start, end store.Position, add func(clock.Instant, store.Position, []byte)) {
	o := g.owner
	for position := start; position < end && o.env.Err == nil; {
		sealed, err := o.log.Read(position)
		o.env.Fail(err)
		if err == nil {
			add(now, position, sealed)
			position = position.Next(sealed)
		}
	}
}

package replica

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// reconcileCopy takes the next step that brings the copy of r, which has reported it, in line with the membership. In order:
//
//  1. A copy that claims later records of this run is compared with the log.
//  2. A member gets the current membership, which fences earlier runs.
//  3. Committed records that the log lacks are fetched: during recovery into the log, and afterwards as a late tail.
//  4. A member's copy is rewound to where it equals the log, which opens its stream. A former member's is deleted.
func (o *owner) reconcileCopy(now clock.Instant, r *membership.Remote) {
	switch current := o.roster.GetCurrent(); {
	case current.Term != o.run.Term || o.run.Phase == membership.PhaseDiscovering:
	case !r.IsStreaming() && r.Fetch == nil && !o.awaitComparedRecords(r.Report):
		o.timer.ScheduleRun(now.Add(protocol.RetryInterval))
	case !r.IsStreaming() && o.branches.mayHoldOtherBranch(r.Report):
		o.branches.compareBranches(now, r)
	case o.branches.divergence != nil:
	case r.IsMember() && (r.StoredVersion != current.Version || r.Report.State < protocol.CopyIncomplete):
		o.roster.SendRequest(now, r, protocol.KindConfigure, o.placer.BuildConfigureFrame().AppendTo)
	case o.run.Phase == membership.PhaseRestoring && r.Fetch != nil:
		o.roster.ContinueFetch(now, r, o.log.Synced()+membership.FetchWindow >= o.log.End())
	case !o.roster.HasRecordedRun() || r.IsStreaming() || !o.spool.collectLateTail(now, r):
	case r.IsMember():
		o.sendRewind(now, r)
	default:
		o.retireCopy(now, r)
	}
}

// awaitComparedRecords reports whether mayHoldOtherBranch and sendRewind can read the log without waiting for the disk.
func (o *owner) awaitComparedRecords(held *protocol.Report) bool {
	fork, _ := held.FindFork(o.roster.GetCurrent().Ancestry)
	return o.log.AwaitLoad(held.End) && o.log.AwaitLoad(fork)
}

// sendRewind opens a stream at the end of what r's copy has in common with the log.
func (o *owner) sendRewind(now clock.Instant, r *membership.Remote) {
	current := o.roster.GetCurrent()
	fork, isRelated := r.Report.FindFork(current.Ancestry)
	frame := protocol.RewindFrame{Term: o.run.Term, Position: fork, CompleteAt: o.pipeline.GetRequiredEnd(), Fingerprint: o.log.ReadFingerprint(fork)}
	// What the replica trimmed is live again if the replacements were in a tail that has been lost.
	_, hasLateTail := findLateTail(current, r.Report.Extent)
	lacksLiveRecords := (hasLateTail || r.Report.State != protocol.CopyComplete) && r.Report.Start > o.log.Start()
	switch {
	case !isRelated || lacksLiveRecords || fork < max(r.Report.Start, o.log.Start()) || !o.isRecordBoundary(fork):
		frame.Position, frame.IsReset = o.log.Start(), true
	case r.ID == current.Primary && r.Report.State == protocol.CopyComplete:
		frame.CompleteAt = o.pipeline.GetCommitted() // it stays complete while it receives what was never committed
	}
	suffixStart := o.placer.PlanSuffix(r, &frame)
	r.EndFetch()
	o.pipeline.PrepareStream(r.GetFollower(), frame.Position, suffixStart)
	o.timer.RequestRun() // a long copy may call for a suffix beside it
	o.roster.SendRequest(now, r, protocol.KindRewind, frame.AppendTo)
}

// isRecordBoundary guards ReadBatch, which would mistake a false position for local damage.
func (o *owner) isRecordBoundary(position store.Position) bool {
	_, err := o.log.Read(position)
	return err == nil || position == o.log.End()
}

// retireCopy has a former member delete its copy, once the primary has all that is committed.
func (o *owner) retireCopy(now clock.Instant, r *membership.Remote) {
	if !o.placer.IsPrimaryCurrent() || o.saving != nil {
		o.timer.ScheduleRun(o.env.Phase.RoundUp(now.Add(protocol.RetryInterval), time.Second))
		return
	}
	o.env.SendFrame(now, r.Peer, o.placer.BuildConfigureFrame().AppendTo(protocol.BeginFrame(o.env.Frame, protocol.KindRetire, 0)))
	o.roster.RemoveRemote(now, r) // a replica that does not get the frame reports again
}

package membership

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// When all replicas of a large log have failed, commits do not wait for a new copy. A learner receives only
// a suffix, with which it becomes the primary. Unless a replica returns, another then receives the whole log.
// The former primary stays a member as the base: it holds every committed record before the suffix, so a
// restore needs both. If no other peer takes the log, the owner compacts all that precedes the suffix, which
// is then a whole copy.
//
//	owner     |==========================|=======>
//	base      |===========================|         unreachable
//	primary                              |=======>
//	learner   |=========>                           replaces both once it has caught up

// chooseSuffixStart returns where a new suffix must start, or 0 if nothing is known to be committed. It
// includes a committed record, by whose term the copy can be compared.
func (p *Placer) chooseSuffixStart() store.Position {
	switch m := &p.roster.current; {
	case m.Primary == protocol.NoRelay:
		return 0
	case m.Base.ID != protocol.NoRelay:
		return p.log.FindCommittedEntry(m.Base.end)
	}
	return p.log.FindCommittedEntry(store.MaxPosition)
}

// canUseSuffix reports whether a suffix saves over a segment, and a second peer could take the whole log.
func (p *Placer) canUseSuffix() bool {
	start, _ := p.log.GetStoredRange()
	return start+store.Position(p.env.Limits.MinSegmentBytes) < p.chooseSuffixStart() &&
		len(p.env.SamplePeers(2, func(link.Peer, link.Info) bool { return true })) == 2
}

// isCopyAwaited reports whether commits would wait for a whole copy that lacks over a segment more than a
// suffix would. ignored does not count.
func (p *Placer) isCopyAwaited(ignored *Remote) bool {
	suffixStart := p.chooseSuffixStart()
	threshold := suffixStart - min(suffixStart, store.Position(p.env.Limits.MinSegmentBytes))
	mayCommitSoon := func(r *Remote) bool {
		return r != ignored && r.IsMember() && r.FailedSince == 0 && !r.IsCopyingBefore(threshold)
	}
	return !p.roster.HasRemote(mayCommitSoon) && p.canUseSuffix()
}

// PlanSuffix turns the rewind of r into that of a suffix, or of a whole copy in place of one. It returns 0 for a whole copy.
func (p *Placer) PlanSuffix(r *Remote, frame *protocol.RewindFrame) (suffixStart store.Position) {
	m, pending := &p.roster.current, p.roster.pending
	isPrimary := r.ID == m.Primary || pending != nil && r.ID == pending.Primary
	continuesSuffix := isPrimary && r.Report.IsSuffix && !frame.IsReset
	switch {
	case continuesSuffix && p.isSuffixWhole(r.Report.Start) && frame.Position >= p.log.GetCommitted():
	case continuesSuffix:
		suffixStart = r.Report.Start
	case !isPrimary && !m.IsRequired(r.ID) && (frame.IsReset || r.Report.IsSuffix) && p.isCopyAwaited(r):
		suffixStart = p.chooseSuffixStart()
		frame.Position, frame.IsReset = suffixStart, true
	case r.Report.IsSuffix:
		frame.Position, _ = p.log.GetStoredRange()
		frame.IsReset = true
	}
	frame.IsSuffix = suffixStart != 0
	return suffixStart
}

// acceptsSuffixPrimary reports whether r's suffix continues the base, and no whole copy can serve instead.
func (p *Placer) acceptsSuffixPrimary(r *Remote, g memberGroups) bool {
	b := p.roster.current.Base
	return (b.ID == protocol.NoRelay || r.GetSuffixStart() <= b.end) && !slices.ContainsFunc(g.caughtUp, (*Remote).IsResponsive)
}

// chooseBase returns the base of a membership whose primary is next.
func (p *Placer) chooseBase(next identity.RelayID) Base {
	switch r, m := p.roster.FindRemoteByID(next), &p.roster.current; {
	case r == nil || !r.IsStreaming():
	case !r.HasSuffix() && r.GetAcknowledged() >= p.log.GetRequiredEnd():
		return Base{}
	case r.HasSuffix() && m.Base.ID == protocol.NoRelay:
		return Base{m.Primary, r.GetSuffixStart()}
	}
	return p.roster.current.Base
}

func (p *Placer) hasWholePrimary() bool {
	return p.roster.current.Base.ID == protocol.NoRelay && p.roster.IsPrimaryResponsive() && p.IsPrimaryCurrent()
}

// isSuffixWhole reports whether the primary's suffix from start has every live record, and need not wait for a learner.
func (p *Placer) isSuffixWhole(start store.Position) bool {
	return p.isSuffixAlone && start <= p.log.GetRequestedTrim()
}

// trackLoneSuffix notes whether the primary has a suffix and nobody receives the whole log, and
// reopens the primary's stream once the suffix is whole.
func (p *Placer) trackLoneSuffix(now clock.Instant, g memberGroups) {
	m := &p.roster.current
	receivesWholeLog := func(r *Remote) bool { return r.IsStreaming() && r.ID != m.Primary }
	if m.Base.ID == protocol.NoRelay || slices.ContainsFunc(slices.Concat(g.caughtUp, g.catchingUp), receivesWholeLog) {
		p.suffixAloneAt, p.isSuffixAlone = 0, false
		return
	}
	if p.suffixAloneAt == 0 {
		p.suffixAloneAt = now.Add(2 * replacementDelay)
	}
	p.isSuffixAlone = p.timer.PollDeadline(now, p.suffixAloneAt)
	if primary := p.roster.FindPrimary(); p.roster.canCommitOn(primary) && p.IsPrimaryCurrent() && primary.HasSuffix() && p.isSuffixWhole(primary.GetSuffixStart()) {
		primary.resetSession()
		p.timer.RequestRun()
	}
}

// GetDueTrim returns a position before which all records should be compacted, however many are live, or 0.
func (p *Placer) GetDueTrim() store.Position {
	if !p.isSuffixAlone || p.roster.FindPrimary() == nil {
		return 0
	}
	return p.roster.FindPrimary().GetSuffixStart()
}

// HandleTrim follows each trim, which may have made a suffix whole.
func (p *Placer) HandleTrim() {
	if p.isSuffixAlone {
		p.timer.RequestRun()
	}
}

// endSuffixes has every suffix replaced by a whole copy once the primary has one, unless there are enough of those.
func (p *Placer) endSuffixes(g memberGroups) {
	if p.hasWholePrimary() && g.countWhole() < protocol.ReplicaCount {
		for _, r := range g.suffixes {
			r.resetSession()
			p.timer.RequestRun()
		}
	}
}

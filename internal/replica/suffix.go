package replica

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// When all replicas of a large log have failed, commits do not wait for a new copy. A recruit receives only
// a suffix, with which it becomes the primary. Unless a replica returns, another then receives the whole log.
// The former primary stays a member as the base: it holds every committed record before the suffix, so a
// restore needs both. If no other peer takes the log, the owner compacts all that precedes the suffix, which
// is then a whole copy.
//
//	owner     |==========================|=======>
//	base      |===========================|         unreachable
//	primary                              |=======>
//	recruit   |=========>                           replaces both once it has caught up

// base is the member that holds every committed record before end. Its zero value means that the
// primary holds them all.
type base struct {
	id  identity.RelayID
	end store.Position
}

func (b base) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, b.id[:]...), uint64(b.end))
}

func readBase(reader *wire.Reader) (b base) {
	reader.Fill(b.id[:])
	b.end = readPosition(reader)
	return b
}

func (s *stream) isSuffix() bool { return s.suffixStart != 0 }

// getSuffixStart returns where a new suffix must start, or 0 if nothing is known to be committed. It
// includes a committed record, by whose term the copy can be compared.
func (o *owner) getSuffixStart() store.Position {
	last := max(o.committed, o.log.committed, 1) - 1
	if o.membership.base.id != noRelay {
		last = min(last, o.membership.base.end)
	}
	if last < o.log.Start() || o.membership.primary == noRelay {
		return 0
	}
	return o.log.findEntryStart(last)
}

// canUseSuffix reports whether a suffix saves over a segment, and a second peer could take the whole log.
func (o *owner) canUseSuffix() bool {
	return o.log.Start()+store.Position(o.Limits.MinSegmentBytes) < o.getSuffixStart() && len(o.samplePeers(2, func(link.Peer, link.Info) bool { return true })) == 2
}

// isCopyAwaited reports whether commits would wait for a whole copy that lacks over a segment more than a
// suffix would. ignored does not count.
func (o *owner) isCopyAwaited(ignored *remote) bool {
	mayCommitSoon := func(r *remote) bool {
		return r != ignored && r.isMember && r.failedSince == 0 && (r.stream.catchUpEnd == 0 || r.stream.isSuffix() || r.isCaughtUp() ||
			r.stream.acknowledged+store.Position(o.Limits.MinSegmentBytes) >= o.getSuffixStart())
	}
	return !o.hasRemote(mayCommitSoon) && o.canUseSuffix()
}

func (o *owner) needsSuffixMember() bool { return o.isCopyAwaited(nil) }

// planSuffix turns the rewind of r into that of a suffix, or of a whole copy in place of one.
func (o *owner) planSuffix(r *remote, frame *rewindFrame) (suffixStart store.Position) {
	m := &o.membership
	isPrimary := r.id == m.primary || o.saving != nil && r.id == o.saving.membership.primary
	switch {
	case isPrimary && r.report.isSuffix && !frame.isReset && o.isSuffixWhole(r.report.start) && frame.position >= o.committed:
	case isPrimary && r.report.isSuffix && !frame.isReset:
		suffixStart = r.report.start
	case !isPrimary && !m.isRequired(r.id) && (frame.isReset || r.report.isSuffix) && o.isCopyAwaited(r):
		suffixStart = o.getSuffixStart()
		frame.position, frame.isReset = suffixStart, true
	case r.report.isSuffix:
		frame.position, frame.isReset = o.log.Start(), true
	}
	frame.isSuffix = suffixStart != 0
	return suffixStart
}

// acceptsSuffixPrimary reports whether r's suffix continues the base, and no whole copy can serve instead.
func (o *owner) acceptsSuffixPrimary(r *remote, c census) bool {
	b := o.membership.base
	return (b.id == noRelay || r.stream.suffixStart <= b.end) && !slices.ContainsFunc(c.caughtUp, isResponsive)
}

// chooseBase returns the base of a membership whose primary is next.
func (o *owner) chooseBase(next identity.RelayID) base {
	switch r, m := o.findRemoteByID(next), &o.membership; {
	case r == nil || r.stream.id == 0:
	case !r.stream.isSuffix() && r.stream.acknowledged >= o.getRequiredEnd():
		return base{}
	case r.stream.isSuffix() && m.base.id == noRelay:
		return base{m.primary, r.stream.suffixStart}
	}
	return o.membership.base
}

func (o *owner) hasWholePrimary() bool {
	return o.membership.base.id == noRelay && o.isPrimaryResponsive() && o.isPrimaryCurrent()
}

// isSuffixWhole reports whether the primary's suffix from start has every live record, and need not wait for a recruit.
func (o *owner) isSuffixWhole(start store.Position) bool {
	return o.placement.isSuffixAlone && start <= o.requestedTrim
}

// reviewLoneSuffix notes whether the primary has a suffix and nobody receives the whole log, and
// reopens the primary's stream once the suffix is whole.
func (o *owner) reviewLoneSuffix(now clock.Instant, c census) {
	p := &o.placement
	receivesWholeLog := func(r *remote) bool { return r.stream.id != 0 && r.id != o.membership.primary }
	if o.membership.base.id == noRelay || slices.ContainsFunc(slices.Concat(c.caughtUp, c.catchingUp), receivesWholeLog) {
		p.suffixAloneAt, p.isSuffixAlone = 0, false
		return
	}
	if p.suffixAloneAt == 0 {
		p.suffixAloneAt = now.Add(2 * replacementDelay)
	}
	p.isSuffixAlone = o.pollTimer(now, p.suffixAloneAt)
	if primary := o.findRemoteByID(o.membership.primary); o.isPrimaryResponsive() && o.isPrimaryCurrent() &&
		primary.stream.isSuffix() && o.isSuffixWhole(primary.stream.suffixStart) {
		primary.resetSession()
		o.requestReview()
	}
}

// GetDueTrim returns a position before which all records should be compacted, however many are live, or 0.
func (l *Log) GetDueTrim() store.Position {
	if !l.placement.isSuffixAlone {
		return 0
	}
	if primary := (*owner)(l).findRemoteByID(l.membership.primary); primary != nil {
		return primary.stream.suffixStart
	}
	return 0
}

// endSuffixes has every suffix replaced by a whole copy once the primary has one, unless there are enough of those.
func (o *owner) endSuffixes(c census) {
	if o.hasWholePrimary() && len(c.caughtUp)+len(c.catchingUp) < replicaCount {
		for _, r := range c.suffixes {
			r.resetSession()
			o.requestReview()
		}
	}
}

// getTrimLimit keeps the records that only the base or a whole copy can supply to a restore.
func (o *owner) getTrimLimit() store.Position {
	limit := store.MaxPosition
	if o.membership.base.id != noRelay {
		limit = o.membership.base.end
	}
	for _, r := range o.remotes {
		if r.stream.isSuffix() {
			limit = min(limit, r.stream.suffixStart)
		}
	}
	return limit
}

// findReachableEnd returns how far a restore could follow lineage, if need be from a whole copy and
// then from a suffix.
func (o *owner) findReachableEnd(lineage history) store.Position {
	end := o.log.getExtent().findUsableEnd(lineage)
	for {
		source, sourceEnd := o.chooseSource(lineage, end)
		if source == nil || sourceEnd <= end {
			return end
		}
		end = sourceEnd
	}
}

// isBaseAwaited reports whether a restore lacks the records before the primary's suffix.
func (o *owner) isBaseAwaited() bool {
	primary := o.findRemoteByID(o.membership.primary)
	return o.hasRollbackEvidence() && primary != nil && primary.report != nil && primary.report.isSuffix &&
		o.findReachableEnd(o.membership.lineage) < primary.report.start
}

package route

import (
	"math"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Mode selects the measure that each hop of an attempt must reduce.
type Mode uint8

// An attempt may change from Greedy to Recovery, and never back.
const (
	Greedy   Mode = iota // hyperbolic distance to the target
	Recovery             // angular gap to the target
)

func (m Mode) String() string {
	if m == Greedy {
		return "greedy"
	}
	return "recovery"
}

// Progress travels with an attempt. Bound falls strictly at every hop within a mode, so an
// attempt cannot loop.
type Progress struct {
	Mode  Mode
	Bound uint64 // a geometry.Distance in Greedy mode, a geometry.Angle in Recovery mode
}

const (
	unbounded = math.MaxUint64
	halfTurn  = 1 << 31
)

// MaxUnusableEntries is the number of unusable entries on each side of a target after which a search
// for a next hop gives up. Otherwise every search would read the whole table while no peer answers.
const MaxUnusableEntries = 1024

// Start returns the progress of an attempt that has made no hop.
func Start(mode Mode) Progress { return Progress{mode, unbounded} }

// NextHop chooses the entry to forward to, and the progress to send along.
//
// It is the entry hyperbolically closest to target among those that are nearer in angle than every
// hosted account. In Greedy mode it must also beat the bound and every hosted account in distance.
// Otherwise, in Recovery mode, it must beat the bound in angle. The result is false at a dead end.
//
// A relay's smallest hosted gap therefore falls at every hop of either mode, so the ring neighbour
// that an attempt needs is never on a relay that it has visited (journal/first-attempts.md).
//
// Only entries whose peer is usable count; hosted accounts count if link.NoPeer is usable.
func (t *Table) NextHop(target geometry.Address, progress Progress, usable func(link.Peer) bool) (Entry, Progress, bool) {
	if progress.Mode == Greedy {
		if best, next, found := t.NextGreedyHop(target, geometry.Distance(progress.Bound), usable); found {
			return best, next, true
		}
		progress = Start(Recovery)
	}
	if usable(link.NoPeer) {
		progress.Bound = t.findHostedGap(target.Angle, progress.Bound)
	}
	best, _ := t.findClosest(target, geometry.MaxDistance, progress.Bound, usable, MaxUnusableEntries)
	if best.Peer == link.NoPeer {
		return Entry{}, progress, false
	}
	return best, Progress{Recovery, uint64(geometry.AngularGap(best.Address.Angle, target.Angle))}, true
}

// NextGreedyHop is NextHop without the fallback to Recovery mode.
func (t *Table) NextGreedyHop(target geometry.Address, bound geometry.Distance, usable func(link.Peer) bool) (Entry, Progress, bool) {
	if host, found := t.Get(target); found && host.Address == target && bound > 0 && host.Peer != link.NoPeer && usable(host.Peer) {
		return host, Progress{Greedy, 0}, true // nothing is closer, so a last hop needs no search
	}
	best, distance := t.findClosest(target, bound, unbounded, usable, MaxUnusableEntries)
	if best.Peer != link.NoPeer && usable(link.NoPeer) {
		gap := uint64(geometry.AngularGap(best.Address.Angle, target.Angle))
		if hostedGap := t.findHostedGap(target.Angle, gap+1); hostedGap <= gap {
			_, bound = t.findClosest(target, bound, unbounded, isHosted, math.MaxInt)
			best, distance = t.findClosest(target, bound, hostedGap, usable, MaxUnusableEntries)
		}
	}
	return best, Progress{Greedy, uint64(distance)}, best.Peer != link.NoPeer
}

// findHostedGap returns the smallest gap between angle and a hosted account, or bound if that is smaller.
func (t *Table) findHostedGap(angle geometry.Angle, bound uint64) uint64 {
	start, _ := t.locate(angle)
	for _, step := range [...]direction{clockwise, counterclockwise} {
		at := start.enter(step)
		for range t.entryCount {
			at = t.wrap(at)
			entry := t.getChunk(at.chunk).entries[at.offset]
			gap := measureArc(angle, entry.address.Angle, step)
			if gap >= min(bound, halfTurn+1) {
				break
			}
			if entry.getHost() == Self {
				bound = gap
			}
			at.offset += int(step)
		}
	}
	return bound
}

// enter returns the first position of a walk from the insertion point p.
func (p position) enter(step direction) position {
	if step == counterclockwise {
		p.offset--
	}
	return p
}

// measureArc returns the angle from start to end in the direction of step.
func measureArc(start, end geometry.Angle, step direction) uint64 {
	return uint64((end - start) * geometry.Angle(step))
}

// search is the state of a branch-and-bound walk outward from a target.
type search struct {
	table    *Table
	target   geometry.Target
	angle    geometry.Angle
	gapBound uint64
	best     packedEntry
	distance geometry.Distance // of best, or the initial bound

	unusableCount int // on the current side
}

// findClosest returns the usable entry closest to target among those strictly inside both bounds,
// or the zero Entry.
func (t *Table) findClosest(
	target geometry.Address, distanceBound geometry.Distance, gapBound uint64, usable func(link.Peer) bool, maxUnusable int,
) (Entry, geometry.Distance) {
	if t.entryCount == 0 {
		return Entry{}, distanceBound
	}
	state := search{
		table: t, target: geometry.NewTarget(target), angle: target.Angle,
		gapBound: min(gapBound, halfTurn+1), distance: distanceBound,
	}
	start, _ := t.locate(target.Angle)
	for _, step := range [...]direction{clockwise, counterclockwise} {
		at := start.enter(step)
		state.unusableCount = 0
		for range len(t.chunks) + 1 { // the first chunk can be entered again from its other end
			at = t.wrap(at)
			current := t.getChunk(at.chunk)
			if state.unusableCount >= maxUnusable || !state.canImprove(current.entries[at.offset].address.Angle, step, t.minRadius) {
				break
			}
			state.scanChunk(current, at.offset, step, usable)
			at.offset = int(step) * maxChunkSize
		}
	}
	return t.unpack(state.best), state.distance
}

func (s *search) scanChunk(current *chunk, offset int, step direction, usable func(link.Peer) bool) {
	for ; offset >= 0 && offset < len(current.entries); offset += int(step) {
		entry := current.entries[offset]
		if !s.canImprove(entry.address.Angle, step, current.minRadius) {
			return
		}
		distance := s.target.DistanceFrom(entry.address)
		if distance >= s.distance {
			continue
		}
		if peer := s.table.GetPeer(entry.getHost()); peer != Unbound && usable(peer) {
			s.best, s.distance = entry, distance
		} else {
			s.unusableCount++
		}
	}
}

// canImprove reports whether an entry at or beyond angle, with at least minRadius, could be the result.
func (s *search) canImprove(angle geometry.Angle, step direction, minRadius geometry.Radius) bool {
	gap := measureArc(s.angle, angle, step)
	return gap < s.gapBound && s.target.LowerBound(minRadius, geometry.Angle(gap)) < s.distance
}

// FindClosestHosted returns the hosted account that is hyperbolically closest to target.
func (t *Table) FindClosestHosted(target geometry.Address) (Entry, bool) {
	entry, distance := t.findClosest(target, geometry.MaxDistance, unbounded, isHosted, math.MaxInt)
	return entry, distance < geometry.MaxDistance
}

func isHosted(peer link.Peer) bool { return peer == link.NoPeer }

package routeeval

import (
	"context"
	"runtime"
	"slices"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/parallel"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	maxHopCount = 64 // as in the forwarding header
	// maxWindowCount is the number of attempts at one relay above which a full table is cheaper to
	// build than the windows around their targets.
	maxWindowCount = 24
)

// attempt is the first attempt to deliver one message.
type attempt struct {
	target      geometry.Address
	destination int32
	path        []int32 // from the sender's relay to the current one
	progress    route.Progress
	hasFailed   bool
}

func (a *attempt) getRelay() int32 { return a.path[len(a.path)-1] }

// routePairs advances all attempts one hop at a time, so that the attempts at a relay share its table.
// A relay with at most windowCount attempts builds only the parts of its table that can affect them.
func (m *mesh) routePairs(ctx context.Context, pairs []accountPair, windowCount int) ([]attempt, error) {
	attempts := make([]attempt, len(pairs))
	for index, pair := range pairs {
		attempts[index] = attempt{
			target: m.addresses.Address(pair.target), destination: m.homes[pair.target],
			path: []int32{m.homes[pair.source]}, progress: route.Start(route.Greedy),
		}
	}
	buffers := make([][]route.Entry, runtime.GOMAXPROCS(0))
	for isActive := true; isActive && ctx.Err() == nil; {
		isActive = false
		queues := make([][]*attempt, len(m.hosted))
		for index := range attempts {
			if a := &attempts[index]; !a.hasFailed && a.getRelay() != a.destination {
				queues[a.getRelay()], isActive = append(queues[a.getRelay()], a), true
			}
		}
		parallel.ForEachChunk(len(buffers), len(queues), 1, func(worker, relay, _ int) {
			if len(queues[relay]) == 0 || ctx.Err() != nil {
				return
			}
			entries := m.appendEntries(buffers[worker][:0], int32(relay))
			buffers[worker] = entries
			if len(queues[relay]) > windowCount {
				m.forwardAttempts(entries, queues[relay]...)
				return
			}
			for _, a := range queues[relay] {
				m.forwardAttempts(m.selectWindow(entries, a), a)
			}
		})
	}
	return attempts, ctx.Err()
}

// forwardAttempts makes one hop for attempts, which are all at the relay that has entries.
func (m *mesh) forwardAttempts(entries []route.Entry, attempts ...*attempt) {
	var table route.Table
	self := convertToPeer(attempts[0].getRelay())
	for _, entry := range entries {
		if entry.Peer == self {
			entry.Peer = link.NoPeer
		}
		table.Put(entry)
	}
	for _, a := range attempts {
		entry, progress, found := table.NextHop(a.target, a.progress, func(peer link.Peer) bool { return m.isUsable(peer, a) })
		a.hasFailed = !found || len(a.path) > maxHopCount
		if !a.hasFailed {
			a.path, a.progress = append(a.path, convertToRelay(entry.Peer)), progress
		}
	}
}

func (m *mesh) isUsable(peer link.Peer, a *attempt) bool {
	return peer == link.NoPeer || !m.isCrashed[convertToRelay(peer)] && !slices.Contains(a.path, convertToRelay(peer))
}

// selectWindow returns the entries in an arc around the target of a. Every entry outside the arc is
// farther than one usable entry inside it, both in angle and hyperbolically, so it cannot affect the hop.
func (m *mesh) selectWindow(entries []route.Entry, a *attempt) []route.Entry {
	target := geometry.NewTarget(a.target)
	maxGap, distance, minRadius := geometry.HalfTurn, geometry.MaxDistance, geometry.DiskRadius
	for _, entry := range entries {
		minRadius = min(minRadius, entry.Address.Radius)
		if gap := geometry.AngularGap(entry.Address.Angle, a.target.Angle); gap < maxGap && m.isUsable(entry.Peer, a) {
			maxGap, distance = gap, target.DistanceFrom(entry.Address)
		}
	}
	for maxGap < geometry.HalfTurn && target.LowerBound(minRadius, maxGap) <= distance {
		maxGap = 2*maxGap + 1
	}
	var window []route.Entry
	for _, entry := range entries {
		if geometry.AngularGap(entry.Address.Angle, a.target.Angle) <= maxGap {
			window = append(window, entry)
		}
	}
	return window
}

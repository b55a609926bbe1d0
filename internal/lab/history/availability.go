package history

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const openEnd = time.Duration(math.MaxInt64)

// interval includes start and excludes end.
type interval struct{ start, end time.Duration }

func (i interval) overlaps(start, end time.Duration) bool { return i.start <= end && start < i.end }

type partition struct {
	interval
	side map[int32]bool
}

// availability holds when each relay was down and when the network was partitioned.
type availability struct {
	outages    map[int32][]interval
	partitions []partition
}

func (a *availability) setRelay(now time.Duration, relay int32, isUp bool) {
	outages := a.outages[relay]
	wasUp := len(outages) == 0 || outages[len(outages)-1].end != openEnd
	switch {
	case isUp && !wasUp:
		outages[len(outages)-1].end = now
	case !isUp && wasUp:
		a.outages[relay] = append(outages, interval{now, openEnd})
	}
}

func (a *availability) setPartition(now time.Duration, relays []int) {
	if count := len(a.partitions); count > 0 && a.partitions[count-1].end == openEnd {
		a.partitions[count-1].end = now
	}
	if len(relays) > 0 {
		side := make(map[int32]bool, len(relays))
		for _, relay := range relays {
			side[int32(relay)] = true
		}
		a.partitions = append(a.partitions, partition{interval{now, openEnd}, side})
	}
}

// isUp reports whether relay exists and was up from start to end.
func (a *availability) isUp(relay int32, start, end time.Duration) bool {
	return relay != workload.NoRelay &&
		!slices.ContainsFunc(a.outages[relay], func(outage interval) bool { return outage.overlaps(start, end) })
}

// areConnected reports whether both relays were up, and on one side of any partition, from start to end.
func (a *availability) areConnected(first, second int32, start, end time.Duration) bool {
	return a.isUp(first, start, end) && a.isUp(second, start, end) &&
		!slices.ContainsFunc(a.partitions, func(p partition) bool {
			return p.overlaps(start, end) && p.side[first] != p.side[second]
		})
}

// findReconnection returns the end of the last fault between the two relays that had started by now, or 0. A restarted
// relay can deliver before it reports that it is ready, so a fault that is still in force counts as ending now.
func (a *availability) findReconnection(first, second int32, now time.Duration) (latest time.Duration) {
	addFault := func(fault interval) {
		if fault.start <= now {
			latest = max(latest, min(fault.end, now))
		}
	}
	for _, relay := range []int32{first, second} {
		for _, outage := range a.outages[relay] {
			addFault(outage)
		}
	}
	for _, p := range a.partitions {
		if p.side[first] != p.side[second] {
			addFault(p.interval)
		}
	}
	return latest
}

package forward

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	maxWatches    = 1 << 17           // every relay may be waiting for one popular account; backups get half
	watchLifetime = 150 * time.Second // above the interval at which an origin probes an absent target
	// Up to crowdedWatchCount origins of one target cause about 100 probes a second.
	crowdedWatchCount = 1024
	// A watch that is renewed sooner than minRenewalInterval is not sent to the backup again.
	minRenewalInterval = 10 * time.Second
	// backupDelay is how long a backup waits for its release once the target has a route.
	backupDelay = 3 * time.Second

	// A pass over the targets takes steps, with pauses that keep it to about 2% of a core.
	minCheckInterval = 100 * time.Millisecond
	targetsPerStep   = 256
	stepInterval     = 20 * time.Millisecond
)

// watchList remembers the deliveries that ended here because no linked account is nearer to their
// target. This relay is then the target's ring neighbour, and so the first to learn of its return.
// It tells the origins, which need not poll meanwhile (journal/offline-recipients.md). In case it
// stops before then, the neighbour on the target's other side keeps a backup of each watch.
type watchList struct {
	id             uint64           // random and not 0, so that a restarted relay does not release its earlier backups
	targets        []*watchedTarget // each has a watch between calls, so maxWatches bounds them too
	byKey          map[watchKey]*watchedTarget
	watchCount     int
	checkedAt      clock.Instant // of the latest step
	uncheckedCount int           // the targets below this index remain in the present pass
	expiredAt      clock.Instant
	backupAt       clock.Instant // the earliest watchedTarget.notifyAt, or 0
	revision       uint64        // Topology.GetRingRevision at the start of the latest pass
	isStale        bool          // a silent peer has answered since then
}

type watchKey struct {
	epochTag epoch.Tag
	target   graph.Index
	owner    uint64 // of a backup, the watchList.id of the original; otherwise 0
}

func (k watchKey) isBackup() bool { return k.owner != 0 }

type watchedTarget struct {
	watchKey
	index    int                         // in watchList.targets
	gap      geometry.Angle              // from the target to the account at which deliveries end
	backup   identity.RelayTag           // the relay that was last sent a backup
	notifyAt clock.Instant               // of a backup whose target has a route; otherwise 0
	watches  map[identity.RelayTag]watch // by origin
}

type watch struct {
	sender    graph.Index // an account that the origin hosts
	expiresAt clock.Instant
}

func (f *Forwarder) findFirstUsable(entries iter.Seq[route.Entry]) (route.Entry, bool) {
	for entry := range entries {
		if f.isUsable(entry.Peer, &requestPacket{}) {
			return entry, true
		}
	}
	return route.Entry{}, false
}

// findNeighbours returns the first hosted or responsive entry on each side of angle, nearer first.
func (f *Forwarder) findNeighbours(held *epoch.Epoch, angle geometry.Angle) (near, far route.Entry, found bool) {
	table := f.topology.GetForwardingTable(held)
	near, found = f.findFirstUsable(table.Clockwise(angle))
	if !found {
		return near, near, false
	}
	far, _ = f.findFirstUsable(table.Counterclockwise(angle))
	nearGap, farGap := geometry.AngularGap(angle, near.Address.Angle), geometry.AngularGap(angle, far.Address.Angle)
	if farGap < nearGap || farGap == nearGap && far.Peer == link.NoPeer {
		return far, near, found
	}
	return near, far, found
}

// watchTarget registers a delivery that found no next hop. It returns the failure to report, which is
// FailureNoRoute if only the request's own path was in the way, or if the list is full.
func (f *Forwarder) watchTarget(now clock.Instant, held *epoch.Epoch, packet *requestPacket) Failure {
	if packet.service != ServiceDelivery || f.config.ParseSender == nil {
		return FailureNoRoute
	}
	angle := held.Addresses.Address(packet.target).Angle
	near, far, found := f.findNeighbours(held, angle)
	sender, err := f.config.ParseSender(packet.payload)
	if !found || near.Peer != link.NoPeer || err != nil || !isAccount(held, sender) {
		return FailureNoRoute
	}
	added := watchPacket{watchKey{packet.epochTag, packet.target, 0}, sender, geometry.AngularGap(angle, near.Address.Angle), f.selfTag}
	if len(packet.path) > 0 {
		added.origin = packet.path[:tagSize].last()
	}
	watched, isRenewed := f.addWatch(now, &added)
	if isRenewed && far.Peer != link.NoPeer {
		watched.backup, added.owner = f.links.Info(far.Peer).Relay.Tag(), f.watchList.id
		f.frameBuffer = added.appendFrame(f.frameBuffer[:0], kindWatch)
		f.links.SendUnreliable(now, far.Peer, f.frameBuffer)
	}
	switch {
	case watched == nil:
		return FailureNoRoute
	case len(watched.watches) > crowdedWatchCount:
		return FailureTargetCrowded
	}
	return FailureTargetAbsent
}

// receiveWatch handles a frame of kindWatch or kindRelease.
func (f *Forwarder) receiveWatch(now clock.Instant, kind frameKind, body []byte) {
	var packet watchPacket
	err := packet.decode(body)
	switch held := f.findEpoch(packet.epochTag); {
	case err == nil && held == nil: // the sender's own watch remains
	case err != nil || !isAccount(held, packet.target) || !isAccount(held, packet.sender):
		f.counters.malformed.Increment()
	case kind == kindWatch:
		f.addWatch(now, &packet)
	default:
		if released := f.watchList.byKey[packet.watchKey]; released != nil {
			f.watchList.removeTarget(released)
		}
	}
}

// addWatch returns nil if the list is full.
func (f *Forwarder) addWatch(now clock.Instant, added *watchPacket) (watched *watchedTarget, isRenewed bool) {
	list, key := &f.watchList, added.watchKey
	if list.uncheckedCount == 0 && list.isExpiryDue(now) {
		f.checkWatches(now)
	}
	var previous watch
	watched = list.byKey[key]
	if watched != nil {
		previous = watched.watches[added.origin]
	}
	if previous.expiresAt == 0 {
		if list.watchCount+f.hints.getCount() >= maxWatches || key.isBackup() && list.watchCount >= maxWatches/2 {
			f.counters.watchListFull.Increment()
			return nil, false
		}
		list.watchCount++
	}
	if watched == nil {
		watched = list.addTarget(key)
	}
	watched.gap = added.gap
	isRenewed = previous.expiresAt.Sub(now) <= watchLifetime-minRenewalInterval
	if isRenewed {
		watched.watches[added.origin] = watch{added.sender, now.Add(watchLifetime)}
	}
	return watched, isRenewed
}

func (l *watchList) addTarget(key watchKey) *watchedTarget {
	if l.byKey == nil {
		l.byKey = map[watchKey]*watchedTarget{}
	}
	added := &watchedTarget{watchKey: key, index: len(l.targets), watches: map[identity.RelayTag]watch{}}
	l.byKey[key], l.targets = added, append(l.targets, added)
	return added
}

// removeTarget removes a target with its watches. The last target takes its index.
func (l *watchList) removeTarget(removed *watchedTarget) {
	lastIndex := len(l.targets) - 1
	moved := l.targets[lastIndex]
	moved.index = removed.index
	l.targets[moved.index] = moved
	l.targets = slices.Delete(l.targets, lastIndex, lastIndex+1)
	l.uncheckedCount = min(l.uncheckedCount, lastIndex)
	delete(l.byKey, removed.watchKey)
	l.watchCount -= len(removed.watches)
	if lastIndex == 0 {
		l.targets, l.byKey = nil, nil
	}
}

func (l *watchList) isExpiryDue(now clock.Instant) bool {
	return now.Sub(l.expiredAt) > watchLifetime/8
}

func (l *watchList) expireWatches(now clock.Instant) {
	l.expiredAt, l.watchCount = now, 0
	for _, watched := range l.targets {
		maps.DeleteFunc(watched.watches, func(_ identity.RelayTag, current watch) bool { return current.expiresAt <= now })
		l.watchCount += len(watched.watches)
	}
}

func (f *Forwarder) getWatchDeadline() clock.Instant {
	list := &f.watchList
	earliest := list.checkedAt.Add(minCheckInterval)
	switch {
	case len(list.targets) == 0:
	case list.uncheckedCount > 0:
		return list.checkedAt.Add(stepInterval)
	case list.isStale || list.revision != f.topology.GetRingRevision():
		return earliest
	case list.backupAt != 0:
		return max(earliest, list.backupAt)
	}
	return clock.Never
}

// checkWatches takes one step of a pass, which notifies the origins whose target has a route again, and
// drops unwatched targets.
func (f *Forwarder) checkWatches(now clock.Instant) {
	list := &f.watchList
	list.checkedAt = now
	if list.uncheckedCount == 0 {
		list.uncheckedCount, list.revision, list.isStale, list.backupAt = len(list.targets), f.topology.GetRingRevision(), false, 0
		if list.isExpiryDue(now) {
			list.expireWatches(now)
		}
	}
	for step := 0; step < targetsPerStep && list.uncheckedCount > 0; step++ {
		list.uncheckedCount-- // backward, because of removeTarget
		f.checkTarget(now, list.targets[list.uncheckedCount])
	}
}

func (f *Forwarder) checkTarget(now clock.Instant, watched *watchedTarget) {
	list, held := &f.watchList, f.findEpoch(watched.epochTag)
	if held == nil || len(watched.watches) == 0 {
		list.removeTarget(watched)
		return
	}
	angle := held.Addresses.Address(watched.target).Angle
	near, _, found := f.findNeighbours(held, angle)
	gap := geometry.AngularGap(angle, near.Address.Angle)
	// Once the account at which deliveries ended has left this relay, it would not learn of the target's
	// return. A hint then makes each origin register with the target's present neighbour.
	hasNeighbourLeft := !watched.isBackup() && (!found || gap > watched.gap)
	if hasReturned := found && gap < watched.gap; !hasReturned && !hasNeighbourLeft {
		watched.notifyAt = 0
		return
	}
	if watched.isBackup() && watched.notifyAt == 0 {
		watched.notifyAt = now.Add(backupDelay)
	}
	if now < watched.notifyAt {
		list.backupAt = min(cmp.Or(list.backupAt, clock.Never), watched.notifyAt)
		return
	}
	for _, origin := range slices.Sorted(maps.Keys(watched.watches)) {
		f.hints.addHint(hint{epochTag: watched.epochTag, target: watched.target, sender: watched.watches[origin].sender})
	}
	list.removeTarget(watched)
	if peer := f.links.FindByTag(watched.backup); peer != link.NoPeer {
		release := watchPacket{watchKey: watchKey{watched.epochTag, watched.target, list.id}}
		f.links.Send(now, peer, release.appendFrame(nil, kindRelease))
	}
}

package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// Every relay gets a new epoch, or loses the same peers, at about the same time. Work that is not
// urgent is therefore spread out. Its unit is one link: a lookup, a handshake and two signature checks.
const (
	linksPerHello = 1.0 / 16 // the receiver copies the sender's entries
	// linksPerSecondSide is small, because the neighbour has usually made that link already.
	linksPerSecondSide  = 1.0 / 8
	roundTripsPerLookup = 3

	maxLinkInterval    = 500 * time.Millisecond // without queueing delay
	paceInterval       = 200 * time.Millisecond // between batches; a wake-up costs more than a datagram
	minRelinkDuration  = 500 * time.Millisecond
	maxRelinkDuration  = 4 * time.Minute
	repairPaceDuration = time.Minute // in which a relay may replace all of its far entries

	// Linking all slots takes at least durationPerQueueDelay times the links' queueing delay, so
	// that it uses only the capacity that messages leave.
	durationPerQueueDelay = 4000
	// All relays start together, before any queue shows. With under shortRelinkDuration available,
	// far slots are therefore left until after activation.
	shortRelinkDuration = 30 * time.Second
)

// pacer limits the rate of a view's background work.
type pacer struct {
	ratelimit.Pacer
	duration                    time.Duration // in which to make all links
	linkCount, nearestLinkCount float64       // both include the announcements
}

// computeRelinkDuration returns nine tenths of the time until v is activated, less that of a long scan.
func (o *Overlay) computeRelinkDuration(v *view) time.Duration {
	if o.config.GetActivationTime == nil || !o.isUpcoming(v) {
		return minRelinkDuration
	}
	scanDuration := time.Duration(min(v.far.estimateGap(contactsPerSide), maxScannedRanks)) * roundTripsPerLookup * o.peers.roundTrip
	return min(max(o.config.GetActivationTime(o.now, v.epoch).Sub(o.now)*9/10-scanDuration, minRelinkDuration), maxRelinkDuration)
}

// setPace plans to announce v and link all of its slots in duration. A link fills a slot at each end.
func (o *Overlay) setPace(v *view, duration time.Duration) {
	nearestCount := max((1+linksPerSecondSide)*float64(len(v.members))+linksPerHello*float64(o.peers.count), 1)
	linkCount := nearestCount + float64(len(v.members)*(len(o.limits.ListRingOffsets(len(v.members)))-1))
	v.pace = pacer{duration: min(duration, time.Duration(linkCount)*maxLinkInterval), linkCount: linkCount, nearestLinkCount: nearestCount}
}

// computeLinkRate returns the links that v may make in a second. Nearest slots stay on schedule.
func (o *Overlay) computeLinkRate(v *view) float64 {
	pace, minRate := &v.pace, 0.0
	duration := max(pace.duration, o.getQueueDelay()*durationPerQueueDelay)
	if !v.isBuilt || v == o.findPacingView() && o.announcer.remainingCount > 0 {
		duration, minRate = max(duration, shortRelinkDuration), max(minRate, pace.nearestLinkCount/pace.duration.Seconds())
	}
	return max(pace.linkCount/duration.Seconds(), minRate)
}

// hasPace reports whether v may start more work, which the caller then charges to v.pace.
func (o *Overlay) hasPace(v *view) bool {
	rate := o.computeLinkRate(v)
	readyAt := v.pace.UpdateRate(o.now, rate, 1+rate*paceInterval.Seconds()).Deadline()
	return readyAt <= o.now || o.isDue(readyAt.RoundUp(paceInterval))
}

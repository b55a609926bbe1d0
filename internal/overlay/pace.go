package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// Every relay gets a new epoch, or loses the same peers, at about the same time. Work that is not
// urgent is therefore spread out, by a token bucket that counts the datagrams it causes.
const (
	helloDatagrams  = 2 // one datagram, and about as much work to copy the sender's entries
	lookupDatagrams = 5
	dialDatagrams   = 2
	linkDatagrams   = 3
	slotDatagrams   = lookupDatagrams + dialDatagrams + linkDatagrams

	minPace            = 16                     // datagrams a second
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

// pacer limits the datagrams that a view's background work causes.
type pacer struct {
	ratelimit.Pacer
	plannedRate float64       // datagrams a second
	duration    time.Duration // in which plannedRate links all slots
	// maxNearestSlowdown still fits the announcements and the nearest slots into duration.
	maxNearestSlowdown float64
}

// computeRelinkDuration returns four fifths of the time until v is activated.
func (o *Overlay) computeRelinkDuration(v *view) time.Duration {
	if o.config.GetActivationTime == nil || !o.isUpcoming(v) {
		return minRelinkDuration
	}
	return min(max(o.config.GetActivationTime(o.now, v.epoch).Sub(o.now)*4/5, minRelinkDuration), maxRelinkDuration)
}

// setPace sets the rate at which announcing v and linking all of its slots takes duration.
// A link fills a slot at each end.
func (o *Overlay) setPace(v *view, duration time.Duration) {
	scanDatagrams := lookupDatagrams * min(v.far.estimateGap(1), maxScannedRanks)
	nearestDatagrams := helloDatagrams*o.peers.count + len(v.members)*(scanDatagrams+slotDatagrams)
	farDatagrams := len(v.members) * slotDatagrams * (len(o.limits.ListRingOffsets(len(v.members))) - 1)
	rate := max(float64(nearestDatagrams+farDatagrams)/duration.Seconds(), minPace)
	v.pace = pacer{
		plannedRate: rate, duration: duration,
		maxNearestSlowdown: rate * duration.Seconds() / float64(max(nearestDatagrams, 1)),
	}
}

func (o *Overlay) getPacer(v *view) *ratelimit.Pacer {
	rate := v.pace.plannedRate / o.computeSlowdown(v)
	return v.pace.UpdateRate(o.now, rate, max(rate*paceInterval.Seconds(), 1))
}

func (o *Overlay) hasPace(v *view) bool {
	readyAt := o.getPacer(v).Deadline()
	return readyAt <= o.now || o.isDue(readyAt.RoundUp(paceInterval))
}

// computeSlowdown returns the factor, at least 1, by which v's work is slower than planned.
func (o *Overlay) computeSlowdown(v *view) float64 {
	duration := max(o.getQueueDelay()*durationPerQueueDelay, v.pace.duration)
	if v.isBuilt {
		return duration.Seconds() / v.pace.duration.Seconds()
	}
	return min(max(duration, shortRelinkDuration).Seconds()/v.pace.duration.Seconds(), v.pace.maxNearestSlowdown)
}

// chargePace counts urgent work too, which so delays the rest, but only by a bounded debt.
func (o *Overlay) chargePace(v *view, datagramCount float64) {
	if v.isAnnounced {
		o.getPacer(v).Charge(datagramCount, minTaskWindow)
	}
}

// Package peerclock compares a relay's calendar clock with those of its peers.
//
// The offset warns the operator of a wrong clock, bounds a log's generation after a data loss, and keeps a history from expiring
// early. No deadline depends on it.
package peerclock

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// sampleCount lets a majority outvote wrong clocks even if a quarter of all relays have one.
	sampleCount = 21
	// tolerance is how far two clocks may differ and still agree, and the longest usable round trip.
	tolerance = 2 * time.Second
	// refreshInterval is the least time between two rounds of queries while no majority confirms the local clock.
	refreshInterval = time.Minute
	// renewalInterval is that time otherwise. It keeps a drift of 500 ppm, the most that NTP corrects, within tolerance.
	renewalInterval = time.Hour
)

// A query is the protocol byte alone. An answer adds the peer's time, in Unix microseconds.
const querySize, answerSize = 1, 9

// sample is a peer's clock, as the time that it showed at Instant 0.
type sample struct {
	endpoint netip.AddrPort // the shards of one relay share it, and count once
	origin   time.Time
}

// Clock is a state machine without I/O. It is not safe for concurrent use.
type Clock struct {
	links   link.Links
	local   clock.Wall
	queries map[link.Peer]clock.Instant // unanswered
	samples []sample                    // oldest first

	// consensus is the origin of the peers' clocks, or zero if they disagree.
	consensus    time.Time
	queriedAt    clock.Instant // 0 before the first query
	isRefreshDue bool
}

var _ link.Handler = (*Clock)(nil)

// New returns a Clock that measures local.
func New(links link.Links, local clock.Wall) *Clock {
	return &Clock{links: links, local: local, queries: map[link.Peer]clock.Instant{}}
}

// MeasureOffset returns how far the local clock is ahead of the peers', to the second. It is 0 within tolerance, and
// without the clear majority of findConsensus.
func (c *Clock) MeasureOffset(now clock.Instant) time.Duration {
	ahead := c.getLocalOrigin(now).Sub(c.consensus)
	if c.consensus.IsZero() || ahead.Abs() <= tolerance {
		return 0
	}
	c.isRefreshDue = c.isRefreshDue || now.Sub(c.queriedAt) >= refreshInterval // the peers' clocks may have stepped too
	return ahead.Round(time.Second)
}

// GetRange returns the earliest and the latest of the local clock and the peers' consensus. Without one, it covers every peer's clock.
func (c *Clock) GetRange(now clock.Instant) (earliest, latest time.Time) {
	local := c.local(now)
	earliest, latest = local, local
	include := func(date time.Time) {
		if date.Before(earliest) {
			earliest = date
		} else if date.After(latest) {
			latest = date
		}
	}
	include(local.Add(-c.MeasureOffset(now)))
	for index := 0; c.consensus.IsZero() && index < len(c.samples); index++ {
		include(c.samples[index].origin.Add(time.Duration(now)))
	}
	return earliest, latest
}

func (c *Clock) countAgreeing(origin time.Time) (count int) {
	for _, other := range c.samples {
		if isAgreeing(other.origin, origin) {
			count++
		}
	}
	return count
}

// Deadline returns when Advance is next needed.
func (c *Clock) Deadline() clock.Instant {
	switch {
	case c.isRefreshDue:
		return 0
	case c.queriedAt == 0:
		return clock.Never
	case c.consensus.IsZero():
		return c.queriedAt.Add(refreshInterval)
	}
	return c.queriedAt.Add(renewalInterval)
}

// Advance repeats the queries if that is due.
func (c *Clock) Advance(now clock.Instant) {
	if c.Deadline() <= now {
		c.queryPeers(now)
	}
}

func (c *Clock) queryPeers(now clock.Instant) {
	c.isRefreshDue, c.queriedAt = false, now
	clear(c.queries)
	for peer := range c.links.Peers() {
		if len(c.queries) == sampleCount {
			break
		}
		c.sendQuery(now, peer)
	}
}

func (c *Clock) sendQuery(now clock.Instant, peer link.Peer) {
	if info := c.links.Info(peer); info.Sibling || info.Silent {
		return
	}
	c.links.Send(now, peer, []byte{byte(link.ProtocolClock)}) // a query that is not sent is like one that is not answered
	c.queries[peer], c.queriedAt = now, now
}

// HandlePeerUp implements link.Handler.
func (c *Clock) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if len(c.samples)+len(c.queries) < sampleCount {
		c.sendQuery(now, peer)
	}
}

// HandlePeerSilent implements link.Handler.
func (c *Clock) HandlePeerSilent(clock.Instant, link.Peer, bool) {}

// HandlePeerDown implements link.Handler.
func (c *Clock) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	delete(c.queries, peer)
}

// HandleFrame implements link.Handler.
func (c *Clock) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	queriedAt, isQueried := c.queries[peer]
	switch {
	case len(frame) == querySize:
		c.links.Send(now, peer, binary.LittleEndian.AppendUint64([]byte{byte(link.ProtocolClock)}, uint64(c.local(now).UnixMicro())))
	case len(frame) == answerSize && isQueried:
		delete(c.queries, peer)
		if roundTrip := now.Sub(queriedAt); roundTrip <= tolerance {
			reading := time.UnixMicro(int64(binary.LittleEndian.Uint64(frame[querySize:])))
			c.addSample(sample{endpoint: c.links.Info(peer).Endpoint, origin: reading.Add(roundTrip/2 - time.Duration(now))})
			c.consensus = c.findConsensus(c.getLocalOrigin(now))
		}
	}
}

func (c *Clock) getLocalOrigin(now clock.Instant) time.Time {
	return c.local(now).Add(-time.Duration(now))
}

func (c *Clock) addSample(added sample) {
	c.samples = append(slices.DeleteFunc(c.samples, func(old sample) bool { return old.endpoint == added.endpoint }), added)
	c.samples = c.samples[max(0, len(c.samples)-sampleCount):]
}

// findConsensus returns the origin that at least two peers agree on, or zero. With the local clock if it agrees,
// they must be twice as many as any other group. Right clocks form one group, and wrong ones rarely any.
func (c *Clock) findConsensus(localOrigin time.Time) time.Time {
	var leader time.Time
	for _, candidate := range c.samples {
		if c.countVotes(candidate.origin, localOrigin) > c.countVotes(leader, localOrigin) {
			leader = candidate.origin
		}
	}
	voteCount := c.countVotes(leader, localOrigin)
	hasRival := slices.ContainsFunc(c.samples, func(rival sample) bool {
		return !isAgreeing(rival.origin, leader) && 2*c.countVotes(rival.origin, localOrigin) > voteCount
	})
	if c.countAgreeing(leader) < 2 || hasRival {
		return time.Time{}
	}
	return leader
}

func (c *Clock) countVotes(origin, localOrigin time.Time) int {
	if isAgreeing(origin, localOrigin) {
		return c.countAgreeing(origin) + 1
	}
	return c.countAgreeing(origin)
}

func isAgreeing(origin, other time.Time) bool { return origin.Sub(other).Abs() <= tolerance }

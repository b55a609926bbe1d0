// Package peerclock compares a relay's calendar clock with those of its peers.
//
// A deadline that outlives an account's move, or a reboot that no peer has measured (see boot.go), can only be carried by
// calendar time. It is therefore stored with the clock's offset from the peers', and converted by the
// offset of the process that takes it over. While its clock is right, a relay asks its peers only at a renewal (see renewal.go).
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
	// settleTimeout is how long a start waits for answers after the first query.
	settleTimeout = time.Second
	// refreshInterval is the least time between two rounds of queries while no majority confirms the local clock.
	refreshInterval = time.Minute
)

// A query is the protocol byte alone. An answer adds the peer's time, in Unix microseconds.
const querySize, answerSize = 1, 9

// sample is a peer's clock, as the time that it showed at Instant 0.
type sample struct {
	endpoint netip.AddrPort // the shards of one relay share it, and count once
	origin   time.Time
	takenAt  clock.Instant
	peer     link.Peer
	tag      clock.PeerTag
	isAbsent bool

	hasStepped bool // two consecutive samples of endpoint have disagreed
}

// Clock is a state machine without I/O. It is not safe for concurrent use.
type Clock struct {
	links     link.Links
	local     clock.Wall
	queries   map[link.Peer]clock.Instant // unanswered
	samples   []sample                    // oldest first
	reference sample                      // see step.go

	boot          clock.Boot     // see boot.go
	announcements []announcement // oldest first
	reports       []bootReport   // oldest first

	// consensus is the origin of the peers' clocks, or zero if they disagree.
	consensus    time.Time
	settleAt     clock.Instant // 0 before the first query, and Never once the clock is settled
	queriedAt    clock.Instant
	isRefreshDue bool

	renewedAt  clock.Instant // of the last renewal or the first query; see renewal.go
	isRenewing bool

	localOrigin time.Time // at the last observation; see local_step.go
	lastStep    localStep
}

var _ link.Handler = (*Clock)(nil)

// New returns a Clock that measures local.
func New(links link.Links, local clock.Wall) *Clock {
	return &Clock{links: links, local: local, queries: map[link.Peer]clock.Instant{}}
}

// MeasureOffset returns how far the local clock is ahead of the peers'. A wrong offset is worse than an
// unknown one, so it needs the clear majority of findConsensus.
func (c *Clock) MeasureOffset(now clock.Instant) clock.Offset {
	if c.consensus.IsZero() {
		return 0
	}
	ahead := c.local(now).Sub(c.consensus.Add(time.Duration(now)))
	if ahead.Abs() <= tolerance {
		return clock.NewOffset(0)
	}
	c.isRefreshDue = c.isRefreshDue || now.Sub(c.queriedAt) >= refreshInterval // the peers' clocks may have stepped too
	return clock.NewOffset(ahead)
}

// IsSettled reports whether the peers have confirmed the local clock, or have had time to refute it.
func (c *Clock) IsSettled() bool { return c.settleAt == clock.Never }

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
	case c.settleAt == 0:
		return clock.Never
	}
	return min(c.settleAt, c.getRetryTime(), c.getRenewalDeadline())
}

// getRetryTime returns when the queries are repeated because they have found no consensus.
func (c *Clock) getRetryTime() clock.Instant {
	if !c.IsSettled() || !c.consensus.IsZero() {
		return clock.Never
	}
	return c.queriedAt.Add(refreshInterval)
}

// Advance ends the wait for answers, and repeats the queries if that is due.
func (c *Clock) Advance(now clock.Instant) {
	if c.settleAt != 0 && c.settleAt <= now {
		c.settleAt = clock.Never
	}
	c.advanceRenewal(now)
	if c.isRefreshDue || now >= c.getRetryTime() {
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
	c.sendAnnouncement(now, peer)                             // first, so that the report precedes the answer
	c.links.Send(now, peer, []byte{byte(link.ProtocolClock)}) // a query that is not sent is like one that is not answered
	c.queries[peer], c.queriedAt = now, now
	if c.settleAt == 0 {
		c.settleAt, c.renewedAt = now.Add(settleTimeout), now
	}
}

// HandlePeerUp implements link.Handler.
func (c *Clock) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if len(c.samples)+len(c.queries) < sampleCount {
		c.sendQuery(now, peer)
	} else if info := c.links.Info(peer); !info.Sibling && slices.ContainsFunc(c.samples, func(old sample) bool { return old.endpoint == info.Endpoint }) {
		c.sendAnnouncement(now, peer) // it may have restarted
	}
}

// HandlePeerSilent implements link.Handler.
func (c *Clock) HandlePeerSilent(_ clock.Instant, peer link.Peer, isSilent bool) {
	c.setAbsent(peer, isSilent)
}

// HandlePeerDown implements link.Handler.
func (c *Clock) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	delete(c.queries, peer)
	c.setAbsent(peer, true)
}

// HandleFrame implements link.Handler.
func (c *Clock) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	queriedAt, isQueried := c.queries[peer]
	switch {
	case len(frame) == querySize:
		c.links.Send(now, peer, binary.LittleEndian.AppendUint64([]byte{byte(link.ProtocolClock)}, uint64(c.local(now).UnixMicro())))
	case len(frame) == announcementSize:
		c.handleAnnouncement(now, peer, frame)
	case isReport(frame) && isQueried && now.Sub(queriedAt) <= tolerance:
		c.handleReport(queriedAt, peer, frame)
	case len(frame) == answerSize && isQueried:
		delete(c.queries, peer)
		if roundTrip := now.Sub(queriedAt); roundTrip <= tolerance {
			reading := time.UnixMicro(int64(binary.LittleEndian.Uint64(frame[querySize:])))
			endpoint := c.links.Info(peer).Endpoint
			c.addSample(sample{endpoint: endpoint, origin: reading.Add(roundTrip/2 - time.Duration(now)), takenAt: now, peer: peer, tag: computeTag(endpoint)})
			c.updateConsensus(now)
			if c.MeasureOffset(now) == clock.NewOffset(0) {
				c.settleAt = clock.Never
			}
		}
		if c.isRenewing && len(c.queries) == 0 {
			c.finishRenewal(now)
		}
	}
}

func (c *Clock) getLocalOrigin(now clock.Instant) time.Time {
	return c.local(now).Add(-time.Duration(now))
}

func (c *Clock) updateConsensus(now clock.Instant) {
	c.ObserveLocalClock(now)
	c.consensus = c.findConsensus(c.getLocalOrigin(now))
	if !c.isRenewing && c.isConsensusDisputed(now) {
		c.consensus = time.Time{}
	}
	c.chooseReference()
}

func (c *Clock) addSample(added sample) {
	added.hasStepped = slices.ContainsFunc(c.samples, func(old sample) bool {
		return old.endpoint == added.endpoint && (old.hasStepped || !isAgreeing(old.origin, added.origin))
	})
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

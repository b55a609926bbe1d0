package group

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A group has one monotonic clock, which outlasts its leaders as a machine's outlasts its processes. An engine stores
// the expiries of messages on it, so the next leader knows their remaining times however late it got the records.
//
// A follower reads the leader's clock by a round trip, and a member without a clock reads anyone's. A member that is
// elected without one starts another, under a new ID. Expiries on the earlier clock are then as unknown as after a reboot.
const (
	clockQueryInterval = 10 * time.Second
	// maxClockRoundTrip is twice the error that one reading can have. Failure notices have a margin of 5 s.
	maxClockRoundTrip = leaderTimeout
)

// groupClock relates the group's clock to the member's instants.
type groupClock struct {
	clock.Boot
	source MemberID // of the latest reading
	readAt clock.Instant

	query     uint64 // identifies the latest query, also among those of earlier processes
	queriedAt clock.Instant
}

// clockMessage is a query or, if it has a reading, the answer to one.
type clockMessage struct {
	query   uint64
	reading clock.BootTime
}

// GetClock returns the group's clock. It is the zero value until the member has read it or been elected.
func (m *Member) GetClock() clock.Boot { return m.clock.Boot }

// tickClock starts the clock, or asks for a reading if one is due.
func (m *Member) tickClock(now clock.Instant) {
	c, leader := &m.clock, m.GetLeader(now)
	var sources []MemberID
	switch {
	case leader == m.config.ID || m.state == StateRemoved:
	case leader != 0 && (leader != c.source || !isRecent(now, c.readAt, clockQueryInterval)):
		sources = []MemberID{leader}
	case c.ID == 0:
		sources = subtractIDs(m.storage.newest.ListMembers(), []MemberID{m.config.ID})
	}
	if len(sources) > 0 && !isRecent(now, c.queriedAt, maxClockRoundTrip) {
		c.query, c.queriedAt = m.config.Random.Uint64(), now
	}
	for _, id := range sources { // a repetition keeps queriedAt, so it can only overstate the round trip
		m.sendFrame(now, id, frame{clock: &clockMessage{query: c.query}})
	}
}

// ensureClock runs when the member is elected.
func (m *Member) ensureClock(now clock.Instant) {
	if m.clock.ID == 0 {
		m.clock.Boot = clock.Boot{ID: uint32(m.config.Random.Uint64()) | 1, StartedAt: now, IsShared: true}
	}
}

func (m *Member) handleClockMessage(now clock.Instant, sender MemberID, received *clockMessage) {
	switch c := &m.clock; {
	case received.reading.BootID == 0 && c.ID != 0:
		m.sendFrame(now, sender, frame{clock: &clockMessage{received.query, c.ConvertToBootTime(now)}})
	case received.reading.BootID == 0 || received.query != c.query || !isRecent(now, c.queriedAt, maxClockRoundTrip):
	case c.ID == 0 || sender == m.GetLeader(now):
		elapsed := time.Duration(received.reading.Milliseconds)*time.Millisecond + now.Sub(c.queriedAt)/2
		*c = groupClock{Boot: clock.Boot{ID: received.reading.BootID, StartedAt: now.Add(-elapsed), IsShared: true}, source: sender, readAt: now}
	}
}

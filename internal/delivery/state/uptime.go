package state

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// TickInterval is the least uptime between two records of record.KindTick. Retention and attempts are measured in
// uptime, because a wrong calendar clock must not end them early, and ticks carry it across restarts: a record that
// n ticks follow is at least n-1 intervals old.
const TickInterval = time.Minute

// replayInstant is the time of every record that is applied while the clock is stopped. It is one interval after the
// stopped clock's reading of 0, because the first tick after a record proves no age.
const replayInstant = clock.Instant(TickInterval)

// uptime selects the one source of ages: the log's ticks until StartClock, and the caller's clock from then on. If both
// counted, as they would during the hours of a follower's replay, idempotency keys would expire in half their time, and
// a repeated send would be delivered twice.
type uptime struct {
	isRunning bool
	tickCount uint32 // of those applied while it was stopped
}

// readClock returns the instant that pairs and history take for now.
func (u *uptime) readClock(now clock.Instant) clock.Instant {
	if u.isRunning {
		return now
	}
	return replayInstant
}

// GetReplayTime returns the instant to pass to Pairs and History until StartClock.
func (s *State) GetReplayTime() clock.Instant { return replayInstant.Add(-TickInterval) }

func (s *State) applyTick() {
	if s.uptime.isRunning {
		return
	}
	s.uptime.tickCount++
	s.addAge(TickInterval)
	for hasExpired := true; hasExpired; {
		hasExpired = s.history.ExpireOldest(s.GetReplayTime())
	}
}

func (s *State) addAge(age time.Duration) {
	s.pairs.AddAge(age)
	s.history.resident.AddAge(age)
	for table := range s.archive.tables {
		s.archive.tables[table].AddAge(age)
	}
}

// StartClock ends the replay. At now, everything has the age that the ticks prove, however long the replay took.
func (s *State) StartClock(now clock.Instant) {
	s.uptime.isRunning = true
	s.addAge(s.GetReplayTime().Sub(now))
}

// GetMinAge returns the uptime that the replayed ticks prove since the latest record of a pending message, or since the
// failure of a failed one, or since a later outcome of another delivery of that.
func (s *State) GetMinAge(stored *Message) time.Duration {
	tickCount := stored.tickCount
	if stored.shared != nil && !stored.IsPending() {
		tickCount = max(tickCount, stored.shared.tickCount)
	}
	return time.Duration(max(0, int64(s.uptime.tickCount)-int64(tickCount)-1)) * TickInterval
}

// getLiveInstant returns now, or -clock.Never while the clock is stopped.
func (u *uptime) getLiveInstant(now clock.Instant) clock.Instant {
	if u.isRunning {
		return now
	}
	return -clock.Never
}

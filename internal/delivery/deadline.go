package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// A pending message expires on the monotonic clock. Its record has the deadline on the calendar clock,
// and that clock's offset from the peers'. This file converts between them at a restart and a move.

// HasStoredDeadlines reports, before Recover, whether the replayed records include a pending message.
func (r *replayer) HasStoredDeadlines() bool { return len(r.outbox.messages) > r.outbox.failedCount }

// restoreExpiry sets the expiry of a stored message. If the calendar clock is now before the time of
// saving, the age of the message is unknown, and only failing it at once certainly meets the deadline.
func (e *environment) restoreExpiry(now clock.Instant, stored *outgoing) {
	offset := e.measureClockOffset(now)
	stored.deadline, stored.clockOffset = stored.deadline+offset.Sub(stored.clockOffset).Microseconds(), offset
	if stored.isOverdue {
		stored.expiresAt = e.computeRetryExpiry(now, stored)
		return
	}
	remaining := time.UnixMicro(stored.deadline).Sub(e.wall(now))
	// The margin covers the error of two offsets.
	if remaining < 0 || remaining > e.limits.MessageTimeout.Duration+e.limits.getNoticeMargin() {
		remaining = 0
	}
	stored.expiresAt = now.Add(max(0, min(remaining, e.limits.MessageTimeout.Duration)-e.limits.getNoticeMargin()))
}

// restateDeadline returns the deadline of an exported message on the calendar clock as it is now, which
// may have stepped since the message was saved.
func (e *environment) restateDeadline(now clock.Instant, exported *outgoing) (deadline int64, offset clock.Offset) {
	const tolerance = time.Second
	if !exported.isPending() || exported.isOverdue || exported.expiresAt == 0 {
		return exported.deadline, exported.clockOffset
	}
	restated := e.wall(now).Add(exported.expiresAt.Sub(now) + e.limits.getNoticeMargin())
	if restated.Sub(time.UnixMicro(exported.deadline)).Abs() < tolerance {
		return exported.deadline, e.measureClockOffset(now)
	}
	return restated.UnixMicro(), e.measureClockOffset(now)
}

// adoptDeadline converts the deadline of an imported message from a clock that read writtenAt during the
// export. Without both offsets, it still leaves the message no more time than it had then.
func (e *environment) adoptDeadline(now clock.Instant, imported *record.Event, writtenAt int64) {
	offset, wall := e.measureClockOffset(now), e.wall(now).UnixMicro()
	shift := offset.Sub(imported.ClockOffset).Microseconds()
	if writtenAt != 0 {
		shift = min(shift, wall-writtenAt)
	}
	imported.Deadline, imported.ClockOffset = min(imported.Deadline+shift, wall+e.limits.MessageTimeout.Microseconds()), offset
}

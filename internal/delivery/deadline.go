package delivery

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A pending message expires on the monotonic clock. Its record has that time, which holds until the machine
// reboots, and longer if peers keep running. For other reboots and a move it also has the deadline on the
// calendar clock, and that clock's offset from the peers'. This file converts between them.

// maxConversionError bounds the error of two known offsets, each of which is measured to 2 s and rounded.
const maxConversionError = 5 * time.Second

// SetBoot lets deadlines outlast a restart, whatever the calendar clock does. It must precede ReplayRecords.
func (e *Engine) SetBoot(boot clock.Boot) { e.boot = boot }

// SetFormerOffsetSource lets an import convert deadlines across a common step of the calendar clocks. measureOffset returns
// the offset from the peers' clocks as they were before steppedAt, or an unknown one.
func (e *Engine) SetFormerOffsetSource(measureOffset func(clock.Instant) (offset clock.Offset, steppedAt clock.Instant)) {
	e.measureFormerOffset = measureOffset
}

// HasStoredDeadlines reports, before Recover, whether the replayed records include a pending message.
func (r *replayer) HasStoredDeadlines() bool { return r.outbox.messages.Len() > r.outbox.failedCount }

// restoreExpiry sets the expiry of a stored message. If it is from another boot, and the calendar clock is not
// within the message's lifetime, only failing it at once certainly meets the deadline.
func (e *environment) restoreExpiry(now clock.Instant, stored *outgoing) {
	e.restoreRetryEnd(now, stored)
	if stored.isOverdue {
		stored.expiresAt = e.computeRetryExpiry(now, stored)
		stored.deadline, stored.clockOffset = e.restateDeadline(now, stored)
		return
	}
	if e.hasBootExpiry(now, stored) {
		stored.expiresAt = min(stored.expiresAt, e.computeConfirmedExpiry(now, stored))
		stored.deadline, stored.clockOffset = e.restateDeadline(now, stored)
		stored.expiresAt = min(max(stored.expiresAt, now), now.Add(e.limits.getLifetime()))
		return
	}
	offset, storedOffset := e.measureClockOffset(now), stored.clockOffset
	stored.deadline, stored.clockOffset = stored.deadline+offset.Sub(storedOffset).Microseconds(), cmp.Or(offset, storedOffset)
	remaining := time.UnixMicro(stored.deadline).Sub(e.wall(now))
	if !e.isWithinLifetime(remaining) {
		remaining = 0
	} else if !offset.IsKnown() || !storedOffset.IsKnown() {
		remaining = e.boundRemainingTime(now, remaining, storedOffset)
	}
	remaining = e.applyStoredBound(stored, remaining)
	stored.expiresAt = now.Add(max(0, min(remaining, e.limits.MessageTimeout.Duration)-e.limits.getNoticeMargin()))
}

// applyStoredBound limits remaining to what stored had at the last reading of its boot. More than that shows that the
// calendar clocks have gone back together, so the length of the outage is unknown.
func (e *environment) applyStoredBound(stored *outgoing, remaining time.Duration) time.Duration {
	if stored.maxLifetimeMilliseconds == 0 {
		return remaining
	}
	bound := time.Duration(stored.maxLifetimeMilliseconds)*time.Millisecond + e.limits.getNoticeMargin()
	if remaining > bound+e.limits.getNoticeMargin() { // the margin covers the error of two offsets
		return min(bound, e.getGracePeriod())
	}
	return min(remaining, bound)
}

// appendShutdownClock records the uptime that the pending messages have waited, which no reboot can then undo. It
// returns the end of that record, or 0.
func (o *outbox) appendShutdownClock(now clock.Instant) store.Position {
	messages := o.listMessages(func(stored *outgoing) bool { return stored.isPending() && !stored.isOverdue })
	if len(messages) == 0 || !o.log.HasRoom() {
		return 0
	}
	o.appendClock(now, messages)
	return o.events.commits.urgentEnd
}

// isWithinLifetime reports whether a pending message can have remaining. The margin covers the error of two offsets.
func (e *environment) isWithinLifetime(remaining time.Duration) bool {
	return remaining >= 0 && remaining <= e.limits.MessageTimeout.Duration+e.limits.getNoticeMargin()
}

// restoreRetryEnd must precede any conversion of the deadline of stored.
func (e *environment) restoreRetryEnd(now clock.Instant, stored *outgoing) {
	switch {
	case !stored.HasAutoRetry || stored.retriesEndAt != 0:
	case e.hasBootExpiry(now, stored):
		stored.retriesEndAt = max(now, stored.expiresAt.Add(e.limits.AutoRetryPeriod.Duration))
	default:
		e.computeRetryExpiry(now, stored)
	}
}

// hasBootExpiry reports whether the expiry of stored is on this boot's clock. A remaining time above
// message_timeout means that it was lowered, or that a container's clock began anew.
func (e *environment) hasBootExpiry(now clock.Instant, stored *outgoing) bool {
	return stored.expiresAt != 0 && stored.expiresAt.Sub(now) <= e.limits.MessageTimeout.Duration
}

// boundRemainingTime shortens remaining, which the calendar clock shows, by as much as that clock has gone back since it had storedOffset.
func (e *environment) boundRemainingTime(now clock.Instant, remaining time.Duration, storedOffset clock.Offset) time.Duration {
	if storedOffset == 0 { // an earlier version has saved it
		return remaining
	}
	if step, isMeasured := e.measureClockStep(now, storedOffset); isMeasured && remaining+step > 0 {
		return min(remaining, remaining+step)
	}
	return min(remaining, e.getGracePeriod())
}

// getGracePeriod returns the remaining time of a message whose deadline may have passed. If it has not, the notice
// is still within 5 minutes, with the default timeout.
func (e *environment) getGracePeriod() time.Duration { return 5 * e.limits.getNoticeMargin() }

// convertEarlierExpiries makes a reboot that the peers have measured equal to a restart.
func (o *outbox) convertEarlierExpiries(now clock.Instant) {
	for _, stored := range o.listUnconvertedMessages() {
		stored.expiresAt = o.computeMeasuredExpiry(now, stored)
	}
}

// computeMeasuredExpiry returns the expiry of stored by the peers' reports of its boot, or 0. An unconfirmed report
// yields to two known offsets. A deadline that seems to have passed is left to the calendar clocks too: either the
// peers are wrong, or the deadline was the notice.
func (e *environment) computeMeasuredExpiry(now clock.Instant, stored *outgoing) clock.Instant {
	if e.findEarlierBoot == nil {
		return 0
	}
	boot, isConfirmed := e.findEarlierBoot(stored.storedExpiry.BootID)
	if !isConfirmed && stored.clockOffset.IsKnown() && e.measureClockOffset(now).IsKnown() {
		return 0
	}
	if expiresAt := boot.ConvertToInstant(stored.storedExpiry); e.isWithinLifetime(expiresAt.Sub(now) + e.limits.getNoticeMargin()) {
		return expiresAt
	}
	return 0
}

// listMeasuredBoots returns the boots of messages that the peers have reported.
func (e *environment) listMeasuredBoots(now clock.Instant, messages []*outgoing) (boots []record.EarlierBoot) {
	isListed := map[uint32]bool{}
	for _, stored := range messages {
		if id := stored.storedExpiry.BootID; !isListed[id] && e.findEarlierBoot != nil {
			isListed[id] = true
			if boot, isConfirmed := e.findEarlierBoot(id); boot.ID != 0 {
				boots = append(boots, record.EarlierBoot{Uptime: boot.ConvertToBootTime(now), IsConfirmed: isConfirmed})
			}
		}
	}
	return boots
}

// listUnconvertedMessages returns the pending messages whose expiry is of another boot.
func (o *outbox) listUnconvertedMessages() []*outgoing {
	return o.listMessages(func(stored *outgoing) bool { return stored.isPending() && !stored.isOverdue && stored.expiresAt == 0 })
}

// appendClock records what restoreExpiry has measured for messages, so that later starts convert
// them alike. It is one record for any number of them, because the disk may be full.
func (o *outbox) appendClock(now clock.Instant, messages []*outgoing) {
	if o.boot.ID == 0 || len(messages) == 0 {
		return
	}
	reading := &record.Clock{BootTime: o.boot.ConvertToBootTime(now), UnixMicro: o.wall(now).UnixMicro(), Offset: o.measureClockOffset(now)}
	reading.Boots = o.listMeasuredBoots(now, messages)
	isMeasured := map[clock.Offset]bool{0: true}
	for _, stored := range messages {
		if isMeasured[stored.clockOffset] || len(reading.Steps) == record.MaxClockSteps {
			continue
		}
		isMeasured[stored.clockOffset] = true
		if ahead, found := o.measureClockStep(now, stored.clockOffset); found {
			reading.Steps = append(reading.Steps, record.ClockStep{StoredOffset: stored.clockOffset, Ahead: ahead})
		}
	}
	o.events.appendRecord(now, &record.Record{Kind: record.KindClock, Clock: reading}, true)
	// No conversation resumes these, and compaction must copy them with their expiry.
	o.applyClock(reading, slices.DeleteFunc(messages, func(stored *outgoing) bool { return stored.sender.home.Phase == record.PhaseActive }))
}

// applyClock gives messages the expiry that they had at reading, on the clock of its boot. If that is an earlier one,
// a later reading or the peers' reports convert it again.
func (e *environment) applyClock(reading *record.Clock, messages []*outgoing) {
	recordedBoot := clock.Boot{ID: reading.BootTime.BootID}
	readAt := recordedBoot.ConvertToInstant(reading.BootTime)
	recorded := environment{
		limits:             e.limits,
		wall:               func(clock.Instant) time.Time { return time.UnixMicro(reading.UnixMicro) },
		measureClockOffset: func(clock.Instant) clock.Offset { return reading.Offset },
		measureClockStep:   func(_ clock.Instant, stored clock.Offset) (time.Duration, bool) { return reading.FindStep(stored) },
		findEarlierBoot:    reading.FindEarlierBoot,
	}
	for _, stored := range messages {
		if stored.storedExpiry.BootID != recordedBoot.ID {
			converted := *stored
			if converted.expiresAt = recorded.computeMeasuredExpiry(readAt, stored); converted.expiresAt == 0 {
				if recorded.restoreExpiry(readAt, &converted); converted.expiresAt <= readAt {
					continue
				}
			}
			stored.storedExpiry = recordedBoot.ConvertToBootTime(converted.expiresAt)
			stored.expiresAt = e.boot.ConvertToInstant(stored.storedExpiry)
		}
		lifetime := recordedBoot.ConvertToInstant(stored.storedExpiry).Sub(readAt)
		stored.maxLifetimeMilliseconds = uint32(min(max(lifetime.Milliseconds(), 1), math.MaxUint32))
	}
}

// computeConfirmedExpiry returns the expiry by the peers' clocks, because a virtual machine's own clocks stop while it
// is saved. It returns clock.Never if no peer has answered, or if that deadline has passed: then either the peers are
// wrong, or the relay was down and the deadline was the notice.
func (e *environment) computeConfirmedExpiry(now clock.Instant, stored *outgoing) clock.Instant {
	offset := e.measureClockOffset(now)
	remaining := time.UnixMicro(stored.deadline).Add(offset.Sub(stored.clockOffset)).Sub(e.wall(now))
	if !offset.IsKnown() || !stored.clockOffset.IsKnown() {
		step, isMeasured := e.measureClockStep(now, stored.clockOffset)
		if !isMeasured {
			return clock.Never
		}
		remaining += max(0, step) // time counts only if it has passed on both this clock and the peer's
	}
	if remaining <= 0 {
		return clock.Never
	}
	return now.Add(max(0, min(remaining, e.limits.MessageTimeout.Duration)-e.limits.getNoticeMargin()))
}

// restateDeadline returns the deadline of an exported or restored message on the calendar clock as it is now, which
// may have stepped since the message was saved.
func (e *environment) restateDeadline(now clock.Instant, exported *outgoing) (deadline int64, offset clock.Offset) {
	expiresAt, lead, tolerance := exported.expiresAt, e.limits.getNoticeMargin(), time.Second
	if exported.isOverdue {
		expiresAt, lead, tolerance = exported.retriesEndAt, -e.limits.AutoRetryPeriod.Duration, e.limits.MessageTimeout.Duration
	}
	if !exported.isPending() || expiresAt == 0 {
		return exported.deadline, exported.clockOffset
	}
	restated := e.wall(now).Add(expiresAt.Sub(now) + lead)
	if restated.Sub(time.UnixMicro(exported.deadline)).Abs() < tolerance {
		return exported.deadline, e.measureClockOffset(now)
	}
	return restated.UnixMicro(), e.measureClockOffset(now)
}

// adoptDeadline converts the deadline of an imported message from a clock that read writtenAt during the export.
func (m *mover) adoptDeadline(now clock.Instant, imported *record.Event, writtenAt int64) {
	offset, wall := m.measureClockOffset(now), m.wall(now)
	remaining := m.limits.MessageTimeout.Duration // at the export, which pieces of version 1 do not date
	if writtenAt != 0 {
		remaining = min(remaining, time.UnixMicro(imported.Deadline).Sub(time.UnixMicro(writtenAt)))
	}
	uncorrected := time.UnixMicro(imported.Deadline).Sub(wall)
	corrected := time.UnixMicro(imported.Deadline).Add(offset.Duration() - imported.ClockOffset.Duration()).Sub(wall)
	if offset.IsKnown() && imported.ClockOffset.IsKnown() {
		chosen := m.chooseImportOffset(now, imported, writtenAt, offset)
		remaining = min(remaining, corrected+chosen.Sub(offset))
		// An import cannot precede its export. If it seems to, the peers' clocks have gone back, so the time in transit is unknown.
		if writtenAt != 0 && time.UnixMicro(writtenAt).Add(chosen.Sub(imported.ClockOffset)).Sub(wall) > maxConversionError {
			remaining = min(remaining, m.getGracePeriod())
		}
	} else if remaining > 0 { // otherwise only the end of automatic retries depends on it, which may be late
		remaining = min(remaining, m.chooseRemainingTime(uncorrected, corrected))
		if uncorrected > 0 && offset != 0 { // a new shard may have no peer yet
			remaining = min(remaining, m.boundRemainingTime(now, uncorrected, imported.ClockOffset))
		}
	}
	imported.SetDeadlines(wall.Add(remaining).UnixMicro(), imported.GetAnnouncedDeadline())
	imported.ClockOffset = offset
	if imported.BootExpiry = (clock.BootTime{}); remaining > m.limits.getNoticeMargin() {
		imported.BootExpiry = m.boot.ConvertToBootTime(now.Add(remaining - m.limits.getNoticeMargin()))
	}
}

// chooseImportOffset returns current, or the offset from before a common step of the clocks if the export may precede that step.
// Like chooseRemainingTime, it prefers the earlier deadline that has not passed.
func (m *mover) chooseImportOffset(now clock.Instant, imported *record.Event, writtenAt int64, current clock.Offset) clock.Offset {
	if m.measureFormerOffset == nil || writtenAt == 0 {
		return current
	}
	computeTimeUntil := func(unixMicro int64, offset clock.Offset) time.Duration {
		return time.UnixMicro(unixMicro).Add(offset.Sub(imported.ClockOffset)).Sub(m.wall(now))
	}
	former, steppedAt := m.measureFormerOffset(now)
	if !former.IsKnown() || computeTimeUntil(writtenAt, former) > steppedAt.Sub(now)+maxConversionError {
		return current
	}
	if remaining := computeTimeUntil(imported.Deadline, former); remaining == m.chooseRemainingTime(remaining, computeTimeUntil(imported.Deadline, current)) {
		return former
	}
	return current
}

// chooseRemainingTime decides between two readings of an unconfirmed clock. The earlier deadline keeps the notice
// in time. One that has passed is no reason to fail at once: if it is right, the account had no home then, and the
// deadline was the notice. So the message gets the grace period.
func (e *environment) chooseRemainingTime(first, second time.Duration) time.Duration {
	switch {
	case min(first, second) > 0:
		return min(first, second)
	case max(first, second) > 0:
		return max(first, second)
	}
	return e.getGracePeriod()
}

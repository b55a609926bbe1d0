package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// A pending message has two timers on the monotonic clock, because no clock measures a reboot or a move reliably:
//
//   - the failure notice (outgoing.ExpiresAt) may be early, but is never late;
//   - the end of its attempts (outgoing.attemptsEndAt) may be late, but is never early.
//
// Between them the message is overdue: see overdue.go. Without auto-retry they coincide while the time to its expiry is
// known exactly. Whoever takes a stored message over derives expiryBounds from what it can prove, and passes them to
// setTimers. The calendar clock only ever advances the notice, and no peer's clock is used. See journal/two-timers.md.

// unknownAgeMargins times the notice margin is the time from a start or import to the notice of a message of unknown
// age: 20 s by default. A relay that is up at the deadline has started within 270 s of the send, so the notice is
// visible within 295 s.
const unknownAgeMargins = 4

// expiryBounds encloses the time from now to a message's true expiry, which is the notice margin before its deadline.
// The bounds are negative if that has passed.
type expiryBounds struct{ atLeast, atMost time.Duration }

// setTimers starts both timers of pending. Bounds that differ by no more than the clocks' rounding count as exact, so
// that a final notice does not follow a provisional one at once. The notice margin covers that difference.
func (o *outbox) setTimers(now clock.Instant, pending *outgoing, bounds expiryBounds) {
	if bounds.atMost-bounds.atLeast <= o.Limits.GetNoticeMargin()/5 {
		bounds.atLeast = bounds.atMost
	}
	pending.expiresAt = now.Add(max(0, bounds.atLeast))
	pending.attemptsEndAt = now.Add(max(0, bounds.atMost+o.GetRetryPeriod(pending.HasAutoRetry())))
	if pending.IsOverdue() {
		pending.expiresAt = pending.attemptsEndAt
	}
}

// restoreTimers starts the timers of a replayed or imported message, whose record is at least minRecordAge old.
func (o *outbox) restoreTimers(now clock.Instant, pending *outgoing, minRecordAge time.Duration) {
	stored, margin, lifetime := pending.LatestRecord(), o.Limits.GetNoticeMargin(), o.Limits.GetLifetime()
	bounds := expiryBounds{atLeast: unknownAgeMargins * margin, atMost: lifetime - minRecordAge}
	if stored.RemainingTime != 0 {
		bounds.atMost = min(lifetime, stored.RemainingTime-o.GetRetryPeriod(pending.HasAutoRetry())) - minRecordAge
	}
	// More than lifetime means that message_timeout was lowered, or that a container's clock began anew.
	bootExpiry := o.Boot.ConvertToInstant(stored.BootExpiry) // 0 unless the record is of this boot
	exact := bootExpiry.Sub(now)
	isExact := bootExpiry != 0 && exact <= lifetime+margin
	if isExact {
		bounds = expiryBounds{atLeast: exact, atMost: exact}
	}
	// One machine's monotonic clock can have missed time: it stops while a virtual machine is saved. A shared one runs on,
	// and the deadline may then be from another machine's calendar.
	if !isExact || !o.Boot.IsShared {
		byCalendar := time.UnixMicro(pending.deadline).Add(-margin).Sub(o.Wall(now))
		bounds.atLeast = min(bounds.atLeast, bounds.atMost, max(0, byCalendar))
	}
	o.setTimers(now, pending, bounds)
	if pending.IsOverdue() {
		pending.deadline = o.restateDeadline(now, pending)
	}
}

// storeTimers states in the record of pending how long its attempts last at most.
func storeTimers(now clock.Instant, pending *outgoing, event *record.Event) {
	event.RemainingTime = max(time.Millisecond, pending.attemptsEndAt.Sub(now))
}

// getLatestExpiry returns the upper bound of the expiry of pending.
func (o *outbox) getLatestExpiry(pending *outgoing) clock.Instant {
	return pending.attemptsEndAt.Add(-o.GetRetryPeriod(pending.HasAutoRetry()))
}

// restateDeadline returns the deadline from which the retry period of an overdue message counts, on the calendar clock
// as it is now. It differs from the stored one after a step of that clock, a reboot or a move.
func (o *outbox) restateDeadline(now clock.Instant, overdue *outgoing) (unixMicro int64) {
	restated := o.Wall(now).Add(o.getLatestExpiry(overdue).Sub(now) + o.Limits.GetNoticeMargin())
	if restated.Sub(time.UnixMicro(overdue.deadline)).Abs() < time.Second {
		return overdue.deadline
	}
	return restated.UnixMicro()
}

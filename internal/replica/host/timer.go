package host

import (
	"mosaiccommons.example/hypermesh/internal/clock"
)

// Timer says when the owner's control path runs next. That path derives every action from the current state, and
// registers again each deadline that it still waits for, so one timer serves all. The zero value is due.
type Timer struct{ dueAt clock.Instant }

// GetDeadline returns the earliest deadline that was registered since ResetDeadline.
func (t *Timer) GetDeadline() clock.Instant { return t.dueAt }

// ResetDeadline precedes each run of the control path.
func (t *Timer) ResetDeadline() { t.dueAt = clock.Never }

// RequestRun follows an event that can change the outcome of the control path.
func (t *Timer) RequestRun() { t.dueAt = 0 }

// ScheduleRun has the control path run at deadline, or earlier.
func (t *Timer) ScheduleRun(deadline clock.Instant) { t.dueAt = min(t.dueAt, deadline) }

// PollDeadline reports whether deadline has passed, and otherwise schedules a run for then.
func (t *Timer) PollDeadline(now, deadline clock.Instant) bool {
	if now < deadline {
		t.ScheduleRun(deadline)
	}
	return now >= deadline
}

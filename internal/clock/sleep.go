package clock

import (
	"context"
	"time"
)

// Sleep waits for duration, and reports whether ctx is still active. It is for drivers and tools;
// a state machine returns a deadline instead.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}

// GetTickDelay returns the time until the calendar's next multiple of interval. Periodic tasks that use it share their wake-ups.
func GetTickDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// SleepUntilTick is Sleep for GetTickDelay.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetTickDelay(interval))
}

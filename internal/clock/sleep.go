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

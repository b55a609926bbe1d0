package forward

import "testing"

func TestAttemptSetKeepsRecentAttempts(t *testing.T) {
	const attemptCount, recentCount = 100_000, 2000
	set := new(attemptSet)
	for attempt := range uint64(attemptCount) {
		if !set.add(attempt) {
			t.Fatalf("attempt %d is reported as repeated, expected new", attempt)
		}
	}
	for attempt := uint64(attemptCount - recentCount); attempt < attemptCount; attempt++ {
		if set.add(attempt) {
			t.Fatalf("attempt %d of %d is reported as new, expected repeated", attempt, attemptCount)
		}
	}
}

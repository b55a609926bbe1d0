package rawio

import (
	"testing"
	"time"
)

func TestTimerExpiresOnceForTheLatestReset(t *testing.T) {
	expirations := make(chan time.Time, 8)
	timer, err := NewTimer(func() bool {
		expirations <- time.Now()
		return false
	})
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Second, 0, 5 * time.Millisecond} {
		timer.Reset(time.Hour)
		started := time.Now()
		timer.Reset(delay)
		if elapsed := (<-expirations).Sub(started); elapsed < max(delay, 0) {
			t.Errorf("timer expired after %v, expected at least %v", elapsed, delay)
		}
	}
}

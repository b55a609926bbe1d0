package ratelimit

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestBucketAllowsBurstThenRate(t *testing.T) {
	bucket, start := NewBucket(7, 3), clock.Instant(time.Hour)
	takenCount := 0
	for now := start; now.Sub(start) < 10*time.Second+time.Millisecond; now = max(now, bucket.ReadyAt(1)) {
		if !bucket.Take(now, 1) {
			t.Fatalf("Take failed at ReadyAt after %d tokens", takenCount)
		}
		if takenCount++; takenCount >= 3 && bucket.Take(now, 1) {
			t.Fatal("Take succeeded on an empty bucket")
		}
	}
	if takenCount != 3+70 {
		t.Errorf("took %d tokens in 10 s, expected 73", takenCount)
	}
}

package counter

import (
	"testing"
	"time"
)

func TestBucketsIncludeTheirUpperBound(t *testing.T) {
	for duration, expectedIndex := range map[time.Duration]int{
		0: 0, 250 * time.Microsecond: 0, 250*time.Microsecond + 1: 1, time.Millisecond: 2, 400 * time.Millisecond: 11, 5 * time.Minute: 21,
	} {
		var histogram Histogram
		histogram.Observe(duration)
		if histogram.Buckets[expectedIndex] != 1 || duration > GetBucketBound(expectedIndex) {
			t.Errorf("%v: buckets are %v, expected index %d", duration, histogram.Buckets, expectedIndex)
		}
	}
}

func TestMergeKeepsDurationsBeyondTheLastBucket(t *testing.T) {
	var set Set
	set.RegisterHistogram("first").Observe(time.Hour)
	set.RegisterHistogram("second").Observe(time.Microsecond)
	var merged Histogram
	for histogram := range set.Histograms() {
		merged.Merge(&histogram)
	}
	if expected := (Histogram{Buckets: [BucketCount]uint64{1}, Count: 2, Sum: time.Hour + time.Microsecond}); merged != expected {
		t.Errorf("merged = %+v, expected %+v", merged, expected)
	}
}

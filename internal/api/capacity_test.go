package api

import (
	"math"
	"testing"
)

func TestCapacityLeavesDescriptorsAndMemoryToTheRelay(t *testing.T) {
	for _, testCase := range []struct {
		limits                                       processLimits
		reservedCount, maxConnections, expectedCount int
	}{
		{processLimits{1024, 1 << 30}, 500, 0, 460},
		{processLimits{1024, 1 << 30}, 500, 4096, 460},
		{processLimits{256, 1 << 30}, 500, 0, 24},
		{processLimits{20000, 64 << 30}, 1500, 0, 18436},
		{processLimits{524288, 1 << 30}, 500, 0, 5461},
		{processLimits{524288, 1 << 30}, 500, 10000, 10000},
		{processLimits{math.MaxUint64, 64 << 30}, 500, 0, 349525},
	} {
		if capacity := computeCapacity(testCase.limits, testCase.reservedCount, testCase.maxConnections); capacity.pinned != testCase.expectedCount {
			t.Errorf("%+v gives %+v", testCase, capacity)
		}
	}
}

package api

import (
	"math"
	"testing"
)

func TestCapacityLeavesDescriptorsAndMemoryToTheRelay(t *testing.T) {
	for _, testCase := range []struct {
		limits                                    processLimits
		shardCount, maxConnections, expectedCount int
	}{
		{processLimits{1024, 1 << 30}, 1, 0, 512},
		{processLimits{1024, 1 << 30}, 1, 4096, 512},
		{processLimits{256, 1 << 30}, 1, 0, 24},
		{processLimits{20000, 64 << 30}, 8, 0, 15614},
		{processLimits{524288, 1 << 30}, 1, 0, 5461},
		{processLimits{524288, 1 << 30}, 1, 10000, 10000},
		{processLimits{math.MaxUint64, 64 << 30}, 1, 0, 349525},
	} {
		if capacity := computeCapacity(testCase.limits, testCase.shardCount, testCase.maxConnections); capacity.pinned != testCase.expectedCount {
			t.Errorf("%+v gives %+v", testCase, capacity)
		}
	}
}

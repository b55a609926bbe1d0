package sim

import (
	"strings"
	"testing"
)

// In this scenario, the only relay outside the group is down for 94 s, so no machine serves better than another.
func TestIsolatedGroupKeepsItsLeaders(t *testing.T) {
	plan, log := NewRandomPlan(FirstLimitSeed+74), new(strings.Builder)
	runPlan(t, plan, Options{Workers: 1, Log: log})
	const machineCount, shardCount = 5, 2
	requestCount, transferCount := strings.Count(log.String(), "action=lead"), strings.Count(log.String(), "to=transferring")
	if requestCount == 0 || transferCount > requestCount+machineCount*shardCount {
		t.Errorf("%d transfers follow %d requests, expected some requests, and at most one more transfer for each machine and shard", transferCount, requestCount)
	}
}

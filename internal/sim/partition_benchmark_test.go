package sim

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Counts the relays, of 400, that a partition separates from all of their replicas and witnesses.
// Each iteration is one seed. Relays join in the order of their indexes.
func BenchmarkRelaysBlockedByAPartition(b *testing.B) {
	const relayCount = 400
	for name, test := range map[string]struct {
		siteCount int
		isCutOff  func(index int) bool
	}{
		"alternate_half": {0, func(index int) bool { return index%2 == 0 }},
		"later_half":     {0, func(index int) bool { return index >= relayCount/2 }},
		"tenth":          {0, func(index int) bool { return index%10 == 9 }},
		"site_of_ten":    {10, func(index int) bool { return index%10 == 9 }},
	} {
		b.Run(name, func(b *testing.B) {
			blockedCount := 0
			for seed := uint64(1); b.Loop(); seed++ {
				plan, partition := newTestPlan(b, relayCount), workload.Fault{Action: workload.Partition}
				plan.Seed, plan.SiteCount, plan.Conditions.Latency, plan.SiteLatency = seed, test.siteCount, 2*time.Millisecond, 38*time.Millisecond
				w, err := newWorld(plan, Options{})
				if err != nil || !w.runStartup(b.Context()) {
					b.Fatalf("the relays did not start: %v", err)
				}
				for index := range relayCount {
					if test.isCutOff(index) {
						partition.Relays = append(partition.Relays, index)
					}
				}
				w.injectFault(partition)
				w.network.RunFor(time.Minute)
				for _, r := range w.relays {
					if !r.node.Replicator.Status().Healthy {
						blockedCount++
					}
				}
			}
			b.ReportMetric(float64(blockedCount), "blocked")
		})
	}
}

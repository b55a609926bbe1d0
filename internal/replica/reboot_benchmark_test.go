package replica

import (
	"fmt"
	"testing"
	"time"
)

// These benchmarks count outcomes in virtual time. Each iteration is one seed.

// startSparseCluster returns a cluster in which each node has 16 links, and its nodes in random order.
func startSparseCluster(b *testing.B, seed, nodeCount int) (c *cluster, shuffled []*node) {
	c = newCluster(b, uint64(seed))
	c.linkDistance, c.Conditions.Latency = 8, 40*time.Millisecond
	for range nodeCount {
		c.addNode().writeInterval = 250 * time.Millisecond
	}
	applyToNodes((*node).start, c.nodes)
	c.RunFor(15 * time.Second)
	for _, index := range c.Random.Perm(nodeCount) {
		shuffled = append(shuffled, c.nodes[index])
	}
	return c, shuffled
}

func countNodes(nodes []*node, matches func(*node) bool) (count float64) {
	for _, n := range nodes {
		if matches(n) {
			count++
		}
	}
	return count
}

func isWaiting(n *node) bool { return !n.isRecovered }

// Some of 400 busy relays with slow disks stop. Later some of the rest go offline for good, and the
// first ones start again.
func BenchmarkStartWithRelaysOffline(b *testing.B) {
	for name, test := range map[string]struct {
		stop         func(*node)
		stoppedCount int
	}{
		"power_loss":          {(*node).losePower, 40},
		"regional_power_loss": {(*node).losePower, 160},
		"crash":               {(*node).stop, 40},
		"shutdown_reboot":     {func(n *node) { n.shutDown(); n.losePower() }, 40},
	} {
		for _, percent := range []int{0, 10, 30} {
			b.Run(fmt.Sprint(name, ",offline=", percent), func(b *testing.B) {
				var slowCount, blockedCount float64
				for seed := 0; b.Loop(); seed++ {
					c, nodes := startSparseCluster(b, seed, 400)
					stopped, offline := nodes[:test.stoppedCount], nodes[test.stoppedCount:][:4*percent]
					applyToNodes(func(n *node) { n.data.Latency, n.keys.Latency = 25*time.Millisecond, 25*time.Millisecond }, nodes)
					c.RunFor(time.Second)
					applyToNodes(test.stop, stopped)
					applyToNodes(func(n *node) { n.writeInterval = 0 }, nodes)
					c.RunFor(outageDuration)
					applyToNodes((*node).stop, offline)
					applyToNodes((*node).start, stopped)
					c.RunFor(10 * time.Second)
					slowCount += countNodes(stopped, isWaiting)
					c.RunFor(30 * time.Second)
					blockedCount += countNodes(stopped, isWaiting)
				}
				b.ReportMetric(float64(b.N*test.stoppedCount), "starts")
				b.ReportMetric(slowCount, "over-10s")
				b.ReportMetric(blockedCount, "blocked")
			})
		}
	}
}

// Some of 400 relays become unreachable at once, and the others commit one record each.
func BenchmarkCommitWithRelaysOffline(b *testing.B) {
	for _, percent := range []int{30, 50, 75} {
		b.Run(fmt.Sprint("offline=", percent), func(b *testing.B) {
			var runningCount, blockedCount float64
			for seed := 0; b.Loop(); seed++ {
				c, nodes := startSparseCluster(b, seed, 400)
				offline, running := nodes[:4*percent], nodes[4*percent:]
				applyToNodes((*node).stop, offline)
				applyToNodes(func(n *node) { n.writeInterval = 0; n.appendRecord(true) }, running)
				c.RunFor(30 * time.Second)
				runningCount += float64(len(running))
				blockedCount += countNodes(running, func(n *node) bool { return len(n.pending) > 0 })
			}
			b.ReportMetric(runningCount, "running")
			b.ReportMetric(blockedCount, "blocked")
		})
	}
}

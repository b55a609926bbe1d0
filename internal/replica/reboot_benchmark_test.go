package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

// These benchmarks count outcomes in virtual time. Each iteration is one seed.

var usesRebootQuorum = flag.Bool("reboot-quorum", false, "set Limits.RebootQuorum in benchmarks")

// startSparseCluster returns a cluster in which each node has 16 links, and its nodes in random order.
func startSparseCluster(b *testing.B, seed, nodeCount int) (c *cluster, shuffled []*node) {
	c = newCluster(b, uint64(seed))
	c.linkDistance, c.Conditions.Latency = 8, 40*time.Millisecond
	c.limits.RebootQuorum = *usesRebootQuorum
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

// A tenth of 400 relays go offline, and after delay the others, or 160 of them, lose power.
func BenchmarkRebootWithRelaysOffline(b *testing.B) {
	for _, test := range []struct {
		rebootCount int
		delay       time.Duration
	}{{160, 0}, {360, 0}, {160, 3 * time.Minute}} {
		b.Run(fmt.Sprint("rebooted=", test.rebootCount, ",delay=", test.delay), func(b *testing.B) {
			var slowCount, blockedCount float64
			var slowest time.Duration
			for seed := 0; b.Loop(); seed++ {
				c, nodes := startSparseCluster(b, seed, 400)
				offline, rebooted := nodes[:40], nodes[40:][:test.rebootCount]
				applyToNodes((*node).losePower, offline)
				c.RunFor(test.delay)
				applyToNodes((*node).losePower, rebooted)
				applyToNodes((*node).start, rebooted)
				startedAt := c.Now()
				c.RunFor(5 * time.Second)
				slowCount += countNodes(rebooted, isWaiting)
				c.RunUntil(30*time.Second, func() bool { return !slices.ContainsFunc(rebooted, isWaiting) })
				blockedCount += countNodes(rebooted, isWaiting)
				slowest = max(slowest, c.Now().Sub(startedAt))
			}
			b.ReportMetric(float64(b.N*test.rebootCount), "reboots")
			b.ReportMetric(slowCount, "over-5s")
			b.ReportMetric(blockedCount, "blocked")
			b.ReportMetric(slowest.Seconds(), "slowest-s")
		})
	}
}

// A tenth of 200 relays go offline as 10 others are rolled back to an image of both directories,
// which was taken while they ran.
func BenchmarkImageRollbackWithRelaysOffline(b *testing.B) {
	for _, imageAge := range []time.Duration{time.Second, 10 * time.Second, 70 * time.Second} {
		b.Run(fmt.Sprint("age=", imageAge), func(b *testing.B) {
			var rollbackCount, undetectedCount float64
			for seed := 0; b.Loop(); seed++ {
				c, nodes := startSparseCluster(b, seed, 200)
				// No two of them have a replica or witness in common.
				victims := slices.DeleteFunc(slices.Clone(nodes[20:]), func(n *node) bool { return n.Index%20 != 0 })
				images := map[*disk.Memory]disk.Backup{}
				for _, n := range victims {
					images[n.keys], images[n.data], n.toleratesLoss = n.keys.TakeBackup(), n.data.TakeBackup(), true
				}
				c.RunFor(imageAge)
				applyToNodes((*node).losePower, nodes[:20])
				for directory, image := range images {
					directory.RestoreImage(image)
				}
				applyToNodes((*node).start, victims)
				c.RunFor(6 * time.Second)
				rollbackCount += float64(len(victims))
				undetectedCount += countNodes(victims, func(n *node) bool { return len(n.lost) > 0 })
			}
			b.ReportMetric(rollbackCount, "rollbacks")
			b.ReportMetric(undetectedCount, "undetected")
		})
	}
}

// countInformedRelays returns how many of the relays that former names have synced a later membership of n.
func (n *node) countInformedRelays(former membership) (count int) {
	for _, other := range n.cluster.nodes {
		stored := other.replicator.service.witnessTable.synced.findEntry(n.ID).version
		if h := other.findCopy(n); h != nil {
			stored = h.metadata.version
		}
		if former.hasRelay(other.ID) && former.isBefore(stored) {
			count++
		}
	}
	return count
}

// Counts the changes of primary that, 10 s after a fault, too few relays store to intersect every read quorum.
func BenchmarkWriteQuorumAfterFailover(b *testing.B) {
	for _, percent := range []int{10, 30, 50} {
		b.Run(fmt.Sprint("offline=", percent), func(b *testing.B) {
			var failoverCount, belowQuorumCount float64
			for seed := 0; b.Loop(); seed++ {
				c, nodes := startSparseCluster(b, seed, 200)
				former := map[*node]membership{}
				for _, n := range nodes[2*percent:] {
					former[n] = n.replicator.owner.membership
				}
				applyToNodes((*node).stop, nodes[:2*percent])
				c.RunFor(10 * time.Second)
				for n, m := range former {
					if n.replicator.owner.membership.primary == m.primary {
						continue
					}
					namedCount := int(countNodes(nodes, func(other *node) bool { return m.hasRelay(other.ID) }))
					if failoverCount++; namedCount-n.countInformedRelays(m) >= readQuorum {
						belowQuorumCount++
					}
				}
			}
			b.ReportMetric(failoverCount, "failovers")
			b.ReportMetric(belowQuorumCount, "below-quorum")
		})
	}
}

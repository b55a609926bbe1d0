package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

var seedCount = flag.Uint64("seeds", 24, "number of seeds for each random fault test")

// Any crashes and network faults, and one disk fault at a time: nothing is lost, and every relay
// that has ever been ready recovers without its operator.
func TestRandomFaultsWithOneFailedDisk(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		for range 4 {
			f.injectTransientFaults()
			switch victim := f.chooseNode(); f.Random.IntN(6) {
			case 0:
				f.rollBackKeys(victim)
			case 1:
				f.rollBackImage(victim)
			default:
				f.damageData(victim)
				f.injectTransientFaults()
			}
			f.repairAll()
			f.confirmFirstStarts()
			f.waitUntilStable()
		}
	})
}

// In a network that is larger than a membership, one relay shuts down, fails over inside partitions and
// is rolled back to any of its earlier states. Only some of the others can reach each of its starts.
func TestRandomRollbacksAcrossPartitions(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		f.addNodes(14 - len(f.nodes))
		applyToNodes(func(n *node) { n.writeInterval = 0 }, f.nodes[1:])
		f.waitUntilStable()
		owner := f.nodes[0]
		for range 24 {
			if f.Random.IntN(2) == 0 {
				owner.shutDown()
			}
			if f.takeBackups(owner); f.Random.IntN(3) == 0 {
				index := max(1, len(f.keysBackups[owner])-1-f.Random.IntN(4))
				owner.stop()
				owner.keys.RestoreImage(f.keysBackups[owner][index])
				owner.data.RestoreImage(f.dataBackups[owner][index])
			}
			var unreachable []*simnet.Host
			for _, index := range f.Random.Perm(13)[:f.Random.IntN(13)*min(1, f.Random.IntN(3))] {
				unreachable = append(unreachable, f.nodes[1+index].Host)
			}
			f.Heal()
			if f.Partition(unreachable...); !owner.isAlive {
				owner.start()
			}
			f.RunFor(time.Duration(2+f.Random.IntN(30)) * time.Second)
		}
		f.repairAll()
		f.waitUntilStable()
	})
}

// As above, but with outages and pauses that are long enough for statements, with relays that reboot,
// and with a calendar that does not order the terms.
func TestRandomRollbacksAcrossFences(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		f.addNodes(12 - len(f.nodes))
		applyToNodes(func(n *node) { n.writeInterval = 0 }, f.nodes)
		f.waitUntilStable()
		owner := f.nodes[0]
		restores := []func(){owner.takeImage()}
		for range 16 {
			restores = append(restores, owner.takeImage())
			f.startWrites(owner)
			switch f.Random.IntN(6) {
			case 0:
				owner.Pause()
			case 1:
				owner.stop()
			case 2:
				owner.losePower()
			case 3, 4:
				restores[max(0, len(restores)-1-f.Random.IntN(3))]()
			}
			if f.Random.IntN(3) > 0 {
				f.partitionRandomly(f.Random.IntN(4))
				f.RunFor(time.Duration(40+f.Random.IntN(50)) * time.Second)
			}
			if rebooted := f.nodes[1+f.Random.IntN(len(f.nodes)-1)]; f.Random.IntN(3) == 0 {
				rebooted.losePower()
				rebooted.start()
			}
			f.partitionRandomly(f.Random.IntN(9))
			owner.ClockSkew = time.Duration(f.Random.IntN(100)) * time.Hour
			switch {
			case !owner.isAlive || owner.replicator.Err() != nil:
				owner.start()
			case !owner.IsRunning():
				owner.Resume()
			}
			f.RunFor(f.chooseDuration(time.Minute) + time.Duration(f.Random.IntN(5))*time.Second)
		}
		f.repairAll()
		if f.RunFor(time.Minute); owner.replicator.Err() != nil {
			owner.start() // it has heard of an unfinished start with a later term
		}
		f.waitUntilStable()
		if owner.dataLossGeneration != 0 {
			owner.failTest("a data loss was reported")
		}
	})
}

// partitionRandomly cuts off count nodes other than the first.
func (f *faultInjector) partitionRandomly(count int) {
	var unreachable []*simnet.Host
	for _, index := range f.Random.Perm(len(f.nodes) - 1)[:count] {
		unreachable = append(unreachable, f.nodes[1+index].Host)
	}
	f.Heal()
	f.Partition(unreachable...)
}

// Any number of data directories fail together: a relay may need its operator, but it never starts
// without a committed record and without reporting a data loss.
func TestRandomFaultsWithManyFailedDisks(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		for range 3 {
			for range 3 {
				f.injectTransientFaults()
				f.damageData(f.chooseNode())
			}
			f.repairAll()
			for attempt := 0; attempt < 4 && !f.RunUntil(25*time.Second, f.isStable); attempt++ {
				for _, n := range f.nodes {
					_ = n.replicator.AcceptDataLoss(f.Now()) // fails on the relays that are not blocked
				}
			}
			f.waitUntilStable()
		}
	})
}

// Whichever member the keys directory names as the primary has every committed record, at every
// instant of a change of primary.
func TestDiskLossDuringFailover(t *testing.T) {
	for seed := range *seedCount {
		c := newCluster(t, seed)
		c.addNodes(3)
		c.waitUntilStable()
		owner, members := c.nodes[0], c.nodes[0].listMembers()
		owner.writeInterval, owner.keys.Latency = 5*time.Millisecond, 100*time.Millisecond
		if c.RunFor(1500 * time.Millisecond); seed%2 == 0 {
			members[0].Pause()
		} else {
			owner.replicator.env.LocalAddresses = append(owner.replicator.env.LocalAddresses, members[0].Endpoint.Addr())
		}
		c.waitUntil("a change of primary begins", time.Minute, func() bool { return owner.replicator.env.Counters.Failovers.Value > 0 })
		members[0].Resume()
		members[1].stop()
		c.RunFor(time.Duration(c.Random.Int64N(int64(3 * owner.keys.Latency))))

		owner.data.Erase()
		owner.start()
		members[0].stop()
		owner.listMembers()[0].start()
		owner.waitUntilRecovered()
	}
}

func runSeeds(t *testing.T, scenario func(*faultInjector)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultInjector(t, seed)
			scenario(f)
			for _, n := range f.nodes {
				n.writeInterval = 0
				n.commitRecords(1)
			}
		})
	}
}

type faultInjector struct {
	*cluster
	keysBackups, dataBackups map[*node][]disk.Backup
}

func newFaultInjector(t *testing.T, seed uint64) *faultInjector {
	f := &faultInjector{newCluster(t, seed), map[*node][]disk.Backup{}, map[*node][]disk.Backup{}}
	f.Conditions.Latency = f.chooseDuration(60 * time.Millisecond)
	if f.Random.IntN(2) == 0 {
		f.Conditions = simnet.Conditions{Latency: f.Conditions.Latency, Jitter: 5 * time.Millisecond, LossRate: 0.03, DuplicationRate: 0.02, ReorderRate: 0.05}
	}
	for range 2 + f.Random.IntN(5) {
		n := f.addNode()
		n.keys.Latency, n.data.Latency = f.chooseDuration(60*time.Millisecond), f.chooseDuration(60*time.Millisecond)
		n.writeInterval, n.ClockSkew = 300*time.Millisecond, time.Duration(f.Random.IntN(1200)-600)*time.Second
		if f.Random.IntN(8) == 0 {
			n.maxRecordSize = 20_000
		}
		n.heldScanDuration = time.Duration(n.Index%3) * time.Second
		f.takeBackups(n)
		n.start()
	}
	return f
}

func (f *faultInjector) chooseNode() *node { return f.nodes[f.Random.IntN(len(f.nodes))] }

// chooseDuration is roughly log-uniform, so that faults hit both short and long windows.
func (f *faultInjector) chooseDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + f.Random.Int64N(int64(limit)>>f.Random.IntN(10)))
}

func (f *faultInjector) takeBackups(n *node) {
	f.keysBackups[n] = append(f.keysBackups[n], n.keys.TakeBackup())
	f.dataBackups[n] = append(f.dataBackups[n], n.data.TakeBackup())
}

func (f *faultInjector) injectTransientFaults() {
	for range f.Random.IntN(16) {
		f.injectTransientFault(f.chooseNode())
		f.RunFor(f.chooseDuration(16 * time.Second))
	}
}

// startWrites leaves records of n at various stages of their commit.
func (f *faultInjector) startWrites(n *node) {
	for range 4 {
		if n.isRecovered && n.IsRunning() {
			n.appendRecord(f.Random.IntN(4) > 0)
			f.RunFor(f.chooseDuration(100 * time.Millisecond))
		}
	}
}

func (f *faultInjector) injectTransientFault(n *node) {
	f.startWrites(n)
	switch choice := f.Random.IntN(10); {
	case !n.isAlive || choice == 0:
		n.start()
	case !n.IsRunning():
		n.Resume()
	case choice == 1:
		n.stop()
	case choice == 2:
		n.losePower()
	case choice == 3:
		n.Pause()
	case choice == 4:
		f.Partition(n.Host, f.chooseNode().Host)
	case choice == 5:
		f.Cut(n.Host, f.chooseNode().Host)
	case choice == 6:
		f.Heal()
	case choice == 7:
		f.takeBackups(n)
	case n.isRecovered:
		n.trimRecords(f.Random.IntN(len(n.committed) + 1))
	}
}

func (f *faultInjector) damageData(n *node) {
	f.startWrites(n)
	n.stop()
	switch names, _ := n.data.List(); f.Random.IntN(4) {
	case 0:
		n.data.Erase()
	case 1:
		n.data.RestoreFiles(f.dataBackups[n][f.Random.IntN(len(f.dataBackups[n]))])
	case 2:
		for _, name := range slices.DeleteFunc(names, func(string) bool { return f.Random.IntN(4) > 0 }) {
			_ = n.data.Remove(name) // it was just listed
		}
	default:
		for range 1 + f.Random.IntN(12) {
			n.data.FlipRandomBit()
		}
	}
	n.start()
}

func (f *faultInjector) rollBackKeys(n *node) {
	if f.Random.IntN(4) > 0 {
		f.damageData(n)
	}
	n.stop()
	n.keys.RestoreFiles(f.keysBackups[n][f.Random.IntN(len(f.keysBackups[n]))])
	n.start()
	f.injectTransientFaults()
}

// rollBackImage restores a block-level snapshot of the data directory, or of both directories.
func (f *faultInjector) rollBackImage(n *node) {
	index := f.Random.IntN(len(f.dataBackups[n]))
	n.stop()
	n.data.RestoreImage(f.dataBackups[n][index])
	if f.Random.IntN(2) == 0 {
		n.keys.RestoreImage(f.keysBackups[n][index])
	}
	f.injectTransientFaults()
}

// confirmFirstStarts uses the override only for relays that have never been ready, which no replica can prove.
func (f *faultInjector) confirmFirstStarts() {
	for _, n := range f.nodes {
		if !f.RunUntil(time.Minute, func() bool { return n.generation > 0 }) && n.isHistoryUnknown() {
			if err := n.replicator.AcceptDataLoss(f.Now()); err != nil {
				n.failTest("AcceptDataLoss: %v", err)
			}
		}
	}
}

func (f *faultInjector) repairAll() {
	f.Heal()
	for _, n := range f.nodes {
		if !n.isAlive {
			n.start()
		} else if !n.IsRunning() {
			n.Resume()
		}
	}
}

func (n *node) isHistoryUnknown() bool {
	s := n.replicator.owner.startup
	return s != nil && new(s.collectEvidence()).IsHistoryUnknown()
}

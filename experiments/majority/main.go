// Command majority compares package replica with majority replication under the same simulated faults.
package main

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	nodeCount = 50
	seedCount = 10
	linkedAt  = simnet.StartInstant + clock.Instant(3*time.Second)
	infinite  = time.Hour
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type replicatedLog interface {
	IsReady() bool
	Append(clock.Instant, []byte, bool) store.Position
	Committed() store.Position
}

type write struct {
	position    store.Position
	scheduledAt clock.Instant
}

type run struct {
	network    *simnet.Network
	nodes      []*node
	isMajority bool
	latencies  []time.Duration
	windowEnd  clock.Instant
}

type node struct {
	*simnet.Relay
	*run
	keys, data *disk.Memory
	members    []*node // the majority design's replica set, which survives a wipe
	ownLog     replicatedLog
	pending    []write
}

func (n *node) boot() {
	var machine interface {
		link.Handler
		simnet.Machine
	}
	if n.pending = nil; n.isMajority {
		m := newMajorityLog(n)
		machine, n.ownLog = m, m
	} else {
		r := must(replica.New(n.Now(), replica.Config{
			Key: n.Key, Links: n.Transport, Keys: n.keys, Data: n.data, Random: n.Random, Counters: n.Counters,
			Wall: n.Wall, Logger: slog.New(slog.DiscardHandler), Limits: replica.DefaultLimits(),
		}))
		machine, n.ownLog = r, r.Log()
	}
	n.Transport.Register(link.ProtocolReplica, machine)
	n.AddMachine(machine)
	n.AddMachine(n)
	for _, other := range n.nodes {
		if other != n {
			n.After(time.Duration(n.network.Random.Int64N(5e7)), func() { n.Transport.Connect(n.Now(), other.Endpoint, other.ID) })
		}
	}
	n.After(0, n.writePeriodically)
}

func (n *node) writePeriodically() {
	if n.ownLog.IsReady() && n.Now() < n.windowEnd {
		n.pending = append(n.pending, write{n.ownLog.Append(n.Now(), make([]byte, 500), true), n.Now()})
	}
	n.After(time.Duration(n.network.Random.ExpFloat64()*float64(time.Second/8)), n.writePeriodically)
}

func (n *node) Deadline() clock.Instant {
	if len(n.pending) > 0 && n.pending[0].position < n.ownLog.Committed() {
		return 0
	}
	return clock.Never
}

func (n *node) Advance(now clock.Instant) {
	n.latencies, n.pending = append(n.latencies, now.Sub(n.pending[0].scheduledAt)), n.pending[1:]
}

func startRun(seed uint64, isMajority bool) *run {
	r := &run{network: simnet.New(seed), isMajority: isMajority, windowEnd: clock.Never}
	r.network.Conditions = simnet.Conditions{Latency: 38 * time.Millisecond, Jitter: 4 * time.Millisecond}
	for range nodeCount {
		n := &node{run: r}
		n.Relay = r.network.AddRelay(func(*simnet.Relay) {
			if n.data != nil {
				n.boot()
			}
		})
		schedule := func(delay time.Duration, event func(clock.Instant)) { n.After(delay, func() { event(n.Now()) }) }
		n.keys, n.data = disk.NewMemory(seed, schedule), disk.NewMemory(seed+1, schedule)
		r.nodes = append(r.nodes, n)
	}
	for _, n := range r.nodes {
		n.Restart()
	}
	r.network.RunFor(30 * time.Second)
	r.network.Random.Shuffle(nodeCount, func(a, b int) { r.nodes[a], r.nodes[b] = r.nodes[b], r.nodes[a] })
	return r
}

func (r *run) countSyncs() (total uint64) {
	for _, n := range r.nodes {
		total += n.keys.WriteCount + n.data.WriteCount
	}
	return total
}

// measureWrites reports on the writes of the 10 s after the fault, 20 s later.
func measureWrites(name string, isMajority bool, killCount, partitionSize int) {
	var latencies []time.Duration
	var syncCount, datagramCount uint64
	stoppedCount := 0
	for seed := range uint64(seedCount) {
		r := startRun(seed, isMajority)
		var side []*simnet.Host
		for _, n := range r.nodes[:partitionSize] {
			side = append(side, n.Host)
		}
		r.network.Partition(side...)
		for _, n := range r.nodes[:killCount] {
			n.Kill()
		}
		r.latencies, r.windowEnd, syncCount = nil, r.network.Now().Add(10*time.Second), syncCount-r.countSyncs()
		r.network.Filter = func(*simnet.Host, netip.AddrPort, []byte) bool { datagramCount++; return true }
		r.network.RunFor(10 * time.Second)
		r.network.Filter, syncCount = nil, syncCount+r.countSyncs()
		r.network.RunFor(20 * time.Second)
		for _, n := range r.nodes[killCount:] {
			stoppedCount += min(1, len(n.pending))
			r.latencies = append(r.latencies, slices.Repeat([]time.Duration{infinite}, len(n.pending))...)
		}
		latencies = append(latencies, r.latencies...)
	}
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%-12s majority=%-5t stopped %4.1f%% p50 %v p99 %v max %v, %.2f syncs and %.2f datagrams a write\n", name, isMajority,
		100*float64(stoppedCount)/float64(seedCount*(nodeCount-killCount)), latencies[count/2].Round(1e6), latencies[count*99/100].Round(1e6),
		latencies[count-1].Round(1e6), float64(syncCount)/float64(count), float64(datagramCount)/float64(count))
}

// measureRestores wipes one relay at the instant when killCount others die.
func measureRestores(isMajority bool, killCount int) {
	const trialCount = 100
	restoredCount := 0
	for seed := range uint64(trialCount) {
		r := startRun(seed, isMajority)
		for _, n := range r.nodes[:killCount] {
			n.Kill()
		}
		wiped := r.nodes[killCount]
		wiped.data.Erase()
		if wiped.Restart(); r.network.RunUntil(10*time.Second, wiped.ownLog.IsReady) {
			restoredCount++
		}
	}
	fmt.Printf("wipe with %d dead: majority=%-5t restored %d of %d\n", killCount, isMajority, restoredCount, trialCount)
}

func main() {
	var group sync.WaitGroup
	for _, isMajority := range []bool{false, true} {
		group.Go(func() {
			measureWrites("no fault", isMajority, 0, 0)
			measureWrites("10% die", isMajority, nodeCount/10, 0)
			measureWrites("30% die", isMajority, nodeCount*3/10, 0)
			measureWrites("partition", isMajority, 0, nodeCount/2)
		})
		group.Go(func() { measureRestores(isMajority, nodeCount/5) })
	}
	group.Wait()
}

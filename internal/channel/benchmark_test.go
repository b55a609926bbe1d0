package channel_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// timedProcess measures the real time that a testProcess takes.
type timedProcess struct {
	*testProcess
	elapsed time.Duration
}

func (p *timedProcess) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	start := time.Now()
	p.testProcess.HandleDatagram(now, from, datagram)
	p.elapsed += time.Since(start)
}

func (p *timedProcess) Advance(now clock.Instant) {
	start := time.Now()
	p.testProcess.Advance(now)
	p.elapsed += time.Since(start)
}

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// BenchmarkManyPeers reports what one peer costs a relay all of whose shards have a channel to it, without protocols and system calls.
func BenchmarkManyPeers(b *testing.B) {
	const peerCount = 12000
	for _, shardCount := range []int{1, 8} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			network := newNetwork(1)
			large := &timedProcess{testProcess: addProcess(b, network, shardCount)}
			large.Kill()
			large.Start(large)
			for _, s := range large.shards {
				s.Register(link.ProtocolForward, nil)
			}
			report := func(unit string, duration time.Duration) {
				network.RunFor(duration)
				b.ReportMetric(float64(large.elapsed.Nanoseconds())/peerCount/1000, unit)
				large.elapsed = 0
			}
			for range peerCount {
				peer := addProcess(b, network, 1)
				for _, s := range large.shards {
					s.Connect(large.Now(), peer.Endpoint, peer.shards[0].id)
				}
				network.RunFor(time.Millisecond)
			}
			report("µs/handshake", 5*time.Second)
			for _, s := range large.shards {
				for peer := range s.Peers() {
					s.Hold(large.Now(), peer, link.ProtocolOverlay, time.Minute)
				}
			}
			network.RunFor(time.Second)
			large.elapsed = 0
			report("µs/keepalive", time.Minute)
			large.attachShard(makeKey(0, 99), 1)
			report("µs/announcement", time.Second)
			if count := large.shards[0].CountRemotePeers(); count != peerCount {
				b.Fatalf("%d channels, expected %d", count, peerCount)
			}
			withLinks := measureHeap()
			large.Kill()
			large.links, large.shards = nil, nil
			b.ReportMetric(float64(withLinks-measureHeap())/peerCount, "B/peer")
			b.ReportMetric(0, "ns/op")
			runtime.KeepAlive(network)
		})
	}
}

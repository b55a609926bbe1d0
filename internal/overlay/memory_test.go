package overlay

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// discardingLinks accepts every frame, and has no state that would count as the overlay's.
type discardingLinks struct{ link.Links }

func (discardingLinks) Send(clock.Instant, link.Peer, []byte) bool                  { return true }
func (discardingLinks) Backlog(link.Peer) int                                       { return 0 }
func (discardingLinks) Info(link.Peer) link.Info                                    { return link.Info{} }
func (discardingLinks) Hold(clock.Instant, link.Peer, link.Protocol, time.Duration) {}

func (discardingLinks) GetOwnEndpoint() netip.AddrPort        { return netip.AddrPort{} }
func (discardingLinks) FindByTag(identity.RelayTag) link.Peer { return link.NoPeer }

// BenchmarkFullTable measures the memory of 41,400 entries on 2,300 peers in 1 and in 30 epochs,
// and the time to carry them into a new epoch.
func BenchmarkFullTable(b *testing.B) {
	const peerCount, accountsPerPeer, epochCount = 2300, 18, 30
	epochs := []*epoch.Epoch{epochtest.New(peerCount*accountsPerPeer, 1)}
	for len(epochs) < epochCount {
		epochs = append(epochs, makeShuffledEpoch(b, epochs[len(epochs)-1], epochs[0].Snapshot))
	}
	limits := DefaultLimits()
	limits.AdvertisedEntries = peerCount * accountsPerPeer
	for b.Loop() {
		emptyHeap, now, hello := measureHeap(), clock.Instant(1), helloFrame{accountCount: accountsPerPeer}
		o := New(Config{
			Links: discardingLinks{}, Limits: limits, Random: rand.NewChaCha8([32]byte{}),
			Counters: &counter.Set{}, Logger: slog.New(slog.DiscardHandler),
		})
		relay := testRelay{mesh: &mesh{}, overlay: o}
		for handle := link.Peer(1); handle <= peerCount; handle++ {
			o.HandlePeerUp(now, handle)
			o.peers.findPeer(handle).isAnchor = true // which makes it a ring peer
		}
		for index, held := range epochs {
			o.AddEpoch(now, held)
			o.ActivateEpoch(now, held)
			hello.epochs = append(hello.epochs, o.views.active.describeEpoch())
			now = relay.advanceFor(now, time.Second)
			for peer := range o.peers.listAll() {
				o.HandleFrame(now, peer.handle, encodeFrame(nil, hello))
			}
			now = relay.advanceFor(now, time.Second)
			for peer := range o.peers.listAll() {
				for offset := 0; index == 0 && offset < accountsPerPeer; offset++ {
					o.views.active.offerEntry(peer, graph.Index(offset*peerCount+int(peer.handle)-1), 0, true)
				}
			}
			if now = relay.advanceFor(now, 19*time.Second); index == 0 {
				b.ReportMetric(float64(measureHeap()-emptyHeap)/(1<<20), "MiB/1-epoch")
			}
		}
		b.ReportMetric(float64(measureHeap()-emptyHeap)/(1<<20), "MiB/30-epochs")
		b.ReportMetric(float64(o.views.active.table.routes.Len()), "entries")
		b.ReportMetric(float64(o.Table(epochs[0]).Len()), "reduced-entries")
		b.ReportMetric(relay.advances.total.Seconds()*1000/epochCount, "ms/epoch")
		b.ReportMetric(relay.advances.longest.Seconds()*1000, "ms/longest-advance")
		runtime.KeepAlive(epochs)
	}
}

// advanceFor runs the overlay's timers without a network, and returns the time at the end.
func (r *testRelay) advanceFor(now clock.Instant, duration time.Duration) clock.Instant {
	end := now.Add(duration)
	for r.Deadline() < end {
		now = max(now, r.Deadline())
		r.Advance(now)
	}
	return end
}

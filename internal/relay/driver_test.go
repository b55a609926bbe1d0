package relay

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/transport"
)

func TestRestoredMemoryRepeatsNoRandomNumber(t *testing.T) {
	d := &driver{
		systemClock: newSystemClock(newOSClock()), stepDurations: &counter.Histogram{},
		batcher: batcher{active: true}, // so that a step advances no node
	}
	snapshot, drawn := d.random, map[uint64]bool{}
	for _, runStep := range []func(func(clock.Instant)){d.runInput, d.runInput, d.postCompletion, d.postCompletion} {
		d.random = snapshot
		runStep(func(clock.Instant) { drawn[d.random.Uint64()] = true })
	}
	if len(drawn) != 4 {
		t.Errorf("4 steps from the same memory drew %d different numbers", len(drawn))
	}
}

func TestDeferredInputRunsInTheNextBatchOrWhenTheDriverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &driver{
			systemClock: newSystemClock(newOSClock()), stepDurations: &counter.Histogram{},
			batcher: batcher{active: true}, deferredInputDone: make(chan struct{}, 1),
		}
		var runCount, returnCount atomic.Int32
		startInput := func() {
			go func() {
				d.runInBatch(func(clock.Instant) { runCount.Add(1) })
				returnCount.Add(1)
			}()
		}
		expectCount := func(expected int32) {
			t.Helper()
			synctest.Wait()
			if runCount.Load() != expected || returnCount.Load() != expected {
				t.Fatalf("%d inputs ran and %d calls returned, expected %d each", runCount.Load(), returnCount.Load(), expected)
			}
		}
		d.defersInput.Store(true)
		startInput()
		expectCount(0)
		d.stop() // so that the batch advances no node
		d.handleTimer()
		expectCount(1)
		startInput() // no further batch would come
		expectCount(2)
	})
}

// slowFrameHandler takes frameCost of virtual time for each frame.
type slowFrameHandler struct {
	frameCost  time.Duration
	frameCount int
}

func (*slowFrameHandler) HandlePeerUp(clock.Instant, link.Peer)           {}
func (*slowFrameHandler) HandlePeerSilent(clock.Instant, link.Peer, bool) {}
func (*slowFrameHandler) HandlePeerDown(clock.Instant, link.Peer)         {}

func (h *slowFrameHandler) HandleFrame(clock.Instant, link.Peer, []byte) {
	h.frameCount++
	time.Sleep(h.frameCost)
}

// A starved process uses up its time slice with a few frames, while a step takes 1,024 sends whatever they cost.
func TestStepOfAStarvedProcessReadsAFixedNumberOfFrames(t *testing.T) {
	const queuedCount = 6000
	for frameCost, expectedCount := range map[time.Duration]int{0: queuedCount, time.Millisecond: 4096} {
		synctest.Test(t, func(t *testing.T) {
			d := &driver{systemClock: newSystemClock(newOSClock()), node: &node.Node{}}
			now, key, handler := d.readClock(), identity.NewPrivateKey(identity.Seed{1}), &slowFrameHandler{frameCost: frameCost}
			links := channel.NewSwitch(channel.Config{Transport: transport.Config{
				Key: key, Limits: transport.DefaultLimits(), Random: rand.NewChaCha8([32]byte{}), Counters: new(counter.Set),
			}})
			d.node.Links = links.Attach(now, channel.Attachment{Key: key, Counters: new(counter.Set)})
			d.node.Links.Register(link.ProtocolForward, handler)
			sibling := links.Attach(now, channel.Attachment{Key: identity.NewPrivateKey(identity.Seed{2}), Counters: new(counter.Set)})
			sibling.ReadAllInput(now)
			d.readInput(now)
			for index := range queuedCount {
				if !sibling.Send(now, sibling.FindByTag(identity.RelayID(key.Public()).Tag()), []byte{byte(link.ProtocolForward), 0}) {
					t.Fatalf("frame %d was refused", index)
				}
			}
			if hasMore := d.readInput(now); handler.frameCount != expectedCount || hasMore != (expectedCount < queuedCount) {
				t.Errorf("at %v a frame, a step read %d frames and has more: %v; expected %d of %d", frameCost, handler.frameCount, hasMore, expectedCount, queuedCount)
			}
		})
	}
}

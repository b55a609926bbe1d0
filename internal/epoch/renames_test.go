package epoch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// renameTrial publishes one epoch that swaps the handles u0 and u1, and keeps u2.
type renameTrial struct {
	*mesh
	random *rand.Rand
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func newRenameTrial(t *testing.T, seed uint64) *renameTrial {
	trial := &renameTrial{random: rand.New(rand.NewPCG(seed, 0))}
	trial.mesh = newActiveMesh(t, 6+trial.random.IntN(4))
	return trial
}

// publishSwap uploads the epoch after uploadDelay. The publisher's clock is publisherSkew ahead.
func (r *renameTrial) publishSwap(leadTime, uploadDelay, publisherSkew time.Duration) {
	active := r.relays[0].manager.Active()
	first, _ := active.Snapshot.FindHandle("u0")
	second, _ := active.Snapshot.FindHandle("u1")
	swapped := epochtest.Next(active, epochtest.Change{Rename: map[graph.Index]string{first: "u1", second: "u0"}, NewBase: true})
	manifest := r.publisher.SignNext(swapped, r.getTrueTime().Add(publisherSkew), leadTime)
	r.RunFor(uploadDelay)
	r.relays[0].loader.StoreSnapshot(manifest.Snapshot)
	if err := r.relays[0].manager.Publish(r.Now(), manifest); err != nil {
		r.t.Fatal(err)
	}
}

func (r *renameTrial) restartRelay(restarted *testRelay) {
	if r.random.IntN(4) == 0 {
		restarted.savedState = nil
	}
	restarted.Restart()
	for _, peer := range r.relays {
		if peer != restarted {
			r.connectRelays(restarted, peer)
		}
	}
}

// checkPassedHandle requires that no relay resolves u0 in epoch 1 once most have left that epoch.
func (r *renameTrial) checkPassedHandle() {
	activationCount := 0
	for _, relay := range r.relays {
		if relay.active == 2 {
			activationCount++
		}
	}
	for _, relay := range r.relays {
		if 2*activationCount > len(r.relays) && relay.active == 1 && relay.manager.IsHandleCurrent(r.Now(), "u0") {
			r.t.Fatalf("relay %d resolves u0 in epoch 1, which %d of %d relays have left: %+v", relay.Index, activationCount, len(r.relays), relay.manager.Status(r.Now()))
		}
	}
}

func TestNoRelayResolvesAHandleThatMostHavePassedOn(t *testing.T) {
	skews := []time.Duration{0, 0, -24 * time.Hour, -3 * time.Minute, -8 * time.Second, 40 * time.Second, 9 * time.Minute}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			trial := newRenameTrial(t, seed)
			random := trial.random
			for _, relay := range trial.relays {
				relay.ClockSkew = chooseOne(random, skews...)
			}
			for _, late := range trial.relays[1:3] {
				late.loader.EmbedDelay = chooseOne(random, 5*time.Second, 2*time.Minute, time.Hour)
				if random.IntN(2) == 0 {
					late.loader.IsReachable = func(epoch.Source) bool { return false }
				}
			}
			leadTime := chooseOne(random, 40*time.Second, 3*time.Minute)
			trial.publishSwap(leadTime, chooseOne(random, 0, leadTime*4/5), chooseOne(random, skews...))
			for range 3000 {
				if relay := chooseOne(random, trial.relays[1:]...); random.IntN(500) == 0 {
					relay.ClockSkew = chooseOne(random, skews...)
					trial.restartRelay(relay)
				}
				trial.RunFor(100 * time.Millisecond)
				trial.checkPassedHandle()
			}
		})
	}
}

// The refusal must cost nothing for the other handles, also on relays that load the epoch late or cannot download it.
func TestUnchangedHandleIsNeverRefusedDuringAPublication(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			trial := newRenameTrial(t, seed)
			trial.relays[1].loader.EmbedDelay = time.Hour
			trial.relays[2].loader.IsReachable = func(epoch.Source) bool { return false }
			trial.publishSwap(3*time.Minute, 0, 0)
			for step := range 3000 {
				trial.RunFor(100 * time.Millisecond)
				trial.checkPassedHandle()
				for _, relay := range trial.relays {
					if !relay.manager.IsHandleCurrent(trial.Now(), "u2") {
						t.Fatalf("relay %d refuses u2 %d ms after the publication", relay.Index, 100*step)
					}
				}
			}
		})
	}
}

// The late relay misses the publication, so each answer that it then gets shows the epoch as held.
func TestUnchangedHandleIsNotRefusedForARoundTrip(t *testing.T) {
	trial := newRenameTrial(t, 0)
	late := trial.relays[2]
	for _, relay := range trial.relays {
		if relay != late {
			trial.connectRelays(late, relay)
		}
	}
	late.loader.FetchDelay = time.Hour
	trial.RunFor(2 * time.Minute) // which fills its survey
	late.ignoresFrames = true
	trial.publishSwap(3*time.Minute, 0, 0)
	trial.RunFor(time.Minute)
	late.ignoresFrames = false
	for step := range 6000 {
		if trial.RunFor(10 * time.Millisecond); !late.manager.IsHandleCurrent(trial.Now(), "u2") {
			t.Fatalf("u2 is refused %d ms after the relay has resumed its gossip", 10*step)
		}
	}
}

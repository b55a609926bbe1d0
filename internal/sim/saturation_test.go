package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

var (
	saturationRelayCount = flag.Int("saturation-relays", 72, "number of relays in TestSaturatedMachineRecovers")
	printsSaturation     = flag.Bool("saturation-timeline", false, "log the counters of the saturated machine in TestSaturatedMachineRecovers")
)

const (
	saturatedRelayCount = 4
	saturatedMachine    = 2 // the first has the bootstrap relays
	// spareCapacityFactor is the capacity of the saturated machine after the fault, over its steady load.
	spareCapacityFactor = 2.5

	saturationStart    = 10 * time.Second
	saturationDuration = 10 * time.Second
	saturationTraceEnd = 60 * time.Second
	saturationInterval = 2 * time.Second // between samples
)

// saturation is a mesh in which one machine runs short of capacity for saturationDuration.
type saturation struct {
	*world
	machine    *simnet.Bottleneck
	members    []*relay
	steadyRate float64             // datagrams that the machine sends and receives in a second
	samples    []map[string]uint64 // the counters of members, every saturationInterval from the start of the trace
}

// saturationFaults start each kind of shortage, and return the longest delay in the machine's queue.
var saturationFaults = map[string]func(s *saturation) (maxDelay time.Duration){
	"delay": func(s *saturation) time.Duration {
		const step = 10 * time.Millisecond
		for offset := time.Duration(0); offset < saturationDuration; offset += step {
			s.network.After(offset, func() { s.machine.Occupy(s.network.Now(), step*4/5) })
		}
		return s.setCapacity(spareCapacityFactor, time.Minute)
	},
	"loss": func(s *saturation) time.Duration { return s.setCapacity(0.5, 50*time.Millisecond) },
	// No datagram passes, so no acknowledgement shows the queue.
	"stall": func(s *saturation) time.Duration {
		s.machine.Occupy(s.network.Now(), saturationDuration)
		return s.setCapacity(spareCapacityFactor, time.Minute)
	},
	// Each relay waits up to 3 s for a processor, and then runs for 5 ms.
	"starvation": func(s *saturation) time.Duration {
		for _, member := range s.members {
			for offset := time.Duration(0); offset < saturationDuration; offset += 5 * time.Millisecond {
				s.network.After(offset, member.Pause)
				offset = min(offset+time.Duration(s.network.Random.Int64N(int64(3*time.Second))), saturationDuration)
				s.network.After(offset, member.Resume)
			}
		}
		return s.setCapacity(spareCapacityFactor, time.Minute)
	},
}

func (s *saturation) setCapacity(factor float64, maxDelay time.Duration) time.Duration {
	s.machine.Capacity = simnet.Capacity{DatagramTime: time.Duration(float64(time.Second) / (factor * s.steadyRate)), MaxDelay: maxDelay}
	return maxDelay
}

// newSaturation returns a mesh with the load and the 50 accounts of a typical relay. Most relays are peers, but routes have several hops.
func newSaturation(t *testing.T, seed uint64) *saturation {
	t.Helper()
	relayCount := *saturationRelayCount
	content := epochtest.New(50*relayCount, 1)
	scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: 3.75 * float64(relayCount), Duration: saturationTraceEnd})
	plan := NewPlan(seed, generateWorkload(t, scenario, content), content)
	limits := &plan.Limits.Overlay
	limits.AdvertisedEntries, limits.FollowEntries = 50*relayCount/60, 50*relayCount/240
	plan.RelaysPerMachine = saturatedRelayCount
	w, err := newWorld(plan, Options{})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	first := saturatedMachine * saturatedRelayCount
	return &saturation{world: w, machine: w.machines[saturatedMachine], members: w.relays[first : first+saturatedRelayCount]}
}

func (s *saturation) runFault(t *testing.T, startFault func(*saturation) time.Duration) {
	t.Helper()
	for offset := time.Duration(0); offset <= saturationTraceEnd; offset += saturationInterval {
		s.network.After(offset, func() {
			sample := map[string]uint64{}
			for _, member := range s.members {
				history.AddCounts(sample, member.counters.Values())
			}
			s.samples = append(s.samples, sample)
		})
	}
	s.network.After(saturationStart+time.Millisecond, func() {
		s.steadyRate = (s.getRate("link_datagrams_sent", 0, saturationStart) + s.getRate("link_datagrams_received", 0, saturationStart)) * saturatedRelayCount
		maxDelay := startFault(s)
		s.network.After(saturationDuration, func() { s.setCapacity(spareCapacityFactor, maxDelay) })
	})
	s.network.After(saturationTraceEnd, func() { s.machine.Capacity = simnet.Capacity{} }) // a collapse would last until drainTimeout
	s.runTrace(t.Context())
}

// getRate returns the mean increase of a counter for each member and second between two offsets.
func (s *saturation) getRate(name string, start, end time.Duration) float64 {
	increase := s.samples[end/saturationInterval][name] - s.samples[start/saturationInterval][name]
	return float64(increase) / (end - start).Seconds() / saturatedRelayCount
}

func (s *saturation) formatTimeline() string {
	var text strings.Builder
	for _, name := range []string{
		"link_datagrams_sent", "link_datagrams_received", "link_probes_sent", "link_frames_received", "link_frames_sent", "replica_recruitments", "link_opened", "overlay_claims_verified", "link_silences", "link_closed.timeout", "link_handshakes_started",
		"overlay_peers_suspected", "overlay_link_requests", "overlay_lookups", "forward_transits.lookup", "forward_transits.delivery", "forward_detours",
		"forward_originated.delivery", "forward_originated.hint", "delivery_packets_rejected.duplicate", "delivery_messages_received",
	} {
		fmt.Fprintf(&text, "\n%-36s", name)
		for offset := saturationStart - saturationInterval; offset < saturationTraceEnd; offset += saturationInterval {
			fmt.Fprintf(&text, "%4.0f", s.getRate(name, offset, offset+saturationInterval))
		}
	}
	return text.String()
}

// measureRecovery returns the time from the end of the fault until the last send that took over a second or was refused.
func (s *saturation) measureRecovery() time.Duration {
	isTimely := make([]bool, len(s.plan.Workload.Trace))
	for _, saved := range s.checker.messages {
		if saved.savedAt > 0 && saved.receiveCount > 0 {
			isTimely[saved.number] = saved.receivedAt-s.plan.Workload.Trace[saved.number].Offset() <= time.Second
		}
	}
	for number, row := range slices.Backward(s.plan.Workload.Trace) {
		if !isTimely[number] {
			return row.Offset() - saturationStart - saturationDuration
		}
	}
	return 0
}

// A relay that cannot send or run takes every peer for silent. Its reaction must not keep its machine saturated.
func TestSaturatedMachineRecovers(t *testing.T) {
	t.Parallel()
	for name, startFault := range saturationFaults {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T, seed uint64) {
				s := newSaturation(t, seed)
				s.runFault(t, startFault)
				result, err := s.buildResult()
				if err != nil {
					t.Fatal(err)
				}
				if result.Err() != nil || result.Failed > 0 {
					t.Errorf("%d messages failed and Err() = %v, expected 0 and nil", result.Failed, result.Err())
				}
				if *printsSaturation {
					t.Log(name, s.formatTimeline())
				}
				const sent = "link_datagrams_sent"
				amplification := s.getRate(sent, saturationStart, saturationStart+saturationDuration) / s.getRate(sent, 0, saturationStart)
				t.Logf("%s: %.1f times the steady datagrams during the fault; recovery after %v", name, amplification, s.measureRecovery())
				expectAtMost(t, "factor by which the fault raises the machine's datagrams", amplification, 2.3)
			})
		})
	}
}

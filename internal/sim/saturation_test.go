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

var saturationSeed = flag.Uint64("saturation-seed", 1, "seed of the test of saturation with little spare capacity")

var printsSaturation = flag.Bool("saturation-timeline", false, "log the counters of the saturated machine in the tests of saturation")

const (
	saturatedMachine = 2 // the first has the bootstrap relays

	saturationStart    = 10 * time.Second
	saturationDuration = 10 * time.Second
	saturationTraceEnd = 80 * time.Second
	saturationInterval = 2 * time.Second // between samples
)

// saturationMesh describes the relays and the saturated machine.
type saturationMesh struct {
	relayCount, saturatedRelayCount int
	spareCapacityFactor             float64 // the machine's capacity outside the fault, over its steady load
}

// saturation is a mesh in which one machine runs short of capacity for saturationDuration.
type saturation struct {
	*world
	saturationMesh
	machine    *simnet.Bottleneck
	members    []*relay
	steadyRate float64             // datagrams that the machine sends and receives in a second
	samples    []map[string]uint64 // the counters of members, every saturationInterval from the start of the trace
}

// saturationFault is one kind of shortage, with its limits.
type saturationFault struct {
	start            func(*saturation)
	maxQueueDelay    time.Duration // of the machine, from the start of the fault on
	maxAmplification float64       // of the datagrams that the machine sends during the fault
	maxRecovery      time.Duration
}

var saturationFaults = map[string]saturationFault{
	"delay":      {(*saturation).addOtherWork, time.Minute, 2, 25 * time.Second},
	"loss":       {func(s *saturation) { s.setCapacity(0.5) }, 50 * time.Millisecond, 2.2, 25 * time.Second},
	"starvation": {(*saturation).starveMembers, time.Minute, 1.2, 2 * time.Second},
	// No acknowledgement shows the queue, and every peer closes its link.
	"stall": {func(s *saturation) { s.machine.Occupy(s.network.Now(), saturationDuration) }, time.Minute, 1, 50 * time.Second},
}

// addOtherWork takes four fifths of the machine's capacity.
func (s *saturation) addOtherWork() {
	const step = 10 * time.Millisecond
	for offset := time.Duration(0); offset < saturationDuration; offset += step {
		s.network.After(offset, func() { s.machine.Occupy(s.network.Now(), step*4/5) })
	}
}

// starveMembers has each relay wait up to 3 s for a processor, and then run for 5 ms.
func (s *saturation) starveMembers() {
	for _, member := range s.members {
		for offset := time.Duration(0); offset < saturationDuration; offset += 5 * time.Millisecond {
			s.network.After(offset, member.Pause)
			offset = min(offset+time.Duration(s.network.Random.Int64N(int64(3*time.Second))), saturationDuration)
			s.network.After(offset, member.Resume)
		}
	}
}

// setCapacity limits the machine to factor times its steady load.
func (s *saturation) setCapacity(factor float64) {
	s.machine.Capacity.DatagramTime = time.Duration(float64(time.Second) / (factor * s.steadyRate))
}

// newSaturation returns a mesh with the load and the 50 accounts of a typical relay. Most relays are peers, but routes have several hops.
func newSaturation(t *testing.T, mesh saturationMesh, seed uint64) *saturation {
	t.Helper()
	relayCount, saturatedRelayCount := mesh.relayCount, mesh.saturatedRelayCount
	content := epochtest.New(50*relayCount, 1)
	scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: 3.75 * float64(relayCount), Duration: saturationTraceEnd})
	plan := NewPlan(seed, generateWorkload(t, scenario, content), content)
	limits := &plan.Limits.Overlay
	limits.AdvertisedEntries, limits.FollowEntries = 50*relayCount/60, 50*relayCount/240
	plan.RelaysPerMachine = saturatedRelayCount
	w, err := newWorld(plan, Options{Workers: 1})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	first := saturatedMachine * saturatedRelayCount
	return &saturation{world: w, saturationMesh: mesh, machine: w.machines[saturatedMachine], members: w.relays[first : first+saturatedRelayCount]}
}

func (s *saturation) runFault(t *testing.T, fault saturationFault) {
	t.Helper()
	for offset := time.Duration(0); offset <= saturationTraceEnd; offset += saturationInterval {
		s.network.After(offset, func() {
			sample := map[string]uint64{}
			for _, member := range s.members {
				history.AddCounts(sample, member.readCounters())
			}
			s.samples = append(s.samples, sample)
		})
	}
	s.network.After(saturationStart+time.Millisecond, func() {
		s.steadyRate = (s.getRate("link_datagrams_sent", 0, saturationStart) + s.getRate("link_datagrams_received", 0, saturationStart)) * float64(s.saturatedRelayCount)
		s.machine.Capacity.MaxDelay = fault.maxQueueDelay
		s.setCapacity(s.spareCapacityFactor)
		fault.start(s)
		s.network.After(saturationDuration, func() { s.setCapacity(s.spareCapacityFactor) })
	})
	s.network.After(saturationTraceEnd, func() { s.machine.Capacity = simnet.Capacity{} }) // a collapse would last until drainTimeout
	s.runTrace(t.Context())
}

// getRate returns the mean increase of a counter for each member and second between two offsets.
func (s *saturation) getRate(name string, start, end time.Duration) float64 {
	increase := s.samples[end/saturationInterval][name] - s.samples[start/saturationInterval][name]
	return float64(increase) / (end - start).Seconds() / float64(s.saturatedRelayCount)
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

// runSaturation checks the promises, the simulator's own checks and fault.maxAmplification. It returns the time to recover.
func runSaturation(t *testing.T, mesh saturationMesh, fault saturationFault, seed uint64) time.Duration {
	t.Helper()
	s := newSaturation(t, mesh, seed)
	s.runFault(t, fault)
	result, err := s.buildResult()
	if err != nil {
		t.Fatal(err)
	}
	if result.Err() != nil || result.Failed > 0 {
		t.Errorf("%d messages failed and Err() = %v, expected 0 and nil", result.Failed, result.Err())
	}
	if *printsSaturation {
		t.Log(s.formatTimeline())
	}
	const sent = "link_datagrams_sent"
	recovery, amplification := s.measureRecovery(), s.getRate(sent, saturationStart, saturationStart+saturationDuration)/s.getRate(sent, 0, saturationStart)
	t.Logf("%.2f times the steady datagrams during the fault; recovery after %v", amplification, recovery)
	expectAtMost(t, "factor by which the fault raises the machine's datagrams", amplification, fault.maxAmplification)
	return recovery
}

// A relay that cannot send or run takes every peer for silent. Its reaction must not keep its machine saturated.
func TestSaturatedMachineRecovers(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	runCase := func(name string, mesh saturationMesh, fault saturationFault) {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T, seed uint64) {
				expectAtMost(t, "recovery", runSaturation(t, mesh, fault, seed), fault.maxRecovery)
			})
		})
	}
	for name, fault := range saturationFaults {
		runCase(name+" with few peers", saturationMesh{72, 4, 2.5}, fault)
		if name == "delay" { // a relay acknowledges every peer's probes, so this limit depends on their number
			fault.maxAmplification = 2.3
		}
		runCase(name, saturationMesh{120, 8, 2.5}, fault)
	}
}

// The steady load alone takes two thirds of the machine, so a reaction that doubles it never ends. See journal/saturated-peers.md.
func TestSaturatedMachineWithLittleSpareCapacityRecovers(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	for name, fault := range saturationFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectAtMost(t, "recovery", runSaturation(t, saturationMesh{120, 8, 1.5}, fault, *saturationSeed), fault.maxRecovery)
		})
	}
}

// This is an expected failure: that machine recovers in time only with some seeds.
func TestSaturatedMachineWithLittleSpareCapacityRecoversLate(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	fault := saturationFaults["delay"]
	if recovery := runSaturation(t, saturationMesh{120, 8, 1.5}, fault, 2); recovery <= fault.maxRecovery {
		t.Errorf("recovery is %v, expected over %v; remove the known issue", recovery, fault.maxRecovery)
	}
}

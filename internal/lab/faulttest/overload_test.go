package faulttest

import (
	"flag"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

var overloadCPUs = flag.String("overload-cpus", "0", "taskset `list` of the relays in the overload scenario; the load generator needs other CPUs")

const causeOverloaded = string(client.CodeOverloaded)

// measureGoodput waits until offset end, and returns the messages received a second since start.
func (m *Mesh) measureGoodput(start, end time.Duration) float64 {
	time.Sleep(end - m.GetOffset())
	received := m.ReadMessages(func(observed *ObservedMessage) bool {
		return observed.isReceived && observed.ReceivedAt >= start && observed.ReceivedAt < end
	})
	return float64(len(received)) / (end - start).Seconds()
}

// minMeasuredRate is the first rate of measureCapacity, in messages a second.
const minMeasuredRate = 500.0

// measureCapacity raises the rate until the relays fall behind or it reaches its maximum, and returns the highest goodput.
func measureCapacity(t *testing.T, base Scenario) (capacity float64, isSaturated bool) {
	const stepDuration = 4 * time.Second
	for rate := minMeasuredRate; rate < 60000; rate *= 1.3 {
		base.Phases = append(base.Phases, workload.Phase{Rate: rate, Duration: stepDuration})
	}
	base.RunScript(t, func(m *Mesh) {
		for index, phase := range base.Phases {
			start := time.Duration(index) * stepDuration
			if capacity = max(capacity, m.measureGoodput(start, start+stepDuration)); capacity < 0.7*phase.Rate {
				isSaturated = true
				return
			}
		}
	})
	return capacity, isSaturated
}

func TestThreeTimesTheSustainableLoad(t *testing.T) {
	SkipUnlessFull(t)
	const duration, windowDuration = time.Minute, 10 * time.Second
	overload := Scenario{relayCPUs: *overloadCPUs}
	capacity, isSaturated := measureCapacity(t, overload)
	if !isSaturated {
		t.Fatalf("the relays kept up with every rate, up to %.0f messages a second", capacity)
	}
	overload.Phases = []workload.Phase{{Rate: 3 * capacity, Duration: duration}, {Rate: capacity / 10, Duration: ConditionTimeout}}
	result := overload.RunScript(t, func(m *Mesh) {
		time.Sleep(duration - m.GetOffset())
		m.RequireProgress(SelectAll)
		for start := time.Duration(0); start < duration; start += windowDuration {
			goodput := m.measureGoodput(start, start+windowDuration)
			if t.Logf("from %v: goodput is %.0f messages a second, and capacity %.0f", start, goodput, capacity); goodput < capacity/2 {
				t.Error("expected at least half of the capacity")
			}
		}
	})
	t.Logf("%.2f attempts and %.0f µs of CPU time a message, on %.2f cores", result.AttemptsPerMessage, result.CPUMicrosPerMessage, result.RelayCPUSeconds/result.MeasuredSeconds)
	if result.RefusalCauses[causeOverloaded] == 0 {
		t.Errorf("refusals are %v, expected some with status 429", result.RefusalCauses)
	}
}

// This is the first window of TestThreeTimesTheSustainableLoad, in which no pair has a key yet. The share depends on the machine's
// other load, so CI does not run it. See journal/start-of-an-overload.md.
func TestOverloadStartsWithHalfOfTheCapacity(t *testing.T) {
	SkipUnlessFull(t)
	if _, share := measureStartOfOverload(t); share < 0.5 {
		t.Errorf("the goodput is %.0f%% of the capacity, expected at least half", 100*share)
	}
}

// This is an expected failure: every promise must hold, but the first 2 s have under half of the capacity. The share depends on
// the machine's speed and other load, so it takes several runs without the failure to show that it is gone.
func TestOverloadStartsBelowHalfOfTheCapacity(t *testing.T) {
	SkipUnlessFull(t)
	const maxAttempts = 5
	for range maxAttempts {
		if startShare, windowShare := measureStartOfOverload(t); min(startShare, windowShare) < 0.5 {
			t.Log("expected failure: expected at least half of the capacity")
			return
		}
	}
	t.Fatalf("expected a failure, but %d runs passed; update docs/known-issues.md", maxAttempts)
}

// measureStartOfOverload returns the goodputs of the first 2 s and the first 10 s, as shares of the capacity.
func measureStartOfOverload(t *testing.T) (startShare, windowShare float64) {
	const duration = 10 * time.Second
	overload := Scenario{relayCPUs: *overloadCPUs}
	capacity, _ := measureCapacity(t, overload)
	rate := max(capacity, minMeasuredRate/10) // a stall in the first step would leave no traffic
	overload.Phases = []workload.Phase{{Rate: 3 * rate, Duration: duration}, {Rate: rate / 10, Duration: ConditionTimeout}}
	overload.RunScript(t, func(m *Mesh) {
		windowShare, startShare = m.measureGoodput(0, duration)/capacity, m.measureGoodput(0, 2*time.Second)/capacity
	})
	t.Logf("the first 2 s had %.0f%% and the first %v %.0f%% of the capacity of %.0f messages a second", 100*startShare, duration, 100*windowShare, capacity)
	return startShare, windowShare
}

func TestBurstBeyondTheSendQueueIsRefused(t *testing.T) {
	t.Parallel()
	burst := Scenario{
		Limits: []string{"delivery.active_messages=16"},
		Phases: []workload.Phase{{Rate: 2e6, Duration: time.Millisecond}, {Rate: 80, Duration: MaxTraceDuration}},
	}
	result := burst.RunScript(t, func(m *Mesh) { m.RequireProgress(SelectAll) })
	if result.RefusalCauses[causeOverloaded] == 0 {
		t.Errorf("refusals are %v, expected some with status 429", result.RefusalCauses)
	}
}

// requireUnaffected checks that the selected conversations work, and never got a 429.
func (m *Mesh) requireUnaffected(isSelected MessageFilter) {
	m.T.Helper()
	ExtendFault(30 * time.Second)
	m.RequireProgress(isSelected)
	if refusals := m.CountRefusals(isSelected); refusals[causeOverloaded] > 0 {
		m.T.Errorf("unrelated conversations were refused: %v", refusals)
	}
}

func newHotScenario(limit string) Scenario {
	return Scenario{hotShare: 0.5, Limits: []string{limit}, Phases: []workload.Phase{{Rate: SelectByForm(200.0, 1000.0), Duration: MaxTraceDuration}}}
}

func TestHotRecipientDies(t *testing.T) {
	t.Parallel()
	newHotScenario(SelectByForm("delivery.pending_per_destination=64", "delivery.pending_messages=1000")).RunScript(t, func(m *Mesh) {
		hot, hotRelay := m.FindHotRecipient()
		m.requireUnaffected(func(observed *ObservedMessage) bool { return observed.recipient != hot })
		baseline := m.SumCounters()
		m.InjectFault(workload.Kill, hotRelay)
		m.WaitForCounter(baseline, "delivery_sends_refused."+SelectByForm("destination_queue", "waiting_messages"), 20)
		m.requireUnaffected(SelectWithin(m.ListRelaysExcept(hotRelay)))
		m.RestartRelays(hotRelay)
		m.RequireBacklogDelivery(15 * time.Second)
	})
}

// Each relay has more messages in flight for the hot recipient than it admits for all others.
func TestHotRecipientPausesAndReturnsToABacklog(t *testing.T) {
	t.Parallel()
	phases := []workload.Phase{{Rate: SelectByForm(2000.0, 4400.0), Duration: SelectByForm(20*time.Second, time.Minute)}, {Rate: 300, Duration: MaxTraceDuration}}
	Scenario{hotShare: SelectByForm(0.95, 0.85), Phases: phases}.RunScript(t, func(m *Mesh) {
		_, hotRelay := m.FindHotRecipient()
		m.InjectFault(workload.Pause, hotRelay)
		time.Sleep(SelectByForm(8*time.Second, 18*time.Second))
		m.InjectFault(workload.Resume, hotRelay)
		time.Sleep(2 * time.Second)
		m.InjectFault(workload.Pause, hotRelay) // with a part of the backlog delivered
		time.Sleep(6 * time.Second)
		m.RestartRelays(hotRelay)
		m.RequireBacklogDelivery(30 * time.Second)
		m.requireUnaffected(SelectWithin(m.ListRelaysExcept(hotRelay)))
	})
}

func TestClientOfHotRecipientStopsReading(t *testing.T) {
	t.Parallel()
	// The full form's mailbox is larger than the socket buffers, so the relay's writes block too.
	newHotScenario(SelectByForm("delivery.mailbox_bytes=600000", "delivery.mailbox_bytes=24000000")).RunScript(t, func(m *Mesh) {
		hot, hotRelay := m.FindHotRecipient()
		baseline := m.SumCounters()
		m.SetReading(hotRelay, false)
		m.WaitForCounter(baseline, "delivery_packets_rejected.mailbox_full", 20)
		m.requireUnaffected(SelectWithin(m.ListRelaysExcept(hotRelay)))
		m.GetProbe((hotRelay + 1) % m.Load.RelayCount).SendMessage(m.GetProbe(hotRelay)).WaitForDelivery()
		m.SetReading(hotRelay, true)
		m.RequireProgress(func(observed *ObservedMessage) bool { return observed.recipient == hot })
	})
}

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
func (m *mesh) measureGoodput(start, end time.Duration) float64 {
	time.Sleep(end - m.GetOffset())
	received := m.readMessages(func(observed *observedMessage) bool {
		return observed.isReceived && observed.receivedAt >= start && observed.receivedAt < end
	})
	return float64(len(received)) / (end - start).Seconds()
}

// minMeasuredRate is the first rate of measureCapacity, in messages a second.
const minMeasuredRate = 500.0

// measureCapacity raises the rate until the relays fall behind or it reaches its maximum, and returns the highest goodput.
func measureCapacity(t *testing.T, base scenario) (capacity float64, isSaturated bool) {
	const stepDuration = 4 * time.Second
	for rate := minMeasuredRate; rate < 60000; rate *= 1.3 {
		base.phases = append(base.phases, workload.Phase{Rate: rate, Duration: stepDuration})
	}
	base.runScript(t, func(m *mesh) {
		for index, phase := range base.phases {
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
	skipUnlessFull(t)
	const duration, windowDuration = time.Minute, 10 * time.Second
	overload := scenario{relayCPUs: *overloadCPUs}
	capacity, isSaturated := measureCapacity(t, overload)
	if !isSaturated {
		t.Fatalf("the relays kept up with every rate, up to %.0f messages a second", capacity)
	}
	overload.phases = []workload.Phase{{Rate: 3 * capacity, Duration: duration}, {Rate: capacity / 10, Duration: conditionTimeout}}
	result := overload.runScript(t, func(m *mesh) {
		time.Sleep(duration - m.GetOffset())
		m.requireProgress(selectAll)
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
	skipUnlessFull(t)
	if share := measureStartOfOverload(t); share < 0.5 {
		t.Errorf("the goodput is %.0f%% of the capacity, expected at least half", 100*share)
	}
}

// measureStartOfOverload returns the goodput of the first 10 s, as a share of the capacity. It only logs that of the
// first 2 s, which include the first commits and key agreements whatever the admission does.
func measureStartOfOverload(t *testing.T) float64 {
	const duration = 10 * time.Second
	overload := scenario{relayCPUs: *overloadCPUs}
	capacity, _ := measureCapacity(t, overload)
	rate := max(capacity, minMeasuredRate/10) // a stall in the first step would leave no traffic
	overload.phases = []workload.Phase{{Rate: 3 * rate, Duration: duration}, {Rate: rate / 10, Duration: conditionTimeout}}
	var startShare, windowShare float64
	overload.runScript(t, func(m *mesh) {
		windowShare, startShare = m.measureGoodput(0, duration)/capacity, m.measureGoodput(0, 2*time.Second)/capacity
	})
	t.Logf("the first 2 s had %.0f%% and the first %v %.0f%% of the capacity of %.0f messages a second", 100*startShare, duration, 100*windowShare, capacity)
	return windowShare
}

func TestBurstBeyondTheSendQueueIsRefused(t *testing.T) {
	t.Parallel()
	burst := scenario{
		limits: []string{"delivery.active_messages=16"},
		phases: []workload.Phase{{Rate: 2e6, Duration: time.Millisecond}, {Rate: 80, Duration: maxTraceDuration}},
	}
	result := burst.runScript(t, func(m *mesh) { m.requireProgress(selectAll) })
	if result.RefusalCauses[causeOverloaded] == 0 {
		t.Errorf("refusals are %v, expected some with status 429", result.RefusalCauses)
	}
}

// requireUnaffected checks that the selected conversations work, and never got a 429.
func (m *mesh) requireUnaffected(isSelected messageFilter) {
	m.t.Helper()
	extendFault(30 * time.Second)
	m.requireProgress(isSelected)
	if refusals := m.countRefusals(isSelected); refusals[causeOverloaded] > 0 {
		m.t.Errorf("unrelated conversations were refused: %v", refusals)
	}
}

func newHotScenario(limit string) scenario {
	return scenario{hotShare: 0.5, limits: []string{limit}, phases: []workload.Phase{{Rate: selectByForm(200.0, 1000.0), Duration: maxTraceDuration}}}
}

func TestHotRecipientDies(t *testing.T) {
	t.Parallel()
	newHotScenario(selectByForm("delivery.pending_per_destination=64", "delivery.pending_messages=1000")).runScript(t, func(m *mesh) {
		hot, hotRelay := m.findHotRecipient()
		m.requireUnaffected(func(observed *observedMessage) bool { return observed.recipient != hot })
		baseline := m.SumCounters()
		m.injectFault(workload.Kill, hotRelay)
		m.waitForCounter(baseline, "delivery_sends_refused."+selectByForm("destination_queue", "waiting_messages"), 20)
		m.requireUnaffected(selectWithin(m.listRelaysExcept(hotRelay)))
		m.restartRelays(hotRelay)
		m.requireBacklogDelivery(15 * time.Second)
	})
}

// Each relay has more messages in flight for the hot recipient than it admits for all others.
func TestHotRecipientPausesAndReturnsToABacklog(t *testing.T) {
	t.Parallel()
	phases := []workload.Phase{{Rate: selectByForm(2000.0, 4400.0), Duration: selectByForm(20*time.Second, time.Minute)}, {Rate: 300, Duration: maxTraceDuration}}
	scenario{hotShare: selectByForm(0.95, 0.85), phases: phases}.runScript(t, func(m *mesh) {
		_, hotRelay := m.findHotRecipient()
		m.injectFault(workload.Pause, hotRelay)
		time.Sleep(selectByForm(8*time.Second, 18*time.Second))
		m.injectFault(workload.Resume, hotRelay)
		time.Sleep(2 * time.Second)
		m.injectFault(workload.Pause, hotRelay) // with a part of the backlog delivered
		time.Sleep(6 * time.Second)
		m.restartRelays(hotRelay)
		m.requireBacklogDelivery(30 * time.Second)
		m.requireUnaffected(selectWithin(m.listRelaysExcept(hotRelay)))
	})
}

func TestClientOfHotRecipientStopsReading(t *testing.T) {
	t.Parallel()
	// The full form's mailbox is larger than the socket buffers, so the relay's writes block too.
	newHotScenario(selectByForm("delivery.mailbox_bytes=600000", "delivery.mailbox_bytes=24000000")).runScript(t, func(m *mesh) {
		hot, hotRelay := m.findHotRecipient()
		baseline := m.SumCounters()
		m.SetReading(hotRelay, false)
		m.waitForCounter(baseline, "delivery_packets_rejected.mailbox_full", 20)
		m.requireUnaffected(selectWithin(m.listRelaysExcept(hotRelay)))
		m.getProbe((hotRelay + 1) % m.load.RelayCount).sendMessage(m.getProbe(hotRelay)).waitForDelivery()
		m.SetReading(hotRelay, true)
		m.requireProgress(func(observed *observedMessage) bool { return observed.recipient == hot })
	})
}

package faulttest

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// uplinkScript limits what leaves port $PORT to 5 Mbit/s, behind a buffer of 500 ms.
const uplinkScript = `
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500
tc qdisc add dev lo parent 1:1 tbf rate 5mbit burst 8k latency 500ms
tc filter add dev lo parent 1: protocol ip u32 match ip sport $PORT 0xffff flowid 1:1`

func TestOutboundBurstOnASlowUplinkDelaysNoOtherAccount(t *testing.T) {
	checkBurstOnSlowUplink(t, 0, 1)
}

func TestInboundBurstOnASlowUplinkDelaysNoOtherAccount(t *testing.T) { checkBurstOnSlowUplink(t, 1, 0) }

// checkBurstOnSlowUplink sends 16 MB at once from the probe of relay source to that of relay destination.
// Relay 0 has the slow uplink, and its other accounts send and receive about 20 messages a second.
func checkBurstOnSlowUplink(t *testing.T, source, destination int) {
	const maxP99 = 2 * time.Second
	skipUnlessFull(t)
	if !enterNamespace(t) {
		return
	}
	runShell(t, "ip link set lo mtu 1500 up")
	scenario{roundTrip: 80 * time.Millisecond}.runScript(t, func(m *mesh) {
		runShell(t, fmt.Sprint("PORT=", netip.MustParseAddrPort(m.cluster.Processes[0].Endpoint).Port(), uplinkScript))
		start := m.GetOffset()
		m.getProbe(source).sendBurst(m.getProbe(destination), 1000, 16000)
		end := m.GetOffset()
		isAffected := func(observed *observedMessage) bool {
			return observed.scheduledAt >= start && observed.scheduledAt < end && (observed.source == 0 || observed.destination == 0)
		}
		m.waitForDelivery(end, isAffected)
		var latencies []time.Duration
		for _, observed := range m.readMessages(isAffected) {
			latencies = append(latencies, observed.receivedAt-observed.scheduledAt)
		}
		slices.Sort(latencies)
		p99, refusals := latencies[len(latencies)*99/100], m.countRefusals(isAffected)
		t.Logf("the burst took %v; %d other messages: p50 %v, p99 %v, max %v", end-start, len(latencies), latencies[len(latencies)/2], p99, slices.Max(latencies))
		if p99 > maxP99 || len(refusals) > 0 {
			t.Errorf("the other accounts have a p99 of %v and the refusals %v, expected at most %v and none", p99, refusals, maxP99)
		}
	})
}

// sendBurst pipelines count messages of over minBodySize bytes, and returns once the last has been delivered.
func (p *probe) sendBurst(recipient *probe, count, minBodySize int) {
	t := p.mesh.t
	t.Helper()
	sender := p.mesh.cluster.Processes[p.relay].Client.Account(p.handle, p.token).NewSender()
	defer sender.Close()
	messages, results := make([]*probeMessage, count), make([]*client.PendingMessage, count)
	var err error
	for index := range count {
		messages[index] = p.composeMessage(recipient)
		messages[index].Body += strings.Repeat(".", minBodySize)
		results[index], err = sender.Enqueue(t.Context(), client.SendRequest{Message: messages[index].Message})
		requireNoError(t, err)
	}
	for index, result := range results {
		messages[index].saved, err = result.Wait(t.Context())
		requireNoError(t, err)
	}
	messages[count-1].waitForDelivery()
}

package network

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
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
	faulttest.SkipUnlessFull(t)
	if !enterNamespace(t) {
		return
	}
	runShell(t, "ip link set lo mtu 1500 up")
	faulttest.Scenario{RoundTrip: 80 * time.Millisecond}.RunScript(t, func(m *faulttest.Mesh) {
		runShell(t, fmt.Sprint("PORT=", netip.MustParseAddrPort(m.Cluster.Processes[0].Endpoint).Port(), uplinkScript))
		start := m.GetOffset()
		sendBurst(m.GetProbe(source), m.GetProbe(destination), 1000, 16000)
		end := m.GetOffset()
		isAffected := func(observed *faulttest.ObservedMessage) bool {
			return observed.ScheduledAt >= start && observed.ScheduledAt < end && (observed.Source == 0 || observed.Destination == 0)
		}
		m.WaitForDelivery(end, isAffected)
		var latencies []time.Duration
		for _, observed := range m.ReadMessages(isAffected) {
			latencies = append(latencies, observed.ReceivedAt-observed.ScheduledAt)
		}
		slices.Sort(latencies)
		p99, refusals := latencies[len(latencies)*99/100], m.CountRefusals(isAffected)
		t.Logf("the burst took %v; %d other messages: p50 %v, p99 %v, max %v", end-start, len(latencies), latencies[len(latencies)/2], p99, slices.Max(latencies))
		if p99 > maxP99 || len(refusals) > 0 {
			t.Errorf("the other accounts have a p99 of %v and the refusals %v, expected at most %v and none", p99, refusals, maxP99)
		}
	})
}

// sendBurst pipelines count messages of over minBodySize bytes, and returns once the last has been delivered.
func sendBurst(p *faulttest.Probe, recipient *faulttest.Probe, count, minBodySize int) {
	t := p.Mesh.T
	t.Helper()
	sender := p.Mesh.Cluster.Processes[p.Relay].Client.Account(p.Handle, p.Token).NewSender()
	defer sender.Close()
	messages, results := make([]*faulttest.ProbeMessage, count), make([]*client.PendingMessage, count)
	var err error
	for index := range count {
		messages[index] = p.ComposeMessage(recipient)
		messages[index].Body += strings.Repeat(".", minBodySize)
		results[index], err = sender.Enqueue(t.Context(), client.SendRequest{Message: messages[index].Message})
		faulttest.RequireNoError(t, err)
	}
	for index, result := range results {
		messages[index].Saved, err = result.Wait(t.Context())
		faulttest.RequireNoError(t, err)
	}
	messages[count-1].WaitForDelivery()
}

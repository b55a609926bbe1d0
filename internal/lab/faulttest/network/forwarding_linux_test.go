package network

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Each relay has one kind. They pass a time without messages, in which the routers forget every unused mapping.
func TestForwardedAndMappedPortsAreReachedDirectlyAndOutlastIdleMappings(t *testing.T) {
	t.Parallel()
	if !enterNamespace(t) {
		return
	}
	runShell(t, internetScript)
	kinds := []access{
		dualStack, publicIPv4, publicIPv4, preservingNAT, symmetricNAT, noUDP, ipv6Only,
		forwardedOtherPort, forwardedSamePort, routerWithNATPMP, routerWithPCP, routerWithUPnP,
	}
	reached := map[access]string{
		forwardedOtherPort: "directly", forwardedSamePort: "directly",
		routerWithNATPMP: "by NAT-PMP", routerWithPCP: "by PCP", routerWithUPnP: "by UPnP",
	}
	routers := map[int]*mockRouter{}
	faulttest.Scenario{
		RelayCount: len(kinds),
		Phases:     []workload.Phase{{Rate: 200, Duration: 2 * time.Second}, {Rate: 0.001, Duration: faulttest.MaxTraceDuration}},
		PrepareCluster: func(created *cluster.Cluster) {
			for index, kind := range kinds {
				connectRelay(t, created.Processes[index], kind)
				if kind >= routerWithNATPMP {
					routers[index] = startMockRouter(t, created.Processes[index], kind)
				}
			}
		},
	}.RunScript(t, func(m *faulttest.Mesh) {
		for index, kind := range kinds {
			m.WaitForStatus([]int{index}, "reached "+reached[kind], func(status *client.RelayStatus) bool {
				return len(status.Problems) == 0 && strings.HasSuffix(status.Reached, reached[kind])
			})
		}
		publishOnHomeNetwork(m, slices.Index(kinds, symmetricNAT))
		idleWithoutLosingLinks(m, faulttest.SelectByForm(35*time.Second, 100*time.Second))
		m.InjectFault(workload.Kill, 1) // it must then dial every other relay anew
		m.RestartRelays(1)
		sendFromEveryProbe(m)
		for index, router := range routers {
			m.Cluster.Processes[index].Signal(syscall.SIGTERM)
			m.Cluster.Processes[index].WaitExit()
			if router.hasMapping() {
				t.Errorf("relay %d has stopped and left its port mapping", index)
			}
			m.RestartRelays(index)
		}
	})
}

// publishOnHomeNetwork uploads an epoch to a relay that no other can dial, and waits until all have it.
func publishOnHomeNetwork(m *faulttest.Mesh, relay int) {
	m.T.Helper()
	home := m.Cluster.Processes[relay]
	defer func(endpoint string) { home.Endpoint = endpoint }(home.Endpoint)
	home.Endpoint = fmt.Sprintf("172.16.%d.2:7400", relay)
	m.ReplaceGraph()
	m.PublishEpoch(relay, nil)
	m.WaitForEpoch(m.ListRelaysExcept())
}

func idleWithoutLosingLinks(m *faulttest.Mesh, duration time.Duration) {
	m.T.Helper()
	const timeouts, datagrams = "link_closed.timeout", "link_datagrams_sent"
	before := m.SumCounters()
	time.Sleep(duration)
	m.T.Logf("an idle relay sent %.1f datagrams a second", float64(m.SumCounters()[datagrams]-before[datagrams])/duration.Seconds()/float64(m.Load.RelayCount))
	sendFromEveryProbe(m)
	if count := m.SumCounters()[timeouts] - before[timeouts]; count > 0 {
		m.T.Errorf("%d links timed out", count)
	}
}

func sendFromEveryProbe(m *faulttest.Mesh) {
	m.T.Helper()
	var messages []*faulttest.ProbeMessage
	for distance := 1; distance < 4; distance++ {
		for sender := range m.Load.RelayCount {
			messages = append(messages, m.GetProbe(sender).SendMessage(m.GetProbe((sender+distance*distance)%m.Load.RelayCount)))
		}
	}
	for _, sent := range messages {
		sent.WaitForDelivery()
	}
}

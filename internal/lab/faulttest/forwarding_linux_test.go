package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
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
	scenario{
		relayCount: len(kinds),
		phases:     []workload.Phase{{Rate: 200, Duration: 2 * time.Second}, {Rate: 0.001, Duration: maxTraceDuration}},
		prepareCluster: func(created *cluster.Cluster) {
			for index, kind := range kinds {
				connectRelay(t, created.Processes[index], kind)
				if kind >= routerWithNATPMP {
					routers[index] = startMockRouter(t, created.Processes[index], kind)
				}
			}
		},
	}.runScript(t, func(m *mesh) {
		for index, kind := range kinds {
			m.waitForStatus([]int{index}, "reached "+reached[kind], func(status *client.RelayStatus) bool {
				return len(status.Problems) == 0 && strings.HasSuffix(status.Reached, reached[kind])
			})
		}
		m.publishOnHomeNetwork(slices.Index(kinds, symmetricNAT))
		m.idleWithoutLosingLinks(selectByForm(35*time.Second, 100*time.Second))
		m.injectFault(workload.Kill, 1) // it must then dial every other relay anew
		m.restartRelays(1)
		m.sendFromEveryProbe()
		for index, router := range routers {
			m.cluster.Processes[index].Signal(syscall.SIGTERM)
			m.cluster.Processes[index].WaitExit()
			if router.hasMapping() {
				t.Errorf("relay %d has stopped and left its port mapping", index)
			}
			m.restartRelays(index)
		}
	})
}

// publishOnHomeNetwork uploads an epoch to a relay that no other can dial, and waits until all have it.
func (m *mesh) publishOnHomeNetwork(relay int) {
	m.t.Helper()
	home := m.cluster.Processes[relay]
	defer func(endpoint string) { home.Endpoint = endpoint }(home.Endpoint)
	home.Endpoint = fmt.Sprintf("172.16.%d.2:7400", relay)
	m.replaceGraph()
	m.publishEpoch(relay, nil)
	m.waitForEpoch(m.listRelaysExcept())
}

func (m *mesh) idleWithoutLosingLinks(duration time.Duration) {
	m.t.Helper()
	const timeouts, datagrams = "link_closed.timeout", "link_datagrams_sent"
	before := m.SumCounters()
	time.Sleep(duration)
	m.t.Logf("an idle relay sent %.1f datagrams a second", float64(m.SumCounters()[datagrams]-before[datagrams])/duration.Seconds()/float64(m.load.RelayCount))
	m.sendFromEveryProbe()
	if count := m.SumCounters()[timeouts] - before[timeouts]; count > 0 {
		m.t.Errorf("%d links timed out", count)
	}
}

func (m *mesh) sendFromEveryProbe() {
	m.t.Helper()
	var messages []*probeMessage
	for distance := 1; distance < 4; distance++ {
		for sender := range m.load.RelayCount {
			messages = append(messages, m.getProbe(sender).sendMessage(m.getProbe((sender+distance*distance)%m.load.RelayCount)))
		}
	}
	for _, sent := range messages {
		sent.waitForDelivery()
	}
}

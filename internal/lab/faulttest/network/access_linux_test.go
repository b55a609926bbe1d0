package network

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// access is the kind of a relay's connection to the test's private internet.
type access uint8

const (
	publicIPv4 access = iota
	dualStack
	ipv6Only
	preservingNAT
	symmetricNAT
	noUDP
	forwardedOtherPort // the relay advertises it
	forwardedSamePort  // by a symmetric NAT; the relay has no setting for it
	routerWithNATPMP
	routerWithPCP
	routerWithUPnP
)

const namespaceVariable = "FAULTTEST_IN_NAMESPACE"

// enterNamespace runs the test again in new network and mount namespaces, and returns true only there.
// Nothing in them has a route to the outside.
func enterNamespace(t *testing.T) bool {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		return true
	}
	unshare := []string{"--net", "--mount", "--map-root-user"}
	environment := append(os.Environ(), namespaceVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	check := exec.CommandContext(t.Context(), "unshare", append(unshare, "sh", "-c", "ip link add type veth && nft add table ip nat")...)
	check.Env = environment
	if output, err := check.CombinedOutput(); err != nil {
		t.Skipf("this scenario needs network namespaces, ip and nft: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare", append(unshare, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-full=", *faulttest.IsFull), fmt.Sprint("-seed=", *faulttest.ScenarioSeed))...)
	command.Env, command.Stdout, command.Stderr = environment, t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	faulttest.RequireNoError(t, command.Run())
	return false
}

func runShell(t *testing.T, script string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s\n%s", err, output, script)
	}
}

// The internet is a bridge with 203.0.113.0/24 and 2001:db8::/64. Relay N has the namespace relayN, and
// a second cable to the test for its API.
const (
	internetScript = `
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add internet type bridge
ip address add 203.0.113.254/24 dev internet
ip link set internet up`
	relayScript = `
ip netns add relay$N
ip -n relay$N link set lo up
ip link add api$N type veth peer name api netns relay$N
ip address add 172.16.$N.1/24 dev api$N
ip -n relay$N address add 172.16.$N.2/24 dev api
ip link set api$N up
ip -n relay$N link set api up`
	// cableScript connects the namespace $EDGE to the internet.
	cableScript = `
ip link add wan$N type veth peer name wan netns $EDGE
ip link set wan$N master internet up
ip -n $EDGE link set wan up`
	ipv4Script = "\nip -n $EDGE address add 203.0.113.$((N + 1))/24 dev wan"
	ipv6Script = "\nip -n $EDGE address add 2001:db8::$((N + 1))/64 dev wan nodad"
	// routerScript puts the relay behind a router that masquerades, and forgets an idle mapping after 30 s.
	routerScript = `
EDGE=router$N
ip netns add $EDGE
ip -n $EDGE link add lan type veth peer name lan netns relay$N
ip -n $EDGE address add 192.168.0.1/24 dev lan
ip -n relay$N address add 192.168.0.2/24 dev lan
ip -n $EDGE link set lan up
ip -n relay$N link set lan up
ip -n relay$N route add default via 192.168.0.1
ip netns exec $EDGE nft -f - <<END
table ip router {
  chain translate { type nat hook postrouting priority srcnat; oifname wan masquerade $MASQUERADE; }
  chain input { type filter hook input priority filter; policy drop; $SERVICES }
  chain ports { type nat hook prerouting priority dstnat; $PORTS }
  chain pass { type filter hook forward priority filter; $FILTER }
}
END
ip netns exec $EDGE sh -ec 'cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 30 >netfilter/nf_conntrack_udp_timeout_stream'`
	mappingRouterScript = "\nSERVICES='iifname lan accept;'" + routerScript + cableScript + ipv4Script
)

var accessScripts = map[access]string{
	publicIPv4:    cableScript + ipv4Script,
	dualStack:     cableScript + ipv4Script + ipv6Script,
	ipv6Only:      cableScript + ipv6Script,
	preservingNAT: routerScript + cableScript + ipv4Script,
	symmetricNAT:  "\nMASQUERADE=fully-random" + routerScript + cableScript + ipv4Script,
	noUDP:         "\nFILTER='meta l4proto udp drop;'" + routerScript + cableScript + ipv4Script,

	forwardedOtherPort: "\nPORTS='iifname wan meta l4proto {tcp, udp} th dport 17400 dnat to 192.168.0.2:7400;'" + routerScript + cableScript + ipv4Script,
	forwardedSamePort:  "\nMASQUERADE=fully-random PORTS='iifname wan meta l4proto {tcp, udp} th dport 7400 dnat to 192.168.0.2;'" + routerScript + cableScript + ipv4Script,
	routerWithNATPMP:   mappingRouterScript,
	routerWithPCP:      mappingRouterScript,
	routerWithUPnP:     mappingRouterScript,
}

// connectRelay moves a relay into its namespace. Its settings name only the bootstrap relays.
func connectRelay(t *testing.T, process *cluster.Process, kind access) {
	t.Helper()
	index := process.Index
	runShell(t, fmt.Sprintf("N=%d EDGE=relay%d", index, index)+relayScript+accessScripts[kind])
	settings, err := process.KeysDirectory.ReadSettings()
	faulttest.RequireNoError(t, err)
	settings.Listen, settings.Advertise, settings.APIListen = ":7400", "", fmt.Sprintf("172.16.%d.2:7401", index)
	settings.Bootstrap = []string{"203.0.113.1:7400", "[2001:db8::1]:7400"}
	if kind == forwardedOtherPort {
		settings.Advertise = fmt.Sprintf("203.0.113.%d:17400", index+1)
	}
	if index == 0 {
		settings.Bootstrap = nil
	} else {
		faulttest.UsePrivateCaches(index, &settings)
	}
	faulttest.RequireNoError(t, process.KeysDirectory.WriteSettings(settings))
	process.Command = append([]string{"ip", "netns", "exec", fmt.Sprint("relay", index)}, process.Command...)
	process.Endpoint, process.APIURL = fmt.Sprintf("203.0.113.%d:7400", index+1), "http://"+settings.APIListen
	process.Client, err = client.New(process.APIURL, client.Options{})
	faulttest.RequireNoError(t, err)
	faulttest.RequireNoError(t, process.UpdateConditions(func(c *config.Conditions) { c.RoundTrip.Duration = 80 * time.Millisecond }))
}

// killBusiestGateway kills the relay, other than the bootstrap relay, that has the most clients.
func killBusiestGateway(m *faulttest.Mesh, kinds []access) (victim int) {
	clientCounts := make([]int, len(m.Cluster.Processes))
	for _, process := range m.Cluster.Processes {
		isPublic := kinds[process.Index%len(kinds)] <= dualStack
		m.WaitForStatus([]int{process.Index}, "reached as its access allows", func(status *client.RelayStatus) bool {
			gateway := slices.IndexFunc(m.Cluster.Processes, func(other *cluster.Process) bool { return other.Endpoint == status.Endpoint })
			if !isPublic && gateway > 0 {
				clientCounts[gateway]++
			}
			return len(status.Problems) == 0 && (status.Reached == "directly") == isPublic && (isPublic || strings.HasPrefix(status.Reached, "through a tunnel"))
		})
	}
	victim = max(1, slices.Index(clientCounts, slices.Max(clientCounts)))
	m.T.Logf("killing relay %d, the gateway of %d others", victim, clientCounts[victim])
	m.InjectFault(workload.Kill, victim)
	return victim
}

// runAccessScenario gives the relays the kinds of access in turn. They pass an epoch change and the
// loss of a gateway, and in the full form a time in which idle mappings expire.
func runAccessScenario(t *testing.T, kinds ...access) {
	t.Helper()
	t.Parallel()
	if !enterNamespace(t) {
		return
	}
	runShell(t, internetScript)
	faulttest.Scenario{
		RelayCount: faulttest.SelectByForm(20, 80),
		Limits:     []string{"transport.max_tunnels=5"}, // or the bootstrap relay would be nearly every gateway
		PrepareCluster: func(created *cluster.Cluster) {
			for _, process := range created.Processes {
				connectRelay(t, process, kinds[process.Index%len(kinds)])
			}
		},
	}.RunScript(t, func(m *faulttest.Mesh) {
		m.ReplaceGraph()
		m.PublishEpoch(0, nil)
		m.WaitForEpoch(m.ListRelaysExcept())
		time.Sleep(faulttest.SelectByForm(0, 40*time.Second))
		victim := killBusiestGateway(m, kinds)
		time.Sleep(faulttest.SelectByForm(5*time.Second, 20*time.Second))
		m.RestartRelays(victim)
		m.RequireProgress(faulttest.SelectAll)
		counters := m.SumCounters()
		t.Logf("%d of %d datagrams were tunnelled", counters["link_datagrams_tunnelled"], counters["link_datagrams_sent"])
	})
}

func TestRelaysBehindNATWithoutIPv4OrWithoutUDPDeliverEverything(t *testing.T) {
	runAccessScenario(t,
		dualStack, preservingNAT, publicIPv4, symmetricNAT, ipv6Only, preservingNAT, dualStack, symmetricNAT, publicIPv4, preservingNAT,
		dualStack, symmetricNAT, publicIPv4, preservingNAT, ipv6Only, symmetricNAT, dualStack, preservingNAT, noUDP, symmetricNAT)
}

func TestRelaysMostlyBehindNATDeliverEverything(t *testing.T) {
	faulttest.SkipUnlessFull(t)
	runAccessScenario(t, dualStack, preservingNAT, symmetricNAT, symmetricNAT, publicIPv4, preservingNAT, preservingNAT, symmetricNAT)
}

// TestRelaysWithPublicAddressesDeliverEverything logs the latency to compare the other scenarios with.
func TestRelaysWithPublicAddressesDeliverEverything(t *testing.T) {
	faulttest.SkipUnlessFull(t)
	runAccessScenario(t, dualStack, publicIPv4)
}

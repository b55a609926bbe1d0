package browsertest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

// loadBalancer forwards each new request to target.
type loadBalancer struct {
	target        atomic.Pointer[cluster.Process]
	dropsResponse atomic.Bool // of the next send
	refusesSends  atomic.Bool // after that
	sendCount     atomic.Int32
}

func newLoadBalancer(target *cluster.Process) *loadBalancer {
	b := &loadBalancer{}
	b.target.Store(target)
	return b
}

func (b *loadBalancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	target, _ := url.Parse(b.target.Load().APIURL)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	isSend := strings.HasSuffix(r.URL.Path, "/messages")
	if isSend {
		b.sendCount.Add(1)
	}
	switch {
	case isSend && b.dropsResponse.Swap(false):
		forwarder.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	case isSend && b.refusesSends.Load():
		http.Error(w, `{"error":{"code":"not_ready","message":"no majority","status":503}}`, http.StatusServiceUnavailable)
	default:
		forwarder.ServeHTTP(w, r)
	}
}

func listFollowers(c *clustertest.Cluster, leader *cluster.Process) []*cluster.Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *cluster.Process) bool { return process == leader || process.Accounts["alice"] == "" })
}

func startSingleRelays(t *testing.T) (*clustertest.Cluster, *cluster.Process) {
	c := clustertest.StartCluster(t, 3)
	return c, c.FindHome("alice")
}

// startBesideGroup moves alice from her group to a single relay.
func startBesideGroup(t *testing.T) (*clustertest.Cluster, *cluster.Process) {
	c, _ := clustertest.StartGroupCluster(t)
	home := c.FindHome("carol")
	moveAlice(c, home)
	c.RunCommand("account discard alice --relay 0")
	return c, home
}

func moveAlice(c *clustertest.Cluster, destination *cluster.Process) {
	c.RunCommand("account export alice --out alice.export --to " + destination.APIURL)
	c.RunCommand(fmt.Sprint("account import alice.export --relay ", destination.Index))
}

func failOver(signal syscall.Signal) func(*clustertest.Cluster, *loadBalancer) {
	return func(c *clustertest.Cluster, b *loadBalancer) {
		leader := b.target.Load()
		leader.Signal(signal)
		b.target.Store(listFollowers(c, leader)[0])
	}
}

// Each client stores every message once, and reports no outcome of a send that the recipient's mailbox contradicts.
func TestClientsWithstandEachFault(t *testing.T) {
	for name, testCase := range map[string]struct {
		startCluster      func(*testing.T) (*clustertest.Cluster, *cluster.Process) // returns alice's home; the default has single relays
		storeFailureCount int
		injectFault       func(*clustertest.Cluster, *loadBalancer)
		expectedOutcome   client.Delivery // if the send does not succeed
	}{
		"a handler that fails": {storeFailureCount: 1, injectFault: func(*clustertest.Cluster, *loadBalancer) {}},
		"a lost response":      {injectFault: func(_ *clustertest.Cluster, b *loadBalancer) { b.dropsResponse.Store(true) }},
		// A browser repeats the POST by itself, and its application sees only the refusals.
		"a lost response, then no majority": {expectedOutcome: client.DeliveryUnknown, injectFault: func(_ *clustertest.Cluster, b *loadBalancer) {
			b.dropsResponse.Store(true)
			b.refusesSends.Store(true)
		}},
		"a rename": {injectFault: func(c *clustertest.Cluster, _ *loadBalancer) {
			c.WriteFile("changes.csv", "change,account,value\nrename,alice,alicia\n")
			c.RunCommand("cluster publish --changes changes.csv")
		}},
		"a move": {injectFault: func(c *clustertest.Cluster, _ *loadBalancer) {
			c.UpdateSettings(2, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{"*"} })
			moveAlice(c, c.Processes[2])
		}},
		"a killed machine behind one name": {startCluster: clustertest.StartGroupCluster, injectFault: failOver(syscall.SIGKILL)},
		"a frozen machine behind one name": {startCluster: clustertest.StartGroupCluster, injectFault: failOver(syscall.SIGSTOP)},
		"a shard without a majority": {startCluster: clustertest.StartGroupCluster, injectFault: func(c *clustertest.Cluster, b *loadBalancer) {
			for _, follower := range listFollowers(c, b.target.Load()) {
				follower.Signal(syscall.SIGSTOP)
				time.AfterFunc(8*time.Second, func() { follower.Signal(syscall.SIGCONT) })
			}
		}},
		"an adoption": {startCluster: startBesideGroup, injectFault: func(c *clustertest.Cluster, b *loadBalancer) {
			group, adopted := c.FindHome("alice"), b.target.Load()
			c.RunCommand("group adopt --url", group.APIURL, "--token", group.AdminToken, "--from-url", adopted.APIURL, "--from-token", adopted.AdminToken)
		}},
	} {
		if testCase.startCluster == nil {
			testCase.startCluster = startSingleRelays
		}
		for runtimeName, startApplication := range applicationStarters {
			t.Run(name+"/"+runtimeName, func(t *testing.T) {
				c, home := testCase.startCluster(t)
				balancer, bob, aliceID := newLoadBalancer(home), c.OpenAccount("bob"), clustertest.RunJSON[client.Address](c, "address alice").ID
				call := startApplication(t, clustertest.StartHTTPServer(t, balancer), c.FindHome("alice").Accounts["alice"], testCase.storeFailureCount)
				expectState := func(outcome string, bodies ...string) {
					clustertest.SendMessage(t, bob, client.Message{To: aliceID, Body: bodies[len(bodies)-1]})
					var state applicationState
					apitest.WaitUntil(t, "the send has ended, and the reply is stored", func() bool {
						state = call("getState", "")
						return state.Outcome != "" && slices.Contains(state.Bodies, bodies[len(bodies)-1])
					})
					if state.Outcome != outcome || !slices.Equal(state.Bodies, bodies) {
						t.Fatalf("the state is %+v, expected the outcome %q and the bodies %q", state, outcome, bodies)
					}
				}
				call("startSend", "before")
				expectState("saved", "first reply")

				testCase.injectFault(c, balancer)
				call("startSend", "after")
				expectedOutcome := "saved"
				if testCase.expectedOutcome != "" {
					apitest.WaitUntil(t, "the send has been repeated", func() bool { return balancer.sendCount.Load() >= 4 })
					call("expireSend", "")
					expectedOutcome = string(testCase.expectedOutcome)
				}
				expectState(expectedOutcome, "first reply", "second reply")
				clustertest.ExpectBodies(t, bob, "before", "after")
			})
		}
	}
}

package faulttest

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/bench"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/relay"
)

var (
	isFull         = flag.Bool("full", false, "run the full-length form of each scenario")
	fullRelayCount = flag.Int("relays", 32, "number of relays in the full form; at least 12")
	scenarioSeed   = flag.Uint64("seed", 1, "seed of the graph, the placement and the traffic")
)

// TestMain lets the test binary act as the relays' executable.
func TestMain(m *testing.M) {
	root := cli.NewRoot("faulttest", "")
	root.AddCommand(relay.NewCommands()...)
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Execute(root))
	}
	// Scenarios mostly wait, so the default, which is the number of CPUs, suits neither 2 nor 64.
	_ = flag.Set("test.parallel", "4")
	m.Run()
}

// selectByForm returns the value for the form in which the scenarios run.
func selectByForm[T any](quick, full T) T {
	if *isFull {
		return full
	}
	return quick
}

func skipUnlessFull(t *testing.T) {
	t.Helper()
	if !*isFull {
		t.Skip("this scenario needs -full")
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const (
	accountsPerRelay = 50
	maxTraceDuration = 20 * time.Minute
	defaultRoundTrip = 10 * time.Millisecond // keeps messages in flight when a fault starts
)

// scenario describes a cluster and its traffic. The zero value is the default.
type scenario struct {
	relayCount  int              // the default depends on the form
	hostedShare float64          // of the accounts; the default is all
	hotShare    float64          // of the messages, to one recipient
	phases      []workload.Phase // the default is a constant rate
	roundTrip   time.Duration    // between any two relays
	limits      []string         // see cluster.Options
	relayCPUs   string           // see bench.Options
	// changeSettings edits one relay's settings before its first start.
	changeSettings func(relay int, settings *config.Settings)
	// prepareCluster runs after that, before any relay starts.
	prepareCluster func(*cluster.Cluster)
	// allowsFailures accepts failure notices. Otherwise every saved message must be delivered.
	allowsFailures bool
}

// runScript runs script under load, waits for every outcome and checks every promise.
func (s scenario) runScript(t *testing.T, script func(*mesh)) *bench.Result {
	t.Helper()
	directory, err := os.MkdirTemp("", "faulttest-")
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the history and the relays' logs are kept in %s", directory)
			requireNoError(t, cluster.RemoveAllButLogs(directory))
		} else {
			requireNoError(t, os.RemoveAll(directory))
		}
	})
	m := s.generateMesh(t)
	m.historyPath = filepath.Join(directory, "history")

	options := bench.DefaultOptions()
	options.Cluster.Directory, options.Cluster.Limits, options.Cluster.Conditions.RoundTrip.Duration = directory, s.limits, cmp.Or(s.roundTrip, defaultRoundTrip)
	options.HistoryPath, options.SentEvents, options.Warmup, options.AcknowledgeInterval = m.historyPath, true, 0, time.Second
	options.Drain, options.RelayCPUs = conditionTimeout, s.relayCPUs
	options.Script = &bench.Script{
		Workload: m.load, Snapshot: m.buildSnapshot(nil), IsReserved: isProbeHandle,
		Prepare: func(created *cluster.Cluster) {
			m.cluster = created
			s.applySettings(t, created)
			if s.prepareCluster != nil {
				s.prepareCluster(created)
			}
		},
		Run: func(controller *bench.Controller) {
			m.Controller = controller
			m.waitForTraffic()
			script(m)
			m.checkProbes()
		},
	}
	summary, err := bench.Run(t.Context(), options)
	requireNoError(t, err)
	result, err := bench.Merge([]*bench.ShardSummary{summary})
	requireNoError(t, err)
	s.checkResult(t, result)
	return result
}

func (s scenario) generateMesh(t *testing.T) *mesh {
	relayCount := cmp.Or(s.relayCount, max(12, selectByForm(0, *fullRelayCount)))
	traffic := workload.NewScenario(*scenarioSeed, relayCount, s.phases...)
	traffic.HostedShare, traffic.HotShare = cmp.Or(s.hostedShare, 1), cmp.Or(s.hotShare, traffic.HotShare)
	if s.phases == nil {
		traffic.Phases = []workload.Phase{{Rate: selectByForm(80.0, 300.0), Duration: maxTraceDuration}}
	}
	follows := generateGraph(t, int(float64(accountsPerRelay*relayCount)/traffic.HostedShare), *scenarioSeed)
	snapshot, err := follows.BuildSnapshot(false)
	requireNoError(t, err)
	load, err := traffic.Generate(snapshot, workload.Shard{})
	requireNoError(t, err)
	for relay := range relayCount {
		load.HostAccount(formatProbeHandle(relay), relay)
	}
	return &mesh{t: t, follows: follows, load: load, epochNumber: 1, probes: map[int]*probe{}}
}

func generateGraph(t *testing.T, accountCount int, seed uint64) *graphgen.Graph {
	follows, err := graphgen.Generate(graphgen.Config{AccountCount: accountCount, FollowsPerAccount: 20, Seed: seed})
	requireNoError(t, err)
	return follows
}

func (s scenario) applySettings(t *testing.T, created *cluster.Cluster) {
	if s.changeSettings == nil {
		return
	}
	for _, process := range created.Processes {
		settings, err := process.KeysDirectory.ReadSettings()
		requireNoError(t, err)
		s.changeSettings(process.Index, &settings)
		requireNoError(t, process.KeysDirectory.WriteSettings(settings))
	}
}

func (s scenario) checkResult(t *testing.T, result *bench.Result) {
	t.Helper()
	t.Logf("%d relays ready in %.1f s; %d saved, %d delivered, %d failed, refused %v; %.2f hops between strangers; p50 %v, p99 %v; peak %.0f MiB a relay",
		result.Relays, result.StartupSeconds, result.Saved, result.Delivered, result.Failed, result.RefusalCauses,
		result.StrangerMeanHops, result.P50, result.P99, findPeakMemoryMiB(result))
	if err := result.Err(); err != nil {
		t.Error(err)
	}
	if result.Unsettled > 0 || result.Failed > 0 && !s.allowsFailures {
		t.Errorf("%d messages failed, and %d outcomes were never settled", result.Failed, result.Unsettled)
	}
	if count := result.StreamErrors["unauthorized"] + result.RefusalCauses["unauthorized"]; count > 0 {
		t.Errorf("a valid token was refused %d times", count)
	}
	const maxPrivateMiB = 256
	if peak := findPeakMemoryMiB(result); peak > maxPrivateMiB && *isFull {
		t.Errorf("a relay used %.0f MiB of private memory, expected at most %d", peak, maxPrivateMiB)
	}
}

func findPeakMemoryMiB(result *bench.Result) (peak float64) {
	for _, sample := range result.Resources {
		peak = max(peak, sample.MaxPrivateMiB)
	}
	return peak
}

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

// The command line's flags.
var (
	IsFull         = flag.Bool("full", false, "run the full-length form of each scenario")
	fullRelayCount = flag.Int("relays", 32, "number of relays in the full form; at least 12")
	ScenarioSeed   = flag.Uint64("seed", 1, "seed of the graph, the placement and the traffic")
)

// RunTests is the body of TestMain. It lets the test binary act as the relays' executable.
func RunTests(m *testing.M) {
	root := cli.NewRoot("faulttest", "")
	root.AddCommand(relay.NewCommands()...)
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Execute(root))
	}
	// Scenarios mostly wait, so the default, which is the number of CPUs, suits neither 2 nor 64.
	_ = flag.Set("test.parallel", "4")
	m.Run()
}

// SelectByForm returns the value for the form in which the scenarios run.
func SelectByForm[T any](quick, full T) T {
	if *IsFull {
		return full
	}
	return quick
}

// SkipUnlessFull skips a scenario that has no quick form.
func SkipUnlessFull(t *testing.T) {
	t.Helper()
	if !*IsFull {
		t.Skip("this scenario needs -full")
	}
}

// RequireNoError ends the test unless err is nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Defaults of a Scenario.
const (
	accountsPerRelay = 50
	MaxTraceDuration = 20 * time.Minute
	defaultRoundTrip = 10 * time.Millisecond // keeps messages in flight when a fault starts
)

// Scenario describes a cluster and its traffic. The zero value is the default.
type Scenario struct {
	RelayCount  int              // the default depends on the form
	HostedShare float64          // of the accounts; the default is all
	hotShare    float64          // of the messages, to one recipient
	Phases      []workload.Phase // the default is a constant rate
	RoundTrip   time.Duration    // between any two relays
	Limits      []string         // see cluster.Options
	relayCPUs   string           // see bench.Options
	// ChangeSettings edits one relay's settings before its first start.
	ChangeSettings func(relay int, settings *config.Settings)
	// PrepareCluster runs after that, before any relay starts.
	PrepareCluster func(*cluster.Cluster)
	// AllowsFailures accepts failure notices. Otherwise every saved message must be delivered.
	AllowsFailures bool
}

// RunScript runs script under load, waits for every outcome and checks every promise.
func (s Scenario) RunScript(t *testing.T, script func(*Mesh)) *bench.Result {
	t.Helper()
	directory, err := os.MkdirTemp("", "faulttest-")
	RequireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the history and the relays' logs are kept in %s", directory)
			RequireNoError(t, cluster.RemoveAllButLogs(directory))
		} else {
			RequireNoError(t, os.RemoveAll(directory))
		}
	})
	m := s.generateMesh(t)
	m.historyPath = filepath.Join(directory, "history")

	options := bench.DefaultOptions()
	options.Cluster.Directory, options.Cluster.Limits, options.Cluster.Conditions.RoundTrip.Duration = directory, s.Limits, cmp.Or(s.RoundTrip, defaultRoundTrip)
	options.HistoryPath, options.SentEvents, options.Warmup, options.AcknowledgeInterval = m.historyPath, true, 0, time.Second
	options.Drain, options.RelayCPUs = ConditionTimeout, s.relayCPUs
	options.Script = &bench.Script{
		Workload: m.Load, Snapshot: m.BuildSnapshot(nil), IsReserved: isProbeHandle,
		Prepare: func(created *cluster.Cluster) {
			m.Cluster = created
			s.applySettings(t, created)
			if s.PrepareCluster != nil {
				s.PrepareCluster(created)
			}
		},
		Run: func(controller *bench.Controller) {
			m.Controller = controller
			m.WaitForTraffic()
			script(m)
			m.checkProbes()
		},
	}
	summary, err := bench.Run(t.Context(), options)
	RequireNoError(t, err)
	result, err := bench.Merge([]*bench.ShardSummary{summary})
	RequireNoError(t, err)
	s.checkResult(t, result)
	return result
}

func (s Scenario) generateMesh(t *testing.T) *Mesh {
	relayCount := cmp.Or(s.RelayCount, max(12, SelectByForm(0, *fullRelayCount)))
	traffic := workload.NewScenario(*ScenarioSeed, relayCount, s.Phases...)
	traffic.HostedShare, traffic.HotShare = cmp.Or(s.HostedShare, 1), cmp.Or(s.hotShare, traffic.HotShare)
	if s.Phases == nil {
		traffic.Phases = []workload.Phase{{Rate: SelectByForm(80.0, 300.0), Duration: MaxTraceDuration}}
	}
	follows := generateGraph(t, int(float64(accountsPerRelay*relayCount)/traffic.HostedShare), *ScenarioSeed)
	snapshot, err := follows.BuildSnapshot(false)
	RequireNoError(t, err)
	load, err := traffic.Generate(snapshot, workload.Shard{})
	RequireNoError(t, err)
	for relay := range relayCount {
		load.HostAccount(formatProbeHandle(relay), relay)
	}
	return &Mesh{T: t, follows: follows, Load: load, epochNumber: 1, probes: map[int]*Probe{}}
}

func generateGraph(t *testing.T, accountCount int, seed uint64) *graphgen.Graph {
	follows, err := graphgen.Generate(graphgen.Config{AccountCount: accountCount, FollowsPerAccount: 20, Seed: seed})
	RequireNoError(t, err)
	return follows
}

func (s Scenario) applySettings(t *testing.T, created *cluster.Cluster) {
	if s.ChangeSettings == nil {
		return
	}
	for _, process := range created.Processes {
		settings, err := process.KeysDirectory.ReadSettings()
		RequireNoError(t, err)
		s.ChangeSettings(process.Index, &settings)
		RequireNoError(t, process.KeysDirectory.WriteSettings(settings))
	}
}

func (s Scenario) checkResult(t *testing.T, result *bench.Result) {
	t.Helper()
	t.Logf("%d relays ready in %.1f s; %d saved, %d delivered, %d failed, refused %v; %.2f hops between strangers; p50 %v, p99 %v; peak %.0f MiB a relay",
		result.Relays, result.StartupSeconds, result.Saved, result.Delivered, result.Failed, result.RefusalCauses,
		result.StrangerMeanHops, result.P50, result.P99, findPeakMemoryMiB(result))
	if err := result.Err(); err != nil {
		t.Error(err)
	}
	if result.Unsettled > 0 || result.Failed > 0 && !s.AllowsFailures {
		t.Errorf("%d messages failed, and %d outcomes were never settled", result.Failed, result.Unsettled)
	}
	if count := result.StreamErrors["unauthorized"] + result.RefusalCauses["unauthorized"]; count > 0 {
		t.Errorf("a valid token was refused %d times", count)
	}
	const maxPrivateMiB = 256
	if peak := findPeakMemoryMiB(result); peak > maxPrivateMiB && *IsFull {
		t.Errorf("a relay used %.0f MiB of private memory, expected at most %d", peak, maxPrivateMiB)
	}
}

func findPeakMemoryMiB(result *bench.Result) (peak float64) {
	for _, sample := range result.Resources {
		peak = max(peak, sample.MaxPrivateMiB)
	}
	return peak
}

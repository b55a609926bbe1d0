package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// In each round a tenth of the relays lose power, and another tenth leave before the first ones start again.
func TestStartsAfterAPowerLossNeedNoOperator(t *testing.T) {
	faulttest.SkipUnlessFull(t)
	const roundCount, outageDuration, startTimeout = 6, 2 * time.Minute, 10 * time.Second
	faulttest.Scenario{AllowsFailures: true}.RunScript(t, func(m *faulttest.Mesh) {
		random, count := rand.New(rand.NewPCG(*faulttest.ScenarioSeed, 0)), m.Load.RelayCount/10
		var commitTimes, readyTimes []time.Duration
		for range roundCount {
			shuffled := random.Perm(m.Load.RelayCount)
			stopped, departed := shuffled[:count], shuffled[count:2*count]
			m.InjectFault(workload.Kill, stopped...)
			time.Sleep(outageDuration)
			m.InjectFault(workload.Kill, departed...)
			for _, relay := range stopped {
				imitateReboot(m, relay)
			}
			untilCommit, untilReady := measureStarts(m, stopped, 3*startTimeout)
			commitTimes, readyTimes = append(commitTimes, untilCommit...), append(readyTimes, untilReady...)
			m.RestartRelays(departed...)
			m.WaitForStatus(m.ListRelaysExcept(), "replicated", hasCurrentReplicas)
			time.Sleep(startTimeout) // for the confirmation of the restarted relays' tokens
		}
		reportDurations(t, "were ready", readyTimes, startTimeout)
		if reportDurations(t, "could commit", commitTimes, startTimeout) < 0.99 {
			t.Error("expected at least 99%")
		}
	})
}

// imitateReboot changes the change time of the stamps, which a start treats like a new boot ID.
func imitateReboot(m *faulttest.Mesh, relay int) {
	process := m.Cluster.Processes[relay]
	for _, directory := range []string{string(process.KeysDirectory), process.DataDirectory} {
		faulttest.RequireNoError(m.T, os.Chmod(filepath.Join(directory, replica.StampName), 0o600))
	}
}

// measureStarts starts relays together. It returns the time until each can commit, and until it has
// also linked to its ring neighbours. None exceeds timeout by more than a poll.
func measureStarts(m *faulttest.Mesh, relays []int, timeout time.Duration) (untilCommit, untilReady []time.Duration) {
	start := time.Now()
	untilCommit, untilReady = make([]time.Duration, len(relays)), make([]time.Duration, len(relays))
	m.InjectFault(workload.Restart, relays...)
	var waiters sync.WaitGroup
	for index, relay := range relays {
		measureWait := func(isExpected func(*client.RelayStatus) bool) time.Duration {
			for ; time.Since(start) < timeout; time.Sleep(faulttest.PollInterval) {
				status, err := m.Cluster.Processes[relay].QueryStatus(m.T.Context())
				if err == nil && isExpected(&status) {
					break
				}
			}
			return time.Since(start).Round(time.Millisecond)
		}
		waiters.Go(func() {
			untilCommit[index] = measureWait(hasCurrentPrimary)
			untilReady[index] = measureWait(func(status *client.RelayStatus) bool { return status.Ready })
		})
	}
	waiters.Wait()
	return untilCommit, untilReady
}

func hasCurrentPrimary(status *client.RelayStatus) bool {
	return slices.ContainsFunc(status.Replicas, func(r client.Replica) bool { return r.Primary && r.State == "caught_up" })
}

// reportDurations logs durations, and returns the share of them that is below limit.
func reportDurations(t *testing.T, description string, durations []time.Duration, limit time.Duration) float64 {
	slices.Sort(durations)
	count, _ := slices.BinarySearch(durations, limit)
	t.Logf("%d of %d relays %s within %v; median %v, maximum %v", count, len(durations), description, limit, durations[len(durations)/2], slices.Max(durations))
	return float64(count) / float64(len(durations))
}

package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/bench"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// runMainVariable makes the test binary act as meshlab, so that it can be a bench and its relays.
const runMainVariable = "MESHLAB_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	m.Run()
}

type invocation struct {
	*exec.Cmd
	output, progress bytes.Buffer
}

func startMeshlab(t *testing.T, directory, commandLine string) *invocation {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	run := &invocation{Cmd: exec.CommandContext(t.Context(), executable, strings.Fields(commandLine+" --json")...)}
	run.Dir, run.Stdout, run.Stderr = directory, &run.output, &run.progress
	run.Env = append(os.Environ(), runMainVariable+"=1")
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	return run
}

func awaitResult[Result any](t *testing.T, run *invocation) (result Result) {
	t.Helper()
	if err := run.Wait(); err != nil {
		t.Fatalf("%v: %v\n%s", run.Args[1:], err, &run.progress)
	}
	if err := json.Unmarshal(run.output.Bytes(), &result); err != nil {
		t.Fatalf("%v printed %q: %v", run.Args[1:], &run.output, err)
	}
	return result
}

func runMeshlab[Result any](t *testing.T, directory, commandLine string) Result {
	t.Helper()
	return awaitResult[Result](t, startMeshlab(t, directory, commandLine))
}

func TestBenchKeepsPromisesThroughFaults(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runMeshlab[any](t, directory, `generate --accounts 240 --relays 12 --rate 100 --duration 4s --out workload
		--fault at=300ms,action=kill,hubs=2,for=700ms --fault at=500ms,action=epoch,share=0.5
		--fault at=1200ms,action=pause,relay=4,for=600ms --fault at=2s,action=wipe,relay=5,for=300ms
		--fault at=2500ms,action=partition,share=0.5,for=700ms --fault at=3500ms,action=kill,relay=6`)
	result := runMeshlab[bench.Result](t, directory, "bench --workload workload --history history --plot plot.svg --rtt 10ms --warmup 0s --epoch-lead 1s --ack-interval 200ms")
	if result.Sent != 400 || result.Saved < 200 || result.Delivered != result.Saved || result.Eligible == result.Sent || result.RefusalCauses["relay_down"] == 0 {
		t.Errorf("unexpected counts: %+v", result.Report)
	}
	if len(result.Digests) != 2 || result.FinalEpochs[2] != 12 || len(result.Hops) < 3 || result.P50 < 5 {
		t.Errorf("digests %v, final epochs %v, hops %v, p50 %v", result.Digests, result.FinalEpochs, result.Hops, result.P50)
	}
	if min(result.PacketsPerMessage, result.BytesPerMessage, result.SyncsPerMessage, result.AttemptsPerMessage,
		result.GreedySuccess, result.FirstAttemptSuccess, result.BusiestTransitShare) == 0 {
		t.Errorf("a figure is 0, so the relays have no counter of the expected name: %v", result.Counters)
	}
	if b := result.Breakdown; b.Limit.RoundTripMillis != 10 || b.Limit.P99Millis < 15 || b.ShardUtilization.Max == 0 || len(b.SlowRelays) == 0 {
		t.Errorf("the breakdown lacks a figure: %+v", b)
	}
	if checked := runMeshlab[*history.Report](t, directory, "check history"); !reflect.DeepEqual(checked, result.Report) {
		t.Errorf("check reports %+v, and bench %+v", checked, result.Report)
	}
	var plot struct {
		Series []struct{} `xml:"polyline"`
	}
	if image, _ := os.ReadFile(filepath.Join(directory, "plot.svg")); xml.Unmarshal(image, &plot) != nil || len(plot.Series) != 2 {
		t.Errorf("the plot is not an image with two series: %s", image)
	}
}

func TestPhonesKeepPromisesThroughARestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runMeshlab[any](t, directory, "generate --accounts 120 --relays 4 --rate 100 --duration 3s --out workload --fault at=500ms,action=kill,relay=0,for=500ms")
	result := runMeshlab[bench.Result](t, directory, "bench --workload workload --warmup 0s --phones --slow-phones 0.2 --sleeping-phones 0.2")
	if result.Sent != 300 || result.Saved < 150 || result.Delivered != result.Saved {
		t.Errorf("unexpected counts: %+v", result.Report)
	}
}

func TestIsolatedRelayFetchesEpochIntoPrivateCache(t *testing.T) {
	t.Parallel()
	affinity, err := exec.CommandContext(t.Context(), "taskset", "--cpu-list", "--pid", strconv.Itoa(os.Getpid())).Output()
	if err != nil {
		t.Skipf("taskset is unavailable: %v", err)
	}
	directory, fields := t.TempDir(), strings.Fields(string(affinity))
	runMeshlab[any](t, directory, "generate --accounts 60 --relays 3 --rate 100 --duration 8s --out workload --fault at=1s,action=epoch,share=0.5")
	result := runMeshlab[bench.Result](t, directory, "bench --workload workload --dir cluster --warmup 0s --epoch-lead 1s --isolated-relay-cpus "+fields[len(fields)-1])
	if len(result.EpochChanges) != 1 {
		t.Fatalf("epoch changes are %+v, expected one", result.EpochChanges)
	}
	if change := result.EpochChanges[0]; change.Epoch != 2 || change.RelinkedSeconds < change.EmbeddedSeconds || change.Before.Messages == 0 || change.Before.Messages >= result.Timeline[0].Sent {
		t.Errorf("unexpected epoch change %+v; the first second has %d messages", change, result.Timeline[0].Sent)
	}
	if tables, _ := filepath.Glob(filepath.Join(directory, "cluster/cache/private/*.addresses")); len(tables) != 2 {
		t.Errorf("the private cache has the address tables %v, expected 2", tables)
	}
}

func TestBenchHandlesUnusualRows(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Relay 1 hosts nobody, "idle" is hosted nowhere, and "late" is not in the first epoch.
	for name, content := range map[string]string{
		"follows.csv":   "follower,followee\na,b/c d\nb/c d,idle\n",
		"placement.csv": "account,relay\nlate,0\na,0\nb/c d,2\n",
		"trace.csv": "offset_ms,sender,recipient,body_bytes\n0,a,b/c d,0\n0,a,b/c d,1\n0,a,b/c d,16385\n0,a,b/c d,16384\n0,a,a,9\n" +
			"1,a,nobody,9\n1,idle,a,9\n1,late,a,9\n2,b/c d,a,1000000\n2,b/c d,a,9\n",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, mode := range []string{"--sent-events", "--single-sends", "--phones"} {
		result := runMeshlab[bench.Result](t, directory, "bench --workload . --warmup 0s --ack-interval 100ms "+mode)
		if result.Relays != 3 || result.Delivered != 5 || result.Refused != 5 || result.RefusalCauses["unknown_recipient"] != 1 || result.P99 != history.Infinite {
			t.Errorf("%s: unexpected counts: %+v", mode, result.Report)
		}
	}
}

func TestShardsMergeAfterOneIsKilledAndResumed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runMeshlab[any](t, directory, `generate --compact --accounts 160 --relays 8 --rate 100 --duration 4s --out workload
		--fault at=200ms,action=epoch,share=0.1 --fault at=900ms,action=outage,shard=1/2,for=3s`)
	var reservation cluster.PortReservation
	defer reservation.Release()
	ports, err := reservation.Reserve(16)
	if err != nil {
		t.Fatal(err)
	}
	var commands [2]string
	for index := range commands {
		commands[index] = fmt.Sprintf(" --workload workload --shard %d/2 --dir shard%[1]d --base-port %d --bootstrap 127.0.0.1:%d", index, ports[8*index], ports[0])
		runMeshlab[any](t, directory, "prepare"+commands[index])
	}
	// A refused start must leave no history, from which the next one would resume.
	late := startMeshlab(t, directory, "bench --resume --start 1 --history history0 --summary summary0"+commands[0])
	if late.Wait() == nil || !strings.Contains(late.progress.String(), "--start passed") {
		t.Errorf("bench with a past --start printed %s", &late.progress)
	}
	start := time.Now().Add(8 * time.Second).Truncate(time.Second)
	startShard := func(index int) *invocation {
		return startMeshlab(t, directory, "bench --resume --drain 12s --start "+strconv.FormatInt(start.Unix(), 10)+commands[index]+
			fmt.Sprintf(" --history history%d --summary summary%[1]d --epoch-lead 1s --ack-interval 300ms", index))
	}
	first, second := startShard(0), startShard(1)
	time.Sleep(time.Until(start.Add(time.Second)))
	_ = second.Process.Kill()
	_ = second.Wait()
	awaitResult[any](t, startShard(1))
	awaitResult[any](t, first)

	result := runMeshlab[bench.Result](t, directory, "merge summary1 summary0")
	if result.Sent != 400 || result.Saved < 150 || result.Delivered != result.Saved || result.ResumedShards != 1 || result.FinalEpochs[2] != 8 {
		t.Errorf("%d shards resumed, final epochs %v, counts %+v", result.ResumedShards, result.FinalEpochs, result.Report)
	}
	if incomplete := startMeshlab(t, directory, "merge summary0"); incomplete.Wait() == nil || !strings.Contains(incomplete.progress.String(), "shards [1] have no summary") {
		t.Errorf("merge of one summary printed %s", &incomplete.progress)
	}
}

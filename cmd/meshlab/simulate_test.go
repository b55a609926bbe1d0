package main

import (
	"reflect"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/sim"
)

func TestSimulateReplaysAWorkloadFromItsSeed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runMeshlab[any](t, directory, `generate --accounts 100 --relays 10 --rate 10 --duration 30s --out workload
		--fault at=1s,action=epoch,share=0.5 --fault at=5s,action=wipe,relay=5,for=3s --fault at=20s,action=kill,relay=6`)
	result := runMeshlab[sim.Result](t, directory, "simulate --workload workload --seed 7 --history history")
	if result.Sent != 300 || result.Delivered != result.Saved || len(result.DeliveredByEpoch) != 2 || result.Counters["replica_restored_bytes"] == 0 {
		t.Errorf("unexpected counts: %+v", result.Report)
	}
	if checked := runMeshlab[*history.Report](t, directory, "check history"); !reflect.DeepEqual(checked, result.Report) {
		t.Errorf("check reports %+v, and simulate %+v", checked, result.Report)
	}
	for seed, expectsSame := range map[string]bool{"7": true, "8": false} {
		other := runMeshlab[sim.Result](t, directory, "simulate --workload workload --seed "+seed)
		if (other.Fingerprint == result.Fingerprint) != expectsSame {
			t.Errorf("seed %s has fingerprint %s, and seed 7 had %s", seed, other.Fingerprint, result.Fingerprint)
		}
	}
}

func TestSimulateAimsTheFaultsOfAGroupAtItsLeader(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runMeshlab[any](t, directory, `generate --accounts 300 --relays 6 --placement zipf --largest-share 0.4 --rate 20 --duration 45s --out workload
		--fault at=2s,action=kill,relay=0,for=6s --fault at=15s,action=pause,relay=0,for=10s --fault at=35s,action=wipe,relay=0`)
	result := runMeshlab[sim.Result](t, directory, "simulate --workload workload --groups 2 --group-shards 2 --history history")
	if result.Relays != 10 || result.Delivered != 900 || result.Eligible != 900 || result.Max < 500 || result.Max > 5000 {
		t.Errorf("%d relays have the report %+v, expected 10, and 900 deliveries of which the slowest takes 0.5 to 5 s", result.Relays, result.Report)
	}
	if checked := runMeshlab[*history.Report](t, directory, "check history"); !reflect.DeepEqual(checked, result.Report) {
		t.Errorf("check reports %+v, and simulate %+v", checked, result.Report)
	}
}

func TestSimulateRejectsInvalidFlags(t *testing.T) {
	for flags, expected := range map[string]string{
		"--seeds 0": "expected at least 1", "--rtt 5ms": "need --workload", "--workers -1": "negative", "--workload absent": "absent",
		"--groups 1": "need --workload", "--workload absent --groups 1 --group-size 2": "group size is 2",
	} {
		run := startMeshlab(t, t.TempDir(), "simulate "+flags)
		if err := run.Wait(); err == nil || !strings.Contains(run.progress.String(), expected) {
			t.Errorf("%s: error %v and output %q, expected %q", flags, err, &run.progress, expected)
		}
	}
}

package relay_test

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func hasSameMachineProblem(status client.RelayStatus) bool {
	return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "same machine") })
}

func TestStatusSaysWhenBothCopiesAreOnOneMachine(t *testing.T) {
	relays := startRelays(t, 1, 1)
	r := relays[0]
	status := r.waitForShards(1)
	if hasSameMachineProblem(status) || !status.Replicas[0].SameMachine {
		t.Fatalf("a test cluster has the problems %q and the replicas %+v", status.Problems, status.Replicas)
	}
	if other := relays[1].waitForShards(1); len(status.HeldLogs) != 1 || status.HeldLogs[0].RelayID != other.RelayID || status.HeldLogs[0].Bytes == 0 {
		t.Errorf("the held logs are %+v, expected that of %s", status.HeldLogs, other.RelayID)
	}

	r.stop()
	settings, err := r.KeysDirectory.ReadSettings()
	var limits map[string]map[string]any
	apitest.RequireNoError(t, errors.Join(err, config.DecodeStrict(settings.Limits, &limits)))
	delete(limits["replica"], "allow_same_machine")
	settings.Limits, err = json.Marshal(limits)
	apitest.RequireNoError(t, errors.Join(err, r.KeysDirectory.WriteSettings(settings)))
	r.start()
	if status = r.waitForShards(1); !hasSameMachineProblem(status) {
		t.Fatalf("with default limits the problems are %q", status.Problems)
	}
}

func TestRelaysStartAfterAChangeOfOwner(t *testing.T) {
	relays := startRelays(t, 1, 1)
	relays[0].sendToAll(relays[1], "before")
	relays[1].expectBodies("before")
	for _, r := range relays {
		r.stop()
		for _, directory := range []string{string(r.KeysDirectory), r.DataDirectory} {
			apitest.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
				return errors.Join(err, os.Lchown(path, os.Getuid(), os.Getgid()))
			}))
		}
	}
	for _, r := range relays {
		r.start()
	}
	relays[1].waitForShards(1)
	relays[1].expectBodies("before")
}

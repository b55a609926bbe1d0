package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
)

// runPublisherCommand runs a command line with --json and returns its result.
func runPublisherCommand(t *testing.T, commandLine string) (result map[string]any, err error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append(strings.Fields(commandLine), "--json"))
	root.SetIn(strings.NewReader("follower,followee\nalice,bob\n"))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	if err = root.ExecuteContext(t.Context()); err == nil {
		err = json.Unmarshal(output.Bytes(), &result)
	}
	return result, err
}

func TestPublishersCosignAKeylessLaunch(t *testing.T) {
	t.Chdir(t.TempDir())
	mustRun := func(commandLine string) map[string]any {
		result, err := runPublisherCommand(t, commandLine)
		if err != nil {
			t.Fatalf("%s: %v", commandLine, err)
		}
		return result
	}
	keys := mustRun("network keygen")["public_key"].(string) + "," + mustRun("network keygen --out second.key")["public_key"].(string)
	mustRun("network init --name commons --bootstrap relay.invalid:7400 --publisher " + keys)
	if result := mustRun("graph import --follows - --out graph.snapshot"); result["accounts"] != 2.0 || result["follows"] != 1.0 {
		t.Fatalf("import result is %v", result)
	}
	mustRun("epoch sign --snapshot graph.snapshot")
	mustRun("epoch sign epoch.json --snapshot graph.snapshot --key second.key")
	if result := mustRun("epoch sign --snapshot graph.snapshot"); result["epoch"] != 1.0 || result["signatures"] != 2.0 {
		t.Fatalf("signing again gave %v, expected epoch 1 with both signatures", result)
	}
	for path, commandLine := range map[string]string{
		"network.json":   "network init --name other --bootstrap relay.invalid:7400",
		"publisher.key":  "network keygen",
		"graph.snapshot": "epoch sign --snapshot graph.snapshot --out graph.snapshot",
	} {
		before, _ := os.ReadFile(path)
		_, err := runPublisherCommand(t, commandLine)
		if after, _ := os.ReadFile(path); err == nil || !bytes.Equal(before, after) {
			t.Errorf("%q did not refuse to overwrite %s", commandLine, path)
		}
	}
}

func TestHugeFilesAreRefusedAsSmallInputs(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{
		"network init --name commons --bootstrap relay.invalid:7400",
		"graph import --follows - --out graph.snapshot",
		"epoch sign --snapshot graph.snapshot",
	} {
		if _, err := runPublisherCommand(t, commandLine); err != nil {
			t.Fatalf("%s: %v", commandLine, err)
		}
	}
	if err := errors.Join(os.WriteFile("huge", nil, 0o600), os.Truncate("huge", 2<<30)); err != nil {
		t.Fatal(err)
	}
	for _, commandLine := range []string{
		"init --dir relay --network huge",
		"epoch sign --snapshot graph.snapshot --network huge",
		"epoch sign --snapshot graph.snapshot --key huge",
		"epoch sign --snapshot graph.snapshot --previous huge",
		"epoch sign --snapshot graph.snapshot --out huge",
		"epoch sign huge --snapshot graph.snapshot --out cosigned.json",
		"epoch publish huge",
		"epoch publish epoch.json --network huge",
		"status --url https://127.0.0.1:1 --token token --ca-file huge",
	} {
		if _, err := runPublisherCommand(t, commandLine); err == nil || !strings.Contains(err.Error(), "huge: file exceeds the size limit") {
			t.Errorf("%q gave %v, expected the size limit", commandLine, err)
		}
	}
}

package command

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// runPublisherCommand runs a command line with --json and returns its result.
func runPublisherCommand(t *testing.T, commandLine string) (result map[string]any, err error) {
	var output bytes.Buffer
	root := NewRoot()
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

func TestPublisherRevisesASnapshotAndGivesANewBaseALongLead(t *testing.T) {
	t.Chdir(t.TempDir())
	mustRun := func(commandLine string) map[string]any {
		result, err := runPublisherCommand(t, commandLine)
		if err != nil {
			t.Fatalf("%s: %v", commandLine, err)
		}
		return result
	}
	mustRun("network init --name commons --bootstrap relay.invalid:7400")
	var angles []string
	for _, step := range []struct {
		follows, flags             string
		revisions, number, minutes float64
	}{
		{"alice,bob\ncarol,bob\ndave,carol", "", 0, 1, 5},
		{"alice,bob\ncarol,bob\nerin,carol", "--previous graph.snapshot", 1, 2, 5},
		{"erin,carol\nalice,bob\ncarol,bob", "--previous graph.snapshot", 1, 2, 5}, // unchanged
		{"alice,bob\ncarol,bob\nerin,carol", "", 0, 3, 30},
		{"alice,bob\ncarol,bob\nerin,alice", "--previous graph.snapshot", 1, 4, 30}, // waits for its base
	} {
		if err := os.WriteFile("follows.csv", []byte("follower,followee\n"+step.follows), 0o600); err != nil {
			t.Fatal(err)
		}
		imported := mustRun("graph import --follows follows.csv --out graph.snapshot " + step.flags)
		signed, embedded := mustRun("epoch sign --snapshot graph.snapshot"), mustRun("embed graph.snapshot --csv addresses.csv")
		manifest, err := readManifest("epoch.json")
		if err != nil {
			t.Fatal(err)
		}
		if imported["revisions"] != step.revisions || imported["accounts"] != 4.0 || embedded["accounts"] != 4.0 || signed["epoch"] != step.number ||
			math.Round(manifest.ActivatesAt.Sub(manifest.IssuedAt).Minutes()) != step.minutes {
			t.Fatalf("got %v, %v and %+v, expected %+v", imported, embedded, manifest.Manifest, step)
		}
		addresses, _ := os.ReadFile("addresses.csv")
		if strings.Count(string(addresses), "\n") != 5 {
			t.Fatalf("the addresses are %q, expected a header and four accounts", addresses)
		}
		angles = append(angles, regexp.MustCompile(`alice,.*,(.*)`).FindStringSubmatch(string(addresses))[1])
	}
	if angles[0] != angles[1] {
		t.Errorf("an account without changes moved from angle %s to %s", angles[0], angles[1])
	}
	for _, previous := range []string{"missing.snapshot", "follows.csv"} {
		if _, err := runPublisherCommand(t, "graph import --follows follows.csv --out graph.snapshot --previous "+previous); err == nil || !strings.Contains(err.Error(), previous) {
			t.Errorf("--previous %s gave error %v", previous, err)
		}
	}
}

// importTree imports 50 accounts and newcomers.
func importTree(t *testing.T, flags string, newcomers ...string) {
	follows := formatFollows("%s,%s", "a")
	for _, newcomer := range newcomers {
		follows += newcomer + ",a0\n"
	}
	if _, err := importTables(t, tables{follows: follows}, flags); err != nil {
		t.Fatal(err)
	}
}

func TestNewBaseGetsItsLeadTimeAlthoughARevisionFollowedItsImport(t *testing.T) {
	const previous, sign = "--previous graph.snapshot", "epoch sign --snapshot graph.snapshot"
	createRecords(t)
	importTree(t, "")
	mustRunCommand(t, sign)
	importTree(t, previous, "first")
	mustRunCommand(t, sign)
	importTree(t, "", "first", "second")
	importTree(t, previous, "first", "second", "third")
	signedAt := time.Now()
	if activatesAt, err := time.Parse(time.RFC3339, mustRunCommand(t, sign)["activates_at"].(string)); err != nil || activatesAt.Sub(signedAt) < 29*time.Minute {
		t.Errorf("the epoch activates at %v with the error %v, expected 30 minutes after %v", activatesAt, err, signedAt)
	}
}

func TestCosignerWithoutItsLedgerSignsNoSecondManifestOfANumber(t *testing.T) {
	t.Chdir(t.TempDir())
	var keys []string
	for index := range 3 {
		keys = append(keys, mustRunCommand(t, fmt.Sprintf("network keygen --out %d.key", index))["public_key"].(string))
	}
	mustRunCommand(t, "network init --name test --test --bootstrap relay.invalid:7400 --publisher "+strings.Join(keys, ","))
	const sign = "epoch sign --snapshot graph.snapshot --key "
	for index, commands := range [][]string{{"0.key --out 1.json", "1.key 1.json", "2.key 1.json"}, {"0.key --out first.json", "1.key first.json"}, {"2.key --out second.json"}} {
		importTree(t, "", fmt.Sprint("newcomer", index))
		for _, command := range commands {
			mustRunCommand(t, sign+command)
		}
	}
	if err := os.Remove("1.key.ledger"); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{"1.key second.json", "1.key second.json --previous first.json"} {
		if _, err := runPublisherCommand(t, sign+command); err == nil {
			t.Fatalf("%q has signed another epoch 2", command)
		}
	}
	mustRunCommand(t, sign+"2.key --previous first.json --out 3.json")
	mustRunCommand(t, sign+"1.key 3.json --previous first.json")
}

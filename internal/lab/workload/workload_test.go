package workload

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

// loadFiles loads a minimal workload in which overrides replaces some files.
func loadFiles(t *testing.T, overrides map[string]string) (*Workload, error) {
	t.Helper()
	files := map[string]string{PlacementFile: "account,relay\na,0\nb,1\n", TraceFile: "offset_ms,sender,recipient,body_bytes\n"}
	maps.Copy(files, overrides)
	directory := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Load(directory)
}

func TestLoadAcceptsEdgeCases(t *testing.T) {
	load, err := loadFiles(t, map[string]string{
		PlacementFile: "\ufeffRelay, Account\r\n3,\"a,b\"\r\n\r\n0,c\r\n0,c",
		TraceFile:     "offset_ms,sender,recipient,body_bytes,note\n0,c,nobody,0,x\n0.5,nobody,\"a,b\",20000\n",
		FaultsFile:    "offset_ms,action,target\n9,heal\n5,kill," + strings.Repeat("7 2 ", 20000) + "\n9,epoch,next.csv\n",
		"next.csv":    "follower,followee\n",
	})
	if err != nil {
		t.Fatal(err)
	}
	actual := []any{load.RelayCount, load.Handles, load.Homes, load.Trace, load.Faults, load.GetAccountsPath()}
	expected := []any{8, []string{"a,b", "c", "nobody"}, []int32{3, 0, NoRelay}, []Send{{0, 1, 2, 0, false}, {0, 2, 0, 20000, false}}, []Fault{
		{Offset: 5 * time.Millisecond, Action: Kill, Relays: []int{2, 7}},
		{Offset: 9 * time.Millisecond, Action: Heal},
		{Offset: 9 * time.Millisecond, Action: Epoch, File: "next.csv"},
	}, ""}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("loaded %v, expected %v", actual, expected)
	}
}

func TestLoadNamesFileLineAndCause(t *testing.T) {
	const trace, faults = "offset_ms,sender,recipient,body_bytes\n", "offset_ms,action,target\n"
	const lists = "offset_ms,sender,recipient,body_bytes,same_message\n"
	for _, test := range []struct{ file, content, expected string }{
		{PlacementFile, "", `placement.csv: the header row has no column "account"`},
		{PlacementFile, "account,relay\na,-1\n", `placement.csv:2: relay "-1"`},
		{PlacementFile, "account,relay\na,0\na,1\n", `placement.csv:3: account "a" is on both`},
		{TraceFile, trace + "5,a,b,1\n4,a,b,1\n", "trace.csv:3: offset_ms 4 is below"},
		{TraceFile, trace + "NaN,a,b,1\n", `trace.csv:2: offset_ms "NaN"`},
		{TraceFile, trace + "1,a,b\n", `trace.csv:2: body_bytes ""`},
		{TraceFile, trace + "1,,b,1\n", "trace.csv:2: sender or recipient is empty"},
		{TraceFile, lists + "1,a,b,1,1\n", `trace.csv:2: same_message is "1"`},
		{TraceFile, lists + "1,a,b,1,\n1,b,c,1,1\n", "trace.csv:3: the rows of one message differ"},
		{TraceFile, lists + "1,a,b,1,\n1,a,b,1,1\n", "trace.csv:3: one message has a recipient twice"},
		{FaultsFile, faults + "1,explode,1\n", `faults.csv:2: unknown action "explode"`},
		{FaultsFile, faults + "1,kill,1,2\n", "faults.csv:2: the row has 4 fields"},
		{FaultsFile, faults + "1,epoch,missing.csv\n", `faults.csv:2: the target "missing.csv"`},
	} {
		if _, err := loadFiles(t, map[string]string{test.file: test.content}); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %s", err, test.expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add("a,0\n", "1,a,b,5\n", "1,kill,0 4\n")
	f.Fuzz(func(t *testing.T, placement, trace, faults string) {
		load, err := loadFiles(t, map[string]string{
			PlacementFile: "account,relay\n" + placement,
			TraceFile:     "offset_ms,sender,recipient,body_bytes\n" + trace,
			FaultsFile:    "offset_ms,action,target\n" + faults,
		})
		if err == nil && len(load.GroupByRelay()) > MaxRelays {
			t.Fatalf("accepted %d relays", load.RelayCount)
		}
	})
}

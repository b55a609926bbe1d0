package command

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

func TestRetireDeletesOnlyImportedAccounts(t *testing.T) {
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(runMainVariable, "1")
	t.Chdir(t.TempDir())
	runProgram(t, program, "cluster", "up", "--relays", "4", "--detach")
	t.Cleanup(func() { runProgram(t, program, "cluster", "down") })
	descriptor, err := cluster.Load(cluster.DefaultDirectory)
	if err != nil {
		t.Fatal(err)
	}
	source := descriptor.FindHome("carol")
	sourceIndex, destinationIndex := strconv.Itoa(source.Index), strconv.Itoa((source.Index+1)%4)
	readStatus := func(index string) (status client.RelayStatus) {
		if err := json.Unmarshal([]byte(runProgram(t, program, "status", "--json", "--relay", index)), &status); err != nil {
			t.Fatal(err)
		}
		return status
	}
	retire := []string{program, "retire", "--relay", sourceIndex}
	expectRefusal := func(expected string, flags ...string) {
		t.Helper()
		output, err := exec.Command(program, append(retire[1:], flags...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) || strings.Contains(string(output), "safe to stop") {
			t.Fatalf("retire %v: error %v, output %q; expected a refusal with %q", flags, err, output, expected)
		}
		if count := readStatus(sourceIndex).Accounts; count != len(source.Accounts) {
			t.Fatalf("after retire %v the relay has %d accounts, expected %d", flags, count, len(source.Accounts))
		}
	}
	runProgram(t, program, "send", "--from", "alice", "--to", "carol", "--wait", "before the move")

	destinationID := readStatus(destinationIndex).RelayID
	expectRefusal(`"carol"`)
	expectRefusal("which is this relay", "--to", readStatus(sourceIndex).RelayID, "--out", "exports")
	expectRefusal("no other relay answers", "--to", "0123456789abcdef", "--out", "exports", "--timeout", "1s")
	expectRefusal(`Skipped account "carol"`, "--to", destinationID, "--out", "exports", "--timeout", "0s")
	expectRefusal("no other relay answers", "--to", destinationID, "--out", "exports", "--timeout", "0s", "--redirect", "--force")

	files, _ := filepath.Glob("exports/*.export")
	for _, file := range files {
		runProgram(t, program, "account", "import", file, "--relay", destinationIndex)
	}
	if output := runProgram(t, append(retire, "--to", destinationID, "--out", "exports", "--timeout", "1m")...); !strings.Contains(output, "safe to stop") {
		t.Errorf("after the imports, retire printed %q", output)
	}
	runProgram(t, retire...)

	if err := syscall.Kill(source.PID, syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	waitForReadyCount(t, program, 3)
	token := strings.Split(runProgram(t, program, "account", "token", "reissue", "carol", "--relay", destinationIndex), "\t")[2] // the forced redirect has voided it
	if inbox := runProgram(t, program, "inbox", "carol", "--relay", destinationIndex, "--token", token); !strings.Contains(inbox, "before the move") {
		t.Errorf("at the new relay, the inbox is %q", inbox)
	}
}

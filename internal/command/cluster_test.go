package command

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kballard/go-shellquote"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// runMainVariable makes the test binary act as hypermesh, so that it can be a launcher and its relays.
const runMainVariable = "HYPERMESH_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(cli.Execute(NewRoot()))
	}
	m.Run()
}

func runProgram(t *testing.T, arguments ...string) string {
	t.Helper()
	var progress strings.Builder
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, &progress)
	}
	return string(output)
}

func waitForReadyCount(t *testing.T, program string, expected int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		var status clusterStatus
		if err := json.Unmarshal([]byte(runProgram(t, program, "cluster", "status", "--json")), &status); err != nil || time.Now().After(deadline) {
			t.Fatalf("status = %+v, %v; expected %d ready relays", status, err, expected)
		}
		isIdle := !slices.ContainsFunc(status.Relays, func(relay cluster.RelayState) bool { return relay.State == cluster.StateUnresponsive })
		if isIdle && status.ReadyCount == expected {
			return
		}
	}
}

func TestClusterLifecycle(t *testing.T) {
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(runMainVariable, "1")
	t.Chdir(t.TempDir())
	guide := runProgram(t, program, "cluster", "up", "--relays", "4", "--detach")
	t.Cleanup(func() { runProgram(t, program, "cluster", "down") })
	printed := map[string][]string{}
	for line := range strings.Lines(guide) {
		if words, _ := shellquote.Split(line); len(words) > 1 {
			printed[words[1]] = words
		}
	}
	runProgram(t, printed["send"]...)
	runProgram(t, printed["trace"]...)

	// The cluster's publisher lists the pool, although "cluster up" has returned.
	invite, _, _ := strings.Cut(runProgram(t, program, "account", "invite"), "\n")
	var created client.SignedUp
	for deadline := time.Now().Add(time.Minute); created.Token == ""; time.Sleep(100 * time.Millisecond) {
		output, err := exec.Command(program, "signup", "dana", "--invite", invite, "--json").Output()
		if err = cmp.Or(err, json.Unmarshal(output, &created)); err != nil && time.Now().After(deadline) {
			t.Fatalf("the sign-up ends with %v", err)
		}
	}
	runProgram(t, program, "send", "--from", created.ID, "--token", created.Token, "--to", "carol", "--wait", "first")

	// A script kills a relay and starts it again, using only cluster.json.
	descriptor, err := cluster.Load(cluster.DefaultDirectory)
	if err != nil {
		t.Fatal(err)
	}
	relay := descriptor.FindHome("carol")
	_ = syscall.Kill(relay.PID, syscall.SIGKILL)
	waitForReadyCount(t, program, 3)
	restarted := exec.CommandContext(t.Context(), relay.Command[0], relay.Command[1:]...)
	if err := restarted.Start(); err != nil {
		t.Fatal(err)
	}
	waitForReadyCount(t, program, 4)
	if output := runProgram(t, program, "cluster", "down"); !strings.Contains(output, "Stopped 4 relays") || restarted.Wait() != nil {
		t.Errorf("down printed %q, and the restarted relay ended with %v", output, restarted.ProcessState)
	}
	if log, err := os.ReadFile(descriptor.Relays[(relay.Index+1)%4].LogFile); !strings.Contains(string(log), "recording a clean shutdown") {
		t.Errorf("a relay did not record its shutdown; log: %s, error: %v", log, err)
	}

	// --resume must install the current program, whatever the relays ran before.
	if err := os.Remove(relay.Command[0]); err != nil {
		t.Fatal(err)
	}
	runProgram(t, program, "cluster", "up", "--resume", "--detach")
	if inbox := runProgram(t, printed["inbox"]...); !strings.Contains(inbox, "hello") {
		t.Errorf("after --resume, the inbox is %q", inbox)
	}
}

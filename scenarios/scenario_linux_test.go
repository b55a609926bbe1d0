// Package scenarios runs the scripts in this directory against the built programs.
package scenarios

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

var isEnabled = flag.Bool("scenarios", false, "run the scenario scripts; they need root, python3, ip, nft, nginx and openssl")

// The exit statuses of a script. Any other is a set-up error.
const (
	passedStatus = 0
	failedStatus = 1
)

const (
	scriptTimeout  = 10 * time.Minute
	cleanupTimeout = 30 * time.Second
	// Some open bugs depend on timing. A script that must pass runs only once.
	maxReproductionAttempts = 5
)

// readKnownIssues returns that section of the README. A script that it links to is an expected failure.
func readKnownIssues(t *testing.T) string {
	t.Helper()
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

func buildPrograms(t *testing.T) (programDirectory string) {
	t.Helper()
	programDirectory = t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", programDirectory, "../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return programDirectory
}

func runScript(t *testing.T, name, programDirectory string) (exitStatus int, output []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", name, programDirectory)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // the script then stops its relays
	command.WaitDelay = cleanupTimeout
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), output
}

func TestScenarios(t *testing.T) {
	if !*isEnabled {
		t.Skip("this test needs the -scenarios flag")
	}
	entries, err := os.ReadDir(".")
	if err != nil {
		t.Fatal(err)
	}
	knownIssues, programDirectory := readKnownIssues(t), buildPrograms(t)
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() || strings.Contains(name, ".") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			isExpectedFailure := strings.Contains(knownIssues, "(scenarios/"+name+")")
			exitStatus, output := runScript(t, name, programDirectory)
			for attempt := 1; isExpectedFailure && exitStatus != failedStatus && attempt < maxReproductionAttempts; attempt++ {
				exitStatus, output = runScript(t, name, programDirectory)
			}
			switch {
			case exitStatus == passedStatus && isExpectedFailure:
				t.Errorf("expected a failure, but the script passed; remove it from the README's known issues\n%s", output)
			case exitStatus == failedStatus && isExpectedFailure && strings.Contains(string(output), "FAIL:"):
				t.Logf("expected failure\n%s", output)
			case exitStatus != passedStatus:
				t.Errorf("exit status %d\n%s", exitStatus, output)
			}
		})
	}
}

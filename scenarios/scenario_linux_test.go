// Package scenarios runs the scripts in this directory against the built programs.
package scenarios

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var isEnabled = flag.Bool("scenarios", false, "run the scenario scripts; they need root, python3, ip, nft, nginx and openssl")

// The exit statuses of a script. Any other is a set-up error.
const (
	passedStatus  = 0
	failedStatus  = 1
	skippedStatus = 77 // the machine lacks something that the script needs
)

const (
	scriptTimeout  = 10 * time.Minute
	cleanupTimeout = 30 * time.Second
	// Some open bugs depend on timing. A script that must pass runs only once.
	maxReproductionAttempts = 5
)

// A script with upgradePrefix starts with the programs of a release, which RELEASED_PROGRAMS names.
const upgradePrefix = "upgrade-"

var releaseCommits = []string{"2d12b00", "748df51", "6b503134", "dc4c931b"}

// readDirective returns the arguments of a script's line "# scenario: NAME ARGUMENT...". The names are
// "expected-failure", for a script that shows a known issue, and "releases", which replaces releaseCommits.
func readDirective(t *testing.T, script, name string) (arguments []string, isPresent bool) {
	t.Helper()
	source, err := os.ReadFile(script)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(source)) {
		if rest, found := strings.CutPrefix(line, "# scenario: "+name); found {
			return strings.Fields(rest), true
		}
	}
	return nil, false
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
}

func buildPrograms(t *testing.T, sourceDirectory string, flags ...string) (programDirectory string) {
	t.Helper()
	programDirectory = t.TempDir()
	runCommand(t, "go", slices.Concat([]string{"build", "-C", sourceDirectory, "-o", programDirectory}, flags, []string{"./cmd/..."})...)
	return programDirectory
}

// buildRelease skips the test in a checkout without the history, such as a shallow clone.
func buildRelease(t *testing.T, commit string) (programDirectory string) {
	t.Helper()
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the repository lacks commit %s", commit)
	}
	sourceDirectory := t.TempDir()
	archive := filepath.Join(sourceDirectory, "source.tar")
	runCommand(t, "git", "-C", "..", "archive", "--output", archive, commit)
	runCommand(t, "tar", "-xf", archive, "-C", sourceDirectory)
	return buildPrograms(t, sourceDirectory)
}

func runScript(t *testing.T, name, programDirectory string, environment ...string) (exitStatus int, output []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", name, programDirectory)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // the script then stops its relays
	command.WaitDelay, command.Env = cleanupTimeout, append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), output
}

func checkScript(t *testing.T, name, programDirectory string, environment ...string) {
	_, isExpectedFailure := readDirective(t, name, "expected-failure")
	exitStatus, output := runScript(t, name, programDirectory, environment...)
	for attempt := 1; isExpectedFailure && exitStatus != failedStatus && exitStatus != skippedStatus && attempt < maxReproductionAttempts; attempt++ {
		exitStatus, output = runScript(t, name, programDirectory, environment...)
	}
	switch {
	case exitStatus == skippedStatus:
		t.Skipf("%s", output)
	case exitStatus == passedStatus && isExpectedFailure:
		t.Errorf("expected a failure, but the script passed; remove its expected-failure directive and its known issue\n%s", output)
	case exitStatus == failedStatus && isExpectedFailure && strings.Contains(string(output), "FAIL:"):
		t.Logf("expected failure\n%s", output)
	case exitStatus != passedStatus:
		t.Errorf("exit status %d\n%s", exitStatus, output)
	}
}

func runUpgrades(t *testing.T, commit, programDirectory string) {
	releasedDirectory := buildRelease(t, commit)
	names, _ := filepath.Glob(upgradePrefix + "*") // the pattern is valid
	names = slices.DeleteFunc(names, func(name string) bool {
		releases, isRestricted := readDirective(t, name, "releases")
		return isRestricted && !slices.Contains(releases, commit)
	})
	commands := []string{"upgrade-keeps-accounts MODE=kill SHARDS=1", "upgrade-keeps-accounts MODE=erase", "upgrade-keeps-accounts MODE=restore"}
	for _, command := range append(commands, names...) {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			words := append(strings.Fields(command), "RELEASED_PROGRAMS="+releasedDirectory)
			checkScript(t, words[0], programDirectory, words[1:]...)
		})
	}
}

func TestScenarios(t *testing.T) {
	if !*isEnabled {
		t.Skip("this test needs the -scenarios flag")
	}
	entries, err := os.ReadDir(".")
	if err != nil {
		t.Fatal(err)
	}
	programDirectory := buildPrograms(t, "..")
	for _, commit := range releaseCommits {
		t.Run("from-"+commit, func(t *testing.T) {
			t.Parallel()
			runUpgrades(t, commit, programDirectory)
		})
	}
	t.Run("to-later-release", func(t *testing.T) {
		t.Parallel()
		laterDirectory := buildLaterRelease(t)
		names, _ := filepath.Glob(laterReleasePrefix + "*") // the pattern is valid
		for _, name := range names {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				checkScript(t, name, programDirectory, "LATER_PROGRAMS="+laterDirectory)
			})
		}
	})
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() || strings.Contains(name, ".") || strings.HasPrefix(name, upgradePrefix) || strings.HasPrefix(name, laterReleasePrefix) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkScript(t, name, programDirectory)
		})
	}
}

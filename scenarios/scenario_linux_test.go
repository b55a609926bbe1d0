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

var releaseCommits = []string{"2d12b00", "748df51"}

// lastReleaseScripts need a feature or the wire version of the last release.
var lastReleaseScripts = []string{"upgrade-after-long-outage-repeats-key", "upgrade-auto-retry-outlasts-epoch", "upgrade-auto-retry-repeats", "upgrade-client-misses-retry-notice", "upgrade-early-backup-skips-shard-search", "upgrade-earlier-release-imports-later-export", "upgrade-earlier-release-shards-become-both-replicas", "upgrade-earlier-sender-repeats-key", "upgrade-expired-key-is-forgotten", "upgrade-filtered-peers-disable-udp", "upgrade-idle-pair-forgets-key-long-after-upgrade", "upgrade-shard-probe-becomes-witness", "upgrade-late-tail-voids-later-settings", "upgrade-offline-recipient-refuses-auto-retry", "upgrade-old-sender-auto-retry-refused", "upgrade-restore-on-new-address-loses-shard", "upgrade-restore-searches-for-shards-over-tcp", "upgrade-restart-forgets-shard-search", "upgrade-restart-returns-to-left-epoch", "upgrade-restore-over-new-key-skips-shard-search", "upgrade-restarted-sender-forgets-expired-key", "upgrade-short-retention-gives-false-delivered", "upgrade-silent-peers-hide-shard", "upgrade-slow-clock-resolves-passed-handle"}

// isKnownIssue reports whether that section of the README links to a script, which is then an expected failure.
func isKnownIssue(t *testing.T, name string) bool {
	t.Helper()
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return strings.Contains(section, "(scenarios/"+name+")")
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
}

func buildPrograms(t *testing.T, sourceDirectory string) (programDirectory string) {
	t.Helper()
	programDirectory = t.TempDir()
	runCommand(t, "go", "build", "-C", sourceDirectory, "-o", programDirectory, "./cmd/...")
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
	isExpectedFailure := isKnownIssue(t, name)
	exitStatus, output := runScript(t, name, programDirectory, environment...)
	for attempt := 1; isExpectedFailure && exitStatus != failedStatus && exitStatus != skippedStatus && attempt < maxReproductionAttempts; attempt++ {
		exitStatus, output = runScript(t, name, programDirectory, environment...)
	}
	switch {
	case exitStatus == skippedStatus:
		t.Skipf("%s", output)
	case exitStatus == passedStatus && isExpectedFailure:
		t.Errorf("expected a failure, but the script passed; remove it from the README's known issues\n%s", output)
	case exitStatus == failedStatus && isExpectedFailure && strings.Contains(string(output), "FAIL:"):
		t.Logf("expected failure\n%s", output)
	case exitStatus != passedStatus:
		t.Errorf("exit status %d\n%s", exitStatus, output)
	}
}

func runUpgrades(t *testing.T, commit, programDirectory string) {
	releasedDirectory := buildRelease(t, commit)
	names, _ := filepath.Glob(upgradePrefix + "*") // the pattern is valid
	if commit != releaseCommits[len(releaseCommits)-1] {
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(lastReleaseScripts, name) })
	}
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
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() || strings.Contains(name, ".") || strings.HasPrefix(name, upgradePrefix) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkScript(t, name, programDirectory)
		})
	}
}

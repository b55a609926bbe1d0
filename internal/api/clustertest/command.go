package clustertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// NewCommand returns hypermesh with the words of line, and then extra, as its arguments.
func (c *Cluster) NewCommand(line string, extra ...string) *exec.Cmd {
	command := exec.CommandContext(c.T.Context(), filepath.Join(BinaryDirectory, "hypermesh"), append(strings.Fields(line), extra...)...)
	command.Dir, command.Env = c.WorkingDirectory, []string{"HOME=" + c.WorkingDirectory}
	return command
}

// SetAccountEnvironment gives command the environment of an account's owner.
func (c *Cluster) SetAccountEnvironment(command *exec.Cmd, handle string) *exec.Cmd {
	home := c.FindHome(handle)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HYPERMESH_URL=" + home.APIURL, "HYPERMESH_ACCOUNT=" + handle, "HYPERMESH_TOKEN=" + home.Accounts[handle]}
	return command
}

// CaptureOutput runs command, which must succeed, and returns its standard output.
func (c *Cluster) CaptureOutput(command *exec.Cmd) string {
	c.T.Helper()
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		c.T.Fatalf("%v: %v\n%s%s", command.Args[1:], err, output, &diagnostics)
	}
	return string(output)
}

// RunCommand is CaptureOutput of NewCommand.
func (c *Cluster) RunCommand(line string, extra ...string) string {
	c.T.Helper()
	return c.CaptureOutput(c.NewCommand(line, extra...))
}

// RunJSON is RunCommand with --json, and decodes the output.
func RunJSON[T any](c *Cluster, line string, extra ...string) (result T) {
	c.T.Helper()
	apitest.RequireNoError(c.T, json.Unmarshal([]byte(c.RunCommand("--json "+line, extra...)), &result))
	return result
}

// ReissueToken returns the replacement of token, which must be void, and the only void one of its account.
func (c *Cluster) ReissueToken(relayIndex int, handle, token string) string {
	c.T.Helper()
	line := RunJSON[struct{ Replaces, Token string }](c, "account token reissue --relay", strconv.Itoa(relayIndex), handle)
	if expected := client.HashToken(token).SHA256[:16]; line.Replaces != expected {
		c.T.Fatalf("the replaced token of %s is %s, expected %s", handle, line.Replaces, expected)
	}
	return line.Token
}

// ExpectFailure runs a command that must fail with expectedText in its output.
func (c *Cluster) ExpectFailure(expectedText, line string, extra ...string) {
	c.T.Helper()
	if output, err := c.NewCommand(line, extra...).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		c.T.Errorf("%s: output is %q with error %v, expected a failure with %q", line, output, err, expectedText)
	}
}

// WriteFile writes a file in WorkingDirectory.
func (c *Cluster) WriteFile(name, content string) {
	apitest.RequireNoError(c.T, os.WriteFile(filepath.Join(c.WorkingDirectory, name), []byte(content), 0o600))
}

// ImportAndPublish activates the epoch of follows.csv and enrolments.csv.
func (c *Cluster) ImportAndPublish(epochNumber uint64, importOptions ...string) {
	snapshotPath := filepath.Join(c.WorkingDirectory, fmt.Sprint(epochNumber, ".snapshot"))
	c.RunCommand("graph import --follows follows.csv --enrolments enrolments.csv --test-keys --out", append([]string{snapshotPath}, importOptions...)...)
	apitest.RequireNoError(c.T, c.PublishEpoch(c.T.Context(), epochNumber, snapshotPath, time.Second, c.Processes))
	c.waitForEpoch(epochNumber)
}

// PublishRequests activates an epoch with the relays' sign-up requests. A sign-up waits only 10 s for it, and an embedding has a low priority.
func (c *Cluster) PublishRequests() {
	c.waitForEpoch(RunJSON[struct{ Epoch uint64 }](c, "cluster publish").Epoch)
}

func (c *Cluster) waitForEpoch(epochNumber uint64) {
	for _, process := range c.Processes {
		apitest.WaitUntil(c.T, "the epoch is active", func() bool {
			status, _ := process.QueryStatus(c.T.Context())
			return status.Epoch == epochNumber
		})
	}
}

// ExpectText fails the test unless output contains each of expectedTexts.
func ExpectText(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Errorf("output does not contain %q:\n%s", expected, output)
		}
	}
}

// ExportWithPendingSend exports alice for relay 2, after prepare and a send to a deleted account.
func (c *Cluster) ExportWithPendingSend(prepare func()) client.Saved {
	c.RunCommand("account delete --yes --relay 1 bob")
	saved := SendMessage(c.T, c.OpenAccount("alice"), client.Message{To: "bob", Body: "pending"})
	prepare()
	c.RunCommand("account export alice --out alice.export --to", c.GetRelayID(2))
	return saved
}

// GetRelayID returns the ID of a running relay.
func (c *Cluster) GetRelayID(index int) string {
	return RunJSON[client.RelayStatus](c, "status --relay", strconv.Itoa(index)).RelayID
}

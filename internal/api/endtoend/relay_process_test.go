package endtoend

import (
	"encoding/json"
	"os/exec"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// relayProcess is a relay of a testCluster that runs with an environment of its own.
type relayProcess struct{ *exec.Cmd }

// startRelayProcess requires that the cluster's own process of that relay has ended.
func (c *testCluster) startRelayProcess(index int, environment ...string) *relayProcess {
	process := &relayProcess{c.newCommand("relay --dir", string(c.Processes[index].KeysDirectory))}
	process.Env = append(process.Env, environment...)
	if testing.Verbose() {
		process.Stderr = c.t.Output()
	}
	apitest.RequireNoError(c.t, process.Start())
	c.t.Cleanup(process.kill)
	return process
}

func (p *relayProcess) kill() { _, _ = p.Process.Kill(), p.Wait() } // both fail if it has ended

// waitForLocalStatus runs the operator's command with the relay's keys directory.
func (c *testCluster) waitForLocalStatus(index int, description string, condition func(client.RelayStatus) bool) {
	c.t.Helper()
	apitest.WaitUntil(c.t, description, func() bool {
		var status client.RelayStatus
		output, _ := c.newCommand("status --json --dir", string(c.Processes[index].KeysDirectory)).Output() // a failure has no RelayID
		return json.Unmarshal(output, &status) == nil && status.RelayID != "" && condition(status)
	})
}

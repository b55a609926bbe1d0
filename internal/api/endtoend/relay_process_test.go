package endtoend

import (
	"encoding/json"
	"os/exec"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// relayProcess is a relay of a clustertest.Cluster that runs with an environment of its own.
type relayProcess struct{ *exec.Cmd }

// startRelayProcess requires that the cluster's own process of that relay has ended.
func startRelayProcess(c *clustertest.Cluster, index int, environment ...string) *relayProcess {
	process := &relayProcess{c.NewCommand("relay --dir", string(c.Processes[index].KeysDirectory))}
	process.Env = append(process.Env, environment...)
	if testing.Verbose() {
		process.Stderr = c.T.Output()
	}
	apitest.RequireNoError(c.T, process.Start())
	c.T.Cleanup(process.kill)
	return process
}

func (p *relayProcess) kill() { _, _ = p.Process.Kill(), p.Wait() } // both fail if it has ended

// waitForLocalStatus runs the operator's command with the relay's keys directory.
func waitForLocalStatus(c *clustertest.Cluster, index int, description string, condition func(client.RelayStatus) bool) {
	c.T.Helper()
	apitest.WaitUntil(c.T, description, func() bool {
		var status client.RelayStatus
		output, _ := c.NewCommand("status --json --dir", string(c.Processes[index].KeysDirectory)).Output() // a failure has no RelayID
		return json.Unmarshal(output, &status) == nil && status.RelayID != "" && condition(status)
	})
}

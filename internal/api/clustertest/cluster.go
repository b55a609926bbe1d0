package clustertest

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

// Cluster is a running cluster in the default directory below WorkingDirectory.
type Cluster struct {
	*cluster.Cluster
	T                *testing.T
	WorkingDirectory string
}

// StartCluster starts the demonstration network, in which alice is on relay 0 and bob on relay 1.
func StartCluster(t *testing.T, relayCount int) *Cluster {
	return StartClusterWithOptions(t, relayCount, cluster.Options{})
}

// StartClusterWithOptions is StartCluster with options, whose Directory and Executable it sets.
func StartClusterWithOptions(t *testing.T, relayCount int, options cluster.Options) *Cluster {
	c := CreateCluster(t, relayCount, options)
	apitest.RequireNoError(t, c.Start(c.Processes))
	apitest.RequireNoError(t, c.WaitReady(t.Context(), c.Processes))
	c.WaitReplicated(t.Context())
	return c
}

// CreateCluster makes the test parallel, and creates the directories of a cluster without starting it.
func CreateCluster(t *testing.T, relayCount int, options cluster.Options) *Cluster {
	t.Parallel()
	snapshot, placement, err := cluster.BuildDemo(relayCount)
	apitest.RequireNoError(t, err)
	c := &Cluster{T: t, WorkingDirectory: t.TempDir()}
	options.Directory, options.Executable = filepath.Join(c.WorkingDirectory, cluster.DefaultDirectory), filepath.Join(BinaryDirectory, "hypermesh")
	c.Cluster, err = cluster.New(t.Context(), options, snapshot, placement)
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { c.Stop(syscall.SIGKILL) })
	return c
}

// LeaderFaults names the signals that end a leader's service.
var LeaderFaults = map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP, "stopped": syscall.SIGTERM}

// StartGroupCluster returns a cluster in which alice's relay is a group, and that group's leader.
func StartGroupCluster(t *testing.T) (*Cluster, *cluster.Process) {
	c := StartClusterWithOptions(t, 3, cluster.Options{GroupCount: 1})
	machines := slices.DeleteFunc(slices.Clone(c.Processes), func(process *cluster.Process) bool { return process.Accounts["alice"] == "" })
	leader := cluster.FindLeader(t.Context(), machines)
	if len(machines) != 3 || leader == nil {
		t.Fatalf("alice's relay has %d machines and leader %v, expected 3 and one of them", len(machines), leader)
	}
	return c, leader
}

// FindHome returns the first process that was created with the account.
func (c *Cluster) FindHome(handle string) *cluster.Process {
	for _, process := range c.Processes {
		if process.Accounts[handle] != "" {
			return process
		}
	}
	c.T.Fatalf("no relay hosts %q", handle)
	return nil
}

// OpenAccount returns a client with the account's first token.
func (c *Cluster) OpenAccount(handle string) *client.Account {
	home := c.FindHome(handle)
	return home.Client.Account(handle, home.Accounts[handle])
}

// GetAccountID returns the ID that the active epoch lists for handle.
func (c *Cluster) GetAccountID(handle string) string {
	home := c.FindHome(handle)
	identity, err := home.Client.Identify(c.T.Context(), home.Accounts[handle])
	apitest.RequireNoError(c.T, err)
	return identity.ID
}

// KillRelay returns once the process has exited.
func (c *Cluster) KillRelay(index int) {
	c.Processes[index].Signal(syscall.SIGKILL)
	c.Processes[index].WaitExit()
}

// RestartRelay kills the relay, and returns once it is ready again.
func (c *Cluster) RestartRelay(index int) {
	c.KillRelay(index)
	apitest.RequireNoError(c.T, c.Processes[index].Start())
	c.WaitForStatus(index, "The relay is ready.")
}

// WaitForStatus returns the output of the status command, once it contains expectedText.
func (c *Cluster) WaitForStatus(relayIndex int, expectedText string) (status string) {
	c.T.Helper()
	apitest.WaitUntil(c.T, "status shows "+expectedText, func() bool {
		output, _ := c.NewCommand("status --dir", string(c.Processes[relayIndex].KeysDirectory)).Output()
		status = string(output)
		return strings.Contains(status, expectedText)
	})
	return status
}

// UpdateSettings is WriteSettings with a restart.
func (c *Cluster) UpdateSettings(index int, update func(*config.Settings)) {
	c.WriteSettings(index, update)
	c.RestartRelay(index)
}

// WriteSettings changes a relay's settings for its next start.
func (c *Cluster) WriteSettings(index int, update func(*config.Settings)) {
	settings, err := c.Processes[index].KeysDirectory.ReadSettings()
	apitest.RequireNoError(c.T, err)
	update(&settings)
	apitest.RequireNoError(c.T, c.Processes[index].KeysDirectory.WriteSettings(settings))
}

// SetLimit changes one limit in a relay's settings, and restarts it.
func (c *Cluster) SetLimit(index int, section, name string, value any) {
	c.UpdateSettings(index, func(settings *config.Settings) {
		limits := map[string]map[string]any{}
		apitest.RequireNoError(c.T, json.Unmarshal(settings.Limits, &limits))
		if limits[section] == nil {
			limits[section] = map[string]any{}
		}
		limits[section][name] = value
		settings.Limits, _ = json.Marshal(limits) // it was decoded from JSON
	})
}

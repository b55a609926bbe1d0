package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
)

// StopDirectory ends the launcher and the relays of the cluster in directory, whoever started
// them, and returns the number of relays that were running. It keeps their files.
func StopDirectory(ctx context.Context, directory string) (int, error) {
	launcher := config.Directory(filepath.Join(directory, launcherDirectory))
	if _, err := os.Stat(string(launcher)); err != nil {
		return 0, fmt.Errorf("%s holds no cluster: %w", directory, err)
	}
	relayCount := len(findRunningRelays(directory))
	if err := errors.Join(stopLockHolder(ctx, launcher), stopPublisher(ctx, directory)); err != nil {
		return 0, err
	}
	if err := stopLockHolders(ctx, findRunningRelays(directory)); err != nil {
		return 0, err
	}
	return relayCount, waitForDescendants(ctx, directory)
}

func stopLockHolder(ctx context.Context, directory config.Directory) error {
	if pid := directory.FindLockHolder(); pid != 0 {
		return stopLockHolders(ctx, map[config.Directory]int{directory: pid})
	}
	return nil
}

// stopLockHolders identifies a process by the lock that it holds, so that it never signals a
// process that has reused an ID.
func stopLockHolders(ctx context.Context, holders map[config.Directory]int) error {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, pid := range holders {
			_ = syscall.Kill(pid, signal) // a failure shows below, as a process that remains
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
		for deadline := time.Now().Add(stopTimeout); len(holders) > 0 && time.Now().Before(deadline); {
			if !clock.Sleep(ctx, 20*time.Millisecond) {
				return context.Cause(ctx)
			}
			maps.DeleteFunc(holders, func(directory config.Directory, pid int) bool { return directory.FindLockHolder() != pid })
		}
	}
	for directory, pid := range holders {
		return fmt.Errorf("process %d, which holds %s, is still running after SIGKILL", pid, directory)
	}
	return nil
}

// State is the condition of a relay as seen from outside.
type State string

// The states of a relay.
const (
	StateReady        State = "ready"
	StateNotReady     State = "not_ready"
	StateUnresponsive State = "unresponsive" // it has a process, which may be paused
	StateDown         State = "down"
)

// RelayState is one row of a cluster's status.
type RelayState struct {
	Index        int      `json:"index"`
	Machine      string   `json:"machine,omitempty"` // its name, if the relay is a group
	PID          int      `json:"pid"`               // 0 if the relay is down
	State        State    `json:"state"`
	APIURL       string   `json:"api_url"`
	Accounts     int      `json:"accounts"`
	Epoch        uint64   `json:"epoch"`
	Digest       string   `json:"digest"`
	Peers        int      `json:"peers"`
	RouteEntries int      `json:"route_entries"`
	Problems     []string `json:"problems,omitempty"`
}

// QueryStates asks every relay for its status.
func (d *Descriptor) QueryStates(ctx context.Context) []RelayState {
	var states []RelayState
	var machines []*Machine
	for index := range d.Relays {
		relay := &d.Relays[index]
		for _, machine := range relay.ListMachines() {
			machines = append(machines, machine)
			states = append(states, RelayState{Index: relay.Index, Machine: machine.Name, APIURL: machine.APIURL, Accounts: len(relay.Accounts)})
		}
	}
	_ = runParallel(len(states), func(index int) error {
		machines[index].queryState(ctx, &states[index])
		return nil
	})
	return states
}

func (m *Machine) queryState(ctx context.Context, state *RelayState) {
	if state.PID, state.State = m.KeysDirectory.FindLockHolder(), StateDown; state.PID == 0 {
		return
	}
	status, err := m.QueryStatus(ctx)
	switch {
	case err != nil:
		state.State, status.Problems = StateUnresponsive, []string{err.Error()}
	case status.Ready:
		state.State = StateReady
	default:
		state.State = StateNotReady
	}
	state.Epoch, state.Digest, state.Peers, state.RouteEntries, state.Problems = status.Epoch, status.Digest, status.Peers, status.RouteEntries, status.Problems
}

// QueryStatus returns the machine's own status. It leaves no connection open.
func (m *Machine) QueryStatus(ctx context.Context) (client.RelayStatus, error) {
	connection, err := client.New(m.APIURL, client.Options{})
	if err != nil {
		return client.RelayStatus{}, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return connection.Admin(m.AdminToken).GetStatus(ctx)
}

package relaytest

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/dial"
)

// Mesh is a test network: its relays, its publisher, and a machine for clients that no partition affects.
type Mesh struct {
	// Relays has every relay so far, by index. The first is the network's bootstrap relay.
	Relays []*Relay
	// Graph is the input of the next epoch.
	Graph Graph

	t         *testing.T
	directory string
	network   *network
	clients   *Device
	devices   []*Device
	startedAt time.Time
	log       logBuffer
}

func newMesh(t *testing.T, directory string) *Mesh {
	m := &Mesh{t: t, directory: directory, network: newNetwork(), startedAt: time.Now()}
	m.clients = m.AddDevice()
	return m
}

// Start returns relayCount ready relays with two replicas each, and their accounts: relay N hosts userN. It uses the
// relays that AddRelay has returned, and adds the others with limits.
func (m *Mesh) Start(relayCount int, limits ...string) ([]*Relay, []*Account) {
	for len(m.Relays) < relayCount {
		m.AddRelay(limits...)
	}
	var accounts []*Account
	for _, r := range m.Relays {
		if !r.IsRunning() {
			r.Start()
		}
	}
	for _, r := range m.Relays {
		accounts = append(accounts, r.CreateAccount(fmt.Sprint("user", r.Index)))
	}
	m.PublishEpoch()
	m.WaitForReplicas()
	return slices.Clone(m.Relays), accounts
}

// WaitForReplicas waits until each shard of each running relay has two replicas that are caught up, or all other running relays.
func (m *Mesh) WaitForReplicas() {
	running := m.ListRunningRelays()
	for _, r := range running {
		r.WaitForReplicas(min(2, len(running)-1))
	}
}

// ListRunningRelays returns the relays that run, without those in excluded.
func (m *Mesh) ListRunningRelays(excluded ...*Relay) []*Relay {
	return slices.DeleteFunc(slices.Clone(m.Relays), func(r *Relay) bool { return !r.IsRunning() || slices.Contains(excluded, r) })
}

// FindNonReplica returns a running relay that is neither home, one of its replicas nor the bootstrap relay.
func (m *Mesh) FindNonReplica(home *Relay) *Relay {
	candidates := m.ListRunningRelays(append(home.ListReplicas(), home, m.Relays[0])...)
	if len(candidates) == 0 {
		Failf("every running relay is a replica of %s or the bootstrap relay, expected a larger mesh", home)
	}
	return candidates[0]
}

// FindIndependentPair returns two running relays, other than the bootstrap relay, of which neither is a replica of the other.
// If both lose their disks, each log loses only one copy.
func (m *Mesh) FindIndependentPair() (first, second *Relay) {
	for _, first := range m.ListRunningRelays(m.Relays[0]) {
		for _, second := range m.ListRunningRelays(append(first.ListReplicas(), first, m.Relays[0])...) {
			if !slices.Contains(second.ListReplicas(), first) {
				return first, second
			}
		}
	}
	Failf("of any two running relays one is a replica of the other, expected a larger mesh")
	return nil, nil
}

// Partition blocks all traffic between the relays of side and all others, until Heal. Clients still reach every relay.
func (m *Mesh) Partition(side ...*Relay) {
	for _, inside := range side {
		for _, outside := range m.Relays {
			if !slices.Contains(side, outside) {
				m.Block(inside, outside)
				m.Block(outside, inside)
			}
		}
	}
}

// Block drops the datagrams from source to destination, and stalls TCP between them, until Heal.
func (m *Mesh) Block(source, destination *Relay) {
	m.network.block(source.machine, destination.machine)
}

// Heal ends every Partition and Block.
func (m *Mesh) Heal() { m.network.unblockAll() }

// GetPath returns the path of a file in the test's directory, such as an export.
func (m *Mesh) GetPath(name string) string { return filepath.Join(m.directory, name) }

// Logf adds a line to the log that a failure prints.
func (m *Mesh) Logf(format string, arguments ...any) {
	fmt.Fprintf(&m.log, "%9.3fs %s\n", time.Since(m.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// RunCommand runs "hypermesh ARGUMENTS" on the clients' machine, and returns its standard output.
// Paths must be absolute; see GetPath.
func (m *Mesh) RunCommand(arguments ...string) (output string, err error) {
	return m.clients.StartCommand(arguments...).Wait()
}

// newContext returns a context that ends with the process, and whose connections start on its machine.
func (p *process) newContext() context.Context { return dial.NewContext(p.lifetime, p.dial) }

func (m *Mesh) getNetworkPath() string { return m.GetPath(config.NetworkFile) }

// close ends all goroutines, as synctest requires.
func (m *Mesh) close() {
	const longestTimeout = time.Hour
	defer reportFailure(m.t)
	for _, r := range m.Relays {
		if r.run != nil && r.run.hasUnexpectedError() {
			m.t.Errorf("%s has exited: %v", r, r.run.err)
		}
	}
	if m.t.Failed() {
		for _, r := range m.ListRunningRelays() {
			status, err := r.Admin.GetStatus(m.t.Context())
			m.Logf("%s: ready=%t epoch=%d problems=%q error=%v", r, status.Ready, status.Epoch, status.Problems, err)
		}
		m.t.Logf("log of the mesh:\n%s", &m.log)
	}
	for _, d := range m.devices {
		d.process.kill()
	}
	for _, r := range m.Relays {
		if r.run != nil {
			r.run.process.kill()
		}
	}
	m.t.Cleanup(func() { time.Sleep(longestTimeout) }) // after the end of t.Context
}

// logBuffer is a bytes.Buffer that is safe for concurrent use.
type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

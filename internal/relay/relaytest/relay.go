package relaytest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const peerPort, apiPort = 7400, 7401

// Relay is a relay with its machine. It outlives the processes that run it.
type Relay struct {
	Index      int
	Keys, Data *Disk
	// Memory is relay.Platform.VolatileDirectory. A reboot or a new container wipes it.
	Memory *Disk
	// IsBootIDReplaced makes the next start see a container that has a boot ID of its own.
	IsBootIDReplaced bool
	// Client and Admin reach the relay's API from the clients' machine.
	Client *client.Client
	Admin  *client.Admin

	mesh    *Mesh
	machine *machine
	shell   *Device // runs the operator's commands
	run     *run    // the latest; nil before the first start
	log     logBuffer
}

// AddRelay runs "init" on a new machine, and does not start the relay. See SetLimits for limits.
func (m *Mesh) AddRelay(limits ...string) *Relay {
	r := &Relay{Index: len(m.Relays), mesh: m, machine: newMachine(m.network)}
	root := m.GetPath(r.String())
	r.Keys, r.Data, r.Memory = newDisk(filepath.Join(root, "keys")), newDisk(filepath.Join(root, "data")), newDisk(filepath.Join(root, "memory"))
	r.shell = m.addDevice(r.machine)
	m.Relays = append(m.Relays, r)
	if r.Index == 0 {
		Must(m.RunCommand("network", "init", "--name", "test", "--test", "--bootstrap", r.GetEndpoint(), "--key", m.GetPath("publisher.key"), "--out", m.getNetworkPath()))
	}
	r.Initialize(limits...)
	return r
}

// Initialize runs "init", which a relay needs again after Keys.Wipe. See SetLimits for limits.
func (r *Relay) Initialize(limits ...string) {
	Must(r.RunCommand("init", "--network", r.mesh.getNetworkPath(), "--data-dir", r.Data.Path,
		"--listen", fmt.Sprint(":", peerPort), "--api-listen", fmt.Sprint(":", apiPort)))
	r.UpdateSettings(func(settings *config.Settings) {
		settings.DisablePortMapping, settings.API.Push.AllowPrivateAddresses = true, true
	})
	r.SetLimits("snapshots.embed_workers=1", "process.max_shards=1") // idle workers spin, and the default depends on the cores
	r.SetLimits(limits...)
	r.connectClients()
}

func (r *Relay) connectClients() {
	r.Client = Must(client.New(r.GetURL(), client.Options{Dial: r.mesh.clients.Dial}))
	r.Admin = r.Client.Admin(r.GetAdminToken())
}

func (r *Relay) String() string { return fmt.Sprint("relay", r.Index) }

func (r *Relay) getDirectory() config.Directory { return config.Directory(r.Keys.Path) }

// GetEndpoint returns the HOST:PORT at which peers reach the relay.
func (r *Relay) GetEndpoint() string {
	return netip.AddrPortFrom(r.machine.getAddress(), peerPort).String()
}

// GetURL returns the base URL of the relay's API.
func (r *Relay) GetURL() string {
	return "http://" + netip.AddrPortFrom(r.machine.getAddress(), apiPort).String()
}

// GetAdminToken reads it from the keys directory.
func (r *Relay) GetAdminToken() string { return Must(r.getDirectory().ReadAdminToken()) }

// GetID returns the relay's ID, which it has from its first peer on. That of a machine is its group's.
func (r *Relay) GetID() string {
	if group := Must(r.getDirectory().ReadGroup()); group != nil {
		return identity.NewPrivateKey(identity.Seed(group.Seed)).Public().String()
	}
	return Must(r.getDirectory().ReadKey()).Public().String()
}

// UpdateSettings edits relay.json, which the next start reads.
func (r *Relay) UpdateSettings(update func(*config.Settings)) {
	settings := Must(r.getDirectory().ReadSettings())
	update(&settings)
	Check(r.getDirectory().WriteSettings(settings))
}

// SetLimits changes limits for the next start. Each is SECTION.NAME=VALUE, such as "delivery.message_timeout=20s".
func (r *Relay) SetLimits(limits ...string) {
	r.UpdateSettings(func(settings *config.Settings) {
		sections := map[string]map[string]json.RawMessage{}
		if settings.Limits != nil {
			Check(json.Unmarshal(settings.Limits, &sections))
		}
		for _, limit := range limits {
			path, value, _ := strings.Cut(limit, "=")
			section, name, _ := strings.Cut(path, ".")
			if sections[section] == nil {
				sections[section] = map[string]json.RawMessage{}
			}
			if sections[section][name] = json.RawMessage(value); !json.Valid([]byte(value)) {
				sections[section][name] = Must(json.Marshal(value))
			}
		}
		settings.Limits = Must(json.Marshal(sections))
	})
}

// SetBootstrap makes the next start join the mesh through relays.
func (r *Relay) SetBootstrap(relays ...*Relay) {
	r.UpdateSettings(func(settings *config.Settings) {
		settings.Bootstrap = nil
		for _, peer := range relays {
			settings.Bootstrap = append(settings.Bootstrap, peer.GetEndpoint())
		}
	})
}

// SetConditions replaces the faults that the relay injects into itself, such as a round trip or a late epoch.
func (r *Relay) SetConditions(conditions config.Conditions) {
	Check(r.getDirectory().WriteConditions(conditions))
	if r.IsRunning() {
		r.run.sendSignal(syscall.SIGUSR1)
		time.Sleep(time.Nanosecond) // which ends once the relay has read the file
	}
}

// SetRoundTrip replaces the conditions by a delay of half of roundTrip for each datagram that the relay sends.
func (r *Relay) SetRoundTrip(roundTrip time.Duration) {
	r.SetConditions(config.Conditions{RoundTrip: clock.Duration{Duration: roundTrip}})
}

// StepClock moves the machine's calendar clock. The step outlasts a reboot.
func (r *Relay) StepClock(step time.Duration) {
	r.mesh.Logf("%s: clock step of %v", r, step)
	r.machine.mutex.Lock()
	defer r.machine.mutex.Unlock()
	r.machine.calendarOffset += step
}

// RewindUptime sets the uptime of a stopped relay's machine back without a new boot ID, as the restore of a saved virtual machine does.
func (r *Relay) RewindUptime(duration time.Duration) {
	r.machine.mutex.Lock()
	defer r.machine.mutex.Unlock()
	r.machine.bootedAt = r.machine.bootedAt.Add(duration)
}

// SlewUptime adds offset to the uptime of a stopped relay's machine, as an NTP client does that corrects its calendar gradually.
func (r *Relay) SlewUptime(offset time.Duration) {
	r.machine.mutex.Lock()
	defer r.machine.mutex.Unlock()
	r.machine.bootedAt, r.machine.slewedTime = r.machine.bootedAt.Add(-offset), r.machine.slewedTime+offset
}

// RunCommand runs "hypermesh ARGUMENTS --dir KEYS" on the relay's machine, and returns its standard output.
func (r *Relay) RunCommand(arguments ...string) (output string, err error) {
	return r.StartCommand(arguments...).Wait()
}

// StartCommand is RunCommand in the background.
func (r *Relay) StartCommand(arguments ...string) *Command {
	return r.shell.StartCommand(append(slices.Clone(arguments), "--dir", r.Keys.Path)...)
}

// SendRequest makes a request that the Go client has no method for. The caller closes the response's body.
func (r *Relay) SendRequest(ctx context.Context, method, path string, header http.Header, body string) *http.Response {
	request := Must(http.NewRequestWithContext(ctx, method, r.GetURL()+path, strings.NewReader(body)))
	maps.Copy(request.Header, header)
	transport := &http.Transport{DialContext: r.mesh.clients.Dial, DisableKeepAlives: true}
	return Must(transport.RoundTrip(request)) //nolint:bodyclose // it is returned
}

// ReadLog returns the log lines of all runs so far.
func (r *Relay) ReadLog() string { return r.log.String() }

// GetStatus returns the zero value if the relay does not answer.
func (r *Relay) GetStatus() client.RelayStatus {
	status, _ := r.Admin.GetStatus(r.mesh.t.Context())
	return status
}

// IsReady reports whether /readyz succeeds.
func (r *Relay) IsReady() bool { return r.Client.CheckReady(r.mesh.t.Context()) == nil }

// WaitUntilReady waits until /readyz succeeds.
func (r *Relay) WaitUntilReady() { WaitUntil(fmt.Sprint(r, " is ready"), r.IsReady) }

// WaitForEpoch waits until the relay is ready in that epoch.
func (r *Relay) WaitForEpoch(number uint64) {
	WaitUntil(fmt.Sprint(r, " is ready in epoch ", number), func() bool { return r.GetStatus().Epoch == number && r.IsReady() })
}

// WaitForShards waits until the relay is ready with shardCount shards.
func (r *Relay) WaitForShards(shardCount int) {
	WaitUntil(fmt.Sprintf("%s is ready with %d shards", r, shardCount), func() bool {
		shards := r.GetStatus().Shards
		return len(shards) == shardCount && r.IsReady() && !slices.ContainsFunc(shards, func(shard client.Shard) bool { return !shard.Ready })
	})
}

// WaitForReplicas waits until replicaCount replicas for each shard are caught up.
func (r *Relay) WaitForReplicas(replicaCount int) {
	WaitUntil(fmt.Sprintf("%s has %d replicas for each shard", r, replicaCount), func() bool {
		status := r.GetStatus()
		current := slices.DeleteFunc(status.Replicas, func(replica client.Replica) bool { return replica.State != "caught_up" })
		return len(status.Shards) > 0 && len(current) >= replicaCount*len(status.Shards)
	})
}

// ListReplicas returns the relays that the status names as replicas of any shard. The primaries come first.
func (r *Relay) ListReplicas() (replicas []*Relay) {
	members := r.GetStatus().Replicas
	for _, isPrimary := range []bool{true, false} {
		for _, member := range members {
			index := slices.IndexFunc(r.mesh.Relays, func(peer *Relay) bool { return peer.GetEndpoint() == member.Endpoint })
			if member.Primary == isPrimary && index >= 0 && !slices.Contains(replicas, r.mesh.Relays[index]) {
				replicas = append(replicas, r.mesh.Relays[index])
			}
		}
	}
	return replicas
}

// AcceptDataLoss repeats "accept-data-loss" until the relay is ready.
func (r *Relay) AcceptDataLoss() {
	const discoveryTime, startTime = 5 * time.Second, 8 * time.Second
	time.Sleep(discoveryTime)
	WaitUntil(fmt.Sprint(r, " is ready after accept-data-loss"), func() bool {
		_, _ = r.RunCommand("accept-data-loss", "--yes") // refused unless a shard waits for it
		return Poll(startTime, r.IsReady)
	})
}

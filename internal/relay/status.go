package relay

import (
	"cmp"
	"runtime/debug"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// ReadVersion returns the module version that this program was built from.
func ReadVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// CheckReady implements api.Backend.
func (r *Relay) CheckReady() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node.CheckReady(r.readClock())
}

// GetStatus implements api.Backend.
func (r *Relay) GetStatus() client.RelayStatus {
	version := ReadVersion()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delivery := r.node.Delivery.Status()
	status := client.RelayStatus{
		RelayID: r.key.Public().String(), Version: version, UptimeSeconds: time.Since(r.started).Seconds(),
		Ready: true, Problems: []string{}, HeldEpochs: []client.HeldEpoch{}, Replicas: []client.Replica{},
		Peers: r.node.Transport.PeerCount(), Accounts: delivery.Accounts,
		PendingMessages: delivery.PendingMessages, UnsettledMessages: delivery.UnsettledMessages,
		UnacknowledgedEvents: delivery.MailboxEvents, Counters: r.counters.Values(),
	}
	if err := r.node.CheckReady(r.readClock()); err != nil {
		status.Ready, status.Problems = false, []string{"Not ready: " + err.Error() + "."}
	}
	r.describeEpochs(&status)
	r.describeReplication(&status)
	if r.reachabilityProblem != "" {
		status.Problems = append(status.Problems, r.reachabilityProblem)
	}
	return status
}

func (r *Relay) describeEpochs(status *client.RelayStatus) {
	epochs, overlay := r.node.Epochs.Status(r.readClock()), r.node.Overlay.Status()
	status.Endpoint = cmp.Or(r.settings.Advertise, r.settings.Listen)
	if r.settings.Advertise == "" && overlay.Endpoint.IsValid() {
		status.Endpoint = overlay.Endpoint.String()
	}
	status.Problems = append(status.Problems, epochs.Problems...)
	entryCounts := make(map[uint64]int, len(overlay.Epochs))
	for _, table := range overlay.Epochs {
		entryCounts[table.Number] = table.RouteEntries
	}
	for _, info := range epochs.Epochs {
		if !info.IsHeld() {
			continue
		}
		held := client.HeldEpoch{
			Number: info.Number, Hash: info.Hash.String(), Digest: info.Digest.String(),
			Active: info.Number == epochs.Active, Accounts: info.Accounts, RouteEntries: entryCounts[info.Number],
		}
		status.HeldEpochs = append(status.HeldEpochs, held)
		if held.Active {
			status.Epoch, status.Digest, status.RouteEntries = held.Number, held.Digest, held.RouteEntries
		}
	}
}

// ListPeers implements api.Backend.
func (r *Relay) ListPeers() []client.Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peers := make([]client.Peer, 0, r.node.Transport.PeerCount())
	for peer := range r.node.Transport.Peers() {
		info, state := r.node.Transport.Info(peer), "up"
		if info.Silent {
			state = "silent"
		}
		peers = append(peers, client.Peer{
			RelayID: info.Relay.String(), Endpoint: info.Endpoint.String(), State: state,
			RoundTripMillis: convertToMillis(info.RoundTrip), RouteEntries: r.node.Overlay.CountPeerEntries(peer),
		})
	}
	return peers
}

func (r *Relay) describeReplication(status *client.RelayStatus) {
	replication := r.node.Replicator.Status()
	status.LogBytes = uint64(replication.LogBytes)
	if !replication.Healthy {
		status.Problems = append(status.Problems, "Replication: "+replication.Summary+".")
	}
	for _, member := range replication.Replicas {
		status.Replicas = append(status.Replicas, client.Replica{
			RelayID: member.Relay.String(), Endpoint: member.Endpoint.String(), State: member.State, LagBytes: uint64(member.LagBytes),
		})
	}
}

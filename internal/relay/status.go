package relay

import (
	"cmp"
	"runtime/debug"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// ReadVersion returns the module version that this program was built from.
func ReadVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// CheckReady implements api.Backend. A relay is ready when all shards that may host an account are, and its accounts are reconciled.
func (r *Relay) CheckReady() error {
	for _, s := range r.listShards() {
		if r.placement.IsSpare(s.index) {
			continue
		}
		if err := s.checkReady(); err != nil {
			return err
		}
	}
	return r.placement.CheckServable()
}

// GetStatus implements api.Backend.
func (r *Relay) GetStatus() client.RelayStatus {
	status := client.RelayStatus{
		RelayID: r.key.Public().String(), Version: ReadVersion(), UptimeSeconds: r.systemClock.readClock().Sub(startInstant).Seconds(),
		Ready: true, HeldEpochs: []client.HeldEpoch{}, Replicas: []client.Replica{}, Counters: map[string]uint64{},
	}
	accountsError := r.placement.CheckServable()
	shards, histograms := r.listShards(), map[string]*counter.Histogram{}
	problems := make([][]problem.Problem, len(shards))
	for position, s := range shards {
		s.ReadNode(func(*node.Node) {
			problems[position] = slices.Concat(s.addTotals(&status, r.placement.IsSpare(s.index)), r.addEpochs(s, &status), s.addReplication(&status), s.addAccounts(&status))
			for histogram := range s.counters.Histograms() {
				histograms[histogram.Name] = cmp.Or(histograms[histogram.Name], &counter.Histogram{})
				histograms[histogram.Name].Merge(&histogram)
			}
		})
	}
	r.pusher.AddCounters(status.Counters)
	status.Histograms = describeHistograms(histograms)
	api.AddProblems(&status, mergeProblems(shards, problems)...)
	if r.ownsLinks() {
		r.addLinks(&status)
	}
	if accountsError != nil && (status.Ready || len(shards) > 1) {
		status.Ready = false
		api.AddProblems(&status, describeNotReady(accountsError))
	}
	api.AddProblems(&status, r.accounts.listProblems()...)
	api.AddProblems(&status, r.pusher.ListProblems()...)
	api.AddProblems(&status, r.checkMachineIdentity()...)
	r.primary.ReadNode(func(*node.Node) {
		api.AddProblems(&status, labelProblems(problem.NameUnresolved, r.names.listProblems())...)
		r.addReachability(&status)
	})
	return status
}

func (r *Relay) addLinks(status *client.RelayStatus) {
	r.links.readTransport(func(t *transport.Transport) {
		status.Links, status.LinkBusySeconds = t.PeerCount(), r.links.busyTime.Seconds()
		for count := range r.links.counters.All() {
			status.Counters[count.Key()] += count.Value
		}
		if err := t.GetVersionMismatch(r.systemClock.readClock()); err != nil {
			api.AddProblems(status, problem.New(problem.WireVersionMismatch, "Links: %v.", err))
		}
	})
}

func describeNotReady(reason error) problem.Problem {
	return problem.New(problem.NotReady, "Not ready: %v.", reason)
}

// labelProblems gives each of messages the same code.
func labelProblems(code problem.Code, messages []string) (problems []problem.Problem) {
	for _, message := range messages {
		problems = append(problems, problem.Problem{Code: code, Message: message})
	}
	return problems
}

// mergeProblems takes the problems of each shard. It names the shard of those that not all shards have.
func mergeProblems(shards []*shard, byShard [][]problem.Problem) (merged []problem.Problem) {
	for index, problems := range byShard {
		for _, listed := range problems {
			if slices.ContainsFunc(byShard, func(others []problem.Problem) bool { return !slices.Contains(others, listed) }) {
				merged = append(merged, problem.New(listed.Code, "Shard %d: %s", shards[index].listedIndex, listed.Message))
			} else if index == 0 {
				merged = append(merged, listed)
			}
		}
	}
	return merged
}

func describeHistograms(histograms map[string]*counter.Histogram) map[string]client.Histogram {
	described := make(map[string]client.Histogram, len(histograms))
	for name, histogram := range histograms {
		result, count := client.Histogram{Count: histogram.Count, SumSeconds: histogram.Sum.Seconds()}, uint64(0)
		for index, bucketCount := range histogram.Buckets {
			count += bucketCount
			result.Buckets = append(result.Buckets, client.Bucket{MaxSeconds: counter.GetBucketBound(index).Seconds(), Count: count})
		}
		described[name] = result
	}
	return described
}

// addTotals, addEpochs and addReplication add one shard to status, and return its problems. The caller holds its mutex.
func (s *shard) addTotals(status *client.RelayStatus, isSpare bool) (problems []problem.Problem) {
	delivery, refusal := s.node.Delivery.Status(), s.node.CheckReady(s.readClock())
	described := client.Shard{
		Index: s.listedIndex, RelayID: s.relayID.String(), Ready: refusal == nil && !isSpare, Accounts: delivery.Accounts, Peers: s.node.Links.CountRemotePeers(),
		PendingMessages: delivery.PendingMessages, BusySeconds: s.busyTime.Seconds(),
		StoredBytes: uint64(delivery.StoredBytes), StorageLimitBytes: uint64(delivery.StorageLimitBytes), HistoryBytes: uint64(delivery.TranscriptBytes),
	}
	status.Shards = append(status.Shards, described)
	status.Peers += described.Peers
	status.Accounts += delivery.Accounts
	status.PendingMessages += delivery.PendingMessages
	status.OverdueMessages += delivery.OverdueMessages
	status.UnsettledMessages += delivery.UnsettledMessages
	status.UnacknowledgedEvents += delivery.MailboxEvents
	for count := range s.counters.All() {
		status.Counters[count.Key()] += count.Value
	}
	if refusal != nil && !isSpare {
		status.Ready, problems = false, []problem.Problem{describeNotReady(refusal)}
	}
	return problems
}

// addEpochs lists the epochs of the first shard, with the route entries of all. Shards activate an epoch at slightly
// different times, so the active one is the earliest that any uses: a later one does not yet resolve every request.
func (r *Relay) addEpochs(s *shard, status *client.RelayStatus) (problems []problem.Problem) {
	epochs, overlay := s.node.Epochs.Status(s.readClock()), s.node.Overlay.Status()
	if s == r.primary {
		status.Endpoint = cmp.Or(r.settings.Advertise, r.settings.Listen)
		if r.settings.Advertise == "" && overlay.Endpoint.IsValid() {
			status.Endpoint = overlay.Endpoint.String()
		}
		for _, info := range epochs.Epochs {
			if info.IsHeld() {
				status.HeldEpochs = append(status.HeldEpochs, client.HeldEpoch{
					Number: info.Number, Hash: info.Hash.String(), Digest: info.Digest.String(), Active: info.Number == epochs.Active, Accounts: info.Accounts,
					ActivatesAt: info.ActivatesAt,
				})
			}
		}
	}
	isEarlier := epochs.Active < status.Epoch &&
		slices.ContainsFunc(status.HeldEpochs, func(held client.HeldEpoch) bool { return held.Number == epochs.Active })
	for index := range status.HeldEpochs {
		held := &status.HeldEpochs[index]
		if isEarlier {
			held.Active = held.Number == epochs.Active
		}
		for _, table := range overlay.Epochs {
			if table.Number == held.Number {
				held.RouteEntries += table.RouteEntries
			}
		}
		if held.Active {
			status.Epoch, status.Digest, status.RouteEntries = held.Number, held.Digest, held.RouteEntries
		}
	}
	return epochs.Problems
}

// ListPeers implements api.Backend. A relay that several shards link to is listed once for each.
func (r *Relay) ListPeers() (peers []client.Peer) {
	for _, s := range r.listShards() {
		s.ReadNode(func(n *node.Node) { peers = appendPeers(peers, n) })
	}
	return peers
}

func appendPeers(peers []client.Peer, n *node.Node) []client.Peer {
	for peer := range n.ExternalLinks().Peers() {
		info, state := n.Links.Info(peer), "up"
		if info.Silent {
			state = "silent"
		}
		peers = append(peers, client.Peer{
			RelayID: info.Relay.String(), Endpoint: info.Endpoint.String(), State: state,
			RoundTripMillis: convertToMillis(info.RoundTrip), RouteEntries: n.Overlay.CountPeerEntries(peer),
		})
	}
	return peers
}

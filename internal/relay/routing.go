package relay

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/route"
)

// findAccount looks up a handle or an ID in the active epoch. The caller holds the mutex.
func (s *shard) findAccount(handle string) (*epoch.Epoch, graph.Index, error) {
	active := s.node.Epochs.Active()
	if active == nil {
		return nil, 0, s.node.CheckReady(s.readClock())
	}
	if refusal := s.node.CheckAccountName(s.readClock(), handle); refusal != nil {
		return nil, 0, refusal
	}
	index, found := active.Snapshot.FindName(handle)
	if !found && s.node.Epochs.MayBeOutdated() {
		return nil, 0, message.RefuseTemporarily(message.CodeNotReady, "epoch %d has no account %q, and the network may use a later one", active.Number, handle)
	}
	if !found {
		return nil, 0, message.Refuse(message.CodeNotFound, "epoch %d has no account %q", active.Number, handle)
	}
	return active, index, nil
}

func describeAddress(held *epoch.Epoch, account graph.Index) client.Address {
	address := held.Addresses.Address(account)
	return client.Address{
		Account: held.Snapshot.GetName(account), ID: held.Snapshot.ID(account).String(), Epoch: held.Number,
		Radius: address.Radius.Float64(), Angle: address.Angle.Float64(),
	}
}

// GetAddress implements api.Backend.
func (r *Relay) GetAddress(handle string) (client.Address, error) {
	s := r.primary
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active, account, err := s.findAccount(handle)
	if err != nil {
		return client.Address{}, err
	}
	return describeAddress(active, account), nil
}

// ListRoutes implements api.Backend.
func (r *Relay) ListRoutes(limit int) client.RouteTable {
	result, shards := client.RouteTable{Routes: []client.Route{}}, r.listShards()
	for position, s := range shards {
		sample := s.sampleRoutes((limit + position) / len(shards)) // the shares add up to limit
		result.Total += sample.Total
		result.Routes = append(result.Routes, sample.Routes...)
	}
	slices.SortFunc(result.Routes, func(a, b client.Route) int { return cmp.Compare(a.Angle, b.Angle) })
	return result
}

func (s *shard) sampleRoutes(limit int) client.RouteTable {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result, active := client.RouteTable{Routes: []client.Route{}}, s.node.Epochs.Active()
	if active == nil {
		return result
	}
	table, credit := s.node.Overlay.Table(active), 0
	result.Total = table.Len()
	for entry := range table.All() {
		credit += min(limit, result.Total)
		if credit < result.Total {
			continue
		}
		credit -= result.Total
		host := s.relayID.String()
		if entry.Peer != link.NoPeer {
			host = s.node.Links.Info(entry.Peer).Relay.String()
		}
		result.Routes = append(result.Routes, client.Route{Address: describeAddress(active, entry.Account), Kind: classifyEntry(entry), RelayID: host})
	}
	return result
}

func classifyEntry(entry route.Entry) client.RouteKind {
	switch {
	case entry.Peer == link.NoPeer:
		return client.RouteHosted
	case entry.Flags&route.Ring != 0:
		return client.RouteRing
	case entry.Flags&route.Follow != 0:
		return client.RouteFollow
	}
	return client.RouteAdvertised
}

// TraceRoute implements api.Backend.
func (r *Relay) TraceRoute(ctx context.Context, handle string) (client.Trace, error) {
	s := r.primary
	var targetAddress client.Address
	var err error
	finished := make(chan forward.Trace, 1)
	s.runInput(func(now clock.Instant) {
		var active *epoch.Epoch
		var target graph.Index
		if active, target, err = s.findAccount(handle); err == nil {
			targetAddress = describeAddress(active, target)
			s.node.Tracer.Start(now, active, target, func(trace forward.Trace) { finished <- trace })
		}
	})
	if err != nil {
		return client.Trace{}, err
	}
	var trace forward.Trace
	select {
	case trace = <-finished:
	case <-ctx.Done():
	}
	return s.describeTrace(targetAddress, trace), nil
}

func (s *shard) describeTrace(target client.Address, trace forward.Trace) client.Trace {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := client.Trace{Target: target, Hops: []client.Hop{}, Reached: trace.Arrived}
	if trace.Failure != 0 {
		result.Failure = trace.Failure.String()
	} else if !trace.Arrived {
		result.Failure = "timeout"
	}
	for _, hop := range trace.Hops {
		described := client.Hop{RelayID: hop.Relay.String(), Mode: hop.Mode.String(), ElapsedMillis: convertToMillis(hop.Elapsed)}
		described.Epoch = target.Epoch
		if hop.Distance != geometry.MaxDistance {
			described.Radius, described.Angle = hop.Address.Radius.Float64(), hop.Address.Angle.Float64()
			described.Account, described.ID = s.findHandleAt(target.Epoch, hop.Address)
			described.RemainingDistance = hop.Distance.Float64()
		}
		result.Hops = append(append(result.Hops, make([]client.Hop, hop.Index-len(result.Hops))...), described)
	}
	return result
}

// findHandleAt returns the handle and ID of the account at address, or "" if there is none or the epoch is no longer active.
func (s *shard) findHandleAt(epochNumber uint64, address geometry.Address) (handle, id string) {
	active := s.node.Epochs.Active()
	if active == nil || active.Number != epochNumber {
		return "", ""
	}
	rank, found := sort.Find(active.Addresses.Len(), func(rank int) int {
		return cmp.Compare(address.Angle, active.Addresses.Address(active.Addresses.AccountAtRank(rank)).Angle)
	})
	if !found {
		return "", ""
	}
	described := describeAddress(active, active.Addresses.AccountAtRank(rank))
	return described.Account, described.ID
}

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

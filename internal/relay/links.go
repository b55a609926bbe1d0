package relay

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/tcpcarrier"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

const (
	// linkBatchDivisor shortens the batches of an independent linkDriver, whose delay adds to that of the shards' batches.
	linkBatchDivisor = 2
	// Sending takes about a tenth of a large relay's CPU time.
	coresPerSendWorker = 8
)

// openLinks builds the Switch, which runs from the first step of a shard on.
func (r *Relay) openLinks() error {
	l := r.links
	sender, err := r.socket.NewSender(&l.counters)
	if err != nil {
		return err
	}
	l.output = &conditionedOutput{Sender: sender, conditions: &r.conditions}
	l.batcher = batcher{fullInterval: r.limits.Process.BatchInterval.Duration / linkBatchDivisor, countExchanges: func() int64 { return 0 }}
	if l.timer, err = r.platform.Clock.NewTimer(l.handleTimer); err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, l.timer.Close)
	l.primary = &r.primary.driver
	r.streams = tcpcarrier.New(r.running, bulk.DialDatagrams, l.handleStreamDatagram)
	l.links = node.NewSwitch(r.limits.Limits, channel.Config{
		Transport: transport.Config{
			Key: r.key, NetworkID: r.network.ID(), Advertise: r.getKnownEndpoints().advertised, LocalEndpoints: r.listLocalEndpoints(),
			Output: l.output, Streams: conditionedStreams{r.streams, &r.conditions}, Offload: l.offload,
			Random: &l.random, Counters: &l.counters, Logger: r.logger,
		},
		HandleUnknownShard: r.handleUnknownShard,
	})
	return nil
}

// ownsLinks is false for a term, which uses those of its host.
func (r *Relay) ownsLinks() bool { return r.links.primary == &r.primary.driver }

// separateLinks takes the links out of the first shard's steps, before a second node starts. It may be called again.
func (r *Relay) separateLinks() (err error) {
	if r.links.isIndependent.Load() {
		return nil
	}
	helpers := make([]*udp.Sender, 1+coreCount/coresPerSendWorker)
	for index := range helpers {
		if helpers[index], err = r.socket.NewSender(new(counter.Set)); err != nil {
			return err
		}
	}
	r.primary.ReadNode(func(*node.Node) {
		r.primary.awaitInput()
		r.links.becomeIndependent(helpers)
	})
	return nil
}

// handleUnknownShard starts a shard that a peer dials. Its ID is derived from the relay's key, and secret until it has run.
func (r *Relay) handleUnknownShard(tag identity.RelayTag) {
	if index := slices.IndexFunc(r.shardIDs, func(id identity.RelayID) bool { return id.Tag() == tag }); index >= 0 && r.machine == nil {
		r.accounts.coordinator.ReportUsedShard(index)
	}
}

// attachShard returns the Port of a shard that opens. Peers learn of it at once, and their frames wait for its first step.
func (r *Relay) attachShard(s *shard, attachment channel.Attachment) *channel.Port {
	attachment.Key, attachment.Counters, attachment.SignalInput = r.shardKeys[s.index], &s.counters, s.signalInput
	l := r.links
	port := l.links.Attach(s.readClock(), attachment)
	if l.isIndependent.Load() {
		l.postInput(func(clock.Instant) {})
	}
	if l.primary != &s.driver {
		s.cleanups = append(s.cleanups, func() { l.postInput(func(now clock.Instant) { l.links.Detach(now, port) }) })
	}
	return port
}

// handleDatagrams takes a batch from the socket.
func (r *Relay) handleDatagrams(batch []udp.Datagram, hasMore bool) {
	batch = slices.DeleteFunc(batch, func(datagram udp.Datagram) bool { return r.distribution.HandleDatagram(datagram.Payload) })
	r.socket.Pause(r.links.handleDatagrams(batch, hasMore))
}

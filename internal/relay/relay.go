// Package relay runs a node as a process: it owns the sockets, files, goroutines and clock, and
// is the backend of the HTTP API.
package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch/distribution"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/udp"
)

const (
	drainTimeout      = 5 * time.Second
	drainPollInterval = 20 * time.Millisecond
)

// Relay is a running relay.
type Relay struct {
	*shard
	configuration
	systemClock  *systemClock
	fail         context.CancelCauseFunc // stops the relay
	logger       *slog.Logger
	socket       *udp.Socket
	conditions   atomic.Pointer[conditions]
	accounts     *accountstore.Store
	distribution *distribution.Service
	epochs       *sharedEpochs
	apiListener  net.Listener
	background   sync.WaitGroup
	cleanups     []func() // run in reverse order

	reachabilityProblem string // guarded by the mutex of the first shard
}

// Run runs the relay whose keys are in directory. When ctx ends it drains the relay and returns
// nil. It returns early with an error if the relay cannot continue safely.
func Run(ctx context.Context, directory config.Directory, logger *slog.Logger) error {
	loaded, err := loadConfiguration(directory)
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	relay := &Relay{configuration: loaded, systemClock: newSystemClock(rawio.ReadSuspendedTime), fail: fail, logger: logger}
	relay.conditions.Store(&conditions{})
	relay.shard = relay.newShard(0)
	relay.shard.processors = newProcessorScaler()
	defer relay.close()
	if err := relay.open(running); err != nil {
		return err
	}
	logger.Info("relay started", "id", relay.key.Public(), "listen", loaded.settings.Listen, "api", loaded.settings.APIListen)
	relay.background.Go(func() { fail(relay.socket.Receive(relay.handleDatagrams)) })
	relay.background.Go(func() { relay.maintainEndpoints(running) })

	serving, stopServing := context.WithCancel(running)
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		relay.drain(running)
		stopServing()
	})()
	err = api.Serve(serving, relay.apiListener, api.Config{
		Backend: relay, Administration: &administration{relay: relay},
		AdminToken: loaded.adminToken, Logger: logger, Settings: loaded.settings.API.ResolvePaths(directory.Resolve),
	})
	relay.pollUntil(running, relay.node.Replicator.Shutdown)
	return errors.Join(context.Cause(running), err)
}

func (r *Relay) handleDatagrams(batch []udp.Datagram, hasMore bool) {
	r.post(func(now clock.Instant) {
		if r.fullBatchCount++; !hasMore {
			r.fullBatchCount = 0
		}
		for index, datagram := range batch {
			if index > 0 && datagram.Endpoint != batch[index-1].Endpoint {
				r.batcher.inputCount++ // a burst from one peer is one input, since that peer has batched it already
			}
			if !r.distribution.HandleDatagram(datagram.Payload) {
				r.node.HandleDatagram(now, datagram.Endpoint, datagram.Payload)
			}
		}
	})
}

// drain refuses new sends and gives the messages in flight time to finish. Any that remain are
// in the log, and resume on the next start.
func (r *Relay) drain(ctx context.Context) {
	r.logger.Info("relay is draining")
	r.pollUntil(ctx, func() bool {
		r.node.StartDraining()
		return !r.node.Delivery.HasMessagesInFlight()
	})
}

// pollUntil calls isFinished under the driver's mutex until it returns true, ctx ends or drainTimeout passes.
func (r *Relay) pollUntil(ctx context.Context, isFinished func() bool) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for {
		hasFinished := true
		r.post(func(clock.Instant) { hasFinished = isFinished() })
		if hasFinished || !clock.Sleep(ctx, drainPollInterval) {
			return
		}
	}
}

func (r *Relay) close() {
	r.fail(nil)
	r.shard.close()
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
	r.background.Wait()
}

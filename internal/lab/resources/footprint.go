package resources

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/relay"
)

const (
	minPeerCount, maxPeerCount = 16, 3000
	joinConcurrency            = 24
	typicalRate                = 4   // messages a second, in each direction
	preloadRate                = 200 // likewise
	nextEpochLead              = time.Hour
	// At the default rate of lookups, the follow entries would take 34 minutes to fill.
	fastLookupLimit = "overlay.follow_lookups_per_second=200"
)

// FootprintOptions configures MeasureFootprint.
type FootprintOptions struct {
	Cluster   cluster.Options
	PeerCount int
	Duration  time.Duration // of the idle step and of the typical step
	// Preload is how much typical traffic precedes the typical step, at a higher rate.
	Preload time.Duration
}

// footprintExperiment has two relay processes: the measured one, and a bootstrap relay.
type footprintExperiment struct {
	*experiment
	*topology
	peers        []*peer
	random       *rand.Rand
	settlingTime time.Duration
}

// MeasureFootprint measures a relay with PeerCount peers and a full route table in three epochs:
// idle, while it sends and receives 4 messages a second with random accounts, and after a restart.
func MeasureFootprint(ctx context.Context, options FootprintOptions) (*Report, error) {
	if options.PeerCount < minPeerCount || options.PeerCount > maxPeerCount {
		return nil, fmt.Errorf("peer count is %d, expected %d to %d", options.PeerCount, minPeerCount, maxPeerCount)
	} else if options.Duration <= 0 || options.Preload < 0 {
		return nil, fmt.Errorf("duration %v must be positive and preload %v must not be negative", options.Duration, options.Preload)
	}
	t, err := buildTopology(ctx, options.PeerCount)
	if err != nil {
		return nil, err
	}
	placement := workload.Placement{RelayCount: 2}
	for _, account := range t.hosted {
		placement.HostAccount(t.snapshot.Handle(account), 0)
	}
	var reservation cluster.PortReservation
	defer reservation.Release()
	ports, err := reservation.Reserve(options.PeerCount)
	if err != nil {
		return nil, err
	}
	options.Cluster.Limits = append([]string{fastLookupLimit}, options.Cluster.Limits...)
	return runExperiment(ctx, options.Cluster, t.snapshot, &placement, func(ctx context.Context, e *experiment) error {
		f := &footprintExperiment{experiment: e, topology: t, random: rand.New(rand.NewPCG(1, 0)), settlingTime: min(options.Duration, 20*time.Second)}
		defer f.stopPeers()
		if err := f.startPeers(ctx, ports); err != nil {
			return err
		}
		return e.measureSteps(ctx, []plannedStep{
			{"join", f.joinNetwork}, planIdleStep(options.Duration),
			f.planTrafficStep("preload", options.Preload, preloadRate), f.planTrafficStep("typical", options.Duration, typicalRate),
			{"restart", f.joinNetwork},
		})
	})
}

func (f *footprintExperiment) startPeers(ctx context.Context, ports []int) error {
	bootstrap := f.cluster.Processes[1]
	network, err := relay.ReadNetwork(bootstrap.KeysDirectory.Resolve(config.NetworkFile))
	if err := errors.Join(err, f.publishEpochs(ctx)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	f.options.ReportProgress("starting %d peers", len(ports))
	for joining := []*peer(nil); len(f.peers) < len(ports) || len(joining) > 0; joining = slices.DeleteFunc(joining, (*peer).isJoined) {
		for index := len(f.peers); index < len(ports) && len(joining) < joinConcurrency; index++ {
			started, err := startPeer(f.topology, f.peerAccounts[index], network, netip.MustParseAddrPort(bootstrap.Endpoint), ports[index])
			if err != nil {
				return err
			}
			f.peers, joining = append(f.peers, started), append(joining, started)
		}
		if !clock.Sleep(ctx, sampleInterval) {
			return fmt.Errorf("%d of %d peers have joined: %w", len(f.peers)-len(joining), len(ports), ctx.Err())
		}
	}
	return nil
}

func (f *footprintExperiment) stopPeers() {
	for _, started := range f.peers {
		started.Close()
	}
}

// joinNetwork restarts the relay, which ends the backoff of lookups made before the peers started.
// It returns once the table has not grown for settlingTime.
func (f *footprintExperiment) joinNetwork(ctx context.Context) error {
	if err := f.restartRelay(ctx); err != nil {
		return err
	}
	size, grownAt := 0, time.Now()
	return f.waitForStatus(ctx, func(status *client.RelayStatus) bool {
		if current := status.RouteEntries + status.Peers; current > size {
			size, grownAt = current, time.Now()
		}
		return time.Since(grownAt) >= f.settlingTime
	})
}

// publishEpochs leaves the network with a previous, an active and a next epoch. It precedes the
// peers, which would overload their few cores if they all relinked at once.
func (f *footprintExperiment) publishEpochs(ctx context.Context) error {
	path := f.cluster.GetScratchPath("footprint.snapshot")
	if err := errors.Join(atomicfile.WriteBytes(path, f.snapshot.Bytes(), 0o600), f.startRelays(ctx, f.cluster.Processes...)); err != nil {
		return err
	}
	for index, leadTime := range []time.Duration{0, nextEpochLead} {
		if err := f.cluster.PublishEpoch(ctx, uint64(2+index), path, leadTime, f.cluster.Processes[1:]); err != nil {
			return err
		}
	}
	return f.waitForStatus(ctx, func(status *client.RelayStatus) bool { return status.Epoch == 2 })
}

// planTrafficStep exchanges as many messages as a typical relay does in duration, at rate.
func (f *footprintExperiment) planTrafficStep(name string, duration time.Duration, rate int) plannedStep {
	return plannedStep{name, func(ctx context.Context) error {
		count, interval := int(duration.Seconds()*typicalRate), time.Second/time.Duration(rate)
		ctx, cancel := context.WithTimeout(ctx, time.Duration(count)*interval+waitTimeout)
		defer cancel()
		ctx, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		sender := openAnyAccount(f.relay).NewSender()
		defer sender.Close()
		consumed := make(chan error)
		go func() { consumed <- consumeEvents(ctx, f.relay, 2*count) }()
		for number, start := 0, time.Now(); number < 2*count && clock.Sleep(ctx, time.Duration(number)*interval/2-time.Since(start)); number++ {
			if local, remote, home := f.choosePair(); number%2 == 0 {
				home.submitMessage(remote, local, fail)
			} else if _, err := sender.Enqueue(ctx, client.SendRequest{From: local, Token: f.relay.Accounts[local], Message: client.Message{To: remote, Body: bodyPadding}}); err != nil {
				fail(err)
			}
		}
		return errors.Join(<-consumed, context.Cause(ctx))
	}}
}

// choosePair returns a random account of the measured relay, and one of a large peer. Nearly every
// pair is new, which is the worst case for memory.
func (f *footprintExperiment) choosePair() (local, remote string, home *peer) {
	index := f.random.IntN(len(f.peers) / peersPerLargePeer)
	accounts := f.peerAccounts[index]
	return f.snapshot.Handle(f.hosted[f.random.IntN(len(f.hosted))]), f.snapshot.Handle(accounts[f.random.IntN(len(accounts))]), f.peers[index]
}

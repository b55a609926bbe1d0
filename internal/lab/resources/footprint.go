package resources

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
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
	peers        *peerNetwork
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
	peers, err := openPeerNetwork(options.PeerCount, getSparseLimits(), t.embeddedSnapshot)
	if err != nil {
		return nil, err
	}
	defer peers.Close()
	options.Cluster.Limits = append([]string{fastLookupLimit}, options.Cluster.Limits...)
	return runExperiment(ctx, options.Cluster, t.snapshot, &placement, func(ctx context.Context, e *experiment) error {
		f := &footprintExperiment{experiment: e, topology: t, peers: peers, random: rand.New(rand.NewPCG(1, 0)), settlingTime: min(options.Duration, 20*time.Second)}
		if err := f.startPeers(ctx); err != nil {
			return err
		}
		return e.measureSteps(ctx, []plannedStep{
			{"join", f.joinNetwork}, planIdleStep(options.Duration),
			f.planTrafficStep("preload", options.Preload, preloadRate), f.planTrafficStep("typical", options.Duration, typicalRate),
			{"restart", f.joinNetwork},
		})
	})
}

// startPeers does not wait for the next epoch's ring, which is built slowly.
func (f *footprintExperiment) startPeers(ctx context.Context) (err error) {
	f.peers.bootstrap = []netip.AddrPort{netip.MustParseAddrPort(f.cluster.Processes[1].Endpoint)}
	f.peers.network, err = f.readNetwork()
	if err := errors.Join(err, f.publishEpochs(ctx)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return f.peers.joinPeers(ctx, f.snapshot, f.peerAccounts, joinConcurrency, 2, f.reportJoinedPeers)
}

// joinNetwork restarts the relay, which ends the backoff of lookups made before the peers started.
// It returns once the table has not grown for settlingTime.
func (f *footprintExperiment) joinNetwork(ctx context.Context) error {
	if err := f.restartRelay(ctx); err != nil {
		return err
	}
	return f.waitForStableTable(ctx, f.settlingTime)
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
		return exchangeMessages(ctx, f.relay, int(duration.Seconds()*typicalRate), rate, f.choosePair)
	}}
}

// choosePair returns a random account of the measured relay, and one of a large peer. Nearly every
// pair is new, which is the worst case for memory.
func (f *footprintExperiment) choosePair() accountPair {
	index := f.random.IntN(len(f.peerAccounts) / peersPerLargePeer)
	accounts := f.peerAccounts[index]
	return accountPair{
		local: f.snapshot.Handle(f.hosted[f.random.IntN(len(f.hosted))]), remote: f.snapshot.Handle(accounts[f.random.IntN(len(accounts))]),
		home: f.peers.peers[index].Load(),
	}
}

package resources

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/node"
)

const (
	// Relays 1 and 2 have the mean and the median size of 40,000 relays with 2,000,000 accounts.
	meanAccountCount, medianAccountCount = 50, 4

	// largestPeerShare is about that of the second relay in the rest of such a network.
	largestPeerShare = 0.08
	// starAdvertisedEntries makes relay 0 advertise about as much to a peer as each of many large relays would.
	starAdvertisedEntries = 256
	// starRunLength consecutive accounts of relay 0 separate those of two peers. A backup entry reaches no further.
	starRunLength = 4
	starLogCount  = 4000

	zipfBootstrapCount    = 8
	zipfJoinConcurrency   = 1000
	zipfFollowsPerAccount = 6
	changedShare          = 0.1 // of the accounts, in the second epoch
	conversationShare     = 0.8
)

// ZipfOptions configures MeasureZipf.
type ZipfOptions struct {
	Cluster      cluster.Options // with a GroupCount of 1, the largest relay is a group
	PeerCount    int
	AccountCount int           // of the whole network
	LargestShare float64       // of the accounts, on relay 0
	Rate         int           // messages a second that relay 0 sends, and as many that it receives
	Duration     time.Duration // of each idle step, and of the traffic
	EpochLead    time.Duration // of the second epoch; with 0 there is none
	// IsFullMesh places accounts at random and gives the peers the default limits. Otherwise the network is a
	// star: the peers' ring entries are all on relay 0, and only the largest starLogCount peers have logs and messages.
	IsFullMesh bool
}

func (o *ZipfOptions) validate() error {
	unitCount := (1 - o.LargestShare) * float64(o.AccountCount) // about that of listPlacementUnits
	if !o.IsFullMesh {
		unitCount *= o.getRunChance()
	}
	switch {
	case o.PeerCount < minPeerCount || o.PeerCount > workload.MaxRelays:
		return fmt.Errorf("peer count is %d, expected %d to %d", o.PeerCount, minPeerCount, workload.MaxRelays)
	case o.AccountCount < 1 || !(o.LargestShare > 0 && unitCount >= 1.1*float64(o.PeerCount+meanAccountCount+medianAccountCount)):
		return fmt.Errorf("%d accounts with a largest share of %g are too few for %d peers", o.AccountCount, o.LargestShare, o.PeerCount)
	case o.Rate < 1 || o.Duration <= 0 || o.EpochLead < 0:
		return fmt.Errorf("rate %d and duration %v must be positive, and epoch lead %v must not be negative", o.Rate, o.Duration, o.EpochLead)
	case o.Cluster.GroupCount > 1:
		return fmt.Errorf("group count is %d, expected 0 or 1", o.Cluster.GroupCount)
	}
	return o.Cluster.Validate()
}

// getRunLength returns how many consecutive accounts relay 0 gets at a time.
func (o *ZipfOptions) getRunLength() int {
	if o.IsFullMesh {
		return 1
	}
	return starRunLength
}

// getRunChance returns the probability that such a run starts at an account that is in none.
func (o *ZipfOptions) getRunChance() float64 {
	return o.LargestShare / (o.LargestShare + float64(o.getRunLength())*(1-o.LargestShare))
}

// zipfExperiment has the largest relay of a network and two small ones as processes. All others are peers.
type zipfExperiment struct {
	*experiment
	ZipfOptions
	first, second embeddedSnapshot
	peers         *peerNetwork
	hosted        []graph.Index   // by relay 0
	peerAccounts  [][]graph.Index // the bootstrap relays come first, and then the largest
	random        *rand.Rand
}

// MeasureZipf measures the largest relay of a network with Zipf placement, and two small ones: while the network
// starts, idle, with messages, after the largest is killed, and through an epoch change.
func MeasureZipf(ctx context.Context, options ZipfOptions) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	z := &zipfExperiment{ZipfOptions: options, random: rand.New(rand.NewPCG(1, 0))}
	if err := z.generateEpochs(ctx); err != nil {
		return nil, err
	}
	limits := getSparseLimits()
	limits.Overlay.AdvertisedEntries = starAdvertisedEntries
	if options.IsFullMesh {
		limits = node.DefaultLimits()
	}
	var err error
	if z.peers, err = openPeerNetwork(options.PeerCount, limits, z.first, z.second); err != nil {
		return nil, err
	}
	defer z.peers.Close()
	if !options.IsFullMesh {
		z.peers.logCount = min(options.PeerCount, starLogCount)
	}
	for index := range zipfBootstrapCount {
		z.peers.bootstrap = append(z.peers.bootstrap, z.peers.getEndpoint(index))
		options.Cluster.Bootstrap = append(options.Cluster.Bootstrap, z.peers.getEndpoint(index).String())
	}
	return runExperiment(ctx, options.Cluster, z.first.snapshot, z.placeAccounts(), func(ctx context.Context, e *experiment) error {
		z.experiment, e.measured = e, e.cluster.Processes
		if z.peers.network, err = e.readNetwork(); err != nil {
			return err
		}
		settle := plannedStep{"settle", func(ctx context.Context) error { return e.waitForStableTable(ctx, min(z.Duration, 10*time.Second)) }}
		steps := []plannedStep{
			{"start", z.startNetwork}, settle, planIdleStep(z.Duration), {"traffic", z.sendTraffic}, {"kill", z.killLargestRelay}, settle, planIdleStep(z.Duration),
		}
		if z.EpochLead > 0 {
			steps = append(steps, plannedStep{"epoch", z.changeEpoch})
		}
		return e.measureSteps(ctx, steps)
	})
}

func (z *zipfExperiment) generateEpochs(ctx context.Context) error {
	z.Cluster.ReportProgress("generating a graph of %d accounts", z.AccountCount)
	follows, err := graphgen.Generate(graphgen.Config{AccountCount: z.AccountCount, FollowsPerAccount: zipfFollowsPerAccount})
	if err != nil {
		return err
	}
	base, baseError := follows.BuildSnapshot(true)
	changed, err := follows.ChangeAccounts(changedShare, 1).BuildSnapshot(true)
	if err := errors.Join(baseError, err); err != nil {
		return err
	}
	if changed, err = graph.Revise(base, changed); err != nil {
		return err
	}
	z.first, baseError = embedSnapshot(ctx, base)
	z.second, err = embedSnapshot(ctx, changed)
	return errors.Join(baseError, err)
}

// listPlacementUnits sets hosted, and divides the other accounts into the groups that share a relay, shortest first.
func (z *zipfExperiment) listPlacementUnits() (units [][]graph.Index) {
	remainingLength, isInGap := 0, false
	for rank := range z.AccountCount {
		if remainingLength == 0 && z.random.Float64() < z.getRunChance() {
			remainingLength = z.getRunLength()
		}
		switch account := z.first.addresses.AccountAtRank(rank); {
		case remainingLength > 0:
			z.hosted, remainingLength, isInGap = append(z.hosted, account), remainingLength-1, false
		case isInGap && !z.IsFullMesh:
			units[len(units)-1] = append(units[len(units)-1], account)
		default:
			units, isInGap = append(units, []graph.Index{account}), true
		}
	}
	z.random.Shuffle(len(z.hosted), func(a, b int) { z.hosted[a], z.hosted[b] = z.hosted[b], z.hosted[a] }) // shards take them in turn
	z.random.Shuffle(len(units), func(a, b int) { units[a], units[b] = units[b], units[a] })
	slices.SortStableFunc(units, func(a, b []graph.Index) int { return len(a) - len(b) })
	return units
}

// placeAccounts sets hosted and peerAccounts, and returns the placement of the processes.
func (z *zipfExperiment) placeAccounts() *workload.Placement {
	var placement workload.Placement
	units := z.listPlacementUnits()
	takeUnits := func(count int) (accounts []graph.Index) {
		accounts, units = slices.Concat(units[:count]...), units[count:]
		return accounts
	}
	for relay, hosted := range [][]graph.Index{z.hosted, takeUnits(meanAccountCount), takeUnits(medianAccountCount)} {
		for _, account := range hosted {
			placement.HostAccount(z.first.snapshot.Handle(account), relay)
		}
	}
	for _, size := range slices.Backward(workload.ComputeZipfSizes(len(units), z.PeerCount, largestPeerShare)) {
		z.peerAccounts = append(z.peerAccounts, takeUnits(size))
	}
	slices.Reverse(z.peerAccounts[zipfBootstrapCount:])
	return &placement
}

// startNetwork starts the processes with the bootstrap relays, and then the other peers.
func (z *zipfExperiment) startNetwork(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := z.cluster.Start(z.measured); err != nil {
		return err
	}
	for _, peerCount := range []int{zipfBootstrapCount, z.PeerCount} {
		if err := z.peers.joinPeers(ctx, z.first.snapshot, z.peerAccounts[:peerCount], zipfJoinConcurrency, 0, z.reportJoinedPeers); err != nil {
			return err
		} else if err := z.cluster.WaitReady(ctx, z.measured); err != nil {
			return err
		}
	}
	return nil
}

// sendTraffic takes the remote account of a new conversation uniformly from those of the peers with logs.
func (z *zipfExperiment) sendTraffic(ctx context.Context) error {
	var ends []int // of each peer's accounts, if those of all are concatenated
	total := 0
	for _, accounts := range z.peerAccounts[:z.peers.logCount] {
		total += len(accounts)
		ends = append(ends, total)
	}
	var conversations []accountPair
	return exchangeMessages(ctx, z.relay, int(z.Duration.Seconds()*float64(z.Rate)), z.Rate, func() accountPair {
		if len(conversations) > 0 && z.random.Float64() < conversationShare {
			return conversations[z.random.IntN(len(conversations))]
		}
		number := z.random.IntN(total)
		index, _ := slices.BinarySearch(ends, number+1)
		conversations = append(conversations, accountPair{
			local:  z.first.snapshot.Handle(z.hosted[z.random.IntN(len(z.hosted))]),
			remote: z.first.snapshot.Handle(z.peerAccounts[index][ends[index]-number-1]), home: z.peers.peers[index].Load(),
		})
		return conversations[len(conversations)-1]
	})
}

func (z *zipfExperiment) changeEpoch(ctx context.Context) error {
	path := z.cluster.GetScratchPath("second.snapshot")
	if err := z.second.snapshot.WriteFile(path); err != nil {
		return err
	}
	if err := z.cluster.PublishEpoch(ctx, 2, path, z.EpochLead, z.measured[len(z.measured)-1:]); err != nil {
		return err
	}
	return z.waitForStatus(ctx, func(status *client.RelayStatus) bool { return status.Epoch == 2 })
}

// killLargestRelay returns once the relay is ready again: after its restart, or after another machine has taken it over.
func (z *zipfExperiment) killLargestRelay(ctx context.Context) error {
	if !z.relay.IsInGroup() {
		return z.restartRelay(ctx)
	}
	machines := slices.DeleteFunc(slices.Clone(z.measured), func(process *cluster.Process) bool { return !process.IsInGroup() })
	killed := cluster.FindLeader(ctx, machines)
	if killed == nil {
		return errors.New("the group has no leader")
	}
	killed.Signal(syscall.SIGKILL)
	for clock.Sleep(ctx, sampleInterval) {
		if leader := cluster.FindLeader(ctx, machines); leader != nil && leader != killed {
			z.relay = leader
			return leader.WaitReady(ctx)
		}
	}
	return context.Cause(ctx)
}

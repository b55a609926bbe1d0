package resources

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

const (
	peersPerHostedAccount = 46  // 2,300 peers for a typical relay's 50 accounts
	accountsPerPeer       = 34  // the mean
	hostedDegree          = 170 // 50 accounts with this many follow edges exceed the limit of follow entries
	peersPerLargePeer     = 8
	ringSpan              = 72 // ranks on each side of a hosted account that can become ring entries
)

// topology is a small network that nevertheless fills one relay's route table. Large peers host the
// accounts around the relay's own, so they become its ring peers and supply its advertised entries.
// Every other peer hosts a few accounts that the relay follows.
type topology struct {
	embeddedSnapshot
	hosted       []graph.Index   // by the measured relay
	peerAccounts [][]graph.Index // the large peers come first
}

func generateSnapshot(config graphgen.Config) (*graph.Snapshot, error) {
	generated, err := graphgen.Generate(config)
	if err != nil {
		return nil, err
	}
	return generated.BuildSnapshot(true)
}

func listAccounts(snapshot *graph.Snapshot) []graph.Index {
	accounts := make([]graph.Index, snapshot.AccountCount())
	for index := range accounts {
		accounts[index] = graph.Index(index)
	}
	return accounts
}

func buildTopology(ctx context.Context, peerCount int) (*topology, error) {
	snapshot, err := generateSnapshot(graphgen.Config{AccountCount: peerCount * accountsPerPeer})
	if err != nil {
		return nil, err
	}
	t := &topology{peerAccounts: make([][]graph.Index, peerCount)}
	if t.embeddedSnapshot, err = embedSnapshot(ctx, snapshot); err != nil {
		return nil, err
	}
	t.chooseHosted(max(1, peerCount/peersPerHostedAccount))
	t.assignAccounts()
	if len(t.peerAccounts[peerCount-1]) == 0 {
		return nil, fmt.Errorf("the %d hosted accounts have too few follow edges for %d peers", len(t.hosted), peerCount)
	}
	return t, nil
}

// chooseHosted selects the count accounts whose degrees are nearest to hostedDegree.
func (t *topology) chooseHosted(count int) {
	computeDeviation := func(account graph.Index) int {
		neighbours := slices.Concat(t.snapshot.Follows(account), t.snapshot.Followers(account))
		slices.Sort(neighbours)
		degree := len(slices.Compact(neighbours))
		return max(degree-hostedDegree, hostedDegree-degree)
	}
	accounts := listAccounts(t.snapshot)
	deviations := make([]int, len(accounts))
	for _, account := range accounts {
		deviations[account] = computeDeviation(account)
	}
	slices.SortStableFunc(accounts, func(a, b graph.Index) int { return cmp.Compare(deviations[a], deviations[b]) })
	t.hosted = accounts[:count]
}

func (t *topology) assignAccounts() {
	follows := overlay.SelectFollows(t.snapshot, t.addresses, t.hosted, overlay.DefaultLimits().FollowEntries)
	largeCount, random := len(t.peerAccounts)/peersPerLargePeer, rand.New(rand.NewPCG(1, 0))
	followCount := 0
	for _, account := range listAccounts(t.snapshot) {
		home, distance := random.IntN(largeCount), t.computeRankDistance(account)
		if distance == 0 {
			continue
		}
		if _, isFollow := slices.BinarySearch(follows, account); isFollow && distance > ringSpan {
			home = largeCount + followCount%(len(t.peerAccounts)-largeCount)
			followCount++
		}
		t.peerAccounts[home] = append(t.peerAccounts[home], account)
	}
}

// computeRankDistance returns the distance along the ring from account to the nearest hosted one.
func (t *topology) computeRankDistance(account graph.Index) int {
	count := t.addresses.Len()
	distance := count
	for _, hosted := range t.hosted {
		gap := (t.addresses.Rank(account) - t.addresses.Rank(hosted) + count) % count
		distance = min(distance, gap, count-gap)
	}
	return distance
}

// Package routeeval measures routes offline: the relay's own link-selection and next-hop code on
// converged tables, first attempts only, with no repair after crashes.
package routeeval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

const (
	maxPairCount        = 10_000_000
	maxAccountPairCount = 20_000 // each hop of an account-level route scans all neighbours of a hub
	maxRadiusScale      = 4
)

// Config describes the mesh, its faults and the sample of pairs.
type Config struct {
	RelayCount int
	// Placement gives the home relays. If it is nil, accounts are spread evenly and at random.
	Placement *workload.Placement
	Limits    overlay.Limits
	PairCount int
	// FriendsOfFriends selects targets two follow edges from the source, in place of uniform ones.
	FriendsOfFriends bool
	// TargetHubRank, unless 0, makes one account the target of every pair; 1 is the most followed.
	TargetHubRank int
	// CrashedHubCount is the number of most followed accounts whose relays have crashed.
	CrashedHubCount int
	// CrashedShare is the share of all relays that have crashed, chosen at random.
	CrashedShare float64
	// RandomAngles permutes the angles among the accounts: the control for what the embedding gains.
	RandomAngles bool
	// RadiusScale multiplies each address's distance from the rim; 1 leaves the radii unchanged.
	RadiusScale float64
	Seed        uint64
}

// DefaultConfig returns a Config that lacks only RelayCount.
func DefaultConfig() Config {
	return Config{Limits: overlay.DefaultLimits(), PairCount: 40_000, RadiusScale: 1, Seed: 1}
}

// Validate returns an error that names the first invalid value.
func (c Config) Validate() error {
	switch {
	case c.RelayCount < 1 || c.RelayCount > workload.MaxRelays:
		return fmt.Errorf("relay count %d is outside 1 to %d", c.RelayCount, workload.MaxRelays)
	case c.Placement != nil && c.Placement.RelayCount > c.RelayCount:
		return fmt.Errorf("placement names relay %d, but the relay count is %d", c.Placement.RelayCount-1, c.RelayCount)
	case c.PairCount < 1 || c.PairCount > maxPairCount:
		return fmt.Errorf("pair count %d is outside 1 to %d", c.PairCount, maxPairCount)
	case c.TargetHubRank < 0:
		return fmt.Errorf("target hub rank %d is negative", c.TargetHubRank)
	case c.CrashedHubCount < 0:
		return fmt.Errorf("crashed hub count %d is negative", c.CrashedHubCount)
	case !workload.IsShare(c.CrashedShare):
		return fmt.Errorf("crashed share %g is outside 0 to 1", c.CrashedShare)
	case !workload.IsShare(c.RadiusScale / maxRadiusScale):
		return fmt.Errorf("radius scale %g is outside 0 to %d", c.RadiusScale, maxRadiusScale)
	}
	return c.Limits.Validate()
}

// Evaluate routes a sample of pairs of accounts whose relays are live. The result depends on its
// arguments alone.
func Evaluate(ctx context.Context, snapshot *graph.Snapshot, addresses *embed.Table, config Config) (Result, error) {
	if err := config.Validate(); err != nil {
		return Result{}, err
	}
	snapshot = snapshot.WithMergedRows()
	addresses, err := transformAddresses(addresses, config)
	if err != nil {
		return Result{}, err
	}
	random := rand.New(rand.NewPCG(config.Seed, 1))
	m := newMesh(snapshot, addresses, config.Limits, assignHomes(snapshot, config, random), config.RelayCount)
	hubs := findHubs(snapshot, config.CrashedHubCount)
	m.crashRelays(hubs, config.CrashedShare, random)

	pairs := samplePairs(snapshot, config.PairCount, config.FriendsOfFriends, m.isLive, random)
	if len(pairs) == 0 {
		return Result{}, errors.New("found no pair of accounts whose relays are both live")
	}
	if rank := config.TargetHubRank; rank > 0 {
		ranked := findHubs(snapshot, rank)
		if len(ranked) < rank || !m.isLive(ranked[rank-1]) {
			return Result{}, fmt.Errorf("no live relay hosts the hub of rank %d", rank)
		}
		for index := range pairs {
			pairs[index].target = ranked[rank-1]
		}
	}
	attempts, err := m.routePairs(ctx, pairs, maxWindowCount)
	if err != nil {
		return Result{}, err
	}
	result := summarizeAttempts(attempts, config.RelayCount)

	accounts := newAccountGraph(snapshot, addresses, hubs)
	pairs = samplePairs(snapshot, min(config.PairCount, maxAccountPairCount), config.FriendsOfFriends, accounts.hasEdges, random)
	result.AccountGreedySuccess = accounts.measureSuccess(ctx, pairs)
	return result, ctx.Err()
}

// transformAddresses applies RandomAngles and RadiusScale. It has its own random stream, so that a
// control run routes the same pairs.
func transformAddresses(table *embed.Table, config Config) (*embed.Table, error) {
	if !config.RandomAngles && config.RadiusScale == 1 {
		return table, nil
	}
	addresses := make([]geometry.Address, table.Len())
	for account := range addresses {
		address := table.Address(graph.Index(account))
		depth := geometry.Radius(float64(geometry.DiskRadius-address.Radius) * config.RadiusScale)
		addresses[account] = geometry.Address{Radius: geometry.DiskRadius - min(depth, geometry.DiskRadius), Angle: address.Angle}
	}
	if config.RandomAngles {
		rand.New(rand.NewPCG(config.Seed, 2)).Shuffle(len(addresses), func(a, b int) {
			addresses[a].Angle, addresses[b].Angle = addresses[b].Angle, addresses[a].Angle
		})
	}
	return embed.NewTable(table.SnapshotHash(), addresses)
}

// assignHomes returns the relay of each account. It ignores placed handles that snapshot lacks,
// because a workload's placement also covers the accounts of later epochs.
func assignHomes(snapshot *graph.Snapshot, config Config, random *rand.Rand) []int32 {
	homes := slices.Repeat([]int32{workload.NoRelay}, snapshot.AccountCount())
	if config.Placement == nil {
		isRemoved := func(account int) bool { return snapshot.IsRemoved(graph.Index(account)) }
		for index, account := range slices.DeleteFunc(random.Perm(len(homes)), isRemoved) {
			homes[account] = int32(index % config.RelayCount)
		}
		return homes
	}
	for index, handle := range config.Placement.Handles {
		if account, found := snapshot.FindHandle(handle); found {
			homes[account] = config.Placement.Homes[index]
		}
	}
	return homes
}

// findHubs returns the count accounts with the most followers.
func findHubs(snapshot *graph.Snapshot, count int) []graph.Index {
	accounts := listAccounts(snapshot, func(graph.Index) bool { return count > 0 })
	slices.SortFunc(accounts, func(a, b graph.Index) int {
		return cmp.Or(len(snapshot.Followers(b))-len(snapshot.Followers(a)), cmp.Compare(a, b))
	})
	return accounts[:min(count, len(accounts))]
}

func (m *mesh) crashRelays(hubs []graph.Index, share float64, random *rand.Rand) {
	for _, hub := range hubs {
		if m.isLive(hub) {
			m.isCrashed[m.homes[hub]] = true
		}
	}
	for _, relay := range random.Perm(len(m.hosted))[:int(share*float64(len(m.hosted)))] {
		m.isCrashed[relay] = true
	}
}

package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
)

// PlacementModel names a distribution of accounts over relays.
type PlacementModel string

// The placement models.
const (
	EvenPlacement   PlacementModel = "even"
	SkewedPlacement PlacementModel = "skewed" // 80% of the accounts, evenly on 1% of the relays
	ZipfPlacement   PlacementModel = "zipf"   // sizes fall with the relay's index, as in real networks
)

func (s *Scenario) validatePlacement() error {
	switch {
	case s.Placement != EvenPlacement && s.Placement != SkewedPlacement && s.Placement != ZipfPlacement:
		return fmt.Errorf("placement %q is not even, skewed or zipf", s.Placement)
	case s.Placement != ZipfPlacement && s.KeptRelayCount+s.FocusRelayCount != 0:
		return fmt.Errorf("placement %s has no largest relays to keep or focus on; use zipf", s.Placement)
	case s.Placement == ZipfPlacement && !(s.LargestShare*float64(s.RelayCount) >= 1 && s.LargestShare < 1):
		return fmt.Errorf("the largest relay's share %v is not from 1/%d to below 1", s.LargestShare, s.RelayCount)
	case s.KeptRelayCount < 0 || s.KeptRelayCount > s.RelayCount:
		return fmt.Errorf("cannot keep %d of %d relays", s.KeptRelayCount, s.RelayCount)
	case s.FocusRelayCount < 0 || s.FocusRelayCount > s.countRunningRelays():
		return fmt.Errorf("cannot focus on %d of %d relays", s.FocusRelayCount, s.countRunningRelays())
	}
	return nil
}

// countRunningRelays returns the number of relays that the workload has.
func (s *Scenario) countRunningRelays() int { return cmp.Or(s.KeptRelayCount, s.RelayCount) }

// placeAccounts fills the workload's placement, and g.hosted and g.unhosted.
func (g *generator) placeAccounts() error {
	placement := &g.load.Placement
	placement.RelayCount, placement.byHandle = g.countRunningRelays(), make(map[string]Account, g.snapshot.AccountCount())
	accounts := make([]Account, g.snapshot.AccountCount())
	for index := range accounts {
		accounts[index] = placement.AddAccount(g.snapshot.Handle(graph.Index(index)))
	}
	shuffle(g.newRandom(streamPlacement, 0), accounts)
	hostedCount := countShare(g.HostedShare, len(accounts))
	switch {
	case hostedCount == 0:
		return errors.New("no account is hosted: the graph is empty or the hosted share is 0")
	case g.Placement != ZipfPlacement:
		g.placeInTurn(accounts[:hostedCount])
	case hostedCount < g.RelayCount:
		return fmt.Errorf("zipf placement needs an account for each of %d relays, and %d are hosted", g.RelayCount, hostedCount)
	default:
		hostedCount = g.placeByRank(accounts[:hostedCount])
	}
	g.hosted, g.unhosted = accounts[:hostedCount], accounts[hostedCount:]
	shuffle(g.newRandom(streamSenders, 0), g.hosted)
	if first := slices.Index(placement.Homes, 0); g.HotOnFirstRelay && first >= 0 {
		hot := g.findHubs(1)[0]
		placement.Homes[first], placement.Homes[hot] = placement.Homes[hot], 0
	}
	return nil
}

// placeInTurn deals accounts to the relays of even or skewed placement.
func (g *generator) placeInTurn(accounts []Account) {
	homes := g.load.Homes
	largeRelayCount, concentratedCount := 0, 0
	if g.Placement == SkewedPlacement && g.RelayCount > 1 {
		largeRelayCount, concentratedCount = countShare(0.01, g.RelayCount), countShare(0.8, len(accounts))
	}
	for index, account := range accounts {
		if index < concentratedCount {
			homes[account] = int32(index % largeRelayCount)
		} else {
			homes[account] = int32(largeRelayCount + index%(g.RelayCount-largeRelayCount))
		}
	}
	// A placement file implies the relay count by its highest index, so the last relay hosts someone.
	if !slices.Contains(homes, int32(g.RelayCount-1)) {
		homes[accounts[len(accounts)-1]] = int32(g.RelayCount - 1)
	}
}

// placeByRank gives the running relays their Zipf sizes from the start of accounts, and returns how
// many accounts that took.
func (g *generator) placeByRank(accounts []Account) (hostedCount int) {
	for relay, size := range ComputeZipfSizes(len(accounts), g.RelayCount, g.LargestShare)[:g.countRunningRelays()] {
		for _, account := range accounts[hostedCount : hostedCount+size] {
			g.load.Homes[account] = int32(relay)
		}
		hostedCount += size
	}
	return hostedCount
}

// computeTrafficShare returns the share of the whole network's messages that the trace has, if the
// graph has accountCount accounts. It leaves each kept relay, and each one in focus, its real load.
func (s *Scenario) computeTrafficShare(accountCount int) float64 {
	if s.KeptRelayCount+s.FocusRelayCount == 0 {
		return 1
	}
	hostedCount := countShare(s.HostedShare, accountCount)
	sizes := ComputeZipfSizes(hostedCount, s.RelayCount, s.LargestShare)
	countAccounts := func(relayCount int) (count float64) {
		for _, size := range sizes[:relayCount] {
			count += float64(size)
		}
		return count
	}
	keptCount := countAccounts(s.countRunningRelays())
	if s.FocusRelayCount == 0 {
		return keptCount / float64(hostedCount)
	}
	// The relays in focus send their own share, and receive from the other kept relays.
	focusCount := countAccounts(s.FocusRelayCount)
	return focusCount / float64(hostedCount) * (2 - focusCount/keptCount)
}

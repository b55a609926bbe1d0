package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Scenario determines a workload's placement, trace and faults for a given graph. The result does
// not depend on the machine or its number of cores, so each shard can generate its own part.
type Scenario struct {
	Seed        uint64  `json:"seed"`
	RelayCount  int     `json:"relays"`
	HostedShare float64 `json:"hosted_share"` // the other accounts are hosted nowhere

	Placement       PlacementModel `json:"placement"`
	LargestShare    float64        `json:"largest_share"` // of the hosted accounts, on relay 0 of ZipfPlacement
	KeptRelayCount  int            `json:"keep_largest"`  // if positive, the smaller relays and their traffic are left out
	FocusRelayCount int            `json:"focus"`         // if positive, every message has an end on this many largest relays

	Phases            []Phase `json:"phases"`
	StrangerShare     float64 `json:"stranger_share"`     // of messages, to an account with no follow either way
	HotShare          float64 `json:"hot_share"`          // of messages, to the most followed account
	HotOnFirstRelay   bool    `json:"hot_on_first_relay"` // that account swaps homes with one of relay 0
	HotNewSenders     bool    `json:"hot_new_senders"`
	BesideHotShare    float64 `json:"beside_hot_share"`    // of messages, to the other accounts of that account's relay
	UnhostedShare     float64 `json:"unhosted_share"`      // of messages, to accounts that are hosted nowhere
	OnePair           bool    `json:"one_pair"`            // send everything between two strangers on different relays
	ConversationShare float64 `json:"conversation_share"`  // of messages, which continue an earlier one
	BodySize          int     `json:"body_bytes"`          // or MixedBodySizes
	ListShare         float64 `json:"list_share,omitzero"` // of rows, which belong to messages with ListSize recipients
	ListSize          int     `json:"list_size,omitzero"`
	ListCount         int     `json:"list_count,omitzero"` // if positive, only so many accounts send to a list

	OfflineShare        float64     `json:"offline_share"` // of relays, killed at the start
	DeparturesPerSecond float64     `json:"departures_per_second"`
	StableRelayCount    int         `json:"stable_relays,omitzero"` // from relay 0 on, which the two above leave out
	Faults              []FaultRule `json:"faults"`
}

// MixedBodySizes selects bodies of 100 to 400 bytes, with a tail of 1% up to 16 KiB.
const MixedBodySizes = -1

// Phase is a period with a constant mean rate, in messages a second of the whole network.
type Phase struct {
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"duration_ns"`
}

// NewScenario returns the default scenario: even placement, uneven traffic and no faults.
func NewScenario(seed uint64, relayCount int, phases ...Phase) Scenario {
	return Scenario{
		Seed: seed, RelayCount: relayCount, HostedShare: 1, Placement: EvenPlacement, LargestShare: 0.1, Phases: phases,
		StrangerShare: 0.36, HotShare: 0.05, BodySize: MixedBodySizes,
	}
}

// IsShare reports whether value is from 0 to 1, which NaN is not.
func IsShare(value float64) bool { return value >= 0 && value <= 1 }

// Validate checks what does not depend on the graph.
func (s *Scenario) Validate() error {
	if s.RelayCount < 1 || s.RelayCount > MaxRelays {
		return fmt.Errorf("relay count %d is not from 1 to %d", s.RelayCount, MaxRelays)
	}
	for _, share := range []float64{s.HostedShare, s.StrangerShare, s.HotShare, s.BesideHotShare, s.UnhostedShare, s.OfflineShare, s.ConversationShare, s.ListShare} {
		if !IsShare(share) {
			return fmt.Errorf("share %v is not a fraction from 0 to 1", share)
		}
	}
	if err := s.validatePlacement(); err != nil {
		return err
	}
	if s.BodySize < MixedBodySizes || s.BodySize > MaxBodySize {
		return fmt.Errorf("body size %d is not from 0 to %d", s.BodySize, MaxBodySize)
	}
	if s.ListShare > 0 && (s.ListSize < 2 || s.ListSize > message.MaxRecipients) {
		return fmt.Errorf("list size %d is not from 2 to %d", s.ListSize, message.MaxRecipients)
	}
	if !IsShare(s.DeparturesPerSecond / 1000) {
		return fmt.Errorf("%v departures a second is not from 0 to 1000", s.DeparturesPerSecond)
	}
	if s.StableRelayCount < 0 || s.StableRelayCount > s.countRunningRelays() {
		return fmt.Errorf("stable relay count %d is not from 0 to %d", s.StableRelayCount, s.countRunningRelays())
	}
	rowCount := 0.0
	for _, phase := range s.Phases {
		if math.IsNaN(phase.Rate) || phase.Rate < 0 || phase.Duration < time.Millisecond || phase.Duration > MaxOffset {
			return fmt.Errorf("rate %v for %v: the rate must not be negative, and the duration must be from 1ms to %v", phase.Rate, phase.Duration, MaxOffset)
		}
		rowCount += phase.Rate * phase.Duration.Seconds()
	}
	if rowCount > MaxRows || s.getDuration() > MaxOffset {
		return fmt.Errorf("a trace of %.0f rows over %v exceeds the limits of %d rows and %v", rowCount, s.getDuration(), MaxRows, MaxOffset)
	}
	return nil
}

func (s *Scenario) getDuration() time.Duration {
	var total time.Duration
	for _, phase := range s.Phases {
		total += phase.Duration
	}
	return total
}

// The random streams. Each has its own seed, so that changing one option leaves the rest alone.
const (
	streamPlacement = iota
	streamSenders
	streamTrace
	streamFaults
	streamChurn
	streamConversations
	streamLists
	streamListMembers
)

func (s *Scenario) newRandom(stream, index int) *rand.Rand {
	return rand.New(rand.NewPCG(fixed.Hash(s.Seed), fixed.Hash(uint64(stream)<<32|uint64(index))))
}

// generator builds a workload whose Account values equal the indexes of snapshot.
type generator struct {
	*Scenario
	snapshot         *graph.Snapshot
	load             *Workload
	hosted, unhosted []Account // in random order
}

// Generate returns the given shard's part of the workload. Its accounts are the indexes of
// snapshot. The follow graphs of Epoch faults are the caller's to make; see EpochRules.
func (s *Scenario) Generate(snapshot *graph.Snapshot, shard Shard) (*Workload, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	g := &generator{Scenario: s, snapshot: snapshot, load: &Workload{Shard: shard}}
	if err := g.placeAccounts(); err != nil {
		return nil, err
	}
	if err := g.generateFaults(); err != nil {
		return nil, err
	}
	return g.load, g.generateTrace()
}

func shuffle[T any](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
}

// countShare returns share of total, rounded to the nearest integer but not down to 0.
func countShare(share float64, total int) int {
	return max(int(math.Round(share*float64(total))), min(int(math.Ceil(share)), total))
}

// findHubs returns the count hosted accounts with the most followers.
func (g *generator) findHubs(count int) []Account {
	compare := func(a, b Account) int {
		return cmp.Or(cmp.Compare(len(g.snapshot.Followers(graph.Index(b))), len(g.snapshot.Followers(graph.Index(a)))), cmp.Compare(a, b))
	}
	var hubs []Account
	for _, account := range g.hosted {
		if len(hubs) < count || (count > 0 && compare(account, hubs[count-1]) < 0) {
			index, _ := slices.BinarySearchFunc(hubs, account, compare)
			hubs = slices.Insert(hubs[:min(len(hubs), count-1)], index, account)
		}
	}
	return hubs
}

// CountRows returns the length of the whole trace, for a graph of accountCount accounts.
func (s *Scenario) CountRows(accountCount int) int {
	_, rowCount := s.planBlocks(accountCount)
	return rowCount
}

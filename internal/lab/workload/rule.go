package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FaultRule describes a fault without reference to a placement. Its relays are the union of what
// Hubs, Share, Relays and Shards select.
type FaultRule struct {
	At       time.Duration `json:"at_ns"`
	Action   Action        `json:"action"`
	Duration time.Duration `json:"duration_ns,omitempty"` // if positive, the fault is undone after it
	Hubs     int           `json:"hubs,omitempty"`        // the home relays of this many most followed accounts
	Share    float64       `json:"share,omitempty"`       // of all relays; for Epoch, of the accounts whose follows change
	Relays   []int         `json:"relays,omitempty"`
	Shards   []Shard       `json:"shards,omitempty"`
	NewBase  bool          `json:"new_base,omitempty"` // for Epoch: a new base instead of a revision
}

var undoActions = map[Action]Action{
	Kill: Restart, Wipe: Restart, Pause: Resume, Outage: OutageEnd, Partition: Heal, PartitionOneWay: Heal,
}

// ParseFaultRule parses comma-separated settings such as "at=20s,action=pause,hubs=200,for=30s".
// The keys relay and shard can be repeated.
func ParseFaultRule(text string) (FaultRule, error) {
	var rule FaultRule
	for setting := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(setting, "=")
		if err := rule.applySetting(key, value); err != nil {
			return rule, fmt.Errorf("fault %q: %w", text, err)
		}
	}
	if err := rule.validate(); err != nil {
		return rule, fmt.Errorf("fault %q: %w", text, err)
	}
	return rule, nil
}

func (r *FaultRule) applySetting(key, value string) (err error) {
	switch key {
	case "at":
		r.At, err = time.ParseDuration(value)
	case "for":
		r.Duration, err = time.ParseDuration(value)
	case "action":
		r.Action = Action(value)
	case "hubs":
		r.Hubs, err = parseBounded(key, value, MaxRelays)
	case "share":
		r.Share, err = strconv.ParseFloat(value, 64)
	case "base":
		r.NewBase, err = strconv.ParseBool(value)
	case "relay":
		r.Relays = append(r.Relays, 0)
		r.Relays[len(r.Relays)-1], err = parseBounded(key, value, MaxRelays-1)
	case "shard":
		r.Shards = append(r.Shards, Shard{})
		err = r.Shards[len(r.Shards)-1].Set(value)
	default:
		err = fmt.Errorf("unknown key %q; expected at, action, for, hubs, share, base, relay or shard", key)
	}
	return err
}

func (r *FaultRule) validate() error {
	takesRelays := slices.Contains(relayActions, r.Action)
	switch {
	case !takesRelays && r.Action != Heal && r.Action != Epoch:
		return newActionError(r.Action)
	case r.At < 0 || r.Duration < 0 || r.At > MaxOffset-r.Duration:
		return fmt.Errorf("at and for must not be negative, and their sum is at most %v", MaxOffset)
	case r.NewBase && r.Action != Epoch:
		return fmt.Errorf("base applies to the action %s, not %s", Epoch, r.Action)
	case !IsShare(r.Share):
		return fmt.Errorf("share %v is not a fraction from 0 to 1", r.Share)
	case r.Duration > 0 && undoActions[r.Action] == "":
		return fmt.Errorf("action %s cannot be undone, so it takes no duration", r.Action)
	case takesRelays && r.Hubs == 0 && r.Share == 0 && len(r.Relays)+len(r.Shards) == 0:
		return errors.New("one of hubs, share, relay or shard must select relays")
	}
	return nil
}

// EpochRules returns the Epoch rules in the order of their faults. The first makes epoch 2.
func (s *Scenario) EpochRules() []FaultRule {
	rules := slices.DeleteFunc(slices.Clone(s.Faults), func(rule FaultRule) bool { return rule.Action != Epoch })
	slices.SortStableFunc(rules, func(a, b FaultRule) int { return cmp.Compare(a.At, b.At) })
	return rules
}

func (g *generator) generateFaults() error {
	for index, rule := range g.Faults {
		if err := rule.validate(); err != nil {
			return err
		}
		fault := Fault{Offset: rule.At, Action: rule.Action}
		if slices.Contains(relayActions, rule.Action) {
			fault.Relays = g.selectRelays(&rule, index)
			if slices.ContainsFunc(fault.Relays, func(relay int) bool { return relay >= g.load.RelayCount }) {
				return fmt.Errorf("the %s at %v names relay %d of only %d", rule.Action, rule.At, slices.Max(fault.Relays), g.load.RelayCount)
			}
		}
		g.load.Faults = append(g.load.Faults, fault)
		if rule.Duration > 0 {
			undo := Fault{Offset: rule.At + rule.Duration, Action: undoActions[rule.Action]}
			if undo.Action != Heal {
				undo.Relays = fault.Relays
			}
			g.load.Faults = append(g.load.Faults, undo)
		}
	}
	g.generateChurn()
	sortFaults(g.load.Faults)
	return nil
}

func (g *generator) selectRelays(rule *FaultRule, ruleIndex int) []int {
	relays := slices.Concat(rule.Relays, g.newRandom(streamFaults, ruleIndex).Perm(g.load.RelayCount)[:countShare(rule.Share, g.load.RelayCount)])
	for _, hub := range g.findHubs(rule.Hubs) {
		relays = append(relays, int(g.load.Homes[hub]))
	}
	for _, shard := range rule.Shards {
		for relay := range g.load.RelayCount {
			if shard.Contains(relay) {
				relays = append(relays, relay)
			}
		}
	}
	slices.Sort(relays)
	return slices.Compact(relays)
}

// generateChurn keeps a constant number of relays offline, at least one: each departure kills a
// random relay and restarts a random offline one. Churn avoids the stable relays, those that another fault
// stops, and the hot recipient's, without which a run would silently lose its hot spot.
func (g *generator) generateChurn() {
	isExempt := make([]bool, g.load.RelayCount)
	isExempt[g.load.Homes[g.findHubs(1)[0]]] = g.HotShare > 0
	for _, fault := range g.load.Faults {
		for _, relay := range fault.Relays {
			isExempt[relay] = isExempt[relay] || !fault.Action.ChangesPartition()
		}
	}
	random := g.newRandom(streamChurn, 0)
	relays := slices.DeleteFunc(random.Perm(g.load.RelayCount), func(relay int) bool { return isExempt[relay] || relay < g.StableRelayCount })
	offlineCount := min(countShare(g.OfflineShare, g.load.RelayCount-g.StableRelayCount), len(relays)) // relays[:offlineCount] are offline
	add := func(offset time.Duration, action Action, relays ...int) {
		g.load.Faults = append(g.load.Faults, Fault{Offset: offset, Action: action, Relays: slices.Sorted(slices.Values(relays))})
	}
	if offlineCount > 0 {
		add(0, Kill, relays[:offlineCount]...)
	}
	for departure := 1.0; departure < g.DeparturesPerSecond*g.getDuration().Seconds() && offlineCount < len(relays); departure++ {
		offset := time.Duration(departure/g.DeparturesPerSecond*1000) * time.Millisecond
		leaving, returning := offlineCount+random.IntN(len(relays)-offlineCount), 0
		add(offset, Kill, relays[leaving])
		if offlineCount > 0 {
			returning = random.IntN(offlineCount)
			add(offset, Restart, relays[returning])
		}
		relays[leaving], relays[returning], offlineCount = relays[returning], relays[leaving], max(offlineCount, 1)
	}
}

package workload

import (
	"slices"
	"testing"
	"time"
)

func FuzzParseFaultRule(f *testing.F) {
	f.Add("at=20s,action=pause,hubs=200,share=0.1,relay=3,shard=1/2,for=30s")
	f.Fuzz(func(t *testing.T, text string) {
		if rule, err := ParseFaultRule(text); err == nil && (rule.At+rule.Duration < 0 || rule.At+rule.Duration > MaxOffset || !IsShare(rule.Share)) {
			t.Errorf("accepted %+v", rule)
		}
	})
}

func TestChurnLeavesOutTheStableRelays(t *testing.T) {
	_, snapshot := generateGraph(t)
	scenario := NewScenario(7, 50, Phase{1, 100 * time.Second})
	scenario.OfflineShare, scenario.DeparturesPerSecond, scenario.StableRelayCount = 0.1, 1, 20
	faults := generateWorkload(t, scenario, snapshot, Shard{}).Faults
	if offline := faults[0].Relays; len(offline) != 3 {
		t.Errorf("relays %v are offline at the start, expected a tenth of the other 30", offline)
	}
	for _, fault := range faults {
		if slices.Min(fault.Relays) < scenario.StableRelayCount {
			t.Errorf("the %s at %v hits relays %v, expected none below 20", fault.Action, fault.Offset, fault.Relays)
		}
	}
}

package drift

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/routeeval"
)

func runGenerated(t *testing.T, model graphgen.Model, accountCount int, config Config) Result {
	t.Helper()
	generated, err := graphgen.Generate(graphgen.Config{Model: model, AccountCount: accountCount, FollowsPerAccount: 12, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	snapshot, err := generated.BuildSnapshot(config.EpochCount > 1) // with and without test keys
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), snapshot, config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestOneEpochKeepsMostOfTheRing(t *testing.T) {
	for _, model := range []graphgen.Model{graphgen.Geometric, graphgen.Communities, graphgen.Preferential} {
		for _, change := range []Change{Replace, Relocate, Single} {
			if kept := runGenerated(t, model, 5000, Config{EpochCount: 1, Change: change, ChangedShare: 0.1}).Worst.KeptPairs; kept < 0.7 {
				t.Errorf("%s, %s: %.3f of the pairs are kept at 10%%, expected at least 0.7", model, change, kept)
			}
			if moved := runGenerated(t, model, 5000, Config{EpochCount: 1, Change: change, ChangedShare: 0.001}).Worst.MovedAccounts; moved > 0.01 {
				t.Errorf("%s, %s: %.3f of the accounts move at 0.1%%, expected at most 0.01", model, change, moved)
			}
		}
	}
	control := runGenerated(t, graphgen.Geometric, 5000, Config{EpochCount: 1, Change: Relocate, ChangedShare: 0.1, NewBases: true})
	if control.Worst.KeptPairs > 0.4 || control.Worst.MovedAccounts < 0.9 || control.NewBaseCount != 1 {
		t.Errorf("a new base gave %+v, expected few kept pairs and nearly all accounts moved", control.Worst)
	}
}

func TestRoutesStayShortAndANewcomerAgreesAfter144Epochs(t *testing.T) {
	config := Config{EpochCount: 144, Change: Relocate, ChangedShare: 0.01, SignUpShare: 0.002, EditedShare: 0.0005, Routes: routeeval.DefaultConfig()}
	config.Routes.RelayCount, config.Routes.PairCount = 1000, 5000
	result := runGenerated(t, graphgen.Geometric, 4000, config)
	if result.Revised.MeanHops > result.Fresh.MeanHops+0.1 || result.Revised.Delivered < 1 || result.Fresh.MeanHops < 1.5 {
		t.Errorf("routes are %+v, and %+v after a fresh embedding; expected at most 0.1 hop more", result.Revised, result.Fresh)
	}
	replayed, err := embed.Compute(t.Context(), result.Snapshot, embed.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if replayed.Digest() != result.Digest || result.Last.RevisionCount != config.EpochCount {
		t.Errorf("%d revisions give digest %s, expected %d and %s", result.Last.RevisionCount, replayed.Digest(), config.EpochCount, result.Digest)
	}
}

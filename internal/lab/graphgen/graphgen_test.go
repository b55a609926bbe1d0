package graphgen

import (
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"
)

var models = []Model{Geometric, Communities, Preferential}

func generateGraph(t *testing.T, config Config) *Graph {
	t.Helper()
	g, err := Generate(config)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func (g *Graph) hasFollow(follower, followee uint32) bool {
	_, found := slices.BinarySearch(g.Follows(follower), followee)
	return found
}

// measureShare returns the share of follows that match.
func (g *Graph) measureShare(matches func(follower, followee uint32) bool) float64 {
	count := 0
	for follower, followees := range g.follows {
		for _, followee := range followees {
			if matches(uint32(follower), followee) {
				count++
			}
		}
	}
	return float64(count) / float64(max(1, g.FollowCount()))
}

func assertInRange(t *testing.T, name string, value, minimum, maximum float64) {
	t.Helper()
	if !(value >= minimum && value <= maximum) {
		t.Errorf("%s is %g, expected %g to %g", name, value, minimum, maximum)
	}
}

func TestModelsHaveConfiguredStatistics(t *testing.T) {
	const count = 10000
	for _, model := range models {
		t.Run(string(model), func(t *testing.T) {
			g := generateGraph(t, Config{Model: model, AccountCount: count, FollowsPerAccount: 10, Seed: 1})
			assertInRange(t, "follows per account", float64(g.FollowCount())/count, 9.5, 10.5)
			assertInRange(t, "reciprocity", g.measureShare(func(a, b uint32) bool { return g.hasFollow(b, a) }), 0.18, 0.25)
			isNear := func(a, b uint32) bool { return (count+a-b+count/100)%count < count/50 }
			assertInRange(t, "share of follows between near account numbers", g.measureShare(isNear), 0.015, 0.025)

			followerCounts := make([]float64, count)
			for _, followee := range slices.Concat(g.follows...) {
				followerCounts[followee]++
			}
			slices.Sort(followerCounts)
			assertInRange(t, "exponent", 1+1/math.Log10(followerCounts[count-50]/followerCounts[count-500]), 2.1, 2.9)
		})
	}
}

func TestGraphDependsOnSeedAlone(t *testing.T) {
	for _, model := range models {
		config := Config{Model: model, AccountCount: 3000, FollowsPerAccount: 5, Seed: 1}
		first := generateGraph(t, config)
		previous := runtime.GOMAXPROCS(1)
		second := generateGraph(t, config)
		runtime.GOMAXPROCS(previous)
		config.Seed++
		if !reflect.DeepEqual(first, second) || reflect.DeepEqual(first.follows, generateGraph(t, config).follows) {
			t.Errorf("model %s: expected equal graphs exactly for equal seeds", model)
		}
	}
}

func TestTinyGraphsHaveNoSelfFollows(t *testing.T) {
	for _, model := range models {
		for count := 1; count < 20; count++ {
			g := generateGraph(t, Config{Model: model, AccountCount: count}).ChangeAccounts(0.5, 1)
			assertInRange(t, "share of self-follows", g.measureShare(func(a, b uint32) bool { return a == b }), 0, 0)
		}
	}
}

func TestChangesReplaceRequestedShare(t *testing.T) {
	g := generateGraph(t, Config{Model: Communities, AccountCount: 5000})
	assertInRange(t, "share kept by ChangeAccounts(0.1)", g.measureShare(g.ChangeAccounts(0.1, 1).hasFollow), 0.88, 0.92)
}

func TestInvalidConfigIsRejected(t *testing.T) {
	for _, config := range []Config{
		{}, {AccountCount: MaxAccountCount + 1}, {AccountCount: 10, Model: "other"},
		{AccountCount: 10, FollowsPerAccount: -1}, {AccountCount: 10, FollowsPerAccount: math.NaN()},
		{AccountCount: MaxAccountCount, FollowsPerAccount: 100},
	} {
		if _, err := Generate(config); err == nil {
			t.Errorf("Generate(%+v) succeeded", config)
		}
	}
}

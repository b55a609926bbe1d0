package embed

import (
	"strconv"
	"testing"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
)

// generateSnapshots returns a graph of the default model after each share of its follows has changed.
func generateSnapshots(t testing.TB, accountCount int, seed uint64, changedShares ...float64) []*graph.Snapshot {
	t.Helper()
	g, err := graphgen.Generate(graphgen.Config{AccountCount: accountCount, Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	var snapshots []*graph.Snapshot
	for _, share := range changedShares {
		snapshot, err := g.ChangeFollows(share, seed).BuildSnapshot(false)
		if err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots
}

func BenchmarkCompute(b *testing.B) {
	for _, accountCount := range []int{200, 20_000, 200_000} {
		b.Run(strconv.Itoa(accountCount), func(b *testing.B) {
			snapshot := generateSnapshots(b, accountCount, 1, 0)[0]
			for b.Loop() {
				embedSnapshot(b, snapshot, 0)
			}
		})
	}
}

// BenchmarkStability logs, for one seed per iteration, how far accounts move when 0.1% of follows change.
func BenchmarkStability(b *testing.B) {
	const oneDegree = fullTurn / 360
	for _, accountCount := range []int{200_000, 2_000_000} {
		b.Run(strconv.Itoa(accountCount), func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				snapshots := generateSnapshots(b, accountCount, seed, 0, 0.001)
				before, after := embedSnapshot(b, snapshots[0], 0), embedSnapshot(b, snapshots[1], 0)
				var movedCount, rotation float64
				for account := range graph.Index(accountCount) {
					previous, current := before.Address(account).Angle, after.Address(account).Angle
					rotation += float64(int32(current-previous)) / oneDegree / float64(accountCount)
					if geometry.AngularGap(previous, current) > oneDegree {
						movedCount++
					}
				}
				b.Logf("seed %d: %.2f%% moved over 1 degree, rotation %.3f degrees", seed, 100*movedCount/float64(accountCount), rotation)
			}
		})
	}
}

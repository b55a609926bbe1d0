package embed

import (
	"strconv"
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
)

func BenchmarkCompute(b *testing.B) {
	for _, accountCount := range []int{200, 20_000, 200_000} {
		b.Run(strconv.Itoa(accountCount), func(b *testing.B) {
			g, err := graphgen.Generate(graphgen.Config{AccountCount: accountCount, Seed: 1})
			if err != nil {
				b.Fatal(err)
			}
			snapshot, err := g.BuildSnapshot(false)
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				embedSnapshot(b, snapshot, 0)
			}
		})
	}
}

// Package graphgen generates directed scale-free follow graphs with stakes. The result depends on
// the Config alone, not on the number of cores. Account numbers are a random permutation, so neither
// handles nor order reveal latent positions, communities or age.
package graphgen

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// Model names a family of random graphs.
type Model string

const (
	// Geometric is the S1 model: accounts lie on a latent circle and follow near or popular accounts.
	Geometric Model = "geometric"
	// Communities is a degree-corrected block model with two levels and no circular structure.
	Communities Model = "communities"
	// Preferential is growth by preferential attachment, which has no latent similarity at all.
	Preferential Model = "preferential"
)

// Limits of Generate.
const (
	MaxAccountCount = 50_000_000
	MaxFollowCount  = 1_000_000_000
)

const (
	exponent      = 2.3  // of the follower-count distribution
	stakeExponent = 2.5  // of the stake distribution
	minStake      = 100  // of the accounts that have a stake
	zeroStakeRate = 0.02 // share of accounts without a stake
	reciprocity   = 0.2  // share of follows whose reverse also exists
	// followBackRate is the probability that a sampled follow is returned, which yields reciprocity.
	followBackRate = reciprocity / (2 - reciprocity)
	chunkSize      = 1024
)

// Config selects a graph.
type Config struct {
	Model        Model // default Geometric
	AccountCount int
	// FollowsPerAccount is the mean, by default 30. It is reduced to a quarter of AccountCount.
	FollowsPerAccount float64
	Seed              uint64
}

// follow is a directed edge between account numbers.
type follow struct{ follower, followee uint32 }

// sampler appends the follows for which account is responsible. Their expected count grows with density.
type sampler func(follows []follow, account uint32, density float64, random *rand.Rand) []follow

// Generate returns the graph that config selects.
func Generate(config Config) (*Graph, error) {
	count := config.AccountCount
	if count < 1 || count > MaxAccountCount {
		return nil, fmt.Errorf("account count %d is outside 1 to %d", count, MaxAccountCount)
	}
	meanFollows := min(cmp.Or(config.FollowsPerAccount, 30), float64(count)/4)
	if !(meanFollows > 0 && meanFollows*float64(count) <= MaxFollowCount) {
		return nil, fmt.Errorf("%g follows per account must be positive and total at most %d", meanFollows, MaxFollowCount)
	}
	random := newRandom(config.Seed, math.MaxUint64)
	var sample sampler
	switch cmp.Or(config.Model, Geometric) {
	case Geometric:
		sample = newGeometricModel(count, random).sample
	case Communities:
		sample = newCommunityModel(count, random).sample
	case Preferential:
		sample = preferentialModel{seed: random.Uint64()}.sample
	default:
		return nil, fmt.Errorf("unknown model %q: expected %s, %s or %s", config.Model, Geometric, Communities, Preferential)
	}
	density := calibrateDensity(sample, count, meanFollows/(1+followBackRate), random)
	batches := sampleFollows(sample, density, random.Perm(count), config.Seed)
	return assembleGraph(sampleStakes(count, random), batches), nil
}

func newRandom(seed, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(fixed.Hash(seed), fixed.Hash(stream)))
}

// samplePareto returns a value of at least 1 whose density falls with the given exponent.
func samplePareto(exponent float64, random *rand.Rand) float64 {
	return math.Pow(1-random.Float64(), -1/(exponent-1))
}

// samplePopularities returns expected degrees up to a factor. Values above a cutoff are drawn again,
// so that no account is connected to most of the graph.
func samplePopularities(count int, random *rand.Rand) []float64 {
	popularities := make([]float64, count)
	for account := range popularities {
		for popularities[account] == 0 || popularities[account] > max(8, float64(count)/30) {
			popularities[account] = samplePareto(exponent, random)
		}
	}
	return popularities
}

func sampleStakes(count int, random *rand.Rand) []uint64 {
	stakes := make([]uint64, count)
	for account := range stakes {
		if random.Float64() >= zeroStakeRate {
			stakes[account] = uint64(minStake * samplePareto(stakeExponent, random))
		}
	}
	return stakes
}

// calibrateDensity finds, by trial samples, the density at which sample yields expectedMean
// distinct follows per account. It absorbs every model's finite-size effects.
func calibrateDensity(sample sampler, count int, expectedMean float64, random *rand.Rand) float64 {
	const roundCount, maxTrialCount = 6, 100_000
	density := expectedMean
	var follows []follow
	for round := range roundCount {
		trialCount, total := min(count, maxTrialCount>>(roundCount-1-round)), 0
		for trial := range trialCount {
			follows = sample(follows[:0], uint32(int64(trial)*int64(count)/int64(trialCount)), density, random)
			total += len(follows)
		}
		density *= min(2, expectedMean*float64(trialCount)/float64(max(1, total)))
	}
	return density
}

// sampleFollows samples every account, renumbers the follows by numbers and adds reciprocal ones.
func sampleFollows(sample sampler, density float64, numbers []int, seed uint64) [][]follow {
	return collectBatches(len(numbers), seed, func(batch []follow, account uint32, random *rand.Rand) []follow {
		start := len(batch)
		batch = sample(batch, account, density, random)
		for index, end := start, len(batch); index < end; index++ {
			follower, followee := uint32(numbers[batch[index].follower]), uint32(numbers[batch[index].followee])
			batch[index] = follow{follower, followee}
			if random.Float64() < followBackRate {
				batch = append(batch, follow{followee, follower})
			}
		}
		return batch
	})
}

// collectBatches calls appendFollows for every account in parallel, with one random stream per chunk.
func collectBatches(count int, seed uint64, appendFollows func([]follow, uint32, *rand.Rand) []follow) [][]follow {
	batches := make([][]follow, (count+chunkSize-1)/chunkSize)
	parallel.ForEachChunk(0, count, chunkSize, func(_, start, end int) {
		random := newRandom(seed, uint64(start))
		var batch []follow
		for account := start; account < end; account++ {
			batch = appendFollows(batch, uint32(account), random)
		}
		batches[start/chunkSize] = batch
	})
	return batches
}

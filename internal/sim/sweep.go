package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// replayInterval says which seeds of a sweep run twice, to check that they replay exactly.
const replayInterval = 10

// Sweep is the combined outcome of many random scenarios.
type Sweep struct {
	Seeds              int               `json:"seeds"`
	Sent               int               `json:"sent"`
	Delivered          int               `json:"delivered"`
	Failed             int               `json:"failed"`
	Retried            int               `json:"retried"`
	MeanHops           float64           `json:"mean_hops"`
	MaxRecoverySeconds float64           `json:"max_recovery_s"`
	Failures           []SeedFailure     `json:"failures"` // ascending by seed
	Counters           map[string]uint64 `json:"counters"`

	hopCount int
}

// SeedFailure is a scenario in which a check failed.
type SeedFailure struct {
	Seed  uint64 `json:"seed"`
	Error string `json:"error"`
}

// RunSweep runs the random scenarios of seedCount seeds from firstSeed on, a quarter as many that change
// accounts and clocks, a quarter each with shards and with a group, and a tenth each with auto-retry and with sign-ups. A fifth of those
// run again with several recipients, a further tenth exhaust the storage, and a further quarter cancel and retry.
// It uses only the Workers and Progress of options.
func RunSweep(ctx context.Context, firstSeed uint64, seedCount int, options Options) (*Sweep, error) {
	sweep := &Sweep{Failures: []SeedFailure{}, Counters: map[string]uint64{}}
	var mutex sync.Mutex
	seeds := listSeeds(firstSeed, seedCount)
	parallel.ForEachChunk(options.Workers, len(seeds), 1, func(_, index, _ int) {
		if ctx.Err() != nil {
			return
		}
		seed := seeds[index]
		result, err := CheckSeed(ctx, seed)
		mutex.Lock()
		defer mutex.Unlock()
		sweep.addResult(seed, result, err)
		if options.Progress != nil && err != nil && ctx.Err() == nil {
			fmt.Fprintf(options.Progress, "seed %d failed\n", seed)
		}
		if options.Progress != nil && sweep.Seeds%500 == 0 {
			fmt.Fprintf(options.Progress, "%d of %d seeds, %d failed\n", sweep.Seeds, len(seeds), len(sweep.Failures))
		}
	})
	slices.SortFunc(sweep.Failures, func(a, b SeedFailure) int { return cmp.Compare(a.Seed, b.Seed) })
	sweep.MeanHops = float64(sweep.hopCount) / float64(max(sweep.Delivered, 1))
	return sweep, ctx.Err()
}

// listSeeds returns count seeds from first on, and the related ones of each later range, from FirstAccountSeed on.
func listSeeds(first uint64, count int) (seeds []uint64) {
	for seed := first; seed < first+uint64(count); seed++ {
		seeds = append(seeds, seed)
		if seed%4 == 0 && seed < FirstAccountSeed {
			seeds = append(seeds, FirstAccountSeed+seed/4, FirstShardSeed+seed/4, FirstGroupSeed+seed/4, FirstSpreadGroupSeed+seed/4)
		}
		if seed%10 == 0 && seed < FirstAccountSeed {
			seeds = append(seeds, FirstAutoRetrySeed+seed/10, FirstSignUpSeed+seed/10)
		}
	}
	for _, seed := range seeds {
		if seed%5 == 1 && first < FirstAccountSeed {
			seeds = append(seeds, FirstListSeed+seed)
		}
		if seed%10 == 0 && seed < FirstAccountSeed { // its messages always have several recipients
			seeds = append(seeds, FirstLimitSeed+seed/10)
		}
		if seed%4 == 0 && seed < FirstAccountSeed {
			seeds = append(seeds, FirstReissueSeed+seed/4)
		}
	}
	return seeds
}

// CheckSeed runs the random scenario of seed. Its error covers broken promises and panics.
func CheckSeed(ctx context.Context, seed uint64) (result *Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	if result, err = Run(ctx, NewRandomPlan(seed), Options{Workers: 1}); err != nil {
		return nil, err
	}
	if err = result.Err(); err != nil || seed%replayInterval != 0 {
		return result, err
	}
	replay, err := Run(ctx, NewRandomPlan(seed), Options{Workers: 1})
	if err == nil && replay.Fingerprint != result.Fingerprint {
		err = fmt.Errorf("replay: fingerprint is %s, expected %s", replay.Fingerprint, result.Fingerprint)
	}
	return result, err
}

func (s *Sweep) addResult(seed uint64, result *Result, err error) {
	s.Seeds++
	if err != nil {
		s.Failures = append(s.Failures, SeedFailure{seed, err.Error()})
	}
	if result == nil {
		return
	}
	s.Sent += result.Sent
	s.Delivered += result.Delivered
	s.Failed += result.Failed
	s.Retried += result.Retried
	for hops, count := range result.Hops {
		s.hopCount += hops * count
	}
	s.MaxRecoverySeconds = max(s.MaxRecoverySeconds, result.RecoverySeconds)
	history.AddCounts(s.Counters, result.Counters)
}

// Err says how to replay the first failure, or is nil if there is none.
func (s *Sweep) Err() error {
	if len(s.Failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d seeds failed; replay one with: meshlab simulate --seed %d --log", len(s.Failures), s.Seeds, s.Failures[0].Seed)
}

// WriteText prints the sweep for a terminal.
func (s *Sweep) WriteText(output io.Writer) {
	for _, failure := range s.Failures {
		fmt.Fprintf(output, "seed %d: %s\n", failure.Seed, failure.Error)
	}
	fmt.Fprintf(output, "%d seeds; a check failed in %d\n", s.Seeds, len(s.Failures))
	fmt.Fprintf(output, "messages: %d sent, %d delivered in %.2f hops, %d failed with a notice, %d retried; slowest recovery %.1f s\n",
		s.Sent, s.Delivered, s.MeanHops, s.Failed, s.Retried, s.MaxRecoverySeconds)
}

// Package drift changes a graph over many epochs. It measures how stable the addresses are, and how
// their routes compare in the end with those of a fresh embedding.
package drift

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/routeeval"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Config describes the epochs. A share is of the accounts, in each epoch.
type Config struct {
	EpochCount   int
	Change       Change
	ChangedShare float64 // change their follows
	SignUpShare  float64
	EditedShare  float64 // are deleted; as many are renamed, and as many get another key
	// NewBases makes every epoch a new base, as the control.
	NewBases bool
	// Routes describes the evaluation after the last epoch. With a RelayCount of 0 there is none.
	Routes routeeval.Config
	Seed   uint64
	// ReportEpoch, if not nil, receives each epoch.
	ReportEpoch func(number int, stability Stability)
}

// Stability compares the addresses of two epochs.
type Stability struct {
	// KeptPairs is the share of the pairs of accounts adjacent on the ring that stay adjacent.
	KeptPairs float64 `json:"kept_pairs"`
	// MovedAccounts is the share of the accounts of both epochs whose angle changes.
	MovedAccounts float64 `json:"moved_accounts"`
}

// Result is the outcome of Run.
type Result struct {
	Worst        Stability        `json:"worst_epoch"`
	NewBaseCount int              `json:"new_bases"`
	Last         graph.Summary    `json:"snapshot"`
	Digest       embed.Digest     `json:"digest"`
	Revised      routeeval.Result `json:"revised,omitzero"`
	Fresh        routeeval.Result `json:"fresh,omitzero"`
	Snapshot     *graph.Snapshot  `json:"-"` // of the last epoch; valid as long as the first is
}

// Validate returns an error that names the first invalid value.
func (c Config) Validate() error {
	switch {
	case c.EpochCount < 1:
		return fmt.Errorf("epoch count %d is below 1", c.EpochCount)
	case !slices.Contains([]Change{Replace, Relocate, Single}, c.Change):
		return fmt.Errorf("change %q is not %s, %s or %s", c.Change, Replace, Relocate, Single)
	case !workload.IsShare(c.ChangedShare) || !workload.IsShare(c.SignUpShare) || !workload.IsShare(c.EditedShare):
		return fmt.Errorf("the shares %g, %g and %g are not all from 0 to 1", c.ChangedShare, c.SignUpShare, c.EditedShare)
	case c.Routes.RelayCount != 0:
		return c.Routes.Validate()
	}
	return nil
}

// Run starts from first. It computes each epoch's addresses from those before, as a running relay does.
func Run(ctx context.Context, first *graph.Snapshot, config Config) (result Result, err error) {
	if err := config.Validate(); err != nil {
		return result, err
	}
	if first, err = first.Flatten(); err != nil {
		return result, err
	}
	current, err := embedBase(ctx, first)
	if err != nil {
		return result, err
	}
	people := newPopulation(first, config.Seed)
	result.Worst.KeptPairs = 1
	for number := 1; number <= config.EpochCount; number++ {
		people.advanceEpoch(config)
		next, err := current.embedNext(ctx, people, config.NewBases)
		if err != nil {
			return result, err
		}
		stability := Compare(current.snapshot, next.snapshot, current.addresses, next.addresses)
		result.Worst = Stability{min(result.Worst.KeptPairs, stability.KeptPairs), max(result.Worst.MovedAccounts, stability.MovedAccounts)}
		if next.updater != current.updater {
			result.NewBaseCount++
		}
		if config.ReportEpoch != nil {
			config.ReportEpoch(number, stability)
		}
		current = next
	}
	result.Snapshot, result.Last, result.Digest = current.snapshot, current.snapshot.Summarize(), current.addresses.Digest()
	if config.Routes.RelayCount > 0 {
		result.Revised, result.Fresh, err = current.evaluateRoutes(ctx, config.Routes)
	}
	return result, err
}

type embedding struct {
	snapshot  *graph.Snapshot
	addresses *embed.Table
	updater   *embed.Updater
}

func embedBase(ctx context.Context, base *graph.Snapshot) (embedding, error) {
	addresses, err := embed.Compute(ctx, base, embed.Options{})
	if err != nil {
		return embedding{}, err
	}
	return embedding{base, addresses, embed.NewUpdater(addresses, embed.ComputeTotals(base, addresses))}, nil
}

func (e embedding) embedNext(ctx context.Context, people *population, isNewBase bool) (embedding, error) {
	next, err := people.buildSnapshot()
	if err == nil && !isNewBase {
		next, err = graph.Revise(e.snapshot, next)
	}
	switch {
	case err != nil || next == e.snapshot:
		return e, err
	case next.RevisionCount() == 0:
		return embedBase(ctx, next)
	}
	e.updater.ApplyRevision(next, next.Revisions()[next.RevisionCount()-1])
	return embedding{next, e.updater.BuildTable(), e.updater}, ctx.Err()
}

// evaluateRoutes gives both embeddings the same placement.
func (e embedding) evaluateRoutes(ctx context.Context, config routeeval.Config) (revised, fresh routeeval.Result, err error) {
	flat, err := e.snapshot.Flatten()
	if err != nil {
		return revised, fresh, err
	}
	addresses, err := embed.Compute(ctx, flat, embed.Options{})
	if err != nil {
		return revised, fresh, err
	}
	config.Placement = &workload.Placement{RelayCount: config.RelayCount}
	for index, account := range rand.New(rand.NewPCG(config.Seed, 0)).Perm(flat.AccountCount()) {
		config.Placement.Handles = append(config.Placement.Handles, flat.Handle(graph.Index(account)))
		config.Placement.Homes = append(config.Placement.Homes, int32(index%config.RelayCount))
	}
	if revised, err = routeeval.Evaluate(ctx, e.snapshot, e.addresses, config); err != nil {
		return revised, fresh, err
	}
	fresh, err = routeeval.Evaluate(ctx, flat, addresses, config)
	return revised, fresh, err
}

// Compare measures the stability from one snapshot and its addresses to another. Removed accounts
// are not on either ring.
func Compare(before, after *graph.Snapshot, beforeAddresses, afterAddresses *embed.Table) Stability {
	const absent = -1
	afterRanks, afterCount := make([]int, after.AccountCount()), 0
	for rank := range afterAddresses.Len() {
		if account := afterAddresses.AccountAtRank(rank); !after.IsRemoved(account) {
			afterRanks[account], afterCount = afterCount, afterCount+1
		}
	}
	var ring []int // the rank after, of each account in the order before
	var commonCount, movedCount, keptCount int
	for rank := range beforeAddresses.Len() {
		account := beforeAddresses.AccountAtRank(rank)
		if next, exists := after.FindID(before.ID(account)); exists && !before.IsRemoved(account) {
			ring, commonCount = append(ring, afterRanks[next]), commonCount+1
			if afterAddresses.Address(next).Angle != beforeAddresses.Address(account).Angle {
				movedCount++
			}
		} else if !before.IsRemoved(account) {
			ring = append(ring, absent)
		}
	}
	for index, rank := range ring {
		next := ring[(index+1)%len(ring)]
		if rank != absent && next != absent && ((rank+1)%afterCount == next || (next+1)%afterCount == rank) {
			keptCount++
		}
	}
	return Stability{float64(keptCount) / float64(max(1, len(ring))), float64(movedCount) / float64(max(1, commonCount))}
}

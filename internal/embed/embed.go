// Package embed computes the hyperbolic address of every account from a snapshot.
//
// The radius falls with an account's stake-weighted followers (radius.go). The angle puts accounts
// near the accounts that they are connected to:
//
//  1. network.go extracts the undirected graph of staked follows, best-connected nodes first.
//  2. spectral.go orders a small core around the circle by two eigenvectors.
//  3. layout.go adds the other nodes in layers. In each sweep a node moves to the angle that best
//     fits its neighbours (cost.go), and then all nodes are spread out again (spacing.go).
//  4. ring.go fixes rotation and reflection, and inserts the accounts that are not nodes.
//
// That embeds a snapshot's base. Each revision then places its new accounts, and moves only those
// whose follows now pull them elsewhere (placement.go, insert.go). Radii stay exact (totals.go).
//
// The result is a pure function of the snapshot. The package uses integers only, fixed iteration
// counts and total orders, and no parallel loop reads what another of its iterations writes.
// docs/reference/embedding.md specifies the function; any change to its result needs a new Version.
package embed

import (
	"cmp"
	"context"
	"fmt"
	"runtime"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// Version identifies the function from snapshots to addresses. An epoch manifest names it.
const Version = 1

// Options control the resources of Compute, never its result.
type Options struct {
	// Workers is the largest number of goroutines; 0 selects GOMAXPROCS.
	Workers int
	// ReportProgress, if not nil, receives the completed share of the work on the calling goroutine.
	ReportProgress func(percent int)
}

// Compute returns the addresses of the accounts of snapshot. It fails only for invalid options, for
// lack of memory, or when ctx is cancelled.
func Compute(ctx context.Context, snapshot *graph.Snapshot, options Options) (*Table, error) {
	if options.Workers < 0 {
		return nil, fmt.Errorf("worker count %d is negative", options.Workers)
	}
	table, err := computeBase(ctx, snapshot.Base(), options)
	if err != nil || snapshot.RevisionCount() == 0 {
		return table, err
	}
	updater := NewUpdater(table, ComputeTotals(snapshot.Base(), table))
	err = snapshot.ReplayRevisions(func(after *graph.Snapshot, revision *graph.Revision) error {
		updater.ApplyRevision(after, revision)
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return updater.BuildTable(), nil
}

func computeBase(ctx context.Context, snapshot *graph.Snapshot, options Options) (*Table, error) {
	const minFollowsPerWorker = 1 << 14
	pool := newWorkerPool(min(cmp.Or(options.Workers, runtime.GOMAXPROCS(0)), 1+snapshot.FollowCount()/minFollowsPerWorker))
	pool.done, pool.progress = ctx.Done(), options.ReportProgress
	addresses := makeArray[geometry.Address](pool, snapshot.AccountCount())
	weights := computeStakeWeights(pool, snapshot)
	followCounts := sumFollowers(pool, snapshot, weights, func(account graph.Index, weight uint64) {
		addresses[account].Radius = weights.computeRadius(weight)
	})
	network, err := buildNetwork(pool, snapshot, weights, followCounts)
	if err != nil {
		return nil, err
	}
	defer network.releaseLists()
	if pool.isCancelled() {
		return nil, ctx.Err()
	}
	layout := computeLayout(pool, network, addresses)
	if pool.isCancelled() {
		return nil, ctx.Err()
	}
	network.releaseLists()
	layout.assignAngles(snapshot, addresses)
	defer pool.reportProgress(100)
	return newTable(network.sorter, snapshot.Hash(), addresses)
}

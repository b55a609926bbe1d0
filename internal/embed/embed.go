// Package embed computes the hyperbolic address of every account from a snapshot, with integers
// only, so that every relay obtains the same bits.
package embed

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// Version identifies the function from snapshots to addresses. An epoch manifest names it.
const Version = 1

// Options control the resources of Compute, never its result.
type Options struct {
	// Workers is the number of goroutines; 0 selects GOMAXPROCS.
	Workers int
}

// Compute returns the addresses of the accounts of snapshot.
func Compute(ctx context.Context, snapshot *graph.Snapshot, _ Options) (*Table, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	weights := computeStakeWeights(snapshot)
	addresses := make([]geometry.Address, snapshot.AccountCount())
	for account := range addresses {
		var followerWeight uint64
		for _, follower := range snapshot.Followers(graph.Index(account)) {
			followerWeight += uint64(weights.byAccount[follower])
		}
		addresses[account].Radius = weights.computeRadius(followerWeight)
		addresses[account].Angle = geometry.Angle(uint64(account) << 32 / uint64(len(addresses)))
	}
	return NewTable(snapshot.Hash(), addresses)
}

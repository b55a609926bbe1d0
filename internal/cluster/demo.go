package cluster

import (
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

const demoAccountsPerRelay = 26

var demoHandles = strings.Fields(`alice bob carol dave erin frank grace heidi ivan judy ken laura mike
	nina oscar peggy quinn rupert sybil trent uma victor wendy xavier yara zoe`)

// BuildDemo returns a generated graph with the handles alice, bob and so on, and its placement on
// relayCount relays. alice is on relay 0, and bob on the next one.
func BuildDemo(relayCount int) (*graph.Snapshot, *workload.Placement, error) {
	follows, err := graphgen.Generate(graphgen.Config{AccountCount: demoAccountsPerRelay * relayCount, FollowsPerAccount: 8, Seed: 1})
	if err != nil {
		return nil, nil, err
	}
	builder, placement := graph.Builder{TestKeys: true}, &workload.Placement{}
	for account := range follows.AccountCount() {
		handle := demoHandles[account%len(demoHandles)]
		if account >= len(demoHandles) {
			handle += strconv.Itoa(account/len(demoHandles) + 1)
		}
		builder.AddAccount(graph.Account{Handle: handle, Stake: follows.Stake(uint32(account))})
		placement.HostAccount(handle, account%relayCount)
	}
	for follower := range follows.AccountCount() {
		for _, followee := range follows.Follows(uint32(follower)) {
			builder.AddFollow(follower, int(followee))
		}
	}
	snapshot, err := builder.Build()
	return snapshot, placement, err
}

// hasTestKey reports whether the launcher can derive the private key of account.
func hasTestKey(snapshot *graph.Snapshot, account graph.Index) bool {
	return snapshot.PublicKey(account) == identity.NewPrivateKey(identity.DeriveTestSeed(snapshot.ID(account))).Public()
}

// PlaceEvenly deals the accounts that have test keys to relayCount relays. A snapshot is ordered by
// a hash, so the placement is independent of the follows.
func PlaceEvenly(snapshot *graph.Snapshot, relayCount int) *workload.Placement {
	isHostable := make([]bool, snapshot.AccountCount())
	parallel.ForEachChunk(0, len(isHostable), 1, func(_, account, _ int) { isHostable[account] = hasTestKey(snapshot, graph.Index(account)) })
	placement := &workload.Placement{RelayCount: relayCount}
	for account := range isHostable {
		if isHostable[account] {
			placement.HostAccount(snapshot.Handle(graph.Index(account)), len(placement.Handles)%relayCount)
		}
	}
	return placement
}

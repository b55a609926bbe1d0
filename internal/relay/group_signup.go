package relay

import (
	"context"
	"slices"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/api"
)

const callFindHandleUse api.ShardCall[string, accounts.HandleUse] = "find-handle-use"

// queryOtherPools is accounts.Config.QueryOtherPools. A shard that does not answer stops no other's sign-ups, because only an epoch
// grants a handle: if both have requested it, one owner is told that it is taken, as after a sign-up on another relay.
func (t *term) queryOtherPools(handle string) accounts.HandleUse {
	uses, _ := callFindHandleUse.InvokeAll(t.running, t.front, t.owner.index, handle)
	return slices.Max(uses)
}

func (t *term) findHandleUse(ctx context.Context, handle string) (accounts.HandleUse, error) {
	return runQuery(ctx, t.accounts, func(task *accounts.Task) (accounts.HandleUse, error) {
		return t.accounts.coordinator.Pool.FindHandleUse(task, handle)
	})
}

// dividePool returns each shard's part of the group's signup_pool. Invitations come from the shards in turn.
func dividePool(accountCount, shardCount int) int {
	return (accountCount + shardCount - 1) / shardCount
}

package relaytest

import (
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// AddShards restarts the relay with shardCount shards, which needs as many accounts, and with further limits. The new ones are empty.
func (r *Relay) AddShards(shardCount int, limits ...string) {
	r.SetLimits("process.accounts_per_shard=1", fmt.Sprint("process.max_shards=", shardCount))
	r.SetLimits(limits...)
	r.Restart()
	r.WaitForShards(shardCount)
	r.WaitForReplicas(min(2, len(r.mesh.ListRunningRelays(r))))
}

// ListShardSizes returns the number of accounts of each shard.
func (r *Relay) ListShardSizes() (accountCounts []int) {
	for _, shard := range r.GetStatus().Shards {
		accountCounts = append(accountCounts, shard.Accounts)
	}
	return accountCounts
}

// ListAccounts returns the result of "account list" by handle, or nothing if the relay refuses it.
func (r *Relay) ListAccounts() map[string]client.HostedAccount {
	listed, _ := r.Admin.ListAccounts(r.mesh.t.Context())
	accounts := map[string]client.HostedAccount{}
	for _, account := range listed {
		accounts[account.Account] = account
	}
	return accounts
}

// HasProblem reports whether the status has a problem with that code.
func (r *Relay) HasProblem(code problem.Code) bool {
	return slices.ContainsFunc(r.GetStatus().ProblemDetails, func(listed client.Problem) bool { return listed.Code == string(code) })
}

// StartRebalance does not wait for the moves.
func (r *Relay) StartRebalance() {
	Retry(func() error { return r.Admin.Rebalance(r.mesh.t.Context()) })
}

// Rebalance waits until the moves have ended.
func (r *Relay) Rebalance() {
	r.StartRebalance()
	WaitUntil(fmt.Sprint("the rebalance of ", r, " has ended"), func() bool { return !r.HasProblem(problem.RebalanceRunning) })
}

// ListHolders returns the running relays that hold a copy of the log of one shard.
func (r *Relay) ListHolders(shardIndex int) []*Relay {
	id := r.GetStatus().Shards[shardIndex].RelayID
	return slices.DeleteFunc(r.mesh.ListRunningRelays(r), func(peer *Relay) bool {
		return !slices.ContainsFunc(peer.GetStatus().HeldLogs, func(held client.HeldLog) bool { return held.RelayID == id })
	})
}

// CreateAccountOnShard creates accounts until one is on that shard, and returns it.
func (r *Relay) CreateAccountOnShard(shardIndex int) (created *Account) {
	WaitUntil(fmt.Sprint("an account is on shard ", shardIndex), func() bool {
		formerSize := r.ListShardSizes()[shardIndex]
		created = r.CreateAccount(fmt.Sprint("extra", len(r.mesh.Graph.Entries)))
		return r.ListShardSizes()[shardIndex] > formerSize
	})
	return created
}

// DeleteOtherAccounts deletes every account except kept.
func (r *Relay) DeleteOtherAccounts(kept ...*Account) {
	for _, listed := range r.ListAccounts() {
		if !slices.ContainsFunc(kept, func(account *Account) bool { return account.ID == listed.ID }) {
			Check(r.Admin.DeleteAccount(r.mesh.t.Context(), listed.ID))
		}
	}
}

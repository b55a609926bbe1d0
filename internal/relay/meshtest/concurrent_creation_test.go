package meshtest

// Invariant: operations on different accounts run at once and share commits. Those on one account or one token take turns.

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestConcurrentCreations(t *testing.T) {
	const requestCount, roundTrip = 24, 80 * time.Millisecond
	sharedToken := client.HashToken(message.GenerateAccountToken(true)).SHA256
	for name, trial := range map[string]struct {
		newAccount    func(index int) client.NewAccount
		expectedCount int // of created accounts
	}{
		"different accounts": {func(index int) client.NewAccount { return client.NewAccount{Account: fmt.Sprint("new", index)} }, requestCount},
		"one account":        {func(int) client.NewAccount { return client.NewAccount{Account: "new"} }, 1},
		"one token": {func(index int) client.NewAccount {
			return client.NewAccount{Account: fmt.Sprint("new", index), TokenSHA256: sharedToken}
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
				relays, _ := mesh.Start(3)
				home := relays[0]
				home.CreateAccount("second")
				home.AddShards(2)
				home.Rebalance()
				home.SetRoundTrip(roundTrip)
				time.Sleep(time.Minute)

				start, results := time.Now(), make([]error, requestCount)
				var group sync.WaitGroup
				for index := range results {
					group.Go(func() { _, results[index] = home.Admin.CreateAccount(t.Context(), trial.newAccount(index)) })
				}
				group.Wait()
				if elapsed := time.Since(start); elapsed > 8*roundTrip { // virtual time; each creation takes two commits
					t.Errorf("the requests took %v, expected at most 8 round trips of %v", elapsed, roundTrip)
				}
				refusals := slices.DeleteFunc(results, func(err error) bool { return err == nil })
				for _, refusal := range refusals {
					relaytest.ExpectRefusal(refusal, client.CodeConflict)
				}
				sizes := home.ListShardSizes()
				if requestCount-len(refusals) != trial.expectedCount || sizes[0]+sizes[1] != 2+trial.expectedCount || max(sizes[0]-sizes[1], sizes[1]-sizes[0]) > 1 {
					t.Errorf("%d requests were refused and the shards have %v accounts, expected %d new ones, spread evenly", len(refusals), sizes, trial.expectedCount)
				}
			})
		})
	}
}

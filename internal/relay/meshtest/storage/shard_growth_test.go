package storage

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// requireReadiness fails the test if /readyz or the status says that r is not ready before stop is called.
func requireReadiness(t *testing.T, r *relaytest.Relay) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var poller sync.WaitGroup
	poller.Go(func() {
		for clock.Sleep(ctx, 10*time.Millisecond) {
			if err, status := r.Client.CheckReady(t.Context()), r.GetStatus(); err != nil || !status.Ready {
				t.Errorf("with %d shards, /readyz returns %v and the problems are %q", len(status.Shards), err, status.Problems)
				return
			}
		}
	})
	return func() { cancel(); poller.Wait() }
}

func TestRelayStaysReadyWhileItAddsShards(t *testing.T) {
	for _, hasLostData := range []bool{false, true} { // after a loss, a new shard starts as a restored one does
		t.Run(fmt.Sprint("hasLostData=", hasLostData), func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
				mesh.AddRelay()
				home := mesh.AddRelay("process.accounts_per_shard=3", "process.max_shards=3")
				mesh.Start(6)
				if hasLostData {
					replicas := home.ListReplicas()
					home.Kill()
					home.Data.Wipe()
					for _, replica := range replicas {
						replica.Kill()
					}
					home.Start()
					home.AcceptDataLoss()
				}
				home.SetConditions(config.Conditions{
					RoundTrip:  clock.Duration{Duration: 80 * time.Millisecond},
					EpochDelay: clock.Duration{Duration: 3 * time.Second}, // so a new shard has a replica before it is ready
				})
				time.Sleep(time.Minute)
				defer requireReadiness(t, home)()
				for index := range 9 {
					relaytest.Retry(func() error {
						return relaytest.GetError(home.Admin.CreateAccount(t.Context(), client.NewAccount{Account: fmt.Sprint("new", index)}))
					})
					time.Sleep(600 * time.Millisecond)
				}
				relaytest.WaitUntil("the third shard is ready", func() bool {
					shards := home.GetStatus().Shards
					return len(shards) == 3 && shards[2].Ready
				})
				time.Sleep(5 * time.Second)
			})
		})
	}
}

func TestTokenOfAnUnlistedAccountIsToldToUseItsID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.AddRelay("process.accounts_per_shard=1", "process.max_shards=2")
		relays, users := mesh.Start(3)
		onFirstShard := relays[0].CreateAccount("first")
		relays[0].WaitForShards(2)
		time.Sleep(10 * time.Second)
		for _, account := range []*relaytest.Account{onFirstShard, relays[0].CreateAccount("second")} {
			readAs := func(name string) error {
				return relaytest.GetError(relays[0].Client.Account(name, account.Token).ListDevices(t.Context()))
			}
			for _, handle := range []string{account.Handle, users[0].Handle, users[1].Handle} { // it may be about to take over a listed one
				relaytest.ExpectRefusal(readAs(handle), client.CodeForbidden)
				relaytest.ExpectErrorText(t, readAs(handle), "name it by its ID, "+account.ID)
			}
			relaytest.ExpectErrorText(t, readAs(users[0].ID), "does not open account")
			relaytest.Check(readAs(account.ID))
		}
	})
}

// startWithLinkedHome links relay 1 to every other one if there are over 10. The ring alone links each of 11 relays to 8.
func startWithLinkedHome(mesh *relaytest.Mesh, relayCount int) []*relaytest.Relay {
	for index := range relayCount {
		if relayCount > 10 && index != 1 {
			mesh.Graph.Follows = append(mesh.Graph.Follows, []string{"user1", fmt.Sprint("user", index)})
		}
	}
	relays, _ := mesh.Start(relayCount)
	return relays
}

func requirePeerCount(t *testing.T, relay *relaytest.Relay, expected int) {
	t.Helper()
	if count := len(relaytest.Must(relay.Admin.ListPeers(t.Context()))); count != expected {
		t.Fatalf("%s has %d peers, expected %d", relay, count, expected)
	}
}

func TestSearchForShardsAsksTheOperatorOnlyIfItIsInconclusive(t *testing.T) {
	for _, trial := range []struct {
		name                      string
		relayCount, statedCount   int // statedCount is 0 if the search is conclusive
		hasSilentPeer, isRepeated bool
		hasShardedPeer            bool
	}{
		{name: "whole network answers", relayCount: 10},
		{name: "all shards of a peer answer", relayCount: 4, hasShardedPeer: true},
		{name: "silent relay", relayCount: 4, statedCount: 1, hasSilentPeer: true},
		{name: "silent relay and a restart", relayCount: 5, statedCount: 1, hasSilentPeer: true, isRepeated: true},
		{name: "ten peers", relayCount: 11, statedCount: 2},
	} {
		t.Run(trial.name, func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
				relays := startWithLinkedHome(mesh, trial.relayCount)
				home := relays[1]
				if trial.hasShardedPeer {
					relays[2].CreateAccount("second")
					relays[2].AddShards(2)
					relays[2].SetRoundTrip(80 * time.Millisecond)
				}
				time.Sleep(time.Minute)
				if trial.relayCount > 10 {
					requirePeerCount(t, home, 10)
				}
				relaytest.ExpectRefusal(home.Admin.ConfirmShardCount(t.Context(), 1), client.CodeConflict)
				home.Stop()
				if trial.hasSilentPeer {
					relays[3].Kill()
				}
				relaytest.Check(os.WriteFile(filepath.Join(home.Keys.Path, "shard-search.pending"), nil, 0o600))
				if home.Start(); trial.isRepeated {
					time.Sleep(3 * time.Minute) // the membership then omits the silent relay
					home.Stop()
					home.Start()
				}
				if isReady := relaytest.Poll(2*time.Minute, home.IsReady); isReady != (trial.statedCount == 0) {
					t.Fatalf("readiness is %t, with the problems %q", isReady, home.GetStatus().Problems)
				} else if isReady {
					return
				}
				if !relaytest.HasProblem(home, "confirm-shard-count") {
					t.Errorf("the problems are %q, expected the name of the command", home.GetStatus().Problems)
				}
				relaytest.ExpectRefusal(home.Admin.ConfirmShardCount(t.Context(), 0), client.CodeInvalid)
				relaytest.Must(home.RunCommand("confirm-shard-count", fmt.Sprint(trial.statedCount)))
				if trial.statedCount > 1 { // that shard never existed
					if relaytest.Poll(time.Minute, home.IsReady) {
						t.Fatal("the stated shard has started with an empty log")
					}
					home.AcceptDataLoss()
				}
				home.WaitForShards(trial.statedCount)
			})
		})
	}
}

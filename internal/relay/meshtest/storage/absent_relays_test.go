package storage

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// shardedRestore is a relay of three shards among 14 relays, whose keys backup precedes its added shards and replicas.
type shardedRestore struct {
	mesh      *relaytest.Mesh
	home      *relaytest.Relay
	keys      relaytest.Backup
	sender    *relaytest.Account
	residents []*relaytest.Account
	revoked   []*relaytest.Account
}

func prepareShardedRestore(t *testing.T, mesh *relaytest.Mesh, isBalanced bool) shardedRestore {
	mesh.AddRelay()
	home := mesh.AddRelay("process.accounts_per_shard=2", "process.max_shards=3")
	_, users := mesh.Start(14)
	r := shardedRestore{mesh: mesh, home: home, keys: home.Keys.BackUp(), sender: users[0]}
	r.residents = append(relaytest.AddResidents(mesh, home, 5), users[1])
	home.WaitForShards(3)
	if isBalanced { // otherwise the added shards are empty
		home.Rebalance()
	}
	replaced := home.ListReplicas()[0]
	replaced.Kill()
	time.Sleep(3 * time.Minute)
	replaced.Restart()
	time.Sleep(2 * time.Minute)
	for _, resident := range r.residents {
		revoked := resident.WithToken(relaytest.Must(resident.API().CreateDevice(t.Context(), client.NewDevice{})).Token)
		relaytest.Check(resident.API().RevokeDevice(t.Context(), relaytest.GetTokenID(revoked.Token)))
		r.revoked = append(r.revoked, revoked)
		r.sender.Deliver(resident, "confirmed")
	}
	return r
}

// listPrimaries returns the primaries of the shards, and the other running peers with the second replicas first.
func (r shardedRestore) listPrimaries() (primaries, others []*relaytest.Relay) {
	replicas := r.home.GetStatus().Replicas
	for _, relay := range r.mesh.Relays {
		if slices.ContainsFunc(replicas, func(replica client.Replica) bool { return replica.Primary && replica.Endpoint == relay.GetEndpoint() }) {
			primaries = append(primaries, relay)
		}
	}
	for _, relay := range slices.Concat(r.home.ListReplicas(), r.mesh.ListRunningRelays(r.home)) {
		if !slices.Contains(primaries, relay) && !slices.Contains(others, relay) {
			others = append(others, relay)
		}
	}
	return primaries, others
}

// loseMachine stops absent at the same instant, so they leave no statement.
func (r shardedRestore) loseMachine(absent ...*relaytest.Relay) {
	for _, relay := range append(absent, r.home) {
		relay.LosePower()
	}
	r.home.Data.Wipe()
	r.keys.Restore()
	r.home.ChangeAddress()
	r.home.SetBootstrap(r.mesh.ListRunningRelays()...)
	r.home.Start()
}

func (r shardedRestore) expectNoLoss(t *testing.T) {
	r.home.WaitForShards(3)
	for index, resident := range r.residents {
		resident.WaitForBodies("confirmed")
		if events := resident.ListEvents(client.EventDataLoss); len(events) > 0 {
			t.Errorf("%s has a data_loss event", resident)
		}
		relaytest.ExpectRefusal(relaytest.GetError(r.revoked[index].ReadEvents("")), client.CodeUnauthorized)
		resident.Deliver(resident, "after the restore")
	}
	if r.home.HasProblem(problem.TokensVoid) {
		t.Error("the restore has voided tokens")
	}
}

func TestRestoreOfSeveralShardsGoesOnWithoutTwoRelays(t *testing.T) {
	type absence struct {
		offset     int // in the result of listPrimaries
		isBalanced bool
	}
	cases := map[string]absence{
		"second replicas": {0, true}, "witnesses": {4, true}, "second replicas of empty shards": {0, false}, "witnesses of empty shards": {8, false},
	}
	relaytest.RunTable(t, cases, func(t *testing.T, mesh *relaytest.Mesh, absent absence) {
		restore := prepareShardedRestore(t, mesh, absent.isBalanced)
		_, others := restore.listPrimaries()
		restore.loseMachine(slices.Clone(others[absent.offset : absent.offset+2])...)
		restore.expectNoLoss(t)
	})
}

func TestRestoreOfSeveralShardsWaitsWithoutProof(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"the primary returns": false, "the loss is accepted": true}, func(t *testing.T, mesh *relaytest.Mesh, isAccepted bool) {
		restore := prepareShardedRestore(t, mesh, true)
		primaries, _ := restore.listPrimaries()
		restore.loseMachine(primaries[0])
		if relaytest.Poll(10*time.Minute, restore.home.IsReady) {
			t.Fatal("the relay is ready without a primary")
		}
		if !isAccepted {
			primaries[0].Start()
			restore.expectNoLoss(t)
			return
		}
		restore.home.AcceptDataLoss()
		restore.home.WaitForShards(3)
		var voidCount int
		for _, resident := range restore.residents {
			_, err := resident.ReadEvents("")
			if err != nil {
				resident.ReissueToken()
				voidCount++
			}
			if hasDataLoss := len(resident.ListEvents(client.EventDataLoss)) > 0; hasDataLoss != (err != nil) {
				t.Errorf("%s has data_loss: %t, and its earlier token got the error %v; expected both or neither", resident, hasDataLoss, err)
			}
		}
		if voidCount == 0 {
			t.Error("no account has a void token, expected those of the absent primary's shard")
		}
	})
}

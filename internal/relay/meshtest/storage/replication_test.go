package storage

// Invariant: a relay that has any peer ends up with a whole, bounded copy of its log there.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestOnlyPeerWithASuffixGetsTheWholeLog(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		owner, account := relays[0], users[0]
		var bodies []string
		for index := range 200 {
			bodies = append(bodies, fmt.Sprint(index, relaytest.LargeBody[:15000]))
			users[1].Deliver(account, bodies[index])
		}
		time.Sleep(8 * time.Second)
		owner.WaitForReplicas(2)
		for _, replica := range owner.ListReplicas() {
			replica.Kill()
		}
		account.Save(client.Message{To: "user1", Body: "needs a commit", IdempotencyKey: "key"})
		primary := owner.ListReplicas()[0]
		for _, other := range mesh.ListRunningRelays(owner, primary) {
			other.Kill()
		}
		time.Sleep(90 * time.Second)
		owner.Kill()
		for _, segment := range relaytest.Must(filepath.Glob(filepath.Join(owner.Data.Path, "log.*"))) {
			relaytest.Check(os.Remove(segment))
		}
		owner.Start()
		account.WaitForBodiesWithin(45*time.Second, bodies...)
	})
}

func TestFailedImportLeavesTheLogUsable(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.AddRelay()
		mesh.AddRelay()
		destination := mesh.AddRelay("replica.max_log_bytes=33554432")
		relays, users := mesh.Start(4)
		sender, account, resident := users[0], users[1], users[2]
		relaytest.FillMailbox(sender, account, 2600)
		if destination.TryImport(account.Export(destination)) == nil {
			t.Fatal("an import of 41 MB fitted a log of 32 MiB")
		}
		account.Import(relays[1], relaytest.Must(account.TryExport(client.Move{To: relays[1].GetID(), Redirect: true})))
		destination.Restart()
		resident.Deliver(sender, "outgoing")
		deliverAtOnce(sender, resident, "incoming")
	})
}

func TestShardsOfOneRelayAreNeverBothReplicas(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		owner, large := relays[2], mesh.AddRelay()
		large.Restart()
		relaytest.AddResidents(mesh, large, 12)
		large.AddShards(3)
		large.Rebalance()
		for _, relay := range mesh.Relays {
			relay.SetRoundTrip(80 * time.Millisecond)
		}
		time.Sleep(8 * time.Second)
		relays[0].Kill()
		relays[1].Kill()
		users[2].Deliver(users[2], "needs a commit")
		time.Sleep(15 * time.Second)
		replicas := slices.DeleteFunc(owner.GetStatus().Replicas, func(replica client.Replica) bool { return replica.State != "caught_up" })
		if len(replicas) != 1 {
			t.Errorf("the replicas are %+v, expected one on the only remaining peer", replicas)
		}
		owner.LosePower()
		large.Kill()
		large.Data.Wipe()
		for _, relay := range []*relaytest.Relay{relays[0], relays[1], large, owner} {
			relay.Start()
		}
		relaytest.WaitWithin(50*time.Second, "the owner is ready", owner.IsReady)
	})
}

package meshtest

// Invariant: a shard's next leader keeps its ring, and the accounts that have left the shard since the last snapshot are found at their new homes.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestNextLeaderOfABulkShardResumesWithItsPeers(t *testing.T) {
	relaytest.RunTable(t, map[string]func(leader, follower *relaytest.Relay){
		"failover": func(leader, _ *relaytest.Relay) { leader.Kill() },
		"handover": func(leader, follower *relaytest.Relay) {
			relaytest.Must(follower.RunCommand("group", "drain", leader.String()))
		},
	}, func(t *testing.T, mesh *relaytest.Mesh, changeLeader func(leader, follower *relaytest.Relay)) {
		relays, users := mesh.Start(4)
		group := mesh.StartShardedGroup(3, 1)
		residents := relaytest.AddResidents(mesh, group.Machines[0], 260)
		leader, followers := group.WaitForRedundancy()
		time.Sleep(time.Minute)
		moved := residents[0].At(leader)
		moved.Move(relays[0])
		moved = moved.At(relays[0])
		before := followers[0].GetStatus().Counters["overlay_links_resumed"] + followers[1].GetStatus().Counters["overlay_links_resumed"]
		changeLeader(leader, followers[0])
		successor := group.WaitForLeader(leader)
		time.Sleep(100 * time.Millisecond)
		for index, user := range users {
			resident := residents[1+index].At(successor)
			user.DeliverAtOnce(resident, "to a resident")
			resident.DeliverAtOnce(user, "from a resident")
			resident.DeliverAtOnce(moved, "from a resident")
			user.DeliverAtOnce(moved, "to the moved account")
		}
		after := followers[0].GetStatus().Counters["overlay_links_resumed"] + followers[1].GetStatus().Counters["overlay_links_resumed"]
		if int(after-before) < len(relays)-1 { // the new home of the moved account has other agreements
			t.Errorf("the next leader has resumed with %d peers, expected at least %d", after-before, len(relays)-1)
		}
	})
}

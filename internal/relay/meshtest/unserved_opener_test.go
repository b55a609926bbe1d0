package meshtest

// Invariant: a Sender and a Follower serve the accounts of every shard that has a majority, whichever account opens their streams.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestStreamsOutliveTheShardOfTheirOpener(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.Start(2)
		group := mesh.StartShardedGroup(5, 6)
		members := group.CreateAccountOnEachShard("member")
		mesh.PublishEpoch()
		relaytest.Must(group.Machines[0].RunCommand("group", "rebalance"))
		shards := group.Machines[0].GetOwnGroupStatus().Shards
		killedNames := shards[0].Voters[:2]
		servedIndex := slices.IndexFunc(shards, func(shard client.GroupShard) bool {
			return !slices.Contains(shard.Voters, killedNames[0]) || !slices.Contains(shard.Voters, killedNames[1])
		})
		var survivor *relaytest.Relay
		for _, machine := range group.Machines {
			if slices.Contains(killedNames, machine.GetOwnGroupStatus().Machine) {
				machine.Kill()
			} else {
				survivor = machine
			}
		}
		time.Sleep(10 * time.Second)

		opener, served := mesh.AddDevice().NewClient(members[0].At(survivor)), members[servedIndex]
		sender := opener.NewSender()
		defer sender.Close()
		relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: served.ID, Body: "unserved"}}))
		request := client.SendRequest{From: served.ID, Token: served.Token, Message: client.Message{To: served.ID, Body: "served"}}
		relaytest.FinishWithin(time.Minute, func() { relaytest.Must(relaytest.Must(sender.Enqueue(t.Context(), request)).Wait(t.Context())) })
		options := client.FollowOptions{Accounts: []client.AccountCursor{{Account: served.ID, Token: served.Token}}, Types: []client.EventType{client.EventMessage}}
		waitForBodyCount(time.Minute, collectEvents(t, opener.Follow(options)), "served", 1)
	})
}

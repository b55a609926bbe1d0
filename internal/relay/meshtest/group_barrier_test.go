package meshtest

// Invariant: under load, the read barriers of a group's replies cause no rounds of heartbeats.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestReceiptsOfABusyGroupShareTheRoundsOfItsProposals(t *testing.T) {
	const messageCount, interval = 2000, 500 * time.Microsecond
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		group := mesh.StartGroup(3)
		member := group.Machines[0].CreateAccount("member")
		mesh.PublishEpoch()
		leader, followers := group.WaitForRedundancy()
		var streams []*client.SendStream
		for _, user := range users {
			user.Deliver(member.At(leader), "first")
			stream := relaytest.Must(user.API().OpenSendStream(t.Context()))
			defer stream.Close()
			streams = append(streams, stream)
		}
		before := leader.CountGroupWrites(followers[0])
		for index := range messageCount {
			relaytest.Check(streams[index%len(streams)].Send(client.SendRequest{Message: client.Message{To: member.Handle, Body: "load"}}))
			time.Sleep(interval)
		}
		var writeCounts []int // of the lane of entries, and of that of heartbeats
		for source, count := range leader.CountGroupWrites(followers[0]) {
			writeCounts = append(writeCounts, count-before[source])
		}
		if len(writeCounts) != 2 || 2*slices.Min(writeCounts) > slices.Max(writeCounts) {
			t.Errorf("the leader has written %v times to a follower's connections, expected two, and under half as many heartbeats as appends", writeCounts)
		}
	})
}

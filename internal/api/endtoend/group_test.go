package endtoend

import (
	"fmt"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestGoClientKeepsOrderThroughTheLossOfItsMachine(t *testing.T) {
	const messageCount = 400
	for name, signal := range clustertest.LeaderFaults {
		t.Run(name, func(t *testing.T) {
			c, leader := clustertest.StartGroupCluster(t)
			relay, err := client.New(leader.APIURL, client.Options{}) // it must learn the other URLs
			apitest.RequireNoError(t, err)
			alice, bob := relay.Account("alice", leader.Accounts["alice"]), c.OpenAccount("bob")
			sender, follower := alice.NewSender(), alice.Follow(client.FollowOptions{Types: []client.EventType{client.EventMessage}})
			defer sender.Close()
			defer follower.Close()
			var pending []*client.PendingMessage
			for index := range messageCount {
				enqueued, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "bob", Body: fmt.Sprint(index)}})
				apitest.RequireNoError(t, err)
				if pending = append(pending, enqueued); index == messageCount/4 {
					clustertest.SendMessage(t, bob, client.Message{To: "alice", Body: "before"})
					clustertest.WaitForEvents(t, bob, client.EventMessage, index+1)
				} else if index == messageCount/2 {
					leader.Signal(signal)
				}
			}
			for _, enqueued := range pending {
				_, err := enqueued.Wait(t.Context())
				apitest.RequireNoError(t, err)
			}
			for index, event := range clustertest.WaitForEvents(t, bob, client.EventMessage, messageCount) {
				if event.Body != fmt.Sprint(index) {
					t.Fatalf("bob's message %d is %q", index, event.Body)
				}
			}
			clustertest.SendMessage(t, bob, client.Message{To: "alice", Body: "after"})
			for _, expected := range []string{"before", "after"} {
				event, err := follower.Next(t.Context())
				for ; err == nil && event.Type == client.EventCheckpoint; event, err = follower.Next(t.Context()) {
					follower.Acknowledge(event)
				}
				if err != nil || event.Body != expected {
					t.Fatalf("alice received %q with error %v, expected %q", event.Body, err, expected)
				}
			}
			c.RunCommand("send --from alice --to carol", "from the command line")
			clustertest.ExpectText(t, c.RunCommand("inbox carol"), "from the command line")
		})
	}
}

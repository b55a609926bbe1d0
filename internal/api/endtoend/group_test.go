package endtoend

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

var leaderFaults = map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP, "stopped": syscall.SIGTERM}

// startGroupCluster returns a cluster in which alice's relay is a group, and that group's leader.
func startGroupCluster(t *testing.T) (*testCluster, *cluster.Process) {
	c := startClusterWithOptions(t, 3, cluster.Options{GroupCount: 1})
	machines := slices.DeleteFunc(slices.Clone(c.Processes), func(process *cluster.Process) bool { return process.Accounts["alice"] == "" })
	leader := cluster.FindLeader(t.Context(), machines)
	if len(machines) != 3 || leader == nil {
		t.Fatalf("alice's relay has %d machines and leader %v, expected 3 and one of them", len(machines), leader)
	}
	return c, leader
}

func TestGoClientKeepsOrderThroughTheLossOfItsMachine(t *testing.T) {
	const messageCount = 400
	for name, signal := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			c, leader := startGroupCluster(t)
			relay, err := client.New(leader.APIURL, client.Options{}) // it must learn the other URLs
			apitest.RequireNoError(t, err)
			alice, bob := relay.Account("alice", leader.Accounts["alice"]), c.openAccount("bob")
			sender, follower := alice.NewSender(), alice.Follow(client.FollowOptions{Types: []client.EventType{client.EventMessage}})
			defer sender.Close()
			defer follower.Close()
			var pending []*client.PendingMessage
			for index := range messageCount {
				enqueued, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "bob", Body: fmt.Sprint(index)}})
				apitest.RequireNoError(t, err)
				if pending = append(pending, enqueued); index == messageCount/4 {
					sendMessage(t, bob, client.Message{To: "alice", Body: "before"})
					waitForEvents(t, bob, client.EventMessage, index+1)
				} else if index == messageCount/2 {
					leader.Signal(signal)
				}
			}
			for _, enqueued := range pending {
				_, err := enqueued.Wait(t.Context())
				apitest.RequireNoError(t, err)
			}
			for index, event := range waitForEvents(t, bob, client.EventMessage, messageCount) {
				if event.Body != fmt.Sprint(index) {
					t.Fatalf("bob's message %d is %q", index, event.Body)
				}
			}
			sendMessage(t, bob, client.Message{To: "alice", Body: "after"})
			for _, expected := range []string{"before", "after"} {
				event, err := follower.Next(t.Context())
				for ; err == nil && event.Type == client.EventCheckpoint; event, err = follower.Next(t.Context()) {
					follower.Acknowledge(event)
				}
				if err != nil || event.Body != expected {
					t.Fatalf("alice received %q with error %v, expected %q", event.Body, err, expected)
				}
			}
			c.runCommand("send --from alice --to carol", "from the command line")
			expectText(t, c.runCommand("inbox carol"), "from the command line")
		})
	}
}

func TestConsoleLeavesItsFailedMachine(t *testing.T) {
	for _, name := range []string{"killed", "frozen"} {
		t.Run(name, func(t *testing.T) {
			c, leader := startGroupCluster(t)
			bob, page := c.openAccount("bob"), startBrowser(t, leader.APIURL)
			page.submitForm("#sign-in", "alice", leader.Accounts["alice"], "")
			sendMessage(t, bob, client.Message{To: "alice", Body: "before"})
			page.waitForText("#messages", "before")
			leader.Signal(leaderFaults[name])
			page.submitForm("#composer", "first")
			page.submitForm("#composer", "second")
			page.waitForText(".outgoing:has(.delivered)", "second")
			expectBodies(t, bob, "first", "second")
		})
	}
}

package endtoend

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// exportWithPendingSend exports alice for relay 2, after prepare and a send to a deleted account.
func (c *testCluster) exportWithPendingSend(prepare func()) client.Saved {
	c.runCommand("account delete --yes --relay 1 bob")
	saved := sendMessage(c.t, c.openAccount("alice"), client.Message{To: "bob", Body: "pending"})
	prepare()
	c.runCommand("account export alice --out alice.export --to", c.getRelayID(2))
	return saved
}

func (c *testCluster) followAccount(handle string) *client.Follower {
	follower := c.openAccount(handle).Follow(client.FollowOptions{})
	c.t.Cleanup(func() { _ = follower.Close() })
	return follower
}

func readUntilType(t *testing.T, follower *client.Follower, eventType client.EventType) (event client.Event, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for err == nil && event.Type != eventType {
		event, err = follower.Next(ctx)
	}
	return event, err
}

func expectMoveRefusal(t *testing.T, follower *client.Follower) {
	t.Helper()
	event, err := readUntilType(t, follower, client.EventFailed)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.MovedTo == "" {
		t.Fatalf("the Follower returned %+v with error %v, expected a refusal with moved_to", event, err)
	}
}

func TestFollowerThatStartsInTransitEndsAfterTheNotice(t *testing.T) {
	c := startClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.message_timeout=20s"}})
	saved := c.exportWithPendingSend(func() {})
	follower := c.followAccount("alice")
	if notice, err := readUntilType(t, follower, client.EventFailed); err != nil || notice.ID != saved.ID || notice.Account != "alice" {
		t.Fatalf("the Follower returned %+v with error %v, expected alice's notice for %s", notice, err, saved.ID)
	}
	expectMoveRefusal(t, follower)
}

func TestFollowerInTransitEndsAtTheImport(t *testing.T) {
	c := startCluster(t, 3)
	follower := c.followAccount("alice")
	c.exportWithPendingSend(func() {
		_, err := readUntilType(t, follower, client.EventSent)
		apitest.RequireNoError(t, err)
	})
	c.runCommand("account import alice.export --relay 2")
	expectMoveRefusal(t, follower)
}

func TestFollowerInTransitContinuesAfterACancelledMove(t *testing.T) {
	c := startCluster(t, 3)
	follower := c.followAccount("alice")
	c.exportWithPendingSend(func() {})
	c.runCommand("account export alice --redirect --out returned.export --to", c.getRelayID(0))
	c.runCommand("account import returned.export --relay 0")
	for _, body := range []string{"first", "second"} {
		sendMessage(t, c.openAccount("carol"), client.Message{To: "alice", Body: body})
		if event, err := readUntilType(t, follower, client.EventMessage); err != nil || event.Body != body {
			t.Fatalf("the Follower returned %+v with error %v, expected the message %q", event, err, body)
		}
	}
}

func TestConsoleShowsANoticeInTransit(t *testing.T) {
	c := startClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.message_timeout=15s"}})
	page := c.openConsole()
	c.exportWithPendingSend(func() { page.waitForText(".outgoing", "pending") })
	page.waitForText(".outgoing .failed", "failed")
	page.waitForText("#sign-in-again", "")
}

// After 16 cancelled moves, a Follower polls instead of opening another stream.
func TestFollowerGivesCheckpointsForAPolledAccount(t *testing.T) {
	c := startCluster(t, 3)
	c.runCommand("account delete --yes --relay 1 bob")
	alice, moves := c.openAccount("alice"), make(chan error, 1000)
	follower := alice.Follow(client.FollowOptions{Types: []client.EventType{client.EventFailed, client.EventSent}, OnRetry: func(err error) {
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.NoticesFor != "" {
			moves <- err
		}
	}})
	defer follower.Close()
	expectSentEvent := func() {
		sendMessage(t, alice, client.Message{To: "bob"})
		receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventSent })
	}
	expectSentEvent()
	homeID, destinationID := c.getRelayID(0), c.getRelayID(2)
	for index := range 17 {
		c.runCommand(fmt.Sprintf("account export alice --out %d.export --to", index), destinationID)
		apitest.WaitUntil(t, "the Follower has seen the export", func() bool { return len(moves) > index })
		c.runCommand(fmt.Sprintf("account export alice --redirect --out %d.returned --to", index), homeID)
		c.runCommand(fmt.Sprintf("account import %d.returned --relay 0", index))
		expectSentEvent()
	}
	const messageCount = 64 // enough for a stream's checkpoint too
	for range messageCount {
		sendMessage(t, c.openAccount("carol"), client.Message{To: "alice"})
	}
	waitForEvents(t, c.openAccount("carol"), client.EventDelivered, messageCount)
	receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventCheckpoint })
	apitest.WaitUntil(t, "filtered events are freed", func() bool { return len(waitForEvents(t, alice, client.EventMessage, 0)) < messageCount })
}

package endtoend

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

func followAccount(c *clustertest.Cluster, handle string) *client.Follower {
	follower := c.OpenAccount(handle).Follow(client.FollowOptions{})
	c.T.Cleanup(func() { _ = follower.Close() })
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
	c := clustertest.StartClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.message_timeout=20s"}})
	saved := c.ExportWithPendingSend(func() {})
	follower := followAccount(c, "alice")
	if notice, err := readUntilType(t, follower, client.EventFailed); err != nil || notice.ID != saved.ID || notice.Account != "alice" {
		t.Fatalf("the Follower returned %+v with error %v, expected alice's notice for %s", notice, err, saved.ID)
	}
	expectMoveRefusal(t, follower)
}

func TestFollowerInTransitEndsAtTheImport(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	follower := followAccount(c, "alice")
	c.ExportWithPendingSend(func() {
		_, err := readUntilType(t, follower, client.EventSent)
		apitest.RequireNoError(t, err)
	})
	c.RunCommand("account import alice.export --relay 2")
	expectMoveRefusal(t, follower)
}

func TestFollowerInTransitContinuesAfterACancelledMove(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	follower := followAccount(c, "alice")
	c.ExportWithPendingSend(func() {})
	c.RunCommand("account export alice --redirect --out returned.export --to", c.GetRelayID(0))
	c.RunCommand("account import returned.export --relay 0")
	for _, body := range []string{"first", "second"} {
		clustertest.SendMessage(t, c.OpenAccount("carol"), client.Message{To: "alice", Body: body})
		if event, err := readUntilType(t, follower, client.EventMessage); err != nil || event.Body != body {
			t.Fatalf("the Follower returned %+v with error %v, expected the message %q", event, err, body)
		}
	}
}

// After 16 cancelled moves, a Follower polls instead of opening another stream.
func TestFollowerGivesCheckpointsForAPolledAccount(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("account delete --yes --relay 1 bob")
	alice, moves := c.OpenAccount("alice"), make(chan error, 1000)
	follower := alice.Follow(client.FollowOptions{Types: []client.EventType{client.EventFailed, client.EventSent}, OnRetry: func(err error) {
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.NoticesFor != "" {
			moves <- err
		}
	}})
	defer follower.Close()
	expectSentEvent := func() {
		clustertest.SendMessage(t, alice, client.Message{To: "bob"})
		receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventSent })
	}
	expectSentEvent()
	homeID, destinationID := c.GetRelayID(0), c.GetRelayID(2)
	for index := range 17 {
		c.RunCommand(fmt.Sprintf("account export alice --out %d.export --to", index), destinationID)
		apitest.WaitUntil(t, "the Follower has seen the export", func() bool { return len(moves) > index })
		c.RunCommand(fmt.Sprintf("account export alice --redirect --out %d.returned --to", index), homeID)
		c.RunCommand(fmt.Sprintf("account import %d.returned --relay 0", index))
		expectSentEvent()
	}
	const messageCount = 64 // enough for a stream's checkpoint too
	for range messageCount {
		clustertest.SendMessage(t, c.OpenAccount("carol"), client.Message{To: "alice"})
	}
	clustertest.WaitForEvents(t, c.OpenAccount("carol"), client.EventDelivered, messageCount)
	receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventCheckpoint })
	apitest.WaitUntil(t, "filtered events are freed", func() bool { return len(clustertest.WaitForEvents(t, alice, client.EventMessage, 0)) < messageCount })
}

package meshtest

// Invariant: a message to several recipients has one ID, and reaches each of them once or has an outcome that names the one it has missed.

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func listHandles(accounts []*relaytest.Account) (handles []string) {
	for _, account := range accounts {
		handles = append(handles, account.Handle)
	}
	return handles
}

func TestEachWayToSendReachesSeveralRecipients(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		api, handles, ids := users[0].API(), listHandles(users[1:]), []string{users[1].ID, users[2].ID, users[3].ID}
		newRequest := func(body string) client.SendRequest {
			return client.SendRequest{Message: client.Message{Recipients: []string{handles[0], ids[1], handles[2], ids[0]}, Body: body, Thread: "at://post/1"}}
		}
		results := []client.Saved{relaytest.Must(api.Send(t.Context(), newRequest("request").Message))}

		stream, line := relaytest.Must(api.OpenSendStream(t.Context())), client.SendResult{}
		defer stream.Close()
		relaytest.Check(stream.Send(newRequest("stream")))
		relaytest.Check(stream.Receive(&line))
		sender := api.NewSender()
		defer sender.Close()
		results = append(results, line.Saved, relaytest.Must(relaytest.Must(sender.Enqueue(t.Context(), newRequest("socket"))).Wait(t.Context())))

		for _, recipient := range users[1:] {
			recipient.WaitForBodies("request", "stream", "socket")
		}
		for index, saved := range results {
			expected := fmt.Sprint(saved.ID, "at://post/1", handles, ids)
			if actual := fmt.Sprint(saved.ID, "at://post/1", saved.Recipients, saved.RecipientIDs); actual != expected {
				t.Errorf("result %d has %s, expected %s", index, actual, expected)
			}
			for _, reader := range users {
				if event := reader.ListEvents(client.EventSent, client.EventMessage)[index]; fmt.Sprint(event.ID, event.Thread, event.Recipients, event.RecipientIDs) != expected {
					t.Errorf("%s has the event %+v, expected %s", reader, event, expected)
				}
			}
			if status := users[0].WaitForState(saved.ID, client.StateDelivered); status.RecipientCount != 3 || *status.DeliveredCount != 3 {
				t.Errorf("the status is %+v, expected 3 of 3 deliveries", status)
			}
		}
	})
}

func TestPinnedHandleInAListRefusesItsNewAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		list := client.Message{Recipients: listHandles(users[1:3]), Body: "first"}
		users[0].SendMessage(list)
		handle := users[2].Handle
		users[2].Rename("former")
		users[3].Rename(handle)
		mesh.PublishEpoch(relays...)
		relaytest.ExpectRefusal(relaytest.GetError(users[0].API().Send(t.Context(), list)), client.CodeRecipientChanged)
		time.Sleep(10 * time.Second)
		users[1].ExpectBodies("first")
	})
}

func TestFollowerReportsOnlyTheRecipientWithoutAnOutcome(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		relays[2].Stop()
		relaytest.Retry(func() error { return users[0].TrySend(users[0].Handle, "the relay still commits") })
		follower := users[0].API().Follow(client.FollowOptions{Types: []client.EventType{client.EventFailed}})
		defer follower.Close()
		saved := relaytest.Must(users[0].API().Send(t.Context(), client.Message{Recipients: listHandles(users[1:4]), Body: "body"}))
		time.Sleep(time.Minute)
		status := users[0].GetMessageStatus(saved.ID)
		if status.State != client.StatePending || *status.DeliveredCount != 2 || len(status.Undelivered) != 1 || status.Undelivered[0].ToID != users[2].ID {
			t.Fatalf("the status is %+v, expected only %s to be pending", status, users[2])
		}
		relays[0].Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var failures []string
		for event, err := follower.Next(ctx); err == nil; event, err = follower.Next(ctx) {
			if event.Type == client.EventFailed {
				failures = append(failures, fmt.Sprint(event.ID, event.To, event.Reason))
			}
		}
		if expected := []string{fmt.Sprint(saved.ID, users[2].Handle, client.ReasonRelayUnreachable)}; !slices.Equal(failures, expected) {
			t.Errorf("the failures are %q, expected %q", failures, expected)
		}
	})
}

func TestDeliveriesSurviveAFailover(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		member.AcknowledgeEvents()
		outsider.AcknowledgeEvents()
		group.WaitForRedundancy()
		for index, machine := range group.Machines { // one of them leads the member's shard
			body := fmt.Sprint("before failover ", index)
			mesh.Partition(outsider.Home)
			saved := relaytest.Must(member.At(machine).API().Send(t.Context(), client.Message{Recipients: []string{outsider.Handle, member.Handle}, Body: body}))
			machine.LosePower()
			mesh.Heal()
			survivor := member.At(group.Machines[(index+1)%len(group.Machines)])
			survivor.WaitForState(saved.ID, client.StateDelivered)
			for _, recipient := range []*relaytest.Account{survivor, outsider} {
				recipient.ExpectBodies(body)
				recipient.AcknowledgeEvents()
			}
			machine.Start()
			group.WaitForRedundancy()
		}
	})
}

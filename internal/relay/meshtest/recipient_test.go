package meshtest

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// sendFunctions are the ways in which the Go client sends, each with its own encoding of the result.
var sendFunctions = map[string]func(*testing.T, *relaytest.Account, client.Message) (client.Saved, error){
	"request": func(t *testing.T, sender *relaytest.Account, message client.Message) (client.Saved, error) {
		return sender.API().Send(t.Context(), message)
	},
	"WebSocket": func(t *testing.T, sender *relaytest.Account, message client.Message) (client.Saved, error) {
		pipeline := sender.API().NewSender()
		defer pipeline.Close()
		return relaytest.Must(pipeline.Enqueue(t.Context(), client.SendRequest{Message: message})).Wait(t.Context())
	},
}

func swapHandles(first, second *relaytest.Account) {
	firstHandle, secondHandle := first.Handle, second.Handle
	first.Rename(secondHandle)
	second.Rename(firstHandle)
}

func TestClientNeverFollowsAHandleToAnotherAccount(t *testing.T) {
	for name, send := range sendFunctions {
		t.Run(name, func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
				_, users := mesh.Start(4)
				sender, former, next := users[0], users[1], users[2]
				expectRecipient := func(message client.Message, expected *relaytest.Account) {
					t.Helper()
					message.To = "user1"
					if saved := relaytest.Must(send(t, sender, message)); saved.ToID != expected.ID {
						t.Errorf("to_id of %q is %q, expected %q", message.Body, saved.ToID, expected.ID)
					}
				}
				first := client.Message{Body: "first", IdempotencyKey: "key"}
				expectRecipient(first, former)
				former.WaitForBodies("first")
				swapHandles(former, next)
				mesh.PublishEpoch()
				relaytest.ExpectRefusal(relaytest.GetError(send(t, sender, client.Message{To: "user1", Body: "private"})), client.CodeRecipientChanged)
				relaytest.ExpectRefusal(relaytest.GetError(send(t, sender, client.Message{To: "user1", ToID: "user1", Body: "invalid"})), client.CodeInvalid)
				expectRecipient(first, former)
				expectRecipient(client.Message{ToID: strings.ToUpper(next.ID), Body: "meant"}, next)
				expectRecipient(client.Message{Body: "pinned again"}, next)
				next.WaitForBodies("meant", "pinned again")
				former.ExpectBodies("first")
			})
		})
	}
}

func TestSendCommandPrintsAndChecksTheRecipientID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		send := func(id string) (string, error) {
			return mesh.RunCommand("send", "--url", relays[0].GetURL(), "--token", users[0].Token, "--from", "user0", "--to", "user1", "--to-id", id, "--wait", "--json", "hello")
		}
		relaytest.ExpectRefusal(relaytest.GetError(send(users[2].ID)), client.CodeRecipientChanged)
		var status client.MessageStatus
		if relaytest.Check(json.Unmarshal([]byte(relaytest.Must(send(users[1].ID))), &status)); status.ToID != users[1].ID {
			t.Errorf("to_id is %q, expected %q", status.ToID, users[1].ID)
		}
		users[1].ExpectBodies("hello")
	})
}

// No clock takes part in the refusal, so it holds however wrong the relay's estimate of the activation is.
func TestPassingHandleIsRefusedThroughoutTheLeadTime(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		sendOnce := func(message client.Message) error {
			return relaytest.GetError(users[0].API().SendOnce(t.Context(), message))
		}
		swapHandles(users[1], users[2])
		mesh.ImportGraph()
		number := mesh.SignEpoch("--activate-in", "10m")
		mesh.UploadEpoch(relays[3])
		time.Sleep(10 * time.Second)
		relaytest.ExpectRefusal(sendOnce(client.Message{To: "user2", Body: "bare"}), client.CodeNotReady)
		relaytest.ExpectRefusal(sendOnce(client.Message{To: "user2", ToID: users[1].ID, Body: "too early"}), client.CodeNotReady)
		relaytest.ExpectRefusal(sendOnce(client.Message{To: "nobody", Body: "unlisted"}), client.CodeUnknownRecipient)
		relaytest.Check(sendOnce(client.Message{To: "user1", ToID: users[1].ID, Body: "pinned"}))
		relaytest.Check(sendOnce(client.Message{To: "user3", Body: "unchanged"}))
		relays[0].CreateAccount("newcomer")
		time.Sleep(10 * time.Minute)
		relays[0].WaitForEpoch(number)
		relaytest.Check(sendOnce(client.Message{To: "user2", Body: "passed"}))
		users[1].WaitForBodies("pinned", "passed")
		users[2].ExpectBodies()
	})
}

func TestRepeatedKeyConfirmsNoSendToAnotherRecipientID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		sendOnce := func(handle string, recipient *relaytest.Account) error {
			message := client.Message{To: handle, ToID: recipient.ID, Body: "welcome", IdempotencyKey: "welcome user1"}
			return relaytest.GetError(users[0].API().SendOnce(t.Context(), message))
		}
		relaytest.Check(sendOnce("user1", users[1]))
		relaytest.ExpectRefusal(sendOnce("user1", users[2]), client.CodeConflict)
		swapHandles(users[1], users[2])
		mesh.PublishEpoch()
		relaytest.ExpectRefusal(sendOnce("user1", users[2]), client.CodeConflict)
		relaytest.Check(sendOnce("user1", users[1]))
		relaytest.Check(sendOnce("user2", users[1]))
		users[1].ExpectBodies("welcome")
		users[2].ExpectBodies()
	})
}

// A relay that restarts with a slow clock can return to the earlier epoch until the adoption. Its handles must not.
func TestSlowClockResolvesNoHandleInALeftEpoch(t *testing.T) {
	for name, slowIndexes := range map[string][]int{"one relay": {1}, "all relays": {0, 1, 2, 3}} {
		relaytest.RunSubtest(t, name, func(t *testing.T, mesh *relaytest.Mesh) {
			relays, users := mesh.Start(4)
			swapHandles(users[2], users[3])
			mesh.ImportGraph()
			number := mesh.SignEpoch("--activate-in", "55s")
			time.Sleep(45 * time.Second)
			mesh.UploadEpoch(relays[0])
			for _, relay := range relays {
				relay.WaitForEpoch(number)
			}
			for _, index := range slowIndexes {
				relays[index].Stop()
				relays[index].StepClock(-50 * time.Second)
			}
			for _, index := range slowIndexes {
				relays[index].Start()
			}
			if saved := users[1].Save(client.Message{To: "user2", Body: "private"}); saved.Epoch != number || saved.ToID != users[3].ID {
				t.Errorf("the send was saved as %+v, expected epoch %d and to_id %s", saved, number, users[3].ID)
			}
			users[3].WaitForBodies("private")
			users[2].ExpectBodies()
		})
	}
}

// The machine that takes over may have been paused throughout the lead time.
func TestGroupsFailoverResolvesNoPassedHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, former := startGroup(mesh)
		next := former.Home.CreateAccount("next")
		mesh.PublishEpoch()
		keyed := client.Message{To: former.Handle, ToID: former.ID, Body: "keyed", IdempotencyKey: "key"}
		member.SendMessage(keyed)
		leader, followers := group.WaitForRedundancy()
		followers[0].Pause()
		swapHandles(former, next)
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "30s")
		mesh.UploadEpoch(former.Home)
		time.Sleep(30 * time.Second)
		leader.LosePower()
		followers[0].Resume()

		plain := newPlainClient(mesh, member.At(followers[0]))
		relaytest.Retry(func() error {
			return relaytest.GetError(plain.SendOnce(t.Context(), client.Message{To: keyed.To, Body: "bare", IdempotencyKey: "bare"}))
		})
		relaytest.Must(plain.SendOnce(t.Context(), keyed))
		keyed.ToID = next.ID
		relaytest.ExpectRefusal(relaytest.GetError(plain.SendOnce(t.Context(), keyed)), client.CodeConflict)
		next.WaitForBodies("bare")
		former.ExpectBodies("first", "keyed")
	})
}

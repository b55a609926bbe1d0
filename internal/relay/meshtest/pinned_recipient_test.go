package meshtest

// Invariant: a Client keeps an account's pinned recipients while its name or its token stays the same.

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestPinsDoNotDependOnTheSendersName(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		ctx, relay, sent := t.Context(), users[0].API().GetClient(), client.Message{To: users[1].Handle, Body: "private"}
		relaytest.Must(relay.Account(users[0].Handle, users[0].Token).Send(ctx, sent))
		users[1].Rename("former")
		users[3].Rename(sent.To)
		mesh.PublishEpoch(relays...)
		byID := relay.Account(users[0].ID, users[0].Token)
		sender := byID.NewSender()
		defer sender.Close()
		relaytest.ExpectRefusal(relaytest.GetError(enqueueAll(t, sender, sent.To)[0].Wait(ctx)), client.CodeRecipientChanged)
		relaytest.ExpectRefusal(relaytest.GetError(relay.Account(users[0].Handle, users[0].AddToken().Token).Send(ctx, sent)), client.CodeRecipientChanged)
		users[3].ExpectBodies()
	})
}

// This is an expected failure: the pin is stored under the handle and the first token, and the last send has neither.
func TestNewTokenUnderAnotherNameHasNoPins(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		ctx, relay, sent := t.Context(), users[0].API().GetClient(), client.Message{To: users[1].Handle, Body: "private"}
		relaytest.Must(relay.Account(users[0].Handle, users[0].Token).Send(ctx, sent))
		users[1].Rename("former")
		users[3].Rename(sent.To)
		mesh.PublishEpoch()
		relaytest.Must(relay.Account(users[0].ID, users[0].Token).Send(ctx, client.Message{To: users[2].ID}))
		if _, err := relay.Account(users[0].ID, users[0].AddToken().Token).Send(ctx, sent); err != nil {
			t.Fatalf("the send failed with %v, expected it to reach the handle's next account; remove the known issue", err)
		}
		users[3].WaitForBodies(sent.Body)
	})
}

// This is an expected failure: the pin under the sender's handle is that of its former account, and precedes the token's.
func TestRenamedSenderUsesThePinOfItsHandlesFormerAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		ctx, relay, sent := t.Context(), users[0].API().GetClient(), client.Message{To: users[1].Handle, Body: "private"}
		neighbour := relays[0].CreateAccount("neighbour")
		relaytest.Must(relay.Account(users[0].Handle, users[0].Token).Send(ctx, sent))
		users[1].Rename("former")
		users[3].Rename(sent.To)
		mesh.PublishEpoch()
		relaytest.Must(relay.Account("neighbour", neighbour.Token).Send(ctx, client.Message{To: sent.To, Body: "expected"}))
		neighbour.Rename("renamed")
		users[0].Rename("neighbour")
		mesh.PublishEpoch()
		if _, err := relay.Account("neighbour", users[0].Token).Send(ctx, sent); err != nil {
			t.Fatalf("the send failed with %v, expected it to reach the handle's next account; remove the known issue", err)
		}
		users[3].WaitForBodies("expected", sent.Body)
	})
}

func TestOtherSendsLeaveThePinsUnderAnID(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"a second token": false, "the next holder of the sender's handle": true}, func(t *testing.T, mesh *relaytest.Mesh, passes bool) {
		relays, users := mesh.Start(4)
		ctx, relay, sent := t.Context(), users[0].API().GetClient(), client.Message{To: users[1].Handle, Body: "private"}
		handle, token, neighbour := users[0].Handle, users[0].Token, relays[0].CreateAccount("neighbour")
		if passes {
			relaytest.Must(relay.Account(handle, token).Send(ctx, sent))
			users[0].Rename("renamed")
			neighbour.Rename(handle)
		}
		relaytest.Must(relay.Account(users[0].ID, token).Send(ctx, sent))
		users[1].Rename("former")
		users[3].Rename(sent.To)
		if mesh.PublishEpoch(); passes {
			relaytest.Must(relay.Account(handle, neighbour.Token).Send(ctx, client.Message{To: sent.To, ToID: users[3].ID}))
		} else {
			token = users[0].AddToken().Token
			relaytest.Must(relay.Account(handle, token).Send(ctx, client.Message{To: users[2].ID}))
		}
		relaytest.ExpectRefusal(relaytest.GetError(relay.Account(users[0].ID, token).Send(ctx, sent)), client.CodeRecipientChanged)
	})
}

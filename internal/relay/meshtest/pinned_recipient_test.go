package meshtest

// Invariant: a Client keeps an account's pinned recipients under any of its names and tokens.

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
		relaytest.Must(byID.Send(ctx, client.Message{To: users[2].ID}))
		otherToken := users[0].AddToken().Token
		for _, name := range []string{users[0].Handle, users[0].ID} {
			relaytest.ExpectRefusal(relaytest.GetError(relay.Account(name, otherToken).Send(ctx, sent)), client.CodeRecipientChanged)
		}
		users[3].ExpectBodies()
	})
}

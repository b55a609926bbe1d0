package meshtest

// Invariant: an ephemeral message reaches the open reads of a recipient that accepts its sender, and leaves no trace.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func sendEphemeral(sender, recipient *relaytest.Account, body string) {
	sender.SendMessage(client.Message{To: recipient.Handle, Body: body, Ephemeral: true})
	time.Sleep(time.Second)
}

func expectEphemeral(stream *relaytest.Stream, expected ...string) {
	var actual []string
	for _, event := range stream.ListEvents() {
		if event.Type == client.EventEphemeral {
			actual = append(actual, fmt.Sprint(event.From, " ", event.Body, " ", event.Stranger))
		}
	}
	if !slices.Equal(actual, expected) {
		relaytest.Failf("the stream has the ephemeral messages %q, expected %q", actual, expected)
	}
}

func TestEphemeralMessageReachesOnlyOpenReads(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		push := mesh.AddPushService()
		relays, users := mesh.Start(3)
		sender, recipient, neighbour := users[0], users[1], relaytest.AddResidents(mesh, relays[1], 1)[0]
		push.Subscribe(recipient)
		sendEphemeral(sender, recipient, "offline")
		stream, other := recipient.OpenStream(), users[2].OpenStream()
		time.Sleep(10 * time.Second)
		logBytes := []uint64{relays[0].GetStatus().Shards[0].LogBytes, relays[1].GetStatus().Shards[0].LogBytes}
		sendEphemeral(sender, recipient, "typing")
		sendEphemeral(neighbour, recipient, "local")
		relaytest.Must(sender.Home.RunCommand("send", "--from", sender.Handle, "--token", sender.Token, "--to", recipient.Handle, "--ephemeral", "command"))
		time.Sleep(time.Second)
		sender.SendMessage(client.Message{Recipients: []string{"user1", "user2", recipient.ID}, Body: "both", Ephemeral: true})
		time.Sleep(10 * time.Second)
		expectEphemeral(stream, "user0 typing false", neighbour.Handle+" local true", "user0 command false", "user0 both false")
		expectEphemeral(other, "user0 both true")
		for index, expected := range logBytes {
			if actual := relays[index].GetStatus().Shards[0].LogBytes; actual != expected || len(users[index].ListEvents()) > 0 {
				t.Errorf("relay %d has %d bytes of log and the events %v, expected %d and none", index, actual, users[index].ListEvents(), expected)
			}
		}
		if times := push.ListRequestTimes(recipient); len(times) > 0 {
			t.Errorf("wake-ups came at %v, expected none", times)
		}

		sender.Deliver(recipient, "stored") // a client may acknowledge and resume from the cursor of any event
		events := stream.ListEvents()
		cursor := events[slices.IndexFunc(events, func(event client.Event) bool { return event.Body == "both" })].Cursor
		relaytest.Check(recipient.API().Acknowledge(t.Context(), cursor))
		if page := relaytest.Must(recipient.ReadEvents(cursor)); len(page.Events) != 1 || page.Events[0].Body != "stored" {
			t.Errorf("the events after an ephemeral one are %+v, expected the stored message", page.Events)
		}
	})
}

func TestEphemeralMessagesObeyBlocksAndTheAcceptPolicy(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		followed, recipient, stranger, ctx := users[0], users[1], users[3], t.Context()
		stream := recipient.OpenStream()
		time.Sleep(time.Second)
		for _, accept := range []client.Acceptance{client.AcceptFollowed, client.AcceptRequests} {
			setAcceptance(recipient, accept)
			sendEphemeral(stranger, recipient, string(accept))
			sendEphemeral(followed, recipient, string(accept))
		}
		relaytest.Check(recipient.API().SetAllowed(ctx, stranger.Handle, true))
		sendEphemeral(stranger, recipient, "allowed")
		relaytest.Check(recipient.API().SetBlocked(ctx, followed.Handle, true))
		sendEphemeral(followed, recipient, "blocked")
		relaytest.Check(relays[1].Admin.SetBlocked(ctx, stranger.Handle, true))
		sendEphemeral(stranger, recipient, "blocked by the operator")
		expectEphemeral(stream, "user0 followed false", "user0 requests false", "user3 allowed false")

		restrictAccount(stranger, "--suspended")
		for code, refused := range map[client.Code]client.Message{
			client.CodeForbidden: {To: "user0"}, client.CodeUnknownRecipient: {To: "nobody"},
			client.CodeTooLarge: {To: "user0", Body: strings.Repeat("x", 1025)}, client.CodeInvalid: {To: "user0", AutoRetry: true},
		} {
			refused.Ephemeral = true
			relaytest.ExpectRefusal(relaytest.GetError(stranger.API().Send(ctx, refused)), code)
		}
	})
}

func TestEphemeralRateLimitHoldsUpNoOtherLine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		_, followers := group.WaitForRedundancy()
		member = member.At(followers[0])
		socket := relaytest.Must(member.API().OpenSocket(t.Context(), client.SocketOptions{Types: []client.EventType{client.EventEphemeral}}))
		defer socket.Close()
		time.Sleep(time.Second)
		sendEphemeral(outsider, member, "typing")
		for event := (client.SocketEvent{}); event.Body != "typing"; {
			relaytest.Check(socket.Receive(&event))
		}

		stream := relaytest.Must(member.API().OpenSendStream(t.Context()))
		defer stream.Close()
		lines := slices.Repeat([]client.SendRequest{{Message: client.Message{To: outsider.Handle, Ephemeral: true}}}, 40)
		relaytest.Check(stream.Send(append(lines, client.SendRequest{Message: client.Message{To: outsider.Handle, Body: "stored"}})...))
		for index := range 41 {
			var result client.SendResult
			relaytest.Check(stream.Receive(&result))
			if result.Ephemeral != (index < 30) || (result.ID != "") != (index == 40) || result.Error != nil && result.Error.Code != client.CodeOverloaded {
				t.Fatalf("line %d has the result %+v, expected 30 ephemeral ones, 10 refusals and a saved message", index, result)
			}
		}
		outsider.WaitForBodies("first", "stored")
	})
}

// The leader cannot tell this pause from a partition in which a successor has revoked the token.
func TestLeaderWithoutAMajoritySendsNoEphemeralMessage(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"request": false, "line": true}, func(t *testing.T, mesh *relaytest.Mesh, isLine bool) {
		group, member, outsider := startGroup(mesh)
		leader, followers := group.WaitForRedundancy()
		member = member.At(leader)
		member.Deliver(outsider, "first")
		stream, lines := outsider.OpenStream(), relaytest.Must(member.API().OpenSendStream(t.Context()))
		defer lines.Close()
		send := func(body string) {
			if typing := (client.Message{To: outsider.Handle, Body: body, Ephemeral: true}); isLine {
				relaytest.Check(lines.Send(client.SendRequest{Message: typing}))
			} else {
				_, _ = member.API().SendOnce(t.Context(), typing) // the stream shows its effect
			}
			time.Sleep(time.Second)
		}
		send("confirmed")
		for _, follower := range followers {
			follower.Pause()
			defer follower.Resume()
		}
		send("unconfirmed")
		expectEphemeral(stream, "member confirmed false")
	})
}

package meshtest

// Invariant: a leader gives no final answer before a majority has confirmed it after the request, and no refusal hides an effect.

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// gatedRequest is a request that appends no record. prepare opens its stream, and returns the call that gets its answer.
type gatedRequest struct {
	expected client.Code // "" for a success
	prepare  func(ctx context.Context, member *relaytest.Account) func() error
}

var repeatedMessage = client.Message{To: "member", Body: "once", IdempotencyKey: "key"}

func prepareCall(call func(ctx context.Context, member *relaytest.Account) error) func(context.Context, *relaytest.Account) func() error {
	return func(ctx context.Context, member *relaytest.Account) func() error {
		return func() error { return call(ctx, member) }
	}
}

func prepareLine(line client.SendRequest) func(context.Context, *relaytest.Account) func() error {
	return func(ctx context.Context, member *relaytest.Account) func() error {
		stream := relaytest.Must(member.API().OpenSendStream(ctx))
		return func() error {
			defer stream.Close()
			relaytest.Check(stream.Send(line))
			if result := receiveResult(stream); result.Error != nil {
				return result.Error
			}
			return nil
		}
	}
}

func prepareCommand(write func(*client.EventStream) error) func(context.Context, *relaytest.Account) func() error {
	return func(_ context.Context, member *relaytest.Account) func() error {
		stream := member.OpenStream()
		stream.WaitForBody(repeatedMessage.Body)
		return func() error {
			relaytest.Check(write(stream.Connection))
			return stream.WaitForEvent(time.Minute, "an error", func(event client.Event) bool { return event.Error != nil }).Error
		}
	}
}

var gatedRequests = map[string]gatedRequest{
	"unblocking of an allowed sender": {"", func(ctx context.Context, member *relaytest.Account) func() error {
		relaytest.Check(member.API().SetAllowed(ctx, "user1", true))
		return func() error { return member.API().SetBlocked(ctx, "user1", false) }
	}},
	"existing token": {"", prepareCall(func(ctx context.Context, member *relaytest.Account) error {
		return relaytest.GetError(member.API().PutDevice(ctx, client.HashToken(member.Token), ""))
	})},
	"operator's unblocking": {"", prepareCall(func(ctx context.Context, member *relaytest.Account) error {
		return member.Home.Admin.SetBlocked(ctx, "user1", false)
	})},
	"account list": {"", prepareCall(func(ctx context.Context, member *relaytest.Account) error {
		return relaytest.GetError(member.Home.Admin.ListAccounts(ctx))
	})},
	"repeated send": {"", prepareCall(func(ctx context.Context, member *relaytest.Account) error {
		return relaytest.GetError(member.API().SendOnce(ctx, repeatedMessage))
	})},
	"refused send": {client.CodeUnknownRecipient, prepareCall(func(_ context.Context, member *relaytest.Account) error {
		return member.TrySend("mistyped", "hello")
	})},
	"batch of acknowledgements": {client.CodeUnauthorized, prepareCall(func(ctx context.Context, member *relaytest.Account) error {
		return relaytest.Must(member.API().AcknowledgeBatch(ctx, []client.AccountCursor{{Account: "member", Token: "hm_unknown", Cursor: "x"}}))[0].Error
	})},
	"line with an unknown token": {client.CodeUnauthorized, prepareLine(client.SendRequest{Token: "hm_unknown", Message: repeatedMessage})},
	"repeated line":              {"", prepareLine(client.SendRequest{Message: repeatedMessage})},
	"ephemeral line":             {"", prepareLine(client.SendRequest{Message: client.Message{To: "member", Body: "typing", Ephemeral: true}})},
	"subscription with an unknown token": {client.CodeUnauthorized, prepareCommand(func(stream *client.EventStream) error {
		return stream.Subscribe(client.AccountCursor{Account: "member", Token: "hm_unknown"})
	})},
	"refused cursor on a stream": {client.CodeInvalid, prepareCommand(func(stream *client.EventStream) error {
		return stream.Acknowledge(client.AccountCursor{Account: "member", Cursor: "x"})
	})},
	"refused cursor on a WebSocket": {client.CodeInvalid, func(ctx context.Context, member *relaytest.Account) func() error {
		socket := relaytest.Must(member.API().OpenSocket(ctx, client.SocketOptions{SendOnly: true}))
		return func() error {
			defer socket.Close()
			relaytest.Check(socket.Acknowledge("x"))
			return socket.Receive(new(client.SocketEvent))
		}
	}},
}

// A leader cannot tell this partition from a pause in which a successor has taken over.
func TestLeaderHoldsEveryFinalAnswerUntilItReachesAMajority(t *testing.T) {
	relaytest.RunTable(t, gatedRequests, func(t *testing.T, mesh *relaytest.Mesh, request gatedRequest) {
		mesh.Start(2)
		group := mesh.StartGroup(3)
		member := group.Machines[0].CreateAccount("member")
		mesh.PublishEpoch()
		leader, _ := group.WaitForRedundancy()
		member = member.At(leader)
		member.WaitForState(member.Save(repeatedMessage).ID, client.StateDelivered)
		getAnswer := request.prepare(t.Context(), member)
		time.Sleep(time.Second)

		mesh.Partition(leader)
		var answering sync.WaitGroup
		var answer error
		var hasAnswer atomic.Bool
		relaytest.Go(t, &answering, func() {
			answer = getAnswer()
			hasAnswer.Store(true)
		})
		time.Sleep(100 * time.Millisecond)
		isEarly := hasAnswer.Load()
		mesh.Heal()
		answering.Wait()
		if isEarly {
			t.Errorf("the leader answered with %v while it reached no majority", answer)
		}
		if relaytest.GetRefusal(answer).Code != request.expected || (answer == nil) != (request.expected == "") {
			t.Errorf("the answer is %v, expected the code %q", answer, request.expected)
		}
	})
}

func TestWriteThatCommitsARecordWaitsForNoBarrier(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const roundTrip = 200 * time.Millisecond
		relays, users := mesh.Start(3)
		users[0].Deliver(users[1], "first")
		for _, r := range relays {
			r.SetRoundTrip(roundTrip)
		}
		time.Sleep(time.Minute)
		relaytest.FinishWithin(roundTrip*3/2, func() { users[0].Send(users[1], "request") })
		relaytest.FinishWithin(roundTrip*3/2, func() { users[0].SendAll(client.Message{To: users[1].Handle, Body: "line"}) })
		cursor := relaytest.Must(users[1].ReadEvents("")).Cursor
		relaytest.FinishWithin(roundTrip*3/2, func() { relaytest.Check(users[1].API().Acknowledge(t.Context(), cursor)) })
	})
}

func TestCancellationSucceedsIfItsAccountIsExportedDuringItsCommit(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"plain": false, "auto_retry": true}, func(t *testing.T, mesh *relaytest.Mesh, hasAutoRetry bool) {
		relays, users := mesh.Start(5)
		sender, former := users[0], users[0].API()
		relays[1].Stop()
		relays[0].SetRoundTrip(400 * time.Millisecond)
		time.Sleep(time.Minute)
		saved := sender.Save(client.Message{To: users[1].Handle, Body: "hello", AutoRetry: hasAutoRetry})
		time.Sleep(2 * time.Second)
		var cancelling sync.WaitGroup
		relaytest.Go(t, &cancelling, func() {
			if status, err := former.CancelMessage(t.Context(), saved.ID); err != nil || status.Reason != "cancelled" || !status.RetryUntil.IsZero() {
				t.Errorf("the cancellation returned %+v and %v, expected the reason cancelled and no retry_until", status, err)
			}
		})
		time.Sleep(50 * time.Millisecond)
		sender.Move(relays[2])
		cancelling.Wait()
		if status := sender.GetMessageStatus(saved.ID); status.Reason != "cancelled" {
			t.Errorf("the status at the new home is %+v, expected the reason cancelled", status)
		}
	})
}

func TestSubscriptionOfTheZeroIDEndsNoOther(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		stream, zeroID := member.OpenStream(), strings.Repeat("0", 32)
		relaytest.Check(stream.Connection.Subscribe(client.AccountCursor{Account: zeroID}))
		stream.WaitForEvent(time.Minute, "a refusal", func(event client.Event) bool { return event.Account == zeroID && event.Error != nil })
		outsider.Send(member, "later")
		stream.WaitForBody("later")
	})
}

func TestInterruptedCreationHasAnUnknownOutcome(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 6, 2)
		entry, _ := group.WaitForRedundancy() // of shard 0, which takes creations, and shares no machine with the other
		group.ShardIndex = 1
		leader, followers := group.WaitForRedundancy()
		for _, follower := range followers {
			follower.Data.StallWrites()
		}
		var creating sync.WaitGroup
		relaytest.Go(t, &creating, func() {
			handle := "created"
			for accounts.HashToShard(identity.DeriveAccountID(handle), len(members)) != 1 {
				handle += "x"
			}
			response := entry.SendRequest(t.Context(), http.MethodPost, "/v1/admin/accounts", http.Header{"Authorization": {"Bearer " + entry.GetAdminToken()}}, `{"account":"`+handle+`"}`)
			defer response.Body.Close()
			if body := relaytest.Must(io.ReadAll(response.Body)); !strings.Contains(string(body), `"code":"unavailable"`) {
				t.Errorf("the creation got %s, expected unavailable", body)
			}
		})
		time.Sleep(100 * time.Millisecond)
		for _, machine := range append(followers, leader) {
			machine.Kill()
		}
		creating.Wait()
	})
}

package api_test

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

func newSelfMessage(handle, body string) client.SendRequest {
	return client.SendRequest{From: handle, Token: apitest.DeriveToken(handle), Message: client.Message{To: handle, Body: body}}
}

func TestStreamsKeepEachAccountsOrderAcrossShards(t *testing.T) {
	const accountCount, roundCount = 100, 300
	backend := apitest.NewShardedBackend(8)
	alice := apitest.StartServer(t, api.Config{Backend: backend}).OpenAccount("alice")
	events, err := alice.OpenEventStream(t.Context(), client.EventMessage)
	apitest.RequireNoError(t, err)
	sends, err := alice.OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
	var cursors []client.AccountCursor
	for index := range accountCount {
		cursors = append(cursors, client.AccountCursor{Account: strconv.Itoa(index), Token: apitest.DeriveToken(strconv.Itoa(index))})
	}
	apitest.RequireNoError(t, events.Subscribe(cursors...))
	go func() {
		for index := range accountCount * roundCount {
			_ = sends.Send(newSelfMessage(strconv.Itoa(index%accountCount), strconv.Itoa(index/accountCount)))
		}
	}()
	receivedCounts := map[string]int{}
	for index := range uint64(accountCount * roundCount) {
		var result client.SendResult
		if err := sends.Receive(&result); err != nil || result.Index != index || result.Error != nil {
			t.Fatalf("result %d is %+v with error %v", index, result, err)
		}
		event := receiveEvent(t, events)
		if event.Body != strconv.Itoa(receivedCounts[event.Account]) {
			t.Fatalf("event is %+v, expected body %d", event, receivedCounts[event.Account])
		}
		receivedCounts[event.Account]++
	}
	for index := range cursors {
		cursors[index].Cursor = "7"
	}
	failures, err := alice.AcknowledgeBatch(t.Context(), cursors)
	if err != nil || len(failures) > 0 || slices.ContainsFunc(cursors, func(cursor client.AccountCursor) bool {
		return backend.FindHome(cursor.Account).GetMailbox(cursor.Account).AcknowledgedCount != 7
	}) {
		t.Errorf("the batch returned %v and %v, expected 7 acknowledged events in each account's shard", failures, err)
	}
}

func TestBusyShardDoesNotDelayTheOthers(t *testing.T) {
	backend := apitest.NewShardedBackend(2)
	for handle, index := range map[string]int{"alice": 0, "busy": 1} {
		backend.SetShard(handle, index)
	}
	server := apitest.StartServer(t, api.Config{Backend: backend})
	sends, err := server.OpenAccount("alice").OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
	backend.Shards[1].Update(func() {
		for count := 1; count <= 3; count++ {
			apitest.RequireNoError(t, sends.Send(newSelfMessage("busy", "text"), newSelfMessage("alice", "text")))
			apitest.WaitUntil(t, "the other shard has the line", func() bool { return len(backend.Shards[0].GetMailbox("alice").Bodies) == count })
		}
	})
}

func TestSubscriptionIsFoundAfterItsHandleLeadsToAnotherShard(t *testing.T) {
	backend := apitest.NewShardedBackend(3)
	backend.SetShard("bob", 2)
	stream, err := apitest.StartServer(t, api.Config{Backend: backend}).OpenAccount("bob").OpenEventStream(t.Context())
	apitest.RequireNoError(t, err)
	backend.Shards[2].AddMessages("bob", 1, "text")
	apitest.RequireNoError(t, stream.Subscribe(client.AccountCursor{Account: "bob"}))
	event := receiveEvent(t, stream)
	backend.SetShard("bob", 0)
	apitest.RequireNoError(t, stream.Acknowledge(client.AccountCursor{Account: "bob", Cursor: event.Cursor}, client.AccountCursor{Account: "carol", Cursor: "1"}))
	if event := receiveEvent(t, stream); event.Account != "carol" || backend.Shards[2].GetMailbox("bob").AcknowledgedCount != 1 {
		t.Errorf("event is %+v, expected bob's acknowledgement to succeed and carol's to fail", event)
	}
}

// delayedBackend delays the writes of shard 0 by a second.
type delayedBackend struct{ *apitest.ShardedBackend }

type delayedShard struct{ api.Shard }

func (b delayedBackend) GetShard(index int) api.Shard {
	if index == 0 {
		return delayedShard{b.Shards[0]}
	}
	return b.Shards[index]
}

func (s delayedShard) Do(work func(clock.Instant, message.Service)) {
	time.Sleep(time.Second)
	s.Shard.Do(work)
}

func TestLineDoesNotOvertakeOneThatItsFormerShardRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := apitest.NewShardedBackend(2)
		backend.SetShard("alice", 0)
		backend.Shards[0].CheckSubmission = func(*message.Submission) error { return message.Refuse(message.CodeNotReady, "moved") }
		socket, err := startVirtualServer(t, delayedBackend{backend}, 1<<30).OpenSocket(t.Context(), client.SocketOptions{SendOnly: true})
		apitest.RequireNoError(t, err)
		apitest.RequireNoError(t, socket.Send(newSelfMessage("alice", "1")))
		synctest.Wait()
		backend.SetShard("alice", 1)
		apitest.RequireNoError(t, socket.Send(newSelfMessage("alice", "2")))
		requireCode(t, receiveSocketEvent(t, socket).Error, client.CodeNotReady)
		requireCode(t, receiveSocketEvent(t, socket).Error, client.CodePredecessorRefused)
	})
}

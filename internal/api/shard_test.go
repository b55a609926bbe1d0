package api_test

import (
	"errors"
	"runtime"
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
	startedAt := time.Now()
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
	receivedCounts, checkpointCounts, latestCursors := map[string]int{}, map[string]int{}, map[string]message.Cursor{}
	for index := range uint64(accountCount * roundCount) {
		var result client.SendResult
		if err := sends.Receive(&result); err != nil || result.Index != index || result.Error != nil {
			t.Fatalf("result %d is %+v with error %v", index, result, err)
		}
		event := receiveEvent(t, events)
		for ; event.Type == client.EventCheckpoint; event = receiveEvent(t, events) {
			cursor := message.Cursor(event.Cursor).MakeAbsolute()
			checkpointCounts[event.Account]++
			if cursor == latestCursors[event.Account] || checkpointCounts[event.Account] > int(time.Since(startedAt)/time.Second) {
				t.Fatalf("event is %+v, expected a checkpoint only after an omitted event, and at most one a second", event)
			}
			latestCursors[event.Account] = cursor
		}
		latestCursors[event.Account] = message.Cursor(event.Cursor)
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

func (s delayedShard) DoInBatch(work func(clock.Instant, message.Service)) { s.Do(work) }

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

func TestReaderDecodesAheadOfOneShardOnlyWithASecondProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for processorCount, expectedStepCount := range map[int]int{1: 2, 2: 1} {
		runtime.GOMAXPROCS(processorCount)
		synctest.Test(t, func(t *testing.T) {
			backend := delayedBackend{apitest.NewShardedBackend(1)}
			socket, err := startVirtualServer(t, backend, 1<<30).OpenSocket(t.Context(), client.SocketOptions{SendOnly: true})
			apitest.RequireNoError(t, err)
			start := time.Now()
			for range 2 {
				apitest.RequireNoError(t, socket.Send(newSelfMessage("alice", "text")))
				time.Sleep(time.Millisecond)
			}
			receiveSocketEvent(t, socket)
			receiveSocketEvent(t, socket)
			if stepCount := int(time.Since(start) / time.Second); stepCount != expectedStepCount {
				t.Errorf("GOMAXPROCS %d: two batches took %d steps of the shard, expected %d", processorCount, stepCount, expectedStepCount)
			}
		})
	}
}

func TestSubscriptionsWaitForARecoveringShardAndDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lateCount = 2000
		backend := apitest.NewShardedBackend(2)
		backend.SetShard("alice", 0)
		late := backend.Shards[1]
		late.IsRecovering = true
		var cursors []client.AccountCursor
		for index := range lateCount {
			handle := strconv.Itoa(index)
			cursors = append(cursors, client.AccountCursor{Account: handle, Token: apitest.DeriveToken(handle)})
			backend.SetShard(handle, 1)
			late.AddMessages(handle, 1, "text")
		}
		backend.Shards[0].AddMessages("alice", 1, "text")
		cursors = append(cursors, client.AccountCursor{Account: "alice"})
		alice := startVirtualServer(t, backend, 1<<30)
		follower := alice.Follow(client.FollowOptions{Accounts: cursors, OnRetry: func(err error) { t.Errorf("the follower reconnects after %v", err) }})
		defer follower.Close()
		stream, err := alice.OpenEventStream(t.Context(), client.EventFailed)
		apitest.RequireNoError(t, err)
		late.AddMessages("0", 1, "second")
		apitest.RequireNoError(t, errors.Join(stream.Subscribe(client.AccountCursor{Account: "0", Token: cursors[0].Token, Cursor: "2"}, cursors[1]), stream.Unsubscribe("1")))
		if event, err := follower.Next(t.Context()); err != nil || event.Account != "alice" {
			t.Fatalf("event is %+v with error %v, expected that of the recovered shard", event, err)
		}
		time.Sleep(10 * time.Second)
		late.Update(func() { late.IsRecovering = false })
		seen := map[[2]string]bool{}
		for range lateCount + 1 {
			event, err := follower.Next(t.Context())
			if err != nil || event.Type != client.EventMessage || seen[[2]string{event.Account, event.Cursor}] {
				t.Fatalf("event is %+v with error %v, expected a new message", event, err)
			}
			seen[[2]string{event.Account, event.Cursor}] = true
		}

		late.Update(func() { late.IsRecovering = true })
		apitest.RequireNoError(t, errors.Join(stream.Subscribe(cursors[2]), stream.Acknowledge(client.AccountCursor{Account: "2", Cursor: "1"})))
		time.Sleep(time.Second)
		late.Update(func() { late.IsRecovering = false })
		time.Sleep(time.Second)
		if counts := [3]int{late.GetMailbox("0").WatcherCount, late.GetMailbox("1").WatcherCount, late.GetMailbox("2").AcknowledgedCount}; counts != [3]int{2, 1, 1} {
			t.Errorf("the watchers of 0 and 1 and the acknowledged events of 2 are %v, expected [2 1 1]", counts)
		}
	})
}

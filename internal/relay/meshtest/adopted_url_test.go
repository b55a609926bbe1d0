package meshtest

// Invariant: a client that knows only the URL of an adopted relay loses nothing, and sees no final refusal, during and after the adoption.

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestApplicationServerKeepsItsStreamsThroughAnAdoption(t *testing.T) {
	const accountCount, roundCount = 5, 40
	relaytest.RunTable(t, map[string]int{"one shard": 1, "three shards": 3}, func(t *testing.T, mesh *relaytest.Mesh, shardCount int) {
		group, member, outsider := startGroup(mesh)
		source := outsider.Home
		accounts := createAdoptedAccounts(mesh, source, member, accountCount)
		if shardCount > 1 {
			source.AddShards(shardCount)
			source.Rebalance()
		}
		var cursors []client.AccountCursor
		for _, account := range accounts {
			account.AcknowledgeEvents()
			cursors = append(cursors, client.AccountCursor{Account: account.Handle, Token: account.Token})
		}
		source.SetRoundTrip(80 * time.Millisecond)
		sender, follower := accounts[0].API().NewSender(), accounts[0].API().Follow(client.FollowOptions{Accounts: cursors, Types: []client.EventType{client.EventMessage}})
		defer sender.Close()
		var expected []string
		var pending []*client.PendingMessage
		var faults sync.WaitGroup
		for round := range roundCount {
			switch round {
			case 5: // one account first, so that the streams are mixed for a while
				relaytest.Go(t, &faults, func() { adoptAccount(accounts[1], member.Home) })
			case 15:
				relaytest.Go(t, &faults, func() { relaytest.Must(startAdoption(member.Home, source).Wait()) })
			case 30:
				faults.Wait()
				killLeader(group)
			}
			expected = append(expected, fmt.Sprint(round))
			for index, account := range accounts {
				request := client.SendRequest{From: account.Handle, Token: account.Token}
				request.To, request.Body = accounts[(index+1)%accountCount].Handle, fmt.Sprint(round)
				pending = append(pending, relaytest.Must(sender.Enqueue(t.Context(), request)))
			}
			time.Sleep(100 * time.Millisecond)
		}
		received := map[string][]string{}
		relaytest.FinishWithin(time.Minute, func() {
			for _, message := range pending {
				relaytest.Must(message.Wait(t.Context()))
			}
			for count := 0; count < len(pending); {
				event := relaytest.Must(follower.Next(t.Context()))
				if event.Error != nil {
					relaytest.Failf("the subscription of %s has ended with %v", event.Account, event.Error)
				} else if event.Type == client.EventMessage {
					received[event.Account], count = append(received[event.Account], event.Body), count+1
				}
				follower.Acknowledge(event)
			}
		})
		relaytest.Check(follower.Close())
		for _, account := range accounts {
			if !slices.Equal(received[account.Handle], expected) {
				t.Errorf("%s has received %q, expected each round once and in order", account, received[account.Handle])
			}
			account.At(member.Home).WaitUntilEmpty()
		}
	})
}

// adoptAccount takes the steps of "group adopt" for one account.
func adoptAccount(account *relaytest.Account, machine *relaytest.Relay) {
	move := relaytest.Must(machine.Admin.DescribeAdoption(context.Background()))
	relaytest.Check(machine.TryImport(relaytest.Must(account.TryExport(move))))
	relaytest.Check(account.Home.Admin.DiscardAccount(context.Background(), account.ID, true))
}

func TestAdoptedURLServesEveryKindOfRequest(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, account := startGroup(mesh, smallPool)
		ctx, source, push := t.Context(), account.Home, mesh.AddPushService()
		device, other := account.AddToken(), createAdoptedAccounts(mesh, source, member, 1)[0]
		invitation := createReadyInvitation(mesh, source)
		push.Subscribe(account)
		account.AcknowledgeEvents()
		socket := relaytest.Must(account.API().OpenSocket(ctx, client.SocketOptions{}))
		relaytest.Must(startAdoption(member.Home, source).Wait())
		var event client.SocketEvent
		if refusal := relaytest.GetRefusal(socket.Receive(&event)); !refusal.IsTemporary() || refusal.MovedTo != "" {
			t.Errorf("the WebSocket ends with %+v, expected a temporary refusal", refusal)
		}
		source.Restart()
		source.WaitUntilReady()

		if identity := relaytest.Must(source.Client.Identify(ctx, device.Token)); identity.ID != account.ID {
			t.Errorf("whoami gives %+v, expected account %s", identity, account.ID)
		}
		account.WithToken(other.Token).ExpectReadRefusal(client.CodeForbidden)
		account.WithToken("hm_unknown").ExpectReadRefusal(client.CodeUnauthorized)
		relaytest.ExpectRefusal(relaytest.GetError(account.WithToken(other.Token).API().OpenSendStream(ctx)), client.CodeForbidden)
		account.DeliverAtOnce(member, "request")
		socket = relaytest.Must(account.API().OpenSocket(ctx, client.SocketOptions{}))
		defer socket.Close()
		relaytest.Check(socket.Send(client.SendRequest{Message: client.Message{To: member.Handle, Body: "socket"}}))
		member.WaitForBodies("first", "request", "socket")
		stream := relaytest.Must(account.API().OpenSendStream(ctx))
		defer stream.Close()
		lines := []client.SendRequest{{From: other.Handle, Token: "hm_unknown"}, {}, {From: other.Handle, Token: other.Token}}
		for index, expectedCode := range []client.Code{client.CodeUnauthorized, "", ""} {
			var result client.SendResult
			lines[index].To, lines[index].Body = member.Handle, "<line>"
			relaytest.Check(stream.Send(lines[index]))
			relaytest.Check(stream.Receive(&result))
			if int(result.Index) != index || (result.Error == nil) != (expectedCode == "") || result.Error != nil && result.Error.Code != expectedCode {
				t.Errorf("line %d has the result %+v, expected the code %q", index, result, expectedCode)
			}
		}
		member.WaitForBodies("first", "request", "socket", "<line>", "<line>")
		cursor := relaytest.Must(other.ReadEvents("")).Cursor
		if failures := relaytest.Must(account.API().AcknowledgeBatch(ctx, []client.AccountCursor{{Account: other.Handle, Token: other.Token, Cursor: cursor}, {Account: other.Handle, Cursor: cursor}})); len(failures) != 1 {
			t.Errorf("the failures are %+v, expected only that of the entry with the opener's token", failures)
		}
		other.ExpectBodies()
		response := source.SendRequest(ctx, http.MethodGet, "/v1/accounts/"+account.ID+"/preferences", http.Header{"Authorization": {"Bearer " + account.Token}, "Origin": {source.GetURL()}}, "")
		if response.Body.Close(); response.StatusCode != http.StatusOK || response.Header.Get(client.GroupHeader) != "" {
			t.Errorf("a page of the old origin gets the status %d and the header %v", response.StatusCode, response.Header)
		}
		newApplicant("dana", invitation).signUp(source).DeliverAtOnce(member, "signed up")

		push.Subscribe(other) // through the old URL, and so with its key
		oldKey := relaytest.Must(source.Client.GetPushKey(ctx)).PublicKey
		source.Stop()
		push.Subscribe(account.At(member.Home)) // as a page does at each start
		for _, sleeper := range []*relaytest.Account{account, other} {
			member.Deliver(sleeper, "wake up")
			if push.WaitForRequests(2*time.Minute, sleeper, 1); push.GetLatestKey(sleeper) != oldKey {
				t.Errorf("the wake-up of %s is signed with %q, expected the key that it subscribed with", sleeper, push.GetLatestKey(sleeper))
			}
		}
	})
}

func TestAccountInTransitIsRefusedOnlyTemporarily(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, account := startGroup(mesh)
		move := relaytest.Must(member.Home.Admin.DescribeAdoption(t.Context()))
		relaytest.ExpectRefusal(relaytest.GetError(account.TryExport(client.Move{To: move.To, URLs: []string{account.Home.GetURL()}, Adoption: true})), client.CodeNotReady)
		export := relaytest.Must(account.TryExport(move))
		if refusal := relaytest.ExpectRefusal(account.TrySend(member.Handle, "refused"), client.CodeNotReady); refusal.MovedTo != "" {
			t.Errorf("the refusal is %+v, expected no moved_to", refusal)
		}
		relaytest.ExpectRefusal(relaytest.GetError(account.Home.Client.Identify(t.Context(), account.Token)), client.CodeNotReady)
		var tasks sync.WaitGroup
		relaytest.Go(t, &tasks, func() { account.Send(member, "held") })
		time.Sleep(time.Second)
		relaytest.Check(member.Home.TryImport(export))
		relaytest.Check(account.Home.Admin.DiscardAccount(t.Context(), account.ID, true))
		tasks.Wait()
		member.WaitForBodies("first", "held")
	})
}

func TestAdoptionKeepsDeadlines(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, account := startGroup(mesh)
		absent := mesh.Relays[2]
		absent.Stop()
		saved := account.SendMessage(client.Message{To: "user2", Body: "waits"})
		time.Sleep(time.Minute)
		relaytest.Must(startAdoption(member.Home, account.Home).Wait())
		group.ShardIndex = group.FindShard(account)
		killLeader(group)
		time.Sleep(time.Until(saved.Deadline) - 10*time.Second)
		if outcomes := account.ListOutcomes(saved.ID); len(outcomes) > 0 {
			t.Errorf("the outcomes are %v 10 s before the deadline, expected none", outcomes)
		}
		time.Sleep(time.Until(saved.Deadline))
		if outcomes := account.ListOutcomes(saved.ID); len(outcomes) != 1 || !outcomes[0].RetryUntil.IsZero() {
			t.Errorf("the outcomes are %v at the deadline, expected one failure without retry_until", outcomes)
		}
	})
}

func TestAdoptionAfterARebootGivesNoLateNotice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, account := startGroup(mesh)
		absent := mesh.Relays[2]
		absent.Stop()
		saved := account.SendMessage(client.Message{To: "user2", Body: "waits"})
		time.Sleep(100 * time.Second)
		account.Home.Reboot()
		account.Home.Start()
		account.Home.WaitUntilReady()
		relaytest.Must(startAdoption(member.Home, account.Home).Wait())
		time.Sleep(time.Until(saved.Deadline))
		if outcomes := account.ListOutcomes(saved.ID); len(outcomes) == 0 {
			t.Error("the message has no notice at its deadline")
		}
	})
}

func TestAdoptedURLNamesALaterHome(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		source, destination := outsider.Home, mesh.ListRunningRelays(outsider.Home)[0]
		relaytest.Must(startAdoption(member.Home, source).Wait())
		outsider.At(member.Home).Move(destination)
		expected := outsider.ExpectReadRefusal(client.CodeForbidden)
		for request, err := range map[string]error{
			"a WebSocket":     relaytest.GetError(outsider.API().OpenSocket(t.Context(), client.SocketOptions{})),
			"an event stream": relaytest.GetError(outsider.API().OpenEventStream(t.Context())),
		} {
			if refusal := relaytest.GetRefusal(err); refusal.MovedTo == "" || refusal.MovedTo != expected.MovedTo || !slices.Equal(refusal.MovedToURLs, expected.MovedToURLs) {
				t.Errorf("%s got %+v, expected the home in %+v", request, refusal, expected)
			}
		}
	})
}

func TestSecondAdopterIsRefusedWhileTheFirstAnswers(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		first, member, outsider := startGroup(mesh)
		source, second := outsider.Home, mesh.StartGroup(3).Machines[0]
		relaytest.Must(startAdoption(member.Home, source).Wait())
		createAdoptedAccounts(mesh, source, member, 1)
		expectErrorText(relaytest.GetError(startAdoption(second, source).Wait()), "only one adopter")
		relaytest.Must(source.Client.Identify(context.Background(), outsider.Token))
		for _, machine := range first.Machines {
			machine.Kill()
		}
		relaytest.Must(startAdoption(second, source).Wait())
	})
}

func TestStoppedShardEndsNoStreamAtAnAdoptedURL(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 6, 2)
		accounts := []*relaytest.Account{nil, nil}
		for index := 0; slices.Contains(accounts, nil); index++ {
			created := outsider.Home.CreateAccount(fmt.Sprint("adopted", index))
			accounts[group.FindShard(created)] = created
		}
		mesh.PublishEpoch()
		relaytest.Must(startAdoption(members[0].Home, outsider.Home).Wait())
		served, stopped := accounts[0], accounts[1]
		group.ShardIndex = 1
		leader, followers := group.WaitForRedundancy() // they store no other shard
		leader.Kill()
		followers[0].Kill()
		time.Sleep(15 * time.Second)

		lines := relaytest.Must(served.API().OpenSendStream(t.Context()))
		defer lines.Close()
		text := client.Message{To: served.Handle, Body: "text"}
		relaytest.Check(lines.Send(client.SendRequest{From: stopped.Handle, Token: stopped.Token, Message: text}, client.SendRequest{Message: text}))
		if first, second := receiveResult(lines), receiveResult(lines); first.Error == nil || second.Error != nil {
			t.Fatalf("the lines got %v and %v, expected a refusal of only the first", first.Error, second.Error)
		}
		events := relaytest.Must(served.API().OpenEventStream(t.Context(), client.EventMessage))
		defer events.Close()
		relaytest.Check(events.Subscribe(client.AccountCursor{Account: stopped.Handle, Token: stopped.Token}, client.AccountCursor{Account: served.Handle}))
		relaytest.FinishWithin(time.Minute, func() {
			for event := (client.Event{}); event.Body != text.Body; {
				relaytest.Check(events.Receive(&event))
			}
		})
	})
}

package meshtest

// Invariant: the URL of an adopted relay or group denies no valid token, whichever of its accounts have moved or been renamed.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestSenderSendsForAccountsOnBothSidesOfAnAdoption(t *testing.T) {
	relaytest.RunTable(t, map[string]int{"opener moves": 0, "other account moves": 1}, func(t *testing.T, mesh *relaytest.Mesh, movedIndex int) {
		_, member, outsider := startGroup(mesh)
		accounts := createAdoptedAccounts(mesh, outsider.Home, member, 2)
		sender, expected := accounts[0].API().NewSender(), []string{"first"}
		defer sender.Close()
		sendFromEach := func(phase string) {
			for _, account := range accounts {
				line := buildLine(account, member, fmt.Sprint(phase, account))
				relaytest.FinishWithin(10*time.Second, func() { relaytest.Must(relaytest.Must(sender.Enqueue(t.Context(), line)).Wait(t.Context())) })
				expected = append(expected, line.Body)
				member.WaitForBodies(expected...)
			}
		}
		sendFromEach("before")
		adoptAccount(accounts[movedIndex], member.Home)
		sendFromEach("same connection")
		outsider.Home.Restart()
		sendFromEach("new connection")
	})
}

func TestWebSocketOfAnAdoptedAccountCarriesItsEventsAndTheSendsOfOthers(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		opener := createAdoptedAccounts(mesh, outsider.Home, member, 1)[0].AddToken()
		adoptAccount(opener, member.Home)
		relaytest.ExpectRefusal(relaytest.GetError(opener.API().OpenSocket(t.Context(), client.SocketOptions{After: "x"})), client.CodeInvalid)
		socket := relaytest.Must(opener.API().OpenSocket(t.Context(), client.SocketOptions{Types: []client.EventType{client.EventMessage}}))
		defer socket.Close()
		member.Send(opener, "after")
		var event client.SocketEvent
		for event.Body != "after" {
			relaytest.Check(socket.Receive(&event))
		}
		relaytest.Check(socket.Acknowledge(event.Cursor))
		opener.At(member.Home).WaitUntilEmpty()
		relaytest.Check(socket.Send(buildLine(outsider, member, "not adopted")))
		member.WaitForBodies("first", "not adopted")
		opener.At(member.Home).Revoke()
		var err error
		for err == nil {
			err = socket.Receive(&event)
		}
		relaytest.ExpectRefusal(err, client.CodeUnauthorized)
	})
}

// adoptedSources return the machines of a relay that is to be adopted, and its accounts.
var adoptedSources = map[string]func(*relaytest.Mesh, *relaytest.Relay) ([]*relaytest.Relay, []*relaytest.Account){
	"relay": func(_ *relaytest.Mesh, source *relaytest.Relay) ([]*relaytest.Relay, []*relaytest.Account) {
		return []*relaytest.Relay{source}, []*relaytest.Account{source.CreateAccount("adopted0"), source.CreateAccount("adopted1")}
	},
	"group": func(mesh *relaytest.Mesh, _ *relaytest.Relay) ([]*relaytest.Relay, []*relaytest.Account) {
		source := mesh.StartShardedGroup(3, 3)
		source.WaitForRedundancy()
		return source.Machines, source.CreateAccountOnEachShard("adopted")
	},
	"group with empty shards": func(mesh *relaytest.Mesh, _ *relaytest.Relay) ([]*relaytest.Relay, []*relaytest.Account) {
		source := mesh.StartShardedGroup(3, 3)
		source.WaitForRedundancy()
		return source.Machines, []*relaytest.Account{source.Machines[0].CreateAccount("adopted")}
	},
}

func runAfterAdoption(t *testing.T, test func(t *testing.T, mesh *relaytest.Mesh, machines []*relaytest.Relay, accounts []*relaytest.Account, member *relaytest.Account)) {
	relaytest.RunTable(t, adoptedSources, func(t *testing.T, mesh *relaytest.Mesh, start func(*relaytest.Mesh, *relaytest.Relay) ([]*relaytest.Relay, []*relaytest.Account)) {
		_, member, outsider := startGroup(mesh)
		machines, accounts := start(mesh, outsider.Home)
		mesh.PublishEpoch()
		for _, account := range accounts {
			member.Deliver(account, "before")
		}
		relaytest.Must(startAdoption(member.Home, machines[0]).Wait())
		test(t, mesh, machines, accounts, member)
	})
}

func TestEveryAdoptedURLServesWhoamiAndBatchesOfAcknowledgements(t *testing.T) {
	runAfterAdoption(t, func(t *testing.T, _ *relaytest.Mesh, machines []*relaytest.Relay, accounts []*relaytest.Account, _ *relaytest.Account) {
		for _, machine := range machines {
			var cursors []client.AccountCursor
			for _, account := range accounts {
				if identity := relaytest.Must(machine.Client.Identify(t.Context(), account.Token)); identity.ID != account.ID {
					t.Errorf("whoami at %s gives %+v, expected account %s", machine, identity, account.ID)
				}
				cursors = append(cursors, client.AccountCursor{Account: account.Handle, Token: account.Token, Cursor: relaytest.Must(account.ReadEvents("")).Cursor})
			}
			if failures := relaytest.Must(accounts[0].At(machine).API().AcknowledgeBatch(t.Context(), cursors)); len(failures) > 0 {
				t.Errorf("the batch at %s fails with %v", machine, failures[0].Error)
			}
		}
	})
}

func TestFormerHandleAtAnAdoptedURLIsRefusedAsAtItsAdopter(t *testing.T) {
	runAfterAdoption(t, func(t *testing.T, mesh *relaytest.Mesh, machines []*relaytest.Relay, accounts []*relaytest.Account, member *relaytest.Account) {
		ctx, renamed := t.Context(), accounts[0]
		former, opener := renamed.WithHandle(renamed.Handle), renamed.WithHandle(renamed.ID)
		cursor := relaytest.Must(renamed.ReadEvents("")).Cursor
		renamed.Rename("renamed")
		mesh.PublishEpoch()
		position := client.AccountCursor{Account: former.Handle, Token: former.Token, Cursor: cursor}
		for _, machine := range machines {
			former, opener := former.At(machine), opener.At(machine)
			former.ExpectReadRefusal(client.CodeForbidden)
			former.WithToken("hm_unknown").ExpectReadRefusal(client.CodeUnauthorized)
			relaytest.ExpectRefusal(relaytest.GetError(former.API().OpenSocket(ctx, client.SocketOptions{})), client.CodeForbidden)
			relaytest.ExpectRefusal(relaytest.Must(opener.API().AcknowledgeBatch(ctx, []client.AccountCursor{position}))[0].Error, client.CodeForbidden)

			sends := relaytest.Must(opener.API().OpenSendStream(ctx))
			codes, _ := exchangeLines(sends, buildLine(former, member, "former"), buildLine(former.WithToken("hm_unknown"), member, "unknown"), buildLine(opener, member, "by ID"))
			if sends.Close(); !slices.Equal(codes, []client.Code{client.CodeForbidden, client.CodeUnauthorized, ""}) {
				t.Errorf("the lines at %s have the codes %q, expected forbidden, unauthorized and none", machine, codes)
			}

			events := opener.OpenStream()
			relaytest.Check(events.Connection.Subscribe(position))
			refused := events.WaitForEvent(time.Minute, "a refusal", func(event client.Event) bool { return event.Error != nil })
			if refused.Error.Code != client.CodeForbidden && !refused.Error.IsTemporary() {
				t.Errorf("the subscription at %s ends with %v, expected forbidden", machine, refused.Error)
			}
		}
	})
}

func TestFollowerAtAnAdoptedURLSurvivesARenameAndARestart(t *testing.T) {
	runAfterAdoption(t, func(t *testing.T, mesh *relaytest.Mesh, machines []*relaytest.Relay, accounts []*relaytest.Account, member *relaytest.Account) {
		account := accounts[0]
		follower := account.API().Follow(client.FollowOptions{Types: []client.EventType{client.EventMessage}})
		defer follower.Close()
		expectBody := func(expected string) {
			for event := (client.Event{}); event.Body != expected; event = relaytest.Must(follower.Next(t.Context())) {
				if event.Error != nil {
					relaytest.Failf("the subscription has ended with %v", event.Error)
				}
			}
		}
		expectBody("before")
		account.Rename("renamed")
		mesh.PublishEpoch()
		for _, machine := range machines {
			machine.Restart()
		}
		member.Send(account, "after")
		expectBody("after")
	})
}

func TestAdoptedURLLeavesAMachineThatCannotServe(t *testing.T) {
	type fault func(mesh *relaytest.Mesh, group *relaytest.Group, failed *relaytest.Relay) (end func())
	relaytest.RunTable(t, map[string]fault{
		"pause": func(_ *relaytest.Mesh, _ *relaytest.Group, failed *relaytest.Relay) func() {
			failed.Pause()
			return failed.Resume
		},
		"cut off from its group": func(mesh *relaytest.Mesh, group *relaytest.Group, failed *relaytest.Relay) func() {
			for _, other := range group.Machines {
				if other != failed {
					mesh.Block(other, failed)
					mesh.Block(failed, other)
				}
			}
			return mesh.Heal
		},
	}, func(_ *testing.T, mesh *relaytest.Mesh, begin fault) {
		group, member, account := startGroup(mesh)
		relaytest.Must(startAdoption(member.Home, account.Home).Wait())
		for _, failed := range group.Machines { // the one in use is among them
			end := begin(mesh, group, failed)
			time.Sleep(5 * time.Second)
			relaytest.FinishWithin(time.Second, func() { account.Send(member, "during") })
			end()
			group.WaitForRedundancy()
		}
	})
}

func TestLongPollAtAnAdoptedURLIsNotEvicted(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, account := startGroup(mesh)
		relaytest.Must(startAdoption(member.Home, account.Home).Wait())
		limitConnections(account.Home)
		expectLongPollSurvivesIdleConnections(t, mesh, account, member)
	})
}

// A temporary refusal would suspend no pair, so its resend could follow a later line once an import has made the token valid.
func TestLineWithAnUnknownTokenIsRefusedForGoodWhileAnotherShardIsDown(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 6, 2)
		_, failed := group.WaitForRedundancy() // the two shards share no machine
		group.ShardIndex = 1
		entry, _ := group.WaitForRedundancy()
		failed[0].LosePower()
		failed[1].LosePower()
		time.Sleep(10 * time.Second)
		stream := relaytest.Must(newPlainClient(mesh, members[1].At(entry)).OpenSendStream(t.Context()))
		defer stream.Close()
		codes, _ := exchangeLines(stream, buildLine(members[1].WithToken("hm_unknown"), outsider, "first"), buildLine(members[1], outsider, "second"))
		if !slices.Equal(codes, []client.Code{client.CodeForbidden, ""}) {
			t.Errorf("the lines have the codes %q, expected forbidden and none", codes)
		}
	})
}

func TestEventStreamAtAnAdoptedURLEndsWithTheRevocationOfItsOpener(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		accounts := createAdoptedAccounts(mesh, outsider.Home, member, 2)
		opener := accounts[0].AddToken()
		for _, account := range accounts {
			adoptAccount(account, member.Home)
		}
		stream := relaytest.Must(opener.API().OpenEventStream(t.Context(), client.EventMessage))
		defer stream.Close()
		relaytest.Check(stream.Subscribe(client.AccountCursor{Account: accounts[1].ID, Token: accounts[1].Token}))
		member.Send(accounts[1], "subscribed")
		var event client.Event
		for event.Body != "subscribed" {
			relaytest.Check(stream.Receive(&event))
		}
		opener.At(member.Home).Revoke()
		var err error
		for err == nil {
			err = stream.Receive(&event)
		}
		relaytest.ExpectRefusal(err, client.CodeUnauthorized)
	})
}

func TestIdleStreamAtAnAdoptedURLEndsWithTheRevocationOfItsOpener(t *testing.T) {
	relaytest.RunTable(t, adoptedSources, func(t *testing.T, mesh *relaytest.Mesh, start func(*relaytest.Mesh, *relaytest.Relay) ([]*relaytest.Relay, []*relaytest.Account)) {
		_, member, outsider := startGroup(mesh)
		machines, accounts := start(mesh, outsider.Home)
		mesh.PublishEpoch()
		opener, results := accounts[0].AddToken(), make(chan error, 4)
		openStreams := func() {
			sends, events := relaytest.Must(opener.API().OpenSendStream(t.Context())), relaytest.Must(opener.API().OpenEventStream(t.Context()))
			go func() { results <- sends.Receive(&client.SendResult{}) }()
			go func() { results <- events.Receive(&client.Event{}) }()
		}
		openStreams()
		relaytest.Must(startAdoption(member.Home, machines[0]).Wait())
		openStreams()
		time.Sleep(time.Minute)
		if len(results) > 0 {
			t.Fatalf("a stream has ended with %v before the revocation", <-results)
		}
		opener.At(member.Home).Revoke()
		time.Sleep(2 * time.Second)
		if len(results) != cap(results) {
			t.Errorf("%d of %d streams have ended 2 s after the revocation", len(results), cap(results))
		}
	})
}

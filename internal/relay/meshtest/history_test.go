package meshtest

// Invariant: a new device finds the conversations that the account keeps, wherever it is hosted, and none of an earlier creation.

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func keepHistory(account *relaytest.Account) {
	relaytest.Must(runOwnerCommand(account, "preferences", "--history-days", "30"))
}

// listHistory returns the bodies of each conversation, in the API's order and from pages of 7 items.
func listHistory(ctx context.Context, account *relaytest.Account) (conversations [][]string) {
	for list := (client.ConversationPage{}); list.End == nil; {
		list = relaytest.Must(account.API().ListConversations(ctx, client.HistoryQuery{Before: list.Next, Limit: 2}))
		for _, conversation := range list.Conversations {
			var bodies []string
			for page := (client.HistoryPage{}); page.End == nil; {
				page = relaytest.Must(account.API().ReadConversation(ctx, conversation.ID, client.HistoryQuery{Before: page.Next, Limit: 7}))
				for _, event := range page.Events {
					bodies = append(bodies, event.Body)
				}
			}
			conversations = append(conversations, bodies)
		}
	}
	return conversations
}

func expectHistory(ctx context.Context, account *relaytest.Account, expected ...[]string) {
	if actual := listHistory(ctx, account); !slices.EqualFunc(actual, expected, slices.Equal) {
		relaytest.Failf("%s has the history %q, expected %q", account, actual, expected)
	}
}

// exchangeMessages returns their bodies, newest first. owner acknowledges them.
func exchangeMessages(owner, peer *relaytest.Account, count int) (bodies []string) {
	for index := range count {
		bodies = append([]string{fmt.Sprint(peer.Handle, " ", index)}, bodies...)
		if index%2 == 0 {
			peer.Deliver(owner, bodies[0])
		} else {
			owner.Deliver(peer, bodies[0])
		}
	}
	owner.AcknowledgeEvents()
	return bodies
}

func TestNewDeviceReadsTheHistoryAfterARestoreAndAMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		phone, ctx := users[0], t.Context()
		keepHistory(phone)
		first, second := exchangeMessages(phone, users[1], 20), exchangeMessages(phone, users[2], 3)
		users[1].WaitForState(users[1].SendMessage(client.Message{To: phone.Handle, Thread: "at://post", Body: "reply"}).ID, client.StateDelivered)
		phone.SendMessage(client.Message{Recipients: []string{"user2", "user3"}, Thread: "at://post", Body: "reply to all"})
		phone.SendMessage(client.Message{Recipients: []string{"user2", "user3"}, Body: "question"})
		users[3].WaitForState(users[3].SendMessage(client.Message{Recipients: []string{"user2", "user0"}, Body: "answer"}).ID, client.StateDelivered)
		laptop := phone.AddToken()
		for _, fault := range []func(){
			func() {},
			func() { phone.AcknowledgeEvents(); laptop.AcknowledgeEvents() },
			func() { relays[0].Kill(); relays[0].Data.Wipe(); relays[0].Start(); relays[0].WaitUntilReady() },
			func() { laptop.Move(relays[1]) },
		} {
			fault()
			expectHistory(ctx, laptop, []string{"answer", "question"}, []string{"reply to all", "reply"}, second, first)
		}

		users[2].Deliver(laptop, "unread")
		unread := laptop.ListEvents(client.EventMessage)[0]
		runHistoryCommand := func(arguments ...string) string {
			return relaytest.Must(laptop.Home.RunCommand(slices.Concat([]string{"history"}, arguments, []string{"--token", laptop.Token})...))
		}
		if output := runHistoryCommand("list", laptop.Handle); !strings.HasPrefix(output, unread.Conversation+"  from user2") {
			t.Errorf("history list printed %q, expected conversation %s first", output, unread.Conversation)
		}
		if output := runHistoryCommand("show", laptop.Handle, unread.Conversation, "--limit", "2", "--json"); strings.Count(output, `"body"`) != 2 || !strings.Contains(output, `"next"`) {
			t.Errorf("history show printed %q, expected two bodies and next", output)
		}
		runHistoryCommand("delete", laptop.Handle, unread.Conversation)
		laptop.ExpectBodies("unread")
		laptop.AcknowledgeEvents()
		relays[1].Restart()
		expectHistory(ctx, laptop, []string{"answer", "question"}, []string{"reply to all", "reply"}, first)
		runHistoryCommand("delete", laptop.Handle, "--all")
		if page := relaytest.Must(laptop.API().ListConversations(ctx, client.HistoryQuery{})); len(page.Conversations) > 0 || page.End.Cause != client.HistoryDeleted {
			t.Errorf("the deleted history has the page %+v, expected only its end", page)
		}
	})
}

func TestHistoryRefusesBadRequests(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		owner, ctx := users[0].API(), t.Context()
		keepHistory(users[0])
		kept := exchangeMessages(users[0], users[1], 2)
		relaytest.ExpectRefusal(relaytest.GetError(owner.UpdatePreferences(ctx, client.PreferencesUpdate{HistoryDays: new(uint32(65536))})), client.CodeInvalid)
		relaytest.ExpectRefusal(relaytest.GetError(owner.ListConversations(ctx, client.HistoryQuery{Limit: -1})), client.CodeInvalid)
		relaytest.ExpectRefusal(relaytest.GetError(owner.ListConversations(ctx, client.HistoryQuery{Before: users[1].ListEvents()[0].Cursor})), client.CodeInvalid)
		relaytest.ExpectRefusal(relaytest.GetError(users[0].WithToken(users[1].Token).API().ListConversations(ctx, client.HistoryQuery{})), client.CodeUnauthorized)
		for _, id := range []string{"user1", "0000000000000000"} {
			relaytest.ExpectRefusal(owner.DeleteConversation(ctx, id), client.CodeNotFound)
		}
		header := http.Header{"Authorization": {"Bearer " + users[0].Token}}
		for query, body := range map[string]string{"?before=" + relaytest.Must(users[0].ReadEvents("")).Cursor: "", "?id=0123456789abcdef": "", "": `{"id": "0123456789abcdef"}`} {
			response := users[0].Home.SendRequest(ctx, http.MethodDelete, "/v1/accounts/user0/conversations"+query, header, body)
			if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
				t.Errorf("a deletion with the query %q and the body %q has status %d, expected 400", query, body, response.StatusCode)
			}
		}
		chunked := relaytest.Must(http.NewRequestWithContext(ctx, http.MethodDelete, users[0].Home.GetURL()+"/v1/accounts/user0/conversations", strings.NewReader(`{"id": "0123456789abcdef"}`)))
		chunked.Header, chunked.ContentLength = header, -1
		response := relaytest.Must((&http.Transport{DialContext: mesh.AddDevice().Dial, DisableKeepAlives: true}).RoundTrip(chunked)) //nolint:bodyclose // it is closed below
		if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
			t.Errorf("a deletion with a chunked body has status %d, expected 400", response.StatusCode)
		}
		relaytest.Check(owner.SetPreferences(ctx, client.Preferences{Accept: client.AcceptAnyone}))
		expectHistory(ctx, users[0], kept)
	})
}

func TestGroupKeepsTheHistoryThroughFailovers(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		keepHistory(member)
		expected := []string{"first", "first"}
		for range 2 {
			expected = append(exchangeMessages(member, outsider, 18), expected...)
			leader, followers := group.WaitForRedundancy()
			leader.LosePower()
			leader.Data.Wipe()
			member = member.At(followers[0])
			relaytest.Retry(func() error { return relaytest.GetError(member.ReadEvents("")) })
			expectHistory(t.Context(), member, expected)
			leader.Start()
			group.WaitForRedundancy()
		}
	})
}

func TestRestartedFollowersEvictNoHistory(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		keepHistory(member)
		expected := append(exchangeMessages(member, outsider, 18), "first", "first")
		time.Sleep(5 * time.Second)
		leader, followers := group.WaitForRedundancy()
		for _, follower := range followers {
			follower.Kill()
			follower.Start()
			time.Sleep(2 * time.Second)
		}
		expectHistory(t.Context(), member.At(leader), expected)
	})
}

func TestNextCreationSeesNoHistory(t *testing.T) {
	type history struct{ isLost, hasCurrentKeys, isMoved bool }
	relaytest.RunTable(t, map[string]history{
		"no loss": {}, "lost, with old keys": {isLost: true}, "lost, with current keys": {true, true, false}, "lost and moved": {true, true, true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(8)
		home, deleted, ctx := relays[1], users[1], t.Context()
		keepHistory(deleted)
		exchangeMessages(deleted, users[0], 20)
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(ctx, mesh, deleted)
		expectHistory(ctx, created)
		keepHistory(created)
		users[0].Deliver(created, "for the new account")
		if h.hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		if h.isLost {
			replicas := loss.acceptLoss()
			if !h.hasCurrentKeys {
				deleted.ReissueToken()
			} else {
				home.WaitUntilReady()
				expectRevokedToken(deleted)
				created.ReissueToken()
				expectHistory(ctx, created)
				keepHistory(created)        // its own preference is lost, and the replacement deletes the former owner's
				expectHistory(ctx, created) // even if the tail never returns
			}
			if h.isMoved {
				created.Move(findRunningUser(mesh, users, home).Home)
			}
			if loss.returnTail(replicas); !h.hasCurrentKeys {
				relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
			}
			if time.Sleep(time.Minute); h.hasCurrentKeys {
				replaceRevokedToken(created)
			} else {
				created.ReissueToken()
			}
		}
		created.AcknowledgeEvents()
		created.Home.Restart()
		expectHistory(ctx, created, []string{"for the new account"})
	})
}

func TestHistoryRefusesNothingOnASmallLog(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const roundCount = 120 // of 160 KB each
		const allowanceLimit = "delivery.account_history_bytes=819200"
		mesh.AddRelay(smallLogLimit, allowanceLimit)
		relays, users := mesh.Start(3, allowanceLimit)
		owner, sender, padding := users[1], users[2], strings.Repeat("x", 16000)
		keepHistory(owner)
		receiveRounds := func(owner *relaytest.Account, count int) {
			for round := range count {
				last := sender.SendAll(slices.Repeat([]client.Message{{To: owner.Handle, Body: fmt.Sprint(round, padding)}}, 10)...)[9]
				relaytest.FinishWithin(5*time.Second, func() { sender.WaitForState(last.ID, client.StateDelivered) })
				owner.AcknowledgeEvents()
				sender.AcknowledgeEvents()
			}
		}
		expectNewest := func(round int) {
			bodies := listHistory(t.Context(), owner)[0]
			end := relaytest.Must(owner.API().ListConversations(t.Context(), client.HistoryQuery{})).End
			if len(bodies) < 50 || len(bodies) > 52 || bodies[0] != fmt.Sprint(round, padding) || end.Cause != client.HistoryStorage {
				t.Errorf("the history has %d messages from %.3q on and the end %+v, expected 800 KiB from round %d on", len(bodies), bodies[0], end, round)
			}
		}
		receiveRounds(owner, roundCount)
		owner.Move(relays[0])
		time.Sleep(10 * time.Second)
		expectNewest(roundCount - 1)
		receiveRounds(owner, roundCount/2)
		time.Sleep(10 * time.Second)
		expectNewest(roundCount/2 - 1)

		// A second history has no space for its allowance, so it and its mailbox fill up.
		keeper, plain := users[0], relays[0].CreateAccount("plain")
		mesh.PublishEpoch()
		keepHistory(keeper)
		for range 15 {
			sender.SendAll(slices.Repeat([]client.Message{{To: keeper.Handle, Body: padding}}, 10)...)
			time.Sleep(time.Second)
			keeper.AcknowledgeEvents()
		}
		if !relays[0].HasProblem(problem.AccountStorageFull) || relays[2].GetStatus().PendingMessages == 0 {
			t.Fatalf("the problems are %q, expected a full history and a full mailbox", relays[0].GetStatus().Problems)
		}
		receiveRounds(plain, roundCount/2)
		if count := relays[0].GetStatus().Counters["delivery_packets_rejected.storage_full"]; count > 0 {
			t.Errorf("%d messages were refused for lack of space, expected none", count)
		}
	})
}

// smallSegmentLimits keep a log from allocating much more than it has written.
var smallSegmentLimits = []string{"replica.min_segment_bytes=262144", "replica.max_segment_bytes=262144"}

// fillHistory gives owner a history of about 4 MB, and returns its conversations.
func fillHistory(ctx context.Context, owner, sender *relaytest.Account) [][]string {
	keepHistory(owner)
	for round := range 24 {
		last := sender.SendAll(slices.Repeat([]client.Message{{To: owner.Handle, Body: fmt.Sprint(round, strings.Repeat("x", 16000))}}, 10)...)[9]
		sender.WaitForState(last.ID, client.StateDelivered)
		owner.AcknowledgeEvents()
		sender.AcknowledgeEvents()
	}
	return listHistory(ctx, owner)
}

func TestLowCapacityWithoutDemandEvictsNoHistory(t *testing.T) {
	const freeBytes = 4 << 20
	limits := append([]string{"replica.min_free_bytes=1048576"}, smallSegmentLimits...)
	type shortage struct{ isGroup, isOwnDisk, restartsHome bool }
	relaytest.RunTable(t, map[string]shortage{
		"own disk": {isOwnDisk: true}, "replicas": {}, "replicas at a start": {restartsHome: true}, "leader": {isGroup: true, isOwnDisk: true}, "followers": {isGroup: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, s shortage) {
		var machines []*relaytest.Relay
		var owner, sender *relaytest.Account
		if s.isGroup {
			group, member, outsider := startGroup(mesh, limits...)
			machines, owner, sender = group.Machines, member.At(group.WaitForLeader()), outsider
		} else {
			relays, users := mesh.Start(3, limits...)
			machines, owner, sender = relays, users[0], users[1]
		}
		expected := fillHistory(t.Context(), owner, sender)
		for _, machine := range machines {
			if (machine == owner.Home) == s.isOwnDisk {
				machine.Data.SetFreeBytes(freeBytes)
			}
		}
		if s.restartsHome {
			owner.Home.Restart()
		}
		for index := range 10 { // a log measures its disk after a write
			time.Sleep(3 * time.Second)
			expected[0] = slices.Insert(expected[0], 0, fmt.Sprint(index))
			sender.Deliver(owner, expected[0][0])
			owner.AcknowledgeEvents()
		}
		for _, shard := range owner.Home.GetStatus().Shards {
			if shard.HistoryBytes > 0 && shard.HistoryBytes < shard.StorageLimitBytes/8*3 {
				t.Errorf("history_bytes is %d, expected more than one account's share of storage_limit_bytes %d", shard.HistoryBytes, shard.StorageLimitBytes)
			}
		}
		expectLargeHistory(t, owner, expected)
	})
}

func TestFullDiskRefusesMessagesAndDeletesNoHistory(t *testing.T) {
	limits := append([]string{"replica.min_free_bytes=2097152"}, smallSegmentLimits...)
	relaytest.RunTable(t, map[string]bool{"single relay": false, "group": true}, func(t *testing.T, mesh *relaytest.Mesh, isGroup bool) {
		var machines []*relaytest.Relay
		var owner, sender *relaytest.Account
		if isGroup {
			group, member, outsider := startGroup(mesh, limits...)
			machines, owner, sender = group.Machines, member.At(group.WaitForLeader()), outsider
		} else {
			relays, users := mesh.Start(3, limits...)
			machines, owner, sender = relays[:1], users[0], users[1]
		}
		expected := fillHistory(t.Context(), owner, sender)
		const roundCount = 12
		var last client.Saved
		for round := range roundCount { // each takes the space that compaction has freed
			for _, machine := range machines {
				machine.Data.SetFreeBytes(3 << 19)
			}
			expected[0] = slices.Insert(expected[0], 0, fmt.Sprint(round))
			last = sender.Send(owner, expected[0][0])
			time.Sleep(15 * time.Second)
			owner.AcknowledgeEvents()
		}
		refusedCount := len(expected[0]) - len(listHistory(t.Context(), owner)[0])
		if refusedCount < 1 || refusedCount > roundCount {
			t.Fatalf("the history lacks %d messages, expected 1 to %d refused ones", refusedCount, roundCount)
		}
		expectLargeHistory(t, owner, [][]string{expected[0][refusedCount:]})

		for _, machine := range machines {
			machine.Data.SetFreeBytes(1 << 30)
		}
		relaytest.FinishWithin(time.Minute, func() { sender.WaitForState(last.ID, client.StateDelivered) })
		owner.AcknowledgeEvents()
		expectLargeHistory(t, owner, expected)
	})
}

// expectLargeHistory is expectHistory for bodies that are too long to print.
func expectLargeHistory(t *testing.T, owner *relaytest.Account, expected [][]string) {
	if actual := listHistory(t.Context(), owner); !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("the history has %d messages, expected %d", len(slices.Concat(actual...)), len(slices.Concat(expected...)))
	}
}

const smallLogLimit = "replica.max_log_bytes=8388608"

func TestStatusNamesAFullHistory(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.AddRelay("replica.max_log_bytes=25165824")
		relays, users := mesh.Start(3)
		expectLargeHistory(t, users[0], fillHistory(t.Context(), users[0], users[1]))
		if !relaytest.HasProblem(relays[0], `The histories of 1 accounts, such as "user0"`) {
			t.Errorf("the problems are %q, expected the history of user0", relays[0].GetStatus().Problems)
		}
		relaytest.Must(users[0].Home.RunCommand("history", "delete", "user0", "--all", "--token", users[0].Token))
		if status := relays[0].GetStatus(); relays[0].HasProblem(problem.AccountStorageFull) || status.UnacknowledgedEvents > 0 {
			t.Errorf("the relay has the problems %q and %d events after the deletion, expected none", status.Problems, status.UnacknowledgedEvents)
		}
	})
}

func TestImportOfAHistoryThatDoesNotFitIsRefused(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		small := mesh.AddRelay(smallLogLimit)
		relays, users := mesh.Start(4)
		owner := users[1]
		expected := fillHistory(t.Context(), owner, users[2])
		retirement := startRetirement(mesh, owner.Home, small.GetID(), "30s")
		time.Sleep(5 * time.Second)
		if err := small.TryImport(relaytest.Must(os.ReadFile(listExports(mesh)[0]))); !strings.Contains(fmt.Sprint(err), "no room for this account's history") {
			t.Errorf("the import ends with %v, expected a refusal of the history", err)
		}
		if _, err := retirement.Wait(); err == nil || small.GetStatus().Shards[0].HistoryBytes > 0 {
			t.Errorf("the retirement ends with %v and the destination has %+v, expected an error and no history", err, small.GetStatus().Shards)
		}
		owner.Import(relays[3], relaytest.Must(owner.TryExport(client.Move{To: relays[3].GetID(), Redirect: true})))
		expectLargeHistory(t, owner, expected)
	})
}

func TestAdoptionOfAHistoryThatDoesNotFitIsRefused(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, owner := startGroup(mesh, smallLogLimit)
		sender := mesh.Relays[2].CreateAccount("sender")
		mesh.PublishEpoch()
		expected := fillHistory(t.Context(), owner, sender)
		if _, err := startAdoption(member.Home, owner.Home).Wait(); !strings.Contains(fmt.Sprint(err), "no room for this account's history") {
			t.Errorf("the adoption ends with %v, expected a refusal of the history", err)
		}
		owner.Import(sender.Home, relaytest.Must(owner.TryExport(client.Move{To: sender.Home.GetID(), Redirect: true})))
		expectLargeHistory(t, owner, expected)
	})
}

func TestWrongCalendarNeitherDeletesNorProlongsAHistory(t *testing.T) {
	const day = 24 * time.Hour
	relaytest.RunTable(t, map[string]time.Duration{"ahead": 365 * day, "behind": -365 * day}, func(t *testing.T, mesh *relaytest.Mesh, offset time.Duration) {
		relays, users := mesh.Start(4)
		owner := users[0]
		keepHistory(owner)
		before := exchangeMessages(owner, users[1], 20)
		relays[0].StepClock(offset)
		during := exchangeMessages(owner, users[2], 1)
		relays[0].Restart()
		time.Sleep(2 * time.Minute) // for a scan of all accounts
		relays[0].StepClock(-offset)
		after := exchangeMessages(owner, users[3], 1)
		expectHistory(t.Context(), owner, after, during, before)
		for _, relay := range relays {
			relay.StepClock(31 * day)
		}
		expectHistory(t.Context(), owner)
		relays[0].Restart()
		relaytest.WaitUntil("the history is deleted", func() bool { return relays[0].GetStatus().Shards[0].HistoryBytes == 0 })
	})
}

func TestQuarantinedRestrictionDeletesNoLaterHistory(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, owner, restriction := relays[1], users[1], client.Restriction{MessagesPerHour: 1000}
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(home.Admin.SetRestriction(t.Context(), owner.ID, restriction))
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		keepHistory(owner)
		expected := exchangeMessages(owner, findRunningUser(mesh, users, home), 3)
		loss.returnTail(replicas)
		relaytest.Must(home.RunCommand("quarantine", "apply", owner.Handle))
		expectHistory(t.Context(), owner, expected)
		if actual := relaytest.Must(home.Admin.GetRestriction(t.Context(), owner.ID)); actual != restriction {
			t.Errorf("the restriction is %+v, expected %+v", actual, restriction)
		}
	})
}

func TestDeletionWithAnUnknownParameterDeletesNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		tokenID := relaytest.GetTokenID(users[0].Token)
		for path, token := range map[string]string{
			"/v1/accounts/user0/tokens/" + tokenID:       users[0].Token,
			"/v1/admin/accounts/user0/tokens/" + tokenID: relays[0].GetAdminToken(),
		} {
			response := relays[0].SendRequest(t.Context(), http.MethodDelete, path+"?dry_run=true", http.Header{"Authorization": {"Bearer " + token}}, "")
			if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
				t.Errorf("DELETE %s has status %d, expected 400", path, response.StatusCode)
			}
		}
		users[0].Deliver(users[1], "with the same token")
	})
}

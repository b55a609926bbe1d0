package meshtest

// Invariant: a group spreads its shards' leaders and replicas over its machines, and a client that knows nothing of that gets the answers of a single relay.

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startSpreadGroup returns a balanced group with one account on each shard, and an account of another relay.
func startSpreadGroup(mesh *relaytest.Mesh, machineCount, shardCount int) (group *relaytest.Group, members []*relaytest.Account, outsider *relaytest.Account) {
	_, users := mesh.Start(2)
	group = mesh.StartShardedGroup(machineCount, shardCount)
	members = group.CreateAccountOnEachShard("member")
	mesh.PublishEpoch()
	group.WaitForRedundancy()
	return group, members, users[1]
}

// waitForLeaderCounts gives no command. expected has the number of shards that each of machines leads.
func waitForLeaderCounts(asked *relaytest.Relay, machines []*relaytest.Relay, expected ...int) {
	relaytest.WaitUntil(fmt.Sprintf("the machines %v lead %v shards", machines, expected), func() bool {
		status, counts := asked.GetOwnGroupStatus(), make([]int, len(machines))
		for _, shard := range status.Shards {
			if index := slices.IndexFunc(machines, func(r *relaytest.Relay) bool { return r.String() == shard.Leader }); index >= 0 && shard.Serving {
				counts[index]++
			}
		}
		return slices.Equal(counts, expected)
	})
}

// deliverInRing has each member send to the next, at machine.
func deliverInRing(members []*relaytest.Account, machine *relaytest.Relay, body string) {
	for index, sender := range members {
		sender.At(machine).Deliver(members[(index+1)%len(members)], body)
	}
}

func TestLeadersAreBalancedAfterAFailureAReturnAndADrain(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 3, 6)
		machines, asked := group.Machines, group.Machines[2]
		var expected []string
		expectLeadersWithin := func(timeout time.Duration, body string, counts ...int) {
			startedAt := time.Now()
			if waitForLeaderCounts(asked, machines, counts...); time.Since(startedAt) > timeout {
				relaytest.Failf("the leaders were even %v after the %s, expected at most %v", time.Since(startedAt), body, timeout)
			}
			deliverInRing(members, asked, body)
			expected = append(expected, body)
		}
		expectLeadersWithin(time.Second, "start", 2, 2, 2)
		time.Sleep(time.Second) // the voters learn their successors
		machines[0].Kill()
		expectLeadersWithin(5*time.Second, "failure", 0, 3, 3) // by the elections alone
		machines[0].Start()
		expectLeadersWithin(20*time.Second, "return", 2, 2, 2)
		time.Sleep(time.Second) // the former leaders replay their logs
		relaytest.Must(asked.RunCommand("group", "drain", machines[1].String()))
		expectLeadersWithin(time.Second, "drain", 3, 0, 3)
		relaytest.Must(asked.RunCommand("group", "drain", machines[1].String(), "--undo"))
		relaytest.Check(asked.Admin.RebalanceGroup(t.Context()))
		expectLeadersWithin(5*time.Second, "rebalance", 2, 2, 2)
		if output := relaytest.Must(asked.RunCommand("group", "rebalance")); !strings.Contains(output, "can lose 1 more") || strings.Count(output, " ready\n") != 3 {
			t.Errorf("the status is %q, expected three ready machines, of which one can fail", output)
		}
		for _, member := range members {
			member.ExpectBodies(expected...)
		}
	})
}

func countStoredLogs(machine *relaytest.Relay) int {
	return len(relaytest.Must(filepath.Glob(filepath.Join(machine.Data.Path, "group", "*", "[0-9]*", "[0-9]*"))))
}

func TestGroupGrowsToSixMachinesAndShrinksAgain(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 6)
		first := group.Machines[0]
		deliverInRing(members, first, "three")
		sendDuring(t, mesh, members[0], outsider, func() {
			for range 3 {
				group.AddMachine()
			}
		})
		waitForLeaderCounts(first, group.Machines, 1, 1, 1, 1, 1, 1)
		relaytest.WaitUntil("each machine has three logs", func() bool {
			return !slices.ContainsFunc(group.Machines, func(r *relaytest.Relay) bool { return countStoredLogs(r) != 3 })
		})
		deliverInRing(members, group.Machines[5], "six")

		group.Machines[3].LosePower()
		group.Machines[3].Data.Wipe()
		deliverInRing(members, group.Machines[4], "failure")
		group.Machines[3].Start()
		group.WaitForRedundancy()
		for _, removed := range group.Machines[3:] { // so the first three return to shards that they have left
			relaytest.Must(first.RunCommand("group", "remove", removed.String()))
			removed.Kill()
		}
		waitForLeaderCounts(first, group.Machines, 2, 2, 2, 0, 0, 0)
		first.Kill()
		for _, member := range members {
			member.At(group.Machines[1]).ExpectBodies("three", "six", "failure")
		}
	})
}

func buildLine(sender, recipient *relaytest.Account, body string) client.SendRequest {
	return client.SendRequest{From: sender.Handle, Token: sender.Token, Message: client.Message{To: recipient.Handle, Body: body, IdempotencyKey: body}}
}

// exchangeLines returns the code of each line's refusal, or "".
func exchangeLines(stream *client.SendStream, lines ...client.SendRequest) (codes []client.Code, lastMessage string) {
	relaytest.Check(stream.Send(lines...))
	for range lines {
		var result client.SendResult
		if relaytest.Check(stream.Receive(&result)); result.Error == nil {
			codes = append(codes, "")
		} else if codes = append(codes, result.Error.Code); result.Error.Code == client.CodeNotReady {
			lastMessage = result.Error.Message
		}
	}
	return codes, lastMessage
}

func TestOneStreamAtAnyMachineCarriesTheAccountsOfAllShards(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 4, 4)
		for index, machine := range group.Machines {
			plain := newPlainClient(mesh, members[0].At(machine))
			events, sends := relaytest.Must(plain.OpenEventStream(t.Context(), client.EventMessage)), relaytest.Must(plain.OpenSendStream(t.Context()))
			var lines []client.SendRequest
			expected, actual, cursors := map[string][]string{}, map[string][]string{}, map[string]client.AccountCursor{}
			for _, member := range members {
				relaytest.Check(events.Subscribe(client.AccountCursor{Account: member.Handle, Token: member.Token}))
			}
			for number := range 100 {
				sender, recipient, body := members[number%4], members[(number+1)%4], fmt.Sprint(index, "/", number)
				lines, expected[recipient.Handle] = append(lines, buildLine(sender, recipient, body)), append(expected[recipient.Handle], body)
			}
			unknown, other, invalid := buildLine(members[1], members[0], "a"), buildLine(members[2], members[0], "b"), buildLine(members[3], members[0], "c")
			unknown.Token, other.Token, invalid.To = "hm_unknown", members[1].Token, "absent"
			codes, _ := exchangeLines(sends, slices.Concat(lines[:50], []client.SendRequest{unknown, other, invalid}, lines[50:])...)
			if refused := []client.Code{client.CodeUnauthorized, client.CodeForbidden, client.CodeUnknownRecipient}; !slices.Equal(codes, slices.Concat(make([]client.Code, 50), refused, make([]client.Code, 50))) {
				t.Errorf("the results at %s are %q, expected %q after 50 saved lines", machine, codes, refused)
			}
			for count := 0; count < len(lines); {
				var event client.Event
				if relaytest.Check(events.Receive(&event)); event.Type == client.EventMessage {
					actual[event.Account], count = append(actual[event.Account], event.Body), count+1
					member := members[slices.IndexFunc(members, func(member *relaytest.Account) bool { return member.Handle == event.Account })]
					cursors[event.Account] = client.AccountCursor{Account: event.Account, Token: member.Token, Cursor: event.Cursor}
				}
			}
			if !maps.EqualFunc(actual, expected, slices.Equal) {
				t.Errorf("the messages at %s are %q, expected %q", machine, actual, expected)
			}
			if acknowledged := slices.Collect(maps.Values(cursors)); index%2 == 0 {
				relaytest.Check(events.Acknowledge(acknowledged...))
			} else if failures := relaytest.Must(plain.AcknowledgeBatch(t.Context(), append(acknowledged, client.AccountCursor{Account: members[2].Handle, Token: "hm_unknown", Cursor: "c"}))); len(failures) != 1 || failures[0].Index != 4 {
				t.Errorf("the failures of a batch at %s are %+v, expected only that of index 4", machine, failures)
			}
			for _, member := range members {
				member.WaitUntilEmpty()
			}
			_, _ = events.Close(), sends.Close()
		}
	})
}

func TestListsAndEphemeralMessagesCrossMachinesOnOneStream(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, members, _ := startSpreadGroup(mesh, 3, 3)
		opener, sender, recipient := members[0], members[1], members[2]
		sender.Deliver(recipient, "first")
		events, sends := opener.OpenStream(recipient), relaytest.Must(newPlainClient(mesh, opener).OpenSendStream(t.Context()))
		defer sends.Close()
		events.WaitForBody("first")
		typing := client.SendRequest{From: sender.Handle, Token: sender.Token, Message: client.Message{To: recipient.Handle, Body: "typing", Ephemeral: true}}
		list := client.SendRequest{From: sender.Handle, Token: sender.Token, Message: client.Message{Recipients: []string{opener.Handle, recipient.Handle}, Body: "both"}}
		var results [2]client.SendResult
		relaytest.Check(errors.Join(sends.Send(typing, list), sends.Receive(&results[0]), sends.Receive(&results[1])))
		if !results[0].Ephemeral || results[1].Index != 1 || len(results[1].Recipients) != 2 {
			t.Errorf("the results are %+v, expected an ephemeral one and one with two recipients", results)
		}
		events.WaitForEvent(time.Minute, "the ephemeral message", func(event client.Event) bool { return event.Type == client.EventEphemeral })
		opener.WaitForBodies("both")
		recipient.WaitForBodies("first", "both")
	})
}

func TestSenderKeepsTheOrderWhileShardsMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		sender := newPlainClient(mesh, members[0].At(group.Machines[0])).NewSender()
		defer sender.Close()
		var pending []*client.PendingMessage
		expected := map[string][]string{}
		for number := range 600 {
			switch moved := group.Machines[1+number/300]; number % 300 {
			case 30:
				moved.Kill()
			case 120:
				moved.Start()
			case 150, 240:
				relaytest.Check(group.Machines[0].Admin.RebalanceGroup(t.Context()))
			}
			member, body := members[number%3], fmt.Sprint(number)
			pending = append(pending, relaytest.Must(sender.Enqueue(t.Context(), buildLine(member, outsider, body))))
			expected[member.Handle] = append(expected[member.Handle], body)
			time.Sleep(20 * time.Millisecond)
		}
		for _, message := range pending {
			relaytest.Must(message.Wait(t.Context()))
		}
		relaytest.WaitUntil("all messages have arrived", func() bool { return len(outsider.ListBodies()) >= len(pending) })
		actual := map[string][]string{}
		for _, event := range outsider.ListEvents(client.EventMessage) {
			actual[event.From] = append(actual[event.From], event.Body)
		}
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("the messages are %q, expected %q", actual, expected)
		}
	})
}

func TestShardWithoutAMajorityRefusesWhileTheOthersServe(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 6, 2)
		_, failed := group.WaitForRedundancy() // the two shards share no machine
		group.ShardIndex = 1
		entry, _ := group.WaitForRedundancy()
		stopped, served := members[0].At(entry), members[1].At(entry)
		stopped.Deliver(outsider, "before")
		failed[0].LosePower()
		failed[1].LosePower()
		time.Sleep(time.Second)
		cause := fmt.Sprintf("shard 0 has no majority without the machines %s, %s", failed[0], failed[1])
		expectOutage(t, mesh, stopped, cause)
		waiting, plain := served.Send(stopped, "waits"), newPlainClient(mesh, served)
		stream := relaytest.Must(plain.OpenSendStream(t.Context()))
		defer stream.Close()
		codes, message := exchangeLines(stream, buildLine(stopped, outsider, "first"), buildLine(served, outsider, "served"), buildLine(stopped, outsider, "second"))
		if !slices.Equal(codes, []client.Code{client.CodeNotReady, "", client.CodeNotReady}) || !strings.Contains(message, cause) {
			t.Errorf("the results are %q with %q, expected the cause %q for the first shard's lines", codes, message, cause)
		}
		entry.WaitUntilReady()
		relaytest.ExpectRefusal(relaytest.GetError(entry.Admin.ListAccountPage(t.Context(), "", 10)), client.CodeNotReady)

		failed[0].Start()
		failed[1].Start()
		served.WaitForState(waiting.ID, client.StateDelivered)
		if err := stream.Receive(new(client.SendResult)); err == nil {
			t.Error("the stream with suspended pairs goes on after the shard's return")
		}
		stopped.ExpectBodies("waits")
		outsider.ExpectBodies("before", "served")
	})
}

func TestAcceptedLossOfOneShardsMajorityLeavesTheOtherShardsAlone(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 6, 2)
		survivor, failed := group.WaitForRedundancy()
		deliverInRing(members, survivor, "before")
		failed[0].Kill()
		failed[1].Kill()
		relaytest.Retry(func() error { return relaytest.GetError(survivor.RunCommand("accept-data-loss", "--yes")) })
		for _, machine := range failed {
			relaytest.Check(survivor.Admin.RemoveMachine(t.Context(), machine.String(), ""))
		}
		group.WaitForRedundancy()
		recovered, untouched := members[0].At(survivor), members[1].At(survivor)
		recovered.ExpectReadRefusal(client.CodeUnauthorized)
		recovered.ReissueToken()
		for index, member := range []*relaytest.Account{recovered, untouched} {
			outsider.Deliver(member, "after")
			if member.ExpectBodies("before", "after"); len(member.ListEvents(client.EventDataLoss)) != 1-index {
				t.Errorf("the events of shard %d are %+v, expected %d of the type data_loss", index, member.ListEvents(), 1-index)
			}
		}
	})
}

func TestFiveVotersSurviveTwoFailures(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		mesh.Start(2)
		group := mesh.StartGroupWithVoters(5, 3, 5)
		members := group.CreateAccountOnEachShard("member")
		mesh.PublishEpoch()
		leader, followers := group.WaitForRedundancy()
		deliverInRing(members, leader, "before")
		leader.LosePower()
		followers[0].LosePower()
		deliverInRing(members, followers[1], "after")
		for _, member := range members {
			member.At(followers[2]).ExpectBodies("before", "after")
		}
	})
}

func TestMachinesThatAreCutOffFromEachOtherServeAllShardsThroughAThird(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		first, second := group.Machines[0], group.Machines[1]
		mesh.Block(first, second)
		mesh.Block(second, first)
		time.Sleep(3 * time.Second)
		var expected []string
		for _, machine := range []*relaytest.Relay{first, second} {
			for _, opener := range members {
				stream := relaytest.Must(newPlainClient(mesh, opener.At(machine)).OpenSendStream(t.Context()))
				for _, member := range members {
					body := fmt.Sprint(len(expected))
					if codes, message := exchangeLines(stream, buildLine(member, outsider, body)); codes[0] != "" {
						t.Fatalf("%s refuses a line of %s on a stream of %s: %s %s", machine, member, opener, codes[0], message)
					}
					expected = append(expected, body)
					outsider.WaitForBodies(expected...)
				}
				_ = stream.Close()
			}
			deliverInRing(members, machine, "between shards")
		}
	})
}

func TestOperatorsRequestsSpanAllShards(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 4, 4)
		admin := group.Machines[3].Admin
		var batch []client.NewAccount
		for number := range 40 {
			batch = append(batch, client.NewAccount{Account: fmt.Sprint("new", number), ExternalID: fmt.Sprint(number)})
		}
		reused, shared := client.HashToken(members[0].Token).SHA256, client.HashToken("hm_owner_shared").SHA256
		for number := range 8 {
			batch = append(batch, client.NewAccount{Account: fmt.Sprint("reused", number), TokenSHA256: reused}, client.NewAccount{Account: fmt.Sprint("shared", number), TokenSHA256: shared})
		}
		created := slices.DeleteFunc(relaytest.Must(admin.CreateAccounts(t.Context(), batch)), func(result client.CreationResult) bool {
			return result.Error != nil && result.Error.Code == client.CodeConflict
		})
		if len(created) != 41 {
			t.Fatalf("%d accounts were not refused as conflicts, expected the 40 with own tokens and one with the shared one", len(created))
		}
		for index, result := range created[:8] {
			machine := group.Machines[index%4]
			if identity := relaytest.Must(machine.Client.Identify(t.Context(), result.Created.Token)); identity.ID != result.Created.ID {
				t.Errorf("the token of %s opens %+v", result.Created.Account, identity)
			}
			if signed := relaytest.Must(machine.Admin.SignEnrolment(t.Context(), result.Created.Account)); signed.ID != result.Created.ID {
				t.Errorf("the unlisted handle %s names %s, expected %s", result.Created.Account, signed.ID, result.Created.ID)
			}
		}
		relaytest.ExpectRefusal(relaytest.GetError(group.Machines[2].Client.Identify(t.Context(), "hm_unknown")), client.CodeUnauthorized)
		relaytest.ExpectRefusal(relaytest.GetError(admin.SignEnrolment(t.Context(), "absent")), client.CodeNotFound)
		var ids []string
		for page := relaytest.Must(admin.ListAccountPage(t.Context(), "", 7)); ; page = relaytest.Must(admin.ListAccountPage(t.Context(), page.Next, 7)) {
			for _, account := range page.Accounts {
				ids = append(ids, account.ID)
			}
			if page.Next == "" {
				break
			}
		}
		if !slices.IsSorted(ids) || len(slices.Compact(ids)) != 45 || len(group.Machines[1].ListAccounts()) != 45 {
			t.Errorf("the pages have %q, expected 45 ascending IDs", ids)
		}
	})
}

func TestRenamedAccountOfAnyShardKeepsItsSubscriptionAndIsToldTheCause(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		events := relaytest.Must(newPlainClient(mesh, members[0]).OpenEventStream(t.Context(), client.EventMessage))
		defer events.Close()
		var former []*relaytest.Account
		for _, member := range members[1:] {
			relaytest.Check(events.Subscribe(client.AccountCursor{Account: member.Handle, Token: member.Token}))
			former = append(former, member.WithHandle(member.Handle))
			time.Sleep(time.Second)
			member.Rename("renamed-" + member.Handle)
		}
		mesh.PublishEpoch()
		for index, member := range members[1:] {
			for _, machine := range group.Machines {
				former[index].At(machine).ExpectReadRefusal(client.CodeForbidden)
			}
			outsider.Deliver(member, "renamed")
			var event client.Event
			for event.Type != client.EventMessage {
				if relaytest.Check(events.Receive(&event)); event.Type == client.EventError {
					t.Fatalf("the stream has the error %+v", event.Error)
				}
			}
			relaytest.Check(events.Acknowledge(client.AccountCursor{Account: event.Account, Cursor: event.Cursor}))
			member.WaitUntilEmpty()
		}
	})
}

func TestEveryShardAnswersForItsOwnImports(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		other := outsider.Home
		for _, member := range members {
			member.Move(other)
		}
		takeBack := func(member *relaytest.Account) ([]byte, error) {
			return member.At(other).TryExport(client.Move{To: other.GetID(), Redirect: true})
		}
		for index, member := range members {
			machine := group.Machines[index]
			cancelled := member.Export(machine)
			relaytest.Check(other.TryImport(relaytest.Must(takeBack(member))))
			relaytest.ExpectRefusal(machine.TryImport(cancelled), client.CodeConflict)
			member.Import(machine, member.Export(machine))
			if _, err := takeBack(member); err == nil {
				t.Errorf("the old home has taken back %s, which shard %d has imported", member, index)
			}
			outsider.Deliver(member, "imported")
		}
	})
}

func TestCountersOfAMachineDoNotFallWhenItsShardsMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 3, 3)
		drained := group.Machines[0]
		deliverInRing(members, drained, "counted")
		before := drained.GetStatus().Counters["delivery_messages_saved"]
		relaytest.Must(drained.RunCommand("group", "drain"))
		if after := drained.GetStatus().Counters["delivery_messages_saved"]; before == 0 || after != before {
			t.Errorf("delivery_messages_saved is %d before the drain and %d after it, expected the same positive count", before, after)
		}
	})
}

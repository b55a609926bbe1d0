package meshtest

// Invariant: an account decides who is a stranger to it and how much one can send, and that lasts as long as its mailbox.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func setAcceptance(account *relaytest.Account, accept client.Acceptance) {
	relaytest.Must(runOwnerCommand(account, "preferences", "--accept", string(accept)))
}

// runOwnerCommand runs a command whose first argument is the account.
func runOwnerCommand(account *relaytest.Account, name string, arguments ...string) (string, error) {
	return account.Home.RunCommand(append([]string{name, account.Handle, "--token", account.Token}, arguments...)...)
}

func expectMark(sender, recipient *relaytest.Account, expected bool) {
	saved := sender.Deliver(recipient, "marked?")
	events := recipient.ListEvents(client.EventMessage)
	if last := events[len(events)-1]; last.ID != saved.ID || last.Stranger != expected {
		relaytest.Failf("the last message of %s is %+v, expected %s with stranger %t", recipient, last, saved.ID, expected)
	}
}

func TestOnlyStrangersAreMarked(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"near replicas": 0, "distant replicas": 80 * time.Millisecond},
		func(t *testing.T, mesh *relaytest.Mesh, roundTrip time.Duration) {
			relays, users := mesh.Start(4)
			for _, r := range relays {
				r.SetRoundTrip(roundTrip)
			}
			owner, followed, stranger := users[1], users[0], users[3]
			expectMark(owner, owner, false)
			expectMark(followed, owner, false)
			expectMark(stranger, owner, true)
			relaytest.Must(runOwnerCommand(owner, "contacts", "--allow", stranger.Handle))
			expectMark(stranger, owner, false)
			relaytest.Check(owner.API().SetAllowed(t.Context(), stranger.Handle, false))
			expectMark(stranger, owner, true)
			expectMark(owner, stranger, false) // an answer
			expectMark(stranger, owner, false)
			relaytest.Check(owner.API().SetAllowed(t.Context(), stranger.Handle, false))
			expectMark(stranger, owner, true)

			mesh.Graph.Follows = append(mesh.Graph.Follows, []string{owner.Handle, stranger.Handle})
			mesh.PublishEpoch()
			expectMark(stranger, owner, false)
		})
}

func TestAllowancesSurviveARestoreAndAMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		owner, writtenTo, allowed, stranger := users[0], users[1], users[2], users[3]
		owner.Deliver(writtenTo, "question")
		setAcceptance(owner, client.AcceptFollowed)
		relaytest.Check(owner.API().SetBlocked(t.Context(), allowed.Handle, true))
		output := relaytest.Must(runOwnerCommand(owner, "contacts", "--allow", allowed.Handle))
		if expected := "allowed  user2\n"; output != expected {
			t.Errorf("contacts printed %q, expected %q", output, expected)
		}
		relaytest.Check(owner.API().SetBlocked(t.Context(), allowed.Handle, false))
		for _, fault := range []func(){
			func() {},
			func() { relays[0].Kill(); relays[0].Data.Wipe(); relays[0].Start(); relays[0].WaitUntilReady() },
			func() { owner.Move(relays[1]) },
		} {
			fault()
			expectMark(writtenTo, owner, false)
			expectMark(allowed, owner, false)
			expectBlocked(stranger, owner)
		}
		relaytest.Check(owner.API().SetBlocked(t.Context(), writtenTo.Handle, true))
		owner.Deliver(writtenTo, "a block outranks this")
		expectBlocked(writtenTo, owner)
		relaytest.ExpectRefusal(owner.API().SetAllowed(t.Context(), "nobody", true), client.CodeUnknownRecipient)
		relaytest.ExpectRefusal(owner.API().SetPreferences(t.Context(), client.Preferences{Accept: "friends"}), client.CodeInvalid)
	})
}

func TestRequestsWaitAfterTenAndWakeNoDevice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		push := mesh.AddPushService()
		relays, users := mesh.Start(3)
		for _, r := range relays {
			r.SetRoundTrip(80 * time.Millisecond)
		}
		owner, stranger := users[0], users[2]
		push.Subscribe(owner)
		setAcceptance(owner, client.AcceptRequests)
		for index := range 10 {
			expectMark(stranger, owner, true)
			if index == 4 {
				owner.AcknowledgeEvents()
			}
		}
		relays[0].Restart()
		time.Sleep(10 * time.Second)
		owner.AcknowledgeEvents()
		waiting := stranger.Send(owner, "the eleventh")
		time.Sleep(30 * time.Second)
		if status := stranger.GetMessageStatus(waiting.ID); status.State != client.StatePending || status.Reason != "mailbox_full" {
			t.Errorf("the eleventh request has the status %+v, expected it to wait as mailbox_full", status)
		}
		if times := push.ListRequestTimes(owner); len(times) > 0 {
			t.Errorf("requests caused wake-ups at %v, expected none", times)
		}
		owner.Deliver(stranger, "an answer accepts the request")
		stranger.WaitForState(waiting.ID, client.StateDelivered)
		push.WaitForRequests(10*time.Second, owner, 1)
	})
}

func TestOneDeviceFreesTheStrangerQuota(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		phone, stranger := users[0], users[2]
		laptop := phone.AddToken()
		phone.SetStrangerQuota(2)
		var bodies []string
		for round := range 4 {
			var last client.Saved
			for index := range 3 - min(round, 1) { // one waits from the previous round
				bodies = append(bodies, fmt.Sprint(round, index))
				last = stranger.Send(phone, bodies[len(bodies)-1])
			}
			time.Sleep(30 * time.Second)
			laptop.ExpectBodies(bodies[:len(bodies)-1]...)
			if status := stranger.GetMessageStatus(last.ID); status.Reason != "mailbox_full" {
				t.Fatalf("round %d: the last message has the status %+v, expected the reason mailbox_full", round, status)
			}
			phone.AcknowledgeEvents()
		}
		laptop.WaitForBodies(bodies...)
	})
}

func TestOtherTokensAreToldOfANewOne(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		owner := users[0]
		phone := relaytest.Must(owner.API().CreateDevice(t.Context(), client.NewDevice{Name: "phone"}))
		secret := client.GenerateToken(false)
		for range 2 { // a repetition adds no event
			relaytest.Must(relays[0].Admin.PutToken(t.Context(), owner.ID, client.HashToken(secret)))
		}
		operator := owner.WithToken(secret)
		operator.AcknowledgeEvents()
		operator.Revoke()
		owner.Move(relays[1])
		describeTokens := func(reader *relaytest.Account) (described []string) {
			for _, event := range reader.ListEvents() {
				described = append(described, fmt.Sprint(event.Type, " ", event.Token.ID, " ", event.Token.Name, " ", event.Token.ByOperator))
			}
			return described
		}
		expected := []string{"token_created " + phone.ID + " phone false", "token_created " + relaytest.GetTokenID(secret) + "  true"}
		if actual := describeTokens(owner); !slices.Equal(actual, expected) {
			t.Errorf("the first token has the events %q, expected %q", actual, expected)
		}
		if actual := describeTokens(owner.WithToken(phone.Token)); !slices.Equal(actual, expected[1:]) {
			t.Errorf("the phone has the events %q, expected %q", actual, expected[1:])
		}
		if output := relaytest.Must(runOwnerCommand(owner, "inbox")); !strings.Contains(output, "was created by the relay's operator") {
			t.Errorf("inbox printed %q, expected the operator's token", output)
		}
	})
}

func TestOperatorBlocksASenderOnEveryShard(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home, sender := relays[1], users[0]
		relaytest.Check(users[1].API().SetAllowed(t.Context(), sender.Handle, true))
		if output, expected := relaytest.Must(home.RunCommand("block", sender.Handle)), "blocked  user0\n"; output != expected {
			t.Errorf("block printed %q, expected %q", output, expected)
		}
		relaytest.AddResidents(mesh, home, 1)
		home.AddShards(2)
		recipients := []*relaytest.Account{users[1], home.CreateAccountOnShard(1)}
		mesh.PublishEpoch()
		mesh.WaitForReplicas()
		for _, fault := range []func(){func() {}, func() { home.Kill(); home.Data.Wipe(); home.Start(); home.WaitUntilReady() }} {
			fault()
			for _, recipient := range recipients {
				expectBlocked(sender, recipient)
				users[2].Deliver(recipient, "from another")
			}
		}
		relaytest.Must(home.RunCommand("block", sender.ID, "--remove"))
		for _, recipient := range recipients {
			sender.Deliver(recipient, "unblocked")
		}
		relaytest.ExpectRefusal(home.Admin.SetBlocked(t.Context(), "nobody", true), client.CodeUnknownRecipient)
	})
}

func TestGroupKeepsTheOperatorsBlocksThroughAFailover(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		members := []*relaytest.Account{member}
		for index := range 5 {
			members = append(members, member.Home.CreateAccount(fmt.Sprint("member", index)))
		}
		mesh.PublishEpoch()
		leader, followers := group.WaitForRedundancy()
		relaytest.Check(followers[0].Admin.SetBlocked(t.Context(), outsider.Handle, true))
		for _, fault := range []func(){func() {}, leader.Kill} {
			fault()
			for _, recipient := range members {
				expectBlocked(outsider, recipient)
			}
		}
	})
}

func TestLostAllowancesWaitInTheQuarantine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		ctx, home, owner := t.Context(), relays[1], users[1]
		relaytest.Check(owner.API().SetAllowed(ctx, "user6", true))
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(owner.API().SetAllowed(ctx, "user6", false))
		relaytest.Check(owner.API().SetAllowed(ctx, "user5", true))
		loss.returnTail(loss.acceptLoss())
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: "user1", Allowed: []string{"user5"}, Disallowed: []string{"user6"}})
		relaytest.Must(home.RunCommand("quarantine", "apply", "user1"))
		owner.ReissueToken()
		if allowed := relaytest.Must(owner.API().ListAllowed(ctx)); !slices.Equal(allowed, []string{"user5"}) {
			t.Errorf("the allow list is %q, expected only user5", allowed)
		}
	})
}

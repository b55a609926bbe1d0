package meshtest

// Invariant: a handle names its holder in the active epoch, on every shard and in every kind of request. An ID names one account for good.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startWithTwoShards returns an account on each shard of relay 2, and a further one on its first.
func startWithTwoShards(mesh *relaytest.Mesh, limits ...string) (users, hosted []*relaytest.Account, spare *relaytest.Account) {
	relays, users := mesh.Start(3, limits...)
	spare = relays[2].CreateAccount("spare")
	relays[2].AddShards(2)
	hosted = []*relaytest.Account{users[2], relays[2].CreateAccountOnShard(1)}
	mesh.PublishEpoch()
	return users, hosted, spare
}

// renameAll publishes new handles for accounts, and returns views that use the former ones.
func renameAll(mesh *relaytest.Mesh, accounts ...*relaytest.Account) (stale []*relaytest.Account) {
	for _, account := range accounts {
		stale = append(stale, account.WithHandle(account.Handle))
		account.Rename(account.Handle + "-renamed")
	}
	mesh.PublishEpoch()
	return stale
}

// expectRefusalStatus waits for up to 30 s until a read, a line of a send stream and an acknowledgement for subject get that HTTP status.
func expectRefusalStatus(t *testing.T, opener, subject *relaytest.Account, expected int) {
	var statuses []int
	if !relaytest.Poll(30*time.Second, func() bool {
		stream := relaytest.Must(opener.API().OpenSendStream(t.Context()))
		defer stream.Close()
		relaytest.Check(stream.Send(client.SendRequest{From: subject.Handle, Token: subject.Token, Message: client.Message{To: opener.ID, Body: "text"}}))
		result := receiveResult(stream)
		failures := relaytest.Must(opener.API().AcknowledgeBatch(t.Context(), []client.AccountCursor{{Account: subject.Handle, Token: subject.Token, Cursor: "0"}}))
		if result.Error == nil || len(failures) == 0 {
			t.Fatalf("%s got %+v and %+v, expected two refusals", subject, result, failures)
		}
		statuses = []int{relaytest.GetRefusal(relaytest.GetError(subject.ReadEvents(""))).Status, result.Error.Status, failures[0].Error.Status}
		return slices.Equal(statuses, []int{expected, expected, expected})
	}) {
		t.Errorf("a read, a send line and an acknowledgement of %s got %v, expected %d", subject, statuses, expected)
	}
}

func TestFormerHandleIsRefusedAlikeOnEveryShard(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, hosted, spare := startWithTwoShards(mesh)
		for _, stale := range renameAll(mesh, hosted...) {
			for expected, subject := range map[int]*relaytest.Account{http.StatusForbidden: stale, http.StatusUnauthorized: stale.WithToken("hm_unknown")} {
				expectRefusalStatus(t, spare, subject, expected)
				spare.OpenStream(subject).WaitForEvent(30*time.Second, fmt.Sprint("the status ", expected), func(event client.Event) bool {
					return event.Error != nil && event.Error.Status == expected
				})
			}
		}
	})
}

func TestLateRelayTellsAnInvalidTokenFromAPassedHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		for range 5 { // so that most peers of every relay load the epoch
			mesh.AddRelay()
		}
		_, hosted, spare := startWithTwoShards(mesh)
		relaytest.DelayEpochs(spare.Home)
		firstHandle := hosted[0].Handle
		hosted[0].Rename(hosted[1].Handle)
		hosted[1].Rename(firstHandle)
		mesh.PublishEpoch(mesh.ListRunningRelays(spare.Home)...)
		relaytest.WaitUntil("the relay knows that it is late", func() bool { return relaytest.HasProblem(spare.Home, "Most peers use an epoch") })
		for _, subject := range append(hosted, spare, spare.WithHandle("unlisted")) {
			expectRefusalStatus(t, spare, subject.WithToken("hm_invalid"), http.StatusUnauthorized)
		}
		for _, owner := range hosted {
			expectRefusalStatus(t, spare, owner, http.StatusServiceUnavailable)
		}
	})
}

func TestFormerHandleOfAnExportedAccountGetsItsNoticeAndItsNewHome(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, hosted, spare := startWithTwoShards(mesh, relaytest.ShortMessageTimeout)
		destination := users[0].Home
		users[1].Delete()
		for index, stale := range renameAll(mesh, hosted...) {
			id := hosted[index].Save(client.Message{To: users[1].Handle, Body: "to a deleted account"}).ID
			hosted[index].Export(destination)
			query := client.EventQuery{Types: []client.EventType{client.EventFailed}}
			relaytest.Retry(func() error { return relaytest.GetError(hosted[index].API().ReadEvents(t.Context(), query)) })
			page := relaytest.Must(stale.API().ReadEvents(t.Context(), query))
			if len(page.Events) != 1 || page.Events[0].ID != id {
				t.Errorf("%s reads %+v, expected the notice of %s", stale, page.Events, id)
			}
			if refusal := relaytest.ExpectRefusal(relaytest.GetError(stale.ReadEvents(page.Cursor)), client.CodeForbidden); refusal.MovedTo != destination.GetID()[:16] || refusal.NoticesFor != "" {
				t.Errorf("after the notice the refusal is %+v, expected only moved_to with the ID of %s", refusal, destination)
			}
			if refusal := stale.WithHandle(spare.Handle).ExpectReadRefusal(client.CodeForbidden); refusal.MovedTo != "" {
				t.Errorf("under another account's handle the refusal is %+v, expected no moved_to", refusal)
			}
		}
	})
}

func TestSubscriptionToAPassedHandleReplacesThatOfItsFormerHolder(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, hosted, spare := startWithTwoShards(mesh)
		former, holder := hosted[0], hosted[1]
		stream := spare.OpenStream(former)
		time.Sleep(time.Second)
		holder.Rename(former.Handle)
		renameAll(mesh, former)
		relaytest.Check(stream.Connection.Subscribe(client.AccountCursor{Account: holder.Handle, Token: holder.Token}))
		time.Sleep(time.Second)
		users[0].Deliver(former, "for the former holder")
		users[0].Deliver(holder, "for the new holder")
		stream.WaitForBody("for the new holder")
		if events := slices.DeleteFunc(stream.ListEvents(), func(event client.Event) bool { return event.Type == client.EventCheckpoint }); len(events) != 1 || events[0].Account != holder.Handle {
			t.Errorf("the stream has %+v, expected only the new holder's message", events)
		}
	})
}

func TestRepeatedKeyIsConfirmedAfterItsRecipientIsRenamed(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3, "epoch.retention=20s", "epoch.message_lifetime=10s", "delivery.message_timeout=10s")
		saved := relaytest.DeliverWithKey(users[0], users[1], "once")
		renameAll(mesh, users[1])
		for _, heldCount := range []int{2, 1} {
			relaytest.WaitUntil(fmt.Sprint(heldCount, " epochs are held"), func() bool { return len(relays[0].GetStatus().HeldEpochs) == heldCount })
			if repeated := users[0].SendMessage(client.Message{To: "user1", Body: "once", IdempotencyKey: "once"}); repeated.ID != saved.ID {
				t.Errorf("with %d epochs the repetition has the ID %s, expected %s", heldCount, repeated.ID, saved.ID)
			}
		}
	})
}

func TestHandleThatIsTheIDOfAnUnlistedAccountTakesNoneOfItsMessages(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		departed, renamed := users[1], users[2]
		departed.Deliver(users[0], "question")
		departed.Unlist()
		renamed.Rename(departed.ID)
		mesh.PublishEpoch()
		_ = users[0].TrySend(departed.ID, "private reply") // it may be refused
		time.Sleep(15 * time.Second)
		renamed.WithHandle(renamed.ID).ExpectBodies()
		relaytest.Must(departed.ReadEvents(""))
	})
}

func TestSenderOfAnEventIsNamedRightlyIfItsHandleIsAnotherAccountsID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		recipient, bystander, renamed := users[0], users[1], users[2].WithHandle(users[2].ID)
		users[2].Rename(bystander.ID)
		mesh.PublishEpoch()
		renamed.Deliver(recipient, "unsolicited")
		from := recipient.ListEvents(client.EventMessage)[0].From
		recipient.Deliver(renamed.WithHandle(from), "reply")
		bystander.ExpectBodies()
		relaytest.Check(recipient.API().SetBlocked(t.Context(), from, true))
		expectBlocked(renamed, recipient)
		bystander.Deliver(recipient, "not blocked")
	})
}

func expectBlocked(sender, recipient *relaytest.Account) {
	if outcomes := sender.WaitForOutcome(sender.Send(recipient, "blocked").ID); outcomes[0].Reason != "blocked" {
		relaytest.Failf("a message from %s to %s has the outcomes %v, expected the reason blocked", sender, recipient, outcomes)
	}
}

func TestForcedRedirectFindsTheHomeOfAnAccountWithAHexadecimalHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account := relays[0].CreateAccount("550e8400e29b41d4a716446655440000")
		mesh.PublishEpoch()
		account.Import(relays[1], account.Export(relays[1]))
		users[0].Deliver(account.WithHandle(account.ID), "at the first destination")
		relaytest.ExpectErrorText(t, relaytest.GetError(account.At(relays[0]).TryExport(client.Move{To: relays[2].GetID(), Redirect: true, Force: true})), "already hosts")
	})
}

func TestHandleOfSlashesNamesItsOwnAccountInEveryPath(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		accounts := []*relaytest.Account{relays[1].CreateAccount("/"), relays[1].CreateAccount("//"), relays[1].CreateAccount("%2F")}
		mesh.PublishEpoch()
		for _, account := range accounts {
			if address := relaytest.Must(relays[0].Client.GetAddress(t.Context(), account.Handle)); address.ID != account.ID {
				t.Errorf("the address of %s has the ID %s, expected %s", account, address.ID, account.ID)
			}
			account.Deliver(users[0], "outbound")
			users[0].Deliver(account, account.Handle)
			account.ExpectBodies(account.Handle)
			relaytest.Check(users[0].API().SetBlocked(t.Context(), account.Handle, true))
			relaytest.Must(relays[1].RunCommand("account", "enrolment", account.Handle))
		}
	})
}

func TestCreationTrimsNoListedHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		mesh.Graph.SetEntry("padded", relaytest.GraphEntry{Handle: "user1 "})
		mesh.PublishEpoch()
		var created client.Enrolment
		relaytest.Check(json.Unmarshal([]byte(relaytest.Must(relays[2].RunCommand("account", "create", "user1 ", "--json"))), &created))
		if created.ID == users[1].ID || created.Account != "user1 " {
			t.Errorf("the key is for %q with the ID %s, expected the padded handle", created.Account, created.ID)
		}
	})
}

func TestLateRelayNamesAccountsInTheEpochOfTheirEvent(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		recipient, sender, other := users[0], users[1], users[2]
		stream := recipient.OpenStream()
		sender.Deliver(recipient, "first")
		relays[1].StepClock(40 * time.Second) // so it activates the epoch before the others
		sender.Rename("user2")
		other.Rename("user1")
		mesh.ImportGraph()
		number := mesh.SignEpoch("--activate-in", "2m")
		mesh.UploadEpoch(relays[1])
		time.Sleep(time.Minute)
		relays[1].WaitForEpoch(number)
		sender.Save(client.Message{Recipients: []string{recipient.ID, other.ID}, Body: "late"})
		if event := stream.WaitForBody("late"); event.Epoch != number || event.From != "user2" || !slices.Equal(event.Recipients, []string{"user0", "user1"}) {
			t.Errorf("the event is %+v, expected one of epoch %d from user2 to user0 and user1", event, number)
		}
	})
}

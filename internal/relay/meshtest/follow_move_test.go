package meshtest

// Invariant: a client follows a move only to the relay that the export named, and only once that serves the account.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestClientFollowsAChainOfMoves(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		ctx, account, first := t.Context(), users[0], *users[0]
		follow := func() (*client.Account, error) {
			return first.API().FollowMove(ctx, relaytest.GetError(first.ReadEvents("")))
		}
		for _, url := range []string{"relay.example", "https://user:secret@relay.example", "https://relay.example/?a", "javascript://x", "https://" + strings.Repeat("x", 200)} {
			relaytest.ExpectRefusal(relaytest.GetError(account.TryExport(client.Move{To: relays[1].GetID(), URLs: []string{url}})), client.CodeInvalid)
		}
		relaytest.Must(account.TryExport(client.Move{To: relays[1].GetID(), URLs: []string{relays[2].GetURL()}}))
		if _, err := follow(); err == nil || !strings.Contains(err.Error(), "is relay") {
			t.Errorf("following the URL of another relay ends with %v, expected a refusal", err)
		}
		relaytest.Must(account.TryExport(relaytest.Must(relays[1].Client.DescribeMove(ctx))))
		export := account.Export(relays[1]) // a repetition keeps the URLs
		if _, err := follow(); err == nil || relaytest.GetRefusal(err).Code != "" {
			t.Errorf("following before the import ends with %v, expected an error that is no refusal", err)
		}
		account.Import(relays[1], export)
		relaytest.Must(relays[0].RunCommand("account", "discard", account.ID))
		relays[0].Restart()
		relays[0].WaitUntilReady()
		relaytest.Must(relays[1].RunCommand("account", "export", account.ID, "--to", relays[2].GetURL(), "--out", mesh.GetPath("second.export")))
		relaytest.Must(relays[2].RunCommand("account", "import", mesh.GetPath("second.export")))
		if refusal := first.ExpectReadRefusal(client.CodeForbidden); !slices.Equal(refusal.MovedToURLs, []string{relays[1].GetURL()}) {
			t.Errorf("the refusal is %+v, expected the URL of %s", refusal, relays[1])
		}
		if url := relaytest.Must(follow()).GetClient().GetURL(); url != relays[2].GetURL() {
			t.Errorf("the account is at %s, expected %s", url, relays[2].GetURL())
		}
		relaytest.Must(mesh.RunCommand("send", "--url", relays[0].GetURL(), "--token", account.Token, "--from", account.Handle, "--to", "user3", "--wait", "followed"))
		users[3].ExpectBodies("followed")
		if _, err := mesh.RunCommand("leave", account.Handle, "--url", relays[0].GetURL(), "--token", account.Token, "--to", relays[3].GetID(), "--out", mesh.GetPath("x")); err == nil {
			t.Error("leave has exported the account from another relay than the one that it names")
		}

		account.At(relays[2]).Move(relays[0])
		account.At(relays[0]).Export(relays[1])
		if refusal := first.ExpectReadRefusal(client.CodeForbidden); refusal.MovedToURLs != nil {
			t.Errorf("the refusal is %+v, expected no URL of an earlier move", refusal)
		}
	})
}

func TestInboxFollowsAMoveWithoutRepeatingAnEvent(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account := users[0]
		inbox := mesh.AddDevice().StartCommand("inbox", account.Handle, "--follow", "--url", relays[0].GetURL(), "--token", account.Token)
		users[2].Deliver(account, "before")
		inbox.WaitForOutput(time.Minute, "before")
		export := relaytest.Must(account.TryExport(relaytest.Must(relays[1].Client.DescribeMove(t.Context()))))
		time.Sleep(10 * time.Second)
		account.Import(relays[1], export)
		users[2].Deliver(account, "after")
		inbox.WaitForOutput(time.Minute, "after")
		if strings.Count(inbox.ReadOutput(), "before") != 1 || !strings.Contains(inbox.ReadDiagnostics(), relays[1].GetURL()) {
			t.Errorf("the output is %q and the diagnostics are %q, expected each message once, and the new URL", inbox.ReadOutput(), inbox.ReadDiagnostics())
		}
	})
}

func TestRenamedAccountFollowsAMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		ctx, account := t.Context(), users[0]
		running, inbox := account.API(), startInbox(mesh.AddDevice(), account)
		relaytest.Must(running.Send(ctx, client.Message{To: account.ID, Body: "before"}))
		inbox.WaitForOutput(time.Minute, "before")
		renameAll(mesh, account)
		relaytest.Must(running.GetPreferences(ctx))
		account.Import(relays[1], relaytest.Must(account.TryExport(relaytest.Must(relays[1].Client.DescribeMove(ctx)))))
		moved := relaytest.RetryValue(func() (*client.Account, error) {
			return running.FollowMove(ctx, relaytest.GetError(running.GetPreferences(ctx)))
		})
		relaytest.Must(moved.Send(ctx, client.Message{To: account.ID, Body: "after"}))
		inbox.WaitForOutput(time.Minute, "after")
	})
}

func TestInboxFollowsAMoveAfterAcknowledgingACheckpoint(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account := users[0]
		inbox := startInbox(mesh.AddDevice(), account, "--ack")
		users[2].Deliver(account, "before")
		account.Deliver(users[2], "a reply, whose events are filtered")
		account.WaitUntilEmpty()
		account.Import(relays[1], relaytest.Must(account.TryExport(relaytest.Must(relays[1].Client.DescribeMove(t.Context())))))
		users[2].Deliver(account, "after")
		inbox.WaitForOutput(time.Minute, "after")
	})
}

func TestFollowedMoveKeepsThePinnedRecipients(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		ctx, sender, sent := t.Context(), users[0].API(), client.Message{To: users[1].Handle, Body: "private"}
		relaytest.Must(sender.Send(ctx, sent))
		users[0].Import(relays[2], relaytest.Must(users[0].TryExport(relaytest.Must(relays[2].Client.DescribeMove(ctx)))))
		moved := relaytest.Must(sender.FollowMove(ctx, relaytest.GetError(sender.GetPreferences(ctx))))
		users[1].Rename("former")
		users[3].Rename(sent.To)
		mesh.PublishEpoch(relays...)
		relaytest.ExpectRefusal(relaytest.GetError(moved.Send(ctx, sent)), client.CodeRecipientChanged)
	})
}

func TestWaitingSendFollowsAMoveThatIsImportedLater(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		sender, result := users[0], make(chan error, 1)
		relays[3].Stop()
		go func() {
			result <- relaytest.GetError(mesh.RunCommand("send", "--url", relays[0].GetURL(), "--token", sender.Token, "--from", sender.Handle, "--to", "user3", "--wait", "text"))
		}()
		time.Sleep(10 * time.Second)
		export := relaytest.Must(sender.TryExport(relaytest.Must(relays[1].Client.DescribeMove(t.Context()))))
		time.Sleep(10 * time.Second)
		sender.Import(relays[1], export)
		relays[3].Start()
		relaytest.Check(<-result)
		users[3].ExpectBodies("text")
	})
}

func TestFollowerAtTheNewHomeGivesTheNoticeOfAnEarlierMessage(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"former follower is closed": true, "former follower is open": false}, func(t *testing.T, mesh *relaytest.Mesh, isClosed bool) {
		relays, users := mesh.Start(5)
		ctx, sender, dueAt := t.Context(), users[0].API(), time.Now().Add(5*time.Minute)
		relays[3].Stop()
		former := sender.Follow(client.FollowOptions{})
		defer former.Close()
		saved := relaytest.Must(sender.Send(ctx, client.Message{To: users[3].ID}))
		users[0].Import(relays[1], relaytest.Must(users[0].TryExport(relaytest.Must(relays[1].Client.DescribeMove(ctx)))))
		if isClosed {
			relaytest.Check(former.Close())
		}
		moved := relaytest.Must(sender.FollowMove(ctx, relaytest.GetError(sender.GetPreferences(ctx))))
		listEvents := collectEvents(t, moved.Follow(client.FollowOptions{}))
		listNotices := func() []client.Event {
			return slices.DeleteFunc(listEvents(), func(event client.Event) bool { return event.Type != client.EventFailed })
		}
		relays[1].Kill()
		if time.Sleep(time.Until(dueAt) - time.Minute); len(listNotices()) > 0 {
			t.Fatalf("the follower has returned %+v before the deadline", listNotices())
		}
		time.Sleep(time.Minute)
		if notices := listNotices(); len(notices) != 1 || notices[0].ID != saved.ID || notices[0].Reason != client.ReasonRelayUnreachable {
			t.Errorf("the follower has returned %+v, expected one notice of message %s", notices, saved.ID)
		}
	})
}

// moveAndDiscard waits between the export and the import, but not before the discard.
func moveAndDiscard(t *testing.T, account *relaytest.Account, destination *relaytest.Relay) {
	source, export := account.Home, relaytest.Must(account.TryExport(relaytest.Must(destination.Client.DescribeMove(t.Context()))))
	time.Sleep(10*time.Second + 200*time.Millisecond)
	relaytest.Check(destination.TryImport(export))
	relaytest.Check(source.Admin.DiscardAccount(t.Context(), account.ID, true))
}

func TestInboxFollowsARenamedAccountThatIsDiscardedAtOnce(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account, inbox := users[0], startInbox(mesh.AddDevice(), users[0])
		users[2].Deliver(account, "before")
		inbox.WaitForOutput(time.Minute, "before")
		renameAll(mesh, account)
		moveAndDiscard(t, account, relays[1])
		users[2].Send(account, "after")
		inbox.WaitForOutput(time.Minute, "after")
	})
}

func TestIdleAccountFollowsAMoveAfterARenameAndADiscard(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"the handle ends": false, "the handle passes": true}, func(t *testing.T, mesh *relaytest.Mesh, passes bool) {
		relays, users := mesh.Start(4)
		ctx, idle, neighbour := t.Context(), users[0].API(), relays[0].CreateAccount("neighbour")
		relaytest.Must(idle.GetPreferences(ctx))
		if users[0].Rename("renamed"); passes {
			neighbour.Rename("user0")
		}
		mesh.PublishEpoch()
		moveAndDiscard(t, users[0], relays[1])
		moved := relaytest.Must(idle.FollowMove(ctx, relaytest.GetError(idle.GetPreferences(ctx))))
		relaytest.Must(moved.Send(ctx, client.Message{To: users[2].ID, Body: "moved"}))
		users[2].WaitForBodies("moved")
	})
}

func TestFollowerInheritsNoMessageWhoseOutcomeAnotherHasSeen(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		sender := users[0].API()
		relays[3].Stop()
		closed := sender.Follow(client.FollowOptions{})
		collectEvents(t, sender.Follow(client.FollowOptions{}))
		saved := relaytest.Must(sender.Send(t.Context(), client.Message{To: users[3].ID}))
		relaytest.Check(closed.Close())
		relays[3].Start()
		users[0].WaitForState(saved.ID, client.StateDelivered)
		users[0].WaitUntilEmpty()
		listEvents := collectEvents(t, sender.Follow(client.FollowOptions{}))
		relays[0].Kill()
		if time.Sleep(6 * time.Minute); slices.ContainsFunc(listEvents(), func(event client.Event) bool { return event.Type == client.EventFailed }) {
			t.Errorf("the last follower has returned %+v, expected no notice", listEvents())
		}
	})
}

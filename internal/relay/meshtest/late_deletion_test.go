package meshtest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// replaceAccount deletes account and creates it again, as for the next owner of its handle.
func replaceAccount(ctx context.Context, mesh *relaytest.Mesh, account *relaytest.Account) *relaytest.Account {
	relaytest.Retry(func() error { return account.Home.Admin.DeleteAccount(ctx, account.Handle) })
	created := account.Home.CreateAccount(account.Handle)
	mesh.PublishEpoch()
	return created
}

func expectRevokedToken(account *relaytest.Account) {
	account.ExpectReadRefusal(client.CodeUnauthorized)
	if listed := relaytest.Must(account.Home.RunCommand("account", "token", "list", account.ID)); strings.Contains(listed, relaytest.GetTokenID(account.Token)) {
		relaytest.Failf("the tokens of %s are %q, expected none that can be reissued for its former one", account, listed)
	}
}

// adoptNextToken follows a loss of the log alone, which revokes the token of former. That gets the void one of created.
func adoptNextToken(former, created *relaytest.Account) {
	former.Home.WaitUntilReady()
	expectRevokedToken(former)
	former.Token = created.Token
}

// replaceRevokedToken follows a late tail that deletes the account and creates it again.
func replaceRevokedToken(account *relaytest.Account) {
	expectRevokedToken(account)
	account.Token = relaytest.Must(account.Home.Admin.CreateUnrestrictedToken(context.Background(), account.ID)).Token
}

func TestLostRecreationMixesNoMailboxes(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"old keys": false, "current keys": true}, func(t *testing.T, mesh *relaytest.Mesh, hasCurrentKeys bool) {
		relays, users := mesh.Start(8)
		home, deleted, sender := relays[1], users[1], users[0]
		sender.Deliver(deleted, "deleted, in the backup")
		loss := prepareLogLoss(mesh, home)
		sender.Deliver(deleted, "deleted, in the tail")
		home.Restart() // so the deletion has another generation than that message
		created := replaceAccount(t.Context(), mesh, deleted)
		sender.Deliver(created, "for the new account")
		if hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		replicas := loss.acceptLoss()
		if hasCurrentKeys {
			home.WaitUntilReady()
			expectRevokedToken(deleted)
			created.ReissueToken()
		} else {
			deleted.ReissueToken()
		}
		loss.returnTail(replicas)
		expectRevokedToken(deleted) // it was issued for the deleted account's mailbox

		if hasCurrentKeys {
			replaceRevokedToken(created)
		} else {
			relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
			created.ReissueToken()
		}
		sender.Deliver(created, "since the merge")
		for range 2 {
			created.ExpectBodies("for the new account", "since the merge")
			home.Restart()
			time.Sleep(time.Minute)
		}
	})
}

func TestLateMessageOfADeletedAccountStaysOutOfItsNextCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		loss := prepareLogLoss(mesh, relays[1])
		users[0].Deliver(users[1], "deleted")
		replicas := loss.acceptLoss()
		created := replaceAccount(t.Context(), mesh, users[1])
		created.Deliver(created, "kept")
		relays[1].Restart()
		loss.returnTail(replicas)
		created.ExpectBodies("kept")
	})
}

// The backup has revived a deleted account, and the operator deletes it again.
func TestRepeatedDeletionKeepsTheMessagesOfALostCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(users[1], "deleted")
		home.Restart() // so the lost deletion has another generation than that message
		created := replaceAccount(t.Context(), mesh, users[1])
		users[0].Deliver(created, "kept")
		replicas := loss.acceptLoss()
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(t.Context(), created.Handle) })
		loss.returnTail(replicas)
		expectQuarantine(t.Context(), home, client.QuarantinedAccount{Account: created.Handle, Keys: true})
		relaytest.Must(home.RunCommand("quarantine", "apply", created.Handle))
		created.ReissueToken()
		created.WaitForBodies("kept")
	})
}

func TestLostRecreationKeepsTheMessagesSinceEachOfTwoLosses(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(10)
		home := relays[1]
		users[0].Deliver(users[1], "deleted")
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(t.Context(), mesh, users[1])
		loss.keys = home.Keys.BackUp()
		first := loss.acceptLoss()
		findRunningUser(mesh, users, home).Deliver(created, "between")
		loss = prepareLogLoss(mesh, home)
		findRunningUser(mesh, users, home).Deliver(created, "in the second tail")
		second := loss.acceptLoss()
		findRunningUser(mesh, users, home).Deliver(created, "after")
		loss.returnTail(first)
		replaceRevokedToken(created)
		created.ExpectBodies("between", "after")
		loss.returnTail(second)
		created.ExpectBodies("between", "after", "in the second tail")
	})
}

func TestTwoLostDeletionsKeepLateMessagesOutOfTheFirstCreation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, first := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		first.RotateKey() // so the tail has the first lineage, as it does after a checkpoint
		second := replaceAccount(t.Context(), mesh, first)
		users[0].Deliver(second, "for the second account")
		home.Restart() // so the deletion has another generation than that message
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(t.Context(), second.Handle) })
		replicas := loss.acceptLoss()
		first.ReissueToken()
		loss.returnTail(replicas)
		replaceRevokedToken(first)
		first.ExpectBodies()
	})
}

// The revived account has left when the tail returns, and its home must end the first creation's mailbox.
func TestLostRecreationMixesNoMailboxesAfterAMove(t *testing.T) {
	type history struct {
		hasCurrentKeys bool
		homeIndexes    []int
	}
	relaytest.RunTable(t, map[string]history{
		"current keys": {true, []int{0}}, "rotated key": {false, []int{0}}, "two moves": {true, []int{0, 1}}, "return": {true, []int{0, -1}},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(8)
		home, revived := relays[1], users[1]
		users[0].Deliver(revived, "deleted, in the backup")
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(t.Context(), mesh, revived)
		users[0].Deliver(created, "for the new account")
		if h.hasCurrentKeys {
			loss.keys = home.Keys.BackUp()
		}
		replicas := loss.acceptLoss()
		if h.hasCurrentKeys {
			adoptNextToken(revived, created)
		}
		if revived.ReissueToken(); !h.hasCurrentKeys {
			revived.RotateKey()
			mesh.PublishEpoch()
		} else {
			relaytest.Must(home.RunCommand("quarantine", "apply", revived.Handle)) // so the backup's message moves too
		}
		sender := findRunningUser(mesh, users, home)
		sender.Deliver(revived, "before the move")
		others := slices.DeleteFunc(mesh.ListRunningRelays(), func(relay *relaytest.Relay) bool { return relay == home })
		for _, index := range h.homeIndexes {
			if index < 0 {
				revived.Move(home)
			} else {
				revived.Move(others[index])
			}
		}
		sender.Deliver(revived, "after the move")
		loss.returnTail(replicas)
		replaceRevokedToken(revived)
		for range 2 {
			revived.ExpectBodies("before the move", "after the move", "for the new account")
			revived.Home.Restart()
			time.Sleep(time.Minute)
		}
	})
}

// The second deletion covers no message of the first tail, because that has a creation which nothing has ended.
func TestEachOfTwoLostDeletionsCoversItsOwnTail(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"together": true, "the later tail first": false}, func(t *testing.T, mesh *relaytest.Mesh, isTogether bool) {
		relays, users := mesh.Start(12)
		home, account := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(account, "deleted in the first tail")
		home.Restart() // so the deletion has another generation than that message
		users[0].Deliver(replaceAccount(t.Context(), mesh, account), "kept")
		loss.keys = home.Keys.BackUp()
		first := loss.acceptLoss()

		loss = prepareLogLoss(mesh, home)
		findRunningUser(mesh, users, home).Deliver(account, "deleted in the second tail")
		home.Restart()
		relaytest.Retry(func() error { return home.Admin.DeleteAccount(t.Context(), account.Handle) })
		second := loss.acceptLoss()
		if isTogether {
			loss.returnTail(append(second, first...))
		} else {
			loss.returnTail(second)
			loss.returnTail(first)
		}
		replaceRevokedToken(account)
		account.ExpectBodies("kept")
	})
}

// A replica that left early has the first creation's message without its deletion, and returns first.
func TestLongerCopyRemovesTheRecoveredMessagesOfAReplacedCreation(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"same home": false, "moved": true}, func(t *testing.T, mesh *relaytest.Mesh, isMoved bool) {
		relays, users := mesh.Start(12)
		home, account := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		users[0].Deliver(account, "deleted")
		time.Sleep(5 * time.Second)
		lagging := home.ListReplicas()[0]
		lagging.Kill()
		relaytest.WaitUntil("the replica is replaced", func() bool { return !slices.Contains(home.ListReplicas(), lagging) })
		created := replaceAccount(t.Context(), mesh, account)
		findRunningUser(mesh, users, home).Deliver(created, "for the new account")
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		adoptNextToken(account, created)
		sender := findRunningUser(mesh, users, home)
		sender.Deliver(account, "since the loss")
		if account.ReissueToken(); isMoved {
			account.Move(sender.Home)
		}
		loss.returnTail([]*relaytest.Relay{lagging})
		account.ExpectBodies("since the loss", "deleted")
		loss.returnTail(replicas)
		replaceRevokedToken(account)
		for range 2 {
			account.ExpectBodies("since the loss", "for the new account")
			account.Home.Restart()
			time.Sleep(time.Minute)
		}
	})
}

// An import lists lineage 0 as its predecessor, which is also that of an account that the backup lacks.
func TestSecondCopyOfALostImportRemovesNoMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, imported := relays[1], users[2]
		loss := prepareLogLoss(mesh, home)
		imported.Move(home)
		imported = replaceAccount(t.Context(), mesh, imported)
		users[0].Deliver(imported, "kept")
		for _, replica := range loss.acceptLoss() {
			loss.returnTail([]*relaytest.Relay{replica})
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", imported.Handle))
		imported.ReissueToken()
		imported.ExpectBodies("kept")
	})
}

func TestQuarantineListsTheLostDeletionOfAnAccountThatHasMoved(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"away": false, "returned": true}, func(t *testing.T, mesh *relaytest.Mesh, hasReturned bool) {
		relays, users := mesh.Start(8)
		home, revived := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		revived.Delete()
		replicas := loss.acceptLoss()
		revived.ReissueToken()
		if revived.Move(findRunningUser(mesh, users, home).Home); hasReturned {
			revived.Move(home)
			revived.ReissueToken() // the import is in the epoch of the loss
		}
		loss.returnTail(replicas)
		expectQuarantine(t.Context(), home, client.QuarantinedAccount{Account: revived.Handle, Deleted: true})
		_, err := home.RunCommand("quarantine", "apply", revived.Handle)
		if hasReturned {
			relaytest.Check(err)
			revived.ExpectReadRefusal(client.CodeForbidden)
		} else {
			relaytest.ExpectErrorText(t, err, "at its home")
			relaytest.Must(home.RunCommand("quarantine", "discard", revived.Handle, "--yes"))
		}
		expectQuarantine(t.Context(), home)
	})
}

func TestQuarantineGivesNoChoiceOfAFormerOwnerToTheNextCreation(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"tail first": true, "creation first": false}, func(t *testing.T, mesh *relaytest.Mesh, isTailFirst bool) {
		relays, users := mesh.Start(8)
		ctx, home, former := t.Context(), relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(former.API().SetBlocked(ctx, "user3", true))
		keepHistory(former)
		restriction := relaytest.Must(home.Admin.UpdateRestriction(ctx, former.Handle, client.RestrictionUpdate{Suspended: new(true)}))
		replicas := loss.acceptLoss()
		if isTailFirst {
			loss.returnTail(replicas)
		}
		created := replaceAccount(ctx, mesh, former)
		if !isTailFirst {
			loss.returnTail(replicas)
		}
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: created.Handle, Restriction: &restriction})
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		if blocked := relaytest.Must(created.API().ListBlocked(ctx)); len(blocked) > 0 {
			t.Errorf("the next creation blocks %q, expected nobody", blocked)
		}
	})
}

func TestLostRecreationLeavesNoTokenOfTheFormerOwnerToReissue(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"reissued": true, "void": false}, func(t *testing.T, mesh *relaytest.Mesh, isReissued bool) {
		relays, users := mesh.Start(8)
		ctx, home, former := t.Context(), relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(ctx, mesh, former)
		users[0].Deliver(created, "for the new owner")
		replicas := loss.acceptLoss()
		if isReissued {
			former.ReissueToken()
		}
		loss.returnTail(replicas)
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		if replacements := created.ReissueToken(); len(replacements) != 1 {
			t.Errorf("%d tokens were reissued, expected only the new owner's", len(replacements))
		}
		former.ExpectReadRefusal(client.CodeUnauthorized)
		created.ExpectBodies("for the new owner")
	})
}

func TestLostEndOfASecondCreationEndsTheRevivedAccount(t *testing.T) {
	relaytest.RunTable(t, map[string]string{"deleted": "delete", "exported": "export", "moved": "move"}, func(t *testing.T, mesh *relaytest.Mesh, ending string) {
		relays, users := mesh.Start(8)
		ctx, home, destination := t.Context(), relays[1], mesh.FindNonReplica(relays[1])
		loss := prepareLogLoss(mesh, home)
		switch created := replaceAccount(ctx, mesh, users[1]); ending {
		case "delete":
			created.Delete()
		case "export":
			created.Export(destination)
		default:
			created.Move(destination)
		}
		loss.returnTail(loss.acceptLoss())
		listed := relaytest.Must(home.Admin.ListQuarantine(ctx))
		if len(listed) != 1 || listed[0].Deleted != (ending == "delete") || (listed[0].MovedTo != "") == listed[0].Deleted {
			t.Errorf("the quarantine is %+v, expected only the ending %q", listed, ending)
		}
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		expectQuarantine(ctx, home)
		if _, err := home.Admin.CreateUnrestrictedToken(ctx, users[1].ID); err == nil {
			t.Error("the relay issues a token, expected it not to serve the account")
		}
	})
}

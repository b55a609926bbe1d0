package meshtest

// Invariant: a late tail returns each confirmed message, and no owner of an account sees another's data.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// The backup has an invitation and a free account, and the lost records give both accounts to other people.
func TestReissueGivesNoTokenForAnInvitationOrThePool(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8, smallPool)
		home, ctx := relays[1], t.Context()
		early := createReadyInvitation(mesh, home)
		loss := prepareLogLoss(mesh, home)
		owners := []*relaytest.Account{newApplicant("dana", early).signUp(home), newApplicant("erin", createInvitation(home)).signUp(home)}
		for _, owner := range owners {
			users[0].Deliver(owner, "for the owner")
		}
		replicas := loss.acceptLoss()
		_, err := home.Admin.ReplaceToken(ctx, early.ID, early.TokenID, client.HashToken(client.GenerateToken(false)))
		relaytest.ExpectRefusal(err, client.CodeConflict)
		if output := relaytest.Must(home.RunCommand("account", "token", "reissue", "--all")); strings.Count(output, "\n") != 1 {
			t.Errorf("the reissued tokens are %q, expected only that of %s", output, users[1])
		}
		expectStatusText(home, "void tokens", false)
		loss.returnTail(replicas)
		for _, owner := range owners {
			owner.ReissueToken()
			owner.ExpectBodies("for the owner")
			if tokens := relaytest.Must(owner.API().ListDevices(ctx)); len(tokens) != 1 {
				t.Errorf("%s has the tokens %+v, expected only its owner's", owner, tokens)
			}
		}
	})
}

func TestLostRecreationKeepsUnreadMessagesOutOfTheNextHistory(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"same home": false, "moved": true}, func(t *testing.T, mesh *relaytest.Mesh, isMoved bool) {
		relays, users := mesh.Start(8)
		home, account, ctx := relays[1], users[1], t.Context()
		recipients := []string{account.Handle, home.CreateAccount("neighbour").Handle}
		mesh.PublishEpoch()
		sendShared := func(body string) {
			users[0].WaitForState(users[0].SendMessage(client.Message{Recipients: recipients, Body: body}).ID, client.StateDelivered)
		}
		keepHistory(account)
		account.Deliver(users[0], "sent, in the backup")
		sendShared("unread, in the backup")
		loss := prepareLogLoss(mesh, home)
		sendShared("unread, in the tail")
		created := replaceAccount(ctx, mesh, account)
		sendShared("for the new account")
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		adoptNextToken(account, created)
		if account.ReissueToken(); isMoved {
			relaytest.Must(home.RunCommand("quarantine", "apply", account.Handle)) // so the backup's message moves too
			account.Move(findRunningUser(mesh, users, home).Home)
		}
		keepHistory(account)
		loss.returnTail(replicas)
		replaceRevokedToken(account)
		account.ExpectBodies("for the new account")
		expectHistory(ctx, account, []string{"for the new account"})
		account.AcknowledgeEvents()
		account.Home.Restart()
		expectHistory(ctx, account, []string{"for the new account"})
	})
}

func TestLostRecreationDeletesOnlyTheFormerOwnersSettings(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"same home": false, "moved": true}, func(t *testing.T, mesh *relaytest.Mesh, isMoved bool) {
		relays, users := mesh.Start(8)
		home, account, ctx := relays[1], users[1], t.Context()
		relaytest.Check(account.API().SetAllowed(ctx, users[2].Handle, true))
		relaytest.Check(account.API().SetBlocked(ctx, users[3].Handle, true))
		relaytest.Check(account.API().SetBlocked(ctx, users[4].Handle, true))
		relaytest.Check(account.API().RenameDevice(ctx, relaytest.GetTokenID(account.Token), "former phone"))
		keepHistory(account)
		account.SetStrangerQuota(3)
		loss := prepareLogLoss(mesh, home)
		created := replaceAccount(ctx, mesh, account)
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		adoptNextToken(account, created)
		account.ReissueToken()
		if devices := relaytest.Must(account.API().ListDevices(ctx)); strings.Contains(fmt.Sprint(devices), "former phone") {
			t.Fatalf("the revived account has the devices %+v, expected no name of the former owner's even before the tail returns", devices)
		}
		relaytest.Check(account.API().SetBlocked(ctx, users[4].Handle, true))
		relaytest.Check(account.API().SetAllowed(ctx, users[5].Handle, true))
		if account.SetStrangerQuota(7); isMoved {
			account.Move(findRunningUser(mesh, users, home).Home)
		}
		account.Home.Restart()
		loss.returnTail(replicas)
		replaceRevokedToken(account)
		for range 2 {
			contacts := slices.Concat(relaytest.Must(account.API().ListBlocked(ctx)), relaytest.Must(account.API().ListAllowed(ctx)))
			if expected := []string{users[4].Handle, users[5].Handle}; !slices.Equal(contacts, expected) {
				t.Errorf("the next creation lists %q, expected only those since the loss: %q", contacts, expected)
			}
			if preferences := relaytest.Must(account.API().GetPreferences(ctx)); preferences.HistoryDays != 0 || preferences.StrangerQuota != 7 {
				t.Errorf("the next creation has %+v, expected no history and the quota since the loss", preferences)
			}
			if devices := relaytest.Must(account.API().ListDevices(ctx)); len(devices) != 1 || strings.Contains(fmt.Sprint(devices), "former") {
				t.Errorf("the next creation has the devices %+v, expected only its new one, and no name of the former owner's", devices)
			}
			account.Home.Restart()
			account.Home.WaitUntilReady()
		}
	})
}

// One send ends before the tail returns, and the other is still pending then.
func TestLostRecreationDeletesOnlyTheFormerOwnersSends(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"same home": false, "moved": true}, func(t *testing.T, mesh *relaytest.Mesh, isMoved bool) {
		relays, users := mesh.Start(8)
		home, account, ctx := relays[1], users[1], t.Context()
		early, late := home.CreateAccount("early"), home.CreateAccount("late")
		mesh.PublishEpoch()
		var former []string
		for _, recipient := range []*relaytest.Account{early, late} {
			recipient.SetStrangerQuota(1)
			account.Deliver(recipient, "fills the quota")
			former = append(former, account.SendMessage(client.Message{To: recipient.Handle, Body: "former", AutoRetry: true}).ID)
		}
		loss := prepareLogLoss(mesh, home)
		relaytest.Must(home.RunCommand("account", "delete", account.ID, "--yes", "--force"))
		created := home.CreateAccount(account.Handle)
		mesh.PublishEpoch()
		loss.keys = home.Keys.BackUp()
		replicas := loss.acceptLoss()
		adoptNextToken(account, created)
		for _, user := range []*relaytest.Account{account, early, late} {
			user.ReissueToken()
		}
		early.AcknowledgeEvents()
		account.WaitForState(former[0], client.StateDelivered)
		kept := account.SendMessage(client.Message{To: late.Handle, Body: "since the loss", AutoRetry: true})
		if isMoved {
			account.Move(findRunningUser(mesh, users, home).Home)
		}
		loss.returnTail(replicas)
		replaceRevokedToken(account)
		for range 2 {
			late.AcknowledgeEvents()
			account.WaitForState(kept.ID, client.StateDelivered)
			for _, event := range account.ListEvents() {
				if event.To != "" && event.ID != kept.ID {
					t.Errorf("the next creation has the event %+v, expected only those of message %s", event, kept.ID)
				}
			}
			_, err := account.API().GetMessageStatus(ctx, former[1])
			relaytest.ExpectRefusal(err, client.CodeNotFound)
			account.Home.Restart()
			account.Home.WaitUntilReady()
		}
		late.ExpectBodies()
	})
}

// No record deletes the second creation, and only the operator can know whether the third has the same owner.
func TestMessagesOfAHiddenCreationWaitInTheQuarantine(t *testing.T) {
	type history struct{ isThirdLost, isLaterTailFirst, isMoved, isSameOwner, isFirstDiscarded bool }
	relaytest.RunTable(t, map[string]history{
		"two losses": {isThirdLost: true}, "two losses, same owner": {isThirdLost: true, isSameOwner: true},
		"later tail first": {isThirdLost: true, isLaterTailFirst: true}, "later tail first, same owner": {true, true, false, true, false},
		"moved": {true, false, true, true, false}, "moved, later tail first": {true, true, true, true, false},
		"moved empty": {true, false, true, true, true}, "moved empty, later tail first": {true, true, true, true, true},
		"one loss": {}, "one loss, same owner": {isSameOwner: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, h history) {
		relays, users := mesh.Start(12)
		home, account, ctx := relays[1], users[1], t.Context()
		users[0].Deliver(account, "first")
		loseRecreation := func(body string) (replicas []*relaytest.Relay) {
			loss := prepareLogLoss(mesh, home)
			created := replaceAccount(ctx, mesh, account)
			findRunningUser(mesh, users, home).Deliver(created, body)
			loss.keys = home.Keys.BackUp()
			replicas = loss.acceptLoss()
			adoptNextToken(account, created)
			return replicas
		}
		tails := [][]*relaytest.Relay{loseRecreation("second")}
		if h.isThirdLost {
			tails = append(tails, loseRecreation("third"))
		} else {
			account = replaceAccount(ctx, mesh, account)
			findRunningUser(mesh, users, home).Deliver(account, "third")
		}
		if h.isLaterTailFirst {
			slices.Reverse(tails)
		}
		if h.isMoved {
			account.ReissueToken()
			destination := findRunningUser(mesh, users, home).Home
			_, err := account.TryExport(client.Move{To: destination.GetID()})
			relaytest.ExpectErrorText(t, err, "quarantine") // which has the first creation's message
			if h.isFirstDiscarded {
				relaytest.Must(home.RunCommand("quarantine", "discard", account.Handle, "--yes"))
				account.Move(destination)
			} else { // so it moves too, and only the tails can delete it
				relaytest.Must(home.RunCommand("quarantine", "apply", account.Handle))
				account.Move(destination)
				account.ExpectBodies("first")
			}
		}
		for _, replicas := range tails {
			logLoss{home: home}.returnTail(replicas)
		}
		if h.isThirdLost {
			replaceRevokedToken(account)
		}
		account.ExpectBodies("third")
		holder := account.Home
		if h.isLaterTailFirst {
			holder = home
		}
		holder.Restart()
		holder.WaitUntilReady()
		if listed := relaytest.Must(holder.RunCommand("quarantine", "list")); !strings.Contains(listed, "1 messages of an earlier creation") {
			t.Errorf("the quarantine lists %q, expected one withheld message", listed)
		}
		expected := []string{"third"}
		if h.isSameOwner {
			expected = append(expected, "second")
			if _, err := holder.RunCommand("quarantine", "apply", account.Handle); holder == account.Home {
				relaytest.Check(err)
			} else { // a former home sends the message on, and refuses the other changes
				relaytest.ExpectErrorText(t, err, "at its home")
			}
		} else {
			relaytest.Must(holder.RunCommand("quarantine", "discard", account.Handle, "--yes"))
		}
		for range 2 {
			time.Sleep(time.Minute)
			account.ExpectBodies(expected...)
			holder.Restart()
			holder.WaitUntilReady()
		}
		if listed := relaytest.Must(holder.RunCommand("quarantine", "list")); strings.Contains(listed, "messages") {
			t.Errorf("the quarantine lists %q after the decision, expected no message", listed)
		}
	})
}

func TestUndeliveredSendOfAHiddenCreationWaitsInTheQuarantine(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"in order": false, "reversed": true}, func(t *testing.T, mesh *relaytest.Mesh, isReversed bool) {
		relays, users := mesh.Start(12)
		home, account, ctx := relays[1], users[1], t.Context()
		home.WaitForReplicas(2)
		recipient := users[slices.Index(relays, mesh.FindNonReplica(home))]
		var saved client.Saved
		loseRecreation := func() (replicas []*relaytest.Relay) {
			loss := prepareLogLoss(mesh, home)
			created := replaceAccount(ctx, mesh, account)
			if saved.ID == "" {
				recipient.Home.Kill()
				saved = created.Send(recipient, "from the hidden creation")
			}
			loss.keys = home.Keys.BackUp()
			replicas = loss.acceptLoss()
			adoptNextToken(account, created)
			return replicas
		}
		logLoss{home: home}.returnTails(loseRecreation(), loseRecreation(), isReversed)
		replaceRevokedToken(account)
		if events := account.ListEvents(client.EventFailed); len(events) > 0 {
			t.Errorf("the latest creation reads %+v, expected no notice", events)
		}
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: account.Handle, Withheld: 1})
		relaytest.Must(home.RunCommand("quarantine", "apply", account.Handle))
		if events := account.ListEvents(client.EventFailed); len(events) != 1 || events[0].ID != saved.ID {
			t.Errorf("the notices are %+v, expected one for message %s", events, saved.ID)
		}
	})
}

// The tail has only references to the content and its list of recipients, which the relay's own log may trim before the tail returns.
func TestLateMessageGetsItsSharedContentFromBeforeTheTail(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"kept": false, "trimmed": true}, func(_ *testing.T, mesh *relaytest.Mesh, isTrimmed bool) {
		relays, users := mesh.Start(8, "delivery.compaction_slack_bytes=65536")
		home, prompt, delayed := relays[1], users[1], relays[1].CreateAccount("delayed")
		mesh.PublishEpoch()
		recipients := append(listHandles(users[1:]), delayed.Handle)
		delayed.SetStrangerQuota(1)
		users[0].Deliver(delayed, "fills the quota")
		saved := users[0].SendMessage(client.Message{Recipients: recipients, Body: "shared"})
		prompt.WaitForBodies("shared")
		loss := prepareLogLoss(mesh, home)
		delayed.AcknowledgeEvents()
		users[0].WaitForState(saved.ID, client.StateDelivered)
		replicas := loss.acceptLoss()
		prompt.ReissueToken()
		delayed.ReissueToken()
		if isTrimmed {
			for range 100 {
				prompt.AcknowledgeEvents()
				prompt.Deliver(prompt, strings.Repeat("x", 16000))
				time.Sleep(time.Second)
			}
			home.Restart() // which empties its cache of the latest content
			home.WaitUntilReady()
		}
		loss.returnTail(replicas)
		delayed.ExpectBodies("fills the quota", "shared")
		if isTrimmed { // the content's entry also has this account's event, which is not part of the tail
			prompt.ExpectBodies(strings.Repeat("x", 16000))
		}
	})
}

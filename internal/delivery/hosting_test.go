package delivery_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// changeKey activates an epoch that lists a new key of the account, and returns that key.
func (u *user) changeKey() *identity.PrivateKey {
	w := u.world
	index, _ := w.epochs[len(w.epochs)-1].Snapshot.FindID(u.account.ID)
	return epochtest.Account(w.changeEpoch(epochtest.Change{Rekey: []graph.Index{index}}), index).Key
}

func (u *user) rotateKey() {
	u.account.Key = u.changeKey()
	u.home.engine.Accounts.AddAccount(u.world.now, u.account, nil)
}

// createAgain gives the account a new key and lineage on home, as after the loss of its key.
func (u *user) createAgain(home *testRelay) {
	u.account = identity.Account{ID: u.account.ID, Key: u.changeKey(), Lineage: identity.Lineage(u.world.random.Uint32() | 1)}
	u.home, u.cursor = home, ""
	if home.engine.Accounts.IsRetired(u.account.ID) {
		u.deleteAccount()
	}
	home.engine.Accounts.AddAccount(u.world.now, u.account, []message.TokenHash{u.session.Token})
}

func (u *user) deleteAccount() {
	w := u.world
	w.check(w.await(func(done func(error)) { u.home.engine.Moves.DeleteAccount(w.now, u.account.ID, done) }))
}

// accountSteps are the changes that an account must survive in any order.
var accountSteps = []func(u *user){
	func(u *user) { u.moveTo(u.world.relays[u.world.random.IntN(3)]) },
	(*user).rotateKey,
	func(u *user) {
		u.deleteAccount()
		u.createAgain(u.world.relays[u.world.random.IntN(3)])
	},
	func(u *user) {
		w, oldHome := u.world, u.home
		u.moveTo(w.relays[(oldHome.index+1)%3])
		w.check(w.await(func(done func(error)) { oldHome.engine.Moves.DiscardExport(w.now, u.account.ID, done) }))
	},
	func(u *user) { u.world.relays[u.world.random.IntN(3)].restart() },
}

func TestAccountSurvivesNewKeysMovesAndDeletionInAnyOrder(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 3, 3, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 << (seed % 2 * 20) })
			changed, peer := w.users[0], w.users[1]
			w.captureRequests = true
			for step := range 25 {
				accountSteps[w.random.IntN(len(accountSteps))](changed)
				for _, replayed := range w.requests {
					w.deliverRequest(replayed)
				}
				outgoing, incoming := changed.sendNumbered(peer, fmt.Sprint("out", step), 3), peer.sendNumbered(changed, fmt.Sprint("in", step), 3)
				w.runFor(3 * time.Second)
				peer.expectBodies(outgoing...)
				changed.expectBodies(incoming...)
				changed.acknowledge()
			}
		})
	}
}

func TestFormerHomeCannotDisturbTheNewLineage(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.deliverEach(recipient, "old")
	w.dropRequest = func(request forward.Request) bool { return request.Epoch.Number == 1 }
	sender.send(recipient, "late")
	former := *sender
	sender.createAgain(w.relays[2])
	sender.deliverEach(recipient, "new")
	w.dropRequest = nil
	w.runFor(time.Minute)
	sender.deliverEach(recipient, "newer")
	recipient.expectBodies("old", "new", "newer")
	former.expectEvents("sent old", "delivered", "sent late", "failed forgotten unknown")
}

func TestNewHomeNeitherDeniesNorRepeatsWhatTheFormerOneReceived(t *testing.T) {
	for name, newHome := range map[string]int{"the sender's relay": 0, "another relay": 2} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			w.dropReplies = true
			saved := sender.send(recipient, "a")
			w.runFor(time.Second)
			recipient.expectBodies("a")
			recipient.createAgain(w.relays[newHome])
			w.dropReplies = false
			w.runFor(6 * time.Minute)
			sender.deliverEach(recipient, "b", "c")
			sender.retry(saved.ID)
			w.runFor(2 * time.Second)
			sender.expectEvents("sent a", "failed key_unusable unknown", "settled forgotten unknown", "sent b", "delivered", "sent c", "delivered", "failed forgotten unknown")
			recipient.expectBodies("b", "c")
		})
	}
}

func TestAutomaticRetryUnderANewKeyIsNeverSettledAsNo(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	saved := sender.sendWithLostReceipts(recipient, "a")
	w.runFor(defaultTimeout)
	recipient.expectBodies("a")
	w.check(w.await(func(done func(error)) { sender.home.engine.Cancel(w.now, sender.session, saved.ID, done) }))
	sender.readNewEvents()
	recipient.createAgain(w.relays[2])
	w.dropReplies = false
	w.runFor(time.Minute)
	sender.expectEvents("settled forgotten unknown")
}

func TestCreatedAccountKnowsTheOutcomeOfEveryMessageForItsOwnKey(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.createAgain(w.relays[2])
	recipient.home.isCutOff = true
	saved := sender.send(recipient, "a")
	w.runFor(defaultTimeout)
	recipient.rotateKey()
	recipient.home.isCutOff = false
	w.runFor(time.Minute)
	sender.retry(saved.ID)
	w.runFor(2 * time.Second)
	sender.expectEvents("sent a", "failed no_route unknown", "settled no", "delivered")
}

// restartWithBackup restarts the relay with a keys directory that lists only listed.
func (r *testRelay) restartWithBackup(tokens []message.TokenHash, listed ...identity.Account) (outdated []identity.AccountID) {
	users := r.world.users
	r.crash()
	r.world.users = nil
	r.startAsStandby()
	r.world.users = users
	for _, account := range listed {
		r.engine.Accounts.AddAccount(r.world.now, account, tokens)
	}
	r.world.check(r.engine.Promote(r.world.now))
	return r.engine.Accounts.TakeOutdatedAccounts()
}

func TestLogRestoresWhatAnOldKeysDirectoryLacks(t *testing.T) {
	for name, change := range map[string]func(u *user){
		"import": func(u *user) { u.moveTo(u.world.relays[2]) }, "rotation": accountSteps[1], "creation": accountSteps[2],
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, 2, nil)
			changed, peer := w.users[0], w.users[1]
			backup := []identity.Account{changed.account}
			if change(changed); changed.home != w.relays[0] {
				backup = nil
			}
			peer.deliverEach(changed, "unread")
			outdated := changed.home.restartWithBackup([]message.TokenHash{changed.session.Token}, backup...)
			hosting := changed.home.engine.Accounts.GetHosting(changed.account.ID)
			expectEqual(t, "outdated accounts", fmt.Sprint(outdated), fmt.Sprint([]identity.AccountID{changed.account.ID}))
			expectEqual(t, "latest key", hosting.Keys[len(hosting.Keys)-1].Public(), changed.account.Key.Public())
			changed.expectBodies("unread")
			changed.deliverEach(peer, "reply")
			peer.expectBodies("reply")
		})
	}
}

func TestOldKeysDirectoryRevivesNoDeletedAccountOrToken(t *testing.T) {
	w := newWorld(t, 1, 3, 2, nil)
	deleted, home := w.users[0], w.relays[0]
	backup, oldSession := deleted.account, deleted.session
	deleted.deleteAccount()
	for range 2 {
		outdated := home.restartWithBackup([]message.TokenHash{oldSession.Token}, backup)
		_, err := home.engine.Authenticate(deleted.handle, oldSession.Token)
		expectCode(t, err, message.CodeUnauthorized)
		expectEqual(t, "outdated accounts", len(outdated), 1)
		for _, key := range home.engine.Accounts.GetHosting(backup.ID).Keys {
			expectEqual(t, "presence of the deleted key", key.Public() == backup.Key.Public(), false)
		}
		deleted.deleteAccount()
		deleted.session.Token = message.HashToken("new")
		deleted.createAgain(home)
		deleted.deliverEach(w.users[1], fmt.Sprint(w.now))
	}
}

func TestAccountWithoutKeysIsReportedAndAnImportRestoresIt(t *testing.T) {
	w, moved, peer := newPair(t, nil)
	moveCounter, pieces := moved.exportPieces()
	newHome := w.relays[2]
	w.check(newHome.engine.Moves.BeginImport(w.now, moved.account.ID, message.Export{MoveCounter: moveCounter}))
	for _, piece := range pieces {
		newHome.engine.Moves.ImportPiece(w.now, moved.account.ID, piece, w.check)
	}
	w.check(w.await(func(done func(error)) { newHome.engine.Moves.FinishImport(w.now, moved.account.ID, done) }))
	newHome.restartWithBackup(nil)
	expectEqual(t, "accounts without keys", len(newHome.engine.Accounts.ListKeylessAccounts()), 1)
	expectEqual(t, "ErrKeysMissing", errors.Is(moved.importPieces(newHome, moveCounter, pieces), message.ErrKeysMissing), true)
	moved.home, moved.account.MoveCounter = newHome, moveCounter
	newHome.engine.Accounts.AddAccount(w.now, moved.account, nil)
	peer.deliverEach(moved, "a")
	moved.expectBodies("a")
	expectEqual(t, "accounts without keys", len(newHome.engine.Accounts.ListKeylessAccounts()), 0)
}

func TestDeletionFreesEverythingAndEndsSessions(t *testing.T) {
	w, deleted, peer := newPair(t, nil)
	peer.deliverEach(deleted, "unread")
	peer.home.isCutOff = true
	deleted.sendNumbered(peer, "pending", 3)
	deleted.deleteAccount()
	for range 2 {
		w.runFor(time.Minute)
		status := deleted.home.engine.Status()
		expectEqual(t, "accounts, events and pending messages", [3]int{status.Accounts, status.MailboxEvents, status.PendingMessages}, [3]int{1, 0, 0})
		expectEqual(t, "stored bytes", deleted.home.engine.GetStoredBytes(deleted.account.ID), 0)
		expectCode(t, deleted.send(peer, "a").err, message.CodeUnauthorized)
		deleted.home.restart()
	}
}

func TestOutdatedEpochRefusesAnUnlistedAccountOnlyTemporarily(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	unlisted := &user{handle: "newcomer"}
	recipient.changeKey() // to one that its home does not hold
	for isOutdated, expected := range map[bool][3]message.Code{
		false: {message.CodeUnknownRecipient, message.CodeForbidden, message.CodeForbidden},
		true:  {message.CodeNotReady, message.CodeNotReady, message.CodeNotReady},
	} {
		w.relays[0].isOutdated, w.relays[1].isOutdated = isOutdated, isOutdated
		_, err := sender.home.engine.Authenticate(unlisted.handle, sender.session.Token)
		expectEqual(t, "codes", [3]message.Code{getCode(sender.send(unlisted, "a").err), getCode(recipient.send(sender, "b").err), getCode(err)}, expected)
	}
}

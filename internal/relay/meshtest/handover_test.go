package meshtest

// Invariant: a home that loses to a forced redirect names the present home, and hands over all that it has confirmed without
// undoing anything later.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startWithMovedAccount returns user0, which prepare has used on relay 0 before its move to relay 1, and user6, whose relay is stopped.
func startWithMovedAccount(mesh *relaytest.Mesh, prepare func(account *relaytest.Account), limits ...string) (users []*relaytest.Account, account, absent *relaytest.Account) {
	relays, users := mesh.Start(7, limits...)
	relays[6].Stop()
	prepare(users[0])
	users[0].Import(relays[1], users[0].Export(relays[1]))
	return users, users[0], users[6]
}

// redirectFromKilledHome kills relay 1, and redirects account to relay 2. The result starts relay 1, and waits until it is superseded.
func redirectFromKilledHome(mesh *relaytest.Mesh, account *relaytest.Account) (restoreHome func()) {
	first := account.At(mesh.Relays[1])
	first.Home.Kill()
	account.ForceRedirect(mesh.Relays[0], mesh.Relays[2])
	return func() {
		first.Home.Restart()
		waitUntilSuperseded(first, account.Home)
	}
}

func waitUntilSuperseded(stale *relaytest.Account, home *relaytest.Relay) {
	relaytest.Poll(time.Minute, func() bool {
		return relaytest.GetRefusal(relaytest.GetError(stale.ReadEvents(""))).Code == client.CodeForbidden
	})
	expectMovedTo(stale, home)
}

func waitForHandover(former *relaytest.Relay) {
	relaytest.WaitWithin(time.Minute, "the former home has handed over everything", func() bool { return former.GetStatus().ResidualAccounts == 0 })
}

func saveForAbsentUser(sender *relaytest.Account, key, body string) client.Saved {
	return sender.Save(client.Message{To: "user6", Body: body, IdempotencyKey: key, AutoRetry: true})
}

func TestSupersededHomeHandsOverAPendingSend(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		users, account, absent := startWithMovedAccount(mesh, func(*relaytest.Account) {}, relaytest.MediumMessageTimeout)
		deadline := account.Save(client.Message{To: absent.Handle, Body: "pending", IdempotencyKey: "key"}).Deadline
		restoreHome := redirectFromKilledHome(mesh, account)
		users[4].Deliver(account, "probe")
		restoreHome()
		absent.Home.Restart()
		relaytest.WaitWithin(time.Until(deadline)+time.Minute, "the send arrives or has a notice", func() bool { return len(absent.ListBodies()) > 0 || relaytest.HasNotice(account) })
	})
}

func TestSupersededHomeHandsOverLaterStatesOfKnownMessages(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		var cancelledID, retriedID string
		_, account, absent := startWithMovedAccount(mesh, func(account *relaytest.Account) {
			cancelledID, retriedID = saveForAbsentUser(account, "1", "cancelled").ID, saveForAbsentUser(account, "2", "retried").ID
		})
		account.CancelMessage(cancelledID)
		account.CancelMessage(retriedID)
		retry, conflictingID := account.RetryMessage(retriedID), saveForAbsentUser(account, "3", "at the first home").ID
		restoreHome := redirectFromKilledHome(mesh, account)
		saveForAbsentUser(account, "3", "at the second home")
		restoreHome()
		waitForHandover(mesh.Relays[1])
		account.Home.Stop()
		relaytest.StartRelays(absent.Home, account.Home)
		absent.WaitForBodies("retried", "at the second home")
		if cancelled, retried, outcomes := account.GetMessageStatus(cancelledID), account.GetMessageStatus(retriedID), account.ListOutcomes(conflictingID); cancelled.Reason != "cancelled" ||
			!retried.Deadline.Equal(retry.Deadline) || !slices.ContainsFunc(outcomes, relaytest.IsFailure) {
			t.Errorf("the messages have %+v, %+v and %v, expected a cancellation, the deadline %v and a notice", cancelled, retried, outcomes, retry.Deadline)
		}
	})
}

func TestLateCancellationDoesNotEndALaterRetry(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		var id string
		_, account, absent := startWithMovedAccount(mesh, func(account *relaytest.Account) { id = saveForAbsentUser(account, "", "retried").ID })
		account.CancelMessage(id)
		restoreHome := redirectFromKilledHome(mesh, account)
		account.RetryMessage(id)
		restoreHome()
		time.Sleep(20 * time.Second)
		absent.Home.Start()
		absent.WaitForBodies("retried")
	})
}

func TestSupersededHomeHandsOverBlocksAndUndoesNoUnblocking(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		setBlocked := func(account *relaytest.Account, handle string, isBlocked bool) {
			relaytest.Check(account.API().SetBlocked(t.Context(), handle, isBlocked))
		}
		_, account, _ := startWithMovedAccount(mesh, func(account *relaytest.Account) { setBlocked(account, "user5", true) })
		expectBlockList := func(expected ...string) {
			time.Sleep(10 * time.Second)
			waitForHandover(mesh.Relays[1])
			if blocked := relaytest.Must(account.API().ListBlocked(t.Context())); !slices.Equal(blocked, expected) {
				relaytest.Failf("the account blocks %q, expected %q", blocked, expected)
			}
		}
		setBlocked(account, "user4", true)
		restoreHome := redirectFromKilledHome(mesh, account)
		setBlocked(account, "user5", false)
		restoreHome()
		expectBlockList("user4")
		setBlocked(account, "user4", false)
		relaytest.Must(mesh.Relays[1].RunCommand("account", "discard", account.ID))
		expectBlockList()
	})
}

func TestSupersededHomeHandsOverARevocation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		var device *relaytest.Account
		users, account, _ := startWithMovedAccount(mesh, func(account *relaytest.Account) { device = account.AddToken() })
		first, second := mesh.Relays[1], mesh.Relays[2]
		device.At(first).Revoke()
		users[4].Deliver(account, "after the revocation")
		first.Kill()
		relaytest.Check(second.TryImport(relaytest.RetryValue(func() ([]byte, error) {
			return device.TryExport(client.Move{To: second.GetID(), Redirect: true, Force: true})
		})))
		first.Restart()
		waitUntilSuperseded(account, second)
		relaytest.Must(first.RunCommand("account", "discard", account.ID))
		account.At(second).WithToken(relaytest.Must(second.Admin.CreateToken(t.Context(), account.ID)).Token).WaitForBodies("after the revocation")
		waitForHandover(first)
		device.At(second).ExpectReadRefusal(client.CodeUnauthorized)
		if listed := relaytest.Must(second.RunCommand("account", "token", "list", account.ID)); strings.Contains(listed, relaytest.GetTokenID(device.Token)) {
			t.Errorf("the tokens are %q, expected the revoked one to be gone, so that it is not reissued", listed)
		}
	})
}

func TestSupersededHomeHandsOverTheMessagesOfItsImport(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7)
		first, account := relays[1], users[1]
		loss := prepareLogLoss(mesh, first)
		replicas := first.ListReplicas()
		others := mesh.ListRunningRelays(append(replicas, first)...)
		sender, second, third := users[others[0].Index], others[1], others[2]
		sender.Deliver(account, "first")
		account.Move(second)
		sender.Deliver(account, "second")
		stale := account.At(second)
		first.Kill()
		for _, relay := range mesh.ListRunningRelays() { // a peer that remembers the second home's claim could supersede the first
			relay.Stop()
		}
		for _, relay := range slices.Delete(others, 1, 2) {
			relay.Start()
		}
		loss.restoreWithout()
		account.Home = first
		account.ReissueToken()
		account.Move(third)
		second.Start()
		waitUntilSuperseded(stale, third)
		relaytest.Retry(func() error { return relaytest.GetError(second.RunCommand("account", "discard", account.ID)) })
		loss.returnTail(replicas)
		account.ExpectBodies("first", "second")
	})
}

func TestForcedRedirectSupersedesAHomeThatHasRaisedItsMoveCounter(t *testing.T) {
	relaytest.RunTable(t, map[string]int{"cancellation": 0, "third relay": 2}, func(_ *testing.T, mesh *relaytest.Mesh, homeIndex int) {
		relays, users := mesh.Start(5)
		account, first := users[0], relays[1]
		for range 2 { // the second move raises the counter as a rebalance does
			account.Import(first, account.Export(first))
		}
		stale := account.At(first)
		first.Stop()
		account.ForceRedirect(relays[0], relays[homeIndex])
		first.Restart()
		waitUntilSuperseded(stale, account.Home)
		users[1].Deliver(account, "from a neighbour")
		account.ExpectBodies("from a neighbour")
	})
}

func TestSupersededHomeNamesTheRelayOfALaterHomeAndNotItsShard(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, account, _ := startWithMovedAccount(mesh, func(*relaytest.Account) {
			mesh.Relays[2].CreateAccount("spare")
			mesh.Relays[2].AddShards(2)
		})
		restoreHome := redirectFromKilledHome(mesh, account)
		expectShardSizes(account.Home, 2, 1)
		restoreHome()
	})
}

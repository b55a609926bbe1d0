package meshtest

// Invariant: an import that fails, is repeated or is cancelled loses nothing, and blocks no later command.

import (
	"os"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func failImport(destination *relaytest.Relay, truncated []byte) {
	if destination.TryImport(truncated) == nil {
		relaytest.Failf("%s has imported a truncated export", destination)
	}
}

func countStoredBytes(relay *relaytest.Relay) (byteCount int64) {
	for _, listed := range relay.ListAccounts() {
		byteCount += listed.StoredBytes
	}
	return byteCount
}

func TestCreationAfterAFailedImportServesTheAccount(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		export := users[4].Export(relays[1])
		relays[4].Stop()
		failImport(relays[1], export[:len(export)-20])
		created := relaytest.RecreateAccount(mesh, users[4], relays[1])
		created.DeliverAtOnce(users[0], "before the restart")
		relays[1].Restart()
		created.DeliverAtOnce(users[0], "after the restart")
	})
}

func TestDeletionAfterAFailedReturnLeavesTheExportUsable(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account, formerHome := users[1], relays[1]
		users[0].Deliver(account, "unread")
		account.Import(relays[2], account.Export(relays[2]))
		export := account.Export(formerHome)
		failImport(formerHome, export[:len(export)-20])
		_, _ = formerHome.RunCommand("account", "delete", account.Handle, "--yes") // it may be refused
		if formerHome.TryImport(export) == nil {
			account.Home = formerHome
		} else {
			cancelMove(account)
		}
		account.ExpectBodies("unread")
	})
}

func TestTruncatedCancellationKeepsTheMailbox(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account := users[3]
		relaytest.FillMailbox(users[0], account, 100)
		account.Export(relays[1])
		cancellation := relaytest.Must(account.TryExport(client.Move{To: account.Home.GetID(), Redirect: true}))
		failImport(account.Home, cancellation[:len(cancellation)/2])
		cancelMove(account)
		relaytest.ExpectCopyCount(account, relaytest.LargeBody, 100)
	})
}

func TestFailedReturnLeavesNoDataThatBlocksARetirement(t *testing.T) {
	type variant struct{ isKilled, losesDataBefore, losesDataAfter bool }
	relaytest.RunTable(t, map[string]variant{
		"truncated file": {}, "kill": {isKilled: true}, "data loss, kill": {true, true, false}, "kill, data loss": {true, false, true},
	}, func(t *testing.T, mesh *relaytest.Mesh, current variant) {
		relays, users := mesh.Start(7)
		account, formerHome, home := users[1], relays[1], relays[2]
		if current.losesDataBefore {
			loss := prepareLogLoss(mesh, formerHome)
			formerHome.Restart()
			relaytest.StartRelays(loss.acceptLoss()...)
			account.ReissueToken()
		}
		account.Import(home, account.Export(home))
		relaytest.FillMailbox(users[0], account, 200)
		export := account.Export(formerHome)
		if current.isKilled {
			formerHome.SetRoundTrip(400 * time.Millisecond)
			go func() { _ = formerHome.TryImport(export) }() // the kill ends it
			relaytest.WaitUntil("the import has begun", func() bool { return countStoredBytes(formerHome) > 1<<20 })
			formerHome.Kill()
			formerHome.SetRoundTrip(0)
		} else {
			failImport(formerHome, export[:2<<20])
		}
		loss := logLoss{mesh, formerHome, formerHome.Keys.BackUp(), formerHome.Data.BackUp()}
		if formerHome.Restart(); current.losesDataAfter {
			relaytest.StartRelays(loss.acceptLoss()...)
		}
		hasLostData := current.losesDataBefore || current.losesDataAfter // the former home then cannot cancel the import
		account.Import(home, relaytest.Must(account.TryExport(client.Move{To: home.GetID(), Redirect: true, Force: hasLostData})))
		storedBytes := countStoredBytes(formerHome)
		relaytest.Must(runRetirement(mesh, formerHome, relays[3].GetID(), "30s"))
		if current.losesDataAfter { // the lost records may have finished the import, so its data stays until another home has answered
			storedBytes = countStoredBytes(formerHome)
		}
		if storedBytes != 0 {
			t.Errorf("the former home stores %d bytes, expected none", storedBytes)
		}
	})
}

func TestFinishedImportIsRefusedByEveryShard(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, residents := startBeforeRebalance(mesh)
		home, destination := residents[0].Home, users[1].Home
		staying, moved := rebalanceEvenly(residents)
		account := moved[0]
		account.Import(destination, account.Export(destination))
		export := account.Export(home)
		account.Import(home, export)
		relaytest.Must(destination.RunCommand("account", "discard", account.ID))
		revoked := account.At(home)
		account.Token = relaytest.Must(home.Admin.CreateUnrestrictedToken(t.Context(), account.ID)).Token
		revoked.Revoke()
		account.Move(destination)
		if home.TryImport(export) == nil || relaytest.GetError(revoked.ReadEvents("")) == nil {
			t.Error("the former home has imported the export again, or serves its revoked token")
		}
		staying[0].Deliver(account, "after the move")
		account.ExpectBodies("after the move")
	})
}

func TestImportOfAnEarlierLineageDoesNotPreventACancellation(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		users[3].Move(relays[1])
		users[3].Delete()
		exportAndCancel(relaytest.RecreateAccount(mesh, users[3], relays[2]), relays[1])
	})
}

func TestReturningExportIsNotTakenForACancellation(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		account, first, second := users[1], relays[1], relays[2]
		device := account.AddToken()
		account.Import(second, account.Export(second))
		users[0].Deliver(account, "confirmed")
		device.At(second).Revoke()
		second.Stop()
		relaytest.Retry(func() error {
			return relaytest.GetError(account.At(first).TryExport(client.Move{To: first.GetID(), Redirect: true, Force: true}))
		})
		second.Restart()
		if export := account.Export(first); first.TryImport(export) != nil {
			relaytest.Must(first.RunCommand("account", "discard", account.ID, "--force"))
			relaytest.Check(first.TryImport(export))
		}
		account.At(first).ExpectBodies("confirmed")
		device.ExpectReadRefusal(client.CodeUnauthorized)
	})
}

func TestOwnerRepeatsTheExportOfAKeyThatIsNotListedYet(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		users[1].Delete()
		account := relays[1].CreateAccount("user1")
		leaveAsOwner(t, account, relays[2])
		leaveAsOwner(t, account, relays[2])
	})
}

func TestFormerHomeNamesTheDestinationAfterAFailedReturn(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account, formerHome := users[1], relays[1]
		account.Move(relays[2])
		expected := account.At(formerHome).ExpectReadRefusal(client.CodeForbidden).MovedTo
		export := account.Export(formerHome)
		failImport(formerHome, export[:len(export)-20])
		failImport(formerHome, export[:len(export)-20])
		cancelMove(account)
		for range 2 {
			if actual := account.At(formerHome).ExpectReadRefusal(client.CodeForbidden).MovedTo; actual != expected {
				t.Errorf("moved_to is %q, expected %q", actual, expected)
			}
			formerHome.Restart()
		}
	})
}

func TestImportSaysWhetherTheTokensAreVoid(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"forced redirect": true, "plain move": false}, func(t *testing.T, mesh *relaytest.Mesh, isForced bool) {
		relays, users := mesh.Start(4)
		if isForced {
			users[1].Export(relays[3])
		}
		path, export := mesh.GetPath("account.export"), relaytest.Must(users[1].TryExport(client.Move{To: relays[2].GetID(), Redirect: isForced, Force: isForced}))
		relaytest.Check(os.WriteFile(path, export, 0o600))
		output := relaytest.Must(relays[2].RunCommand("account", "import", path))
		if strings.Contains(output, "token reissue") != isForced || strings.Contains(output, "remain valid") == isForced {
			t.Errorf("the output is %q, expected void tokens to be %t", output, isForced)
		}
	})
}

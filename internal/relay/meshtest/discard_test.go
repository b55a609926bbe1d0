package meshtest

// Invariant: without --force, "account discard" and "retire" delete no account unless another home has imported this copy.

import (
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func expectListed(home *relaytest.Relay, handle string) {
	if accounts := home.ListAccounts(); accounts[handle].ID == "" {
		relaytest.Failf("%s has the accounts %v, expected it to keep %s", home, slices.Sorted(maps.Keys(accounts)), handle)
	}
}

// expectRetirementToWait retires home to destination, which imports nothing.
func expectRetirementToWait(mesh *relaytest.Mesh, home, destination *relaytest.Relay, handle string) {
	listed := home.ListAccounts()
	output, err := home.RunCommand("retire", "--to", destination.GetID(), "--out", mesh.GetPath("exports"), "--timeout", "20s")
	if exports, _ := os.ReadDir(mesh.GetPath("exports")); err == nil || len(exports) != len(listed) {
		relaytest.Failf("retire wrote %d exports and ended with %q and the error %v, expected it to write %d and time out", len(exports), output, err, len(listed))
	}
	expectListed(home, handle)
}

// exportBesideOutdatedHome exports user1, which has the message "confirmed", from relay 1 to relay 3. Relay 2 still serves an
// earlier export of it, which relay 1 has cancelled by force.
func exportBesideOutdatedHome(mesh *relaytest.Mesh) *relaytest.Account {
	relays, users := mesh.Start(6)
	home, outdatedHome, account := relays[1], relays[2], users[1]
	account.Import(outdatedHome, account.Export(outdatedHome))
	outdatedHome.Stop()
	account.ForceRedirect(home, home)
	users[0].Deliver(account, "confirmed")
	account.Export(relays[3])
	for _, peer := range mesh.ListRunningRelays(home) { // so that none remembers the later claim
		peer.Restart()
	}
	outdatedHome.Restart()
	time.Sleep(5 * time.Second)
	return account
}

func TestRetirementDoesNotTrustAnOutdatedHome(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		account := exportBesideOutdatedHome(mesh)
		expectRetirementToWait(mesh, account.Home, mesh.Relays[3], account.Handle)
	})
}

func TestRetirementDoesNotTrustARecreatedAccount(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, former, _ := startWithTwoLineages(mesh)
		expectRetirementToWait(mesh, former.Home, mesh.Relays[3], former.Handle)
	})
}

func TestRetirementDoesNotTrustTheHomeOfAnEarlierKey(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		retiring := mesh.AddRelay()
		retiring.Restart()
		retiring.CreateAccount("user1") // no epoch lists this key yet
		expectRetirementToWait(mesh, retiring, relays[3], "user1")
	})
}

func TestRetirementDoesNotTrustAHomeWithoutTheRotatedKey(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		account, home := users[1], relays[2]
		account.Import(home, account.Export(home))
		home.Stop()
		account.ForceRedirect(relays[1], relays[1])
		home.Restart()
		relaytest.WaitForForeignClaim(home)
		account.At(home).RotateKey()
		expectRetirementToWait(mesh, home, relays[3], account.Handle)
	})
}

func TestDiscardThatWaitsBehindAnExportIsRefused(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home, account := relays[2], users[2]
		relaytest.FillMailbox(users[0], account, 100)
		home.CreateAccount("other")
		peers := mesh.ListRunningRelays(home)
		for _, peer := range peers {
			peer.Pause()
		}
		var commands sync.WaitGroup
		for _, arguments := range [][]string{
			{"account", "delete", "other", "--yes"}, // waits for a replica, and makes the others wait
			{"account", "export", account.Handle, "--to", relays[1].GetID(), "--out", mesh.GetPath("export")},
			{"account", "discard", account.Handle},
		} {
			commands.Go(func() { _, _ = home.RunCommand(arguments...) })
			time.Sleep(1500 * time.Millisecond)
		}
		for _, peer := range peers {
			peer.Resume()
		}
		commands.Wait()
		expectListed(home, account.Handle)
	})
}

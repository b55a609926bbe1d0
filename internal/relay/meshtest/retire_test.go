package meshtest

// Invariant: "retire" can be repeated, and calls a relay safe to delete only once it has no last copy. Correcting a mistyped
// destination redirects only the exports of that run, never an account that has left.

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const mistypedRelayID = "0123456789abcdef"

// startRetirement writes the exports to an empty directory.
func startRetirement(mesh *relaytest.Mesh, home *relaytest.Relay, destinationID, timeout string, flags ...string) *relaytest.Command {
	directory := mesh.GetPath("exports")
	relaytest.Check(os.RemoveAll(directory))
	return home.StartCommand(append([]string{"retire", "--to", destinationID, "--out", directory, "--timeout", timeout, "--abandon-logs"}, flags...)...)
}

func listExports(mesh *relaytest.Mesh) (paths []string) {
	return relaytest.Must(filepath.Glob(mesh.GetPath("exports/*.export")))
}

func runRetirement(mesh *relaytest.Mesh, home *relaytest.Relay, destinationID, timeout string, flags ...string) (exportPaths []string, err error) {
	_, err = startRetirement(mesh, home, destinationID, timeout, flags...).Wait()
	return listExports(mesh), err
}

// leaveAsOwner exports the account with its own token.
func leaveAsOwner(t *testing.T, account *relaytest.Account, destination *relaytest.Relay) []byte {
	var export bytes.Buffer
	relaytest.Check(account.API().Export(t.Context(), client.Move{To: destination.GetID()}, &export))
	return export.Bytes()
}

func TestForcedRetirementRefusesToChooseAmongUnconfirmedDestinations(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		oldHome, newHome, successor := relays[1], relays[2], relays[3]
		owner, staying := users[1], relaytest.AddResidents(mesh, oldHome, 1)[0]
		export := leaveAsOwner(t, owner, newHome)
		oldHome.Stop()
		relaytest.Retry(func() error { return newHome.TryImport(export) })
		newHome.Stop()
		oldHome.Restart()
		if paths, err := runRetirement(mesh, oldHome, mistypedRelayID, "1s"); len(paths) == 0 {
			t.Fatalf("the mistyped run exported nothing: %v", err)
		}
		paths, err := runRetirement(mesh, oldHome, successor.GetID(), "1s", "--redirect", "--force")
		if text := fmt.Sprint(err); len(paths) > 0 || !strings.Contains(text, newHome.GetID()[:16]) || !strings.Contains(text, mistypedRelayID) {
			t.Fatalf("the forced run wrote %q and ended with %v, expected only an error that names both destinations", paths, err)
		}

		staying.ForceRedirect(oldHome, successor)
		newHome.Restart()
		relaytest.Must(runRetirement(mesh, oldHome, successor.GetID(), "150s"))
		owner.At(newHome).ExpectBodies()
	})
}

func TestForcedRetirementSkipsAnAccountWhoseImportIsConfirmed(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		oldHome, newHome, successor := relays[1], relays[2], relays[3]
		owner, staying := users[1], relaytest.AddResidents(mesh, oldHome, 1)[0]
		users[0].Deliver(owner, "before")
		owner.Import(newHome, leaveAsOwner(t, owner, newHome))
		relaytest.WaitUntil("the old home has recorded the import", func() bool { return oldHome.ListAccounts()[owner.Handle].ImportConfirmed })
		users[0].Deliver(owner, "at the new home")
		newHome.Stop()
		_, _ = runRetirement(mesh, oldHome, mistypedRelayID, "1s") // it times out
		corrected := startRetirement(mesh, oldHome, successor.GetID(), "150s", "--redirect", "--force")
		importExports(mesh, corrected, successor)
		if hosted := successor.ListAccounts(); hosted[owner.Handle].ID != "" || hosted[staying.Handle].ID == "" {
			t.Fatalf("the successor hosts %v, expected %s and not %s", slices.Sorted(maps.Keys(hosted)), staying.Handle, owner.Handle)
		}
		newHome.Restart()
		relaytest.Must(corrected.Wait())
		owner.ExpectBodies("before", "at the new home")
	})
}

func TestForcedRetirementRevivesNoTokenOfAnUnconfirmedExport(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		owner, oldHome, newHome, successor := users[1], relays[1], relays[2], relays[3]
		export := leaveAsOwner(t, owner, newHome)
		oldHome.Stop()
		relaytest.Retry(func() error { return newHome.TryImport(export) })
		owner.At(newHome).Revoke()
		newHome.Stop()
		oldHome.Restart()
		_, _ = runRetirement(mesh, oldHome, mistypedRelayID, "1s") // both time out or are refused
		paths, _ := runRetirement(mesh, oldHome, successor.GetID(), "1s", "--redirect", "--force")
		for _, path := range paths {
			relaytest.Must(successor.RunCommand("account", "import", path))
		}
		if relaytest.Poll(15*time.Second, func() bool { return relaytest.GetError(owner.At(successor).ReadEvents("")) == nil }) {
			t.Error("the successor serves the revoked token")
		}
	})
}

// importExports waits until retirement has written its exports, and imports them.
func importExports(mesh *relaytest.Mesh, retirement *relaytest.Command, destination *relaytest.Relay) {
	relaytest.WaitUntil("the exports are written", func() bool { return strings.Contains(retirement.ReadDiagnostics(), "Waiting") })
	for _, path := range listExports(mesh) {
		relaytest.Must(destination.RunCommand("account", "import", path))
	}
}

func TestRetirementThatIsInterruptedInADiscardCanBeRepeated(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home, destination := relays[1], relays[2]
		users[0].Deliver(users[1], "unread")
		home.SetRoundTrip(400 * time.Millisecond)
		retirement := startRetirement(mesh, home, destination.GetID(), "30s")
		importExports(mesh, retirement, destination)
		for countStoredBytes(home) > 0 && !retirement.HasExited() {
			time.Sleep(10 * time.Millisecond)
		}
		if retirement.Interrupt(); relaytest.GetError(retirement.Wait()) == nil {
			t.Fatal("the command ended before its interruption")
		}
		time.Sleep(3 * time.Second)
		relaytest.Must(runRetirement(mesh, home, destination.GetID(), "30s"))
		if listed := home.ListAccounts(); len(listed) > 0 {
			t.Errorf("the relay lists %v, expected no account", listed)
		}
	})
}

func TestRetirementAfterARestoreMovesRebalancedAccounts(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home, destination := relays[3], relays[1]
		home.SetLimits("process.accounts_per_shard=3", "process.max_shards=2")
		home.Restart()
		residents := append(relaytest.AddResidents(mesh, home, 2), users[3])
		keys := home.Keys.BackUp()
		residents = append(residents, home.CreateAccount("fourth"))
		home.WaitForShards(2)
		mesh.PublishEpoch()
		rebalanceEvenly(residents)
		for _, resident := range residents {
			users[0].Deliver(resident, "confirmed")
		}
		if paths, err := runRetirement(mesh, home, destination.GetID(), "3s"); len(paths) != len(residents) {
			t.Fatalf("the first run wrote %q and ended with %v, expected an export of each account", paths, err)
		}
		restoreKeys(home, keys)
		home.WaitForShards(2)
		time.Sleep(5 * time.Second)
		importExports(mesh, startRetirement(mesh, home, destination.GetID(), "60s"), destination)
		for _, resident := range residents {
			resident.At(destination).ExpectBodies("confirmed")
		}
	})
}

func TestRetirementOmitsNoAccountWithADamagedEntry(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home, path := relays[1], filepath.Join(relays[1].Keys.Path, "accounts.db")
		users[0].Deliver(users[1], "unread")
		content := relaytest.Must(os.ReadFile(path))
		content[len(content)-1] ^= 1
		relaytest.Check(os.WriteFile(path, content, 0o600))
		if relaytest.GetError(runRetirement(mesh, home, relays[2].GetID(), "2s")) == nil {
			t.Error("the retirement has succeeded without an import")
		}
		home.Restart()
		expectListed(home, "user1")
		users[1].ExpectBodies("unread")
	})
}

func TestRetirementKeepsTheOnlyCopyOfAnAbsentRelaysLog(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5, "replica.discovery_timeout=5s")
		owner, account := relays[1], users[1]
		primary := owner.ListReplicas()[0]
		primary.DeleteOtherAccounts()
		time.Sleep(6 * time.Second)
		account.Deliver(account, "confirmed")
		owner.Kill()
		owner.Data.Wipe()
		time.Sleep(10 * time.Second)
		if output, err := primary.RunCommand("retire"); err == nil {
			t.Fatalf("the primary has retired with %q, expected it to wait for the log's owner", output)
		}
		relaytest.FinishWithin(30*time.Second, owner.Restart)
		expectEvents(account, "", "confirmed", "confirmed", "delivered")
	})
}

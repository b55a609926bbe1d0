package meshtest

// Invariant: correcting a mistyped destination of "retire" redirects only the exports of that run, never an account that has left.

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
		owner, staying := users[1], addResidents(mesh, oldHome, 1)[0]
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
		owner, staying := users[1], addResidents(mesh, oldHome, 1)[0]
		users[0].Deliver(owner, "before")
		owner.Import(newHome, leaveAsOwner(t, owner, newHome))
		relaytest.WaitUntil("the old home has recorded the import", func() bool { return oldHome.ListAccounts()[owner.Handle].ImportConfirmed })
		users[0].Deliver(owner, "at the new home")
		newHome.Stop()
		_, _ = runRetirement(mesh, oldHome, mistypedRelayID, "1s") // it times out
		corrected := startRetirement(mesh, oldHome, successor.GetID(), "150s", "--redirect", "--force")
		relaytest.WaitUntil("the exports are written", func() bool { return strings.Contains(corrected.ReadDiagnostics(), "Waiting") })
		for _, path := range listExports(mesh) {
			relaytest.Must(successor.RunCommand("account", "import", path))
		}
		if hosted := successor.ListAccounts(); hosted[owner.Handle].ID != "" || hosted[staying.Handle].ID == "" {
			t.Fatalf("the successor hosts %v, expected %s and not %s", slices.Sorted(maps.Keys(hosted)), staying.Handle, owner.Handle)
		}
		newHome.Restart()
		relaytest.Must(corrected.Wait())
		owner.ExpectBodies("before", "at the new home")
	})
}

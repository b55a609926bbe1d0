package storage

// Invariant: an export or import of any size ends. It finishes while its relay makes progress, and otherwise times out.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestSlowImportFinishesAndBlocksNoOtherAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		account, destination, path := users[1], relays[2], mesh.GetPath("export")
		relaytest.FillMailbox(users[0], account, 1500) // about 90 pieces, each of which takes a round trip
		relaytest.Check(os.WriteFile(path, account.Export(destination), 0o600))
		for _, relay := range relays {
			relay.SetRoundTrip(400 * time.Millisecond)
		}
		start, formerBytes := time.Now(), destination.GetStatus().LogBytes
		imported := destination.StartCommand("account", "import", path)
		relaytest.WaitUntil("the import has begun", func() bool { return destination.GetStatus().LogBytes > formerBytes+1<<20 })
		if destination.CreateAccount("other"); imported.HasExited() {
			t.Error("the creation of another account waited for the import")
		}
		relaytest.Must(imported.Wait())
		if state := destination.ListAccounts()[account.Handle].State; state != client.AccountActive || time.Since(start) <= 30*time.Second {
			t.Errorf("the account is %q after %v, expected it to be active after more than the request timeout of 30s", state, time.Since(start))
		}
	})
}

func TestTransferWithAPausedRelayTimesOut(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"import": true, "leave": false}, func(t *testing.T, mesh *relaytest.Mesh, isImport bool) {
		relays, users := mesh.Start(3)
		paused, path := relays[1], mesh.GetPath("export")
		arguments := []string{"leave", "user1", "--to", relays[2].GetID(), "--out", path, "--token", users[1].Token}
		if isImport {
			relaytest.Check(os.WriteFile(path, users[2].Export(paused), 0o600))
			arguments = []string{"account", "import", path}
		}
		paused.Pause()
		result := paused.StartCommand(arguments...)
		relaytest.WaitWithin(100*time.Second, "the command ends", result.HasExited)
		if _, err := result.Wait(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the command ended with %v, expected a timeout", err)
		}
	})
}

func TestImportReplacesReplicasThatAreTooSmall(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		home := mesh.AddRelay()
		mesh.Start(3, "replica.max_held_bytes=67108864")
		var large []*relaytest.Account
		for index := range 4 {
			relay := mesh.AddRelay()
			relay.Start()
			large = append(large, relay.CreateAccount(fmt.Sprint("large", index)))
		}
		mesh.PublishEpoch()
		relaytest.FillMailbox(large[0], large[1], 2000)
		export := large[1].Export(home)
		relaytest.WaitWithin(3*time.Minute, "the import succeeds", func() bool {
			time.Sleep(8 * time.Second)
			return home.TryImport(export) == nil
		})
	})
}

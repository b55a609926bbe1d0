package meshtest

// Invariant: without --force, an export is redirected only if its destination has not imported it, and a refusal changes nothing.

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestRedirectIsRefusedWhileTheDestinationThatImportedIsDown(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		account, sender := users[0], users[4]
		account.Import(relays[1], account.Export(relays[1]))
		sender.Deliver(account, "first")
		relays[1].Kill()
		time.Sleep(30 * time.Second) // until the former home commits without it
		relaytest.ExpectRefusal(relaytest.GetError(account.At(relays[0]).TryExport(client.Move{To: relays[2].GetID(), Redirect: true})), client.CodeConflict)
		relays[1].Restart()
		sender.Deliver(account, "second")
		account.ExpectBodies("first", "second")
	})
}

func TestRefusedRedirectDoesNotBarTheLatestExport(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		account, destination := users[3], mesh.FindNonReplica(relays[3])
		first := account.Export(destination)
		destination.Pause()
		relaytest.ExpectRefusal(relaytest.GetError(account.TryExport(client.Move{To: relays[0].GetID(), Redirect: true})), client.CodeConflict)
		destination.Resume() // it answers the queued request
		time.Sleep(3 * time.Second)
		destination.WaitUntilReady()
		if destination.TryImport(first) != nil {
			relaytest.Check(destination.TryImport(account.Export(destination)))
		}
		users[0].Deliver(account, "after the import")
	})
}

func TestRedirectReachesADestinationWithoutALink(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(30)
		time.Sleep(15 * time.Second)
		destination := mesh.AddRelay()
		destination.Restart()
		time.Sleep(5 * time.Second)
		for _, account := range users[24:] {
			account.Export(destination)
			cancellation := client.Move{To: account.Home.GetID(), Redirect: true}
			if relaytest.GetError(account.TryExport(cancellation)) != nil {
				relaytest.Must(account.TryExport(cancellation))
			}
		}
	})
}

func TestOwnersExportToASilentRelayCanBeRepeatedAndTakenBack(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const mistypedID = "3712f9aef5c7bee5"
		relays, users := mesh.Start(3)
		home, account, fileCount := relays[1], users[1], 0
		relaytest.FillMailbox(users[0], account, 600) // more than a connection buffers
		leave := func(destinationID string, flags ...string) error {
			fileCount++
			return relaytest.GetError(mesh.RunCommand(append([]string{
				"leave", account.Handle, "--url", home.GetURL(), "--token", account.Token, "--to", destinationID, "--out", mesh.GetPath(fmt.Sprint(fileCount, ".export")),
			}, flags...)...))
		}
		reader, brokenOutput := io.Pipe()
		reader.Close()
		if err := account.API().Export(t.Context(), client.Move{To: mistypedID}, brokenOutput); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("the export ended with %v, expected the download to break", err)
		}
		relaytest.Retry(func() error { return leave(mistypedID) })
		err := leave(relays[2].GetID(), "--redirect", "--force")
		if text := fmt.Sprint(err); !strings.Contains(text, "has not confirmed") || !strings.Contains(text, "account export") {
			t.Fatalf("the owner's forced redirect ended with %v, expected the cause and the operator's command", err)
		}

		relaytest.Must(account.TryExport(client.Move{To: relays[2].GetID(), Redirect: true, Force: true}))
		if err := leave(relays[2].GetID()); err == nil { // the first destination may have revoked the token
			t.Fatal("a token from before the forced redirect downloaded the account's key")
		}
		account.Import(relays[2], relaytest.Must(account.TryExport(client.Move{To: relays[2].GetID()})))
		account.ReissueToken()
		home = relays[2]
		relaytest.Retry(func() error { return leave(relays[0].GetID()) })
		for range 2 {
			relaytest.Retry(func() error { return leave(home.GetID(), "--redirect") })
		}
		relaytest.Must(home.RunCommand("account", "import", mesh.GetPath(fmt.Sprint(fileCount, ".export"))))
		users[0].Deliver(account, "after the cancellation")
	})
}

func TestOwnersRepeatAndRedirectTheirExportsConcurrently(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		owners := relaytest.AddResidents(mesh, relays[1], 40)
		for _, relay := range relays {
			relay.SetRoundTrip(60 * time.Millisecond)
		}
		for _, owner := range owners {
			leaveAsOwner(t, owner, relays[2])
		}
		for _, move := range []client.Move{{To: relays[2].GetID()}, {To: relays[3].GetID(), Redirect: true}} {
			var downloads sync.WaitGroup
			for _, owner := range owners {
				relaytest.Go(t, &downloads, func() { relaytest.Check(owner.API().Export(t.Context(), move, io.Discard)) })
			}
			downloads.Wait()
		}
	})
}

func TestStalledImportRefusesOnlyTheRedirectOfItsOwnAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		uploaded, other, destination := users[0], users[1], relays[2]
		export, redirect := uploaded.Export(destination), client.Move{To: relays[3].GetID(), Redirect: true}
		other.Export(destination)
		body, upload := io.Pipe()
		defer upload.Close()
		var requests sync.WaitGroup
		relaytest.Go(t, &requests, func() { relaytest.Must(destination.Admin.ImportAccount(t.Context(), body)) })
		relaytest.Must(upload.Write(export[:len(export)-1]))
		time.Sleep(time.Second)
		relaytest.Go(t, &requests, func() {
			time.Sleep(time.Second) // behind the first account's request
			relaytest.Must(other.TryExport(redirect))
		})
		if err := relaytest.GetError(uploaded.TryExport(redirect)); !strings.Contains(fmt.Sprint(err), "is importing") {
			t.Errorf("the redirect ended with %v, expected the import as the cause", err)
		}
		relaytest.Must(upload.Write(export[len(export)-1:]))
		upload.Close()
		requests.Wait()
	})
}

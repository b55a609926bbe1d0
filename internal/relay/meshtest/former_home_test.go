package meshtest

// Invariant: after an export, the former home serves only the notices of the sends that were pending, and only until the import.

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// expectMovedTo checks that a read is refused with the ID of destination.
func expectMovedTo(account *relaytest.Account, destination *relaytest.Relay) {
	refusal := relaytest.ExpectRefusal(relaytest.GetError(account.ReadEvents("")), client.CodeForbidden)
	if refusal.MovedTo == "" || !strings.HasPrefix(destination.GetID(), refusal.MovedTo) {
		relaytest.Failf("the refusal for %s has moved_to %q, expected the ID of %s, %s", account, refusal.MovedTo, destination, destination.GetID())
	}
}

func TestFormerHomeGivesTheNoticeOnlyOfAnAccountInTransit(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6, relaytest.MediumMessageTimeout)
		home, destination, late, prompt := relays[1], relays[3], users[1], relaytest.AddResidents(mesh, relays[1], 1)[0]
		relays[2].Stop()
		pending := client.Message{To: "user2", Body: "pending", IdempotencyKey: "key"}
		prompt.Save(pending)
		promptExport := prompt.Export(destination)
		id := late.Save(pending).ID
		lateExport := late.Export(destination)
		prompt.Import(destination, promptExport)
		home.Restart()
		var notice client.EventPage
		relaytest.WaitWithin(55*time.Second, "the former home shows the notice", func() bool {
			notice, _ = late.API().ReadEvents(t.Context(), client.EventQuery{Types: []client.EventType{client.EventFailed}})
			return len(notice.Events) > 0
		})
		relaytest.ExpectRefusal(relaytest.GetError(late.ReadEvents(notice.Cursor)), client.CodeForbidden)
		relaytest.ExpectRefusal(relaytest.GetError(prompt.At(home).API().ReadEvents(t.Context(), client.EventQuery{})), client.CodeForbidden)

		late.Import(destination, lateExport)
		relays[2].Start()
		relaytest.WaitUntil("the notice's cursor continues at the new home", func() bool {
			later := relaytest.Must(late.ReadEvents(notice.Cursor, client.EventDelivered, client.EventSettled)).Events
			return len(later) > 0 && later[0].ID == id
		})
	})
}

func TestRestartOfAFormerHomeDoesNotReopenTheMailbox(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5, relaytest.MediumMessageTimeout)
		account, formerHome := users[1], relays[1]
		device := relaytest.Must(formerHome.Admin.CreateToken(t.Context(), account.Handle))
		users[0].Deliver(account, "private")
		relays[2].Stop()
		id := account.Save(client.Message{To: "user2", Body: "pending", IdempotencyKey: "key"}).ID
		account.Import(relays[3], account.Export(relays[3]))
		relays[2].Start()
		account.WaitForState(id, client.StateDelivered)
		account.AcknowledgeEvents()
		relaytest.Check(relays[3].Admin.RevokeToken(t.Context(), account.Handle, device.ID))
		relaytest.ExpectRefusal(relaytest.GetError(account.WithToken(device.Token).ReadEvents("")), client.CodeUnauthorized)
		time.Sleep(45 * time.Second)
		expectMovedTo(account.At(formerHome).WithToken(device.Token), relays[3])
		formerHome.Restart()
		time.Sleep(20 * time.Second)
		page, err := account.At(formerHome).WithToken(device.Token).API().ReadEvents(t.Context(), client.EventQuery{})
		if code := relaytest.GetRefusal(err).Code; code != client.CodeForbidden && code != client.CodeUnauthorized {
			t.Errorf("the former home answers a revoked token with %+v and the error %v, expected 401 or 403", page.Events, err)
		}
	})
}

func TestLongPollEndsWithTheRefusalOfAnExportOrARevocation(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"export": true, "revocation": false}, func(t *testing.T, mesh *relaytest.Mesh, isExported bool) {
		relays, users := mesh.Start(3)
		device := relaytest.Must(users[1].API().CreateDevice(t.Context(), client.NewDevice{Name: "laptop"}))
		inbox := relays[1].StartCommand("inbox", "user1", "--wait", "5m", "--token", device.Token)
		time.Sleep(47 * time.Second)
		expected := client.CodeUnauthorized
		if isExported {
			expected = client.CodeForbidden
			users[1].Export(relays[2])
		} else {
			relaytest.Check(users[1].API().RevokeDevice(t.Context(), device.ID))
		}
		relaytest.WaitWithin(30*time.Second, "the command ends", inbox.HasExited)
		relaytest.ExpectRefusal(relaytest.GetError(inbox.Wait()), expected)
	})
}

// supersedeHome redirects the account from home, which is down, to destination, and lets home return after delay.
func supersedeHome(account *relaytest.Account, origin, home, destination *relaytest.Relay, prober *relaytest.Account, delay time.Duration) {
	account.ForceRedirect(origin, destination)
	prober.Deliver(account, "probe")
	time.Sleep(delay)
	home.Restart()
	relaytest.WaitUntil(fmt.Sprint(home, " is superseded"), func() bool {
		return relaytest.GetRefusal(relaytest.GetError(account.At(home).ReadEvents(""))).Code == client.CodeForbidden
	})
}

func TestSupersededHomeHandsOverASendThatExpiredWhileItWasDown(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7, relaytest.MediumMessageTimeout)
		account, recipient := users[0], users[6]
		account.Import(relays[1], account.Export(relays[1]))
		recipient.Home.Stop()
		account.Save(client.Message{To: recipient.Handle, Body: "pending", IdempotencyKey: "key"})
		relays[1].Kill()
		supersedeHome(account, relays[0], relays[1], relays[2], users[4], 42*time.Second)
		recipient.Home.Restart()
		relaytest.WaitWithin(time.Minute, "the send arrives or has a notice", func() bool { return len(recipient.ListBodies()) > 0 || relaytest.HasNotice(account) })
	})
}

func TestSupersededHomeHandsOverARetry(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7, "delivery.message_timeout=30s")
		account, recipient := users[0], users[6]
		recipient.Home.Stop()
		id := account.Save(client.Message{To: recipient.Handle, Body: "original"}).ID
		account.WaitForOutcome(id)
		recipient.Home.Restart()
		relaytest.ExpectLastOutcome(account.WaitForFinalOutcome(id), client.EventSettled, client.DeliveryNo)
		account.Import(relays[1], account.Export(relays[1]))
		recipient.Home.Stop()
		retry := account.RetryMessage(id)
		relays[1].Kill()
		supersedeHome(account, relays[0], relays[1], relays[2], users[4], 0)
		recipient.Home.Restart()
		relaytest.WaitWithin(40*time.Second, "the retry arrives or has a notice", func() bool {
			return len(recipient.ListBodies()) > 0 || account.ListOutcomes(id).GetLast().Deadline.Equal(retry.Deadline)
		})
	})
}

// startInbox runs "inbox --follow" with further flags.
func startInbox(device *relaytest.Device, account *relaytest.Account, flags ...string) *relaytest.Command {
	return device.StartCommand(append([]string{"inbox", account.Handle, "--follow", "--url", account.Home.GetURL(), "--token", account.Token}, flags...)...)
}

func TestFollowerGetsTheNoticeOfAnAccountInTransit(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"no outage": 0, "outage of the former home": 25 * time.Second}, func(t *testing.T, mesh *relaytest.Mesh, outage time.Duration) {
		relays, users := mesh.Start(6, "delivery.message_timeout=60s")
		account := users[1]
		relays[2].Stop()
		follower := account.API().Follow(client.FollowOptions{})
		defer follower.Close()
		inbox := startInbox(mesh.AddDevice(), account, "--all", "--json-lines")
		ctx, cancel := context.WithTimeout(t.Context(), 75*time.Second)
		defer cancel()
		account.Save(client.Message{To: "user2", Body: "pending", IdempotencyKey: "key"})
		relaytest.Must(follower.Next(ctx)) // the sent event
		var reads sync.WaitGroup
		relaytest.Go(t, &reads, func() {
			if event := relaytest.Must(follower.Next(ctx)); !relaytest.IsFailure(event) || event.Reason == client.ReasonRelayUnreachable {
				t.Errorf("the follower has read %+v, expected the relay's notice", event)
			}
		})
		account.Export(relays[3])
		if outage > 0 {
			time.Sleep(2 * time.Second)
			account.Home.Stop()
			time.Sleep(outage)
			account.Home.Restart()
		}
		reads.Wait()
		inbox.WaitForOutput(10*time.Second, `"type":"failed"`)
	})
}

// A former home learns of no revocation. So it repeats an export only if the destination confirms that it has not imported the file.
func TestFormerHomeRepeatsNoExportForATokenThatWasRevokedElsewhere(t *testing.T) {
	type variant struct{ missesImport, isKeyRotated, isHomeDown bool }
	relaytest.RunTable(t, map[string]variant{
		"import seen":                  {isHomeDown: true},
		"import missed, new home down": {missesImport: true, isHomeDown: true},
		"import missed, key rotated":   {missesImport: true, isKeyRotated: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, current variant) {
		relays, users := mesh.Start(5, "delivery.message_timeout=30s", "epoch.retention=30s", "epoch.message_lifetime=30s")
		formerHome, home, account := relays[1], relays[2], users[1]
		revoked := account.At(formerHome)
		expectRefusedExport := func(move client.Move) {
			if refusal := relaytest.ExpectRefusal(revoked.API().Export(t.Context(), move, io.Discard), client.CodeForbidden); refusal.MovedTo == "" {
				t.Errorf("the refusal %v has no moved_to", &refusal)
			}
		}
		leaveAsOwner(t, account, home)
		export := leaveAsOwner(t, account, home) // it can be repeated before the import
		if current.missesImport {
			formerHome.Stop()
		}
		relaytest.Retry(func() error { return home.TryImport(export) })
		account.Home = home
		firstDevice := relaytest.Must(account.API().ListDevices(t.Context()))[0]
		account.Token = relaytest.Must(account.API().CreateDevice(t.Context(), client.NewDevice{Unrestricted: true})).Token
		relaytest.Check(account.API().RevokeDevice(t.Context(), firstDevice.ID))
		if current.isKeyRotated {
			account.RotateKey()
			mesh.PublishEpoch()
			relaytest.WaitUntil("the first epoch is dropped", func() bool { return len(home.GetStatus().HeldEpochs) == 1 })
		}
		if !current.missesImport {
			users[0].Deliver(account, "probe")
			expectRefusedExport(client.Move{To: home.GetID()})
		}
		if current.isHomeDown {
			home.Stop()
		}
		formerHome.Restart()
		for range 3 {
			expectRefusedExport(client.Move{To: home.GetID()})
			expectRefusedExport(client.Move{To: relays[3].GetID(), Redirect: true, Force: true})
			time.Sleep(10 * time.Second)
		}
	})
}

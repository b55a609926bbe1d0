package meshtest

// Invariant: a relay confirms or shows a change only once it is committed, so the loss of one disk undoes nothing that a client has seen.

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestReadsShowNoUncommittedRevocationBlockOrRetry(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		owner, api := users[1], users[1].API()
		phone := relaytest.Must(api.CreateDevice(t.Context(), client.NewDevice{Name: "stolen phone"}))
		users[2].Home.Stop()
		saved := owner.Save(client.Message{To: "user2", Body: "hello"})
		owner.CancelMessage(saved.ID)
		time.Sleep(2 * time.Second)
		changes := []struct {
			name    string
			request func() error
			isShown func() (bool, error)
		}{
			{"revocation", func() error { return api.RevokeDevice(t.Context(), phone.ID) }, func() (bool, error) {
				devices, err := api.ListDevices(t.Context())
				return len(devices) == 1, err
			}},
			{"block", func() error { return api.SetBlocked(t.Context(), "user3", true) }, func() (bool, error) {
				blocked, err := api.ListBlocked(t.Context())
				return len(blocked) == 1, err
			}},
			{"retry", func() error { return relaytest.GetError(api.RetryMessage(t.Context(), saved.ID)) }, func() (bool, error) {
				status, err := api.GetMessageStatus(t.Context(), saved.ID)
				return !status.Deadline.Equal(saved.Deadline), err
			}},
		}
		mesh.Partition(owner.Home)
		var requests sync.WaitGroup
		for _, change := range changes {
			requests.Go(func() { _ = change.request() }) // none is committed
		}
		requests.Wait()
		for _, change := range changes {
			if isShown, err := change.isShown(); isShown && err == nil {
				t.Errorf("a read shows the uncommitted %s", change.name)
			}
		}

		owner.Home.Kill()
		owner.Home.Data.Wipe()
		mesh.Heal()
		users[2].Home.Start()
		owner.Home.Restart()
		for _, change := range changes {
			if relaytest.Retry(change.request); !relaytest.RetryValue(change.isShown) {
				t.Errorf("a read does not show the repeated %s", change.name)
			}
		}
	})
}

func TestRevocationIsAppendedWhileAnotherSettingIsUncommitted(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		owner, home := users[1], users[1].Home
		issued := relaytest.Must(home.Admin.CreateToken(t.Context(), owner.ID))
		mesh.Partition(home)
		if relaytest.GetError(owner.API().UpdatePreferences(t.Context(), client.PreferencesUpdate{StrangerQuota: new(uint32(5))})) == nil ||
			home.Admin.RevokeToken(t.Context(), owner.ID, issued.ID) == nil {
			t.Fatal("a change succeeded without a replica")
		}
		mesh.Heal()
		relaytest.WaitWithin(time.Minute, "the token is revoked", func() bool {
			return relaytest.GetRefusal(relaytest.GetError(home.Client.Identify(t.Context(), issued.Token))).Code == client.CodeUnauthorized
		})
	})
}

func TestCreationWithoutAReplicaIsRefusedOrSurvivesTheDisk(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		home, peers := relays[3], relays[:3]
		keys := home.Keys.BackUp()
		for _, peer := range peers {
			peer.Pause()
		}
		_, creationError := home.RunCommand("account", "create", "carol")
		time.Sleep(3 * time.Second)
		home.Kill()
		keys.Restore()
		home.Data.Wipe()
		for _, peer := range peers { // a kill discards the datagrams in the socket
			peer.Kill()
			peer.Start()
		}
		home.Restart()
		if accounts := home.ListAccounts(); creationError == nil && len(accounts) != 2 {
			t.Errorf("the creation succeeded, and after the restore the accounts are %v", accounts)
		}
	})
}

func TestKeyOfAStoppedRelayIsRefusedUntilForcedAndThenCommitted(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		home := relays[3]
		keys := home.Keys.BackUp()
		if home.Stop(); relaytest.GetError(home.RunCommand("account", "create", "carol")) == nil {
			t.Fatal("a stopped relay has confirmed a key without --force")
		}
		relaytest.Must(home.RunCommand("account", "create", "carol", "--force"))
		home.Restart()
		relaytest.Must(home.RunCommand("account", "enrolment", "carol"))
		restoreKeys(home, keys)
		home.WaitUntilReady()
		expectListed(home, "carol")
	})
}

func TestUnlistedAccountReturnsFromTheLogWithItsHandle(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		home := relays[3]
		keys := home.Keys.BackUp()
		home.CreateAccount("carol")
		restoreKeys(home, keys)
		home.WaitUntilReady()
		expectListed(home, "carol")
		relaytest.Must(home.RunCommand("account", "enrolment", "carol"))
	})
}

func TestStatusShowsNoUncommittedCancellation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		sender, id := users[1], ""
		relays[3].Stop()
		for _, body := range []string{"first", "second", "cancelled"} {
			id = sender.Save(client.Message{To: "user3", Body: body}).ID
			time.Sleep(4 * time.Second)
		}
		mesh.Partition(sender.Home)
		_, _ = sender.API().CancelMessage(t.Context(), id) // it is not committed
		if status, _ := sender.API().GetMessageStatus(t.Context(), id); status.Reason == "cancelled" {
			t.Errorf("the status is %+v, expected no cancellation that the loss of one disk undoes", status)
		}
	})
}

func TestDeliveredStateOutlastsAKill(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(5, "delivery.message_timeout=10s")
		sender, recipient := users[1], users[2]
		sender.Deliver(recipient, "probe")
		time.Sleep(3 * time.Second)
		recipient.Home.SetRoundTrip(100 * time.Millisecond)
		id := sender.Send(recipient, "payment").ID
		for deadline := time.Now().Add(30 * time.Second); sender.GetMessageStatus(id).State != client.StateDelivered && time.Now().Before(deadline); {
			time.Sleep(500 * time.Microsecond) // under the latency of a write
		}
		sender.Home.Kill()
		recipient.Home.Kill()
		sender.Home.Restart()
		if outcomes := sender.WaitForOutcome(id); sender.GetMessageStatus(id).State != client.StateDelivered || outcomes.GetLast().Type != client.EventDelivered {
			t.Errorf("after the restart the outcomes are %v, expected the delivery", outcomes)
		}
	})
}

func TestDeletionDropsNoPendingSend(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		relays[2].Stop()
		users[1].Save(client.Message{To: "user2", Body: "saved"})
		_, _ = relays[1].RunCommand("account", "delete", "user1", "--yes") // it may be refused
		relays[2].Restart()
		users[2].WaitForBodiesWithin(45*time.Second, "saved")
	})
}

func TestRevocationEndsSendOnlySockets(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const maxStreamCount = 256
		_, users := mesh.Start(3)
		device, hasEnded := users[0].AddToken(), make([]atomic.Bool, maxStreamCount)
		for index := range hasEnded {
			openSendOnlySocket(t, device, &hasEnded[index])
		}
		device.Revoke()
		time.Sleep(20 * time.Second)
		for index := range hasEnded {
			if !hasEnded[index].Load() {
				t.Fatalf("socket %d of the revoked token is open", index)
			}
		}
		users[0].ExpectBodies()
	})
}

package storage

// Invariant: a full disk, of a relay or of its only replica, refuses sends and settings. Notices, acknowledgements and starts go on.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const smallSegments = "replica.max_segment_bytes=1048576"

// fullDisks selects the disk that another process keeps full, in a mesh of two relays.
var fullDisks = map[string]int{"own disk": 0, "primary's disk": 1}

func fillDisks(relay *relaytest.Relay) {
	relay.Keys.KeepFull()
	relay.Data.KeepFull()
}

// startWithSmallDisks returns the first relay, whose only peer is its primary.
func startWithSmallDisks(mesh *relaytest.Mesh, limits ...string) (home *relaytest.Relay, users []*relaytest.Account) {
	relays, users := mesh.Start(2, limits...)
	relays[0].Data.SetFreeBytes(200 << 20)
	relays[1].Data.SetFreeBytes(600 << 20)
	return relays[0], users
}

// saveDoomedMessages has 6 new accounts of home send about messageCount messages to accounts whose relay is down.
func saveDoomedMessages(mesh *relaytest.Mesh, home *relaytest.Relay, messageCount int) (senders []*relaytest.Account, savedCount int) {
	const senderCount, recipientCount = 6, 10
	absent := mesh.AddRelay()
	for index := range recipientCount {
		var created client.Enrolment
		handle := fmt.Sprint("absent", index)
		relaytest.Check(json.Unmarshal([]byte(relaytest.Must(absent.RunCommand("account", "create", handle, "--force", "--json"))), &created))
		mesh.Graph.SetEntry(handle, relaytest.GraphEntry{Handle: handle, Enrolment: created.Record})
	}
	senders = relaytest.AddResidents(mesh, home, senderCount)
	for index := range recipientCount {
		for _, sender := range senders {
			for _, result := range sender.TrySendAll(slices.Repeat([]client.Message{{To: fmt.Sprint("absent", index), Body: "x"}}, messageCount/senderCount/recipientCount)...) {
				if result.Error == nil {
					savedCount++
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	if savedCount < messageCount/2 {
		relaytest.Failf("%d of %d messages are saved, expected at least half", savedCount, messageCount)
	}
	return senders, savedCount
}

func expectNoticeCount(senders []*relaytest.Account, expected int) {
	noticeCount := 0
	for _, sender := range senders {
		noticeCount += len(sender.ListEvents(client.EventFailed))
	}
	if noticeCount != expected {
		relaytest.Failf("the senders have %d notices, expected %d", noticeCount, expected)
	}
}

func waitUntilSendsAreRefused(t *testing.T, sender *relaytest.Account) {
	relaytest.WaitWithin(20*time.Second, "sends are refused", func() bool {
		return relaytest.GetError(sender.API().SendOnce(t.Context(), client.Message{To: "user1", Body: "probe"})) != nil
	})
}

func TestNoticesOfAdmittedMessagesFitOnAFullDisk(t *testing.T) {
	relaytest.RunTable(t, fullDisks, func(t *testing.T, mesh *relaytest.Mesh, fullIndex int) {
		home, _ := startWithSmallDisks(mesh, "delivery.message_timeout=30s", smallSegments)
		senders, savedCount := saveDoomedMessages(mesh, home, 24000)
		fillDisks(mesh.Relays[fullIndex])
		time.Sleep(45 * time.Second)
		expectNoticeCount(senders, savedCount)
		if fullIndex == 0 {
			waitUntilSendsAreRefused(t, senders[0])
		}
		relaytest.Check(relaytest.AcknowledgeOneEvent(t, senders[0]))
		relaytest.FinishWithin(30*time.Second, home.Restart)
		expectNoticeCount(senders, savedCount)
	})
}

func TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart(t *testing.T) {
	relaytest.RunTable(t, fullDisks, func(t *testing.T, mesh *relaytest.Mesh, fullIndex int) {
		const maxChangeCount = 40000
		messageCount := []int{1000, 1}[fullIndex]
		home, users := startWithSmallDisks(mesh, smallSegments)
		sender, recipient := users[0], relaytest.AddResidents(mesh, home, 1)[0]
		sender.WaitForState(sender.SendAll(slices.Repeat([]client.Message{{To: recipient.Handle, Body: "x"}}, messageCount)...)[messageCount-1].ID, client.StateDelivered)
		var devices []*relaytest.Account
		for range 30 {
			devices = append(devices, recipient.AddToken())
		}
		fillDisks(mesh.Relays[fullIndex])
		var err error
		for index := 0; index < maxChangeCount && err == nil; index++ {
			if fullIndex == 0 {
				err = recipient.API().SetBlocked(t.Context(), sender.Handle, index%2 == 0)
			} else {
				_, err = recipient.API().UpdatePreferences(t.Context(), client.PreferencesUpdate{StrangerQuota: new(uint32(10 + index%2))})
			}
		}
		if relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable {
			t.Fatalf("the changes of a setting ended with %v, expected 503", err)
		}
		cause := []string{"disk is full", "out of space"}[fullIndex]
		for range 2000 { // each denial would need a commit
			err := relaytest.GetError(recipient.WithToken("revoked").ReadEvents(""))
			if relaytest.GetRefusal(err).Code != client.CodeUnauthorized && !strings.Contains(fmt.Sprint(err), cause) {
				t.Fatalf("an unknown token got %v, expected 401, or 503 with %q", err, cause)
			}
		}
		for _, device := range devices {
			_ = recipient.API().RevokeDevice(t.Context(), relaytest.GetTokenID(device.Token)) // it may be refused
		}
		acknowledgeEachEvent(t, sender)
		acknowledgeEachEvent(t, recipient)
		home.Stop()
		home.Start()
		relaytest.WaitWithin(time.Minute, "the restarted relay is ready", home.IsReady)
	})
}

func acknowledgeEachEvent(t *testing.T, account *relaytest.Account) {
	for _, event := range account.ListEvents() {
		relaytest.Check(account.API().Acknowledge(t.Context(), event.Cursor))
	}
}

func TestEachEventCanBeAcknowledgedSinglyOnAFullDisk(t *testing.T) {
	relaytest.RunTable(t, fullDisks, func(t *testing.T, mesh *relaytest.Mesh, fullIndex int) {
		const accountCount, messagesPerAccount = 12, 700
		home, _ := startWithSmallDisks(mesh, smallSegments)
		accounts := relaytest.AddResidents(mesh, home, accountCount)
		for index, sender := range accounts {
			sender.SendAll(slices.Repeat([]client.Message{{To: accounts[(index+1)%accountCount].Handle, Body: "x"}}, messagesPerAccount)...)
		}
		time.Sleep(4 * time.Second)
		fillDisks(mesh.Relays[fullIndex])
		var clients sync.WaitGroup
		for _, account := range accounts {
			relaytest.Go(t, &clients, func() { acknowledgeEachEvent(t, account) })
		}
		clients.Wait()
		relaytest.FinishWithin(25*time.Second, home.Restart)
		accounts[0].ExpectBodies()
	})
}

func TestRestartsDoNotGiveAcknowledgementsTheSpaceOfNotices(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const deviceCount, restartCount = 24, 10
		home, _ := startWithSmallDisks(mesh, "delivery.message_timeout=50s", smallSegments)
		senders, savedCount := saveDoomedMessages(mesh, home, 6000)
		var acknowledgements []client.AccountCursor
		var lastDevice client.Device
		for _, sender := range senders {
			var tokens []string
			for index := range deviceCount {
				lastDevice = relaytest.Must(sender.API().CreateDevice(t.Context(), client.NewDevice{Name: fmt.Sprint("device", index)}))
				tokens = append(tokens, lastDevice.Token)
			}
			for _, event := range sender.ListEvents(client.EventSent) {
				for _, token := range tokens {
					acknowledgements = append(acknowledgements, client.AccountCursor{Account: sender.Handle, Token: token, Cursor: event.Cursor})
				}
			}
		}
		fillDisks(home)
		for range restartCount {
			for isRefused := false; !isRefused && len(acknowledgements) > 0; {
				batch := acknowledgements[:min(1000, len(acknowledgements))]
				failures, err := senders[0].API().AcknowledgeBatch(t.Context(), batch)
				isRefused, acknowledgements = err != nil || len(failures) > 0, acknowledgements[len(batch):]
			}
			home.Restart()
		}
		time.Sleep(time.Minute)
		relaytest.Check(senders[len(senders)-1].API().RevokeDevice(t.Context(), lastDevice.ID))
		home.Restart()
		expectNoticeCount(senders, savedCount)
	})
}

func TestCompactionLeavesSpaceForAnAcknowledgementAndAStart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		home, account := relays[0], users[0]
		home.Data.SetFreeBytes(200 << 20)
		receiveSlowly := func(messageCount int) { // so that segments keep their minimum size
			for range messageCount {
				users[1].Send(account, relaytest.LargeBody[:15000])
				time.Sleep(120 * time.Millisecond)
			}
		}
		receiveSlowly(80)
		account.AcknowledgeEvents()
		receiveSlowly(160)
		time.Sleep(2 * time.Second)
		fillDisks(home)
		waitUntilSendsAreRefused(t, account)
		time.Sleep(3 * time.Second)
		relaytest.Check(relaytest.AcknowledgeOneEvent(t, account))
		relaytest.FinishWithin(30*time.Second, home.Restart)
		relaytest.ExpectCopyCount(account, relaytest.LargeBody[:15000], 159)
	})
}

func TestSmallRelayKeepsWorkingWithItsOnlyRemainingPeer(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const messageCount, batchSize = 8000, 20
		mesh.AddRelay().Data.SetFreeBytes(96 << 20)
		relays, users := mesh.Start(6)
		sender := users[0]
		for range 200 {
			sender.Save(client.Message{To: "user1", Body: relaytest.LargeBody[:15000]})
		}
		time.Sleep(8 * time.Second)
		relays[0].WaitForReplicas(2)
		recipient := users[mesh.FindNonReplica(relays[0]).Index]
		for _, relay := range mesh.ListRunningRelays(sender.Home, recipient.Home) {
			relay.Kill()
		}
		acknowledgeAll := func() {
			for _, account := range []*relaytest.Account{sender, recipient} {
				if page, err := account.ReadEvents("", client.EventDataLoss); err == nil {
					_ = account.API().Acknowledge(t.Context(), page.Cursor) // a lasting refusal shows in the sends
				}
			}
		}
		for index := range messageCount {
			relaytest.WaitWithin(time.Minute, fmt.Sprint("send ", index, " is saved"), func() bool {
				_, err := sender.API().SendOnce(t.Context(), client.Message{To: recipient.Handle, Body: relaytest.LargeBody[:15000]})
				if err != nil || index%batchSize == 0 {
					acknowledgeAll()
				}
				return err == nil
			})
		}
	})
}

func TestRebootsOnAFullDiskLeaveSpaceForAnAcknowledgementAndAStart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		home, _ := startWithSmallDisks(mesh)
		senders, _ := saveDoomedMessages(mesh, home, 12000)
		fillDisks(home)
		waitUntilSendsAreRefused(t, senders[0])
		for range 20 { // a record for each message would then exceed the space for their notices too
			home.Reboot()
			home.Restart()
		}
		relaytest.Check(relaytest.AcknowledgeOneEvent(t, senders[0]))
		home.Restart()
		relaytest.Must(senders[0].API().ReadEvents(t.Context(), client.EventQuery{Limit: 1}))
	})
}

package meshtest

// Invariant: a rebalance costs its accounts only time. They keep their messages, cursors and notices, whatever interrupts it.

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

var largeBody = strings.Repeat("x", 16000)

const movesLargeAccounts = "process.max_rebalanced_account_bytes=1073741824"

// fillMailbox delivers messageCount messages with largeBody.
func fillMailbox(sender, recipient *relaytest.Account, messageCount int) {
	for batch := range slices.Chunk(slices.Repeat([]client.Message{{To: recipient.Handle, Body: largeBody}}, messageCount), 50) {
		sender.WaitForState(sender.SendAll(batch...)[len(batch)-1].ID, client.StateDelivered)
		sender.AcknowledgeEvents()
	}
}

// addResidents creates and publishes accountCount accounts on home.
func addResidents(mesh *relaytest.Mesh, home *relaytest.Relay, accountCount int) (residents []*relaytest.Account) {
	for index := range accountCount {
		residents = append(residents, home.CreateAccount(fmt.Sprint("resident", index)))
	}
	mesh.PublishEpoch()
	return residents
}

// findMoving returns the first of accounts that is between two shards, or nil.
func findMoving(accounts []*relaytest.Account) *relaytest.Account {
	listed := accounts[0].Home.ListAccounts()
	for _, account := range accounts {
		if listed[account.Handle].State == client.AccountRetired {
			return account
		}
	}
	return nil
}

func waitForMove(accounts []*relaytest.Account) (moving *relaytest.Account) {
	relaytest.WaitUntil("a move has begun", func() bool { moving = findMoving(accounts); return moving != nil })
	return moving
}

func expectShardSizes(home *relaytest.Relay, expected ...int) {
	if actual := home.ListShardSizes(); !slices.Equal(actual, expected) {
		relaytest.Failf("the shards of %s have %v accounts, expected %v", home, actual, expected)
	}
}

func hasNotice(account *relaytest.Account) bool {
	page, _ := account.ReadEvents("", client.EventFailed)
	return len(page.Events) > 0
}

func isFailure(event client.Event) bool { return event.Type == client.EventFailed }

// startSlowRebalance returns while one of two residents of relay 1 is being moved. Each has mailboxSize messages, and a pending send.
func startSlowRebalance(mesh *relaytest.Mesh, mailboxSize int, messageTimeout string) (sender, moving *relaytest.Account, residents []*relaytest.Account) {
	relays, users := mesh.Start(4)
	home := relays[1]
	residents = append(addResidents(mesh, home, 1), users[1])
	for _, resident := range residents {
		fillMailbox(users[0], resident, mailboxSize)
	}
	home.AddShards(2, movesLargeAccounts, "delivery.message_timeout="+messageTimeout, "replica.min_commit_interval=300ms") // each piece takes a commit
	relays[3].Stop()
	for _, resident := range residents {
		resident.Save(client.Message{To: "user3", Body: "pending"})
	}
	home.StartRebalance()
	return users[0], waitForMove(residents), residents
}

func TestStalledMoveShowsNoticesAndAFailedOneReturnsItsAccount(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		const mailboxSize = 600
		sender, moving, residents := startSlowRebalance(mesh, mailboxSize, "15s")
		home := moving.Home
		peers := mesh.ListRunningRelays(home)
		for _, peer := range peers {
			peer.Pause()
		}
		relaytest.WaitWithin(40*time.Second, "the moving account shows its notice", func() bool { return hasNotice(moving) })
		home.Data.KeepFull()
		for _, peer := range peers {
			peer.Resume()
		}
		relaytest.WaitUntil("the account is served on the full disk", func() bool {
			return findMoving(residents) == nil && relaytest.GetError(moving.ReadEvents("", client.EventSent)) == nil
		})
		expectCopyCount(moving, largeBody, mailboxSize)

		home.Data.SetFreeBytes(1 << 40)
		for _, resident := range residents {
			sender.Deliver(resident, "resumed")
		}
		home.Kill()
		home.AddShards(2, "replica.min_commit_interval=1ms")
		home.Rebalance()
		expectShardSizes(home, 1, 1)
		for _, resident := range residents {
			sender.Deliver(resident, "after")
			resident.ExpectBodies(append(slices.Repeat([]string{largeBody}, mailboxSize), "resumed", "after")...)
		}
	})
}

func TestCursorOfAnAbandonedMoveSurvivesTheLossOfTheDataDirectory(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		sender, moving, residents := startSlowRebalance(mesh, 600, "30s")
		home := moving.Home
		peers := mesh.ListRunningRelays(home)
		time.Sleep(time.Second) // until the export is committed
		for _, peer := range peers {
			peer.Pause()
		}
		time.Sleep(32 * time.Second)
		page := relaytest.Must(moving.ReadEvents("", client.EventFailed))
		if len(page.Events) != 1 {
			t.Fatalf("the account has the notices %+v, expected one", page.Events)
		}
		home.Kill()
		home.Data.Wipe()
		for _, peer := range peers {
			peer.Kill()
			peer.Start()
		}
		home.Start()
		home.WaitForShards(2)
		relaytest.WaitUntil("the move has ended", func() bool { return findMoving(residents) == nil })
		sender.Deliver(moving, "after")
		if later := relaytest.Must(moving.ReadEvents(page.Events[0].Cursor, client.EventMessage)).Events; len(later) != 1 || later[0].Body != "after" {
			t.Errorf("%d messages follow the notice's cursor, expected only the new one", len(later))
		}
	})
}

func TestRebalanceWithoutFreeSpaceKeepsServingItsAccounts(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5, "replica.max_segment_bytes=16777216")
		home := relays[1]
		residents := append(addResidents(mesh, home, 3), users[1])
		for _, resident := range residents {
			fillMailbox(users[0], resident, 1000)
		}
		home.AddShards(2, movesLargeAccounts, "delivery.message_timeout=20s")
		relays[4].Stop()
		for range 8 { // held logs leave a small disk, which frees more space
			home.Data.SetFreeBytes(50 << 20)
			time.Sleep(3 * time.Second)
		}
		for _, resident := range residents {
			resident.Save(client.Message{To: "user4", Body: "pending"})
		}
		home.StartRebalance()
		time.Sleep(45 * time.Second)
		for _, resident := range residents {
			if notices := resident.ListEvents(client.EventFailed); len(notices) != 1 {
				t.Errorf("%s has the notices %+v, expected one", resident, notices)
			}
			relaytest.Check(acknowledgeOneEvent(t, resident))
		}
	})
}

func acknowledgeOneEvent(t *testing.T, account *relaytest.Account) error {
	page, err := account.API().ReadEvents(t.Context(), client.EventQuery{Limit: 1})
	if err != nil {
		return err
	}
	return account.API().Acknowledge(t.Context(), page.Cursor)
}

func TestRebalanceWithoutReplicasShowsNoticesOnPollsAndStreams(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5, shortMessageTimeout)
		home := relays[4]
		residents := append(addResidents(mesh, home, 3), users[4])
		home.AddShards(2)
		relays[3].Stop()
		time.Sleep(5 * time.Second)
		for _, resident := range residents {
			resident.Save(client.Message{To: "user3", Body: "pending"})
		}
		mesh.Partition(home)
		home.StartRebalance()
		time.Sleep(35 * time.Second)
		for _, resident := range residents {
			if !hasNotice(resident) {
				t.Errorf("a poll of %s shows no notice 15 s after the deadline", resident)
			}
			relaytest.FinishWithin(12*time.Second, func() { resident.OpenStream().WaitForEvent(12*time.Second, "a notice", isFailure) })
		}
	})
}

func TestRebalanceLeavesLargeAccountsUntilTheLimitIsRaised(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home := relays[1]
		large := addResidents(mesh, home, 3)
		for _, resident := range large {
			fillMailbox(users[0], resident, 200)
		}
		home.AddShards(2)
		home.SetRoundTrip(400 * time.Millisecond)
		home.StartRebalance()
		relaytest.WaitUntil("the rebalance has ended", func() bool {
			if moving := findMoving(large); moving != nil {
				t.Fatalf("%s is offline", moving)
			}
			return !home.HasProblem(problem.RebalanceRunning)
		})
		expectShardSizes(home, 3, 1)
		if problems := home.GetStatus().Problems; !strings.Contains(fmt.Sprint(problems), "max_rebalanced_account_bytes") {
			t.Errorf("the problems are %q, expected one that names the limit", problems)
		}
		home.SetRoundTrip(0)
		home.AddShards(2, movesLargeAccounts)
		home.Rebalance()
		expectShardSizes(home, 2, 2)
	})
}

func TestQueuedSendsGetNoPermanentRefusalDuringARebalance(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home := relays[3]
		residents := append(addResidents(mesh, home, 4), users[3])
		home.AddShards(2)
		for _, relay := range relays {
			relay.SetRoundTrip(80 * time.Millisecond)
		}
		var senders sync.WaitGroup
		for _, resident := range residents {
			relaytest.Go(t, &senders, func() {
				for _, result := range resident.TrySendAll(slices.Repeat([]client.Message{{To: "user0", Body: largeBody}}, 60)...) {
					if result.Error != nil && !result.Error.IsTemporary() {
						relaytest.Failf("a send of %s is refused permanently: %v", resident, result.Error)
					}
				}
			})
		}
		time.Sleep(200 * time.Millisecond)
		home.Rebalance()
		senders.Wait()
		expectShardSizes(home, 3, 2)
	})
}

func TestRebalancedAccountGetsDefiniteAnswersAndFollowsItsNoticeAfterAnExport(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3, "delivery.message_timeout=30s")
		home := relays[2]
		residents := append(addResidents(mesh, home, 3), users[2])
		home.AddShards(2)
		relaytest.Must(relays[1].RunCommand("account", "delete", "user1", "--yes"))
		var devices []client.Device
		for _, resident := range residents {
			devices = append(devices, relaytest.Must(resident.API().CreateDevice(t.Context(), client.NewDevice{Name: "phone"})))
		}
		home.Rebalance()
		expectShardSizes(home, 2, 2)
		phone := mesh.AddDevice()
		var inboxes []*relaytest.Command
		for _, resident := range residents {
			inbox := startInbox(phone, resident)
			users[0].Deliver(resident, "probe")
			inbox.WaitForOutput(30*time.Second, "probe")
			inboxes = append(inboxes, inbox)
		}
		phone.GoOffline()
		for index, resident := range residents {
			relaytest.Check(resident.API().RevokeDevice(t.Context(), devices[index].ID))
			relaytest.ExpectRefusal(relaytest.GetError(home.Client.Identify(t.Context(), devices[index].Token)), client.CodeUnauthorized)
			resident.Send(users[1], "pending")
			resident.Export(relays[1])
		}
		phone.GoOnline()
		relaytest.FinishWithin(time.Minute, func() {
			for _, inbox := range inboxes {
				inbox.WaitForOutput(time.Minute, "failed to user1")
			}
		})
	})
}

func TestAccountThatLeavesAfterAnAbandonedRebalanceIsRedirected(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.AddRelay()
		home := mesh.AddRelay("delivery.commit_timeout=2s", "replica.discovery_timeout=2s")
		relays, users := mesh.Start(4)
		home.CreateAccount("second")
		home.CreateAccount("third")
		home.AddShards(3)
		keepOnly := func(kept []*relaytest.Account) {
			for handle := range home.ListAccounts() {
				if !slices.ContainsFunc(kept, func(account *relaytest.Account) bool { return account.Handle == handle }) {
					relaytest.Check(home.Admin.DeleteAccount(t.Context(), handle))
				}
			}
		}
		var residents []*relaytest.Account // of shard 1
		for index := 0; len(residents) < 4; index++ {
			if formerSize, created := home.ListShardSizes()[1], home.CreateAccount(fmt.Sprint("extra", index)); home.ListShardSizes()[1] > formerSize {
				residents = append(residents, created)
			}
		}
		keepOnly(residents)
		mesh.PublishEpoch()
		for _, resident := range residents { // so that a move has several pieces
			resident.SendAll(slices.Repeat([]client.Message{{To: "user0", Body: largeBody}}, 100)...)
			users[0].Deliver(resident, "kept")
		}
		keys := home.Keys.BackUp()
		home.Rebalance()
		listed := home.ListAccounts()
		moved := slices.DeleteFunc(residents, func(account *relaytest.Account) bool { return listed[account.Handle].MoveCounter == 0 })
		keepOnly(moved)
		expectShardSizes(home, 0, 0, 2)

		home.SetRoundTrip(600 * time.Millisecond)
		time.Sleep(8 * time.Second)
		home.StartRebalance()
		waitForMove(moved)
		time.Sleep(700 * time.Millisecond) // until the export is committed
		mesh.Partition(home)
		relaytest.WaitUntil("the rebalance has failed", func() bool { return home.HasProblem(problem.RebalanceFailed) })
		mesh.Heal()
		home.SetRoundTrip(0)
		home.WaitForReplicas(2)
		time.Sleep(5 * time.Second)
		expectShardSizes(home, 0, 0, 2)

		for _, account := range moved {
			account.ExpectBodies("kept")
			account.Move(relays[2])
		}
		for _, restart := range []func(){func() {}, home.Restart, func() { home.Stop(); keys.Restore(); home.Data.Wipe(); home.Start() }} {
			restart()
			home.WaitForShards(3)
			for _, account := range moved {
				expectMovedTo(account.At(home), relays[2])
			}
		}
	})
}

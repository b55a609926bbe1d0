package meshtest

// Invariant: a rebalance costs its accounts only time. They keep their messages, cursors and notices, whatever interrupts it.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const movesLargeAccounts = "process.max_rebalanced_account_bytes=1073741824"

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

// startSlowRebalance returns while one of two residents of relay 1 is being moved. Each has mailboxSize messages, and a pending send.
func startSlowRebalance(mesh *relaytest.Mesh, mailboxSize int, messageTimeout string) (sender, moving *relaytest.Account, residents []*relaytest.Account) {
	relays, users := mesh.Start(4)
	home := relays[1]
	residents = append(relaytest.AddResidents(mesh, home, 1), users[1])
	for _, resident := range residents {
		relaytest.FillMailbox(users[0], resident, mailboxSize)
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
		relaytest.WaitWithin(40*time.Second, "the moving account shows its notice", func() bool { return relaytest.HasNotice(moving) })
		home.Data.KeepFull()
		for _, peer := range peers {
			peer.Resume()
		}
		relaytest.WaitUntil("the account is served on the full disk", func() bool {
			return findMoving(residents) == nil && relaytest.GetError(moving.ReadEvents("", client.EventSent)) == nil
		})
		relaytest.ExpectCopyCount(moving, relaytest.LargeBody, mailboxSize)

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
			resident.ExpectBodies(append(slices.Repeat([]string{relaytest.LargeBody}, mailboxSize), "resumed", "after")...)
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
		residents := append(relaytest.AddResidents(mesh, home, 3), users[1])
		for _, resident := range residents {
			relaytest.FillMailbox(users[0], resident, 1000)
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
			relaytest.Check(relaytest.AcknowledgeOneEvent(t, resident))
		}
	})
}

func TestRebalanceWithoutReplicasShowsNoticesOnPollsAndStreams(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5, relaytest.ShortMessageTimeout)
		home := relays[4]
		residents := append(relaytest.AddResidents(mesh, home, 3), users[4])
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
			if !relaytest.HasNotice(resident) {
				t.Errorf("a poll of %s shows no notice 15 s after the deadline", resident)
			}
			relaytest.FinishWithin(12*time.Second, func() { resident.OpenStream().WaitForEvent(12*time.Second, "a notice", relaytest.IsFailure) })
		}
	})
}

func TestRebalanceLeavesLargeAccountsUntilTheLimitIsRaised(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home := relays[1]
		large := relaytest.AddResidents(mesh, home, 3)
		for _, resident := range large {
			relaytest.FillMailbox(users[0], resident, 200)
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
		residents := append(relaytest.AddResidents(mesh, home, 4), users[3])
		home.AddShards(2)
		for _, relay := range relays {
			relay.SetRoundTrip(80 * time.Millisecond)
		}
		var senders sync.WaitGroup
		for _, resident := range residents {
			relaytest.Go(t, &senders, func() {
				for _, result := range resident.TrySendAll(slices.Repeat([]client.Message{{To: "user0", Body: relaytest.LargeBody}}, 60)...) {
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
		residents := append(relaytest.AddResidents(mesh, home, 3), users[2])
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

// abandonRebalance moves two accounts from shard 1, where keys has them, to shard 2. Their move back is then abandoned.
func abandonRebalance(mesh *relaytest.Mesh) (moved []*relaytest.Account, keys relaytest.Backup) {
	mesh.AddRelay()
	home := mesh.AddRelay("delivery.commit_timeout=2s", "replica.discovery_timeout=2s")
	_, users := mesh.Start(4)
	residents := keepOnlySecondShard(mesh, home, 3, 4)
	for _, resident := range residents { // so that a move has several pieces
		resident.SendAll(slices.Repeat([]client.Message{{To: "user0", Body: relaytest.LargeBody}}, 100)...)
		users[0].Deliver(resident, "kept")
	}
	keys = home.Keys.BackUp()
	_, moved = rebalanceEvenly(residents)
	home.DeleteOtherAccounts(moved...)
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
	return moved, keys
}

// restoreKeys kills home, and starts it from keys with an empty data directory.
func restoreKeys(home *relaytest.Relay, keys relaytest.Backup) {
	home.Kill()
	keys.Restore()
	home.Data.Wipe()
	home.Start()
}

func TestAccountThatLeavesAfterAnAbandonedRebalanceIsRedirected(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		moved, keys := abandonRebalance(mesh)
		home, destination := moved[0].Home, mesh.Relays[2]
		for _, account := range moved {
			account.ExpectBodies("kept")
			account.Move(destination)
		}
		for _, restart := range []func(){func() {}, home.Restart, func() { home.Stop(); restoreKeys(home, keys) }} {
			restart()
			home.WaitForShards(3)
			for _, account := range moved {
				expectMovedTo(account.At(home), destination)
			}
		}
	})
}

func TestRestoreServesNoAbortedImportOfARebalance(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		moved, keys := abandonRebalance(mesh)
		home := moved[0].Home
		for _, restart := range []func(){func() { restoreKeys(home, keys) }, home.Restart} {
			restart()
			home.WaitForShards(3)
			for _, account := range moved {
				account.WaitForBodiesWithin(10*time.Second, "kept")
			}
		}
	})
}

// keepOnlySecondShard gives home shardCount shards. It returns accountCount accounts on shard 1, and deletes all others.
func keepOnlySecondShard(mesh *relaytest.Mesh, home *relaytest.Relay, shardCount, accountCount int) (residents []*relaytest.Account) {
	for index := range shardCount - 1 {
		home.CreateAccount(fmt.Sprint("spare", index))
	}
	home.AddShards(shardCount)
	for range accountCount {
		residents = append(residents, home.CreateAccountOnShard(1))
	}
	home.DeleteOtherAccounts(residents...)
	mesh.PublishEpoch()
	return residents
}

// startBeforeRebalance returns the four accounts of relay 2, whose second shard is empty.
func startBeforeRebalance(mesh *relaytest.Mesh) (users, residents []*relaytest.Account) {
	relays, users := mesh.Start(3)
	residents = append(relaytest.AddResidents(mesh, relays[2], 3), users[2])
	relays[2].AddShards(2)
	return users, residents
}

// rebalanceEvenly expects a rebalance to move half of residents.
func rebalanceEvenly(residents []*relaytest.Account) (staying, moved []*relaytest.Account) {
	home := residents[0].Home
	home.Rebalance()
	listed := home.ListAccounts()
	for _, resident := range residents {
		if listed[resident.Handle].MoveCounter == 0 {
			staying = append(staying, resident)
		} else {
			moved = append(moved, resident)
		}
	}
	if len(moved) != len(staying) {
		relaytest.Failf("the rebalance has moved %v and left %v, expected equal halves", moved, staying)
	}
	return staying, moved
}

func TestAcknowledgementAfterARebalanceEndsNoSubscriptionForGood(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, residents := startBeforeRebalance(mesh)
		stream, positions := residents[0].OpenStream(residents[1:]...), map[string]client.AccountCursor{}
		for _, resident := range residents {
			positions[resident.Handle] = client.AccountCursor{Account: resident.Handle, Token: resident.Token}
			users[0].Deliver(resident, "before")
		}
		rebalanceEvenly(residents)
		sendToAll(users[0], "after", residents)
		for index, waitingCount := 0, len(residents); waitingCount > 0; index++ { // it handles the events in order, and late
			relaytest.WaitUntil("the stream has another event", func() bool { return len(stream.ListEvents()) > index })
			event := stream.ListEvents()[index]
			position := positions[event.Account]
			switch {
			case event.Error == nil:
				position.Cursor = event.Cursor
				positions[event.Account] = position
				relaytest.Check(stream.Connection.Acknowledge(position))
				waitingCount -= strings.Count(event.Body, "after")
			case event.Error.IsTemporary():
				relaytest.Check(stream.Connection.Subscribe(position))
			default:
				t.Fatalf("the subscription of %s has ended with %v", event.Account, event.Error)
			}
		}
	})
}

func TestSendOnlySocketAcknowledgesOrEndsAfterARebalance(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, residents := startBeforeRebalance(mesh)
		sockets, hasEnded := make([]*client.Socket, len(residents)), make([]atomic.Bool, len(residents))
		for index, resident := range residents {
			sockets[index] = openSendOnlySocket(t, resident, &hasEnded[index])
		}
		rebalanceEvenly(residents)
		for index, resident := range residents {
			users[0].Deliver(resident, "probe")
			_ = sockets[index].Acknowledge(resident.ListEvents()[0].Cursor) // it may have ended
			relaytest.WaitWithin(30*time.Second, "the socket has acknowledged or ended", func() bool { return hasEnded[index].Load() || len(resident.ListBodies()) == 0 })
		}
	})
}

func openSendOnlySocket(t *testing.T, account *relaytest.Account, hasEnded *atomic.Bool) *client.Socket {
	socket := relaytest.Must(account.API().OpenSocket(t.Context(), client.SocketOptions{SendOnly: true}))
	go func() {
		defer socket.Close()
		for socket.Receive(&client.SocketEvent{}) == nil { //nolint:revive // it only waits for the end
		}
		hasEnded.Store(true)
	}()
	return socket
}

func TestFormerHomeNamesTheNewRelayForAccountsOfEveryShard(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		users, residents := startBeforeRebalance(mesh)
		home := residents[0].Home
		rebalanceEvenly(residents)
		for _, resident := range residents {
			resident.Move(users[1].Home)
			expectMovedTo(resident.At(home), users[1].Home)
		}
	})
}

func TestDeletedAccountIsNotSaidToHaveMovedToAnotherShard(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(3)
		home := relays[1]
		_, moved := rebalanceEvenly(keepOnlySecondShard(mesh, home, 3, 2))
		first := moved[0]
		first.Delete()
		home.Stop()
		var created client.Enrolment // on a stopped relay, it goes to shard 0
		relaytest.Check(json.Unmarshal([]byte(relaytest.Must(home.RunCommand("account", "create", first.Handle, "--force", "--json"))), &created))
		for _, step := range []func(){first.Delete, func() {}} {
			home.Restart()
			home.WaitForShards(3)
			step()
			for _, token := range []string{first.Token, created.Token} {
				first.WithToken(token).ExpectReadRefusal(client.CodeUnauthorized)
				relaytest.ExpectRefusal(relaytest.GetError(home.Client.Identify(t.Context(), token)), client.CodeUnauthorized)
			}
		}
	})
}

func TestStatusAsksForNoRebalanceThatMovesNothing(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(3)
		keepOnlySecondShard(mesh, relays[1], 2, 3)
		relays[1].Rebalance()
		expectStatusText(relays[1], "rebalance", false)
	})
}

package relay_test

import (
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// growToShards gives a relay with one shard more of them, and returns the restore of a backup from before.
func (r *testRelay) growToShards(count int) (restoreKeys func()) {
	r.stop()
	restoreKeys = r.backUpKeys()
	r.setMaxShards(count)
	r.start()
	r.waitForShards(count)
	return restoreKeys
}

func (r *testRelay) waitForAccountCounts(expected ...int) {
	r.t.Helper()
	apitest.WaitUntil(r.t, "the shards have the expected accounts, and the status has no problem", func() bool {
		status, _ := r.admin.GetStatus(r.t.Context())
		return len(status.Problems) == 0 && slices.EqualFunc(status.Shards, expected, func(shard client.Shard, count int) bool { return shard.Accounts == count })
	})
}

// streamNumbers sends consecutive numbers to recipient until stop is closed, and returns how many.
func streamNumbers(t *testing.T, sender *client.Account, recipient string, stop <-chan struct{}) (count int) {
	for {
		_, err := sender.Send(t.Context(), client.Message{To: recipient, Body: strconv.Itoa(count)})
		if err != nil {
			t.Errorf("message %d to %s: %v", count, recipient, err)
			return count
		}
		count++
		select {
		case <-stop:
			return count
		default:
		}
	}
}

func TestRebalancingUnderLoadKeepsMessagesOnceAndInOrderAndSurvivesAnOldBackup(t *testing.T) {
	relays := startRelays(t, 1, 1, 1)
	r := relays[0]
	restoreKeys := r.growToShards(4)
	if problems := r.waitForShards(4).Problems; !slices.Contains(problems, `Shard 0 has 26 of 26 accounts, and uses one core at most; run "hypermesh rebalance".`) {
		t.Errorf("problems are %q, expected advice to rebalance", problems)
	}
	handles, stop := r.listHandles(), make(chan struct{})
	sentCounts := make([]int, len(handles))
	var senders sync.WaitGroup
	for index, handle := range handles {
		sender := r.openAccount(handles[(index+1)%len(handles)])
		if index%2 == 0 {
			sender = relays[1].openAccount("bob")
		}
		senders.Go(func() { sentCounts[index] = streamNumbers(t, sender, handle, stop) })
	}
	apitest.RequireNoError(t, r.admin.Rebalance(t.Context()))
	r.waitForAccountCounts(7, 7, 6, 6)
	close(stop)
	senders.Wait()
	expectNumbers := func() {
		for index, handle := range handles {
			for number, body := range r.waitForBodies(handle, sentCounts[index]) {
				if body != strconv.Itoa(number) || number >= sentCounts[index] {
					t.Fatalf("message %d of %d to %s has the body %q", number, sentCounts[index], handle, body)
				}
			}
		}
	}
	expectNumbers()

	r.stop()
	restoreKeys()
	apitest.RequireNoError(t, os.RemoveAll(r.DataDirectory))
	r.start()
	r.waitForAccountCounts(7, 7, 6, 6)
	expectNumbers()
}

func TestMoveThatARestartInterruptedIsFinished(t *testing.T) {
	relays := startRelays(t, 1, 1)
	r := relays[0]
	r.growToShards(2)
	relays[1].sendToAll(r, "before")
	r.expectBodies("before")
	// The first step of a move is this export.
	apitest.RequireNoError(t, r.admin.ExportAccount(t.Context(), "alice", client.Move{To: r.waitForShards(2).Shards[1].RelayID}, io.Discard))
	r.stop()
	r.start()
	r.sendToAll(r, "after")
	r.expectBodies("before", "after")
	apitest.WaitUntil(t, "only the second shard has the account", func() bool {
		shards := r.waitForShards(2).Shards
		return shards[0].Accounts == 25 && shards[1].Accounts == 1
	})
}

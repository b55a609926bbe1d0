package storage

// Invariant: a disk that blocks writes delays no failure notice, shows in the status, and loses its relay the role of a replica.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestStalledDiskIsReportedAndHidesNoNotice(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Relay) *relaytest.Disk{
		"data": func(r *relaytest.Relay) *relaytest.Disk { return r.Data }, "keys": func(r *relaytest.Relay) *relaytest.Disk { return r.Keys },
	}, func(t *testing.T, mesh *relaytest.Mesh, selectDisk func(*relaytest.Relay) *relaytest.Disk) {
		relays, users := mesh.Start(6, relaytest.ShortMessageTimeout)
		sender, home := users[3], relays[3]
		sender.Deliver(users[5], "probe")
		relays[5].Kill()
		id := sender.Save(client.Message{To: "user5", Body: "waits"}).ID
		selectDisk(home).StallWrites()
		_, _ = sender.API().SendOnce(t.Context(), client.Message{To: "user0", Body: "starts a write"})
		relaytest.WaitWithin(30*time.Second, "the relay reports the stall", func() bool {
			return !home.IsReady() && strings.Contains(fmt.Sprint(home.GetStatus().Problems), "does not finish a write")
		})
		relaytest.WaitWithin(20*time.Second, "the sender has a notice", func() bool { return len(sender.ListOutcomes(id)) > 0 })
		selectDisk(home).Resume()
		home.WaitUntilReady()
		sender.Deliver(users[1], "after the stall")
	})
}

func TestStalledSecondReplicaIsReplacedAndDelaysNoStart(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"owner writes": true, "replica writes": false}, func(t *testing.T, mesh *relaytest.Mesh, isOwnerWriting bool) {
		relays, users := mesh.Start(12)
		owner := relays[11]
		time.Sleep(8 * time.Second) // a change of witnesses after the stall would reveal it
		owner.WaitForReplicas(2)
		stalled := owner.ListReplicas()[1]
		stalled.Keys.StallWrites()
		stalled.Data.StallWrites()
		writer := users[stalled.Index]
		if isOwnerWriting {
			writer = users[owner.Index]
		}
		_, _ = writer.API().SendOnce(t.Context(), client.Message{To: writer.Handle, Body: "starts a write"})
		relaytest.WaitUntil("the stalled replica is replaced", func() bool { return !slices.Contains(owner.ListReplicas(), stalled) })
		owner.WaitForReplicas(2)
		owner.LosePower()
		relaytest.FinishWithin(90*time.Second, owner.Restart)
	})
}

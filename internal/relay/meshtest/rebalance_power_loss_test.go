package meshtest

// Invariant: peers learn of a move counter only once its import is committed, so an import that a crash loses supersedes nothing.

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestAccountSurvivesAPowerLossDuringItsMoveAndAFullDisk(t *testing.T) {
	const writeLatency = 200 * time.Millisecond
	for delay := 800 * time.Millisecond; delay <= 2*time.Second; delay += writeLatency { // the import ends after about 1.2 s
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
				relays, users := mesh.Start(4)
				home := relays[1]
				residents := append(relaytest.AddResidents(mesh, home, 1), users[1])
				for _, resident := range residents {
					users[0].Deliver(resident, "before")
				}
				home.AddShards(2, "replica.min_commit_interval=500ms")
				home.Data.SetWriteLatency(writeLatency)
				home.StartRebalance()
				waitForMove(residents)
				time.Sleep(delay)
				home.LosePower()
				home.Data.SetWriteLatency(0)
				home.Data.KeepFull()
				home.Start()
				time.Sleep(time.Minute)

				home.Data.SetFreeBytes(1 << 40)
				for _, resident := range residents {
					relaytest.WaitUntil("the account is served", func() bool { return relaytest.GetError(resident.ReadEvents("", client.EventSent)) == nil })
					users[0].Deliver(resident, "after")
					resident.ExpectBodies("before", "after")
				}
			})
		})
	}
}

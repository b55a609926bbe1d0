package meshtest

// Invariant: a relay that accepts a data loss without any witness ends up above its last generation, whatever its clock shows.

import (
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestDataLossWithoutAWitnessLowersNoGeneration(t *testing.T) {
	type clockOffsets struct{ lostRun, recovery time.Duration }
	relaytest.RunTable(t, map[string]clockOffsets{
		"fast clock in the lost run": {lostRun: 10 * time.Minute},
		"slow clock in the recovery": {recovery: -10 * time.Minute},
	}, func(t *testing.T, mesh *relaytest.Mesh, offsets clockOffsets) {
		relays, users := mesh.Start(4)
		home, sender := relays[1], users[1]
		witnesses := mesh.ListRunningRelays(home)
		keys := prepareLogLoss(mesh, home).keys
		relaytest.RestartWithClockStep(offsets.lostRun, home)
		for range 3 { // each start raises the generation beyond the backup's
			home.WaitUntilReady()
			home.Restart()
		}
		sender.Deliver(users[2], "before")
		home.Kill()
		for range 4 {
			stranger := mesh.AddRelay()
			stranger.Start()
			stranger.WaitForEpoch(1)
		}
		for _, witness := range witnesses {
			witness.Stop()
		}
		keys.Restore()
		home.Data.Wipe()
		home.SetBootstrap(mesh.ListRunningRelays()...)
		home.StepClock(offsets.recovery - offsets.lostRun)
		home.Start()
		home.AcceptDataLoss()
		sender.ReissueToken()
		sender.Deliver(sender, "between")
		for _, witness := range witnesses {
			witness.Start()
		}
		time.Sleep(2 * time.Minute)

		if home.WaitUntilReady(); relaytest.GetRefusal(relaytest.GetError(sender.ReadEvents(""))).Code == client.CodeUnauthorized {
			sender.ReissueToken()
		}
		sender.WaitForBodies("between")
		sender.Deliver(users[2], "after")
		users[2].ExpectBodies("before", "after")
		if offsets.lostRun == 0 && strings.Contains(home.ReadLog(), "relay is restarting") {
			t.Error("the relay has started below its last generation, and had to restart")
		}
	})
}

package timing

// Invariant: a relay is not ready while it lacks the epoch that its peers use.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestRelayIsNotReadyOutsideTheNetworksEpoch(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		late := relays[4]
		late.SetConditions(config.Conditions{EpochDelay: clock.Duration{Duration: 10 * time.Second}})
		relays[5].Kill()
		number := mesh.PublishNewcomer(mesh.ListRunningRelays(late)...)
		relaytest.WaitUntil("the late relay is unready in the earlier epoch", func() bool {
			status := late.GetStatus()
			return status.Epoch == number-1 && !status.Ready
		})
		late.WaitForEpoch(number)
		users[3].Deliver(users[4], "hello")
	})
}

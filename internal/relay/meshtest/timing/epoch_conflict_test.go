package timing

// Invariant: a relay that cannot receive in its epoch is not ready.

import (
	"os"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestRelayWithAnotherManifestThanItsPeersIsNotReadyUntilTheNextEpoch(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		majority, minority, ledgerPath := relays[:3], relays[3], mesh.GetPath("publisher.key.ledger")
		oldLedger := relaytest.Must(os.ReadFile(ledgerPath))
		minority.Stop()
		mesh.PublishNewcomer()
		relaytest.Check(os.WriteFile(ledgerPath, oldLedger, 0o600)) // the publisher signs epoch 2 again
		mesh.Graph.AddNewcomer()
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "1s")
		for _, relay := range majority {
			relay.Stop()
		}
		minority.Start()
		mesh.UploadEpoch(minority)
		for _, step := range []func(*relaytest.Relay){(*relaytest.Relay).Start, (*relaytest.Relay).WaitUntilReady} {
			for _, relay := range majority {
				step(relay)
			}
		}
		time.Sleep(15 * time.Second)
		id := users[0].Send(users[3], "across the conflict").ID
		time.Sleep(15 * time.Second)
		if status := users[0].GetMessageStatus(id); status.State != client.StateDelivered && minority.IsReady() {
			t.Errorf("the relay is ready, but a message to it has the status %+v", status)
		}
		mesh.PublishNewcomer()
		users[1].Deliver(users[3], "in epoch 3")
	})
}

package meshtest

// Invariant: the status command shows a primary as caught up only if it has the log when the command begins.

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestStatusShowsNoErasedPrimaryAsCaughtUp(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(6)
		home := relays[1]
		home.WaitForReplicas(2)
		time.Sleep(time.Minute)
		primary := home.ListReplicas()[0]
		isCaughtUp := func() bool {
			var status client.RelayStatus
			relaytest.Check(json.Unmarshal([]byte(relaytest.Must(home.RunCommand("status", "--json"))), &status))
			return slices.ContainsFunc(status.Replicas, func(replica client.Replica) bool {
				return replica.Endpoint == primary.GetEndpoint() && replica.State == "caught_up"
			})
		}
		if !isCaughtUp() {
			t.Error("the running primary is not caught up, expected it to be")
		}
		primary.Kill()
		if primary.Data.Wipe(); isCaughtUp() {
			t.Error("the erased primary is caught up, expected another state")
		}
	})
}

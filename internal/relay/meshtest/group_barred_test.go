package meshtest

// Invariant: machines that a forced recovery has barred confirm nothing once they have reached its survivor.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestBarredMajorityStopsAtItsFirstContact(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		group.WaitForRedundancy()
		survivor, barred := group.Machines[0], group.Machines[1:]
		for _, machine := range barred {
			machine.Kill()
		}
		acceptDataLossAt(survivor)
		time.Sleep(3 * time.Second)
		for _, machine := range barred {
			machine.Start()
		}
		time.Sleep(5 * time.Second)
		saved := outsider.Send(member, "after the contact")
		time.Sleep(10 * time.Second)
		if state := relaytest.Must(outsider.API().GetMessageStatus(t.Context(), saved.ID)).State; state != client.StatePending {
			t.Errorf("the message is %s, expected that it waits for the survivor's second voter", state)
		}
	})
}

package meshtest

// Invariant: an announced rename does not stop its account at an adopted URL.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestAdoptedURLServesAHandleThroughTheLeadTimeOfItsRename(t *testing.T) {
	runAfterAdoption(t, func(t *testing.T, mesh *relaytest.Mesh, machines []*relaytest.Relay, accounts []*relaytest.Account, member *relaytest.Account) {
		present := accounts[0].WithHandle(accounts[0].Handle)
		accounts[0].Rename("renamed")
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "10m")
		mesh.UploadEpoch(member.Home)
		time.Sleep(time.Minute)
		for _, machine := range machines {
			relaytest.Must(present.At(machine).API().SendOnce(t.Context(), client.Message{To: member.Handle, Body: machine.String()}))
			relaytest.Must(present.At(machine).ReadEvents(""))
			present.At(machine).WithToken("hm_unknown").ExpectReadRefusal(client.CodeUnauthorized)
		}
	})
}

package meshtest

// Invariant: an announced rename does not stop its account at an adopted URL.

import (
	"slices"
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

			opener := present.WithHandle(present.ID).At(machine)
			sends := relaytest.Must(opener.API().OpenSendStream(t.Context()))
			codes, _ := exchangeLines(sends, buildLine(present, member, "line"), buildLine(present, member, "next"), buildLine(present.WithToken("hm_unknown"), member, "unknown"))
			if sends.Close(); !slices.Equal(codes, []client.Code{"", "", client.CodeUnauthorized}) {
				t.Errorf("the lines at %s have the codes %q, expected none, none and unauthorized", machine, codes)
			}
			position := client.AccountCursor{Account: present.Handle, Token: present.Token, Cursor: relaytest.Must(opener.ReadEvents("")).Cursor}
			if failures := relaytest.Must(opener.API().AcknowledgeBatch(t.Context(), []client.AccountCursor{position})); len(failures) > 0 {
				t.Errorf("the acknowledgement at %s fails with %v", machine, failures[0].Error)
			}
			events := opener.OpenStream()
			relaytest.Check(events.Connection.Subscribe(position))
			member.Send(opener, machine.String())
			events.WaitForEvent(time.Minute, "the message under the handle", func(event client.Event) bool {
				return event.Account == present.Handle && event.Body == machine.String()
			})
		}
	})
}

// This is an expected failure: the adopted relay has no record of an account that was created at its adopter, and a line cannot wait for all shards.
func TestAdoptedURLDeniesTheLineOfAnAdoptersAccountBeforeItsRename(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		relaytest.Must(startAdoption(member.Home, outsider.Home).Wait())
		present := member.WithHandle(member.Handle)
		sendLine := func(expected client.Code) {
			sends := relaytest.Must(outsider.API().OpenSendStream(t.Context()))
			codes, _ := exchangeLines(sends, buildLine(present, outsider, "line "+string(expected)))
			if sends.Close(); codes[0] != expected {
				t.Errorf("the line has the code %q, expected %q", codes[0], expected)
			}
		}
		sendLine("")
		member.Rename("renamed")
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "10m")
		mesh.UploadEpoch(member.Home)
		time.Sleep(time.Minute)
		sendLine(client.CodeUnauthorized)
	})
}

package meshtest

// Invariant: an export that its former home keeps does not bring back a token that the new home has revoked.

import (
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// revokeAfterMove moves account, with an unread message and a later failure notice, while its two homes cannot reach
// each other. It returns a token of the export that destination has revoked.
func revokeAfterMove(mesh *relaytest.Mesh, account, peer *relaytest.Account, formerHomes []*relaytest.Relay, destination *relaytest.Relay) *relaytest.Account {
	revoked := account.AddToken()
	peer.Deliver(account, "unread")
	peer.Home.Stop()
	pending := account.Send(peer, "pending")
	account.WaitForOutcome(pending.ID)
	peer.Home.Start()
	export := account.Export(destination)
	mesh.Partition(formerHomes...)
	account.Import(destination, export)
	revoked = revoked.At(destination)
	revoked.Revoke()
	return revoked
}

func TestAdoptedRelayDeniesATokenThatItHasRevokedAfterItsAccountsReturn(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		source := outsider.Home
		peer := mesh.ListRunningRelays(source)[0].CreateAccount("peer")
		mesh.PublishEpoch()
		relaytest.Must(startAdoption(member.Home, source).Wait())
		relaytest.Must(outsider.ReadEvents("")) // the source learns of its adopter
		revoked := revokeAfterMove(mesh, outsider.At(member.Home), peer, group.Machines, source)
		revoked.ExpectReadRefusal(client.CodeUnauthorized)
		position := client.AccountCursor{Account: revoked.Handle, Token: revoked.Token, Cursor: relaytest.Must(outsider.ReadEvents("")).Cursor}
		relaytest.ExpectRefusal(relaytest.Must(outsider.API().AcknowledgeBatch(t.Context(), []client.AccountCursor{position}))[0].Error, client.CodeUnauthorized)
	})
}

// This is an expected failure: until the former home hears of the import, it owes the account's failure notices to the tokens
// that it knows, and a cursor skips no event before them.
func TestFormerHomeServesARevokedTokenUntilItHearsOfTheImport(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		revoked := revokeAfterMove(mesh, users[0], users[1], []*relaytest.Relay{relays[0], relays[2], relays[3]}, relays[4])
		revoked.ExpectReadRefusal(client.CodeUnauthorized)
		page, err := revoked.At(relays[0]).API().ReadEvents(t.Context(), client.EventQuery{})
		if !slices.ContainsFunc(page.Events, func(event client.Event) bool { return event.Body == "unread" }) {
			t.Errorf("the former home gives %+v and the error %v, expected the unread message; remove the known issue", page.Events, err)
		}
	})
}

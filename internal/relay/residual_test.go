package relay_test

import (
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func TestPregeneratedAccountThatTheStoreLacksReturnsWithItsMailbox(t *testing.T) {
	relays := startRelays(t, 1, 1, 1)
	r := relays[0]
	relays[1].sendToAll(r, "unread")
	r.expectBodies("unread")
	r.stop()
	records, err := accountstore.Read(r.KeysDirectory)
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, accountstore.Write(r.KeysDirectory, slices.Delete(records, 0, 1)))
	r.start()
	if count := r.waitForShards(1).ResidualAccounts; count != 0 {
		t.Errorf("status has %d residual accounts, expected 0", count)
	}
	r.expectBodies("unread")
}

package overlay

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestForwardedShardStatementNamesTheHomeOnlyIfItsShardSignedIt(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		peer := newFaultyPeer(t)
		moved, shardKey := epochtest.Account(peer.view.epoch, peer.hosted), epochtest.Account(peer.view.epoch, peer.unhosted).Key
		statement := SignShardStatement(shardKey, identity.RelayID{1})
		expected := statement.relay
		if isForged {
			statement.relay, expected = identity.RelayID{2}, statement.shard
		}
		var actual identity.RelayID
		peer.subject.overlay.arbiter.surrenderAccount = func(_ accountKey, proof homeProof) { actual = proof.resolveHome(peer.subject.ID) }
		moved.MoveCounter++
		peer.sendFrame(statement)
		peer.sendFrame(movedFrame{moved.ID, homeProof{home: statement.shard, claim: moved.SignHostingClaim(statement.shard)}})
		if actual != expected {
			t.Errorf("with isForged = %t the home is %s, expected %s", isForged, actual, expected)
		}
	}
}

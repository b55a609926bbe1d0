package state_test

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// This is an expected failure: only its length bounds the list, so the lists of many accounts can exceed the log's capacity.
func TestWrittenToListIsNotChargedToTheCapacity(t *testing.T) {
	const peerCount = 512
	change := record.PeerListChange{List: record.ListWrittenTo, KeptCount: peerCount}
	for index := range peerCount {
		change.Peers = append(change.Peers, record.NewPeerPrefix(identity.AccountID{byte(index), byte(index >> 8)}))
	}
	replayed := replayRecords([]record.Record{{Kind: record.KindPeerList, Account: ownerID, PeerList: change}}, 0)
	if listedCount := len(replayed.FindAccount(ownerID).GetPeerList(record.ListWrittenTo)); listedCount != peerCount {
		t.Fatalf("the list has %d peers, expected %d", listedCount, peerCount)
	}
	if storedBytes := replayed.GetStoredBytes(); storedBytes > 0 {
		t.Errorf("the list is charged %d bytes, expected 0; remove the known issue", storedBytes)
	}
}

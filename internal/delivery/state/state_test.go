package state_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

var ownerID, peerID = identity.AccountID{1}, identity.AccountID{2}

type plainHost struct{}

func (plainHost) AllocateAccount() *state.Account { return new(state.Account) }
func (plainHost) AllocateMessage() *state.Message { return new(state.Message) }
func (plainHost) ReleaseMessage(*state.Message)   {}

// replayRecords applies the records from index start on. Each has its index as its position.
func replayRecords(records []record.Record, start int) *state.State {
	replayed := state.New(state.Config{Host: plainHost{}, Retention: time.Hour, HistoryChunkLength: 4})
	for index := start; index < len(records); index++ {
		replayed.Apply(0, &records[index], store.Position(index), 100)
	}
	replayed.SortMailboxes()
	return replayed
}

func newStamp(counter int) protocol.Sequence {
	return protocol.Sequence{Incarnation: 1, Counter: uint64(counter)}
}

func newEvent(roles record.Roles, eventType record.Type, counter int) record.Record {
	stamp := newStamp(counter)
	descriptor := protocol.Descriptor{ID: message.ID{byte(counter)}, Sequence: stamp, Origin: stamp, SavedAt: protocol.Timestamp{Epoch: 1}}
	return record.Record{Account: ownerID, Event: record.Event{Roles: roles, Type: eventType, Stamp: stamp, Descriptor: descriptor, Peer: peerID}}
}

func TestCompareNoticesEachMissingRecord(t *testing.T) {
	const bothRoles = record.RoleMailbox | record.RoleState
	failure := newEvent(record.RoleState, record.TypeFailed, 3)
	failure.Event.Outcome = record.OutcomeNo
	records := []record.Record{
		newEvent(bothRoles, record.TypeMessage, 1), newEvent(bothRoles, record.TypeSent, 2), newEvent(bothRoles, record.TypeSent, 3), failure,
		{Kind: record.KindKeyBinding, Account: ownerID, KeyBinding: record.KeyBinding{Key: 7, IDs: []message.ID{{2}}}},
		{Kind: record.KindPair, Account: ownerID, Peer: peerID, Pair: dedup.State{Watermark: newStamp(9)}},
		{Kind: record.KindHome, Account: ownerID, Home: record.Home{MoveCounter: 1}},
		{Kind: record.KindToken, Account: ownerID, Token: record.Token{Hash: message.TokenHash{1}, Status: record.TokenAdded}},
		{Kind: record.KindDevice, Account: ownerID, Device: &record.Device{Name: "phone"}},
		{Kind: record.KindBlock, Account: ownerID, Peer: peerID, Relation: record.RelationBlocked},
		{Kind: record.KindPolicy, Account: ownerID, Policy: record.Policy{MovedTo: 1}},
		{Kind: record.KindMoveState, Account: ownerID, MoveState: record.MoveState{ExportEpoch: 1}},
		{Kind: record.KindMergedStamps, Account: ownerID, MergedStamps: []protocol.Sequence{newStamp(1)}},
		{Kind: record.KindPendingTransfer, Account: ownerID, PendingTransfer: record.PendingTransfer{Record: []byte{1}}},
		{Kind: record.KindGaps, Account: ownerID, Gaps: dedup.Gaps{ListedFrom: 1}},
		{Kind: record.KindGaps, VoidGeneration: 1},
		{Kind: record.KindShard, ShardIndex: 1, ShardMembership: []byte{1}},
	}
	complete := replayRecords(records, 0)
	if err := state.Compare(complete, replayRecords(records, 0), nil); err != nil {
		t.Fatal(err)
	}
	for index := range records {
		incomplete := append([]record.Record(nil), records...)
		incomplete[index] = record.Record{Kind: record.KindClock}
		if err := state.Compare(complete, replayRecords(incomplete, 0), nil); !errors.Is(err, state.ErrDiverged) {
			t.Errorf("without record %d of kind %d, Compare returned %v, expected %v", index, records[index].Kind, err, state.ErrDiverged)
		}
	}
}

// A follower sees each event and then its copies, and a restart meets the copies first, after later events.
func TestReplayFromAnyTrimYieldsTheFollowersMailbox(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var records []record.Record
		positions := []int{0} // of the latest record of the event with each counter
		freedCounter, start := 0, 0
		for range 8 {
			for range random.IntN(20) {
				records, positions = append(records, newEvent(record.RoleMailbox, record.TypeMessage, len(positions))), append(positions, len(records))
			}
			start += random.IntN(len(records) - start + 1)
			for counter := freedCounter + 1; counter < len(positions); counter++ {
				if positions[counter] < start {
					records, positions[counter] = append(records, records[positions[counter]]), len(records)
				}
			}
			freedCounter += random.IntN(len(positions)-freedCounter) / 3
			records = append(records, record.Record{Kind: record.KindHome, Account: ownerID, Freed: newStamp(freedCounter)})
		}
		follower := replayRecords(records, 0)
		if err := state.Compare(follower, replayRecords(records, start), nil); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if expected := len(positions) - 1 - freedCounter; follower.EventCount() != expected {
			t.Fatalf("seed %d: the follower has %d events, expected %d", seed, follower.EventCount(), expected)
		}
	}
}

func TestAgesCountTicksBeforeStartClockAndTheClockAfterIt(t *testing.T) {
	const tickCount = 11
	receipt, tick := newEvent(record.RoleState, record.TypeDelivered, 1), record.Record{Kind: record.KindTick}
	follower, now := replayRecords(nil, 0), clock.Instant(5*time.Hour)
	applyTicks := func() {
		for range tickCount {
			now = now.Add(state.TickInterval)
			follower.Apply(now, &tick, 0, 0)
		}
	}
	follower.Apply(now, &receipt, 0, 100)
	applyTicks()
	follower.StartClock(now)
	applyTicks()
	// The first replayed tick proves no age.
	if age, expected := follower.History().ListResident(now, follower.FindAccount(ownerID))[0].Age, (2*tickCount-1)*state.TickInterval; age != expected {
		t.Fatalf("the age of the history is %v, expected %v", age, expected)
	}
}

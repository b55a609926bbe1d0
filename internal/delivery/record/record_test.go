package record

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func listTestRecords() []Record {
	account, peer := identity.AccountID{1}, identity.AccountID{2}
	sequence, timestamp := protocol.Sequence{Incarnation: 3, Counter: 400}, protocol.Timestamp{Epoch: 5, UnixMicro: 6}
	descriptor := protocol.Descriptor{ID: message.ID{7}, Sequence: sequence, Origin: sequence, SavedAt: timestamp, Lineage: 1 << 31}
	flagged := descriptor
	flagged.MayRepeatLostSend = true
	chunk := Chunk{First: sequence, Last: sequence, KeptAt: 9}
	chunk.AddEvent(KeptEvent{sequence, 9, message.ConversationID{6}, (&Event{Content: []byte{0, 0}}).Append(nil, account)})
	return []Record{
		{Kind: KindEvent, Account: account, Event: Event{
			Roles: RoleMailbox | RoleState, Stamp: sequence, Descriptor: descriptor, Peer: peer, PeerHandle: []byte("peer"),
			Epoch: 5, Floor: sequence, Hops: 2, Content: protocol.AppendContent(nil, &message.Content{Body: []byte("body")}),
		}},
		{Kind: KindEvent, Account: account, Event: Event{
			Roles: RoleState, Type: TypeFailed, Outcome: OutcomeNo, Reason: ReasonBlocked, PeerHandle: []byte("peer"), Deadline: 8, AnnouncedDeadline: 7, Attempts: 9,
		}},
		{Kind: KindEvent, Account: account, Event: Event{
			Roles: RoleState | RoleOverdue, Type: TypeSent, PeerHandle: []byte("peer"), NeedsKeyBinding: true, RemainingTime: 3e9, BootExpiry: clock.BootTime{BootID: 7, Milliseconds: 1 << 33}, Content: []byte{0, 0},
		}},
		{Kind: KindPair, Account: account, Peer: peer, Pair: dedup.State{
			Lineage: 8, FirstEpoch: 4, Watermark: sequence, Floor: sequence, Newest: timestamp, Accepted: []dedup.Accepted{{Sequence: sequence, ID: message.ID{7}, SavedAt: 9, MayBeLost: true}},
		}},
		{Kind: KindPair, Account: account, Peer: peer, Pair: dedup.State{Accepted: []dedup.Accepted{{Sequence: sequence, MayBeLost: true, IsFromEarlierVersion: true}}}},
		{Kind: KindReleased, Account: account, Peer: peer, Released: Released{2, dedup.Released{Fingerprints: []dedup.Fingerprint{{Hash: [8]byte{7}, SavedAt: 9}}, FormerCount: 1}}},
		{Kind: KindHistory, History: []HistoryEntry{{account, history.Entry{ID: message.ID{7}, Epoch: 5, Deadline: 8, Attempts: 9}}}},
		{Kind: KindGaps, Gaps: dedup.Gaps{Horizon: timestamp, CompleteFrom: 6}, NotifiedGeneration: 3},
		{Kind: KindGaps, Gaps: dedup.Gaps{CompleteFrom: 6, IsOpen: true}},
		{Kind: KindGaps, Account: account, Gaps: dedup.Gaps{ListedFrom: 4}},
		{Kind: KindGaps, Account: account, Gaps: dedup.Gaps{SharedKey: 9}},
		{Kind: KindToken, Account: account, Freed: sequence, Token: Token{message.TokenHash{4}, TokenAdded, mailbox.Cursor{Events: sequence}, 0}},
		{Kind: KindBlock, Account: account, Peer: peer, Relation: RelationBlocked},
		{Kind: KindBlock, Account: account, Peer: peer, Relation: RelationBlocked, BlockedIn: 1 << 33, SetIn: 1 << 34},
		{Kind: KindPolicy, Account: account, Policy: Policy{SetIn: [...]protocol.Incarnation{1, 0, 1 << 34}}},
		{Kind: KindHome, Account: account, Freed: sequence, Home: Home{0, 2, PhaseExported, 7}},
		{Kind: KindHome, Account: account, Home: Home{Lineage: 8}, Credentials: &Credentials{
			Handle: "alice",
			Keys:   identity.NewPrivateKeys([]identity.Seed{{1}, {2}}), InitialTokens: []message.TokenHash{{4}}, Departures: []Departure{{5, 6}},
		}},
		{Kind: KindBlock, Account: account, Peer: peer, Relation: RelationAllowed},
		{Kind: KindPeerList, Account: account, PeerList: PeerListChange{ListRequests, 5, []PeerPrefix{1 << 63, 2}}},
		{Kind: KindOperatorBlocks, OperatorBlocks: []identity.AccountID{account, peer}},
		{Kind: KindPolicy, Account: account, Policy: Policy{Preferences: message.Preferences{Accept: message.AcceptRequests, HistoryDays: 300}}},
		{Kind: KindEvent, Account: account, Event: Event{IsStranger: true, IsRequest: true, PeerHandle: []byte("peer"), Content: []byte{0, 0}}},
		{Kind: KindEvent, Account: account, Event: Event{Type: TypeTokenCreated, PeerHandle: []byte("peer"), Token: &message.CreatedToken{Hash: message.TokenHash{4}, Name: "phone", IsByOperator: true}}},
		{Kind: KindTranscriptChunk, Account: account, Chunk: chunk},
		{Kind: KindTranscriptItems, Account: account, TranscriptItems: []transcript.Item{{Last: sequence, Position: 1 << 40, Conversations: chunk.Conversations, KeptAt: 9, Size: 300}}},
		{Kind: KindTranscriptBounds, Account: account, TranscriptBounds: transcript.Bounds{Floor: sequence, Through: sequence, Cause: message.HistoryEvicted, Time: 9}},
		{Kind: KindMergedStamps, Account: account, MergedStamps: []protocol.Sequence{sequence}},
		{Kind: KindEvent, Account: account, Event: Event{Roles: RoleLate, LostStamp: sequence, PeerHandle: []byte("peer"), Content: []byte{0, 0}}},
		{Kind: KindToken, Account: account, Token: Token{Acknowledged: mailbox.Cursor{BeforeLoss: sequence}}},
		{Kind: KindTick},
		{Kind: KindRestrictionChoice, Account: account, Field: message.FieldIsSuspended, Policy: Policy{Restriction: message.Restriction{IsSuspended: true}}},
		{Kind: KindEvent, Account: account, Event: Event{Roles: RoleMailbox, IsTentative: true, PeerHandle: []byte("peer"), Content: []byte{0, 0}}},
		{Kind: KindConfirmation, Account: account, Stamp: sequence, Peer: peer, Pair: dedup.State{Watermark: sequence, Accepted: []dedup.Accepted{{Sequence: sequence}}}},
		{Kind: KindDiscard, Account: account, Stamp: sequence},
		{Kind: KindKeyBinding, Account: account, KeyBinding: KeyBinding{Key: 5, IDs: []message.ID{{7}, {8}}}},
		{Kind: KindMoveState, Account: account, MoveState: MoveState{ImportCancellation{5, 6, 7}, ImportCancellation{8, 9, 10}, 2, 1, 4, 3, message.Destination{Relay: 7, URLs: "https://a https://b", IsAdoption: true}, Deletion{Origin{11, 12}, 10, 13}, Loss{sequence, 9, true}}},
		{Kind: KindReplacement, Account: account, Replacement: Replacement{5, 6, 7, true}},
		{Kind: KindGaps, NotifiedGeneration: 7, VoidGeneration: 5},
		{Kind: KindToken, Account: account, Token: Token{Status: TokenReplaced, VoidGeneration: 5}},
		{Kind: KindQuarantine, Account: account, Quarantine: Quarantine{Origin{2, 3}, true, []byte("record")}},
		{Kind: KindPendingTransfer, Account: account, PendingTransfer: PendingTransfer{3, []byte("record")}},
		{Kind: KindTransferKey, Account: account, TransferKey: TransferKey{identity.PublicKey{1}, [32]byte{2}}},
		{Kind: KindHome, Account: account, Home: Home{0, 2, PhaseSuperseded, 7}},
		{Kind: KindAgedPair, Account: account, Peer: peer, PairAge: dedup.Age{IdleSeconds: 1, IncarnationSeconds: 2, Incarnation: 3}},
		{Kind: KindPurge, Account: account},
		{Kind: KindEvent, Account: account, Event: Event{Roles: RoleState, Descriptor: flagged, PeerHandle: []byte("peer"), Content: []byte{0, 0}}},
		{Kind: KindPair, Account: account, Peer: peer, Pair: dedup.State{MissingRetentionSeconds: 3300, Cutoff: sequence}},
		{Kind: KindPage, Page: []byte("page")},
		{Kind: KindRun, Run: Run{TablePairs, archive.Descriptor{ID: 1, Age: time.Minute, Newest: timestamp, ItemCount: 2, ByteCount: 3, DataPageCount: 1, Pages: []store.Position{4, 5}}, 6}},
		{Kind: KindEvictions, Evictions: []Eviction{{PairName: PairName{account, peer}}, {IsPartial: true, LastFingerprint: [8]byte{3}}}},
		{Kind: KindSharedEntries, Account: account, SharedEntries: []SharedEntry{
			{sequence, [2]ContentReference{{ContentKey{1}, 300}}}, {sequence, [2]ContentReference{{ContentKey{1}, 300}, {ContentKey{2}, 400}}},
		}},
		{Kind: KindEventReferences, Account: account, EventReferences: []EventReference{
			{mailbox.Entry{Stamp: sequence, Position: 1, Size: 2}, peer}, {mailbox.Entry{Class: mailbox.ClassFailed, RepeatsFailure: true}, identity.AccountID{}}, {Sender: peer},
		}},
		{Kind: KindCheckpoint, ReplayStart: 7},
		{Kind: KindContent, Content: SharedContent{ContentKey{1}, []byte{0, 0}}},
		{Kind: KindContentLocations, ContentLocations: []ContentLocation{{ContentKey{1}, 2, 2}, {ContentKey{3}, 4, 1 << 40}}},
		{Kind: KindEvent, Account: account, Event: Event{
			Type: TypeSent, Descriptor: protocol.Descriptor{FanOut: protocol.FanOut{LastIndex: 1}}, PeerHandle: []byte("peer"),
			SharedContent: ContentReference{ContentKey{1}, 2}, SharedList: ListReference{ContentReference{ContentKey{2}, 32}, 300},
			Deliveries: DeliveryList(nil).Add(peer, 3).Add(account, 4),
		}},
	}
}

func FuzzArchivedPair(f *testing.F) {
	sequence := protocol.Sequence{Incarnation: 3, Counter: 400}
	expected := ArchivedPair{Sender: identity.AccountID{2}, Generation: 3, Snapshot: dedup.Snapshot{
		State:    dedup.State{Lineage: 8, Watermark: sequence, Accepted: []dedup.Accepted{{Sequence: sequence, KeyValidUntil: clock.Instant(time.Hour)}}},
		Age:      dedup.Age{IdleSeconds: 1, IncarnationSeconds: 2, Incarnation: 3},
		Released: dedup.Released{Fingerprints: []dedup.Fingerprint{{Hash: [8]byte{7}, SavedAt: 9}}, FormerCount: 1},
	}}
	var decoded ArchivedPair
	if err := decoded.Decode(expected.Append(nil)); err != nil || !reflect.DeepEqual(decoded, expected) {
		f.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
	f.Add(expected.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second ArchivedPair
		if first.Decode(data) == nil && (second.Decode(first.Append(nil)) != nil || second.Sender != first.Sender) {
			t.Fatalf("the encoding of %+v does not decode to it", first)
		}
	})
}

func checkRoundTrip(t *testing.T, expected *Record) {
	t.Helper()
	var decoded Record
	if err := decoded.Decode(expected.Append(nil)); err != nil || !reflect.DeepEqual(&decoded, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}

func TestEveryKindRoundTrips(t *testing.T) {
	for _, expected := range listTestRecords() {
		checkRoundTrip(t, &expected)
	}
}

func TestPieceCannotChangeAnotherAccount(t *testing.T) {
	for _, foreign := range listTestRecords() {
		piece := Piece{Account: identity.AccountID{9}}
		piece.AddRecord(foreign.Append(nil))
		if _, _, err := DecodePiece(piece.Encode()); (err == nil) != (foreign.Kind == KindGaps) {
			t.Errorf("DecodePiece returned %v for another account's record of kind %d", err, foreign.Kind)
		}
	}
}

func FuzzRecord(f *testing.F) {
	for _, seed := range listTestRecords() {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Record
		if decoded.Decode(data) == nil {
			checkRoundTrip(t, &decoded)
		}
	})
}

func FuzzPiece(f *testing.F) {
	seed := Piece{Account: identity.AccountID{1}, MoveCounter: 1, Next: 2}
	seed.AddRecord(listTestRecords()[0].Append(nil))
	encoded := seed.Encode()
	f.Add(encoded[:len(encoded)-crc32.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		data = binary.LittleEndian.AppendUint32(slices.Clone(data), crc32.ChecksumIEEE(data))
		if piece, _, err := DecodePiece(data); err == nil && Version(data[0]) == BaseVersion && !bytes.Equal(piece.Encode(), data) {
			t.Fatalf("piece %+v does not encode to its input", piece)
		}
	})
}

func TestClockFieldsOfVersion2AreSkipped(t *testing.T) {
	sent := Record{Kind: KindEvent, Event: Event{Type: TypeSent, RemainingTime: time.Hour, AnnouncedDeadline: 7, Content: []byte{0, 0}}}
	encoded := sent.Append(nil)
	encoded[0] = 2 // which makes RemainingTime a clock offset
	var decoded Record
	if err := decoded.Decode(encoded); err != nil || decoded.Event.RemainingTime != 0 || decoded.Event.AnnouncedDeadline != 7 {
		t.Errorf("Decode() = %v with %+v, expected RemainingTime 0 and AnnouncedDeadline 7", err, decoded.Event)
	}
	reading := append((&Record{Kind: KindClock}).Append(nil), "boot, calendar time and offset"...)
	reading[0] = 2
	if err := decoded.Decode(reading); err != nil || decoded.Kind != KindClock {
		t.Errorf("Decode() = %v with kind %d, expected KindClock", err, decoded.Kind)
	}
}

func TestExportedChunkHasOnlyMessagesOfItsAccountInOrder(t *testing.T) {
	account, first, second := identity.AccountID{1}, protocol.Sequence{Counter: 1}, protocol.Sequence{Counter: 2}
	valid := (&Event{Content: protocol.AppendContent(nil, &message.Content{})}).Append(nil, account)
	for name, events := range map[string][]KeptEvent{
		"valid":           {{Stamp: first, Record: valid}, {Stamp: second, Record: valid}},
		"out of order":    {{Stamp: second, Record: valid}, {Stamp: first, Record: valid}},
		"beyond its last": {{Stamp: protocol.Sequence{Counter: 3}, Record: valid}},
		"another account": {{Stamp: first, Record: (&Event{Content: []byte{0, 0}}).Append(nil, identity.AccountID{2})}},
		"an outcome":      {{Stamp: first, Record: (&Event{Type: TypeFailed}).Append(nil, account)}},
		"damaged content": {{Stamp: first, Record: (&Event{Content: []byte{0xff}}).Append(nil, account)}},
	} {
		exported := Record{Kind: KindTranscriptChunk, Account: account, Chunk: Chunk{Last: second}}
		for _, event := range events {
			exported.Chunk.AddEvent(event)
		}
		if actual := exported.IsExportOf(account); actual != (name == "valid") {
			t.Errorf("%s: IsExportOf is %t", name, actual)
		}
	}
}

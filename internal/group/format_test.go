package group

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/wire"
)

var (
	exampleConfiguration = Configuration{
		Term: 5, Index: 7, Voters: []MemberID{1, 2, 4}, OutgoingVoters: []MemberID{1, 2, 3}, TargetVoters: []MemberID{1, 2, 4},
		LastID: 4, RecoveryTerms: []uint64{3},
	}
	exampleSnapshot   = snapshot{entryID{5, 8}, 300, 11, exampleConfiguration}
	exampleCheckpoint = checkpoint{member: 2, timeline: 9, term: 6, commit: 10, vote: 1, newest: exampleConfiguration, snapshot: exampleSnapshot}
	exampleEntry      = storedEntry{entryID{6, 12}, 300, 10, bundle.AppendRecord(bundle.New(nil), []byte("a"))}
)

// A change of these bytes needs a new storageVersion, and a decoder for the old one.
func TestStoredFormatIsStable(t *testing.T) {
	const configuration = "050704" + "03010204" + "03010203" + "03010204" + "0103"
	encodedCheckpoint, encodedEntry := appendCheckpoint(nil, &exampleCheckpoint, true), appendStoredEntry(nil, &exampleEntry)
	for expected, encoded := range map[string][]byte{
		"020209060a01" + configuration + "0508ac020b" + configuration + "01": encodedCheckpoint,
		"01060cac020a" + "02010061": encodedEntry,
		"10" + configuration:        encodeConfigurationEntry(&exampleConfiguration),
		"11ac02":                    encodeTrimEntry(300),
	} {
		if hex.EncodeToString(encoded) != expected {
			t.Errorf("the encoding is %x, expected %s", encoded, expected)
		}
	}
	reader := wire.NewReader(encodedCheckpoint[1:])
	if decoded, discardsEntries := readCheckpoint(&reader); reader.Finish() != nil || !discardsEntries || !reflect.DeepEqual(decoded, exampleCheckpoint) {
		t.Errorf("the checkpoint is decoded as %+v, expected %+v", decoded, exampleCheckpoint)
	}
	reader = wire.NewReader(encodedEntry[1:])
	if decoded := readStoredEntry(&reader); reader.Finish() != nil || !reflect.DeepEqual(decoded, exampleEntry) {
		t.Errorf("the entry is decoded as %+v, expected %+v", decoded, exampleEntry)
	}
}

func listExampleFrames() (frames [][]byte) {
	header := frameHeader{era: 3, canLead: true, spaceBytes: 1 << 30}
	frames = append(frames, appendFrame(nil, frame{frameHeader: header, report: &report{1, 2, 6, entryID{6, 12}, exampleConfiguration, []MemberID{1, 5}, true}}))
	for _, messageType := range messageTypes[1:] {
		frames = append(frames, appendFrame(nil, frame{frameHeader: header, message: &raftpb.Message{
			Type: &messageType, Term: new(uint64(6)), LogTerm: new(uint64(4)), Index: new(uint64(6)), Context: make([]byte, 8),
			Snapshot: &raftpb.Snapshot{Data: appendSnapshot(nil, &exampleSnapshot)},
			Entries: []*raftpb.Entry{
				{Term: new(uint64(5)), Data: encodeConfigurationEntry(&exampleConfiguration)}, {Term: new(uint64(6))},
				{Term: new(uint64(6)), Data: exampleEntry.data}, {Term: new(uint64(6)), Data: encodeTrimEntry(300)},
			},
		}}))
	}
	return frames
}

func TestMalformedFramesAreRefusedAndUnknownKindsSkipped(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader := w.waitForLeader()
	log := leader.log
	for _, data := range listExampleFrames() {
		if decoded, err := decodeFrame(data); err != nil || !bytes.Equal(appendFrame(nil, decoded), data) {
			t.Errorf("frame %x is decoded as %+v with the error %v", data, decoded, err)
		}
		for size := range data {
			if leader.member.Receive(w.now, 2, data[:size]) == nil {
				t.Errorf("the first %d bytes of frame %x are accepted", size, data)
			}
		}
		w.expectErrorText(leader.member.Receive(w.now, 2, append(slices.Clone(data), 0)), "malformed")
		w.expectErrorText(leader.member.Receive(w.now, leader.id, data), "sender is member 1")
		data[1] = 200
		w.checkError(leader.member.Receive(w.now, 2, data))
	}
	w.runFor(time.Second)
	w.checkError(log.Err())
}

func FuzzDecodeFrame(f *testing.F) {
	for _, data := range listExampleFrames() {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeFrame(data)
		if err != nil || decoded.message == nil && decoded.report == nil {
			return
		}
		encoded := appendFrame(nil, decoded)
		if again, err := decodeFrame(encoded); err != nil || len(encoded) > len(data) || !bytes.Equal(appendFrame(nil, again), encoded) {
			t.Fatalf("frame %x is encoded again as %x, whose decoding differs or has the error %v", data, encoded, err)
		}
	})
}

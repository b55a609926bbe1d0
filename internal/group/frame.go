package group

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// MaxFrameSize is the size limit of a frame, in bytes.
	MaxFrameSize = 62 << 10

	frameVersion = 1
	// maxAppendBytes bounds the entries of one frame, unless it has only one.
	maxAppendBytes = 40 << 10
	// maxEntryOverhead bounds what a frame adds to an entry's data.
	maxEntryOverhead = 12
)

// frameKind is a report, a clockMessage, or the Raft message with that index in messageTypes.
type frameKind uint8

const (
	kindReport frameKind = 0
	kindClock  frameKind = 11
)

var messageTypes = [...]raftpb.MessageType{
	1: raftpb.MsgApp, 2: raftpb.MsgAppResp, 3: raftpb.MsgHeartbeat, 4: raftpb.MsgHeartbeatResp, 5: raftpb.MsgSnap,
	6: raftpb.MsgPreVote, 7: raftpb.MsgPreVoteResp, 8: raftpb.MsgVote, 9: raftpb.MsgVoteResp, 10: raftpb.MsgTimeoutNow,
}

// CarriesLogData reports whether an encoded frame has entries or a snapshot, or must stay in order with those that do.
// All others are small and urgent, and should not wait behind these.
func CarriesLogData(encoded []byte) bool {
	kind := int(encoded[1])
	return kind < len(messageTypes) && (messageTypes[kind] == raftpb.MsgApp || messageTypes[kind] == raftpb.MsgSnap)
}

// frameHeader describes the sender.
type frameHeader struct {
	era        uint64
	canLead    bool  // it would accept a transfer of leadership
	spaceBytes int64 // that its disk can take
}

// report is what a member tells one that has no leader. See rejoin.go.
type report struct {
	query  uint64 // if not 0, the receiver is asked for a report with this value as answer
	answer uint64

	term   uint64
	last   entryID
	newest Configuration
	// pendingVoters are those of the log's last configuration, if that is later than newest.
	pendingVoters []MemberID
	isRejoining   bool
}

// frame has one of its bodies, or none if its kind is from a later release.
type frame struct {
	frameHeader
	message *raftpb.Message
	report  *report
	clock   *clockMessage
}

func appendFrame(buffer []byte, f frame) []byte {
	kind := kindReport
	if f.message != nil {
		kind = frameKind(slices.Index(messageTypes[:], f.message.GetType()))
	} else if f.clock != nil {
		kind = kindClock
	}
	buffer = wire.AppendBool(appendUvarints(append(buffer, frameVersion, byte(kind)), f.era, uint64(f.spaceBytes)), f.canLead)
	switch kind {
	case kindReport:
		return appendReport(buffer, f.report)
	case kindClock:
		return appendUvarints(buffer, f.clock.query, uint64(f.clock.reading.BootID), f.clock.reading.Milliseconds)
	}
	return appendMessage(buffer, f.message)
}

// decodeFrame returns a frame that does not alias data. Its message lacks From and To.
func decodeFrame(data []byte) (f frame, err error) {
	reader := wire.NewReader(data)
	if version := reader.Uint8(); version != frameVersion {
		return frame{}, fmt.Errorf("%w: frame version is %d, expected %d", wire.ErrMalformed, version, frameVersion)
	}
	kind := frameKind(reader.Uint8())
	f.era, f.spaceBytes, f.canLead = readNumber(&reader), int64(readNumber(&reader)), reader.Bool()
	switch {
	case len(data) > MaxFrameSize:
		reader.Fail()
	case kind == kindClock:
		f.clock = readClockMessage(&reader)
	case int(kind) >= len(messageTypes):
		reader.Rest()
	case kind == kindReport:
		f.report = readReport(&reader)
	default:
		f.message = readMessage(&reader, messageTypes[kind])
	}
	return f, reader.Finish()
}

func appendReport(buffer []byte, r *report) []byte {
	buffer = appendConfiguration(appendUvarints(buffer, r.query, r.answer, r.term, r.last.term, r.last.index), &r.newest)
	return wire.AppendBool(appendList(buffer, r.pendingVoters), r.isRejoining)
}

func readReport(reader *wire.Reader) *report {
	return &report{
		query: reader.Uvarint(), answer: reader.Uvarint(), term: readNumber(reader), last: readEntryID(reader),
		newest: readConfiguration(reader), pendingVoters: readAscendingList(reader, maxMemberID), isRejoining: reader.Bool(),
	}
}

func readClockMessage(reader *wire.Reader) *clockMessage {
	const maxMilliseconds = maxNumber / uint64(time.Millisecond)
	query, id, milliseconds := reader.Uvarint(), reader.Uvarint(), reader.Uvarint()
	if id > math.MaxUint32 || milliseconds > maxMilliseconds {
		reader.Fail()
	}
	return &clockMessage{query, clock.BootTime{BootID: uint32(id), Milliseconds: milliseconds}}
}

func appendMessage(buffer []byte, m *raftpb.Message) []byte {
	buffer = wire.AppendBool(appendUvarints(buffer, m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()), m.GetReject())
	switch m.GetType() {
	case raftpb.MsgApp:
		buffer = binary.AppendUvarint(buffer, uint64(len(m.Entries)))
		for _, entry := range m.Entries {
			buffer = wire.AppendBytes(binary.AppendUvarint(buffer, entry.GetTerm()), entry.Data)
		}
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		buffer = wire.AppendBytes(buffer, m.Context)
	case raftpb.MsgSnap:
		buffer = wire.AppendBytes(buffer, m.Snapshot.Data)
	}
	return buffer
}

func readMessage(reader *wire.Reader, messageType raftpb.MessageType) *raftpb.Message {
	// The message's fields are pointers, so one allocation holds their values.
	values := &struct {
		messageType                              raftpb.MessageType
		term, logTerm, index, commit, rejectHint uint64
		isRejected                               bool
	}{messageType, readNumber(reader), readNumber(reader), readNumber(reader), readNumber(reader), readNumber(reader), reader.Bool()}
	m := &raftpb.Message{
		Type: &values.messageType, Term: &values.term, LogTerm: &values.logTerm, Index: &values.index,
		Commit: &values.commit, RejectHint: &values.rejectHint, Reject: &values.isRejected,
	}
	if values.term == 0 { // the library would take the message for a local one
		reader.Fail()
	}
	switch messageType {
	case raftpb.MsgApp:
		m.Entries = readEntries(reader, entryID{values.logTerm, values.index}, values.term)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if m.Context = slices.Clone(reader.Bytes()); len(m.Context) != 0 && len(m.Context) != 8 { // the library's read counter
			reader.Fail()
		}
	case raftpb.MsgSnap:
		m.Snapshot = &raftpb.Snapshot{Data: slices.Clone(reader.Bytes())}
		s, err := decodeSnapshot(m.Snapshot.Data)
		if err != nil || s.last.index == 0 {
			reader.Fail()
		}
		m.Snapshot.Metadata = &raftpb.SnapshotMetadata{Term: &s.last.term, Index: &s.last.index, ConfState: s.configuration.buildConfState()}
	}
	return m
}

func readEntries(reader *wire.Reader, previous entryID, maxTerm uint64) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, reader.Count(2))
	for number := range entries {
		id, data := entryID{readNumber(reader), previous.index + 1}, reader.Bytes()
		if id.term < max(previous.term, 1) || id.term > maxTerm || !isValidEntry(id, data) {
			reader.Fail()
			return nil
		}
		entries[number], previous = &raftpb.Entry{Term: &id.term, Index: &id.index, Data: slices.Clone(data)}, id
	}
	return entries
}

package protocol

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// FrameKind is the second byte of a frame. A request ID follows it.
type FrameKind uint8

// The kinds of frame. docs/design/durability.md lists their bodies.
const (
	KindQuery FrameKind = iota + 1
	KindConfigure
	KindRetire
	KindRewind
	KindAppend
	KindFetch
	KindReport
	KindAck
	KindRecords
	KindAnnounce
	KindLocate
	KindLocation
	KindAnnounceLazily
	KindNoSpace
	KindHello
	KindWitnessing
	KindDismiss
	KindDeposit
	KindStatement
	KindSpaceLimit
	KindPing
	KindPong
	KindLostVersion
	KindReserve
	KindDiskStall
)

// RequestID pairs a reply with its request. Append and ack frames carry the ID of the rewind that
// opened their stream. Zero marks a report that nobody requested.
type RequestID uint64

// BeginFrame returns the header of a frame, in buffer's memory.
func BeginFrame(buffer []byte, kind FrameKind, id RequestID) []byte {
	return binary.AppendUvarint(append(buffer[:0], byte(link.ProtocolReplica), byte(kind)), uint64(id))
}

// AppendPosition appends position as a varint.
func AppendPosition(buffer []byte, position store.Position) []byte {
	return binary.AppendUvarint(buffer, uint64(position))
}

// ReadPosition fails reader if the value exceeds store.MaxPosition.
func ReadPosition(reader *wire.Reader) store.Position {
	position := store.Position(reader.Uvarint())
	if position > store.MaxPosition {
		reader.Fail()
		return 0
	}
	return position
}

// ReadBatch reads a position and the entries that follow it.
func ReadBatch(reader *wire.Reader) store.Batch {
	batch, isValid := store.ParseBatch(ReadPosition(reader), reader.Rest())
	if !isValid {
		reader.Fail()
	}
	return batch
}

// HelloFrame is the first frame of each end of a link. It is repeated when the receiver needs to know of a change.
type HelloFrame struct {
	MachineTags
	Secret Secret // for the receiver
	IsFull bool   // the sender stores no membership of the receiver, and will not be its witness
}

// AppendTo appends the encoding that ReadHelloFrame reads.
func (f HelloFrame) AppendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, f.Kernel), f.Machine)
	return wire.AppendBool(append(buffer, f.Secret[:]...), f.IsFull)
}

// ReadHelloFrame fails reader if the input is malformed.
func ReadHelloFrame(reader *wire.Reader) HelloFrame {
	f := HelloFrame{MachineTags: MachineTags{reader.Uint64(), reader.Uint64()}}
	reader.Fill(f.Secret[:])
	f.IsFull = reader.Bool()
	return f
}

// maxSealedMembershipSize bounds what an owner can make a replica store outside its log.
const maxSealedMembershipSize = 6 << 10

// ConfigureFrame gives a replica a membership, and thereby fences all earlier terms. As KindRetire
// it also deletes the replica's records. As KindAnnounce or KindAnnounceLazily it neither creates
// nor deletes a copy.
type ConfigureFrame struct {
	Version Version
	// MaxHeldLogs makes a relay refuse a new log if it already holds that many.
	MaxHeldLogs      uint8
	LogBytes         int64 // makes it refuse a new log for which it has no space
	SealedMembership []byte
	Named            []Member // by the membership
	IsRunning        bool     // the owner has no more use for the statements so far
}

// HasAlternatives is false once other relays have refused the owner, or if its commits wait for a learner.
func (f ConfigureFrame) HasAlternatives() bool { return f.MaxHeldLogs <= FairHeldLogs+1 }

// AppendTo appends the encoding that ReadConfigureFrame reads.
func (f ConfigureFrame) AppendTo(buffer []byte) []byte {
	buffer = AppendPosition(append(AppendVersion(buffer, f.Version), f.MaxHeldLogs), store.Position(f.LogBytes))
	return wire.AppendBool(AppendMembers(wire.AppendBytes(buffer, f.SealedMembership), f.Named), f.IsRunning)
}

// ReadConfigureFrame fails reader if the input is malformed.
func ReadConfigureFrame(reader *wire.Reader) ConfigureFrame {
	f := ConfigureFrame{ReadVersion(reader), reader.Uint8(), int64(ReadPosition(reader)), reader.Bytes(), ReadMembers(reader), reader.Bool()}
	if len(f.SealedMembership) == 0 || len(f.SealedMembership) > maxSealedMembershipSize || len(f.Named) > MaxMembers+WitnessCount {
		reader.Fail()
	}
	return f
}

// RewindFrame opens a stream of append frames at position. The replica discards its records from
// there on, or all of them if IsReset.
type RewindFrame struct {
	Term     Term
	Position store.Position
	IsReset  bool
	// CompleteAt is the position that the replica must reach before it may report itself complete.
	CompleteAt  store.Position
	Fingerprint uint64 // of the owner's record before position, or 0
	IsSuffix    bool   // the owner has live records before the copy
}

// AppendTo appends the encoding that ReadRewindFrame reads.
func (f RewindFrame) AppendTo(buffer []byte) []byte {
	buffer = AppendPosition(binary.LittleEndian.AppendUint64(buffer, uint64(f.Term)), f.Position)
	buffer = AppendPosition(wire.AppendBool(buffer, f.IsReset), f.CompleteAt)
	return wire.AppendBool(binary.LittleEndian.AppendUint64(buffer, f.Fingerprint), f.IsSuffix)
}

// ReadRewindFrame fails reader if the input is malformed.
func ReadRewindFrame(reader *wire.Reader) RewindFrame {
	return RewindFrame{Term(reader.Uint64()), ReadPosition(reader), reader.Bool(), ReadPosition(reader), reader.Uint64(), reader.Bool()}
}

// Urgency says when a replica syncs and how it acknowledges. An unreliable acknowledgement saves a packet.
type Urgency uint8

// The urgencies, in ascending order.
const (
	UrgencyLazy   Urgency = iota // sync within LazySyncInterval
	UrgencyCommit                // sync now
	UrgencyProbe                 // sync now; reliable acknowledgement, even if nothing is new
)

// AppendHeader precedes the batch of an append frame, which may be empty.
type AppendHeader struct {
	Urgency    Urgency
	TrimBefore store.Position
}

// AppendTo appends the encoding that ReadAppendHeader reads.
func (h AppendHeader) AppendTo(buffer []byte) []byte {
	return AppendPosition(append(buffer, byte(h.Urgency)), h.TrimBefore)
}

// ReadAppendHeader fails reader if the input is malformed.
func ReadAppendHeader(reader *wire.Reader) AppendHeader {
	h := AppendHeader{Urgency(reader.Uint8()), ReadPosition(reader)}
	if h.Urgency > UrgencyProbe {
		reader.Fail()
	}
	return h
}

// AckFrame says that a replica has synced the stream up to a position.
type AckFrame struct {
	Synced store.Position
	Space  SpaceLevel
}

// AppendTo appends the encoding that ReadAckFrame reads.
func (f AckFrame) AppendTo(buffer []byte) []byte {
	return append(AppendPosition(buffer, f.Synced), byte(f.Space))
}

// ReadAckFrame fails reader if the input is malformed.
func ReadAckFrame(reader *wire.Reader) AckFrame {
	f := AckFrame{ReadPosition(reader), SpaceLevel(reader.Uint8())}
	if f.Space > SpaceExceeded {
		reader.Fail()
	}
	return f
}

// SpaceLimitFrame tells an owner how much space a replica has for its log. None is sent while that could limit nothing.
type SpaceLimitFrame struct {
	End      store.Position // beyond which records may be refused; never zero
	Capacity int64          // the size at which the log would be told SpaceLow
}

// AppendTo appends the encoding that ReadSpaceLimitFrame reads.
func (f SpaceLimitFrame) AppendTo(buffer []byte) []byte {
	return AppendPosition(AppendPosition(buffer, f.End), store.Position(f.Capacity))
}

// ReadSpaceLimitFrame fails reader if the input is malformed.
func ReadSpaceLimitFrame(reader *wire.Reader) SpaceLimitFrame {
	return SpaceLimitFrame{ReadPosition(reader), int64(ReadPosition(reader))}
}

// PingFrame asks a replica whether a stream is open. As KindPong it says so.
type PingFrame struct{ StreamID RequestID }

// AppendTo appends the encoding that ReadPingFrame reads.
func (f PingFrame) AppendTo(buffer []byte) []byte {
	return binary.AppendUvarint(buffer, uint64(f.StreamID))
}

// ReadPingFrame fails reader if the input is malformed.
func ReadPingFrame(reader *wire.Reader) PingFrame { return PingFrame{RequestID(reader.Uvarint())} }

// FetchFrame requests the records that start in [from, limit). Repeating the request ID only
// raises the limit.
type FetchFrame struct{ From, Limit store.Position }

// AppendTo appends the encoding that ReadFetchFrame reads.
func (f FetchFrame) AppendTo(buffer []byte) []byte {
	return AppendPosition(AppendPosition(buffer, f.From), f.Limit)
}

// ReadFetchFrame fails reader if the input is malformed.
func ReadFetchFrame(reader *wire.Reader) FetchFrame {
	return FetchFrame{ReadPosition(reader), ReadPosition(reader)}
}

// CopyState is what a replica can say about its copy of a log.
type CopyState uint8

// The states, in ascending order of what the copy proves.
const (
	CopyAbsent     CopyState = iota // it knows nothing of the owner, or only from a restored disk
	CopyRetired                     // the owner had it deleted; the membership names the successors
	CopyIncomplete                  // it may lack records that the replica has acknowledged
	CopyComplete
)

// Report is a replica's durable state. It answers query, configure and rewind frames.
type Report struct {
	State            CopyState
	SealedMembership []byte
	Extent
	Fingerprint    uint64 // of the last record
	IsSuffix       bool   // live records precede the copy
	MayHaveEvicted bool   // qualifies CopyAbsent
}

// IsReliable reports whether the relay's disk shows no sign of having lost a later membership.
func (r Report) IsReliable() bool { return r.State == CopyRetired || r.State == CopyComplete }

// AppendTo appends the encoding that ReadReport reads.
func (r Report) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(buffer, byte(r.State)), r.SealedMembership)
	buffer = r.Extent.AppendTo(buffer)
	return wire.AppendBool(wire.AppendBool(binary.LittleEndian.AppendUint64(buffer, r.Fingerprint), r.IsSuffix), r.MayHaveEvicted)
}

// ReadReport fails reader if the input is malformed.
func ReadReport(reader *wire.Reader) Report {
	r := Report{State: CopyState(reader.Uint8()), SealedMembership: reader.Bytes(), Extent: readExtent(reader)}
	r.Fingerprint, r.IsSuffix, r.MayHaveEvicted = reader.Uint64(), reader.Bool(), reader.Bool()
	if r.State > CopyComplete {
		reader.Fail()
	}
	return r
}

// SpaceLevel is what a replica tells an owner about the space for its log.
type SpaceLevel uint8

// The levels, in descending order of space.
const (
	SpaceAmple    SpaceLevel = iota
	SpaceLow                 // the owner should move its log, and refuses new messages if it cannot
	SpaceExceeded            // the replica needs the space back, and loses the log unless it is the primary
)

// MachineTags are hashes of Machine.KernelID and Machine.MachineID. The second is zero without a MachineID.
type MachineTags struct{ Kernel, Machine uint64 }

// IsSameMachine compares two results of one receiver.
func (t MachineTags) IsSameMachine(other MachineTags) bool {
	return t.Kernel == other.Kernel || t.Machine != 0 && t.Machine == other.Machine
}

// IsForOwner reports whether a named relay sends that kind to an owner.
func (kind FrameKind) IsForOwner() bool {
	switch kind {
	case KindReport, KindAck, KindPong, KindRecords, KindNoSpace, KindHello, KindWitnessing, KindStatement, KindSpaceLimit, KindLostVersion, KindDiskStall:
		return true
	default:
		return false
	}
}

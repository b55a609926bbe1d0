package replica

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// frameKind is the second byte of a frame. A request ID follows it.
type frameKind uint8

const (
	kindQuery frameKind = iota + 1
	kindConfigure
	kindRetire
	kindRewind
	kindAppend
	kindFetch
	kindReport
	kindAck
	kindRecords
	kindAnnounce
	kindLocate
	kindLocation
	kindAnnounceLazily
	kindNoSpace
	kindHello
	kindWitnessing
	kindDismiss
	kindDeposit
	kindStatement
	kindRoom
	kindPing
	kindPong
	kindLostVersion
	kindReserve
	kindDiskStall
)

// requestID pairs a reply with its request. Append and ack frames carry the ID of the rewind that
// opened their stream. Zero marks a report that nobody requested.
type requestID uint64

func beginFrame(buffer []byte, kind frameKind, id requestID) []byte {
	return binary.AppendUvarint(append(buffer[:0], byte(link.ProtocolReplica), byte(kind)), uint64(id))
}

func appendPosition(buffer []byte, position store.Position) []byte {
	return binary.AppendUvarint(buffer, uint64(position))
}

func readPosition(reader *wire.Reader) store.Position {
	position := store.Position(reader.Uvarint())
	if position > store.MaxPosition {
		reader.Fail()
		return 0
	}
	return position
}

// readBatch reads a position and the entries that follow it.
func readBatch(reader *wire.Reader) store.Batch {
	batch, isValid := store.ParseBatch(readPosition(reader), reader.Rest())
	if !isValid {
		reader.Fail()
	}
	return batch
}

// helloFrame is the first frame of each end of a link. It is repeated when the receiver needs to know of a change.
type helloFrame struct {
	machineTags
	token  token // for the receiver
	isFull bool  // the sender stores no membership of the receiver, and will not be its witness
}

func (f helloFrame) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, f.kernel), f.machine)
	return wire.AppendBool(append(buffer, f.token[:]...), f.isFull)
}

func readHelloFrame(reader *wire.Reader) helloFrame {
	f := helloFrame{machineTags: machineTags{reader.Uint64(), reader.Uint64()}}
	reader.Fill(f.token[:])
	f.isFull = reader.Bool()
	return f
}

// maxSealedMembershipSize bounds what an owner can make a replica store outside its log.
const maxSealedMembershipSize = 6 << 10

// configureFrame gives a replica a membership, and thereby fences all earlier terms. As kindRetire
// it also deletes the replica's records. As kindAnnounce or kindAnnounceLazily it neither creates
// nor deletes a copy.
type configureFrame struct {
	version version
	// maxHeldLogs makes a relay refuse a new log if it already holds that many.
	maxHeldLogs      uint8
	logBytes         int64 // makes it refuse a new log for which it has no space
	sealedMembership []byte
	named            []member // by the membership
	isRunning        bool     // the owner has no more use for the statements so far
}

// hasAlternatives is false once other relays have refused the owner, or if its commits wait for a recruit.
func (f configureFrame) hasAlternatives() bool { return f.maxHeldLogs <= fairHeldLogs+1 }

func (f configureFrame) appendTo(buffer []byte) []byte {
	buffer = appendPosition(append(appendVersion(buffer, f.version), f.maxHeldLogs), store.Position(f.logBytes))
	return wire.AppendBool(appendMembers(wire.AppendBytes(buffer, f.sealedMembership), f.named), f.isRunning)
}

func readConfigureFrame(reader *wire.Reader) configureFrame {
	f := configureFrame{readVersion(reader), reader.Uint8(), int64(readPosition(reader)), reader.Bytes(), readMembers(reader), reader.Bool()}
	if len(f.sealedMembership) == 0 || len(f.sealedMembership) > maxSealedMembershipSize || len(f.named) > maxMembers+witnessCount {
		reader.Fail()
	}
	return f
}

// rewindFrame opens a stream of append frames at position. The replica discards its records from
// there on, or all of them if isReset.
type rewindFrame struct {
	term     term
	position store.Position
	isReset  bool
	// completeAt is the position that the replica must reach before it may report itself complete.
	completeAt  store.Position
	fingerprint uint64 // of the owner's record before position, or 0
	isSuffix    bool   // the owner has live records before the copy
}

func (f rewindFrame) appendTo(buffer []byte) []byte {
	buffer = appendPosition(binary.LittleEndian.AppendUint64(buffer, uint64(f.term)), f.position)
	buffer = appendPosition(wire.AppendBool(buffer, f.isReset), f.completeAt)
	return wire.AppendBool(binary.LittleEndian.AppendUint64(buffer, f.fingerprint), f.isSuffix)
}

func readRewindFrame(reader *wire.Reader) rewindFrame {
	return rewindFrame{term(reader.Uint64()), readPosition(reader), reader.Bool(), readPosition(reader), reader.Uint64(), reader.Bool()}
}

// urgency says when a replica syncs and how it acknowledges. An unreliable acknowledgement saves a packet.
type urgency uint8

const (
	urgencyLazy   urgency = iota // sync within lazySyncInterval
	urgencyCommit                // sync now
	urgencyProbe                 // sync now; reliable acknowledgement, even if nothing is new
)

// appendHeader precedes the batch of an append frame, which may be empty.
type appendHeader struct {
	urgency    urgency
	trimBefore store.Position
}

func (h appendHeader) appendTo(buffer []byte) []byte {
	return appendPosition(append(buffer, byte(h.urgency)), h.trimBefore)
}

func readAppendHeader(reader *wire.Reader) appendHeader {
	h := appendHeader{urgency(reader.Uint8()), readPosition(reader)}
	if h.urgency > urgencyProbe {
		reader.Fail()
	}
	return h
}

// ackFrame says that a replica has synced the stream up to a position.
type ackFrame struct {
	synced store.Position
	space  spaceLevel
}

func (f ackFrame) appendTo(buffer []byte) []byte {
	return append(appendPosition(buffer, f.synced), byte(f.space))
}

func readAckFrame(reader *wire.Reader) ackFrame {
	f := ackFrame{readPosition(reader), spaceLevel(reader.Uint8())}
	if f.space > spaceOverdrawn {
		reader.Fail()
	}
	return f
}

// roomFrame tells an owner how much space a replica has for its log. None is sent while that could limit nothing.
type roomFrame struct {
	end      store.Position // beyond which records may be refused; never zero
	capacity int64          // the size at which the log would be told spaceLow
}

func (f roomFrame) appendTo(buffer []byte) []byte {
	return appendPosition(appendPosition(buffer, f.end), store.Position(f.capacity))
}

func readRoomFrame(reader *wire.Reader) roomFrame {
	return roomFrame{readPosition(reader), int64(readPosition(reader))}
}

// pingFrame asks a replica whether a stream is open. As kindPong it says so.
type pingFrame struct{ streamID requestID }

func (f pingFrame) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(buffer, uint64(f.streamID))
}

func readPingFrame(reader *wire.Reader) pingFrame { return pingFrame{requestID(reader.Uvarint())} }

// fetchFrame requests the records that start in [from, limit). Repeating the request ID only
// raises the limit.
type fetchFrame struct{ from, limit store.Position }

func (f fetchFrame) appendTo(buffer []byte) []byte {
	return appendPosition(appendPosition(buffer, f.from), f.limit)
}

func readFetchFrame(reader *wire.Reader) fetchFrame {
	return fetchFrame{readPosition(reader), readPosition(reader)}
}

// copyState is what a replica can say about its copy of a log.
type copyState uint8

const (
	copyAbsent     copyState = iota // it knows nothing of the owner, or only from a restored disk
	copyRetired                     // the owner had it deleted; the membership names the successors
	copyIncomplete                  // it may lack records that the replica has acknowledged
	copyComplete
)

// report is a replica's durable state. It answers query, configure and rewind frames.
type report struct {
	state            copyState
	sealedMembership []byte
	extent
	fingerprint    uint64 // of the last record
	isSuffix       bool   // live records precede the copy
	mayHaveEvicted bool   // qualifies copyAbsent
}

// isReliable reports whether the relay's disk shows no sign of having lost a later membership.
func (r report) isReliable() bool { return r.state == copyRetired || r.state == copyComplete }

func (r report) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(buffer, byte(r.state)), r.sealedMembership)
	buffer = r.extent.appendTo(buffer)
	return wire.AppendBool(wire.AppendBool(binary.LittleEndian.AppendUint64(buffer, r.fingerprint), r.isSuffix), r.mayHaveEvicted)
}

func readReport(reader *wire.Reader) report {
	r := report{state: copyState(reader.Uint8()), sealedMembership: reader.Bytes(), extent: readExtent(reader)}
	r.fingerprint, r.isSuffix, r.mayHaveEvicted = reader.Uint64(), reader.Bool(), reader.Bool()
	if r.state > copyComplete {
		reader.Fail()
	}
	return r
}

// Package record defines the log records of the delivery state machine, which are also the
// contents of an account's export. Each record states a fact without reference to earlier records,
// so a replay can start wherever the log was trimmed.
//
//	version | kind | account ID (16) | fields of the kind
package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxSize is the size limit of a record, in bytes.
const MaxSize = 32 << 10

// MaxAccepted is the limit on the number of items in one record of KindPair or KindMergedStamps.
const MaxAccepted = 512

// Kind selects the fields of a Record.
type Kind uint8

// The kinds of record.
const (
	KindEvent             Kind = iota // Event
	KindPair                          // Peer, Pair: a change to what the account remembers about sender Peer
	KindHistory                       // History: delivered messages of any accounts
	KindGaps                          // Gaps of the account; or without one, Gaps of the relay, NotifiedGeneration and VoidGeneration
	KindToken                         // Token, Freed
	KindBlock                         // Peer, Relation, BlockedIn, SetIn
	KindHome                          // Home, Freed, Credentials
	KindPurge                         // deletes the account's events, outgoing messages, tokens and settings
	KindMergedStamps                  // MergedStamps
	KindTick                          // a minute of uptime has passed since the previous one
	KindAgedPair                      // as KindPair, and PairAge
	KindDevice                        // Device
	KindPolicy                        // Policy
	KindRewoundPair                   // Peer, Pair: the watermark and floor that replace forged ones
	KindAgedHistory                   // as KindHistory, and HistoryAge
	KindShard                         // ShardIndex, ShardMembership: an entry of the shard registry
	KindMoveState                     // MoveState
	KindPendingTransfer               // PendingTransfer
	KindTransferKey                   // TransferKey
	KindReleased                      // Peer, Released
	KindClock                         // obsolete: a reading of the clocks, which is skipped
	KindKeyBinding                    // KeyBinding
	KindQuarantine                    // Quarantine
	KindPage                          // Page: a page of an archive.Run, which has no effect until a record of KindRun names it
	KindRun                           // Run
	KindEvictions                     // Evictions
	KindEventReferences               // EventReferences
	KindCheckpoint                    // ReplayStart
	KindConfirmation                  // Stamp, Peer, Pair: the tentative message at Stamp is accepted, and makes that change to its pair
	KindDiscard                       // Stamp: the event at Stamp is removed
	KindReplacement                   // Replacement
	KindPeerList                      // PeerList
	KindOperatorBlocks                // OperatorBlocks
	KindContent                       // Content: that of the events that refer to it
	KindContentLocations              // ContentLocations
	KindTranscriptChunk               // Chunk
	KindTranscriptItems               // TranscriptItems
	KindTranscriptBounds              // TranscriptBounds
	KindSharedEntries                 // SharedEntries
	KindRestrictionChoice             // Field, Policy: what the operator has set; it is stored only in a Quarantine
	kindLimit
)

// TokenStatus says whether a token opens its account.
type TokenStatus uint8

// The statuses of a token.
const (
	TokenInitial TokenStatus = iota // valid if the keys directory lists it
	TokenAdded
	TokenRevoked
	TokenVoid     // opens nothing, but keeps its events and its device until it is replaced or revoked
	TokenReplaced // was void, and another token has its device
	tokenStatusLimit
)

// Token is the durable state of one bearer token.
type Token struct {
	Hash         message.TokenHash
	Status       TokenStatus
	Acknowledged mailbox.Cursor
	// VoidGeneration is the log's Record.VoidGeneration when the token was issued or imported. A higher one voids it.
	VoidGeneration uint64
}

// HasEnded reports whether the token was revoked or replaced, which is final.
func (t Token) HasEnded() bool { return t.Status == TokenRevoked || t.Status == TokenReplaced }

// HistoryEntry is a history.Entry with the ID of its account. Entry.Account is not stored.
type HistoryEntry struct {
	Sender identity.AccountID
	history.Entry
}

// Record is a decoded record. Only the fields of its Kind are meaningful.
type Record struct {
	Kind    Kind
	Account identity.AccountID // zero in the kinds that concern no single account
	Event   Event
	Peer    identity.AccountID
	Pair    dedup.State
	PairAge dedup.Age
	Stamp   protocol.Sequence
	History []HistoryEntry
	Gaps    dedup.Gaps
	Token   Token
	Freed   protocol.Sequence // mailbox.Mailbox.Freed
	Device  *Device
	Policy  Policy
	Home    Home

	Credentials        *Credentials        // nil if the keys directory has the only copy, and Home.Lineage is 0
	HistoryAge         time.Duration       // in whole seconds; at least so long ago were the messages delivered
	NotifiedGeneration uint64              // the latest data loss that the accounts have been told of
	VoidGeneration     uint64              // the latest data loss that has voided all earlier tokens, or 0
	MergedStamps       []protocol.Sequence // stamps of messages that a late log tail must not add
	Relation           Relation
	Field              message.PolicyField
	BlockedIn          protocol.Incarnation // of a block that a later home may lack, or 0
	SetIn              protocol.Incarnation // in which the owner chose Relation, or 0; see Replacement.Covers
	MoveState          MoveState
	PendingTransfer    PendingTransfer
	Quarantine         Quarantine
	Replacement        Replacement
	TransferKey        TransferKey
	Released           Released
	KeyBinding         KeyBinding
	PeerList           PeerListChange
	OperatorBlocks     []identity.AccountID // the whole list, sorted
	Chunk              Chunk
	TranscriptBounds   transcript.Bounds
	ShardIndex         uint8
	ShardMembership    []byte // sealed; empty until the shard may hold an account
	Content            SharedContent

	// These name positions, so they mean nothing in an export or a late tail.
	Page             []byte
	Run              Run
	Evictions        []Eviction
	EventReferences  []EventReference
	ContentLocations []ContentLocation
	TranscriptItems  []transcript.Item
	SharedEntries    []SharedEntry
	ReplayStart      store.Position // a replay of the records from there up to this one, or any later one, yields the whole state
}

// GetPairSender returns the sender of the pair of r.Account that r concerns, if there is one.
func (r *Record) GetPairSender() (sender identity.AccountID, concernsPair bool) {
	switch r.Kind {
	case KindEvent:
		return r.Event.Peer, r.Event.Type == TypeMessage
	case KindPair, KindAgedPair, KindRewoundPair, KindReleased, KindConfirmation:
		return r.Peer, true
	}
	return sender, false
}

// Append appends the encoding of r.
func (r *Record) Append(buffer []byte) []byte {
	if r.Kind == KindEvent {
		return r.Event.Append(buffer, r.Account)
	}
	buffer = appendHeader(buffer, r.Kind, r.Account)
	switch r.Kind {
	case KindAgedPair:
		for _, value := range [...]uint64{uint64(r.PairAge.IdleSeconds), uint64(r.PairAge.IncarnationSeconds), uint64(r.PairAge.Incarnation)} {
			buffer = binary.AppendUvarint(buffer, value)
		}
		fallthrough
	case KindPair, KindRewoundPair:
		buffer = appendPair(buffer, r.Peer, &r.Pair)
	case KindConfirmation:
		buffer = appendPair(r.Stamp.Append(buffer), r.Peer, &r.Pair)
	case KindDiscard:
		buffer = r.Stamp.Append(buffer)
	case KindAgedHistory:
		buffer = binary.AppendUvarint(buffer, uint64(r.HistoryAge/time.Second))
		fallthrough
	case KindHistory:
		for index := range r.History {
			entry := &r.History[index]
			buffer = binary.AppendUvarint(append(append(buffer, entry.Sender[:]...), entry.ID[:]...), entry.Epoch)
			buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(entry.Deadline)), uint64(entry.Attempts))
		}
	case KindGaps:
		buffer = binary.AppendUvarint(binary.AppendUvarint(r.Gaps.Horizon.Append(buffer), r.NotifiedGeneration), r.Gaps.CompleteFrom)
		buffer = r.Gaps.AutoRetryHorizon.Append(buffer)
		buffer = binary.AppendUvarint(wire.AppendBool(buffer, r.Gaps.IsOpen), r.Gaps.ListedFrom)
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint32(buffer, uint32(r.Gaps.SharedKey)), r.VoidGeneration)
	case KindToken:
		buffer = append(append(buffer, r.Token.Hash[:]...), byte(r.Token.Status))
		buffer = r.Freed.Append(r.Token.Acknowledged.Notices.Append(r.Token.Acknowledged.Events.Append(buffer)))
		if beforeLoss := r.Token.Acknowledged.BeforeLoss; !beforeLoss.IsZero() || r.Token.VoidGeneration != 0 {
			buffer = binary.AppendUvarint(beforeLoss.Append(buffer), r.Token.VoidGeneration)
		}
	case KindDevice:
		buffer = r.Device.append(buffer)
	case KindPolicy:
		buffer = r.Policy.append(buffer)
	case KindRestrictionChoice:
		buffer = r.Policy.append(append(buffer, byte(r.Field)))
	case KindBlock:
		buffer = append(append(buffer, r.Peer[:]...), byte(r.Relation))
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(r.BlockedIn)), uint64(r.SetIn))
	case KindPeerList:
		buffer = r.PeerList.append(buffer)
	case KindOperatorBlocks:
		buffer = appendAccountIDs(buffer, r.OperatorBlocks)
	case KindTranscriptChunk:
		buffer = r.Chunk.append(buffer)
	case KindTranscriptItems:
		buffer = appendTranscriptItems(buffer, r.TranscriptItems)
	case KindTranscriptBounds:
		buffer = appendTranscriptBounds(buffer, r.TranscriptBounds)
	case KindHome:
		buffer = r.appendHome(buffer)
	case KindMoveState:
		buffer = r.MoveState.append(buffer)
	case KindPendingTransfer:
		buffer = append(binary.AppendUvarint(buffer, r.PendingTransfer.Index), r.PendingTransfer.Record...)
	case KindQuarantine:
		buffer = r.Quarantine.append(buffer)
	case KindReplacement:
		buffer = r.Replacement.append(buffer)
	case KindTransferKey:
		buffer = append(append(buffer, r.TransferKey.PublicKey[:]...), r.TransferKey.PairKey[:]...)
	case KindReleased:
		buffer = r.Released.append(append(buffer, r.Peer[:]...))
	case KindKeyBinding:
		buffer = r.KeyBinding.append(buffer)
	case KindShard:
		buffer = wire.AppendBytes(append(buffer, r.ShardIndex), r.ShardMembership)
	case KindPage:
		buffer = append(buffer, r.Page...)
	case KindRun:
		buffer = r.Run.append(buffer)
	case KindEvictions:
		buffer = appendEvictions(buffer, r.Evictions)
	case KindEventReferences:
		buffer = appendEventReferences(buffer, r.EventReferences)
	case KindSharedEntries:
		buffer = appendSharedEntries(buffer, r.SharedEntries)
	case KindContent:
		buffer = append(append(buffer, r.Content.Key[:]...), r.Content.Encoded...)
	case KindContentLocations:
		buffer = appendContentLocations(buffer, r.ContentLocations)
	case KindCheckpoint:
		buffer = binary.AppendUvarint(buffer, uint64(r.ReplayStart))
	case KindMergedStamps:
		for _, stamp := range r.MergedStamps {
			buffer = stamp.Append(buffer)
		}
	}
	return buffer
}

// Decode decodes data into r, reusing r's slices. Page, Content and the byte slices of Event and Chunk alias data.
func (r *Record) Decode(data []byte) error {
	if len(data) > MaxSize {
		return fmt.Errorf("record has %d bytes, the limit is %d", len(data), MaxSize)
	}
	reader := wire.NewReader(data)
	found := reader.Uint8()
	if found < 1 || Version(found) > LatestVersion {
		return fmt.Errorf("record has format version %d, this software reads versions 1 to %d", found, LatestVersion)
	}
	r.Kind = readEnum(&reader, kindLimit)
	reader.Fill(r.Account[:])
	switch r.Kind {
	case KindEvent:
		r.Event.read(&reader, found)
	case KindAgedPair:
		r.PairAge.IdleSeconds, r.PairAge.IncarnationSeconds = uint32(reader.Uvarint()), uint32(reader.Uvarint())
		r.PairAge.Incarnation = protocol.Incarnation(reader.Uvarint())
		fallthrough
	case KindPair, KindRewoundPair:
		r.Peer = readPair(&reader, &r.Pair, found)
	case KindConfirmation:
		r.Stamp = protocol.ReadSequence(&reader)
		r.Peer = readPair(&reader, &r.Pair, found)
	case KindDiscard:
		r.Stamp = protocol.ReadSequence(&reader)
	case KindHistory, KindAgedHistory:
		r.readHistory(&reader)
	case KindGaps:
		r.Gaps, r.NotifiedGeneration, r.VoidGeneration = dedup.Gaps{Horizon: protocol.ReadTimestamp(&reader)}, reader.Uvarint(), 0
		if found > 1 {
			r.Gaps.CompleteFrom, r.Gaps.AutoRetryHorizon = reader.Uvarint(), protocol.ReadTimestamp(&reader)
			r.Gaps.IsOpen = reader.Len() > 0 && reader.Bool()
			if reader.Len() > 0 {
				r.Gaps.ListedFrom = reader.Uvarint()
			}
			if reader.Len() > 0 {
				r.Gaps.SharedKey = protocol.KeyTag(reader.Uint32())
			}
		}
		if found > 2 {
			r.VoidGeneration = reader.Uvarint()
		}
	case KindToken:
		reader.Fill(r.Token.Hash[:])
		r.Token.Status = readEnum(&reader, tokenStatusLimit)
		r.Token.Acknowledged = mailbox.Cursor{Events: protocol.ReadSequence(&reader), Notices: protocol.ReadSequence(&reader)}
		r.Freed = protocol.ReadSequence(&reader)
		if reader.Len() > 0 {
			r.Token.Acknowledged.BeforeLoss = protocol.ReadSequence(&reader)
		}
		if r.Token.VoidGeneration = 0; reader.Len() > 0 {
			r.Token.VoidGeneration = reader.Uvarint()
		}
	case KindDevice:
		r.Device = readDevice(&reader, found)
	case KindRestrictionChoice:
		r.Field = readEnum(&reader, message.PolicyFieldCount)
		fallthrough
	case KindPolicy:
		r.Policy = readPolicy(&reader, found)
	case KindBlock:
		reader.Fill(r.Peer[:])
		r.Relation, r.BlockedIn, r.SetIn = readEnum(&reader, relationLimit), 0, 0
		if reader.Len() > 0 {
			r.BlockedIn = protocol.Incarnation(reader.Uvarint())
		}
		if found > 2 && reader.Len() > 0 {
			r.SetIn = protocol.Incarnation(reader.Uvarint())
		}
	case KindPeerList:
		r.PeerList.read(&reader)
	case KindOperatorBlocks:
		r.OperatorBlocks = readAccountIDs(&reader)
	case KindTranscriptChunk:
		r.Chunk.read(&reader)
	case KindTranscriptItems:
		r.TranscriptItems = readTranscriptItems(&reader, r.TranscriptItems[:0])
	case KindTranscriptBounds:
		r.TranscriptBounds = readTranscriptBounds(&reader)
	case KindHome:
		r.readHome(&reader, found)
	case KindMoveState:
		r.MoveState = readMoveState(&reader, found)
	case KindPendingTransfer:
		r.PendingTransfer = readPendingTransfer(&reader)
	case KindQuarantine:
		r.Quarantine = readQuarantine(&reader)
	case KindReplacement:
		r.Replacement = readReplacement(&reader)
	case KindTransferKey:
		reader.Fill(r.TransferKey.PublicKey[:])
		reader.Fill(r.TransferKey.PairKey[:])
	case KindReleased:
		reader.Fill(r.Peer[:])
		r.Released = readReleased(&reader)
	case KindClock:
		reader.Rest()
	case KindKeyBinding:
		r.KeyBinding = readKeyBinding(&reader)
	case KindShard:
		r.ShardIndex, r.ShardMembership = reader.Uint8(), bytes.Clone(reader.Bytes())
	case KindPage:
		r.Page = reader.Rest()
	case KindRun:
		r.Run.read(&reader)
	case KindEvictions:
		r.Evictions = readEvictions(&reader, r.Evictions[:0])
	case KindEventReferences:
		r.EventReferences = readEventReferences(&reader, r.EventReferences[:0])
	case KindSharedEntries:
		r.SharedEntries = readSharedEntries(&reader, r.SharedEntries[:0])
	case KindContent:
		reader.Fill(r.Content.Key[:])
		r.Content.Encoded = reader.Rest()
	case KindContentLocations:
		r.ContentLocations = readContentLocations(&reader, r.ContentLocations[:0])
	case KindCheckpoint:
		r.ReplayStart = store.Position(reader.Uvarint())
	case KindMergedStamps:
		for r.MergedStamps = nil; reader.Len() > 0; {
			r.MergedStamps = append(r.MergedStamps, protocol.ReadSequence(&reader))
		}
	}
	if found < 3 && slices.Contains(kindsWithMergeFields, r.Kind) {
		reader.Rest()
	}
	return reader.Finish()
}

// kindsWithMergeFields are the kinds that, before version 3, end in fields that ordered the settings of late tails.
var kindsWithMergeFields = []Kind{KindGaps, KindBlock, KindDevice, KindPolicy, KindMoveState}

func (r *Record) readHistory(reader *wire.Reader) {
	r.History, r.HistoryAge = r.History[:0], 0
	if r.Kind == KindAgedHistory {
		r.HistoryAge = time.Duration(uint32(reader.Uvarint())) * time.Second
	}
	for reader.Len() > 0 {
		var entry HistoryEntry
		reader.Fill(entry.Sender[:])
		reader.Fill(entry.ID[:])
		entry.Epoch, entry.Deadline, entry.Attempts = reader.Uvarint(), int64(reader.Uint64()), uint32(reader.Uvarint())
		r.History = append(r.History, entry)
	}
}

func appendHeader(buffer []byte, kind Kind, account identity.AccountID) []byte {
	return append(append(buffer, byte(kind.GetVersion()), byte(kind)), account[:]...)
}

func readEnum[T ~uint8](reader *wire.Reader, limit T) T {
	value := T(reader.Uint8())
	if value >= limit {
		reader.Fail()
		return 0
	}
	return value
}

package state

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// This file holds what an account keeps after a data loss or a conflict of homes. All of it outlasts record.KindPurge, except
// the merged stamps of events.

// MergedStamps returns the stamps of the messages that a late tail must not add, in order.
func (a *Account) MergedStamps() []protocol.Sequence { return a.data.readRare().mergedStamps }

// IsMerged reports whether stamp is in MergedStamps.
func (a *Account) IsMerged(stamp protocol.Sequence) bool {
	_, found := slices.BinarySearchFunc(a.data.readRare().mergedStamps, stamp, protocol.Sequence.Compare)
	return found
}

func (d *rareData) addMergedStamps(stamps []protocol.Sequence) {
	for _, stamp := range stamps {
		if index, found := slices.BinarySearchFunc(d.mergedStamps, stamp, protocol.Sequence.Compare); !found {
			d.mergedStamps = slices.Insert(d.mergedStamps, index, stamp)
		}
	}
}

// ReplacementIncarnation is that of the merged stamp of an applied record.Replacement, whose repetition would remove the
// successor's messages. No event has such a stamp, and it moves with the account.
const ReplacementIncarnation = math.MaxUint64

// purgeMergedStamps removes the stamps that describe a purged mailbox. An import brings those of its own mailbox.
func (d *rareData) purgeMergedStamps() {
	d.mergedStamps = slices.DeleteFunc(d.mergedStamps, func(stamp protocol.Sequence) bool { return stamp.Incarnation != ReplacementIncarnation })
}

// PendingTransfer is an encoded record that the account's present home has yet to commit.
type PendingTransfer struct {
	Index   uint64
	Content string
}

type pendingTransfers struct {
	records   []PendingTransfer // by Index
	contents  map[string]bool   // of records
	byteCount int64
	nextIndex uint64
	keys      []record.TransferKey
}

// noTransfers is shared, and never written.
var noTransfers pendingTransfers

func (d *rareData) getTransfers() *pendingTransfers {
	if d.transfers == nil {
		d.transfers = &pendingTransfers{contents: map[string]bool{}}
	}
	return d.transfers
}

func (a *Account) readTransfers() *pendingTransfers {
	return cmp.Or(a.data.readRare().transfers, &noTransfers)
}

// PendingTransfers returns the account's pending transfers, by Index.
func (a *Account) PendingTransfers() []PendingTransfer { return a.readTransfers().records }

// CountPendingTransfers returns the length of PendingTransfers.
func (a *Account) CountPendingTransfers() int { return len(a.PendingTransfers()) }

// HasPendingTransfer reports whether one of PendingTransfers has that content.
func (a *Account) HasPendingTransfer(encoded []byte) bool {
	return a.readTransfers().contents[string(encoded)]
}

// NextTransferIndex returns an Index above those of all PendingTransfers.
func (a *Account) NextTransferIndex() uint64 { return a.readTransfers().nextIndex }

// TransferKeys returns the keys that seal PendingTransfers once the account's own are deleted.
func (a *Account) TransferKeys() []record.TransferKey { return a.readTransfers().keys }

// applyRecord applies a record of record.KindPendingTransfer, which compaction may have repeated.
func (s *pendingTransfers) applyRecord(applied record.PendingTransfer) {
	offset, found := slices.BinarySearchFunc(s.records, applied.Index, func(stored PendingTransfer, index uint64) int { return cmp.Compare(stored.Index, index) })
	switch {
	case len(applied.Record) == 0:
		for _, removed := range s.records[:offset] {
			delete(s.contents, removed.Content)
			s.byteCount -= int64(len(removed.Content))
		}
		clear(s.records[:offset])
		s.records, s.nextIndex = s.records[offset:], max(s.nextIndex, applied.Index)
	case !found:
		added := PendingTransfer{applied.Index, string(applied.Record)}
		s.records, s.contents[added.Content] = slices.Insert(s.records, offset, added), true
		s.nextIndex, s.byteCount = max(s.nextIndex, added.Index+1), s.byteCount+int64(len(added.Content))
	}
}

func (s *pendingTransfers) addKey(key record.TransferKey) {
	if !slices.Contains(s.keys, key) {
		s.keys = append(s.keys, key)
	}
}

// QuarantineSubject is a record's kind, followed by what tells it from the account's other records of that kind.
type QuarantineSubject string

// FindQuarantineSubject returns "" unless late can be in the quarantine.
func FindQuarantineSubject(late *record.Record, origin record.Origin) QuarantineSubject {
	subject := []byte{byte(late.Kind)}
	switch {
	case late.Kind == record.KindHome && late.Credentials != nil && (len(late.Credentials.Keys) > 0 || late.Home.Phase == record.PhaseDiscarded):
		return QuarantineSubject(binary.BigEndian.AppendUint32(subject, uint32(late.Home.Lineage)))
	case late.Kind == record.KindPurge, late.Kind == record.KindPolicy: // another generation may be of another branch of the log
		return QuarantineSubject(binary.BigEndian.AppendUint64(subject, origin.Generation))
	case late.Kind == record.KindMoveState && late.MoveState.NotifiedGeneration > 0: // an earlier loss, which began a branch of the log
		return QuarantineSubject(binary.BigEndian.AppendUint64(subject, late.MoveState.NotifiedGeneration))
	case late.Kind == record.KindBlock:
		return QuarantineSubject(append(subject, late.Peer[:]...))
	case late.Kind == record.KindRestrictionChoice:
		return QuarantineSubject(append(subject, byte(late.Field)))
	case late.Kind == record.KindDevice:
		return QuarantineSubject(append(subject, late.Device.Hash[:]...))
	case late.Kind == record.KindToken: // one that is withheld
		return QuarantineSubject(append(subject, late.Token.Hash[:]...))
	case late.Kind == record.KindEvent: // one that is withheld
		return QuarantineSubject(append(late.Event.Stamp.Append(subject), late.Event.ID[:]...))
	case late.Kind == record.KindOperatorBlocks, late.Kind == record.KindReplacement: // see salvage.NewRecreationMarker
		return QuarantineSubject(subject)
	case late.Kind == record.KindDiscard && late.Stamp.IsZero(): // see salvage.Summary.FindLateRecreation
		return QuarantineSubject(subject)
	}
	return ""
}

// FindQuarantineEntry returns the account's entry for subject. Its Record can be decoded.
func (a *Account) FindQuarantineEntry(subject QuarantineSubject) (entry record.Quarantine, found bool) {
	entry, found = a.data.readRare().quarantined[subject]
	return entry, found
}

// QuarantineEntries yields the account's entries in the order of their subjects.
func (a *Account) QuarantineEntries(yield func(record.Quarantine) bool) {
	if len(a.data.readRare().quarantined) == 0 {
		return
	}
	for _, subject := range slices.Sorted(maps.Keys(a.data.readRare().quarantined)) {
		if !yield(a.data.readRare().quarantined[subject]) {
			return
		}
	}
}

// HasPendingQuarantine reports whether the operator has yet to decide on one of QuarantineEntries.
func (a *Account) HasPendingQuarantine() bool { return a.data.readRare().pendingQuarantineCount > 0 }

// setQuarantineEntry skips an entry that this version cannot decode, and so could not apply.
func (d *rareData) setQuarantineEntry(entry record.Quarantine) {
	var late record.Record
	if late.Decode(entry.Record) != nil {
		return
	}
	if d.quarantined == nil {
		d.quarantined = map[QuarantineSubject]record.Quarantine{}
	}
	subject := FindQuarantineSubject(&late, entry.Origin)
	if d.quarantined[subject].IsPending {
		d.pendingQuarantineCount--
	}
	if d.quarantined[subject] = entry; entry.IsPending {
		d.pendingQuarantineCount++
	}
}

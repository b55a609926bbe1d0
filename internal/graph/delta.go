package graph

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A delta turns a base snapshot into a target snapshot. The delta from the empty snapshot is the
// compact form of a whole snapshot. It omits everything that can be derived: followers, offsets and
// lookup tables.
//
//	magic[8] baseHash[32] targetHash[32] targetHeader[32]
//	(unchangedAccounts:varint edit:u8 fields)*       ends with editEnd
//	(unchangedRows:varint count:varint gap:varint*)* ends with count 0
//
// A row lists the follows that appear or disappear, as gaps between ascending target indexes.
// Follows of removed accounts disappear implicitly, and shifted indexes cost nothing.
const deltaMagic = "HMDELTA1"

// MaxDeltaOverhead is the most by which the delta from the empty snapshot exceeds the target's size.
const MaxDeltaOverhead = 128

// An edit is editEnd, editRemove, or a set of the other bits, which say which fields follow.
const (
	editEnd = 0
	editID  = 1 << (iota - 1) // the account is new
	editHandle
	editKey
	editStake
	editRemove
)

var errRevisedDelta = errors.New("a delta needs snapshots without revisions")

// noIndex stands for an account that only one of two snapshots has.
const noIndex Index = math.MaxUint32

// NewEmpty returns the snapshot without accounts.
func NewEmpty() *Snapshot {
	snapshot, err := new(Builder).Build()
	if err != nil {
		panic(err) // only on a big-endian platform, where no other snapshot opens either
	}
	return snapshot
}

// DeltaInfo is what a delta claims about itself. ApplyDelta verifies it.
type DeltaInfo struct {
	Base, Target Hash
	TargetSize   int64
	header       header
}

// ReadDeltaInfo decodes the start of a delta.
func ReadDeltaInfo(delta []byte) (DeltaInfo, error) {
	reader := wire.NewReader(delta)
	return readDeltaInfo(&reader)
}

// ReadDeltaBase returns DeltaInfo.Base from the first 40 bytes of a delta.
func ReadDeltaBase(start []byte) (base Hash, isDelta bool) {
	reader := wire.NewReader(start)
	isDelta = string(reader.Next(len(deltaMagic))) == deltaMagic
	reader.Fill(base[:])
	return base, isDelta && reader.Err() == nil
}

func readDeltaInfo(reader *wire.Reader) (info DeltaInfo, err error) {
	if string(reader.Next(len(deltaMagic))) != deltaMagic {
		return info, fmt.Errorf("%w: no header of a version 1 delta", ErrCorrupt)
	}
	reader.Fill(info.Base[:])
	reader.Fill(info.Target[:])
	info.header, err = decodeHeader(reader.Next(headerSize))
	info.TargetSize = info.header.computeFileSize()
	return info, err
}

// WriteDelta writes the delta from base to target. Its size is proportional to their difference.
// Neither may have revisions.
func WriteDelta(output io.Writer, base, target *Snapshot) error {
	if base.stack != nil || target.stack != nil {
		return errRevisedDelta
	}
	w := deltaWriter{output: bufio.NewWriterSize(output, 256<<10), base: base, target: target}
	baseHash, targetHash := base.Hash(), target.Hash()
	w.writeBytes(append(append(append([]byte(deltaMagic), baseHash[:]...), targetHash[:]...), target.header.encode()...))
	w.writeFollowEdits(w.writeAccountEdits())
	return w.output.Flush()
}

type deltaWriter struct {
	output       *bufio.Writer
	base, target *Snapshot
	// unchangedCount is the number of accounts or rows since the last edit.
	unchangedCount uint64
}

// writeBytes leaves errors to Flush, which reports the first.
func (w *deltaWriter) writeBytes(data []byte) { _, _ = w.output.Write(data) }

func (w *deltaWriter) startEdit() []byte {
	buffer := binary.AppendUvarint(w.output.AvailableBuffer(), w.unchangedCount)
	w.unchangedCount = 0
	return buffer
}

func (w *deltaWriter) writeAccountEdits() *indexMapping {
	mapping := newIndexMapping(w.base, w.target.AccountCount())
	baseIDs, targetIDs := w.base.ids, w.target.ids
	for len(baseIDs) > 0 || len(targetIDs) > 0 {
		baseIndex, targetIndex := mapping.nextIndexes()
		switch {
		case len(targetIDs) == 0 || len(baseIDs) > 0 && compareIDs(baseIDs[0], targetIDs[0]) < 0:
			w.writeBytes(append(w.startEdit(), editRemove))
			mapping.recordRemoval()
			baseIDs = baseIDs[1:]
		case len(baseIDs) == 0 || baseIDs[0] != targetIDs[0]:
			w.writeAccountEdit(editID, Account{}, w.target.viewAccount(targetIndex))
			mapping.recordAddition()
			targetIDs = targetIDs[1:]
		default:
			w.writeAccountEdit(0, w.base.viewAccount(baseIndex), w.target.viewAccount(targetIndex))
			mapping.recordMatch()
			baseIDs, targetIDs = baseIDs[1:], targetIDs[1:]
		}
	}
	w.writeBytes(append(w.startEdit(), editEnd))
	return mapping
}

func (w *deltaWriter) writeAccountEdit(edit byte, before, after Account) {
	if before == after {
		w.unchangedCount++
		return
	}
	buffer := append(w.startEdit(), 0)
	editPosition := len(buffer) - 1
	if edit&editID != 0 {
		buffer = append(buffer, after.ID[:]...)
	}
	if before.Handle != after.Handle {
		edit, buffer = edit|editHandle, wire.AppendBytes(buffer, after.Handle)
	}
	if before.PublicKey != after.PublicKey {
		edit, buffer = edit|editKey, append(buffer, after.PublicKey[:]...)
	}
	if before.Stake != after.Stake {
		edit, buffer = edit|editStake, binary.AppendUvarint(buffer, after.Stake)
	}
	buffer[editPosition] = edit
	w.writeBytes(buffer)
}

func (w *deltaWriter) writeFollowEdits(mapping *indexMapping) {
	var toggled []Index
	for account := range Index(w.target.AccountCount()) {
		toggled = appendSymmetricDifference(toggled[:0], mapping.inheritFollows(account), w.target.Follows(account))
		if len(toggled) == 0 {
			w.unchangedCount++
			continue
		}
		buffer := binary.AppendUvarint(w.startEdit(), uint64(len(toggled)))
		var minimum Index
		for _, followee := range toggled {
			buffer, minimum = binary.AppendUvarint(buffer, uint64(followee-minimum)), followee+1
		}
		w.writeBytes(buffer)
	}
	w.writeBytes(append(w.startEdit(), 0))
}

// indexMapping relates the indexes of a base and a target snapshot. It preserves their order.
type indexMapping struct {
	base             *Snapshot
	toTarget, toBase []Index
	inherited        []Index
}

func newIndexMapping(base *Snapshot, targetCount int) *indexMapping {
	return &indexMapping{base: base, toTarget: make([]Index, 0, base.AccountCount()), toBase: make([]Index, 0, targetCount)}
}

func (m *indexMapping) nextIndexes() (base, target Index) {
	return Index(len(m.toTarget)), Index(len(m.toBase))
}

func (m *indexMapping) recordRemoval() { m.toTarget = append(m.toTarget, noIndex) }

func (m *indexMapping) recordAddition() { m.toBase = append(m.toBase, noIndex) }

func (m *indexMapping) recordMatch() {
	base, target := m.nextIndexes()
	m.toTarget, m.toBase = append(m.toTarget, target), append(m.toBase, base)
}

// inheritFollows returns the follows that a target account has in the base, as target indexes.
// The result is valid until the next call.
func (m *indexMapping) inheritFollows(account Index) []Index {
	if m.toBase[account] == noIndex {
		return nil
	}
	const prefetchRowDistance = 4
	if next := m.toBase[account] + prefetchRowDistance; next < Index(m.base.AccountCount()) {
		prefetch.Elements(m.toTarget, m.base.Follows(next))
	}
	m.inherited = m.inherited[:0]
	for _, followee := range m.base.Follows(m.toBase[account]) {
		if mapped := m.toTarget[followee]; mapped != noIndex {
			m.inherited = append(m.inherited, mapped)
		}
	}
	return m.inherited
}

// appendSymmetricDifference appends the elements that are in exactly one of two ascending lists.
func appendSymmetricDifference(result, a, b []Index) []Index {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] == b[0]:
			a, b = a[1:], b[1:]
		case a[0] < b[0]:
			result, a = append(result, a[0]), a[1:]
		default:
			result, b = append(result, b[0]), b[1:]
		}
	}
	return append(append(result, a...), b...)
}

package graph

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A revision holds the changes from one snapshot to the next. A revised snapshot's file is that of
// the previous snapshot followed by the revision, and the revision's hash names it.
//
//	magic[8] version:u32 number:u32 indexes:u32 removed:u32 follows:u32 zero:u32
//	snapshotSize:u64 previousSize:u64 previousHash[32]
//	for each column: (skippedAccounts+1:varint size:varint value)* 0
//	hash[32]
const (
	revisionMagic   = "HMREVISN"
	revisionVersion = 1
	// RevisionHeaderSize is the number of bytes that ReadRevisionInfo needs.
	RevisionHeaderSize = 80
	// MaxRevisions is the limit on the revisions of one base: a week of epochs 10 minutes apart.
	MaxRevisions    = 1008
	maxRevisionSize = math.MaxInt32 / 4
)

// A column maps keys to values. A revision has the columns below revisionColumnCount, whose keys are
// accounts. A Layer adds those that can be derived from them.
const (
	columnIDs       = iota // of new accounts
	columnHandles          // empty for a removed account
	columnKeys             // 32 bytes
	columnStakes           // a varint
	columnFollows          // this and the later columns hold toggles
	columnFollowers        // the transpose of columnFollows
	columnByID             // from hashID to accounts
	columnByHandle         // from hashHandle to the accounts that have or had such a handle
	columnCount

	revisionColumnCount = columnFollowers
)

// Reference names a snapshot and bounds a download of it.
type Reference struct {
	Hash Hash
	Size int64 // of the snapshot's file
}

// RevisionInfo is the header of a revision. Its totals are those of the resulting snapshot.
type RevisionInfo struct {
	Previous     Reference
	SnapshotSize int64
	Number       uint32 // 1 for the first revision of a base

	accountCount, removedCount, followCount uint32 // accountCount includes removed accounts
}

// Size returns the size of the revision itself.
func (i RevisionInfo) Size() int64 { return i.SnapshotSize - i.Previous.Size }

func (i RevisionInfo) appendEncoding(buffer []byte) []byte {
	buffer = append(buffer, revisionMagic...)
	for _, field := range []uint32{revisionVersion, i.Number, i.accountCount, i.removedCount, i.followCount, 0} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(i.SnapshotSize))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(i.Previous.Size))
	return append(buffer, i.Previous.Hash[:]...)
}

// IsRevision reports whether data starts like a revision.
func IsRevision(data []byte) bool {
	return len(data) >= len(revisionMagic) && string(data[:len(revisionMagic)]) == revisionMagic
}

// ReadRevisionInfo decodes the start of a revision.
func ReadRevisionInfo(data []byte) (RevisionInfo, error) {
	if !IsRevision(data) || len(data) < RevisionHeaderSize {
		return RevisionInfo{}, fmt.Errorf("%w: no revision header", ErrCorrupt)
	}
	reader := wire.NewReader(data[len(revisionMagic):])
	if version := reader.Uint32(); version != revisionVersion {
		return RevisionInfo{}, fmt.Errorf("revision has format version %d, but this software reads version %d", version, revisionVersion)
	}
	info := RevisionInfo{Number: reader.Uint32(), accountCount: reader.Uint32(), removedCount: reader.Uint32(), followCount: reader.Uint32()}
	reserved := reader.Uint32()
	info.SnapshotSize, info.Previous.Size = int64(reader.Uint64()), int64(reader.Uint64())
	reader.Fill(info.Previous.Hash[:])
	hasValidCounts := info.Number >= 1 && info.Number <= MaxRevisions &&
		info.accountCount <= MaxAccounts && info.removedCount <= info.accountCount && info.followCount <= MaxFollows
	hasValidSizes := info.Previous.Size > 0 && info.SnapshotSize > 0 && info.Size() >= RevisionHeaderSize+sha256.Size && info.Size() <= maxRevisionSize
	if reserved != 0 || !hasValidCounts || !hasValidSizes {
		return RevisionInfo{}, fmt.Errorf("%w: revision header is out of range", ErrCorrupt)
	}
	return info, nil
}

// CopyRevision copies one revision from input to output, and returns its header. It fails with
// ErrCorrupt, after writing, unless the revision is whole and has the expected hash.
func CopyRevision(output io.Writer, input io.Reader, expected Hash) (info RevisionInfo, err error) {
	var header, stored bytes.Buffer
	digest := sha256.New()
	if _, err = io.CopyN(&header, input, RevisionHeaderSize); err == nil {
		info, err = ReadRevisionInfo(header.Bytes())
	}
	if err == nil {
		_, err = io.CopyN(io.MultiWriter(output, digest), io.MultiReader(&header, input), info.Size()-sha256.Size)
	}
	if err == nil {
		_, err = io.CopyN(io.MultiWriter(output, &stored), input, sha256.Size)
	}
	if errors.Is(err, io.EOF) || err == nil && (Hash(digest.Sum(nil)) != expected || Hash(stored.Bytes()) != expected) {
		err = fmt.Errorf("%w: revision is truncated or does not have hash %s", ErrCorrupt, expected)
	}
	return info, err
}

// Revision is a decoded revision. It aliases the bytes that it was parsed from.
type Revision struct {
	RevisionInfo
	data    []byte
	columns [revisionColumnCount][]byte
}

// ParseRevision decodes the revision at the start of data, and checks its hash and its syntax.
// Open checks that each revision of a file makes sense for the snapshot before it.
func ParseRevision(data []byte) (*Revision, error) { return parseColumns(data, revisionColumnCount) }

// ParseRevisionHandles is ParseRevision for HandleTable.AddRevision, which is the only use of its result.
// It checks the whole hash, but skips the syntax of the follows, which takes most of the time.
func ParseRevisionHandles(data []byte) (*Revision, error) { return parseColumns(data, columnHandles+1) }

func parseColumns(data []byte, parsedColumnCount int) (*Revision, error) {
	info, err := ReadRevisionInfo(data)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) < info.Size() {
		return nil, fmt.Errorf("%w: revision %d has %d bytes, expected %d", ErrCorrupt, info.Number, len(data), info.Size())
	}
	r := &Revision{RevisionInfo: info, data: data[:info.Size()]}
	content := r.data[:len(r.data)-sha256.Size]
	if actual := Hash(sha256.Sum256(content)); actual != r.Hash() {
		return nil, fmt.Errorf("%w: revision %d has hash %s, expected %s", ErrCorrupt, info.Number, actual, r.Hash())
	}
	reader := wire.NewReader(content[RevisionHeaderSize:])
	for column := range parsedColumnCount {
		r.columns[column] = content[len(content)-reader.Len():]
		r.checkColumn(&reader, column)
	}
	if parsedColumnCount < revisionColumnCount {
		reader.Rest()
	}
	if reader.Finish() != nil {
		return nil, fmt.Errorf("%w: revision %d is malformed", ErrCorrupt, info.Number)
	}
	return r, nil
}

// checkColumn consumes a column, and fails reader if it is malformed.
func (r *Revision) checkColumn(reader *wire.Reader, column int) {
	var toggles []Toggle
	var end uint64 // the last account plus 1
	for step := reader.Uvarint(); step != 0; step = reader.Uvarint() {
		end += min(step, MaxAccounts+1)
		value, isValid := reader.Bytes(), false
		switch column {
		case columnIDs:
			isValid = len(value) == len(identity.AccountID{})
		case columnHandles:
			isValid = len(value) == 0 || ValidateHandle(string(value)) == nil
		case columnKeys:
			isValid = len(value) == len(identity.PublicKey{})
		case columnStakes:
			_, size := binary.Uvarint(value)
			isValid = size > 0 && size == len(value)
		case columnFollows:
			toggles = decodeToggles(toggles[:0], value)
			isValid = len(toggles) > 0 && value[len(value)-1] < 0x80 && r.hasValidAccounts(toggles)
		}
		if !isValid || end > uint64(r.accountCount) {
			reader.Fail()
		}
	}
}

func (r *Revision) hasValidAccounts(toggles []Toggle) bool {
	var minimum Index
	for _, toggle := range toggles {
		if toggle.Account() < minimum {
			return false
		}
		minimum = toggle.Account() + 1
	}
	return minimum <= Index(r.accountCount)
}

// Hash returns the name of the snapshot that the revision produces.
func (r *Revision) Hash() Hash { return Hash(r.data[len(r.data)-sha256.Size:]) }

// Bytes returns the encoding of the revision.
func (r *Revision) Bytes() []byte { return r.data }

// AccountCount returns Snapshot.AccountCount of the snapshot that the revision produces.
func (r *Revision) AccountCount() int { return int(r.accountCount) }

// FollowChanges yields each account whose follows change, in ascending order, and the changes.
// The slice is valid until the next iteration.
func (r *Revision) FollowChanges() iter.Seq2[Index, []Toggle] {
	return func(yield func(Index, []Toggle) bool) {
		var toggles []Toggle
		for account, value := range r.readColumn(columnFollows).iterate() {
			toggles = decodeToggles(toggles[:0], value)
			if !yield(Index(account), toggles) {
				return
			}
		}
	}
}

func (r *Revision) readColumn(column int) rowSource {
	reader, end := wire.NewReader(r.columns[column]), uint32(0)
	return func() (columnRow, bool) {
		step := uint32(reader.Uvarint())
		if step == 0 {
			return columnRow{}, false
		}
		end += step
		return columnRow{end - 1, reader.Bytes()}, true
	}
}

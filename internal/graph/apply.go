package graph

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// Output is an initially empty file whose written bytes can be read back.
type Output interface {
	io.Writer
	io.ReaderAt
}

// ApplyDelta writes the target of delta to output. delta may be untrusted: on success the output is
// a valid snapshot with the hash and size that ReadDeltaInfo reports, and it never grows beyond that
// size. Memory use depends on the number of accounts, not of follows.
func ApplyDelta(output Output, base *Snapshot, delta []byte) error {
	info, err := ReadDeltaInfo(delta)
	if err != nil {
		return err
	}
	return applyDelta(output, base, delta, max(transposeWindowLength, windowLengthPerAccount*info.header.accountCount))
}

func applyDelta(output Output, base *Snapshot, delta []byte, windowLength uint32) error {
	d := deltaReader{reader: wire.NewReader(delta)}
	info, err := readDeltaInfo(&d.reader)
	if err != nil {
		return err
	}
	if base.stack != nil {
		return errRevisedDelta
	} else if info.Base != base.Hash() {
		return fmt.Errorf("delta applies to snapshot %s, not %s", info.Base, base.Hash())
	}
	errMalformed := fmt.Errorf("%w: delta is malformed", ErrCorrupt)
	d.header, d.mapping = info.header, newIndexMapping(base, int(info.header.accountCount))
	if !d.readAccountEdits() {
		return errMalformed
	}
	d.nextEditedRow = d.reader.Uvarint()
	transposer := newFileTransposer(output, d.header, windowLength)
	readFollows := func(account Index) []Index {
		d.edited, d.editIndexes = nil, nil // for a whole snapshot they are most of the memory
		return transposer.recordRow(d.readFollows(account))
	}
	hash, err := writeSnapshot(output, content{d.header, d.getAccount, readFollows, transposer.computeFollowers})
	if err := cmp.Or(err, transposer.err); err != nil {
		return err
	}
	if d.nextEditedRow != uint64(d.header.accountCount) || d.reader.Uvarint() != 0 || d.reader.Finish() != nil || d.followCount != int64(d.header.followCount) {
		return errMalformed
	}
	if hash != info.Target {
		return fmt.Errorf("%w: delta yields hash %s, expected %s", ErrCorrupt, hash, info.Target)
	}
	return nil
}

// deltaReader presents a base snapshot and a delta as the content of the target.
type deltaReader struct {
	reader  wire.Reader
	header  header
	mapping *indexMapping

	edited      []Account // new and changed accounts
	editIndexes []Index   // by target index: a position in edited, or noIndex

	nextEditedRow    uint64
	followCount      int64
	toggled, follows []Index
}

func (d *deltaReader) getAccount(account Index) Account {
	if position := d.editIndexes[account]; position != noIndex {
		return d.edited[position]
	}
	return d.mapping.base.viewAccount(d.mapping.toBase[account])
}

// readAccountEdits reports whether the edits consume the base and yield the header's totals.
func (d *deltaReader) readAccountEdits() bool {
	baseCount, targetCount := Index(d.mapping.base.AccountCount()), Index(d.header.accountCount)
	d.editIndexes, d.edited = make([]Index, 0, targetCount), make([]Account, 0, targetCount-min(baseCount, targetCount))
	for {
		baseIndex, targetIndex := d.mapping.nextIndexes()
		unchangedCount, edit := d.reader.Uvarint(), d.reader.Uint8()
		if d.reader.Err() != nil || unchangedCount > uint64(min(baseCount-baseIndex, targetCount-targetIndex)) {
			return false
		}
		for range unchangedCount {
			d.mapping.recordMatch()
			d.editIndexes = append(d.editIndexes, noIndex)
		}
		baseIndex, targetIndex = d.mapping.nextIndexes()
		switch hasBase, hasTarget := baseIndex < baseCount, targetIndex < targetCount; {
		case edit == editEnd:
			return !hasBase && !hasTarget && d.countHandleBytes() == int64(d.header.handleBytes)
		case edit == editRemove && hasBase:
			d.mapping.recordRemoval()
		case edit >= editRemove || !hasTarget:
			return false
		case edit&editID != 0:
			d.mapping.recordAddition()
			d.readAccountFields(edit, Account{})
		case hasBase:
			d.mapping.recordMatch()
			d.readAccountFields(edit, d.mapping.base.viewAccount(baseIndex))
		default:
			return false
		}
	}
}

func (d *deltaReader) readAccountFields(edit byte, account Account) {
	if edit&editID != 0 {
		d.reader.Fill(account.ID[:])
	}
	if edit&editHandle != 0 {
		account.Handle = string(d.reader.Bytes())
	}
	if edit&editKey != 0 {
		d.reader.Fill(account.PublicKey[:])
	}
	if edit&editStake != 0 {
		account.Stake = d.reader.Uvarint()
	}
	d.editIndexes, d.edited = append(d.editIndexes, Index(len(d.edited))), append(d.edited, account)
}

func (d *deltaReader) countHandleBytes() (total int64) {
	for account := range Index(len(d.editIndexes)) {
		total += int64(len(d.getAccount(account).Handle))
	}
	return total
}

// readFollows must be called for each account in order. After an error it returns empty rows.
func (d *deltaReader) readFollows(account Index) []Index {
	follows := d.mapping.inheritFollows(account)
	if uint64(account) == d.nextEditedRow {
		d.follows = appendSymmetricDifference(d.follows[:0], follows, d.readToggledFollows())
		follows = d.follows
		d.nextEditedRow += 1 + min(d.reader.Uvarint(), MaxAccounts)
		if _, followsItself := slices.BinarySearch(follows, account); followsItself {
			d.reader.Fail()
		}
	}
	d.followCount += int64(len(follows))
	if d.followCount > int64(d.header.followCount) || d.reader.Err() != nil {
		return nil
	}
	return follows
}

func (d *deltaReader) readToggledFollows() []Index {
	d.toggled = d.toggled[:0]
	var minimum Index
	for range d.reader.Count(1) {
		gap := d.reader.Uvarint()
		if gap >= uint64(Index(d.header.accountCount)-minimum) {
			d.reader.Fail()
			return nil
		}
		d.toggled = append(d.toggled, minimum+Index(gap))
		minimum += Index(gap) + 1
	}
	return d.toggled
}

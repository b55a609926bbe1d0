package graph

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/parallel"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// minHistoryLimit lets the revisions of a small base grow to a size that costs a newcomer nothing.
const minHistoryLimit = 1 << 20

// Revise returns a snapshot with the accounts and follows of current, which must have no revisions.
// It is previous plus one revision, or previous itself if nothing has changed. Accounts then keep
// their indexes, and most keep their angles. The result is valid as long as both arguments are.
//
// The result is current, a new base, if previous has MaxRevisions, if the revisions would be larger
// than their base and 1 MiB, or if only one of the snapshots has test keys.
func Revise(previous, current *Snapshot) (*Snapshot, error) {
	if current.RevisionCount() > 0 {
		return nil, fmt.Errorf("snapshot %s has %d revisions, expected none", current.Hash(), current.RevisionCount())
	}
	r := newReviser(previous, current)
	if previous.HasTestKeys() != current.HasTestKeys() || len(r.toCurrent) > MaxAccounts {
		return current, nil
	}
	changes := revisionChanges{len(r.toCurrent), len(r.toCurrent) - current.AccountCount(), current.FollowCount(), r.compareChunks()}
	if revised, err := changes.extendSnapshot(previous); revised != nil || err != nil {
		return revised, err
	}
	return current, nil
}

// revisionColumns holds the rows of a range of accounts, in ascending order.
type revisionColumns [revisionColumnCount][]columnRow

func (c *revisionColumns) addRow(column int, account Index, value []byte) {
	c[column] = append(c[column], columnRow{uint32(account), value})
}

// addAttributes adds the rows that give account the attributes after.
func (c *revisionColumns) addAttributes(previous *Snapshot, account Index, after Account) {
	var before Account
	if int(account) < previous.AccountCount() {
		before = previous.viewAccount(account)
	} else {
		c.addRow(columnIDs, account, slices.Clone(after.ID[:]))
	}
	if before.Handle != after.Handle {
		c.addRow(columnHandles, account, []byte(after.Handle))
	}
	if before.PublicKey != after.PublicKey {
		c.addRow(columnKeys, account, slices.Clone(after.PublicKey[:]))
	}
	if before.Stake != after.Stake {
		c.addRow(columnStakes, account, binary.AppendUvarint(nil, after.Stake))
	}
}

// revisionChanges is a revision before its encoding. Its totals are those of RevisionInfo.
type revisionChanges struct {
	accountCount, removedCount, followCount int
	chunks                                  []revisionColumns // in ascending order
}

func (c *revisionChanges) encodeColumns() (body []byte) {
	for column := range revisionColumnCount {
		var end uint32
		for _, columns := range c.chunks {
			for _, row := range columns[column] {
				body, end = wire.AppendBytes(binary.AppendUvarint(body, uint64(row.key+1-end)), row.value), row.key+1
			}
		}
		body = append(body, 0)
	}
	return body
}

// extendSnapshot returns previous with the changes as its next revision, or nil if they must start a new base.
func (c *revisionChanges) extendSnapshot(previous *Snapshot) (*Snapshot, error) {
	body := c.encodeColumns()
	if len(body) == revisionColumnCount { // only the end of each column
		return previous, nil
	}
	info := RevisionInfo{
		Previous: Reference{previous.Hash(), previous.Size()}, Number: uint32(previous.RevisionCount() + 1),
		SnapshotSize: previous.Size() + RevisionHeaderSize + int64(len(body)) + sha256.Size,
		accountCount: uint32(c.accountCount), removedCount: uint32(c.removedCount), followCount: uint32(c.followCount),
	}
	baseSize := previous.Base().Size()
	if c.accountCount > MaxAccounts || info.Number > MaxRevisions || info.Size() > maxRevisionSize || info.SnapshotSize-baseSize > max(baseSize, minHistoryLimit) {
		return nil, nil
	}
	data := append(info.appendEncoding(nil), body...)
	hash := sha256.Sum256(data)
	revision, err := ParseRevision(append(data, hash[:]...))
	if err != nil {
		return nil, err
	}
	return previous.Extend(revision)
}

// Flatten returns the base that has the accounts and follows of s, which is s if it has no revisions.
func (s *Snapshot) Flatten() (*Snapshot, error) {
	if s.stack == nil {
		return s, nil
	}
	return NewEditor(s).buildBase()
}

// reviser compares two snapshots, in the indexes of the revised one.
type reviser struct {
	previous, current *Snapshot
	toCurrent         []Index // noIndex for a removed account
	toRevised         []Index
}

// newReviser gives new accounts the next indexes, in order of ID. An account that returns gets its old one.
func newReviser(previous, current *Snapshot) *reviser {
	r := &reviser{previous, current, slices.Repeat([]Index{noIndex}, previous.AccountCount()), make([]Index, current.AccountCount())}
	for index, id := range current.ids {
		account, found := previous.findIDOrRemoved(id)
		if !found {
			account, r.toCurrent = Index(len(r.toCurrent)), append(r.toCurrent, noIndex)
		}
		r.toCurrent[account], r.toRevised[index] = Index(index), account
	}
	return r
}

// compareChunks compares chunks of accounts in parallel.
func (r *reviser) compareChunks() []revisionColumns {
	chunks := make([]revisionColumns, len(r.toCurrent)/accountsPerTask+1)
	parallel.ForEachChunk(0, len(r.toCurrent), accountsPerTask, func(_, start, end int) {
		columns := &chunks[start/accountsPerTask]
		for account := Index(start); account < Index(end); account++ {
			var after Account
			if r.toCurrent[account] != noIndex {
				after = r.current.viewAccount(r.toCurrent[account])
			}
			columns.addAttributes(r.previous, account, after)
		}
		columns[columnFollows] = r.compareFollows(Index(start), Index(end))
	})
	return chunks
}

func (r *reviser) compareFollows(start, end Index) (rows []columnRow) {
	var reader RowReader
	var after []Index
	var toggles []Toggle
	for account := start; account < end; account++ {
		var before []Index
		if int(account) < r.previous.AccountCount() {
			before = reader.ReadFollows(r.previous, account)
		}
		after = after[:0]
		if r.toCurrent[account] != noIndex {
			for _, followee := range r.current.Follows(r.toCurrent[account]) {
				after = append(after, r.toRevised[followee])
			}
			slices.Sort(after)
		}
		toggles = appendDifference(toggles[:0], before, after)
		if len(toggles) > 0 {
			rows = append(rows, columnRow{uint32(account), encodeToggles(nil, toggles)})
		}
	}
	return rows
}

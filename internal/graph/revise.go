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
	body := r.encodeColumns()
	if len(body) == revisionColumnCount { // only the end of each column
		return previous, nil
	}
	info := RevisionInfo{
		Previous: Reference{previous.Hash(), previous.Size()}, Number: uint32(previous.RevisionCount() + 1),
		SnapshotSize: previous.Size() + RevisionHeaderSize + int64(len(body)) + sha256.Size,
		accountCount: uint32(len(r.toCurrent)), removedCount: uint32(len(r.toCurrent) - current.AccountCount()), followCount: uint32(current.FollowCount()),
	}
	baseSize := previous.Base().Size()
	if info.Number > MaxRevisions || info.Size() > maxRevisionSize || info.SnapshotSize-baseSize > max(baseSize, minHistoryLimit) {
		return current, nil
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
	builder := Builder{HasTestKeys: s.HasTestKeys()}
	ordinals := make([]int, s.AccountCount())
	for account := range Index(s.AccountCount()) {
		if !s.IsRemoved(account) {
			ordinals[account] = builder.AddAccount(s.viewAccount(account))
		}
	}
	var rows RowReader
	for account := range Index(s.AccountCount()) {
		for _, followee := range rows.ReadFollows(s, account) {
			builder.AddFollow(ordinals[account], ordinals[followee])
		}
	}
	return builder.Build()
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

// encodeColumns compares chunks of accounts in parallel.
func (r *reviser) encodeColumns() (body []byte) {
	chunks := make([][revisionColumnCount][]columnRow, len(r.toCurrent)/accountsPerTask+1)
	parallel.ForEachChunk(0, len(r.toCurrent), accountsPerTask, func(_, start, end int) {
		columns := &chunks[start/accountsPerTask]
		r.compareAttributes(columns, Index(start), Index(end))
		columns[columnFollows] = r.compareFollows(Index(start), Index(end))
	})
	for column := range revisionColumnCount {
		var end uint32
		for _, columns := range chunks {
			for _, row := range columns[column] {
				body, end = wire.AppendBytes(binary.AppendUvarint(body, uint64(row.key+1-end)), row.value), row.key+1
			}
		}
		body = append(body, 0)
	}
	return body
}

func (r *reviser) compareAttributes(columns *[revisionColumnCount][]columnRow, start, end Index) {
	for account := start; account < end; account++ {
		addRow := func(column int, value []byte) {
			columns[column] = append(columns[column], columnRow{uint32(account), slices.Clone(value)})
		}
		var before, after Account
		if r.toCurrent[account] != noIndex {
			after = r.current.viewAccount(r.toCurrent[account])
		}
		if int(account) < r.previous.AccountCount() {
			before = r.previous.viewAccount(account)
		} else {
			addRow(columnIDs, after.ID[:])
		}
		if before.Handle != after.Handle {
			addRow(columnHandles, []byte(after.Handle))
		}
		if before.PublicKey != after.PublicKey {
			addRow(columnKeys, after.PublicKey[:])
		}
		if before.Stake != after.Stake {
			addRow(columnStakes, binary.AppendUvarint(nil, after.Stake))
		}
	}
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

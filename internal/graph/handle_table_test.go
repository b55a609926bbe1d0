package graph

import (
	"errors"
	"reflect"
	"slices"
	"testing"
)

func buildHandleTable(snapshot *Snapshot) *HandleTable {
	table := NewHandleTable(snapshot.Base())
	for _, revision := range snapshot.Revisions() {
		table.AddRevision(revision)
	}
	return table
}

func TestHandleTableListsRenamedAccounts(t *testing.T) {
	m, random := newRandomModel(1, 30, 100)
	snapshots, everAdded, renamedCount := []*Snapshot{m.buildSnapshot(t)}, slices.Clone(m.accounts), 0
	for number := range 60 {
		for range 10 {
			m.applyRandomEdit(random)
		}
		m.reuseIdentifiers(random, everAdded)
		earlier, later := snapshots[random.IntN(len(snapshots))], m.reviseSnapshot(t, snapshots[number])
		snapshots, everAdded = append(snapshots, later), append(everAdded, m.accounts...)
		var expected []Index
		for account := range Index(earlier.AccountCount()) {
			holder, found := later.FindHandle(earlier.Handle(account))
			if !earlier.IsRemoved(account) && (!found || later.ID(holder) != earlier.ID(account)) {
				expected = append(expected, account)
			}
		}
		renamedCount += len(expected)
		for _, target := range []*Snapshot{later, m.buildSnapshot(t)} { // a revision and a new base
			if actual := buildHandleTable(earlier).ListRenamed(buildHandleTable(target)); !slices.Equal(actual, expected) {
				t.Fatalf("revision %d renames %v, expected %v", number+1, actual, expected)
			}
		}
	}
	if renamedCount == 0 {
		t.Fatal("no account was renamed")
	}
}

func TestParseRevisionHandlesGivesTheSameTableAndDetectsDamage(t *testing.T) {
	m, random := newRandomModel(2, 30, 100)
	snapshot := m.buildSnapshot(t)
	table := NewHandleTable(snapshot)
	for range 20 {
		for range 10 {
			m.applyRandomEdit(random)
		}
		snapshot = m.reviseSnapshot(t, snapshot)
	}
	for _, revision := range snapshot.Revisions() {
		data := slices.Clone(revision.Bytes())
		for index := RevisionHeaderSize; index < len(data); index++ {
			data[index] ^= 1
			if _, err := ParseRevisionHandles(data); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("revision %d with byte %d changed gives %v, expected ErrCorrupt", revision.Number, index, err)
			}
			data[index] ^= 1
		}
		parsed, err := ParseRevisionHandles(data)
		if err != nil {
			t.Fatal(err)
		} else if parsed.columns[columnFollows] != nil {
			t.Fatalf("the follows of revision %d were parsed", revision.Number)
		}
		table.AddRevision(parsed)
	}
	expected := buildHandleTable(snapshot)
	if table.base = expected.base; len(expected.handles) == 0 || !reflect.DeepEqual(table, expected) {
		t.Errorf("the handles are %v, expected %v", table.handles, expected.handles)
	}
}

package graph

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

func (m *model) reviseSnapshot(t testing.TB, previous *Snapshot) *Snapshot {
	t.Helper()
	revised, err := Revise(previous, m.buildSnapshot(t))
	if err != nil {
		t.Fatal(err)
	}
	return revised
}

func encodeSnapshot(t testing.TB, snapshot *Snapshot) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if size, err := snapshot.WriteTo(&buffer); err != nil || size != snapshot.Size() {
		t.Fatalf("wrote %d bytes with error %v, expected %d", size, err, snapshot.Size())
	}
	return buffer.Bytes()
}

// checkQueries compares every query of revised with that of expected, a base with the same graph.
func checkQueries(t *testing.T, revised, expected *Snapshot) {
	t.Helper()
	translate := func(accounts []Index) (translated []Index) {
		for _, account := range accounts {
			index, _ := revised.FindID(expected.ID(account))
			translated = append(translated, index)
		}
		slices.Sort(translated)
		return translated
	}
	for account := range Index(expected.AccountCount()) {
		index, found := revised.FindID(expected.ID(account))
		byHandle, foundHandle := revised.FindHandle(expected.Handle(account))
		if !found || !foundHandle || byHandle != index || revised.Account(index) != expected.Account(account) || revised.Stakes()[index] != expected.Stake(account) {
			t.Fatalf("account %d is %v, expected %v", index, revised.Account(index), expected.Account(account))
		}
		if !slices.Equal(revised.Follows(index), translate(expected.Follows(account))) || !slices.Equal(revised.Followers(index), translate(expected.Followers(account))) {
			t.Fatalf("account %d has wrong follows or followers", index)
		}
	}
	actual, summary := revised.Summarize(), expected.Summarize()
	summary.Hash, summary.RevisionCount = actual.Hash, actual.RevisionCount
	if flat, err := revised.Flatten(); err != nil || flat.Hash() != expected.Hash() || actual != summary {
		t.Fatalf("got summary %+v and error %v, expected %+v and the same flattened hash", actual, err, summary)
	}
}

func TestRevisedSnapshotMatchesModel(t *testing.T) {
	for seed := range uint64(12) {
		m, random := newRandomModel(seed, int(5*seed), int(30*seed))
		snapshot, everAdded := m.buildSnapshot(t), slices.Clone(m.accounts)
		for range 40 {
			for range 1 + random.IntN(1+random.IntN(20)) {
				m.applyRandomEdit(random)
			}
			m.reuseIdentifiers(random, everAdded)
			previous, expected := snapshot, m.buildSnapshot(t)
			snapshot, everAdded = m.reviseSnapshot(t, previous), append(everAdded, m.accounts...)
			checkQueries(t, snapshot, expected)
			for account := range Index(previous.AccountCount()) {
				_, isLive := expected.FindID(previous.ID(account))
				_, foundID := snapshot.FindID(previous.ID(account))
				_, hasHandle := expected.FindHandle(previous.Handle(account))
				_, foundHandle := snapshot.FindHandle(previous.Handle(account))
				if snapshot.ID(account) != previous.ID(account) || foundID != isLive || snapshot.IsRemoved(account) == isLive || foundHandle != hasHandle {
					t.Fatalf("seed %d: index %d has another ID, or a stale lookup", seed, account)
				}
			}
		}
		reopened, err := FromBytes(encodeSnapshot(t, snapshot))
		if err != nil {
			t.Fatal(err)
		}
		if err := reopened.Validate(); err != nil || reopened.Hash() != snapshot.Hash() || reopened.RevisionCount() < 30 || len(reopened.Layers()) > 8 {
			t.Fatalf("seed %d: got %d revisions, %d layers and error %v", seed, reopened.RevisionCount(), len(reopened.Layers()), err)
		}
		checkQueries(t, reopened, m.buildSnapshot(t))
		checkQueries(t, reopened.WithMergedRows(), m.buildSnapshot(t))
	}
}

// reuseIdentifiers swaps two handles, and brings back an account if it was removed.
func (m *model) reuseIdentifiers(random *rand.Rand, everAdded []Account) {
	if len(m.accounts) == 0 || len(everAdded) == 0 {
		return
	}
	first, second := &m.accounts[random.IntN(len(m.accounts))], &m.accounts[random.IntN(len(m.accounts))]
	first.Handle, second.Handle = second.Handle, first.Handle
	returning := everAdded[random.IntN(len(everAdded))]
	if !slices.ContainsFunc(m.accounts, func(account Account) bool { return account.ID == returning.ID || account.Handle == returning.Handle }) {
		m.accounts = append(m.accounts, returning)
	}
}

func TestRevisionSizeIsProportionalToChange(t *testing.T) {
	m, random := newRandomModel(1, 5000, 100_000)
	base := m.buildSnapshot(t)
	if unchanged := m.reviseSnapshot(t, base); unchanged != base {
		t.Fatal("an unchanged graph gave another snapshot")
	}
	m.addRandomFollows(random, 10)
	m.addRandomAccounts(random, 1)
	revised := m.reviseSnapshot(t, base)
	if size, layerSize := revised.Size()-base.Size(), len(revised.Layers()[0].data); size > 300 || layerSize > 1000 {
		t.Fatalf("the revision has %d bytes and its layer %d, expected at most 300 and 1000", size, layerSize)
	}
}

func TestNewBaseRules(t *testing.T) {
	m, random := newRandomModel(1, 10, 20)
	snapshot := m.buildSnapshot(t)
	for number := 1; number <= MaxRevisions+1; number++ {
		m.accounts[0].Stake++
		if snapshot = m.reviseSnapshot(t, snapshot); snapshot.RevisionCount() != number%(MaxRevisions+1) {
			t.Fatalf("epoch %d has %d revisions", number, snapshot.RevisionCount())
		}
	}
	builder := m.newBuilder()
	builder.TestKeys, builder.Previous = true, snapshot
	if withTestKeys, err := builder.Build(); err != nil || withTestKeys.RevisionCount() != 0 || !withTestKeys.HasTestKeys() {
		t.Fatalf("adding test keys gave error %v, or no new base", err)
	}
	m.addRandomAccounts(random, minHistoryLimit/40)
	if count := m.reviseSnapshot(t, snapshot).RevisionCount(); count != 0 {
		t.Fatalf("a revision larger than its base gave %d revisions, expected a new base", count)
	}
}

func buildRevisedSnapshot(t testing.TB) *Snapshot {
	m, random := newRandomModel(3, 12, 40)
	base := m.buildSnapshot(t)
	for range 20 {
		m.applyRandomEdit(random)
	}
	return m.reviseSnapshot(t, base)
}

func TestTranspositionIsIndependentOfWindowLength(t *testing.T) {
	snapshot := buildRevisedSnapshot(t)
	for _, windowLength := range []uint32{1, 3} {
		expected := snapshot.Layers()[0].columns[columnFollowers].readRows()
		for key, value := range snapshot.Revisions()[0].transposeFollows(windowLength).iterate() {
			if row, _ := expected(); row.key != key || !bytes.Equal(row.value, value) {
				t.Fatalf("window length %d: row %d is %v, expected %v", windowLength, key, value, row)
			}
		}
		if row, exists := expected(); exists {
			t.Fatalf("window length %d: row %v is missing", windowLength, row)
		}
	}
}

// checkResealedRevision gives revision a correct hash. If the snapshot is then accepted, it must be a graph.
func checkResealedRevision(t *testing.T, base *Snapshot, revision []byte) {
	content := slices.Clone(revision[:max(0, len(revision)-sha256.Size)])
	hash := sha256.Sum256(content)
	snapshot, err := FromBytes(slices.Concat(base.Bytes(), content, hash[:]))
	if err != nil || snapshot.Validate() != nil {
		return
	}
	flat, err := snapshot.Flatten()
	if err != nil {
		t.Fatalf("a valid snapshot is not a graph: %v", err)
	}
	if snapshot.RevisionCount() > 0 && !slices.ContainsFunc(flat.ids, func(id identity.AccountID) bool { return id == identity.AccountID{} }) {
		checkQueries(t, snapshot, flat)
	}
}

func TestEveryBitFlipOfARevisionIsDetectedOrConsistent(t *testing.T) {
	snapshot := buildRevisedSnapshot(t)
	revision := snapshot.Revisions()[0].Bytes()
	for bit := range 8 * len(revision) {
		damaged := slices.Clone(revision)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, openErr := FromBytes(slices.Concat(snapshot.Base().Bytes(), damaged))
		if _, copyErr := CopyRevision(io.Discard, bytes.NewReader(damaged), snapshot.Hash()); openErr == nil || copyErr == nil {
			t.Fatalf("bit %d: got errors %v and %v", bit, openErr, copyErr)
		}
		checkResealedRevision(t, snapshot.Base(), damaged)
	}
	for size := 1; size < len(revision); size++ {
		if _, err := FromBytes(slices.Concat(snapshot.Base().Bytes(), revision[:size])); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a revision truncated to %d bytes gave error %v", size, err)
		}
	}
}

func FuzzRevision(f *testing.F) {
	snapshot := buildRevisedSnapshot(f)
	f.Add(snapshot.Revisions()[0].Bytes())
	f.Fuzz(func(t *testing.T, revision []byte) { checkResealedRevision(t, snapshot.Base(), revision) })
}

func TestEveryBitFlipOfALayerIsDetected(t *testing.T) {
	intact := buildRevisedSnapshot(t).Layers()[0].data
	for bit := range 8 * len(intact) {
		damaged := copyAligned(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		if layer, err := decodeLayer(damaged); err == nil && layer.Verify() == nil {
			t.Fatalf("bit %d went undetected", bit)
		}
	}
}

package embed

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

func encodeTable(t testing.TB, table *Table) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if _, err := table.WriteTo(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestTableFileRoundTrip(t *testing.T) {
	expected, path := newCircleGraph(1000, getMixedStake).computeEmbedding(t), filepath.Join(t.TempDir(), "table")
	if err := os.WriteFile(path, encodeTable(t, expected.Table), 0o600); err != nil {
		t.Fatal(err)
	}
	table, err := OpenTable(path)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	if err := table.Verify(); err != nil || table.Digest() != expected.Digest() || table.SnapshotHash() != expected.snapshot.Hash() {
		t.Fatalf("opened table has digest %s and snapshot %s, Verify: %v", table.Digest(), table.SnapshotHash(), err)
	}
	for account := range graph.Index(expected.Len()) {
		if table.Address(account) != expected.Address(account) || table.AccountAtRank(table.Rank(account)) != account {
			t.Fatalf("account %d has address %v and rank %d", account, table.Address(account), table.Rank(account))
		}
	}
}

func TestEveryDamagedOrMissingByteIsDetected(t *testing.T) {
	e := newCircleGraph(20, getMixedStake).computeEmbedding(t)
	data := encodeTable(t, e.Table)
	for offset := range data {
		if _, err := decodeTable(data[:offset]); err == nil {
			t.Errorf("table truncated to %d bytes was accepted", offset)
		}
		data[offset] ^= 1
		if table, err := decodeTable(data); err == nil && table.Verify() == nil && table.SnapshotHash() == e.snapshot.Hash() {
			t.Errorf("flipped bit at offset %d was not detected", offset)
		}
		data[offset] ^= 1
	}
}

func TestNewTableRejectsEqualAngles(t *testing.T) {
	if _, err := NewTable(graph.Hash{}, []geometry.Address{{Radius: 1, Angle: 5}, {Radius: 2, Angle: 5}}); err == nil {
		t.Error("NewTable accepted two equal angles")
	}
}

func FuzzDecodeTable(f *testing.F) {
	f.Add(encodeTable(f, newCircleGraph(5, getMixedStake).computeEmbedding(f).Table))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := decodeTable(bytes.Clone(data))
		if err != nil || table.Verify() != nil {
			return
		}
		rebuilt, err := NewTable(table.SnapshotHash(), table.addresses)
		if err != nil || !bytes.Equal(encodeTable(t, rebuilt), data) {
			t.Errorf("verified table is not canonical (NewTable: %v)", err)
		}
	})
}

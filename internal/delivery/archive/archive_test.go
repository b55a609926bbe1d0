package archive

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// testTable is a Table whose pages are in a slice, by position.
type testTable struct {
	Table
	pages [][]byte
}

// addRun stores the run, and loads its index as a start does.
func (t *testTable) addRun(tb testing.TB, builder *Builder) {
	content := builder.Build(t.ChooseSalt(uint64(len(t.pages))))
	described := Descriptor{ID: store.Position(len(t.pages)), ItemCount: builder.Len(), DataPageCount: content.DataPageCount()}
	for _, page := range content.Pages {
		if len(page) > MaxPageSize {
			tb.Fatalf("a page has %d bytes", len(page))
		}
		described.Pages, t.pages = append(described.Pages, store.Position(len(t.pages))), append(t.pages, page)
	}
	index, err := DecodeIndex(bytes.Join(content.Pages[described.DataPageCount:], nil), described.DataPageCount)
	if err != nil {
		tb.Fatal(err)
	}
	t.PutRun(0, described)
	t.AttachIndex(t.FindRun(described.ID), index)
}

func (t *testTable) listItems(tb testing.TB, pages []PageID, account identity.AccountID) (items []Item) {
	for _, page := range pages {
		position, _ := t.LocatePage(page)
		if err := VisitItems(t.pages[position], account, func(item Item) error { items = append(items, item); return nil }); err != nil {
			tb.Fatal(err)
		}
	}
	return items
}

func newAccountID(number uint64) (id identity.AccountID) {
	binary.LittleEndian.PutUint64(id[:], number*0x9e3779b97f4a7c15)
	return id
}

func TestTableFindsEveryItemByKeyAndByAccount(t *testing.T) {
	var table testTable
	random, expected := rand.New(rand.NewPCG(1, 2)), map[identity.AccountID]map[uint64][][]byte{}
	for _, itemCount := range []int{1, 2, 300, 20_000} {
		var builder Builder
		for range itemCount {
			key := Key{newAccountID(1 + random.Uint64N(1+random.Uint64N(200))), random.Uint64N(100)} // so keys repeat, also across pages
			value := bytes.Repeat([]byte{byte(random.Uint32())}, []int{0, 18, 18, 100, random.IntN(MaxValueSize + 1)}[random.IntN(4+random.IntN(50)/49)])
			if builder.Add(key, value); expected[key.Account] == nil {
				expected[key.Account] = map[uint64][][]byte{}
			}
			expected[key.Account][key.Suffix] = append(expected[key.Account][key.Suffix], value)
		}
		table.addRun(t, &builder)
	}
	for account, bySuffix := range expected {
		listed, itemCount := table.listItems(t, table.ListPages(account), account), 0
		for suffix, values := range bySuffix {
			candidates := table.AppendCandidates(nil, Key{account, suffix})
			slices.Reverse(candidates)
			for name, items := range map[string][]Item{"ListPages": slices.Clone(listed), "AppendCandidates": table.listItems(t, candidates, account)} {
				items = slices.DeleteFunc(items, func(item Item) bool { return item.Suffix != suffix })
				if !slices.EqualFunc(items, values, func(item Item, value []byte) bool { return bytes.Equal(item.Value, value) }) {
					t.Fatalf("%s finds %d items of key %v %d, expected %d in the order of their addition", name, len(items), account, suffix, len(values))
				}
			}
			itemCount += len(values)
		}
		if counted := table.CountItems(account); counted > itemCount || counted < itemCount-20_000/maxCountedAccounts {
			t.Errorf("CountItems(%v) is %d, expected about %d", account, counted, itemCount)
		}
	}
	if table.DropBefore(store.Position(len(table.pages))); table.Len() != 0 || len(table.counts) != 0 {
		t.Errorf("%d items and %d counts remain without a run", table.Len(), len(table.counts))
	}
}

// There are more runs than one filter has tags, and tags are reused before and after lookups have merged their hashes.
func TestFilterFindsTheRunsOfAKeyAndNoOthers(t *testing.T) {
	const runLength, keptRunCount = 20, tagCount + 100
	var table testTable
	random, account := rand.New(rand.NewPCG(1, 2)), newAccountID(1)
	for number := range uint64(3 * keptRunCount) {
		var builder Builder
		for index := range uint64(runLength) {
			builder.Add(Key{account, number*runLength + index}, nil)
		}
		if table.addRun(t, &builder); len(table.runs) > keptRunCount {
			table.DropRun(0)
		}
		for range 10 {
			suffix := random.Uint64N((number + 2) * runLength)
			isStored := suffix/runLength <= number && suffix/runLength+keptRunCount > number
			items := table.listItems(t, table.AppendCandidates(nil, Key{account, suffix}), account)
			if isFound := slices.ContainsFunc(items, func(item Item) bool { return item.Suffix == suffix }); isFound != isStored || len(items) > runLength {
				t.Fatalf("after run %d, the candidates for key %d have %d items; it is stored: %t, found: %t", number, suffix, len(items), isStored, isFound)
			}
		}
	}
	for suffix := range uint64(1_000_000) {
		if pages := table.AppendCandidates(nil, Key{newAccountID(2), suffix}); len(pages) > 0 {
			t.Fatalf("the new key %d has the candidates %v", suffix, pages)
		}
	}
}

func FuzzPages(f *testing.F) {
	var builder Builder
	builder.Add(Key{newAccountID(1), 2}, []byte("value"))
	for _, page := range builder.Build(1).Pages {
		f.Add(page)
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		_ = VisitItems(page, newAccountID(1), func(Item) error { return nil }) // it must not panic
		if index, err := DecodeIndex(page, 1); err == nil {
			if first, end := index.findPages(Key{}, Key{newAccountID(1), 2}); first < 0 || end > 1 {
				t.Errorf("findPages returned %d and %d for one page", first, end)
			}
		}
	})
}

// BenchmarkHourOfKeys stores an hour's idempotency keys of a shard at 5,600 messages a second, and looks up new ones.
func BenchmarkHourOfKeys(b *testing.B) {
	const runCount, runLength, accountCount = 60, 336_000, 75_000
	var table testTable
	random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, 18)
	newKey := func() Key { return Key{newAccountID(random.Uint64N(accountCount)), random.Uint64()} }
	for range runCount {
		var builder Builder
		for range runLength {
			builder.Add(newKey(), value)
		}
		table.addRun(b, &builder)
	}
	var candidates []PageID
	for range 10 * segmentCount { // which merges the hashes
		table.AppendCandidates(nil, newKey())
	}
	for b.Loop() {
		candidates = table.AppendCandidates(candidates, newKey())
	}
	byteCount := 0
	for _, page := range table.pages {
		byteCount += len(page)
	}
	b.ReportMetric(1e6*float64(len(candidates))/float64(b.N), "reads/million")
	b.ReportMetric(float64(byteCount)/runCount/runLength, "log-bytes/key")
}

package archive

import (
	"cmp"
	"slices"
)

// MaxRunBytes bounds the Builder.Size of a run. Any two of its data pages hold over pageSize bytes, so it has under
// MaxPageCount pages.
const (
	MaxRunBytes  = 16 << 20
	MaxPageCount = 2*MaxRunBytes/pageSize + 512
)

// Builder collects the items of one run, in any order. The zero value is empty.
type Builder struct {
	items  []pendingItem
	values []byte
}

type pendingItem struct {
	Key
	start, end uint32 // of its value
}

// Grow allocates space for itemCount more items with valueBytes in all, which repeated growth would allocate five times over.
func (b *Builder) Grow(itemCount, valueBytes int) {
	b.items, b.values = slices.Grow(b.items, itemCount), slices.Grow(b.values, valueBytes)
}

// Len returns the number of items.
func (b *Builder) Len() int { return len(b.items) }

// Size returns an upper bound on the size of the data pages, in bytes.
func (b *Builder) Size() int { return len(b.values) + len(b.items)*maxItemOverhead }

// Add copies value, of at most MaxValueSize bytes. Items with the same key keep their order.
func (b *Builder) Add(key Key, value []byte) {
	start := len(b.values)
	b.values = append(b.values, value...)
	b.items = append(b.items, pendingItem{key, uint32(start), uint32(len(b.values))})
}

// Content is a run that has yet to be written.
type Content struct {
	Pages [][]byte // the data pages, and then the index pages
	Index *Index
}

// DataPageCount returns the Descriptor.DataPageCount of the run.
func (c Content) DataPageCount() int { return len(c.Index.firstKeys) }

// Build takes about 0.3 µs for each item, and may run on any goroutine. salt is the result of Table.ChooseSalt.
func (b *Builder) Build(salt uint64) Content {
	slices.SortFunc(b.items, func(x, y pendingItem) int {
		if order := x.compare(y.Key); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(x.start, y.start), cmp.Compare(x.end, y.end))
	})
	content := Content{Index: &Index{counts: b.countBusiestAccounts(), salt: salt, hashes: b.collectHashes(salt)}}
	var page []byte
	for index, pending := range b.items {
		item := Item{pending.Key, b.values[pending.start:pending.end]}
		if page != nil && len(page)+maxItemOverhead+len(item.Value) > pageSize+maxItemOverhead {
			content.Pages, page = append(content.Pages, page), nil
		}
		if page == nil {
			page, content.Index.firstKeys = make([]byte, 0, pageSize+maxItemOverhead), append(content.Index.firstKeys, item.Key)
		}
		page = appendItem(page, item, len(page) == 0 || item.Account != b.items[index-1].Account)
	}
	if page != nil {
		content.Pages = append(content.Pages, page)
	}
	content.Index.firstKeys = slices.Clone(content.Index.firstKeys)
	content.Pages = slices.AppendSeq(content.Pages, slices.Chunk(content.Index.encode(len(b.items)), MaxPageSize))
	return content
}

func (b *Builder) collectHashes(salt uint64) *hashSet {
	hashes := &hashSet{}
	for _, item := range b.items {
		segment, rest := splitHash(item.computeHash(), salt)
		hashes[segment] = append(hashes[segment], rest)
	}
	for segment := range hashes {
		slices.Sort(hashes[segment])
		hashes[segment] = slices.Compact(hashes[segment])
	}
	return hashes
}

// countBusiestAccounts requires that the items are sorted.
func (b *Builder) countBusiestAccounts() (counts []accountCount) {
	for first, end := 0, 0; first < len(b.items); first = end {
		for end < len(b.items) && b.items[end].Account == b.items[first].Account {
			end++
		}
		if (end-first)*maxCountedAccounts >= len(b.items) {
			counts = append(counts, accountCount{b.items[first].Account, uint32(end - first)})
		}
	}
	return counts
}

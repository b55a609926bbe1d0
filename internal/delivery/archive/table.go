package archive

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Descriptor is what a record says about a run.
type Descriptor struct {
	// ID is the position at which the first page was first written. So it orders the runs of a log.
	ID            store.Position
	Age           time.Duration      // in whole seconds; every item is at least so old
	Newest        protocol.Timestamp // at or above that of every item, if they have one
	ItemCount     int
	ByteCount     int64 // of the pages
	DataPageCount int
	Pages         []store.Position // ascending: the data pages, and then the index pages
}

// Run is a run of a Table.
type Run struct {
	descriptor Descriptor
	addedAt    clock.Instant // on the clock of Table.getUptime
	// These are nil until Table.AttachIndex.
	index  *Index
	filter *filter
}

// ID returns the Descriptor.ID.
func (r *Run) ID() store.Position { return r.descriptor.ID }

// Newest returns the Descriptor.Newest.
func (r *Run) Newest() protocol.Timestamp { return r.descriptor.Newest }

// ByteCount returns the Descriptor.ByteCount.
func (r *Run) ByteCount() int64 { return r.descriptor.ByteCount }

// Pages returns the present Descriptor.Pages, which are read-only.
func (r *Run) Pages() []store.Position { return r.descriptor.Pages }

// DataPageCount returns the Descriptor.DataPageCount.
func (r *Run) DataPageCount() int { return r.descriptor.DataPageCount }

// HasIndex reports whether lookups can use the run.
func (r *Run) HasIndex() bool { return r.index != nil }

// PageID names a data page wherever it is stored.
type PageID struct {
	Run   store.Position // its Descriptor.ID
	Index int
}

// Table is the runs of one kind of item. Every run needs its Index before a lookup. The zero value is empty.
type Table struct {
	runs      []*Run // in order of ID
	addedAge  time.Duration
	itemCount int
	byteCount int64
	counts    map[identity.AccountID]int
	filters   []*filter // normally one
	matches   []*Run    // scratch space
}

// ChooseSalt returns the salt with which the next run shares the filter of the others, or else secret.
func (t *Table) ChooseSalt(secret uint64) uint64 {
	if len(t.filters) == 0 {
		return secret
	}
	return t.filters[len(t.filters)-1].salt
}

// Runs returns the runs, oldest first. The slice is read-only.
func (t *Table) Runs() []*Run { return t.runs }

// Len returns the number of items.
func (t *Table) Len() int { return t.itemCount }

// ByteCount returns the size of all pages.
func (t *Table) ByteCount() int64 { return t.byteCount }

// CountItems returns the number of items of account, in the runs of which it has at least 1/4096.
func (t *Table) CountItems(account identity.AccountID) int { return t.counts[account] }

func (t *Table) getUptime(now clock.Instant) clock.Instant { return now.Add(t.addedAge) }

// AddAge makes every present run older by age.
func (t *Table) AddAge(age time.Duration) { t.addedAge += age }

// MeasureAge returns the age of the newest item of run.
func (t *Table) MeasureAge(now clock.Instant, run *Run) time.Duration {
	return max(0, t.getUptime(now).Sub(run.addedAt))
}

// DescribeRun returns the Descriptor of run at now.
func (t *Table) DescribeRun(now clock.Instant, run *Run) Descriptor {
	described := run.descriptor
	described.Age = t.MeasureAge(now, run).Truncate(time.Second)
	return described
}

func (t *Table) searchRun(id store.Position) (index int, found bool) {
	return slices.BinarySearchFunc(t.runs, id, func(run *Run, id store.Position) int { return cmp.Compare(run.ID(), id) })
}

// FindRun returns nil if the run was dropped.
func (t *Table) FindRun(id store.Position) *Run {
	if index, found := t.searchRun(id); found {
		return t.runs[index]
	}
	return nil
}

// PutRun adds the described run, or notes the new positions of its pages. It does not retain described.Pages.
func (t *Table) PutRun(now clock.Instant, described Descriptor) {
	described.Pages = slices.Clone(described.Pages)
	index, found := t.searchRun(described.ID)
	if found {
		t.runs[index].descriptor.Pages = described.Pages
		return
	}
	t.runs = slices.Insert(t.runs, index, &Run{descriptor: described, addedAt: t.getUptime(now).Add(-described.Age)})
	t.itemCount += described.ItemCount
	t.byteCount += described.ByteCount
}

// AttachIndex gives a run without HasIndex its index.
func (t *Table) AttachIndex(run *Run, index *Index) {
	position := slices.IndexFunc(t.filters, func(f *filter) bool { return f.salt == index.salt && !f.isFull() })
	if position < 0 {
		position, t.filters = len(t.filters), append(t.filters, &filter{salt: index.salt})
	}
	run.index, run.filter = index, t.filters[position]
	run.filter.addRun(run, index.hashes)
	index.hashes = nil
	t.addCounts(run, 1)
}

func (t *Table) addCounts(run *Run, sign int) {
	if t.counts == nil {
		t.counts = map[identity.AccountID]int{}
	}
	for _, counted := range run.index.counts {
		if t.counts[counted.account] += sign * int(counted.count); t.counts[counted.account] == 0 {
			delete(t.counts, counted.account)
		}
	}
}

// DropRun removes the run at index of Runs.
func (t *Table) DropRun(index int) {
	dropped := t.runs[index]
	if dropped.HasIndex() {
		t.addCounts(dropped, -1)
		dropped.filter.removeRun(dropped)
		t.filters = slices.DeleteFunc(t.filters, func(f *filter) bool { return f.runCount == 0 })
	}
	t.itemCount -= dropped.descriptor.ItemCount
	t.byteCount -= dropped.descriptor.ByteCount
	t.runs = slices.Delete(t.runs, index, index+1)
}

// DropBefore removes the runs that have a page before start.
func (t *Table) DropBefore(start store.Position) {
	for index := len(t.runs) - 1; index >= 0; index-- {
		if t.runs[index].Pages()[0] < start {
			t.DropRun(index)
		}
	}
}

// AppendCandidates appends the data pages that can have key, from the newest item to the oldest.
func (t *Table) AppendCandidates(pages []PageID, key Key) []PageID {
	matches := t.matches[:0]
	for _, f := range t.filters {
		matches = f.appendRuns(matches, key.computeHash())
	}
	slices.SortFunc(matches, func(a, b *Run) int { return cmp.Compare(b.ID(), a.ID()) })
	for _, run := range slices.Compact(matches) {
		for first, end := run.index.findPages(key, key); end > first; end-- {
			pages = append(pages, PageID{run.ID(), end - 1})
		}
	}
	clear(matches) // they would retain dropped runs
	t.matches = matches
	return pages
}

// ListPages returns the data pages that can have items of account, from the oldest run to the newest.
func (t *Table) ListPages(account identity.AccountID) (pages []PageID) {
	for _, run := range t.runs {
		for page, end := run.index.findPages(Key{account, 0}, Key{account, math.MaxUint64}); page < end; page++ {
			pages = append(pages, PageID{run.ID(), page})
		}
	}
	return pages
}

// LocatePage returns the position of page, and its run. That is nil if it was dropped.
func (t *Table) LocatePage(page PageID) (store.Position, *Run) {
	run := t.FindRun(page.Run)
	if run == nil {
		return 0, nil
	}
	return run.Pages()[page.Index], run
}

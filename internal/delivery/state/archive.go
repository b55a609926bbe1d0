package state

import (
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// PageReader returns the record.Record.Page at position. It is valid until the next call.
type PageReader func(position store.Position) ([]byte, error)

// Archive is the old history and the idle pairs of a busy relay, which are only in the log. A typical relay's is empty.
type Archive struct {
	tables     [record.TableCount]archive.Table
	candidates []archive.PageID // scratch space
}

// Archive returns the runs of the history and of the pairs.
func (s *State) Archive() *Archive { return &s.archive }

// Runs yields every run, oldest first within its table. The caller must not call Apply meanwhile.
func (a *Archive) Runs(yield func(record.Table, *archive.Run) bool) {
	for table := range record.TableCount {
		for _, run := range a.tables[table].Runs() {
			if !yield(table, run) {
				return
			}
		}
	}
}

// CountItems returns the number of items in table. That of the pairs includes earlier states of one pair.
func (a *Archive) CountItems(table record.Table) int { return a.tables[table].Len() }

// ByteCount returns the size of all pages.
func (a *Archive) ByteCount() int64 {
	return a.tables[record.TableHistory].ByteCount() + a.tables[record.TablePairs].ByteCount()
}

// CountRuns returns the number of runs of all tables.
func (a *Archive) CountRuns() int {
	return len(a.tables[record.TableHistory].Runs()) + len(a.tables[record.TablePairs].Runs())
}

// DescribeRun restates a run, unless it has been dropped.
func (a *Archive) DescribeRun(now clock.Instant, table record.Table, id store.Position) (described record.Run, exists bool) {
	run := a.tables[table].FindRun(id)
	if run == nil {
		return described, false
	}
	return record.Run{Table: table, Descriptor: a.tables[table].DescribeRun(now, run)}, true
}

// ChooseSalt is archive.Table.ChooseSalt.
func (a *Archive) ChooseSalt(table record.Table, secret uint64) uint64 {
	return a.tables[table].ChooseSalt(secret)
}

// AttachIndex spares LoadIndexes the index of a run that the caller has just built and applied.
func (a *Archive) AttachIndex(table record.Table, id store.Position, index *archive.Index) {
	if run := a.tables[table].FindRun(id); run != nil {
		a.tables[table].AttachIndex(run, index)
	}
}

// LoadIndexes reads about maxPageCount pages of the indexes that Apply could not read. Lookups need it to have completed.
func (a *Archive) LoadIndexes(read PageReader, maxPageCount int) (isComplete bool, err error) {
	var encoded []byte
	for table, run := range a.Runs {
		if run.HasIndex() {
			continue
		}
		if maxPageCount <= 0 {
			return false, nil
		}
		positions := run.Pages()[run.DataPageCount():]
		encoded, maxPageCount = slices.Grow(encoded[:0], len(positions)*archive.MaxPageSize), maxPageCount-len(positions)
		for _, position := range positions {
			page, err := read(position)
			if err != nil {
				return false, err
			}
			encoded = append(encoded, page...)
		}
		index, err := archive.DecodeIndex(encoded, run.DataPageCount())
		if err != nil {
			return false, fmt.Errorf("decode the index at log position %d: %w", positions[0], err)
		}
		a.tables[table].AttachIndex(run, index)
	}
	return true, nil
}

// ListPages returns the pages of table that can have items of account, oldest first.
func (a *Archive) ListPages(table record.Table, account identity.AccountID) []archive.PageID {
	return a.tables[table].ListPages(account)
}

// LocatePage returns the position of page, unless its run has been dropped.
func (a *Archive) LocatePage(table record.Table, page archive.PageID) (position store.Position, exists bool) {
	position, run := a.tables[table].LocatePage(page)
	return position, run != nil
}

// listCandidates returns the pages that can have key, newest first. The result is valid until the next call.
func (a *Archive) listCandidates(table record.Table, key archive.Key) []archive.PageID {
	a.candidates = a.tables[table].AppendCandidates(a.candidates[:0], key)
	return a.candidates
}

// visitPage calls visit for the items of account in page, unless its run has been dropped.
func (a *Archive) visitPage(table record.Table, page archive.PageID, account identity.AccountID, read PageReader, visit func(*archive.Run, archive.Item) error) error {
	position, run := a.tables[table].LocatePage(page)
	if run == nil {
		return nil
	}
	data, err := read(position)
	if err != nil {
		return err
	}
	if err := archive.VisitItems(data, account, func(item archive.Item) error { return visit(run, item) }); err != nil {
		return fmt.Errorf("decode the page at log position %d: %w", position, err)
	}
	return nil
}

// applyRun ignores a run that has lost a page to a trim. It has expired, or a later record has its new positions.
func (s *State) applyRun(now clock.Instant, applied *record.Run) {
	if applied.Pages[0] >= s.logStart {
		s.archive.tables[applied.Table].PutRun(now, applied.Descriptor)
	}
	s.history.resident.RemoveBefore(applied.ReplacesBefore)
}

package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// planBucketCount is the number of marks among which a log that is short of space chooses.
const planBucketCount = 4096

// planTrim returns the mark of the next trim, and the size of its copies. It returns start if the log has space for none.
func (c *compactor) planTrim(start, end, span store.Position) (mark store.Position, copyBytes int64) {
	c.dropMarksThrough(start)
	mark = end
	for index, candidate := range c.marks {
		if index == 0 || candidate <= start+span {
			mark = candidate
		}
	}
	if mark > start+2*span { // a start has no marks in the part of the log that its replay skips
		if found := c.Log.FindRecord(start + span); found > start {
			mark = found
		}
	}
	// A record can be copied twice: as an event, and as a message or into a transcript. A run can extend beyond the mark.
	// One record can save many deliveries, which are copied one by one.
	recordBytes := 2*int64(mark-start) + int64(c.State.MessageCounts().Shared)*deliverySize
	copyBytes = min(c.estimateLiveBytes(), recordBytes+c.estimateResidentBytes()+c.settingsBytes+min(c.State.Archive().ByteCount(), archive.MaxRunBytes))
	if c.Log.GetCompactionBudget(mark) > 2*copyBytes+compactionStepCost {
		return mark, copyBytes
	}
	return c.findAffordableMark(start, end, min(int64(span), c.Log.GetCompactionBudget(end)/2))
}

// findAffordableMark returns the highest mark whose copies the log has space for, and their size. It returns
// start if there is none. It looks no further once a mark has targetBytes of copies.
func (c *compactor) findAffordableMark(start, end store.Position, targetBytes int64) (mark store.Position, copyBytes int64) {
	type bucket struct {
		first     store.Position // the lowest that an item depends on
		byteCount int64
	}
	buckets, width := make([]bucket, planBucketCount+1), (end-start)/planBucketCount+1
	c.visitLiveItems(func(position store.Position, byteCount int64) {
		if position = max(position, start); position < end {
			target := &buckets[(position-start)/width]
			if target.byteCount == 0 || position < target.first {
				target.first = position
			}
			target.byteCount += byteCount
		}
	})
	buckets[planBucketCount] = bucket{end, 1}

	totalBytes := int64(state.SettingSize) // of the record that ends a pass
	c.State.EmitRelaySettings(func(setting *record.Record) { totalBytes += state.SettingSize + int64(len(setting.Append(nil))) })
	mark = start
	for _, next := range buckets {
		if next.byteCount > 0 && (mark == start || copyBytes < targetBytes) && totalBytes <= c.Log.GetCompactionBudget(next.first) {
			mark, copyBytes = next.first, totalBytes
		}
		totalBytes += next.byteCount
	}
	return mark, copyBytes
}

// visitLiveItems calls visit for all that a pass could copy, with the first position that it depends on. The size of an
// event includes its shared content.
func (c *compactor) visitLiveItems(visit func(position store.Position, byteCount int64)) {
	for _, owner := range c.State.Accounts() {
		for _, entry := range owner.Entries() {
			visit(entry.Position, state.RecordOverhead+int64(entry.Size))
		}
		for _, item := range owner.Transcript().Items() {
			visit(item.Position, item.GetCharge()+record.KeptEventOverhead)
		}
		visit(owner.SettingsPosition(), owner.EstimateSettingsBytes())
	}
	for slot := dedup.Slot(1); slot < c.State.Pairs().SlotLimit(); slot++ {
		if pair := c.State.Pairs().At(slot); pair.Slot != 0 {
			visit(pair.Position(), pairSize+int64(pair.AcceptedCount())*state.AcceptedSize)
		}
	}
	hasVisited := map[*state.SharedMessage]bool{}
	for retained := range c.State.Messages {
		size := retained.RecordSize()
		if shared := retained.Shared(); shared != nil && !hasVisited[shared] {
			size, hasVisited[shared] = retained.Size(), true
		}
		visit(retained.Position(), state.RecordOverhead+int64(size))
	}
	for number, endNumber := c.State.History().GetChunkRange(); number < endNumber; number++ {
		position, entryCount := c.State.History().DescribeChunk(number)
		visit(position, state.RecordOverhead+int64(entryCount)*historyEntrySize)
	}
	for _, run := range c.State.Archive().Runs {
		visit(run.Pages()[0], run.ByteCount()+state.SettingSize+4*int64(len(run.Pages())))
	}
}

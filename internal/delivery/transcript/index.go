package transcript

import (
	"math"
	"slices"
	"sort"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// itemOverhead is what an item takes in the log besides its Size: the framing of its record, and its line in a checkpoint.
const itemOverhead = 72

// Seconds is a calendar time, since 1970.
type Seconds uint32

// Undated is the KeptAt of an event that no token has acknowledged at a known date, and of its item. It never expires. Once the item
// is dated, its events that are still Undated have that date.
const Undated = Seconds(math.MaxUint32)

// Item locates the events after the previous item's, up to Last. It takes 48 bytes.
type Item struct {
	Last          protocol.Sequence
	Position      store.Position
	Conversations ConversationSet // empty for an unpacked item
	KeptAt        Seconds         // when its newest event was acknowledged; it does not decrease from one item to the next
	Size          uint16          // of the record, in bytes
}

// IsUnpacked reports whether the record at Position is an event, and not a chunk.
func (i *Item) IsUnpacked() bool { return i.Conversations == "" }

// GetCharge returns what the item counts against the storage, in bytes.
func (i *Item) GetCharge() int64 { return int64(i.Size) + itemOverhead }

// Bounds are the ends of a transcript.
type Bounds struct {
	Floor   protocol.Sequence // the events up to it are deleted, also those in a chunk that has later ones
	Through protocol.Sequence // the events up to it have been added, and are not added again
	// Cause and Time explain the Floor to clients.
	Cause message.HistoryCause
	Time  Seconds
}

// Usage is the size of one or more transcripts.
type Usage struct {
	Bytes         int64 // the charges of the items
	IndexBytes    int64 // about their size in a checkpoint
	UnpackedCount int
}

// Add adds other to u if sign is 1, and subtracts it if sign is -1.
func (u *Usage) Add(other Usage, sign int) {
	u.Bytes, u.IndexBytes, u.UnpackedCount = u.Bytes+int64(sign)*other.Bytes, u.IndexBytes+int64(sign)*other.IndexBytes, u.UnpackedCount+sign*other.UnpackedCount
}

// Measure returns the usage of the item alone.
func (i *Item) Measure() Usage {
	const fixedIndexBytes = 24
	usage := Usage{Bytes: i.GetCharge(), IndexBytes: fixedIndexBytes + int64(len(i.Conversations))}
	if i.IsUnpacked() {
		usage.UnpackedCount = 1
	}
	return usage
}

// Index is one account's transcript. The zero value is empty.
type Index struct {
	View
	skippedCount int // of the array's elements that precede items
}

// View is an Index without the methods that change it.
type View struct {
	items  []Item
	bounds Bounds
	usage  Usage
}

// Items returns the items in order of stamp, which is read-only. Outside a replay, the unpacked ones come last.
func (v *View) Items() []Item { return v.items }

// Bounds returns the ends of the transcript.
func (v *View) Bounds() Bounds { return v.bounds }

// Usage returns the size of the transcript.
func (v *View) Usage() Usage { return v.usage }

// FindFirstUnpacked returns the index of the first unpacked item, or the number of items.
func (v *View) FindFirstUnpacked() int { return len(v.items) - v.usage.UnpackedCount }

// FindKeptAfter returns the index of the first item whose KeptAt follows date, or the number of items.
func (v *View) FindKeptAfter(date Seconds) int {
	return sort.Search(len(v.items), func(index int) bool { return v.items[index].KeptAt > date })
}

// FindItem returns the index of the only item that can have the event at stamp, or the number of items.
func (v *View) FindItem(stamp protocol.Sequence) int {
	return sort.Search(len(v.items), func(index int) bool { return !v.items[index].Last.Less(stamp) })
}

// FindItemAfter returns the index of the first item that has events after stamp, or the number of items.
func (v *View) FindItemAfter(stamp protocol.Sequence) int {
	return sort.Search(len(v.items), func(index int) bool { return stamp.Less(v.items[index].Last) })
}

// Replace removes the items whose Last is from first to last, and inserts added unless that is nil. Its Last must be last.
func (x *Index) Replace(first, last protocol.Sequence, added *Item) {
	x.bounds.Through.RaiseTo(last)
	start, end := len(x.items), len(x.items)
	if start > 0 && !x.items[start-1].Last.Less(first) {
		start, end = x.FindItem(first), x.FindItemAfter(last)
	}
	switch {
	case added == nil || !x.bounds.Floor.Less(last):
		x.removeItems(start, end)
	case start == end:
		x.items = slices.Insert(x.items, start, *added)
		x.usage.Add(added.Measure(), 1)
	default:
		x.removeItems(start+1, end)
		x.usage.Add(x.items[start].Measure(), -1)
		x.items[start] = *added
		x.usage.Add(added.Measure(), 1)
	}
}

// RaiseBounds deletes the events up to bounds.Floor.
func (x *Index) RaiseBounds(bounds Bounds) {
	bounds.Floor.RaiseTo(x.bounds.Floor)
	bounds.Through.RaiseTo(x.bounds.Through)
	bounds.Through.RaiseTo(bounds.Floor)
	x.bounds = bounds
	x.removeItems(0, x.FindItemAfter(bounds.Floor))
}

// removeItems moves the fewer of the earlier and the later items. So the packing of a large acknowledgement moves chunks,
// and not the events that remain, which are a hundred times as many.
func (x *Index) removeItems(start, end int) {
	const retainedCapacity = 32
	if start == end {
		return
	}
	for index := start; index < end; index++ {
		x.usage.Add(x.items[index].Measure(), -1)
	}
	if count := end - start; start < len(x.items)-end {
		copy(x.items[count:], x.items[:start])
		clear(x.items[:count])
		x.items, x.skippedCount = x.items[count:], x.skippedCount+count
	} else {
		x.items = slices.Delete(x.items, start, end)
	}
	if x.skippedCount+cap(x.items) > retainedCapacity+3*len(x.items) {
		x.items, x.skippedCount = append([]Item(nil), x.items...), 0
	}
}

// ConvertTime returns date in Seconds, or the nearest value that they can have.
func ConvertTime(date time.Time) Seconds { return Seconds(min(max(date.Unix(), 0), math.MaxUint32)) }

// Time is the inverse of ConvertTime.
func (s Seconds) Time() time.Time { return time.Unix(int64(s), 0).UTC() }

// GetCutoff returns the KeptAt up to which events have expired at date s.
func (s Seconds) GetCutoff(dayCount uint16) Seconds {
	const secondsPerDay = 24 * 60 * 60
	return s - min(s, Seconds(dayCount)*secondsPerDay)
}

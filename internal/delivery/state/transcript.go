package state

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Transcripts adds up those of all accounts. They have a budget of their own, and count against no account's quota.Usage.
type Transcripts struct{ usage transcript.Usage }

// noTranscript is shared, and never written.
var noTranscript transcript.Index

// Transcript returns the events that the account keeps after their acknowledgement.
func (a *Account) Transcript() *transcript.View {
	return &cmp.Or(a.data.readSettings().transcript, &noTranscript).View
}

// Usage returns the size of all transcripts.
func (t *Transcripts) Usage() transcript.Usage { return t.usage }

// updateUsage adds the transcript of owner to the sums if sign is 1, and removes it if sign is -1.
func (t *Transcripts) updateUsage(owner *Account, sign int) {
	t.usage.Add(owner.Transcript().Usage(), sign)
}

// applyRecord keeps an item whose record was trimmed, because a later record replaces or deletes it.
func (t *Transcripts) applyRecord(owner *Account, applied *record.Record, position store.Position, size int) {
	t.updateUsage(owner, -1)
	owner.settingsPosition = min(owner.settingsPosition, position) // of the bounds
	settings := owner.getData().getSettings()
	if settings.transcript == nil {
		settings.transcript = &transcript.Index{}
	}
	switch index, chunk := settings.transcript, &applied.Chunk; {
	case applied.Kind == record.KindTranscriptBounds:
		index.RaiseBounds(applied.TranscriptBounds)
	case applied.Kind == record.KindTranscriptItems:
		for offset := range applied.TranscriptItems {
			item := &applied.TranscriptItems[offset]
			index.Replace(item.Last, item.Last, item)
		}
	case chunk.Conversations == "":
		index.Replace(chunk.First, chunk.Last, nil)
	default:
		index.Replace(chunk.First, chunk.Last, &transcript.Item{Last: chunk.Last, Position: position, Conversations: chunk.Conversations, KeptAt: chunk.KeptAt, Size: uint16(size)})
	}
	t.updateUsage(owner, 1)
}

func (a *Account) emitTranscriptBounds(scratch *record.Record, emit Emit) {
	if bounds := a.Transcript().Bounds(); bounds != (transcript.Bounds{}) {
		*scratch = record.Record{Kind: record.KindTranscriptBounds, Account: a.id, TranscriptBounds: bounds}
		emit(scratch)
	}
}

func (c *comparison) compareTranscripts(live, replayed *Account) {
	liveItems, replayedItems := live.Transcript().Items(), replayed.Transcript().Items()
	c.checkEqual(live.id, "transcript's item count", len(liveItems), len(replayedItems))
	for index := range min(len(liveItems), len(replayedItems)) {
		c.checkEqual(live.id, "transcript's item", liveItems[index], replayedItems[index])
	}
}

// checkTranscripts recomputes the sums, and checks that the unpacked items come last.
func (c *comparison) checkTranscripts(name string, s *State) {
	var expected Transcripts
	for _, owner := range s.accounts {
		var usage transcript.Usage
		items := owner.Transcript().Items()
		for index := range items {
			usage.Add(items[index].Measure(), 1)
		}
		if c.checkEqual(owner.id, name+" transcript's usage and its recomputation", owner.Transcript().Usage(), usage); usage.UnpackedCount > 0 {
			c.checkEqual(owner.id, name+" first unpacked item and its recomputation", owner.Transcript().FindFirstUnpacked(),
				slices.IndexFunc(items, func(item transcript.Item) bool { return item.IsUnpacked() }))
		}
		expected.updateUsage(owner, 1)
	}
	c.checkEqual("the relay", name+" sum of transcripts and its recomputation", s.Transcripts, expected)
}

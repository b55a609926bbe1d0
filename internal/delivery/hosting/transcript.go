package hosting

import (
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
)

// findExportedItem returns the one item that has the event at stamp, or none if that has been deleted.
func findExportedItem(owner *core.Account, stamp protocol.Sequence) []transcript.Item {
	kept := owner.Transcript()
	if index := kept.FindItem(stamp); index < len(kept.Items()) && kept.Bounds().Floor.Less(stamp) {
		return kept.Items()[index : index+1]
	}
	return nil
}

// exportTranscriptItem emits a chunk of the events between the last two of ends.
func (m *Mover) exportTranscriptItem(owner *core.Account, ends []protocol.Sequence, emit state.Emit) error {
	previous, last := protocol.Sequence{}, ends[len(ends)-1]
	if len(ends) > 1 {
		previous = ends[len(ends)-2]
	}
	items := findExportedItem(owner, last)
	if len(items) == 0 {
		return nil
	}
	exported, err := m.events.Transcripts.Pack(owner, items, func(event *record.KeptEvent) bool { return !previous.Less(event.Stamp) || last.Less(event.Stamp) })
	if err == nil {
		exported.Chunk.First, exported.Chunk.Last = last, last
		emit(exported)
	}
	return err
}

// measureTranscriptBytes returns how much of an export's piece belongs to its transcript.
func measureTranscriptBytes(records []record.Record) (size int) {
	for index := range records {
		if records[index].Kind == record.KindTranscriptChunk {
			size += len(records[index].Chunk.Events)
		}
	}
	return size
}

// hasExclusiveHistory reports whether the transcript has an event that no later home has inherited; see core.Account.IsExclusive.
func hasExclusiveHistory(a *core.Account) bool {
	items := a.Transcript().Items()
	return len(items) > 0 && a.IsExclusive(items[len(items)-1].Last)
}

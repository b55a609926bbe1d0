package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
)

// restateTranscript follows the account's events, so that no later acknowledgement can add a position before the mark.
func (p *pass) restateTranscript(owner *core.Account) (isComplete bool, err error) {
	kept := owner.Transcript()
	for index := kept.FindItemAfter(p.itemStamp); index < len(kept.Items()); index++ {
		if p.budget -= examineCost / 4; p.budget <= 0 {
			return false, nil
		}
		switch item := &kept.Items()[index]; {
		case item.Position >= p.mark:
			p.itemStamp = item.Last
		case p.isCheckpoint:
			p.referToItems(owner, kept.Items()[index:])
			return false, nil
		default:
			return false, p.copyItems(owner, min(index, kept.FindFirstUnpacked()), index)
		}
	}
	return true, nil
}

// referToItems appends one record.
func (p *pass) referToItems(owner *core.Account, items []transcript.Item) {
	emitted, size := &p.Buffers.Emitted, int64(0)
	emitted.Kind, emitted.Account, emitted.TranscriptItems = record.KindTranscriptItems, owner.ID(), emitted.TranscriptItems[:0]
	for index := 0; index < len(items) && size < core.MaxItemRecordBytes; index++ {
		if p.itemStamp, size = items[index].Last, size+items[index].Measure().IndexBytes; items[index].Position < p.mark {
			emitted.TranscriptItems = append(emitted.TranscriptItems, items[index])
		}
	}
	p.emit(emitted)
}

// copyItems appends one chunk of the items from start on. It takes those after the one at needed only if they have to be copied too.
func (p *pass) copyItems(owner *core.Account, start, needed int) error {
	items := owner.Transcript().Items()[start:]
	packed := items[:core.CountPackable(items)]
	for index := needed + 1 - start; index < len(packed); index++ {
		if packed[index].Position >= p.mark {
			packed = packed[:index]
		}
	}
	upcoming := slices.DeleteFunc(slices.Clone(items[:min(len(items), maxUnpackedCount)]), func(item transcript.Item) bool { return item.Position >= p.mark })
	if p.startLoad(p.events.Transcripts.FindLoads(packed), core.ListPositions(upcoming)) {
		return nil
	}
	p.budget -= readCost * len(packed)
	chunk, err := p.events.Transcripts.Pack(owner, packed, nil)
	if err == nil {
		p.emit(chunk)
	}
	return err
}

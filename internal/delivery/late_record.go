package delivery

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ParseContentKeys returns the key of the shared content that an encoded record defines, or those that its event refers to.
func ParseContentKeys(data []byte) (keys [][len(record.ContentKey{})]byte, isDefinition bool) {
	var parsed record.Record
	switch {
	case parsed.Decode(data) != nil:
		return nil, false
	case parsed.Kind == record.KindContent:
		return append(keys, parsed.Content.Key), true
	}
	for part := range parsed.Event.SharedParts {
		keys = append(keys, part.Key)
	}
	return keys, false
}

// PreviewLateRecord should see all records of a late tail before HandleLateRecord does, because a message's
// acknowledgement or deletion follows it. A message whose acknowledgement was not previewed is repeated.
func (e *Engine) PreviewLateRecord(generation uint64, position store.Position, data []byte) {
	var late record.Record
	switch {
	case late.Decode(data) != nil: // HandleLateRecord reports the error
	case late.Kind == record.KindContent:
		e.Salvage.PreviewContent(late.Content)
	case late.Kind == record.KindGaps && late.Account == identity.AccountID{}:
		e.Salvage.PreviewEarlierLoss(late.NotifiedGeneration)
	case late.Kind == record.KindOperatorBlocks && !e.OperatorBlocks.isCopy:
		e.Salvage.PreviewOperatorBlocks(late.OperatorBlocks, record.Origin{Generation: generation, Position: uint64(position)})
	case late.Account != identity.AccountID{}:
		e.Salvage.PreviewRecord(&late, record.Origin{Generation: generation, Position: uint64(position)}, data)
	}
}

// HandleLateRecord takes a previewed record of a late tail, which was written at position in generation.
// An unacknowledged message is added to the end of the mailbox, wherever that is now. A sent one fails as unknown
// and is then settled. Lost shards return. Repeating records is harmless.
func (e *Engine) HandleLateRecord(now clock.Instant, generation uint64, position store.Position, data []byte) {
	var late record.Record
	if err := cmp.Or(e.Promote(now), late.Decode(data)); err != nil {
		e.Logger.Error("cannot use a record of a late log tail", "error", err)
		return
	}
	e.Salvage.ReportDataLoss(now)
	switch {
	case late.Kind == record.KindShard:
		e.mergeShardEntry(now, late.ShardIndex, late.ShardMembership)
	case late.Kind == record.KindOperatorBlocks && !e.OperatorBlocks.isCopy:
		e.Salvage.HandleOperatorBlocks(now, record.Origin{Generation: generation, Position: uint64(position)})
	case late.Account != identity.AccountID{}:
		e.Salvage.HandleRecord(now, &late, record.Origin{Generation: generation, Position: uint64(position)})
	}
}

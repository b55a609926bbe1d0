package holder

import (
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// encodeStatement describes all that h has synced, which includes all that it has acknowledged.
// h is nil on a relay that has no copy.
func encodeStatement(stored protocol.Version, h *heldLog) []byte {
	if h == nil {
		return protocol.AppendPosition(protocol.Extent{}.AppendTo(protocol.AppendVersion(nil, stored)), 0)
	}
	held := h.log.GetExtent()
	header, start := held.AppendTo(protocol.AppendVersion(nil, stored)), max(held.Start, held.Committed)
	for held.End-start > protocol.MaxStatementTail {
		record, err := h.log.Read(start)
		if err != nil {
			return protocol.AppendPosition(header, held.End)
		}
		start = start.Next(record)
	}
	body, _, _ := h.log.ReadBatch(protocol.AppendPosition(header, start), start, held.End) // an error leaves no tail
	return body
}

// awaitStatementRecords reports whether encodeStatement can read h without waiting for the disk.
func (h *heldLog) awaitStatementRecords() bool {
	held := h.log.GetExtent()
	for position := max(held.Start, held.Committed); position < held.End; position += store.MaxEntrySize {
		if !h.log.AwaitLoad(position) {
			return false
		}
	}
	return true
}

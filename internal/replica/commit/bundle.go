package commit

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Bundle is the consecutive records that are sealed, stored and replicated as one entry; see package bundle. A record's
// position is that of the entry plus its offset. If earlier software wrote the entry, its plaintext is one record, which starts with 1.
type Bundle struct {
	start, end store.Position // of the entry; until that exists, end follows the last record
	plaintext  []byte
	sealedAt   clock.Instant
}

// OpenBundle decrypts the entry at position into buffer's memory. The result is empty unless the entry is authentic.
func OpenBundle(keys *sealedlog.Keyring, buffer []byte, position store.Position, sealed []byte) Bundle {
	plaintext, isAuthentic := keys.OpenRecord(buffer, position, sealed)
	if !isAuthentic {
		return Bundle{}
	}
	return Bundle{start: position, end: position.Next(sealed), plaintext: plaintext}
}

func (b *Bundle) isEmpty() bool { return b.start == b.end }

func (b *Bundle) containsPosition(position store.Position) bool {
	return b.start <= position && position < b.end
}

func (b *Bundle) appendRecord(record []byte, similar store.Position) store.Position {
	position := b.end
	if b.containsPosition(similar) {
		b.plaintext = bundle.AppendSimilar(b.plaintext, record, int(similar-b.start))
	} else {
		b.plaintext = bundle.AppendRecord(b.plaintext, record)
	}
	b.end = b.start + store.Position(bundle.GetEndOffset(b.plaintext))
	return position
}

// getRecord returns the record at position, which aliases b or buffer, and the position of the next one or b.end.
func (b *Bundle) getRecord(buffer []byte, position store.Position) (record []byte, next store.Position) {
	if len(b.plaintext) == 0 || b.plaintext[0] != bundle.Version {
		return b.plaintext, b.end
	}
	record, offset, err := bundle.GetRecord(buffer, b.plaintext, int(position-b.start))
	if err != nil || offset == bundle.GetEndOffset(b.plaintext) {
		return record, b.end
	}
	return record, b.start + store.Position(offset)
}

// ListRecords yields each record with its position.
func (b *Bundle) ListRecords() iter.Seq2[store.Position, []byte] {
	return func(yield func(store.Position, []byte) bool) {
		for position := b.start; position < b.end; {
			record, next := b.getRecord(nil, position)
			if !yield(position, record) {
				return
			}
			position = next
		}
	}
}

package replica

import (
	"encoding/binary"
	"fmt"
	"iter"
	"sort"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// The plaintext of an entry that is not a marker is
//
//	bundleVersion (1) | records, each preceded by its size (2)
//
// or, if earlier software wrote it, one record, which starts with 1.
const (
	bundleVersion    = 2
	recordPrefixSize = 2
	// maxBundleSize bounds what is decrypted to read one old record. A larger record is a bundle by itself.
	maxBundleSize = 4 << 10

	// Nearly every record is read just after its commit, so the latest bundles stay in memory as plaintext. Their
	// number covers that lifetime at the 16 MB/s of a saturated node, where each miss would add to the overload.
	recentBundleLifetime = 500 * time.Millisecond
	maxRecentBundles     = 2048
)

// bundle is the consecutive records that are sealed, stored and replicated as one entry. A record's
// position is that of the entry plus the size of the bundle's earlier records and their prefixes.
type bundle struct {
	start, end store.Position // of the entry; until that exists, end follows the last record
	plaintext  []byte
	sealedAt   clock.Instant
}

func (b *bundle) isEmpty() bool { return b.start == b.end }

func (b *bundle) containsPosition(position store.Position) bool {
	return b.start <= position && position < b.end
}

func (b *bundle) appendRecord(record []byte) store.Position {
	position := b.end
	b.plaintext = append(binary.LittleEndian.AppendUint16(b.plaintext, uint16(len(record))), record...)
	b.end += store.Position(recordPrefixSize + len(record))
	return position
}

// getRecord returns the record at position, and the position of the next one or b.end.
func (b *bundle) getRecord(position store.Position) (record []byte, next store.Position) {
	reader := wire.NewReader(b.plaintext)
	if reader.Uint8() != bundleVersion {
		return b.plaintext, b.end
	}
	reader.Next(int(position - b.start))
	record = reader.Next(int(reader.Uint16()))
	if reader.Len() == 0 {
		return record, b.end
	}
	return record, position + store.Position(recordPrefixSize+len(record))
}

func (b *bundle) listRecords() iter.Seq2[store.Position, []byte] {
	return func(yield func(store.Position, []byte) bool) {
		for position := b.start; position < b.end; {
			record, next := b.getRecord(position)
			if !yield(position, record) {
				return
			}
			position = next
		}
	}
}

// openBundle decrypts the entry at position into buffer's memory. The result is empty unless the entry is authentic.
func (k *keyring) openBundle(buffer []byte, position store.Position, sealed []byte) bundle {
	plaintext, isAuthentic := k.openRecord(buffer, position, sealed)
	if !isAuthentic {
		return bundle{}
	}
	return bundle{start: position, end: position.Next(sealed), plaintext: plaintext}
}

// bundleCache is the plaintext that an owner has in memory.
type bundleCache struct {
	unsealed bundle              // follows the log's last entry
	recent   deque.Deque[bundle] // the log's last entries
	loaded   bundle              // the last other entry that was read
}

// expireRecent returns the buffer of a bundle that has expired, or nil. At a steady rate, exactly
// one expires for each that is sealed.
func (c *bundleCache) expireRecent(now clock.Instant) (buffer []byte) {
	for lifetime := recentBundleLifetime; c.recent.Len() > maxRecentBundles || now.Sub(c.recent.Front().sealedAt) > lifetime; {
		buffer, lifetime = c.recent.PopFront().plaintext, 2*recentBundleLifetime
	}
	return buffer
}

func (o *owner) appendToBundle(now clock.Instant, record []byte) store.Position {
	unsealed := &o.bundles.unsealed
	if len(unsealed.plaintext)+recordPrefixSize+len(record) > maxBundleSize {
		o.sealBundle(now)
	}
	if unsealed.isEmpty() {
		*unsealed = bundle{start: o.log.End(), end: o.log.End(), plaintext: append(unsealed.plaintext[:0], bundleVersion)}
	}
	return unsealed.appendRecord(record)
}

// sealBundle appends the unsealed records, if any, to the log.
func (o *owner) sealBundle(now clock.Instant) {
	c := &o.bundles
	if c.unsealed.isEmpty() {
		return
	}
	o.appendRecord(uint32(min(o.log.End()-o.committed, maxCommitLag)), c.unsealed.plaintext)
	c.unsealed.end, c.unsealed.sealedAt = o.log.End(), now
	c.recent.PushBack(c.unsealed)
	c.unsealed = bundle{plaintext: c.expireRecent(now)}
}

// findBundle returns the bundle that contains position. It is valid until the next read or append.
func (o *owner) findBundle(position store.Position) (bundle, error) {
	c := &o.bundles
	switch index := sort.Search(c.recent.Len(), func(index int) bool { return c.recent.At(index).end > position }); {
	case c.unsealed.containsPosition(position):
		return c.unsealed, nil
	case index < c.recent.Len() && c.recent.At(index).start <= position:
		return c.recent.At(index), nil
	case c.loaded.containsPosition(position):
		return c.loaded, nil
	}
	start := o.log.findEntryStart(position)
	sealed, err := o.log.Read(start)
	if err != nil {
		return bundle{}, err
	}
	c.loaded = o.keyring.openBundle(c.loaded.plaintext, start, sealed)
	if c.loaded.isEmpty() {
		err = fmt.Errorf("entry at position %d is not authentic: %w", start, store.ErrDamaged)
	}
	return c.loaded, err
}

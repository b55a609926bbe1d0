package cache

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const (
	partialSuffix = ".partial"
	// partialLifetime keeps an interrupted download through a weekend without power.
	partialLifetime = 72 * time.Hour
	// partHeaderSize bytes identify the encoding of a part: a revision's header, or a delta's base and target.
	partHeaderSize = graph.RevisionHeaderSize
)

// Partial is the unverified start of a part whose download was interrupted. The zero value is none.
// A part has the same bytes at every source that sends the same Header, so any of them can continue it.
type Partial struct {
	Header []byte
	Size   int64
}

// FindPartial returns what earlier downloads have stored of part.
func (c Cache) FindPartial(part graph.Hash) Partial {
	file, err := os.Open(c.getPath(part, partialSuffix))
	if err != nil {
		return Partial{}
	}
	defer file.Close()
	header := make([]byte, partHeaderSize)
	_, readErr := io.ReadFull(file, header)
	size, err := file.Seek(0, io.SeekEnd)
	if readErr != nil || err != nil {
		return Partial{}
	}
	return Partial{header, size}
}

// ErrPartIsStored ends a transfer whose next part has arrived before, whole or in part, as when a later epoch has added
// a revision during a slow download. A new request continues at FindMissingPart.
var ErrPartIsStored = errors.New("an earlier download has stored bytes of the next part")

func (c Cache) checkPartIsNew(part graph.Reference) error {
	if c.FindMissingPart(part) != part || c.FindPartial(part.Hash).Size > 0 {
		return ErrPartIsStored
	}
	return nil
}

// ListBases returns the snapshots that a download should name as known, so that its source chooses
// the delta that p has begun. known is the list for a new download.
func (p Partial) ListBases(known []graph.Hash) []graph.Hash {
	if base, isDelta := graph.ReadDeltaBase(p.Header); isDelta {
		return []graph.Hash{base}
	}
	return known
}

// spool is the file in which a part arrives, before it is verified.
type spool struct {
	*os.File
	isResumable bool
}

// openSpoolFunc opens the spool of a part at the offset of resumed.
type openSpoolFunc func(part graph.Hash, resumed Partial) (spool, error)

// openTemporarySpool serves an upload. Anyone can start one, so it must not touch a download's file.
func (c Cache) openTemporarySpool(part graph.Hash, _ Partial) (spool, error) {
	file, err := os.CreateTemp(c.Directory, part.String()+".*"+atomicfile.TemporarySuffix)
	return spool{File: file}, err
}

// openResumableSpool needs no lock. Two processes that continue one file write the same bytes at the
// same offsets, and one that starts again replaces the file instead of truncating it.
func (c Cache) openResumableSpool(part graph.Hash, resumed Partial) (spool, error) {
	path := c.getPath(part, partialSuffix)
	if resumed.Size == 0 {
		_ = os.Remove(path) // O_EXCL reports a file that remains
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
		return spool{file, true}, err
	}
	if current := c.FindPartial(part); current.Size < resumed.Size || !bytes.Equal(current.Header, resumed.Header) {
		return spool{}, errors.New("another process has replaced the partial download")
	}
	file, err := os.OpenFile(path, os.O_RDWR, fileMode)
	return spool{file, true}, err
}

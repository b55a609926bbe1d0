package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// logVersion covers the manifest and the entries of the segments that it lists.
	logVersion     = 1
	manifestSuffix = ".manifest"
	maxSegmentSize = 1 << 30
)

type manifestState struct {
	register *Register
	metadata []byte
	// truncation is where the log ends while stale bytes follow it, and otherwise noTruncation.
	truncation, savedTruncation Position
	savedStart                  Position // of the last manifest that was read or written
	discarded                   []*segment

	isDirty   bool
	isSaving  bool
	isBusy    bool // saving, or creating a segment
	isBlocked bool // by a full disk
}

// Metadata returns the value that was last passed to SetMetadata, or nil.
func (l *Log) Metadata() []byte { return l.manifest.metadata }

// SetMetadata stores metadata in the manifest, atomically with any Truncate or Reset that is
// called before the next Advance. The log keeps the slice.
func (l *Log) SetMetadata(metadata []byte) {
	l.manifest.metadata, l.manifest.isDirty = metadata, true
	l.requestAdvance()
}

// IsManifestSaved reports whether every SetMetadata, Truncate and Reset so far is durable.
func (l *Log) IsManifestSaved() bool {
	return !l.isActive || !l.manifest.isDirty && !l.manifest.isSaving
}

func (l *Log) advanceMaintenance(now clock.Instant) {
	m := &l.manifest
	if len(m.discarded) > 0 && l.IsManifestSaved() {
		l.removeDiscardedSegments(now)
	}
	if m.isDirty && !m.isBusy && !m.isBlocked {
		l.saveManifest()
	} else if l.needsSegment() {
		l.allocateSegment(now)
	}
}

func (l *Log) saveManifest() {
	m := &l.manifest
	saved := manifest{l.start, m.truncation, l.allocator.nextNumber, slices.Clone(l.segments), m.metadata}
	m.isDirty, m.isSaving, m.isBusy, m.savedStart = false, true, true, l.start
	m.register.Write(saved.encode(), func(now clock.Instant, err error) {
		m.isSaving, m.isBusy = false, false
		if !l.checkResult(now, err, &m.isBlocked) {
			m.isDirty = true
			return
		}
		m.savedTruncation = saved.truncation
		for _, segment := range saved.segments {
			segment.isListed = true
		}
	})
}

func (l *Log) removeDiscardedSegments(now clock.Instant) {
	l.manifest.discarded = slices.DeleteFunc(l.manifest.discarded, func(discarded *segment) bool {
		if l.writer.isBusy && l.writer.segment == discarded {
			return false
		}
		if err := l.options.Directory.Remove(l.formatSegmentName(discarded.number)); !errors.Is(err, fs.ErrNotExist) {
			l.checkResult(now, err, &l.manifest.isBlocked)
		}
		discarded.closeFile() // last, so that the blocks are freed in the background
		return true
	})
}

// manifest is the stored description of a log.
type manifest struct {
	start, truncation Position
	nextNumber        uint64
	segments          []*segment
	metadata          []byte
}

func (m manifest) encode() []byte {
	buffer := []byte{logVersion}
	for _, field := range []uint64{uint64(m.start), uint64(m.truncation), m.nextNumber, uint64(len(m.segments))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, s := range m.segments {
		for _, field := range []uint64{s.number, uint64(s.start), uint64(s.size), s.creationID} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	return wire.AppendBytes(buffer, m.metadata)
}

func decodeManifest(encoded []byte) (manifest, error) {
	reader := wire.NewReader(encoded)
	if version := reader.Uint8(); version != logVersion {
		return manifest{}, fmt.Errorf("%w %d", ErrVersion, version)
	}
	m := manifest{start: Position(reader.Uvarint()), truncation: Position(reader.Uvarint()), nextNumber: reader.Uvarint()}
	for index := range reader.Count(4) {
		s := &segment{
			number: reader.Uvarint(), start: Position(reader.Uvarint()), size: int64(reader.Uvarint()),
			creationID: reader.Uvarint(), isListed: true,
		}
		if s.size <= 0 || s.size > maxSegmentSize || (s.start|s.getEnd())%disk.BlockSize != 0 ||
			index == 0 && (m.start < s.start || m.start >= s.getEnd()) || index > 0 && s.start != m.segments[index-1].getEnd() {
			reader.Fail()
		}
		m.segments = append(m.segments, s)
	}
	m.metadata = reader.Bytes()
	if m.start > min(m.truncation, MaxPosition) {
		reader.Fail()
	}
	return m, reader.Finish()
}

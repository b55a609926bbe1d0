package graph

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

// Open maps the snapshot file at path. For a base it takes constant time, and checks only the header
// and the size: call Validate before reading a file from an untrusted source. Revisions are checked
// and indexed here, in time proportional to their size.
func Open(path string) (*Snapshot, error) {
	mapping, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	snapshot, err := FromBytes(mapping)
	if err != nil {
		_ = mapping.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	snapshot.Base().mapping = mapping
	snapshot.mapping, snapshot.ownsMapping = mapping, true
	return snapshot, nil
}

// FromBytes is Open for a snapshot in memory. The snapshot retains data.
func FromBytes(data []byte) (*Snapshot, error) {
	if err := requireLittleEndian(); err != nil {
		return nil, err
	}
	header, err := decodeHeader(data)
	if err != nil {
		return nil, err
	}
	baseSize := header.computeFileSize()
	if int64(len(data)) < baseSize || int64(len(data)) > baseSize && !IsRevision(data[baseSize:]) {
		return nil, fmt.Errorf("%w: size is %d bytes, expected %d", ErrCorrupt, len(data), baseSize)
	}
	if uintptr(unsafe.Pointer(&data[0]))%sectionAlignment != 0 {
		data = copyAligned(data)
	}
	snapshot := mapBase(header, data[:baseSize])
	if baseSize < int64(len(data)) {
		if snapshot, err = snapshot.readRevisions(data[baseSize:]); err != nil {
			return nil, err
		}
	}
	snapshot.data = data
	return snapshot, nil
}

// readRevisions returns the snapshot that the revisions in data make of the base s. It checks each
// while it indexes the next, because only then are the snapshots before and after it at hand.
func (s *Snapshot) readRevisions(data []byte) (*Snapshot, error) {
	if err := s.checkStructure(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for len(data) > 0 {
		var after *Snapshot
		before := s
		revision, err := ParseRevision(data)
		if err == nil {
			after, err = before.Extend(revision)
		}
		if err != nil {
			return nil, cmp.Or(checks.Wait(), err)
		}
		checks.Go(func() error { return checkRevision(before, after, revision) })
		s, data = after, data[revision.Size():]
	}
	if err := checks.Wait(); err != nil {
		return nil, err
	}
	return s, nil
}

func copyAligned(data []byte) []byte {
	return append(mmap.CastSlice[byte](make([]uint64, (len(data)+7)/8))[:0], data...)
}

func mapBase(header header, data []byte) *Snapshot {
	var sections [sectionCount][]byte
	rest := data[headerSize:]
	for section, size := range header.computeSectionSizes() {
		sections[section], rest = rest[:size], rest[size+computePadding(size):]
	}
	mapAdjacency := func(offsets, targets int) adjacency {
		return adjacency{mmap.CastSlice[uint32](sections[offsets]), mmap.CastSlice[Index](sections[targets])}
	}
	return &Snapshot{
		header:        header,
		data:          data,
		ids:           mmap.CastSlice[identity.AccountID](sections[sectionIDs]),
		keys:          mmap.CastSlice[identity.PublicKey](sections[sectionKeys]),
		stakes:        mmap.CastSlice[uint64](sections[sectionStakes]),
		handles:       sections[sectionHandles],
		handleOffsets: mmap.CastSlice[uint32](sections[sectionHandleOffsets]),
		bucketing:     newBucketing(int(header.accountCount)),
		idBuckets:     mmap.CastSlice[uint32](sections[sectionIDBuckets]),
		handleBuckets: mapAdjacency(sectionHandleBuckets, sectionHandleOrder),
		follows:       mapAdjacency(sectionFollowOffsets, sectionFollows),
		followers:     mapAdjacency(sectionFollowerOffsets, sectionFollowers),
	}
}

// Close unmaps a snapshot that Open returned. It has no effect on any other snapshot.
func (s *Snapshot) Close() error {
	if !s.ownsMapping {
		return nil
	}
	mapping := s.mapping
	*s = Snapshot{}
	return mapping.Close()
}

// ReleasePages removes a mapped snapshot from the process's resident set. It stays readable.
func (s *Snapshot) ReleasePages() {
	s.Base().mapping.ReleasePages()
	for _, layer := range s.Layers() {
		layer.mapping.ReleasePages()
	}
}

// Size returns the size of the snapshot's file.
func (s *Snapshot) Size() int64 {
	if s.stack != nil {
		return s.stack.getTop().last.SnapshotSize
	}
	return int64(len(s.data))
}

// Bytes returns the content of the snapshot's file. It is nil if Extend or WithLayers made the snapshot.
func (s *Snapshot) Bytes() []byte { return s.data }

// WriteTo writes the snapshot's file content to output.
func (s *Snapshot) WriteTo(output io.Writer) (int64, error) {
	if err := s.requireRevisions(); err != nil {
		return 0, err
	}
	parts := net.Buffers{s.Base().data}
	for _, revision := range s.Revisions() {
		parts = append(parts, revision.data)
	}
	return parts.WriteTo(output)
}

// WriteFile atomically writes the snapshot's file.
func (s *Snapshot) WriteFile(path string) error {
	return atomicfile.Write(path, fileMode, func(file *os.File) error {
		_, err := s.WriteTo(file)
		return err
	})
}

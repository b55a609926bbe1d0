package graph

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A layer is the index of one or more consecutive revisions: their net effect, in a form that can be
// searched. It is derived locally, and is no part of a snapshot's content.
//
//	magic[8] snapshotHash[32] header of the last revision[80] header of the first revision[80]
//	column sections, each padded to 8 bytes
//	(rowCount:u32 valueSize:u32) for each column, xxh64:u64
const (
	layerMagic       = "HMLAYER1"
	layerTrailerSize = 8*columnCount + 8

	// Layers merge as in a log-structured merge tree, so there are logarithmically many and each change
	// is rewritten logarithmically often. No merge covers revisions of more than a sixteenth of the
	// base's size, which bounds the cost of any one epoch.
	maxMergeDivisor = 16
	minMergeLimit   = 1 << 20
)

// Layer is immutable, and safe for concurrent use until Close.
type Layer struct {
	data        []byte
	mapping     mmap.Region // nil unless OpenLayer created the layer
	hash        Hash
	first, last RevisionInfo
	columns     [columnCount]column
}

// OpenLayer maps the layer file at path in constant time. Call Verify before using a file that may
// be damaged.
func OpenLayer(path string) (*Layer, error) {
	mapping, err := mmap.Open(path)
	if err != nil {
		return nil, err
	}
	layer, err := decodeLayer(mapping)
	if err != nil {
		_ = mapping.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	layer.mapping = mapping
	return layer, nil
}

func decodeLayer(data []byte) (*Layer, error) {
	errMalformed := fmt.Errorf("%w: layer is malformed", ErrCorrupt)
	if len(data) < layerTrailerSize {
		return nil, errMalformed
	}
	l := &Layer{data: data}
	reader, trailer := wire.NewReader(data[:len(data)-layerTrailerSize]), wire.NewReader(data[len(data)-layerTrailerSize:])
	magic := reader.Next(len(layerMagic))
	reader.Fill(l.hash[:])
	last, lastErr := ReadRevisionInfo(reader.Next(RevisionHeaderSize))
	first, firstErr := ReadRevisionInfo(reader.Next(RevisionHeaderSize))
	for index := range l.columns {
		l.columns[index] = mapColumn(&reader, trailer.Uint32(), trailer.Uint32())
	}
	if string(magic) != layerMagic || lastErr != nil || firstErr != nil || first.Number > last.Number || reader.Finish() != nil {
		return nil, errMalformed
	}
	l.first, l.last = first, last
	return l, nil
}

// Verify detects accidental damage.
func (l *Layer) Verify() error {
	defer l.mapping.ReleasePages()
	content, checksum := l.data[:len(l.data)-8], l.data[len(l.data)-8:]
	if xxhash.Sum64(content) != binary.LittleEndian.Uint64(checksum) {
		return fmt.Errorf("%w: layer %s has a wrong checksum", ErrCorrupt, l.hash)
	}
	return nil
}

// Hash returns the name of the snapshot that has l as its top layer.
func (l *Layer) Hash() Hash { return l.hash }

// Parent returns the name of the snapshot that l applies to, and whether that is a base.
func (l *Layer) Parent() (hash Hash, isBase bool) { return l.first.Previous.Hash, l.first.Number == 1 }

// Close unmaps a layer that OpenLayer returned.
func (l *Layer) Close() error {
	mapping := l.mapping
	*l = Layer{}
	return mapping.Close()
}

func (l *Layer) measureRevisions() int64 { return l.last.SnapshotSize - l.first.Previous.Size }

// selectMergedLayers returns the top layers that the layer of a revision with the given size absorbs.
func (s *Snapshot) selectMergedLayers(size int64) []*Layer {
	layers, limit := s.Layers(), max(s.Base().Size()/maxMergeDivisor, minMergeLimit)
	first := len(layers)
	for ; first > 0; first-- {
		below := layers[first-1].measureRevisions()
		if 2*below > 3*size || size+below > limit {
			break
		}
		size += below
	}
	return layers[first:]
}

// WriteLayer writes the top layer of the snapshot that revision makes of s. WithLayers applies it.
func (s *Snapshot) WriteLayer(output io.Writer, revision *Revision) error {
	if err := s.checkSuccessor(revision); err != nil {
		return err
	}
	merged, first, hash := s.selectMergedLayers(revision.Size()), revision.RevisionInfo, revision.Hash()
	if len(merged) > 0 {
		first = merged[0].first
	}
	checksum := xxhash.New()
	w := &sectionWriter{output: bufio.NewWriterSize(io.MultiWriter(output, checksum), 64<<10)}
	w.writeSection(first.appendEncoding(revision.appendEncoding(append([]byte(layerMagic), hash[:]...))))
	var trailer []byte
	for index := range columnCount {
		var sources []rowSource
		for _, layer := range merged {
			sources = append(sources, layer.columns[index].readRows())
		}
		rowCount, valueSize := writeSparseColumn(w, mergeRows(append(sources, revision.deriveColumn(index)), index >= columnFollows))
		trailer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(trailer, rowCount), valueSize)
		s.ReleasePages()
	}
	w.writeSection(trailer)
	if err := w.output.Flush(); err != nil {
		return err
	}
	return binary.Write(output, binary.LittleEndian, checksum.Sum64())
}

// checkSuccessor checks that revision follows s, and gives an ID to exactly its new accounts.
func (s *Snapshot) checkSuccessor(revision *Revision) error {
	if revision.Previous != (Reference{s.Hash(), s.Size()}) || int(revision.Number) != s.RevisionCount()+1 {
		return fmt.Errorf("%w: revision %d follows snapshot %s, not %s", ErrCorrupt, revision.Number, revision.Previous.Hash, s.Hash())
	}
	expected, isConsecutive := uint32(s.AccountCount()), true
	for account := range revision.readColumn(columnIDs).iterate() {
		expected, isConsecutive = expected+1, isConsecutive && account == expected
	}
	if !isConsecutive || expected != revision.accountCount {
		return fmt.Errorf("%w: revision %d does not list the IDs of its new accounts", ErrCorrupt, revision.Number)
	}
	return nil
}

// Extend returns the snapshot that revision makes of s, with its top layer in memory. The result
// is valid as long as s and revision are.
func (s *Snapshot) Extend(revision *Revision) (*Snapshot, error) {
	var buffer bytes.Buffer
	if err := s.WriteLayer(&buffer, revision); err != nil {
		return nil, err
	}
	layer, err := decodeLayer(copyAligned(buffer.Bytes()))
	if err != nil {
		return nil, err
	}
	extended, err := s.WithLayers(layer)
	if err == nil {
		extended.stack.revisions = append(slices.Clip(s.Revisions()), revision)
	}
	return extended, err
}

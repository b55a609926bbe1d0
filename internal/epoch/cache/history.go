package cache

import (
	"errors"
	"io"
	"os"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
)

// history is the part of a snapshot that the cache has. Each revision names the snapshot before it,
// so a history is found, downloaded and verified from its newest part backwards.
type history struct {
	// hashes names the snapshots from the oldest part to the newest. If isComplete is true, hashes[0]
	// is the base and hashes[n] is revision n. Otherwise hashes[0] is the newest missing part.
	hashes     []graph.Hash
	isComplete bool
}

func (h history) getBase() graph.Hash { return h.hashes[0] }

// readHistory reads only the headers of revisions, and verifies nothing.
func (c Cache) readHistory(hash graph.Hash) (h history) {
	h.hashes = []graph.Hash{hash}
	var number uint32 // of the last revision read, or 0
	for number != 1 {
		info, err := c.readRevisionInfo(hash)
		if err != nil || number != 0 && info.Number != number-1 {
			break
		}
		hash, number = info.Previous.Hash, info.Number
		h.hashes = append(h.hashes, hash)
	}
	h.isComplete = number <= 1 && fileExists(c.getSnapshotPath(hash))
	slices.Reverse(h.hashes)
	return h
}

func (c Cache) readRevisionInfo(hash graph.Hash) (graph.RevisionInfo, error) {
	file, err := os.Open(c.getRevisionPath(hash))
	if err != nil {
		return graph.RevisionInfo{}, err
	}
	defer file.Close()
	var header [graph.RevisionHeaderSize]byte
	if _, err := io.ReadFull(file, header[:]); err != nil {
		return graph.RevisionInfo{}, err
	}
	return graph.ReadRevisionInfo(header[:])
}

// copyRevision writes a stored revision to output, and removes the file if it proves damaged.
func (c Cache) copyRevision(output io.Writer, hash graph.Hash) (graph.RevisionInfo, error) {
	file, err := os.Open(c.getRevisionPath(hash))
	if err != nil {
		return graph.RevisionInfo{}, err
	}
	defer file.Close()
	info, err := graph.CopyRevision(output, file, hash)
	if errors.Is(err, graph.ErrCorrupt) {
		err = errors.Join(err, removeFile(file.Name()))
	}
	return info, err
}

// HasSnapshot reports whether a file exists for every part of the snapshot, without verifying any.
func (c Cache) HasSnapshot(hash graph.Hash) bool { return c.readHistory(hash).isComplete }

// FindMissingPart returns the newest part of target that the cache lacks, where a download resumes.
// It returns target if nothing is missing.
func (c Cache) FindMissingPart(target graph.Reference) graph.Reference {
	h := c.readHistory(target.Hash)
	if h.isComplete {
		return target
	}
	for _, hash := range h.hashes[1:] {
		// A damaged header would name a part that no peer has.
		if info, err := c.copyRevision(io.Discard, hash); err == nil {
			return info.Previous
		}
	}
	return target
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

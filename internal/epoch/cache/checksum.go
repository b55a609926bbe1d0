package cache

import (
	"bytes"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

// checksumSuffix ends the name of a file with the XXH64 of a base whose hash was verified.
const checksumSuffix = ".checksum"

// isIntactBase reports whether base has the expected hash. Every epoch checks its base for damage, and
// SHA-256 would take much of its time, so only the first check computes it.
func (c Cache) isIntactBase(base *graph.Snapshot, expected graph.Hash) bool {
	if base.Hash() != expected {
		return false
	}
	checksum := computeChecksum(c.getSnapshotPath(expected))
	if stored, _ := smallfile.Read(c.getPath(expected, checksumSuffix)); checksum != nil && bytes.Equal(stored, checksum) {
		return true
	}
	if base.VerifyHash() != nil {
		return false
	}
	_ = os.WriteFile(c.getPath(expected, checksumSuffix), checksum, fileMode) // or the next check is slow too
	return true
}

// computeChecksum returns nil if the file cannot be read.
func computeChecksum(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	checksum := xxhash.New()
	if _, err := io.Copy(checksum, file); err != nil {
		return nil
	}
	return checksum.Sum(nil)
}

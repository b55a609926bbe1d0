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
// SHA-256 would take much of its time, so that is computed only if no stored checksum matches.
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
	c.storeChecksum(expected, checksum)
	return true
}

// storeChecksum ignores errors, which only make the next check slow.
func (c Cache) storeChecksum(hash graph.Hash, checksum []byte) {
	_ = os.WriteFile(c.getPath(hash, checksumSuffix), checksum, fileMode)
}

// writeBase stores a base that fill writes and verifies.
func (c Cache) writeBase(hash graph.Hash, fill func(graph.Output) error) error {
	checksum := xxhash.New()
	err := writeVerified(c.getSnapshotPath(hash), func(file *pacedFile) error {
		return fill(struct {
			io.Writer
			io.ReaderAt
		}{io.MultiWriter(file, checksum), file})
	})
	if err == nil {
		c.storeChecksum(hash, checksum.Sum(nil))
	}
	return err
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

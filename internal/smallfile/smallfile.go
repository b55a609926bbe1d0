// Package smallfile reads files that are expected to be small, such as keys and settings, so that a
// wrong path to a large file or a device is refused before it fills the memory.
package smallfile

import (
	"fmt"
	"io"
	"io/fs"
	"os"
)

// MaxSize is the size limit of Read. The largest expected file is a bundle of root certificates.
const MaxSize = 4 << 20

// Read is os.ReadFile for a file of at most MaxSize bytes.
func Read(path string) ([]byte, error) { return ReadAtMost(path, MaxSize) }

// ReadAtMost is os.ReadFile for a file of at most maxSize bytes. path may name a pipe.
func ReadAtMost(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	errTooLarge := &fs.PathError{Op: "read", Path: path, Err: fmt.Errorf("file exceeds the size limit of %d bytes", maxSize)}
	if info, err := file.Stat(); err == nil && info.Size() > maxSize {
		return nil, errTooLarge
	}
	data, err := io.ReadAll(io.LimitReader(file, maxSize+1))
	if int64(len(data)) > maxSize {
		return nil, errTooLarge
	}
	return data, err
}

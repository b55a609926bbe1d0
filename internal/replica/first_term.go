package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// HasBegunTerm reports whether the keys directory at path is that of a relay which has found a peer to replicate to.
func HasBegunTerm(path string) (bool, error) {
	_, err := os.Stat(filepath.Join(path, commitMarkName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

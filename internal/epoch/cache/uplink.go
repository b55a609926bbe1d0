package cache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/filelock"
)

// ReserveUplink takes one of slotCount upload slots, and returns nil if none is free. Relays that
// share a cache also share a network interface. If each admitted its own uploads, hundreds would
// run at once, and all would time out before any could become a further source.
func (c Cache) ReserveUplink(slotCount int) (release func()) {
	for index := range slotCount {
		path := filepath.Join(c.Directory, fmt.Sprintf("upload-%d%s", index, lockSuffix))
		lock, err := filelock.Open(path, os.O_CREATE|os.O_RDWR, fileMode, filelock.Exclusive)
		if errors.Is(err, filelock.ErrHeld) {
			continue
		} else if err != nil {
			return func() {} // a full or read-only disk must not stop uploads
		}
		return func() { lock.Close() }
	}
	return nil
}

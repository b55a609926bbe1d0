package cache

import (
	"context"
	"io"
	"os"
	"slices"
)

// RemoveUnreadableFiles reads every file that may be mapped, and removes those whose read fails, as at a bad sector.
// In a mapping that error is a SIGBUS, which ends the process before any check. It returns the removed paths.
func (c Cache) RemoveUnreadableFiles(ctx context.Context) (removedPaths []string) {
	files, _ := c.listFiles("") // an unreadable directory has none
	for _, file := range files {
		mapped := []string{c.getSnapshotPath(file.hash), c.getRevisionPath(file.hash), c.getLayerPath(file.hash), c.getTablePath(file.hash), c.getTotalsPath(file.hash)}
		if ctx.Err() == nil && slices.Contains(mapped, file.path) && hasReadError(file.path) && removeFile(file.path) == nil {
			removedPaths = append(removedPaths, file.path)
		}
	}
	return removedPaths
}

// hasReadError is false for a file that cannot be opened, because no process can map that.
func hasReadError(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return err != nil
}

package cache

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFileWhoseLockCannotBeTestedCountsAsPinned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "snapshot")
	if isPinned(path) {
		t.Error("a missing file is pinned")
	}
	if err := os.Symlink(path, path); err != nil { // opening it fails, for root too
		t.Fatal(err)
	}
	if !isPinned(path) {
		t.Error("a file that cannot be locked is not pinned")
	}
}

package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestFailedWriteKeepsOldContent(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	if err := WriteBytes(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	expected := errors.New("injected failure")
	err := Write(path, 0o600, func(file *os.File) error {
		_, _ = file.WriteString("new")
		return expected
	})
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); !errors.Is(err, expected) || string(content) != "old" || len(entries) != 1 {
		t.Fatalf("got error %v, content %q and %d files", err, content, len(entries))
	}
}

package cache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestPacedFileKeepsWritesOfAnySize(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "file"), rand.NewChaCha8([32]byte{})
	var expected []byte
	var closedFile *pacedFile
	err := writeVerified(path, func(file *pacedFile) error {
		for _, size := range []int{0, writebackSize - 1, 1, writebackSize, 7, 2*writebackSize + 3} {
			data := make([]byte, size)
			_, _ = random.Read(data)
			if written, err := file.Write(data); written != size || err != nil {
				t.Errorf("wrote %d of %d bytes: %v", written, size, err)
			}
			expected = append(expected, data...)
		}
		closedFile = file
		return nil
	})
	if actual, _ := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the file's %d bytes differ from the %d written: %v", len(actual), len(expected), err)
	}
	if _, err := closedFile.Write(expected); err == nil {
		t.Error("a write to a closed file succeeded")
	}
}

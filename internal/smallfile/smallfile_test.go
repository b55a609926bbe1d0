package smallfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReadAtMostEnforcesTheLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if _, err := Read(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gave %v, expected fs.ErrNotExist", err)
	}
	if err := os.WriteFile(path, []byte("four"), 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := ReadAtMost(path, 4); err != nil || string(data) != "four" {
		t.Errorf("a file at the limit gave %q, %v", data, err)
	}
	for _, oversized := range []string{path, "/dev/zero"} {
		if _, err := ReadAtMost(oversized, 3); err == nil || !strings.Contains(err.Error(), oversized+": file exceeds the size limit of 3 bytes") {
			t.Errorf("%s gave %v, expected the size limit", oversized, err)
		}
	}
}

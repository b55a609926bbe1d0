package runner

import (
	"path/filepath"
	"testing"

	"mosaiccommons.example/hypermesh/internal/group"
)

func TestNextProcessLoadsTheLatestMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mark")
	var expected group.Mark
	for _, next := range []group.Mark{{Timeline: 7, Synced: 1 << 40}, {Timeline: 9, Synced: 5}, {}} {
		file, err := OpenMarkFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if actual := file.LoadMark(); actual != expected {
			t.Errorf("the mark is %+v, expected %+v", actual, expected)
		}
		file.StoreMark(group.Mark{Timeline: 1, Synced: 1})
		file.StoreMark(next)
		file.Close()
		expected = next
	}
}

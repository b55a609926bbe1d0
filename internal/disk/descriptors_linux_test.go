package disk

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func countDescriptors(t *testing.T, directory string) (count int) {
	links, err := filepath.Glob("/proc/self/fd/*")
	if err != nil {
		t.Fatal(err)
	}
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, directory) {
			count++
		}
	}
	return count
}

func TestDescriptorsStayBoundedWithManyFiles(t *testing.T) {
	path := t.TempDir()
	d := newOSDriver(t, path)
	files := make([]File, 2*MaxDescriptors)
	runAll := func(start func(index int, done Completion)) {
		pendingCount := len(files)
		for index := range files {
			start(index, func(_ clock.Instant, err error) {
				pendingCount--
				if err != nil {
					t.Errorf("file %d: %v", index, err)
				}
			})
		}
		for pendingCount > 0 {
			(<-d.completions)(1)
		}
		if count := countDescriptors(t, path); count == 0 || count > MaxDescriptors {
			t.Errorf("%d descriptors are open, expected 1 to %d", count, MaxDescriptors)
		}
	}
	runAll(func(index int, done Completion) {
		d.Create(fmt.Sprint(index), aioMinFileSize, func(now clock.Instant, file File, err error) {
			files[index] = file
			done(now, err)
		})
	})
	runAll(func(index int, done Completion) {
		files[index].Write([][]byte{fillBuffer(BlockSize, byte(index))}, 0, done)
	})
	block := make([]byte, BlockSize)
	for index, file := range files {
		if _, err := file.ReadAt(block, 0); err != nil || !bytes.Equal(block, fillBuffer(BlockSize, byte(index))) {
			t.Errorf("file %d starts with %d after it was reopened, with error %v", index, block[0], err)
		}
		file.Close()
		if _, err := file.ReadAt(block, 0); err == nil {
			t.Errorf("file %d was reopened after Close", index)
		}
	}
}

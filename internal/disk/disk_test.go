package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// driver runs completions on the test's goroutine.
type driver struct {
	Directory
	t           testing.TB
	completions chan func(clock.Instant)
}

func newOSDriver(t testing.TB, path string) *driver {
	d := &driver{t: t, completions: make(chan func(clock.Instant))}
	directory, err := OpenOS(path, func(completion func(clock.Instant)) {
		finished := make(chan struct{})
		d.completions <- func(now clock.Instant) { completion(now); close(finished) }
		<-finished
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(directory.Close)
	d.Directory = directory
	return d
}

func newMemoryDriver(t testing.TB, seed uint64) (*driver, *Memory) {
	d := &driver{t: t, completions: make(chan func(clock.Instant), 1)}
	memory := NewMemory(seed, func(_ time.Duration, event func(clock.Instant)) { d.completions <- event })
	d.Directory = memory
	return d, memory
}

func (d *driver) createFile(name string, size int64) (file File, err error) {
	d.Create(name, size, func(_ clock.Instant, created File, result error) { file, err = created, result })
	(<-d.completions)(1)
	return file, err
}

func (d *driver) writeFile(file File, data []byte, offset int64) {
	isDone := false
	file.Write(slices.Collect(slices.Chunk(data, BlockSize)), offset, func(_ clock.Instant, err error) {
		if isDone = true; err != nil {
			d.t.Error(err)
		}
	})
	for !isDone { // a write that changes to the blocking path posts twice
		(<-d.completions)(1)
	}
}

func fillBuffer(size int, value byte) []byte {
	buffer := NewBuffer(size)
	copy(buffer, bytes.Repeat([]byte{value}, size))
	return buffer
}

func readFile(t *testing.T, file File, size int) []byte {
	content := make([]byte, size)
	if _, err := file.ReadAt(content, 0); err != nil {
		t.Fatal(err)
	}
	return content
}

func TestDirectoryContract(t *testing.T) {
	memoryDriver, _ := newMemoryDriver(t, 1)
	for name, test := range map[string]struct {
		driver     *driver
		blockCount int
	}{
		"os, blocking writes": {newOSDriver(t, t.TempDir()+"/new"), 8},
		"os, queued writes":   {newOSDriver(t, t.TempDir()), 32},
		"memory":              {memoryDriver, 8},
	} {
		d, blockCount := test.driver, test.blockCount
		file, err := d.createFile("a", int64(blockCount)*BlockSize)
		if err != nil {
			t.Fatal(err)
		}
		expected := make([]byte, blockCount*BlockSize)
		for index := range 200 {
			data, offset := fillBuffer(BlockSize*(1+index%2), byte(index)), index%(blockCount-1)*BlockSize
			d.writeFile(file, data, int64(offset))
			if copy(expected[offset:], data); index%20 == 19 && !bytes.Equal(readFile(t, file, len(expected)), expected) {
				t.Fatalf("%s: wrong content after write %d", name, index)
			}
		}
		file.Close()
		reopened, err := d.Open("a")
		if err != nil || reopened.Info().CreationID != file.Info().CreationID || !bytes.Equal(readFile(t, reopened, len(expected)), expected) {
			t.Fatalf("%s: the reopened file differs; error %v", name, err)
		}
		reopened.Close()
		if names, err := d.List(); errors.Join(err, d.Remove("a")) != nil || !slices.Equal(names, []string{"a"}) {
			t.Fatalf("%s: listed %q with error %v", name, names, err)
		}
		if _, err := d.Open("a"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s: opening a removed file returned %v", name, err)
		}
	}
}

func TestInfoTellsAnOSFileFromItsCopy(t *testing.T) {
	path, copyPath := t.TempDir(), t.TempDir()
	created, err := newOSDriver(t, path).createFile("stamp", 0)
	if err = errors.Join(err, os.CopyFS(copyPath, os.DirFS(path))); err != nil {
		t.Fatal(err)
	}
	original, _ := newOSDriver(t, path).Open("stamp")
	copied, _ := newOSDriver(t, copyPath).Open("stamp")
	if a, b := original.Info(), copied.Info(); a != created.Info() || a.CreationID == b.CreationID || a.ChangeID == b.ChangeID {
		t.Fatalf("created %+v, reopened %+v, copied %+v", created.Info(), a, b)
	}
}

func TestPowerLossKeepsAnySubsetOfUnsyncedSectors(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(20) {
		d, memory := newMemoryDriver(t, seed)
		file, _ := d.createFile("a", BlockSize)
		d.writeFile(file, fillBuffer(BlockSize, 1), 0)
		file.Write([][]byte{fillBuffer(BlockSize, 2)}, 0, func(clock.Instant, error) { t.Error("a completion ran after the power loss") })
		memory.LosePower()
		(<-d.completions)(1)
		content := readFile(t, file, BlockSize)
		for sector := range slices.Chunk(content, SectorSize) {
			if sector[0] == 0 || bytes.Count(sector, sector[:1]) != SectorSize {
				t.Fatalf("seed %d: a sector is neither old nor new", seed)
			}
		}
		outcomes[string(content)] = true
	}
	if len(outcomes) < 15 {
		t.Fatalf("20 seeds gave %d outcomes", len(outcomes))
	}
}

func TestMemoryBackupIsIndependentAndCapacityHolds(t *testing.T) {
	d, memory := newMemoryDriver(t, 1)
	memory.Capacity = BlockSize
	file, _ := d.createFile("a", BlockSize)
	if _, err := d.createFile("b", 1); !errors.Is(err, ErrFull) {
		t.Fatalf("Create on a full disk returned %v", err)
	}
	d.writeFile(file, fillBuffer(BlockSize, 1), 0)
	backup := memory.TakeBackup()
	if memory.FlipRandomBit(); bytes.Count(readFile(t, file, BlockSize), []byte{1}) != BlockSize-1 {
		t.Fatal("FlipRandomBit did not change exactly one byte")
	}
	memory.RestoreFiles(backup)
	if restored, _ := d.Open("a"); !bytes.Equal(readFile(t, restored, BlockSize), fillBuffer(BlockSize, 1)) {
		t.Fatal("the backup changed with the original")
	}
}

func BenchmarkDurableWrite(b *testing.B) {
	d, data := newOSDriver(b, b.TempDir()), fillBuffer(BlockSize, 1)
	file, _ := d.createFile("a", BlockSize)
	for b.Loop() {
		d.writeFile(file, data, 0)
	}
}

func TestUnsyncedWriteSurvivesTheProcessButNotAPowerLoss(t *testing.T) {
	memoryDriver, memory := newMemoryDriver(t, 1)
	for _, d := range []*driver{newOSDriver(t, t.TempDir()), memoryDriver} {
		file, err := d.createFile("mark", BlockSize)
		if err != nil {
			t.Fatal(err)
		}
		isDone := false
		file.WriteUnsynced([]byte("first"), func() { isDone = true })
		for !isDone {
			(<-d.completions)(1)
		}
		file.Close()
		if file, err = d.Open("mark"); err != nil {
			t.Fatal(err)
		}
		if d == memoryDriver {
			file.WriteUnsynced([]byte("later"), func() {})
			memory.LosePower()
		}
		if content := string(readFile(t, file, 5)); content != "first" {
			t.Errorf("%T: the file starts with %q, expected %q", d.Directory, content, "first")
		}
		file.Close()
	}
}

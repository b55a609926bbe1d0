package disk

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestOnlyAWriteAcrossTheWrittenEndOmitsNowait(t *testing.T) {
	file := &osFile{writtenEnd: 3 * BlockSize}
	for blockIndex, expected := range []bool{true, true, false, true} {
		write := pendingWrite{file: file, data: vector{make([]byte, 2*BlockSize)}, offset: int64(blockIndex) * BlockSize}
		if hasNowait := write.chooseFlags()&unix.RWF_NOWAIT != 0; hasNowait != expected {
			t.Errorf("2 blocks from block %d: RWF_NOWAIT is %t, expected %t", blockIndex, hasNowait, expected)
		}
	}
}

func TestEachWriteCompletesOnce(t *testing.T) {
	d := newOSDriver(t, t.TempDir())
	file, err := d.createFile("a", aioMinFileSize)
	if err != nil {
		t.Fatal(err)
	}
	completionCount := 0
	for index := range 100 {
		file.Write([][]byte{fillBuffer(BlockSize, 1)}, 0, func(clock.Instant, error) { completionCount++ })
		for completionCount == index {
			(<-d.completions)(1)
		}
	}
	if len(d.completions) > 0 || completionCount != 100 {
		t.Errorf("100 writes had %d completions, or a further event", completionCount)
	}
}

func TestAwaitWritesCompletesEachWriteOnce(t *testing.T) {
	d := newOSDriver(t, t.TempDir())
	file, err := d.createFile("a", aioMinFileSize)
	if err != nil {
		t.Fatal(err)
	}
	directory, completionCount := file.(*osFile).directory, 0
	for round := range 50 {
		for index := range 2 {
			file.Write([][]byte{fillBuffer(BlockSize, 1)}, int64(index)*BlockSize, func(clock.Instant, error) { completionCount++ })
		}
		stepCount := 0
		directory.AwaitWrites(time.Duration(round%5-1)*time.Millisecond, func() clock.Instant { stepCount++; return 1 })
		for completionCount < 2*(round+1) { // those that were late, or that the poller has taken
			(<-d.completions)(1)
		}
		if stepCount != 1 || completionCount != 2*(round+1) || directory.HasQueuedWrites() {
			t.Fatalf("round %d: %d steps and %d completions, expected 1 and %d, and no queued write", round, stepCount, completionCount, 2*(round+1))
		}
	}
}

func TestLoadBringsWrittenBlocksIntoThePageCache(t *testing.T) {
	d := newOSDriver(t, t.TempDir())
	file, err := d.createFile("a", aioMinFileSize)
	if err != nil {
		t.Fatal(err)
	}
	d.writeFile(file, fillBuffer(2*BlockSize, 1), 0)
	load := file.FindLoad(0, 2*BlockSize)
	if load == nil {
		t.Skip("this file system caches direct writes, or does not say so")
	}
	load()
	if file.FindLoad(0, 2*BlockSize) != nil {
		t.Error("FindLoad returned a function after the load, expected nil")
	}
	file.Close()
	load()
}

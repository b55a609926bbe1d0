package store

import (
	"testing"
	"time"
)

func TestBuffersOfABurstAreReleasedWhileSmallWritesContinue(t *testing.T) {
	f := newFixture(t, 1)
	f.options.MinSegmentBytes, f.options.MaxSegmentBytes = 8<<20, 8<<20
	f.reopen()
	for range 64 {
		f.appendRandom(32 << 10)
	}
	for range shrinkDelay/time.Second + 2 {
		f.appendAndSync(1, 100)
		f.network.RunFor(time.Second)
	}
	if size := len(f.tail.data); size > idleTailSize {
		t.Fatalf("the buffers have %d bytes, expected at most %d", size, idleTailSize)
	}
	f.checkReads()
	f.records = f.reopen()
	f.checkReads()
}

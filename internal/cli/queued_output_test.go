package cli

import (
	"io"
	"testing"
	"time"
)

func TestStalledReaderBlocksNoWriteAndDropsAreCounted(t *testing.T) {
	const writeCount = 2 * maxQueuedWrites
	reader, pipe := io.Pipe()
	droppedCounts := make(chan int64, 1)
	writer := newQueuedWriter(pipe, func(_ io.Writer, count int64) { droppedCounts <- count })
	for range writeCount {
		_, _ = writer.Write([]byte{1})
	}
	writer.flushQueue(time.Millisecond)
	go func() {
		writer.flushQueue(time.Minute)
		pipe.Close()
	}()
	readCount, _ := io.Copy(io.Discard, reader)
	if droppedCount := <-droppedCounts; readCount < maxQueuedWrites || readCount+droppedCount != writeCount {
		t.Errorf("%d writes were read and %d reported as dropped, expected %d in all", readCount, droppedCount, writeCount)
	}
}

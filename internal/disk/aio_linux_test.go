package disk

import (
	"testing"

	"golang.org/x/sys/unix"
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

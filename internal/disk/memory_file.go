package disk

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
)

type memoryFile struct {
	directory *Memory
	// blocks maps a block's offset to its bytes without trailing zeros. The slices are immutable,
	// because backups share them.
	blocks map[int64][]byte
	// syncedBlocks is what a power loss restores. It is nil unless WriteUnsynced followed the last Open.
	syncedBlocks map[int64][]byte
	info         Info
}

type memoryWrite struct {
	file   *memoryFile
	data   vector
	offset int64
}

func (f *memoryFile) Info() Info { return f.info }

func (f *memoryFile) Close() {}

func (f *memoryFile) FindLoad(int64, int) (load func()) { return f.directory.Load }

func (f *memoryFile) StartLoad(int64, int) {}

func (f *memoryFile) AwaitLoad(int64, int) (isLoaded bool) { return true }

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size := int(max(0, min(int64(len(buffer)), f.info.Size-offset)))
	f.loadBytes(buffer[:size], offset)
	if size < len(buffer) {
		return size, io.EOF
	}
	return size, nil
}

func (f *memoryFile) Write(parts [][]byte, offset int64, done Completion) {
	for _, part := range parts {
		if offset%BlockSize != 0 || len(part)%BlockSize != 0 || getMisalignment(part) != 0 {
			panic(fmt.Sprintf("disk: write of %d bytes at offset %d is not aligned", len(part), offset))
		}
	}
	m, write := f.directory, &memoryWrite{f, newVector(parts), offset}
	m.writes = append(m.writes, write)
	m.scheduleCompletion(func(now clock.Instant) {
		m.writes = slices.DeleteFunc(m.writes, func(other *memoryWrite) bool { return other == write })
		err := m.WriteError
		if growth := offset + int64(write.data.getSize()) - f.info.Size; growth > 0 && growth > m.countFreeBytes() {
			err = ErrFull
		}
		if err == nil {
			for _, part := range write.data {
				f.storeBytes(part, offset)
				offset += int64(len(part))
			}
			m.WriteCount++
		}
		done(now, err)
	})
}

func (f *memoryFile) WriteUnsynced(data []byte, done func()) {
	if f.syncedBlocks == nil {
		f.syncedBlocks = maps.Clone(f.blocks)
	}
	f.storeBytes(data, 0)
	done()
}

func (f *memoryFile) loadBytes(buffer []byte, offset int64) {
	clear(buffer)
	for start := AlignDown(offset); start < offset+int64(len(buffer)); start += BlockSize {
		block := f.blocks[start]
		skipped := min(max(0, offset-start), int64(len(block)))
		copy(buffer[max(0, start-offset):], block[skipped:])
	}
}

func (f *memoryFile) storeBytes(data []byte, offset int64) {
	for len(data) > 0 {
		var block [BlockSize]byte
		start := AlignDown(offset)
		copy(block[:], f.blocks[start])
		size := copy(block[offset-start:], data)
		if used := TrimZeros(block[:]); len(used) > 0 {
			f.blocks[start] = bytes.Clone(used)
		} else {
			delete(f.blocks, start)
		}
		data, offset = data[size:], offset+int64(size)
		f.info.Size = max(f.info.Size, offset)
		f.info.ChangeID++
	}
}

// TrimZeros returns data without its trailing zero bytes.
func TrimZeros(data []byte) []byte {
	var zeros [128]byte
	for bytes.HasSuffix(data, zeros[:]) {
		data = data[:len(data)-len(zeros)]
	}
	return bytes.TrimRight(data, "\x00")
}

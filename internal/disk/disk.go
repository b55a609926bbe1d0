// Package disk is the file system as state machines see it: one flat directory with synchronous
// reads and asynchronous durable writes. OS is the real implementation; Memory is a seeded one
// with fault injection for tests and the simulator.
//
// Create and Write are called only under the driver's mutex. OS allows the other methods at any time
// for files that nothing else is using.
// Their completions run later under that mutex, never inside the call that started the operation. Those of
// AwaitRemovals and WriteUnsynced may run inside it. Only ReadAt, and Open of an existing file, wait for the disk.
package disk

import (
	"errors"
	"io"
	"unsafe"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// BlockSize is the alignment of the offset, length and memory address of every write.
	BlockSize = 4096
	// SectorSize is the unit that a power loss leaves either wholly old or wholly new.
	SectorSize = 512
	// MaxWriteParts is the limit on the number of buffers in one write.
	MaxWriteParts = 4
)

// ErrFull reports that the device or the quota has no space. The operation may be repeated.
// After any other write error the contents of the file are unknown.
var ErrFull = errors.New("disk is full")

// Completion receives the result of an asynchronous operation.
type Completion func(now clock.Instant, err error)

// Directory is a set of named files.
type Directory interface {
	// List returns the names of the regular files in ascending order.
	List() ([]string, error)
	// Open opens an existing file, or returns an error that matches fs.ErrNotExist.
	// Everything that the file contains at that moment is durable.
	Open(name string) (File, error)
	// Create durably creates or overwrites a file of size zero bytes, with their space reserved.
	Create(name string, size int64, done func(now clock.Instant, file File, err error))
	// Remove deletes a file in the background, and may return the error of an earlier removal.
	// A crash or a power loss before the next Create completes may undo it.
	Remove(name string) error
	// AwaitRemovals calls done once only a power loss can undo the removals so far.
	AwaitRemovals(now clock.Instant, done Completion)
	// FreeBytes returns the space that is available to new files. On a file system that answers slowly, it
	// returns the last measurement instead of waiting. That is never from before the last completed Create.
	FreeBytes() (int64, error)
	// BootID changes whenever the machine restarts. It is zero if the platform has none.
	BootID() uint64
}

// File is an open file. At most one Write may be in progress.
type File interface {
	io.ReaderAt
	// FindLoad returns nil if reading size bytes at offset would not wait for the device. Otherwise it
	// returns a function that does that waiting, and that may run on any goroutine, even after Close.
	FindLoad(offset int64, size int) (load func())
	// StartLoad begins in the background what the result of FindLoad would wait for. It is only a hint.
	StartLoad(offset int64, size int)
	// AwaitLoad runs the result of FindLoad, and reports whether that has finished within a second. While an
	// earlier one of the directory has not, it fails at once. So a stalled device blocks its caller only once.
	AwaitLoad(offset int64, size int) (isLoaded bool)
	// Write durably writes the concatenation of at most MaxWriteParts parts at offset. Each consists of
	// whole blocks of a result of NewBuffer, whose bytes the caller must not modify until done runs.
	Write(parts [][]byte, offset int64, done Completion)
	// WriteUnsynced overwrites the start of the file's first block, which must exist. The caller must not modify
	// data until done runs. From then on it survives the process. A power loss or an I/O error may undo it.
	WriteUnsynced(data []byte, done func())
	// Info describes the file as it was when it was opened or created.
	Info() Info
	// Close releases the file. A Write in progress still completes, possibly with an error.
	Close()
}

// Info holds a file's size, and two values that no file-level copy can preserve.
type Info struct {
	Size int64
	// CreationID is constant for the life of a file, and differs in a copy of it.
	CreationID uint64
	// ChangeID differs in a copy too, and also changes when the file is overwritten in place or its
	// owner or mode is set.
	ChangeID uint64
}

// NewBuffer returns size zero bytes whose address is a multiple of BlockSize.
func NewBuffer(size int) []byte {
	if buffer := make([]byte, size); getMisalignment(buffer) == 0 {
		return buffer
	}
	buffer := make([]byte, size+BlockSize)
	return buffer[BlockSize-getMisalignment(buffer):][:size:size]
}

// vector is the data of one write. Unused parts are nil.
type vector [MaxWriteParts][]byte

func newVector(parts [][]byte) (data vector) {
	copy(data[:len(parts)], parts)
	return data
}

func (v *vector) getSize() (size int) {
	for _, part := range v {
		size += len(part)
	}
	return size
}

// joinParts returns an aligned copy of the data.
func (v *vector) joinParts() []byte {
	joined := NewBuffer(v.getSize())[:0]
	for _, part := range v {
		joined = append(joined, part...)
	}
	return joined
}

func getMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockSize)
}

// AlignDown rounds value down to a multiple of BlockSize.
func AlignDown[T ~int | ~int64 | ~uint64](value T) T { return value &^ (BlockSize - 1) }

// AlignUp rounds value up to a multiple of BlockSize.
func AlignUp[T ~int | ~int64 | ~uint64](value T) T { return AlignDown(value + BlockSize - 1) }

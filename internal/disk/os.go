package disk

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/aio"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// Post runs completion under the driver's mutex, and then advances the state machines that are
// due. OS calls it from its own goroutines, never from inside one of its methods.
type Post func(completion func(now clock.Instant))

// OS is a Directory of the operating system.
type OS struct {
	path  string
	post  Post
	queue writeQueue
}

// OpenOS opens the directory at path, and creates it if it does not exist.
func OpenOS(path string, post Post) (*OS, error) {
	if _, err := os.Stat(path); err != nil {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return nil, err
		}
		if err := atomicfile.SyncDirectory(filepath.Dir(filepath.Clean(path))); err != nil {
			return nil, err
		}
	}
	return &OS{path: path, post: post}, nil
}

// Close releases the directory's resources. Call it after closing its files.
func (d *OS) Close() { d.queue.close() }

// List implements Directory.
func (d *OS) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	var names []string
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Open implements Directory.
func (d *OS) Open(name string) (File, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return d.wrapFile(file)
}

// wrapFile syncs file, because a killed process may have written to it without syncing.
// It closes file on failure.
func (d *OS) wrapFile(file *os.File) (File, error) {
	info, err := readInfo(file)
	if err = errors.Join(err, aio.SyncFile(file)); err != nil {
		file.Close()
		return nil, err
	}
	return &osFile{directory: d, file: file, direct: openDirect(file.Name()), info: info}, nil
}

// Create implements Directory.
func (d *OS) Create(name string, size int64, done func(clock.Instant, File, error)) {
	go func() {
		file, err := d.createFile(filepath.Join(d.path, name), size)
		d.post(func(now clock.Instant) { done(now, file, classifyError(err)) })
	}()
}

func (d *OS) createFile(path string, size int64) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(allocateSpace(file, size), atomicfile.SyncDirectory(d.path)); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return d.wrapFile(file)
}

// Remove implements Directory.
func (d *OS) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// FreeBytes implements Directory.
func (d *OS) FreeBytes() (int64, error) {
	var status unix.Statfs_t
	if err := rawio.ReadFileSystemStatus(d.path, &status); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	return int64(status.Bavail * uint64(status.Bsize)), nil
}

// BootID implements Directory.
func (d *OS) BootID() uint64 {
	text, err := readBootID()
	if err != nil {
		return 0
	}
	return hashValues(text)
}

type osFile struct {
	directory  *OS
	file       *os.File
	direct     *os.File // the same file, for writes that bypass the page cache; may be nil
	info       Info
	mapping    []byte // the first block, once WriteUnsynced has been called
	writtenEnd int64  // the highest end of a Write since the file was opened
	isClosed   bool
}

func (f *osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

func (f *osFile) FindLoad(offset int64, size int) (load func()) {
	if isInPageCache(f.file, offset) && isInPageCache(f.file, offset+int64(size)-1) {
		return nil
	}
	return func() { _, _ = f.file.ReadAt(make([]byte, size), offset) } // the real read reports an error
}

func (f *osFile) Write(parts [][]byte, offset int64, done Completion) {
	write := pendingWrite{f, newVector(parts), offset, done}
	if !f.directory.queue.submit(write) {
		go write.run()
	}
	f.writtenEnd = max(f.writtenEnd, write.getEnd())
}

func (f *osFile) writeDurably(data []byte, offset int64) error {
	var err error
	if f.direct != nil {
		_, err = f.direct.WriteAt(data, offset)
	}
	if f.direct == nil || errors.Is(err, unix.EINVAL) {
		_, err = f.file.WriteAt(data, offset)
	}
	if err != nil {
		return err
	}
	return aio.SyncData(f.file)
}

func (f *osFile) WriteUnsynced(data []byte) {
	if f.mapping == nil {
		// After an error the mapping stays nil, and data is dropped.
		f.mapping, _ = unix.Mmap(int(f.file.Fd()), 0, BlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	// A full copy-on-write file system reports its error as SIGBUS.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	copy(f.mapping, data)
}

func (f *osFile) Info() Info { return f.info }

// Close does not wait, because closing a removed file frees its blocks, which can take long.
func (f *osFile) Close() {
	f.isClosed = true
	go func() {
		f.file.Close()
		f.direct.Close()
		_ = unix.Munmap(f.mapping) // fails only if there is no mapping
	}()
}

type pendingWrite struct {
	file   *osFile
	data   vector
	offset int64
	done   Completion
}

func (w pendingWrite) getEnd() int64 { return w.offset + int64(w.data.getSize()) }

// run performs the write with blocking system calls.
func (w pendingWrite) run() {
	err := classifyError(w.file.writeDurably(w.data.joinParts(), w.offset))
	w.file.directory.post(func(now clock.Instant) { w.done(now, err) })
}

// writeZeros reserves size bytes on file systems that have no call for it.
func writeZeros(file *os.File, size int64) error {
	zeros := make([]byte, min(size, 1<<20))
	for offset := int64(0); offset < size; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), size-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

func classifyError(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func hashValues(values ...any) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprintln(hash, values...) // a hash.Hash never returns an error
	return hash.Sum64()
}

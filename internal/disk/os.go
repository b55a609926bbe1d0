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
	path        string
	post        Post
	queue       writeQueue
	descriptors *descriptorCache
}

// OpenOS opens the directory at path, and creates it if it does not exist.
func OpenOS(path string, post Post) (*OS, error) {
	if err := atomicfile.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	return &OS{path: path, post: post, descriptors: newDescriptorCache()}, nil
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
	return d.wrapFile(d.descriptors.newFile(filepath.Join(d.path, name), os.O_RDWR))
}

// wrapFile syncs file, because a killed process may have written to it without syncing.
// It closes file on failure.
func (d *OS) wrapFile(file *cachedFile) (File, error) {
	var info Info
	err := file.use(func(opened *os.File) (err error) {
		info, err = readInfo(opened)
		return errors.Join(err, aio.SyncFile(opened))
	})
	if err != nil {
		file.close()
		return nil, err
	}
	return &osFile{directory: d, file: file, direct: d.openDirect(file.path), info: info}, nil
}

// Create implements Directory.
func (d *OS) Create(name string, size int64, done func(clock.Instant, File, error)) {
	go func() {
		file, err := d.createFile(filepath.Join(d.path, name), size)
		d.post(func(now clock.Instant) { done(now, file, classifyError(err)) })
	}()
}

func (d *OS) createFile(path string, size int64) (File, error) {
	file, directory := d.descriptors.newFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC), d.descriptors.newFile(d.path, os.O_RDONLY)
	defer directory.close()
	err := file.use(func(created *os.File) error { return allocateSpace(created, size) })
	if err = errors.Join(err, directory.use(aio.SyncFile)); err != nil {
		file.close()
		_ = os.Remove(path) // fails if the file was not created
		return nil, err
	}
	return d.wrapFile(file)
}

// Remove implements Directory. It holds the file open, so that its blocks are freed in the background.
func (d *OS) Remove(name string) error {
	file := d.descriptors.newFile(filepath.Join(d.path, name), os.O_RDONLY)
	defer file.close()
	return file.use(func(*os.File) error { return os.Remove(file.path) })
}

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
	file       *cachedFile
	direct     *cachedFile // the same file, for writes that bypass the page cache; may be nil
	info       Info
	mapping    []byte // the first block, once WriteUnsynced has been called
	writtenEnd int64  // the highest end of a Write since the file was opened
}

func (f *osFile) ReadAt(buffer []byte, offset int64) (size int, err error) {
	err = f.file.use(func(file *os.File) error {
		size, err = file.ReadAt(buffer, offset)
		return err
	})
	return size, err
}

// FindLoad ignores errors, which the real read reports.
func (f *osFile) FindLoad(offset int64, size int) (load func()) {
	_ = f.file.use(func(file *os.File) error {
		if !isInPageCache(file, offset) || !isInPageCache(file, offset+int64(size)-1) {
			load = func() { _, _ = f.ReadAt(make([]byte, size), offset) }
		}
		return nil
	})
	return load
}

func (f *osFile) Write(parts [][]byte, offset int64, done Completion) {
	write := pendingWrite{f, newVector(parts), offset, done}
	if !f.directory.queue.submit(write) {
		go write.run()
	}
	f.writtenEnd = max(f.writtenEnd, write.getEnd())
}

func (f *osFile) writeDurably(data []byte, offset int64) error {
	write := func(file *os.File) error {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
		return aio.SyncData(file)
	}
	if f.direct != nil {
		if err := f.direct.use(write); !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
	return f.file.use(write)
}

func (f *osFile) WriteUnsynced(data []byte) {
	if f.mapping == nil {
		// After an error the mapping stays nil, and data is dropped.
		_ = f.file.use(func(file *os.File) (err error) {
			f.mapping, err = unix.Mmap(int(file.Fd()), 0, BlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			return err
		})
	}
	// A full copy-on-write file system reports its error as SIGBUS.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	copy(f.mapping, data)
}

func (f *osFile) Info() Info { return f.info }

func (f *osFile) Close() {
	f.file.close()
	if f.direct != nil {
		f.direct.close()
	}
	if f.mapping != nil {
		go func() { _ = unix.Munmap(f.mapping) }() // it can free a removed file's blocks
	}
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

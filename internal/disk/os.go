package disk

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/aio"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
)

// loadTimeout is below the margin by which a failure notice precedes its deadline.
const loadTimeout = time.Second

// Post runs completion under the driver's mutex, and then advances the state machines that are
// due. OS calls it from its own goroutines, never from inside one of its methods.
type Post func(completion func(now clock.Instant))

// OS is a Directory of the operating system.
type OS struct {
	path        string
	post        Post
	queue       writeQueue
	names       nameTable
	descriptors *descriptorCache
	space       spaceSource
	isLoading   atomic.Bool // for File.AwaitLoad
}

// OpenOS opens the directory at path, and creates it if it does not exist.
func OpenOS(path string, post Post) (*OS, error) {
	if err := atomicfile.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	d := &OS{path: path, post: post, descriptors: newDescriptorCache(), space: newSpaceSource(path)}
	if err := d.names.loadNames(path); err != nil {
		return nil, err
	}
	return d, nil
}

// Close waits for removals and releases the directory's resources. Call it after closing its files.
func (d *OS) Close() {
	d.queue.close()
	_ = d.names.awaitRemovals() // the file then remains, as after a crash
}

// HasQueuedWrites reports whether AwaitWrites would wait. The caller must hold the mutex of Post.
func (d *OS) HasQueuedWrites() bool { return d.queue.countWrites() > 0 }

// AwaitWrites blocks its thread and processor until the queued writes have finished, for at most timeout. It then calls
// beginStep once, and the completions of the finished writes with its result. The caller must hold the mutex of Post.
func (d *OS) AwaitWrites(timeout time.Duration, beginStep func() clock.Instant) {
	d.queue.awaitWrites(timeout, beginStep)
}

// List implements Directory.
func (d *OS) List() ([]string, error) { return d.names.listRegularFiles(), nil }

// Open implements Directory.
func (d *OS) Open(name string) (File, error) {
	if !d.names.hasName(name) {
		return nil, &os.PathError{Op: "open", Path: filepath.Join(d.path, name), Err: unix.ENOENT}
	}
	return d.wrapFile(d.descriptors.newFile(filepath.Join(d.path, name), os.O_RDWR))
}

// wrapFile syncs file, because a killed process may have written to it without syncing.
// It closes file on failure.
func (d *OS) wrapFile(file *cachedFile) (File, error) {
	var info Info
	err := file.modifyFile(func(opened *os.File) (err error) {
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
		if err == nil {
			d.names.addName(name)
		}
		d.space.updateResult() // done may base the next allocation on it
		d.post(func(now clock.Instant) { done(now, file, classifyError(err)) })
	}()
}

func (d *OS) createFile(path string, size int64) (File, error) {
	if err := d.names.awaitRemovals(); err != nil {
		return nil, err
	}
	file, directory := d.descriptors.newFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC), d.descriptors.newFile(d.path, os.O_RDONLY)
	defer directory.close()
	err := file.modifyFile(func(created *os.File) error { return allocateSpace(created, size) })
	if err = errors.Join(err, directory.modifyFile(aio.SyncFile)); err != nil {
		file.close()
		_ = os.Remove(path) // fails if the file was not created
		return nil, err
	}
	return d.wrapFile(file)
}

// Remove implements Directory.
func (d *OS) Remove(name string) error {
	return d.names.removeName(name, func() error { return os.Remove(filepath.Join(d.path, name)) })
}

// AwaitRemovals implements Directory.
func (d *OS) AwaitRemovals(_ clock.Instant, done Completion) {
	go func() {
		err := d.names.awaitRemovals()
		d.post(func(now clock.Instant) { done(now, err) })
	}()
}

// FreeBytes implements Directory.
func (d *OS) FreeBytes() (int64, error) { return d.space.getFreeBytes() }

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
	writtenEnd int64 // the highest end of a Write since the file was opened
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
		if !isInPageCache(file, offset, size) {
			load = func() { f.loadRange(offset, size) }
		}
		return nil
	})
	return load
}

// loadBuffers are for the loads of a busy shard, which has about a thousand a second.
var loadBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (f *osFile) loadRange(offset int64, size int) {
	buffer := loadBuffers.Get().(*[]byte)
	defer loadBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)
	_, _ = f.ReadAt((*buffer)[:size], offset)
}

// StartLoad uses a goroutine, because even advice blocks while the device's request queue is full.
func (f *osFile) StartLoad(offset int64, size int) {
	go func() {
		_ = f.file.use(func(file *os.File) error { // the real read reports an error
			adviseRead(file, offset, size)
			return nil
		})
	}()
}

func (f *osFile) AwaitLoad(offset int64, size int) (isLoaded bool) {
	load := f.FindLoad(offset, size)
	if load == nil || !f.directory.isLoading.CompareAndSwap(false, true) {
		return load == nil
	}
	done := make(chan struct{})
	go func() {
		load()
		f.directory.isLoading.Store(false)
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(loadTimeout):
		return !f.directory.isLoading.Load()
	}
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
		if err := f.direct.modifyFile(write); !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
	return f.file.modifyFile(write)
}

// WriteUnsynced uses no mapping, because a page fault on a stalled disk blocks the garbage collector and thus every goroutine.
func (f *osFile) WriteUnsynced(data []byte, done func()) {
	go func() {
		_ = f.file.modifyFile(func(file *os.File) error { // after an error, data is dropped
			_, err := file.WriteAt(data, 0)
			return err
		})
		f.directory.post(func(clock.Instant) { done() })
	}()
}

func (f *osFile) Info() Info { return f.info }

func (f *osFile) Close() {
	f.file.close()
	if f.direct != nil {
		f.direct.close()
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

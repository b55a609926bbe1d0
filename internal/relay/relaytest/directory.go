package relaytest

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

// directory is the disk.Directory of a process on a Disk. Its files are sparse and never synced, and each write takes
// effect at the end of its latency. So a kill loses all of a write in progress; the simulator covers torn ones.
type directory struct {
	*Disk
	process *process
	path    string
	post    disk.Post
}

// runWrite calls write with the mutex once the disk gets to it, and then posts done.
func (d *directory) runWrite(write func() error, done disk.Completion) {
	d.mutex.Lock()
	latency := d.writeLatency
	d.mutex.Unlock()
	go func() {
		clock.Sleep(d.process.lifetime, latency)
		d.waitUntilResumed()
		d.mutex.Lock()
		err := error(syscall.EIO)
		if !d.process.isKilled() {
			err = write()
		}
		d.mutex.Unlock()
		d.process.waitUntilResumed()
		d.post(func(now clock.Instant) { done(now, err) })
	}()
}

func (d *directory) waitUntilResumed() {
	d.mutex.Lock()
	resumed := d.resumed
	d.mutex.Unlock()
	d.process.waitUntilClosed(resumed)
}

func (d *directory) List() (names []string, err error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d *directory) Open(name string) (disk.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.openFile(name, 0, 0)
}

// openFile gives a file that it creates that size. It requires the mutex.
func (d *directory) openFile(name string, flags int, size int64) (disk.File, error) {
	opened, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	delete(d.syncedPrefixes, opened.Name())
	f := &file{directory: d, opened: opened}
	if flags&os.O_CREATE != 0 {
		err = opened.Truncate(size)
	}
	if err == nil {
		f.info, err = d.readInfo(opened)
		f.size = f.info.Size
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return f, nil
}

func (d *directory) Create(name string, size int64, done func(now clock.Instant, file disk.File, err error)) {
	var created disk.File
	d.runWrite(func() (err error) {
		if size > d.countFreeBytes() {
			return disk.ErrFull
		}
		created, err = d.openFile(name, os.O_CREATE|os.O_TRUNC, size)
		return err
	}, func(now clock.Instant, err error) { done(now, created, err) })
}

func (d *directory) Remove(name string) error {
	if !d.process.isKilled() {
		_ = os.Remove(filepath.Join(d.path, name)) // like disk.OS, it accepts a missing file
	}
	return nil
}

func (d *directory) AwaitRemovals(_ clock.Instant, done disk.Completion) {
	d.runWrite(func() error { return nil }, done)
}

func (d *directory) FreeBytes() (int64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.countFreeBytes(), nil
}

func (d *directory) BootID() uint64 { return d.process.getBootID() }

// file implements disk.File.
type file struct {
	directory *directory
	opened    *os.File
	info      disk.Info
	size      int64 // guarded by the disk's mutex
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.opened.ReadAt(buffer, offset)
}

func (f *file) FindLoad(int64, int) (load func()) {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	if !f.directory.stallsReads {
		return nil
	}
	return f.directory.waitUntilResumed
}

func (f *file) StartLoad(int64, int) {}

// AwaitLoad fails at once, because its caller holds a sync.Mutex.
func (f *file) AwaitLoad(offset int64, size int) (isLoaded bool) {
	return f.FindLoad(offset, size) == nil
}

func (f *file) Write(parts [][]byte, offset int64, done disk.Completion) {
	data, d := bytes.Join(parts, nil), f.directory
	d.runWrite(func() error {
		if end := offset + int64(len(data)); end > f.size {
			if end-f.size > d.countFreeBytes() {
				return disk.ErrFull
			}
			f.size = end
		}
		delete(d.syncedPrefixes, f.opened.Name())
		_, err := f.opened.WriteAt(data, offset)
		return err
	}, done)
}

func (f *file) WriteUnsynced(data []byte, done func()) {
	d := f.directory
	d.runWrite(func() (err error) {
		if d.syncedPrefixes[f.opened.Name()] == nil {
			block := make([]byte, disk.BlockSize)
			size, _ := f.opened.ReadAt(block, 0) // a failure recurs in the write
			d.syncedPrefixes[f.opened.Name()] = block[:size]
		}
		_, err = f.opened.WriteAt(data, 0)
		return err
	}, func(clock.Instant, error) { done() })
}

func (f *file) Info() disk.Info { return f.info }

func (f *file) Close() { f.opened.Close() }

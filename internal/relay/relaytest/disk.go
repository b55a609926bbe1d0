package relaytest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	defaultWriteLatency = time.Millisecond
	// unlimitedFreeBytes is the free space of a Disk without a capacity.
	unlimitedFreeBytes = 1 << 40
)

// Disk holds a relay's keys directory or its data directory. The files are real, so a test may read and edit them.
// Its faults apply to the logs and registers, which use disk.Directory, and not to the settings, account store or epoch cache.
type Disk struct {
	// Path is the directory.
	Path string

	mutex        sync.Mutex
	writeLatency time.Duration
	capacity     int64         // of all files below Path, in bytes; 0 is unlimited
	resumed      chan struct{} // nil unless the disk is stalled
	stallsReads  bool
	staysFull    bool
	// syncedPrefixes has, by path, the bytes that a power loss restores. See disk.File.WriteUnsynced.
	syncedPrefixes map[string][]byte
	// aliases maps the IDs in the disk.Info of a restored image's files to those of the originals.
	aliases map[aliasKey]uint64
}

// aliasKey separates a file's two IDs, which are equal if it was created and written in one tick of the kernel's clock.
type aliasKey struct {
	id         uint64
	isChangeID bool
}

func newDisk(path string) *Disk {
	return &Disk{Path: path, writeLatency: defaultWriteLatency, syncedPrefixes: map[string][]byte{}, aliases: map[aliasKey]uint64{}}
}

// SetWriteLatency sets the duration of each later write.
func (d *Disk) SetWriteLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writeLatency = latency
}

// StallWrites delays every write until Resume.
func (d *Disk) StallWrites() { d.stall(false) }

// Stall is StallWrites, and also delays the loads of disk.File, as if nothing were in the page cache. ReadAt itself never waits.
func (d *Disk) Stall() { d.stall(true) }

func (d *Disk) stall(stallsReads bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.stallsReads = stallsReads; d.resumed == nil {
		d.resumed = make(chan struct{})
	}
}

// Resume ends a stall.
func (d *Disk) Resume() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.resumed != nil {
		close(d.resumed)
		d.resumed, d.stallsReads = nil, false
	}
}

// SetFreeBytes resizes the disk so that byteCount bytes are free now. With 0 it is full.
func (d *Disk) SetFreeBytes(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity, d.staysFull = max(1, d.CountUsedBytes()+byteCount), false
}

// KeepFull takes all free space, and any that the relay frees, until SetFreeBytes.
func (d *Disk) KeepFull() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.staysFull = true
}

// CountUsedBytes returns the sum of the file sizes.
func (d *Disk) CountUsedBytes() (byteCount int64) {
	_ = filepath.WalkDir(d.Path, func(_ string, entry fs.DirEntry, err error) error { // the relay may remove files meanwhile
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

// countFreeBytes requires the mutex.
func (d *Disk) countFreeBytes() int64 {
	if d.staysFull {
		return 0
	} else if d.capacity == 0 {
		return unlimitedFreeBytes
	}
	return max(0, d.capacity-d.CountUsedBytes())
}

// Wipe deletes the directory. The relay must not be running.
func (d *Disk) Wipe() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.syncedPrefixes)
	clear(d.aliases)
	Check(os.RemoveAll(d.Path))
}

// undoUnsyncedWrites is the disk's part of a power loss.
func (d *Disk) undoUnsyncedWrites() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for path, prefix := range d.syncedPrefixes {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if !errors.Is(err, fs.ErrNotExist) {
			Check(err)
			Must(file.WriteAt(prefix, 0))
			Check(file.Close())
		}
	}
	clear(d.syncedPrefixes)
}

// readInfo requires the mutex.
func (d *Disk) readInfo(file *os.File) (disk.Info, error) {
	info, err := disk.ReadInfo(file)
	for _, id := range []*uint64{&info.CreationID, &info.ChangeID} {
		if original, isRestored := d.aliases[aliasKey{*id, id == &info.ChangeID}]; isRestored {
			*id = original
		}
	}
	return info, err
}

// syncWrites is the disk's part of a shutdown.
func (d *Disk) syncWrites() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.syncedPrefixes)
}

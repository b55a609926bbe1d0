package disk

import (
	"os"
	"slices"
	"sync"
)

// MaxDescriptors bounds the open files of one OS directory, however many logs and segments it has.
// It holds the tail and the manifest of 24 logs; beyond that, a write can cost an open and a close.
const MaxDescriptors = 96

// descriptorCache keeps the most recently used files of a directory open. A descriptor is in use only
// during a system call that needs no other, so a wait for a free one always ends.
type descriptorCache struct {
	mutex     sync.Mutex
	released  sync.Cond
	open      []*cachedFile
	slotCount int // of open, and of the descriptors that are being opened or closed
	useClock  uint64
	modifiers chan struct{} // a semaphore; see modifyFile
}

// cachedFile is a file that is reopened when it is used. It is safe for concurrent use.
type cachedFile struct {
	cache   *descriptorCache
	path    string
	opening sync.Mutex
	flags   int // guarded by opening

	// Guarded by the cache's mutex.
	file     *os.File // nil while it has no descriptor
	useCount int
	usedAt   uint64
	isClosed bool
}

func newDescriptorCache() *descriptorCache {
	cache := &descriptorCache{modifiers: make(chan struct{}, MaxDescriptors/2)}
	cache.released.L = &cache.mutex
	return cache
}

// newFile opens nothing yet. O_CREATE and O_TRUNC in flags apply only to the first use.
func (c *descriptorCache) newFile(path string, flags int) *cachedFile {
	return &cachedFile{cache: c, path: path, flags: flags}
}

// takeSlot waits until one more descriptor may be opened.
func (c *descriptorCache) takeSlot() {
	c.mutex.Lock()
	for c.slotCount == MaxDescriptors {
		if oldest := c.findOldestIdleLocked(); oldest != nil {
			evicted := oldest.detachLocked()
			c.mutex.Unlock()
			evicted.Close()
			return
		}
		c.released.Wait()
	}
	c.slotCount++
	c.mutex.Unlock()
}

func (c *descriptorCache) freeSlot() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.slotCount--
	c.released.Signal()
}

func (c *descriptorCache) findOldestIdleLocked() (oldest *cachedFile) {
	for _, candidate := range c.open {
		if candidate.useCount == 0 && (oldest == nil || candidate.usedAt < oldest.usedAt) {
			oldest = candidate
		}
	}
	return oldest
}

// use passes call a descriptor that stays open until it returns.
func (f *cachedFile) use(call func(*os.File) error) error {
	file, err := f.acquire()
	if err != nil {
		return err
	}
	defer f.release()
	return call(file)
}

// modifyFile is use for a call that blocks on a stalled disk. Such calls leave half of the descriptors to reads.
func (f *cachedFile) modifyFile(call func(*os.File) error) error {
	f.cache.modifiers <- struct{}{}
	defer func() { <-f.cache.modifiers }()
	return f.use(call)
}

func (f *cachedFile) acquire() (*os.File, error) {
	f.opening.Lock()
	defer f.opening.Unlock()
	if file, err := f.acquireCached(); file != nil || err != nil {
		return file, err
	}
	f.cache.takeSlot()
	file, err := os.OpenFile(f.path, f.flags, 0o600)
	if err != nil {
		f.cache.freeSlot()
		return nil, err
	}
	disableAccessTime(file)
	disableReadAhead(file)
	f.flags &^= os.O_CREATE | os.O_TRUNC
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.file, f.useCount = file, 1
	f.cache.open = append(f.cache.open, f)
	return file, nil
}

// acquireCached returns nil and no error if the file must be opened.
func (f *cachedFile) acquireCached() (*os.File, error) {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	if f.isClosed {
		return nil, &os.PathError{Op: "open", Path: f.path, Err: os.ErrClosed}
	}
	if f.file != nil {
		f.useCount++
	}
	return f.file, nil
}

func (f *cachedFile) release() {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.cache.useClock++
	f.useCount, f.usedAt = f.useCount-1, f.cache.useClock
	f.closeIfUnusedLocked()
	f.cache.released.Signal()
}

// close does not wait, because closing a removed file frees its blocks, which can take long.
func (f *cachedFile) close() {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.isClosed = true
	f.closeIfUnusedLocked()
}

func (f *cachedFile) closeIfUnusedLocked() {
	if !f.isClosed || f.file == nil || f.useCount > 0 {
		return
	}
	file := f.detachLocked()
	go func() {
		file.Close()
		f.cache.freeSlot()
	}()
}

// detachLocked gives the caller the descriptor and its slot.
func (f *cachedFile) detachLocked() (file *os.File) {
	file, f.file = f.file, nil
	f.cache.open = slices.DeleteFunc(f.cache.open, func(other *cachedFile) bool { return other == f })
	return file
}

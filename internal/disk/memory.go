package disk

import (
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Schedule runs event after delay, in the way that Post runs a completion.
type Schedule func(delay time.Duration, event func(now clock.Instant))

// Memory is a deterministic in-memory Directory with fault injection. It outlives the simulated
// process that uses it: call Crash or LosePower when that process ends. Zero blocks take no memory.
type Memory struct {
	// Load is the result of every File.FindLoad.
	Load func()
	// Latency is the mean duration of an operation. Each one takes 0.5 to 1.5 times as long.
	Latency time.Duration
	// Capacity limits the sum of the file sizes, in bytes. Growth beyond it fails with ErrFull.
	Capacity int64
	// IsOutOfInodes makes every Create fail with ErrFull, whatever FreeBytes says.
	IsOutOfInodes bool
	// WriteError, if not nil, is the result of every Write, which then stores nothing.
	WriteError error
	// WriteCount is the number of completed durable writes.
	WriteCount uint64

	random   *rand.Rand
	schedule Schedule
	files    map[string]*memoryFile
	removed  map[string]*memoryFile // removals that a power loss can undo
	writes   []*memoryWrite         // in progress
	process  uint64                 // completions of earlier processes are dropped
	bootID   uint64
}

// NewMemory returns an empty directory of unlimited capacity with a latency of 1 ms.
func NewMemory(seed uint64, schedule Schedule) *Memory {
	return &Memory{
		Latency:  time.Millisecond,
		Capacity: math.MaxInt64,
		random:   rand.New(rand.NewPCG(seed, 0)),
		schedule: schedule,
		files:    map[string]*memoryFile{},
		removed:  map[string]*memoryFile{},
		bootID:   1,
	}
}

// List implements Directory.
func (m *Memory) List() ([]string, error) { return listNames(m.files), nil }

func listNames(files map[string]*memoryFile) []string { return slices.Sorted(maps.Keys(files)) }

// Open implements Directory.
func (m *Memory) Open(name string) (File, error) {
	if file := m.files[name]; file != nil {
		file.syncedBlocks = nil
		return file, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// Create implements Directory.
func (m *Memory) Create(name string, size int64, done func(clock.Instant, File, error)) {
	file := &memoryFile{directory: m, blocks: map[int64][]byte{}, info: m.generateInfo(0)}
	m.files[name] = file
	m.scheduleCompletion(func(now clock.Instant) {
		if size > m.countFreeBytes() || m.IsOutOfInodes {
			delete(m.files, name)
			done(now, nil, ErrFull)
			return
		}
		file.info.Size = size
		clear(m.removed)
		done(now, file, nil)
	})
}

// Remove implements Directory.
func (m *Memory) Remove(name string) error {
	if m.files[name] == nil {
		return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
	}
	m.removed[name] = m.files[name]
	delete(m.files, name)
	return nil
}

// AwaitRemovals implements Directory.
func (*Memory) AwaitRemovals(now clock.Instant, done Completion) { done(now, nil) }

// FreeBytes implements Directory.
func (m *Memory) FreeBytes() (int64, error) { return m.countFreeBytes(), nil }

// BootID implements Directory.
func (m *Memory) BootID() uint64 { return m.bootID }

// UsedBytes returns the sum of the file sizes.
func (m *Memory) UsedBytes() int64 {
	var total int64
	for _, file := range m.files {
		total += file.info.Size
	}
	return total
}

func (m *Memory) countFreeBytes() int64 { return max(0, m.Capacity-m.UsedBytes()) }

func (m *Memory) generateInfo(size int64) Info {
	return Info{Size: size, CreationID: m.random.Uint64(), ChangeID: m.random.Uint64()}
}

func (m *Memory) scheduleCompletion(completion func(now clock.Instant)) {
	process := m.process
	delay := m.Latency/2 + time.Duration(m.random.Int64N(int64(m.Latency)+1))
	m.schedule(delay, func(now clock.Instant) {
		if m.process == process {
			completion(now)
		}
	})
}

// Crash ends the process: no pending completion runs, and each write in progress stores a random
// prefix of its blocks.
func (m *Memory) Crash() {
	for _, write := range m.writes {
		blockCount := m.random.IntN(write.data.getSize()/BlockSize + 1)
		write.file.storeBytes(write.data.joinParts()[:blockCount*BlockSize], write.offset)
	}
	m.writes = nil
	m.process++
}

// LosePower is Crash with a restart of the machine: each write in progress stores a random subset
// of its sectors, and a random subset of the recently removed files returns.
func (m *Memory) LosePower() {
	for _, write := range m.writes {
		for start, data := 0, write.data.joinParts(); start < len(data); start += SectorSize {
			if m.random.IntN(2) == 0 {
				write.file.storeBytes(data[start:start+SectorSize], write.offset+int64(start))
			}
		}
	}
	for _, file := range m.files {
		if file.syncedBlocks != nil {
			file.blocks, file.syncedBlocks = file.syncedBlocks, nil
		}
	}
	for _, name := range listNames(m.removed) {
		if m.files[name] == nil && m.random.IntN(2) == 0 {
			m.files[name] = m.removed[name]
		}
	}
	clear(m.removed)
	m.writes = nil
	m.process++
	m.bootID++
}

// Erase ends the process and deletes every file.
func (m *Memory) Erase() { m.RestoreFiles(Backup{}) }

// ChangeAttributes changes the ChangeID of every file, as chown -R would.
func (m *Memory) ChangeAttributes() {
	for _, name := range listNames(m.files) {
		m.files[name].info.ChangeID = m.random.Uint64()
	}
}

// FlipBit inverts one bit of the named file, which must exist.
func (m *Memory) FlipBit(name string, bitOffset int64) {
	var value [1]byte
	file := m.files[name]
	file.loadBytes(value[:], bitOffset/8)
	value[0] ^= 1 << (bitOffset % 8)
	file.storeBytes(value[:], bitOffset/8)
}

// FlipRandomBit inverts one bit in the written part of a random file, if any file has one.
func (m *Memory) FlipRandomBit() {
	names := slices.DeleteFunc(listNames(m.files), func(name string) bool { return len(m.files[name].blocks) == 0 })
	if len(names) == 0 {
		return
	}
	name := names[m.random.IntN(len(names))]
	blocks := m.files[name].blocks
	offset := slices.Sorted(maps.Keys(blocks))[m.random.IntN(len(blocks))]
	m.FlipBit(name, offset*8+int64(m.random.IntN(len(blocks[offset])*8)))
}

// Backup is an immutable copy of a Memory's files. It shares their blocks, so it is cheap.
type Backup struct{ files map[string]*memoryFile }

// TakeBackup copies the directory, without the writes that are in progress.
func (m *Memory) TakeBackup() Backup { return Backup{m.cloneFiles(m.files)} }

// RestoreFiles ends the process and replaces the contents by backup, as cp or tar would.
func (m *Memory) RestoreFiles(backup Backup) {
	m.RestoreImageWithoutReboot(backup)
	for _, name := range listNames(m.files) {
		m.files[name].info = m.generateInfo(m.files[name].info.Size)
	}
}

// RestoreChangedFiles is RestoreFiles, but skips the files that have not changed, as rsync would.
func (m *Memory) RestoreChangedFiles(backup Backup) {
	current := m.files
	m.RestoreFiles(backup)
	for name, file := range backup.files {
		if current[name] != nil && current[name].info == file.info {
			m.files[name].info = file.info
		}
	}
}

// RestoreImage restarts the machine from backup as from a block-level snapshot, which preserves
// every file's Info.
func (m *Memory) RestoreImage(backup Backup) {
	m.RestoreImageWithoutReboot(backup)
	m.bootID++
}

// RestoreImageWithoutReboot is RestoreImage on a running machine, as a file system snapshot allows.
func (m *Memory) RestoreImageWithoutReboot(backup Backup) {
	m.Crash()
	clear(m.removed)
	m.files = m.cloneFiles(backup.files)
}

func (m *Memory) cloneFiles(files map[string]*memoryFile) map[string]*memoryFile {
	clones := make(map[string]*memoryFile, len(files))
	for name, file := range files {
		clones[name] = &memoryFile{directory: m, blocks: maps.Clone(file.blocks), info: file.info}
	}
	return clones
}

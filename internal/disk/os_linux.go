package disk

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// callWithDescriptor runs call until it is not interrupted. The descriptor stays open meanwhile.
func callWithDescriptor(file *os.File, operation string, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(int(descriptor))
		}
	})
	if err != nil {
		return &os.PathError{Op: operation, Path: file.Name(), Err: err}
	}
	return controlErr
}

// disableCopyOnWrite makes btrfs overwrite the empty file's future blocks in place. Otherwise every
// write needs new space, and allocated space is no reserve. Other file systems refuse or ignore the flag.
func disableCopyOnWrite(file *os.File) {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL
	_ = callWithDescriptor(file, "ioctl", func(descriptor int) error {
		flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
		if err != nil {
			return err
		}
		return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	})
}

// disableAccessTime keeps reads from waiting for the file system's journal. It has no effect on another user's file.
func disableAccessTime(file *os.File) {
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_NOATIME)
	}
}

// disableReadAhead keeps a read of cached pages from starting I/O, which blocks while the device's request queue is full.
func disableReadAhead(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }

// adviseRead queues the reads that fill the page cache. The kernel cuts each request to the device's read_ahead_kb.
func adviseRead(file *os.File, offset int64, size int) {
	const requestSize = 128 << 10
	for end := offset + int64(size); offset < end; offset += requestSize {
		_ = unix.Fadvise(int(file.Fd()), offset, min(requestSize, end-offset), unix.FADV_WILLNEED)
	}
}

func allocateSpace(file *os.File, size int64) error {
	if size == 0 {
		return nil
	}
	disableCopyOnWrite(file)
	err := callWithDescriptor(file, "fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, 0, 0, size)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return writeZeros(file, size)
	}
	return err
}

func readInfo(file *os.File) (Info, error) {
	var status unix.Statx_t
	err := callWithDescriptor(file, "statx", func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	})
	if errors.Is(err, unix.ENOSYS) {
		err = fmt.Errorf("%w: Linux 4.11 or later is required", err)
	}
	return Info{
		Size:       int64(status.Size),
		CreationID: hashValues(status.Ino, status.Btime.Sec, status.Btime.Nsec),
		ChangeID:   hashValues(status.Ino, status.Ctime.Sec, status.Ctime.Nsec),
	}, err
}

// countAvailableBytes uses the fragment size, which is the unit of the block counts. The block size is
// only the preferred size of a transfer, and is 256 times as large on virtiofs.
func countAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail * uint64(cmp.Or(status.Frsize, status.Bsize)))
}

// isLocalFileSystem reports whether the file system is known to answer statfs from memory.
func isLocalFileSystem(status *unix.Statfs_t) bool {
	switch uint32(status.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

const bootIDPath = "/proc/sys/kernel/random/boot_id"

func readBootID() (string, error) {
	text, err := os.ReadFile(bootIDPath)
	return string(text), err
}

// IsBootIDReplaced reports whether a file is mounted over the kernel's boot ID, as in the containers of LXC and
// systemd-nspawn. Directory.BootID then differs between containers on one machine.
func IsBootIDReplaced() bool {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // without /proc there is no boot ID either
	return hasMountPoint(string(mounts), bootIDPath)
}

// hasMountPoint reports whether path is the fifth field of a line of mounts; see proc_pid_mountinfo(5).
func hasMountPoint(mounts, path string) bool {
	for line := range strings.Lines(mounts) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[4] == path {
			return true
		}
	}
	return false
}

// isInPageCache also returns true if the file system cannot tell. It starts no I/O, unlike a read with
// RWF_NOWAIT, whose read-ahead blocks while the device's request queue is full.
func isInPageCache(file *os.File, offset int64, size int) bool {
	pageSize := os.Getpagesize()
	start := offset - offset%int64(pageSize)
	mapping, err := unix.Mmap(int(file.Fd()), start, int(offset-start)+size, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Munmap(mapping) }()
	residency := make([]byte, (len(mapping)+pageSize-1)/pageSize)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	missingIndex := slices.IndexFunc(residency, func(flags byte) bool { return flags&1 == 0 })
	return errno != 0 || missingIndex < 0 || !isCacheable(file, start+int64(missingIndex*pageSize))
}

// isCacheable reports whether a read at offset is known to fill the page cache. File systems with a cache
// of their own refuse RWF_NOWAIT. The probe is beyond the file's end, so it starts no I/O.
func isCacheable(file *os.File, offset int64) bool {
	_, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, math.MaxInt64-1, unix.RWF_NOWAIT)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		return false
	}
	info, err := file.Stat()
	return err == nil && offset < info.Size()
}

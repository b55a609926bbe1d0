package disk

import (
	"errors"
	"fmt"
	"os"
	"sync"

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

func readBootID() (string, error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(text), err
}

const probeSize = 64 << 10

var probeBufferPool = sync.Pool{New: func() any { return new([probeSize]byte) }}

// isInPageCache also returns true if the file system cannot tell.
func isInPageCache(file *os.File, offset int64, size int) bool {
	buffer := probeBufferPool.Get().(*[probeSize]byte)
	defer probeBufferPool.Put(buffer)
	for size > 0 {
		count, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer[:min(size, probeSize)]}, offset, unix.RWF_NOWAIT)
		if err != nil || count == 0 {
			return !errors.Is(err, unix.EAGAIN)
		}
		offset, size = offset+int64(count), size-count
	}
	return true
}

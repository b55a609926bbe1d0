package disk

import (
	"errors"
	"os"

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

func allocateSpace(file *os.File, size int64) error {
	if size == 0 {
		return nil
	}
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

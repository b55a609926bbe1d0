package filelock

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// lockAsNFS refuses an exclusive lock on a read-only descriptor, as flock(2) documents for NFS.
func lockAsNFS(descriptor, operation int) error {
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if err == nil && operation&unix.LOCK_EX != 0 && flags&unix.O_ACCMODE == unix.O_RDONLY {
		return unix.EBADF
	}
	return unix.Flock(descriptor, operation)
}

func TestExclusiveLockOfAFileThatIsOnlyRead(t *testing.T) {
	defer func() { lockDescriptor = unix.Flock }()
	for name, lock := range map[string]func(int, int) error{"local": unix.Flock, "NFS": lockAsNFS} {
		lockDescriptor = lock
		path := filepath.Join(t.TempDir(), "file")
		pin, err := Open(path, os.O_CREATE|os.O_RDONLY, 0o600, Shared)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path, os.O_RDONLY, 0, Exclusive); !errors.Is(err, ErrHeld) {
			t.Errorf("%s: beside a shared lock the error is %v, expected ErrHeld", name, err)
		}
		pin.Close()
		exclusive, err := Open(path, os.O_RDONLY, 0, Exclusive)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		exclusive.Close()
	}
}

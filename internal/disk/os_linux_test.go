package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	for name, status := range map[string]unix.Statfs_t{
		"virtiofs":         {Bavail: 4096, Frsize: 4096, Bsize: 1 << 20},
		"no fragment size": {Bavail: 4096, Bsize: 4096},
	} {
		if got := countAvailableBytes(&status); got != 16<<20 {
			t.Errorf("%s: %d bytes are available, expected %d", name, got, 16<<20)
		}
	}
}

func TestOnlyAMountOverTheBootIDReplacesIt(t *testing.T) {
	const readOnlySettings = "61 60 0:51 /sys /proc/sys ro,relatime - proc proc rw\n"
	for mounts, expected := range map[string]bool{
		readOnlySettings: false,
		readOnlySettings + "70 61 0:53 /.lxc-boot-id /proc/sys/kernel/random/boot_id ro,nosuid - tmpfs none rw\n": true,
	} {
		if got := hasMountPoint(mounts, bootIDPath); got != expected {
			t.Errorf("hasMountPoint is %t, expected %t, for\n%s", got, expected, mounts)
		}
	}
}

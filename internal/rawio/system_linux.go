package rawio

import (
	"crypto/rand"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadSuspendedTime returns how long the machine has been suspended since it booted.
func ReadSuspendedTime() time.Duration {
	var running, total unix.Timespec // both clocks exist on every kernel that Go supports
	_, _ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &running), unix.ClockGettime(unix.CLOCK_BOOTTIME, &total)
	return time.Duration(total.Nano() - running.Nano())
}

// ReadUptime returns the time since the machine booted, including any suspend.
func ReadUptime() time.Duration {
	var total unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &total)
	return time.Duration(total.Nano())
}

// ReadRawUptime is ReadUptime without the slews of an NTP client.
func ReadRawUptime() time.Duration {
	var running unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &running)
	return time.Duration(running.Nano()) + ReadSuspendedTime() // in this order, so that a pause between the readings yields a time within the call
}

// ReadSeed returns random bytes from the kernel, which reseeds when a VM snapshot is restored.
func ReadSeed() (seed [32]byte) {
	size, _, _ := unix.RawSyscall(unix.SYS_GETRANDOM, uintptr(unsafe.Pointer(&seed)), uintptr(len(seed)), unix.GRND_NONBLOCK)
	if int(size) != len(seed) {
		_, _ = rand.Read(seed[:]) // waits for the kernel's entropy, and never fails
	}
	return seed
}

package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// HasCappedBufferOverflowed reports whether net.core.rmem_max has made the receive buffer smaller
// than BufferSize, and the kernel has dropped datagrams.
func (s *Socket) HasCappedBufferOverflowed() bool {
	var values [unix.SK_MEMINFO_DROPS + 1]uint32 // they stay zero after an error
	size := uint32(unsafe.Sizeof(values))
	_ = s.raw.Control(func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	})
	// The kernel doubles a requested size.
	return values[unix.SK_MEMINFO_DROPS] > 0 && values[unix.SK_MEMINFO_RCVBUF] < 2*BufferSize
}

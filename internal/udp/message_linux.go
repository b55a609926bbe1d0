package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// messageSlot holds what one messageHeader points to.
type messageSlot struct {
	vector  unix.Iovec
	control controlBuffer
	address socketAddress
}

// makeHeader points a header at the slot and at payload.
func (s *messageSlot) makeHeader(payload []byte) messageHeader {
	s.vector.Base = unsafe.SliceData(payload)
	s.vector.SetLen(len(payload))
	return messageHeader{Msghdr: unix.Msghdr{
		Name: &s.address[0], Namelen: unix.SizeofSockaddrInet6, Iov: &s.vector, Iovlen: 1,
		Control: &s.control.bytes[0],
	}}
}

// transferMessages calls sendmmsg or recvmmsg on a non-blocking socket. The call is raw because
// an ordinary one wakes the runtime's monitor thread, which costs an idle process more than the
// packet does (journal/relay-runtime.md).
func transferMessages(trap, descriptor uintptr, headers []messageHeader) (int, unix.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
		if errno != unix.EINTR {
			return max(int(count), 0), errno
		}
	}
}

// socketAddress is a struct sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

func encodeSocketAddress(endpoint netip.AddrPort) (encoded socketAddress) {
	binary.BigEndian.PutUint16(encoded[2:], endpoint.Port())
	if endpoint.Addr().Is4() { // a dual-stack socket accepts this family too
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = endpoint.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = endpoint.Addr().As16()
	}
	return encoded
}

func (a *socketAddress) decode() netip.AddrPort {
	address := netip.AddrFrom16([16]byte(a[8:])).Unmap()
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(a[4:]))
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(a[2:]))
}

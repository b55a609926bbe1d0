package udp

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBuffer holds the control messages of one message: a segment size and a local address.
type controlBuffer struct {
	_     [0]unix.Cmsghdr // for its alignment
	bytes [2*unix.SizeofCmsghdr + 8 + 24]byte
}

// appendControl extends control, a prefix of a controlBuffer, and returns the new message's zeroed data too.
func appendControl(control []byte, level, kind int32, size int) (extended, data []byte) {
	message := control[len(control) : len(control)+unix.CmsgSpace(size)]
	clear(message)
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	return control[:len(control)+len(message)], message[unix.CmsgLen(0):]
}

func appendSegmentSize(control []byte, size int) []byte {
	control, data := appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, 2)
	binary.NativeEndian.PutUint16(data, uint16(size))
	return control
}

const inet4SourceOffset = unsafe.Offsetof(unix.Inet4Pktinfo{}.Spec_dst)

func appendSource(control []byte, source netip.Addr) []byte {
	if source.Is4() {
		control, data := appendControl(control, unix.SOL_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		*(*[4]byte)(data[inet4SourceOffset:]) = source.As4()
		return control
	}
	control, data := appendControl(control, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
	*(*[16]byte)(data) = source.As16()
	return control
}

// parseControl returns the zero value for what a received message's control lacks.
func parseControl(control []byte) (segmentSize int, local netip.Addr) {
	for len(control) > 0 {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return segmentSize, local
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			segmentSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO:
			local = netip.AddrFrom4([4]byte(data[inet4SourceOffset:]))
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_PKTINFO:
			local = netip.AddrFrom16([16]byte(data)).Unmap()
		}
		control = rest
	}
	return segmentSize, local
}

// enableControl asks the kernel to coalesce received datagrams, and to report their local address
// unless the socket is bound to one.
func (s *Socket) enableControl() (err error) {
	address := s.LocalEndpoint().Addr()
	controlError := s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1) // absent before Linux 5.0
		switch address {
		case netip.IPv4Unspecified():
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_PKTINFO, 1)
		case netip.IPv6Unspecified(): // this covers IPv4 on a dual-stack socket
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1)
		}
	})
	return errors.Join(controlError, err)
}

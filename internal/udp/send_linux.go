package udp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxSegments keeps a segmented send below the 65,507-byte limit of one UDP payload.
const maxSegments = 53

// batchSender sends with sendmmsg. It joins consecutive datagrams to one endpoint into a message
// that the kernel segments (GSO), so that they cross the network stack once.
type batchSender struct {
	raw          syscall.RawConn
	sources      *sourceTable
	segmentLimit int // 1 if the kernel or the network interface cannot segment
	headers      [sendBatchSize]messageHeader
	slots        [sendBatchSize]messageSlot
	runLengths   [sendBatchSize]int // datagrams in each message

	// The argument and result of transmit are fields, so that send allocates no closure.
	transmitFunc func(descriptor uintptr)
	unsent       []Datagram
	refusedCount int
}

func newBatchSender(socket *Socket) (*batchSender, error) {
	sender := &batchSender{raw: socket.raw, sources: &socket.sources, segmentLimit: 1}
	sender.transmitFunc = sender.transmit
	return sender, socket.raw.Control(func(descriptor uintptr) {
		if _, err := unix.GetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT); err == nil {
			sender.segmentLimit = maxSegments
		}
	})
}

// SendBatch returns the number of datagrams that were refused. Their payloads are adjacent in memory.
func (s *batchSender) SendBatch(datagrams []Datagram) (refusedCount int) {
	s.unsent, s.refusedCount = datagrams, 0
	if s.raw.Control(s.transmitFunc) != nil {
		return len(datagrams)
	}
	return s.refusedCount
}

func (s *batchSender) transmit(descriptor uintptr) {
	for segmentLimit := s.segmentLimit; len(s.unsent) > 0; {
		sentCount, errno := transferMessages(unix.SYS_SENDMMSG, descriptor, s.buildMessages(segmentLimit))
		switch {
		case errno == 0:
		case s.runLengths[0] > 1 && errno == unix.EIO: // the interface has no checksum offload
			segmentLimit, s.segmentLimit = 1, 1
		case s.runLengths[0] > 1 && (errno == unix.EINVAL || errno == unix.EMSGSIZE): // this route's MTU is too small
			segmentLimit = 1
		case isSourceError(errno) && s.sources.findSource(s.unsent[0].Endpoint).IsValid():
			s.sources.forgetSource(s.unsent[0].Endpoint)
		default:
			s.refusedCount += s.runLengths[0]
			sentCount = 1
		}
		for _, runLength := range s.runLengths[:sentCount] {
			s.unsent = s.unsent[runLength:]
		}
	}
}

// isSourceError reports whether errno can mean that the host no longer has a source address.
func isSourceError(errno unix.Errno) bool { return errno == unix.EINVAL || errno == unix.ENETUNREACH }

func (s *batchSender) buildMessages(segmentLimit int) []messageHeader {
	count := 0
	for rest := s.unsent; len(rest) > 0; count++ {
		first, slot := rest[0], &s.slots[count]
		runLength, size := measureRun(rest[:min(len(rest), segmentLimit)])
		slot.address = encodeSocketAddress(first.Endpoint)
		s.headers[count], s.runLengths[count] = slot.makeHeader(first.Payload[:size]), runLength
		control := slot.control.bytes[:0]
		if runLength > 1 {
			control = appendSegmentSize(control, len(first.Payload))
		}
		if source := s.sources.findSource(first.Endpoint); source.IsValid() {
			control = appendSource(control, source)
		}
		s.headers[count].SetControllen(len(control))
		rest = rest[runLength:]
	}
	return s.headers[:count]
}

// measureRun returns the length and total size of the longest prefix that can be one segmented
// message: one endpoint and one size, except that the last datagram may be shorter.
func measureRun(datagrams []Datagram) (length, size int) {
	first := datagrams[0]
	for _, datagram := range datagrams {
		if datagram.Endpoint != first.Endpoint || len(datagram.Payload) > len(first.Payload) {
			break
		}
		length, size = length+1, size+len(datagram.Payload)
		if len(datagram.Payload) < len(first.Payload) {
			break
		}
	}
	return length, size
}

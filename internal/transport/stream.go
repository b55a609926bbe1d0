package transport

import "mosaiccommons.example/hypermesh/internal/link"

// streamID names one of a link's reliable streams. A lower ID has priority.
type streamID uint8

const (
	streamControl streamID = iota // link.Links.Send
	streamBulk                    // link.Links.SendBulk
	streamCount
)

// maxStreamWindow bounds the distance from a stream's first unacknowledged byte to its last byte
// sent, and so a receiver's reassembly buffer, which also holds the start of one frame.
const maxStreamWindow = 1<<21 - 2*link.MaxFrameSize

// stream is the state of both directions of a reliable stream that outlasts idle periods. The
// bytes that await an acknowledgement are in a sendQueue.
type stream struct {
	sentOffset      uint64 // end of the bytes sent; a sendQueue takes it over while the link has one
	ackedFrameCount uint64
	receivedOffset  uint64 // end of the contiguous bytes received
	reassembly      reassembly
}

func (st *stream) getReceivedSet() byteSet { return byteSet{st.receivedOffset, st.reassembly.ranges} }

package transport

import (
	"hash/crc32"

	"mosaiccommons.example/hypermesh/internal/link"
)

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
	sentOffset       uint64 // end of the bytes sent; a sendQueue takes it over while the link has one
	ackedFrameCount  uint64
	receivedOffset   uint64 // end of the contiguous bytes received
	receivedChecksum uint32 // of those bytes
	ackedChecksum    uint32 // of the contiguous bytes that the peer has acknowledged
	reassembly       reassembly
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func extendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, checksumTable, data)
}

// appendReceived extends the contiguous bytes received by data.
func (st *stream) appendReceived(data []byte) {
	st.receivedOffset += uint64(len(data))
	st.receivedChecksum = extendChecksum(st.receivedChecksum, data)
}

func (st *stream) getReceivedSet() byteSet { return byteSet{st.receivedOffset, st.reassembly.ranges} }

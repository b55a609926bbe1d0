// Package forwardtest reads and builds forwarding frames for misbehaving test peers. It follows
// docs/reference/wire.md instead of the encoders of package forward.
package forwardtest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	tagSize                                                      = 8
	boundOffset                                                  = 5              // in a request
	targetOffset, attemptOffset, requestIDOffset, excludedOffset = 21, 25, 33, 41 // in a request
	responseRequestIDOffset, returnPathOffset                    = 4, 12          // in a response
)

var (
	prefixMessage = []byte{byte(link.ProtocolForward), 1, byte(forward.ServiceDelivery)}
	prefixReceipt = []byte{byte(link.ProtocolForward), 2, byte(forward.ServiceDelivery), 0}
)

// IsRequest reports whether frame is a request of any service.
func IsRequest(frame []byte) bool { return bytes.HasPrefix(frame, prefixMessage[:2]) }

// IsMessage reports whether frame is a request of forward.ServiceDelivery.
func IsMessage(frame []byte) bool { return bytes.HasPrefix(frame, prefixMessage) }

// IsReceipt reports whether frame is a reply of forward.ServiceDelivery.
func IsReceipt(frame []byte) bool { return bytes.HasPrefix(frame, prefixReceipt) }

// Request holds the fields of a request. Its slices alias the frame.
type Request struct {
	IsLastHop                         bool // its sender takes the receiver for the home of Target
	Target                            graph.Index
	Attempt, RequestID, Path, Payload []byte
}

// ParseRequest requires a valid frame.
func ParseRequest(frame []byte) Request {
	_, rest := splitTagList(frame[excludedOffset:])
	path, rest := splitTagList(rest)
	reader := wire.NewReader(rest)
	_, payload := reader.Extensions(), reader.Rest()
	target := graph.Index(binary.LittleEndian.Uint32(frame[targetOffset:]))
	return Request{binary.LittleEndian.Uint64(frame[boundOffset:]) == 0, target, frame[attemptOffset:requestIDOffset], frame[requestIDOffset:excludedOffset], path, payload}
}

// ParseResponse requires a valid frame. The results alias it.
func ParseResponse(frame []byte) (requestID, payload []byte) {
	_, payload = splitTagList(frame[returnPathOffset:])
	return frame[responseRequestIDOffset:returnPathOffset], payload
}

// BuildResponse returns the frame with which the receiver of a message reports failure to its
// origin or, if failure is 0, replies with payload.
func (r Request) BuildResponse(failure forward.Failure, payload []byte) []byte {
	path := r.Path[:len(r.Path)-tagSize]
	return slices.Concat(prefixReceipt[:3], []byte{byte(failure)}, r.RequestID, []byte{byte(len(path) / tagSize)}, path, payload)
}

func splitTagList(fields []byte) (tags, rest []byte) {
	end := 1 + tagSize*int(fields[0])
	return fields[1:end], fields[end:]
}

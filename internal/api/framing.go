package api

import (
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	responseKeepaliveInterval = 15 * time.Second
	// socketKeepaliveInterval is half of the idle timeout of common proxies. Each keepalive wakes a phone's radio.
	socketKeepaliveInterval = 30 * time.Second
)

// framing describes the output of one kind of stream.
type framing struct {
	contentType       string
	opening           string
	keepalive         string
	keepaliveInterval time.Duration

	hasEvents        bool
	hasSingleAccount bool // the stream ends with its subscription
	hasIDField       bool
	hasOperations    bool   // each request line names one
	prefix, suffix   string // of an event
	resultSuffix     string // follows the last member of a send's result
}

var (
	resultLines = &framing{contentType: ndjson.ContentType, keepalive: "\n", keepaliveInterval: responseKeepaliveInterval, resultSuffix: "}\n"}
	eventLines  = &framing{contentType: ndjson.ContentType, keepalive: "\n", keepaliveInterval: responseKeepaliveInterval, hasEvents: true, suffix: "\n"}
	socketLines = &framing{
		keepalive: "\n", keepaliveInterval: socketKeepaliveInterval,
		hasEvents: true, hasSingleAccount: true, hasOperations: true, suffix: "\n", resultSuffix: `,"type":"result"}` + "\n",
	}
	serverSentEvents = &framing{
		contentType: "text/event-stream", opening: ": keepalive\n\n", keepalive: ": keepalive\n\n", keepaliveInterval: responseKeepaliveInterval,
		hasEvents: true, hasSingleAccount: true, hasIDField: true, prefix: "data: ", suffix: "\n\n",
	}
)

func (f *framing) appendPrefix(output []byte, cursor message.Cursor) []byte {
	if f.hasIDField && cursor != "" {
		output = append(append(append(output, "id: "...), cursor...), '\n')
	}
	return append(output, f.prefix...)
}

func (f *framing) appendControl(output []byte, event client.Event) []byte {
	return append(appendValue(f.appendPrefix(output, message.Cursor(event.Cursor)), event), f.suffix...)
}

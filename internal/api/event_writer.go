package api

import (
	"context"
	"errors"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// checkpointInterval is the number of omitted events after which a client gets their cursor.
// Without it, an account whose events are all filtered out could never acknowledge them.
const checkpointInterval = 64

// framing delimits the events of a stream.
type framing struct {
	contentType string
	hasIDField  bool
	prefix      string
	suffix      string
	keepalive   string
}

var (
	jsonLines        = &framing{contentType: ndjson.ContentType, suffix: "\n", keepalive: "\n"}
	serverSentEvents = &framing{contentType: "text/event-stream", hasIDField: true, prefix: "data: ", suffix: "\n\n", keepalive: ": keepalive\n\n"}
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

// writeFeed writes events until the client is gone, ctx ends or the relay stops. If the cause of
// ctx is a refusal, it is the last event. Server-sent events also end with their only subscription.
func (h *Handler) writeFeed(ctx context.Context, response *responseStream, events *feed, format *framing) {
	var output []byte
	for isOpen := true; isOpen; output = output[:0] {
		var cause error
		select {
		case <-events.ready:
			for _, run := range events.readBatch(maxBatchSize) {
				output = h.appendRun(output, events, run, format)
				isOpen = isOpen && (run.failure == nil || format != serverSentEvents)
			}
		case <-response.keepalive.C:
			response.extendWriteDeadline()
			events.page.Events, events.page.Buffer = nil, releaseLargeBuffer(events.page.Buffer)
			output = append(releaseLargeBuffer(output), format.keepalive...)
		case <-h.running.Done():
			isOpen, cause = false, errShuttingDown
		case <-ctx.Done():
			isOpen, cause = false, context.Cause(ctx)
		}
		if _, isRefusal := errors.AsType[*message.Refusal](cause); isRefusal {
			output = format.appendControl(output, client.Event{Type: client.EventError, Error: h.reportError(cause)})
		}
		if len(output) > 0 && response.writeBatch(output) != nil {
			return
		}
	}
}

func (h *Handler) appendRun(output []byte, events *feed, run eventRun, format *framing) []byte {
	source := run.source
	if run.failure != nil {
		return format.appendControl(output, client.Event{Type: client.EventError, Account: source.handle, Error: h.reportError(run.failure)})
	}
	list := events.getEvents(run)
	for index := range list {
		if event := &list[index]; events.filter.acceptsType(event.Type) {
			output = append(appendEvent(format.appendPrefix(output, event.Cursor), source.handle, event), format.suffix...)
			source.omittedCount = 0
		} else {
			source.omittedCount++
		}
	}
	if source.omittedCount >= checkpointInterval {
		source.omittedCount = 0
		output = format.appendControl(output, client.Event{Type: client.EventCheckpoint, Account: source.handle, Cursor: string(run.cursor)})
	}
	return output
}

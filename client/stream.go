package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
)

type duplex struct {
	requests  *io.PipeWriter
	responses io.ReadCloser
	decoder   *json.Decoder
}

func (c *Client) openDuplex(ctx context.Context, r request) (*duplex, error) {
	reader, writer := io.Pipe()
	r.body, r.contentType = reader, "application/x-ndjson"
	body, err := c.sendRequest(ctx, r)
	if err != nil {
		writer.Close()
		return nil, err
	}
	return &duplex{writer, body, json.NewDecoder(body)}, nil
}

// Close aborts the stream and unblocks its other methods.
func (d *duplex) Close() error {
	d.requests.Close()
	return d.responses.Close()
}

// SendStream submits messages of many accounts on one connection, without retry.
// One goroutine must call Receive while others call Send.
type SendStream struct{ *duplex }

// OpenSendStream opens a send stream, which lasts until ctx ends or it is closed.
func (a *Account) OpenSendStream(ctx context.Context) (*SendStream, error) {
	opened, err := a.client.openDuplex(ctx, a.newSharedRequest(http.MethodPost, "/v1/streams/messages"))
	if err != nil {
		return nil, err
	}
	return &SendStream{opened}, nil
}

// Send queues requests for one write. It blocks while the connection's buffer is full.
func (s *SendStream) Send(requests ...SendRequest) error {
	for _, request := range requests {
		if err := json.NewEncoder(s.requests).Encode(request); err != nil {
			return err
		}
	}
	return nil
}

// CloseSend ends the requests. Receive returns the outstanding results, then io.EOF.
func (s *SendStream) CloseSend() { s.requests.Close() }

// Receive overwrites result with the next one. Results arrive in request order.
// After an error, the outcome of the requests without a result is unknown.
func (s *SendStream) Receive(result *SendResult) error {
	*result = SendResult{}
	return s.decoder.Decode(result)
}

// EventStream carries the events of many accounts on one connection, without reconnecting.
// One goroutine calls Receive; the other methods are safe for concurrent use.
type EventStream struct{ *duplex }

// OpenEventStream opens an event stream with no subscriptions, which lasts until ctx ends or it
// is closed. If types is not empty, other types of event are omitted.
func (a *Account) OpenEventStream(ctx context.Context, types ...EventType) (*EventStream, error) {
	r := a.newSharedRequest(http.MethodPost, "/v1/streams/events")
	setTypeFilter(r.query, types)
	opened, err := a.client.openDuplex(ctx, r)
	if err != nil {
		return nil, err
	}
	return &EventStream{opened}, nil
}

// Subscribe adds accounts to the stream. A failure arrives as an EventError.
func (s *EventStream) Subscribe(cursors ...AccountCursor) error {
	return s.sendCommands(OperationSubscribe, cursors)
}

// Acknowledge acknowledges for subscribed accounts, whose Token may be empty. It does not wait
// for confirmation; a failure arrives as an EventError.
func (s *EventStream) Acknowledge(cursors ...AccountCursor) error {
	return s.sendCommands(OperationAcknowledge, cursors)
}

func (s *EventStream) sendCommands(operation Operation, cursors []AccountCursor) error {
	for _, cursor := range cursors {
		if err := json.NewEncoder(s.requests).Encode(StreamCommand{operation, cursor}); err != nil {
			return err
		}
	}
	return nil
}

// Receive overwrites event with the next one. Its strings may be retained.
func (s *EventStream) Receive(event *Event) error {
	*event = Event{}
	return s.decoder.Decode(event)
}

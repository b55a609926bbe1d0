package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"
)

// commandBatchSize is the number of commands that are encoded before the next check of maxUnsentBytes.
const commandBatchSize = 1024

// SendStream submits messages of many accounts on one connection, without retry.
// One goroutine must call Receive while others call Send.
type SendStream struct{ connection *sendConnection }

// OpenSendStream opens a send stream, which lasts until ctx ends or it is closed. If requests
// arrive faster than the relay reads them, Send blocks.
func (a *Account) OpenSendStream(ctx context.Context) (*SendStream, error) {
	connection, err := a.client.openDuplex(ctx, a.newSharedRequest(http.MethodPost, "/v1/streams/messages"))
	if err != nil {
		return nil, err
	}
	return &SendStream{&sendConnection{duplex: connection, opener: a}}, nil
}

// Send queues requests for one write, or none of them. It blocks while 1 MiB is unsent.
func (s *SendStream) Send(requests ...SendRequest) error {
	for index := range requests {
		if err := requests[index].validate(); err != nil {
			return err
		}
	}
	return writeSends(s.connection, requests, requests, maxUnsentBytes, time.Now())
}

// CloseSend ends the requests. Receive returns the outstanding results, then io.EOF.
func (s *SendStream) CloseSend() { s.connection.requests.closeWithError(io.EOF) }

// Receive overwrites result with the next one. Results arrive in request order.
// After an error, the outcome of the requests without a result is unknown.
func (s *SendStream) Receive(result *SendResult) error {
	*result = SendResult{}
	err := s.connection.receiveLine(result)
	if err == nil {
		s.connection.trackResult(result.Saved)
	}
	return err
}

// Close aborts the stream and unblocks its other methods.
func (s *SendStream) Close() error {
	s.connection.abort(ErrClosed)
	return nil
}

// EventStream carries the events of many accounts on one connection, without reconnecting.
// One goroutine calls Receive; the other methods are safe for concurrent use.
type EventStream struct{ connection *duplex }

// OpenEventStream opens an event stream with no subscriptions, which lasts until ctx ends or it
// is closed. If types is not empty, other types of event are omitted.
func (a *Account) OpenEventStream(ctx context.Context, types ...EventType) (*EventStream, error) {
	connection, err := a.client.openDuplex(ctx, a.newEventStreamRequest(types))
	if err != nil {
		return nil, err
	}
	return &EventStream{connection}, nil
}

func (a *Account) newEventStreamRequest(types []EventType) request {
	r := a.newSharedRequest(http.MethodPost, "/v1/streams/events")
	setTypeFilter(r.query, types)
	return r
}

// MaxSubscriptions bounds the subscriptions of one event stream in each shard of the relay. A client
// that opens one stream for every MaxSubscriptions accounts need not know the number of shards.
const MaxSubscriptions = 1 << 18

// Subscribe adds accounts to the stream, up to MaxSubscriptions for each shard of the relay. A failure arrives as an EventError.
func (s *EventStream) Subscribe(cursors ...AccountCursor) error {
	return s.sendCommands(OperationSubscribe, cursors)
}

// Unsubscribe removes an account from the stream. Events that are in transit still arrive.
func (s *EventStream) Unsubscribe(account string) error {
	return s.sendCommands(OperationUnsubscribe, []AccountCursor{{Account: account}})
}

// Acknowledge acknowledges for subscribed accounts, whose Token may be empty. It does not wait
// for confirmation; a failure arrives as an EventError.
func (s *EventStream) Acknowledge(cursors ...AccountCursor) error {
	return s.sendCommands(OperationAcknowledge, cursors)
}

func (s *EventStream) sendCommands(operation Operation, cursors []AccountCursor) error {
	commands := make([]StreamCommand, min(len(cursors), commandBatchSize))
	for batch := range slices.Chunk(cursors, commandBatchSize) {
		for index, cursor := range batch {
			commands[index] = StreamCommand{operation, cursor}
		}
		if err := writeLines(s.connection.requests, commands[:len(batch)], maxUnsentBytes); err != nil {
			return err
		}
	}
	return nil
}

// Receive overwrites event with the next one. Its strings may be retained; they share one
// allocation, so clone a short one that is kept for long.
func (s *EventStream) Receive(event *Event) error {
	*event = Event{}
	err := s.connection.receiveLine(event)
	if err == nil && event.Error != nil && event.Account == "" {
		s.connection.abort(event.Error)
		return event.Error
	}
	return err
}

// Close aborts the stream and unblocks its other methods.
func (s *EventStream) Close() error {
	s.connection.abort(ErrClosed)
	return nil
}

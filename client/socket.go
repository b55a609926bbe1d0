package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// SocketSubprotocol is the WebSocket subprotocol of a Socket.
const SocketSubprotocol = "hypermesh.v1"

// SocketRequest is one request line of a Socket.
type SocketRequest struct {
	Operation Operation `json:"op"`               // OperationSend or OperationAcknowledge
	Cursor    string    `json:"cursor,omitempty"` // OperationAcknowledge
	SendRequest
}

// SocketEvent is one response line of a Socket: an event or, with Type EventResult, a send's result,
// which has the ID, ToID, Epoch and Deadline of Saved, or an Error, or neither for an ephemeral message.
type SocketEvent struct {
	Event
	Index uint64 `json:"index,omitzero"` // result: counts the socket's sends from 0
}

func (e *SocketEvent) getSaved() Saved {
	return Saved{ID: e.ID, ToID: e.ToID, Epoch: e.Epoch, Deadline: e.Deadline, AutoRetry: e.AutoRetry, Recipients: e.Recipients, RecipientIDs: e.RecipientIDs}
}

// SocketOptions selects the events of a Socket.
type SocketOptions struct {
	After    string      // a cursor; if empty, the last one that the token acknowledged
	Types    []EventType // if empty, all types
	SendOnly bool        // no events at all
}

// Socket carries one account's sends, events and acknowledgements on one WebSocket, without retry.
// One goroutine calls Receive; the other methods are safe for concurrent use.
type Socket struct{ connection *sendConnection }

// OpenSocket opens a Socket, which lasts until ctx ends or it is closed. Behind a proxy that does not
// forward WebSockets, it returns an *Error with CodeUpgradeRequired.
func (a *Account) OpenSocket(ctx context.Context, options SocketOptions) (*Socket, error) {
	return a.openSocket(ctx, options, false)
}

func (a *Account) openSocket(ctx context.Context, options SocketOptions, isOfSender bool) (*Socket, error) {
	r := a.newRequest(http.MethodGet, "/socket")
	r.isOfSender = isOfSender
	r.query = url.Values{"after": {options.After}, "send_only": {strconv.FormatBool(options.SendOnly)}}
	setTypeFilter(r.query, options.Types)
	connection, err := a.client.openLines(ctx, r, ndjson.NewSmallReader, func(ctx context.Context, requests *lineQueue, _ *time.Timer) (io.ReadCloser, error) {
		return a.client.machines.openRequest(ctx, func(ctx context.Context, machineURL string) (io.ReadCloser, http.Header, error) {
			return a.client.dialSocket(ctx, machineURL, r, requests)
		})
	})
	if err != nil {
		return nil, err
	}
	return &Socket{&sendConnection{duplex: connection, opener: a}}, nil
}

// dialSocket returns the lines that the relay sends, and makes requests write to the WebSocket.
func (c *Client) dialSocket(ctx context.Context, machineURL string, r request, requests *lineQueue) (io.ReadCloser, http.Header, error) {
	connection, response, err := websocket.Dial(ctx, r.formatURL(machineURL), &websocket.DialOptions{
		HTTPClient: c.http, Subprotocols: []string{SocketSubprotocol}, HTTPHeader: http.Header{"Authorization": {"Bearer " + r.token}},
	})
	if err != nil && response != nil && response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, response.Header, c.decodeRefusal(r, response)
	} else if err != nil {
		return nil, nil, err
	}
	c.recordClockOffset(response)
	c.hasSucceeded.Store(true)
	connection.SetReadLimit(-1) // ndjson.Reader limits each line
	requests.startWriter = func() { go writeSocketMessages(connection, requests) }
	return &socketReader{connection: connection}, response.Header, nil
}

var socketBufferPool = sync.Pool{New: func() any { return new([ndjson.MaxLineSize]byte) }}

// writeSocketMessages sends the queued lines, and returns when there are none.
func writeSocketMessages(connection *websocket.Conn, requests *lineQueue) {
	buffer := socketBufferPool.Get().(*[ndjson.MaxLineSize]byte)
	defer socketBufferPool.Put(buffer)
	for lines := requests.takeLines(buffer[:]); len(lines) > 0; lines = requests.takeLines(buffer[:]) {
		if connection.Write(context.Background(), websocket.MessageText, lines) != nil {
			_ = connection.CloseNow() // the reader reports the failure
		}
	}
}

// takeLines moves as many whole lines to buffer as fit. If there are none, the writer must return.
func (q *lineQueue) takeLines(buffer []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := copy(buffer, q.unsent.Bytes())
	if end := bytes.LastIndexByte(buffer[:size], '\n'); end >= 0 {
		size = end + 1
	}
	q.unsent.Next(size)
	q.hasWriter = size > 0
	q.writable.Broadcast()
	return buffer[:size]
}

// socketReader concatenates the messages of a WebSocket.
type socketReader struct {
	connection *websocket.Conn
	message    io.Reader // nil between messages
}

func (r *socketReader) Read(buffer []byte) (size int, err error) {
	if r.message == nil {
		if _, r.message, err = r.connection.Reader(context.Background()); err != nil {
			return 0, err
		}
	}
	size, err = r.message.Read(buffer)
	if err == io.EOF { //nolint:errorlint // a wrapped io.EOF is the end of the connection
		r.message, err = nil, nil
	}
	return size, err
}

func (r *socketReader) Close() error { return r.connection.CloseNow() }

// Send queues requests for one write, or none of them. It blocks while 1 MiB is unsent. Each gets a
// result, and the rules of order are those of a SendStream.
func (s *Socket) Send(requests ...SendRequest) error {
	lines := make([]SocketRequest, len(requests))
	for index := range requests {
		if err := requests[index].validate(); err != nil {
			return err
		}
		lines[index] = SocketRequest{Operation: OperationSend, SendRequest: requests[index]}
	}
	return writeSends(s.connection, requests, lines, maxUnsentBytes, time.Now())
}

// Acknowledge acknowledges every event up to cursor, without confirmation. A failure ends the Socket.
func (s *Socket) Acknowledge(cursor string) error {
	type acknowledgement struct {
		Operation Operation `json:"op"`
		Acknowledgement
	}
	return writeLines(s.connection.requests, []acknowledgement{{OperationAcknowledge, Acknowledgement{cursor}}}, maxUnsentBytes)
}

// Receive overwrites event with the next event or result. An error ends the Socket, and the
// outcome of the sends without a result is then unknown.
func (s *Socket) Receive(event *SocketEvent) error {
	*event = SocketEvent{}
	err := s.connection.receiveLine(event)
	if err == nil && event.Type == EventError && event.Error != nil {
		s.connection.abort(event.Error)
		return event.Error
	}
	if err == nil && (event.Type == EventResult || event.Type == "") { // the results of a Sender's batch have no type
		s.connection.trackResult(event.getSaved())
	}
	return err
}

// Close aborts the Socket and unblocks its other methods.
func (s *Socket) Close() error {
	s.connection.abort(ErrClosed)
	return nil
}

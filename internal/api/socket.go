package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// tokenSubprotocolPrefix marks the subprotocol that carries the token of a browser, whose
	// WebSocket cannot set the Authorization header.
	tokenSubprotocolPrefix = "bearer."
	// The buffers of a WebSocket hold a typical request, and a result with its events.
	socketReadBufferSize  = 1 << 10
	socketWriteBufferSize = 2 << 10
)

var errUpgradeRequired = message.Refuse(codeUpgradeRequired,
	`the request lacks the header "Upgrade: websocket"; a proxy in front of the relay must forward it over HTTP/1.1`)

func findSubprotocolToken(r *http.Request) string {
	for subprotocol := range strings.SplitSeq(r.Header.Get("Sec-WebSocket-Protocol"), ",") {
		if token, found := strings.CutPrefix(strings.TrimSpace(subprotocol), tokenSubprotocolPrefix); found {
			return token
		}
	}
	return ""
}

// socket is a WebSocket that carries one account's sends, events and acknowledgements.
// While it is idle, it has one goroutine, which waits for the next request.
type socket struct {
	connection net.Conn
	websocket  *websocket.Conn
	output     pump
	lines      *submitter
	reserved   reservation
}

// openSocket returns after the handshake, which frees the request and the buffers of net/http.
func (h *Handler) openSocket(w http.ResponseWriter, r *http.Request) error {
	account, err := h.authenticateCaller(r)
	if err != nil {
		return err
	}
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return errUpgradeRequired
	}
	isSendOnly, err := parseFlag(r.URL.Query(), "send_only")
	if err != nil {
		return err
	}
	var filter typeFilter
	var after message.Cursor
	if account.adopter == nil {
		if filter, after, err = parseEventQuery(r, account); err != nil {
			return err
		}
	}
	s := &socket{}
	if s.reserved, err = h.reserveRequest(r, account, streamRequest); err != nil {
		return err
	}
	var adopted *adoptedSocket
	if account.adopter != nil {
		adopted, err = account.adopter.openSocket(s.reserved.attachTo(h.draining), r)
	}
	h.setTimeHeader(w)
	if err != nil || !s.acceptHandshake(w, r) {
		adopted.close()
		s.reserved.release()
		return err
	}
	account.handle, account.reservation = strings.Clone(account.handle), &s.reserved
	s.output.stream = h.openStream(s, socketLines)
	s.lines = h.newSubmitter(account, &s.output)
	s.output.attachFeed(account.shard, filter)
	if s.lines.adopted.socket = adopted; adopted != nil {
		go adopted.copyEvents(s.output.stream)
	} else if !isSendOnly {
		s.output.events.subscribe(account, after)
	}
	h.socketCount.Add(1)
	go func() {
		defer h.socketCount.Add(-1)
		defer s.close()
		if isSendOnly && adopted == nil {
			defer watchRevocation(account, s.output.stream).close()
		}
		s.output.stream.end(s.readRequests())
	}()
	return nil
}

// acceptHandshake has written an error response if it returns false.
func (s *socket) acceptHandshake(w http.ResponseWriter, r *http.Request) bool {
	options := &websocket.AcceptOptions{Subprotocols: []string{client.SocketSubprotocol}, InsecureSkipVerify: true} // checkOrigin has run
	accepted, err := websocket.Accept(socketHijacker{w, s}, r, options)
	if err != nil {
		return false
	}
	accepted.SetReadLimit(maxRequestSize)
	s.websocket = accepted
	return true
}

// socketHijacker gives a WebSocket smaller buffers than the 8 KiB of net/http.
type socketHijacker struct {
	http.ResponseWriter
	socket *socket
}

func (h socketHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	h.socket.connection = connection
	if err == nil && buffers.Reader.Buffered() == 0 {
		buffers = bufio.NewReadWriter(bufio.NewReaderSize(connection, socketReadBufferSize), bufio.NewWriterSize(connection, socketWriteBufferSize))
	}
	return connection, buffers, err
}

// socketMessage holds one WebSocket message while its lines are decoded.
type socketMessage struct {
	text  bytes.Buffer
	lines [][]byte
}

var socketMessagePool = sync.Pool{New: func() any { return new(socketMessage) }}

// readRequests uses deadlines and not a context, whose end would close the WebSocket before the last results.
func (s *socket) readRequests() error {
	for {
		_, reader, err := s.websocket.Reader(context.Background())
		if err == nil {
			err = s.submitMessage(reader)
		}
		if err != nil {
			return err
		}
	}
}

func (s *socket) submitMessage(reader io.Reader) error {
	received := socketMessagePool.Get().(*socketMessage)
	defer socketMessagePool.Put(received)
	received.text.Reset()
	received.lines = received.lines[:0]
	if _, err := received.text.ReadFrom(reader); err != nil {
		return err
	}
	for line := range bytes.Lines(received.text.Bytes()) {
		if len(received.lines) == maxBatchSize {
			if err := s.lines.submitLines(received.lines); err != nil {
				return err
			}
			received.lines = received.lines[:0]
		}
		line = bytes.TrimSpace(line)
		if len(line) > 0 {
			received.lines = append(received.lines, line)
		}
	}
	return s.lines.submitLines(received.lines)
}

// close writes the outstanding results and the last event, and then closes the connection.
func (s *socket) close() {
	defer context.AfterFunc(s.output.stream.handler.draining, func() { s.connection.Close() })()
	s.output.events.close()
	s.lines.close()
	s.output.stream.close()
	s.output.cancelCheckpoints()
	_ = s.websocket.Close(websocket.StatusNormalClosure, "") // the read deadline has passed, so this does not wait for the reply
	s.reserved.release()
}

func (s *socket) writeBatch(batch []byte) error {
	return s.websocket.Write(context.Background(), websocket.MessageText, batch)
}

func (s *socket) setWriteDeadline(deadline time.Time) { _ = s.connection.SetWriteDeadline(deadline) }

func (s *socket) interruptRead() { _ = s.connection.SetReadDeadline(time.Now()) }

package api

import (
	"net/http"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	maxStreamsPerAccount = 256
	// maxBatchSize is the most lines or events in one Backend.Do, which bounds the mutex hold time.
	maxBatchSize      = 256
	keepaliveInterval = 15 * time.Second
	// stallTimeout ends the stream of a client that has stopped reading.
	stallTimeout = time.Minute + keepaliveInterval
	// maxIdleBufferSize is the largest buffer that a stream keeps past a keepalive.
	maxIdleBufferSize = 64 << 10
)

var errShuttingDown = message.Refuse(message.CodeNotReady, "the relay is shutting down")

// signal wakes one goroutine. Notifications that precede its next wait are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// streamCounts counts the open streams and long polls of each account.
type streamCounts struct {
	mutex     sync.Mutex
	byAccount map[identity.AccountID]int
}

func (c *streamCounts) addStreams(account identity.AccountID, change int) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byAccount == nil {
		c.byAccount = map[identity.AccountID]int{}
	}
	c.byAccount[account] += change
	if count = c.byAccount[account]; count == 0 {
		delete(c.byAccount, account)
	}
	return count
}

// limitStreams keeps one account's streams from occupying every connection.
func (h *Handler) limitStreams(handle accountHandlerFunc) accountHandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, account caller) error {
		defer h.streams.addStreams(account.session.Account, -1)
		if h.streams.addStreams(account.session.Account, 1) > maxStreamsPerAccount {
			return message.Refuse(message.CodeOverloaded, "account %q has the limit of %d open streams", account.handle, maxStreamsPerAccount)
		}
		return handle(w, r, account)
	}
}

// enableFullDuplex lets handle respond, with an error too, before the request body has ended.
func enableFullDuplex(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := http.NewResponseController(w).EnableFullDuplex(); err != nil {
			return err
		}
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close")
		}
		return handle(w, r)
	}
}

// responseStream is a response without a time limit. Errors from setting a deadline are ignored,
// because they mean that the connection is closed, which the next read or write reports.
type responseStream struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
	keepalive  *time.Ticker
	reader     sync.WaitGroup
}

// startResponseStream sets the response header, which leaves with the first write.
func startResponseStream(w http.ResponseWriter, r *http.Request, contentType string) *responseStream {
	if r.Header.Get("Expect") != "" {
		w.WriteHeader(http.StatusContinue) // a client that gets the final status first sends no body
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Accel-Buffering", "no")
	if r.ProtoMajor == 1 {
		// net/http takes three system calls to write a chunk of more than 4 KiB, and one without chunking.
		w.Header().Set("Transfer-Encoding", "identity")
	}
	stream := &responseStream{writer: w, controller: http.NewResponseController(w), keepalive: time.NewTicker(keepaliveInterval)}
	_ = stream.controller.SetReadDeadline(time.Time{})
	stream.extendWriteDeadline()
	return stream
}

// extendWriteDeadline is called for each keepalive and not for each write, which saves a timer
// update per batch. A blocked write prevents the next keepalive, so it reaches the deadline.
func (s *responseStream) extendWriteDeadline() {
	_ = s.controller.SetWriteDeadline(time.Now().Add(stallTimeout))
}

func (s *responseStream) writeBatch(batch []byte) error {
	if _, err := s.writer.Write(batch); err != nil {
		return err
	}
	return s.controller.Flush()
}

func (s *responseStream) interruptReader() { _ = s.controller.SetReadDeadline(time.Now()) }

// close waits for the goroutine that reads the request, which must not outlive the handler.
func (s *responseStream) close() {
	s.keepalive.Stop()
	s.interruptReader()
	s.reader.Wait()
}

// releaseLargeBuffer returns buffer emptied, or nil if a burst has grown it.
func releaseLargeBuffer(buffer []byte) []byte {
	if cap(buffer) > maxIdleBufferSize {
		return nil
	}
	return buffer[:0]
}

package api

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"time"
)

// maxBufferedBodySize is the largest request body of a stream that is read before the response starts.
const maxBufferedBodySize = 1 << 20

// openingLineCount exceeds the number of keepalives that fit in requestTimeout.
const openingLineCount = 4

// isFullDuplex reports whether the response to a stream's request may start before its body has ended.
// Otherwise the body is read first, because a proxy may drop what follows the start of the response.
func isFullDuplex(r *http.Request) bool {
	return r.ContentLength < 0 || r.ContentLength > maxBufferedBodySize
}

var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

func hasProxyHeader(r *http.Request) bool {
	return slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" })
}

// isAwaitingResponse reports whether the body has openingLineCount blank lines and nothing else so far. That is how a client
// promises to write nothing else until the response header has arrived, which shows that every proxy passes both directions.
// It consumes nothing: a later read gets the same bytes, and the same error.
func isAwaitingResponse(r *http.Request) (bool, error) {
	reader := bufio.NewReader(r.Body)
	r.Body = struct {
		io.Reader
		io.Closer
	}{reader, r.Body}
	for {
		if _, err := reader.Peek(reader.Buffered() + 1); err != nil {
			return false, err
		}
		received, _ := reader.Peek(reader.Buffered())
		if len(bytes.Trim(received, "\r\n")) > 0 {
			return false, nil
		} else if bytes.Count(received, []byte("\n")) >= openingLineCount {
			return true, nil
		}
	}
}

// enableFullDuplex lets handle respond, with an error too, before the request body has ended.
func enableFullDuplex(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !isFullDuplex(r) {
			return handle(w, r)
		}
		if err := http.NewResponseController(w).EnableFullDuplex(); err != nil {
			return err
		}
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close")
		}
		return handle(w, r)
	}
}

// responseCarrier is an HTTP response below a stream.
type responseCarrier struct {
	handler      *Handler
	writer       http.ResponseWriter
	controller   *http.ResponseController
	isFullDuplex bool
	hasStarted   bool
}

// openResponseStream writes the response header of a stream of events, and returns the stream and the request body.
//
// Commands get no confirmation, and a cursor is checked against its account, so a proxy that discards some cannot cause a
// wrong result. It would leave subscriptions out, so the request of a known proxy is read whole unless its client waits.
func (h *Handler) openResponseStream(w http.ResponseWriter, r *http.Request, format *framing) (*stream, io.Reader, error) {
	staysOpen := isFullDuplex(r)
	if staysOpen && hasProxyHeader(r) {
		staysOpen, _ = isAwaitingResponse(r)
	}
	below, body, err := h.prepareResponse(w, r, format, staysOpen)
	if err != nil {
		return nil, nil, err
	}
	return h.startResponse(below, format), body, nil
}

// prepareResponse returns the carrier of a stream and the request body, which it reads whole unless staysOpen.
func (h *Handler) prepareResponse(w http.ResponseWriter, r *http.Request, format *framing, staysOpen bool) (carrier, io.Reader, error) {
	below := &responseCarrier{handler: h, writer: w, controller: http.NewResponseController(w), isFullDuplex: staysOpen}
	body := io.Reader(r.Body)
	if !staysOpen {
		buffered, err := readBody(w, r, maxBufferedBodySize)
		if err != nil {
			return nil, nil, err
		}
		body = bytes.NewReader(buffered)
	} else if r.Header.Get("Expect") != "" && format.hasEvents { // the first read of a send stream has done this
		w.WriteHeader(http.StatusContinue) // a client that gets the final status first sends no body
	}
	w.Header().Set("Content-Type", format.contentType)
	w.Header().Set("X-Accel-Buffering", "no")
	if r.ProtoMajor == 1 && (staysOpen || format.hasEvents) {
		// net/http takes three system calls to write a chunk of more than 4 KiB, and one without chunking.
		w.Header().Set("Transfer-Encoding", "identity")
	}
	_ = below.controller.SetReadDeadline(time.Time{})
	return below, body, nil
}

func (h *Handler) startResponse(below carrier, format *framing) *stream {
	opened := h.openStream(below, format)
	opened.writeBatch([]byte(format.opening))
	return opened
}

func (c *responseCarrier) writeBatch(batch []byte) error {
	if !c.hasStarted {
		c.hasStarted = true
		c.handler.setTimeHeader(c.writer)
	}
	if _, err := c.writer.Write(batch); err != nil {
		return err
	}
	return c.controller.Flush()
}

func (c *responseCarrier) setWriteDeadline(deadline time.Time) {
	_ = c.controller.SetWriteDeadline(deadline)
}

func (c *responseCarrier) interruptRead() {
	if c.isFullDuplex {
		_ = c.controller.SetReadDeadline(time.Now())
	}
}

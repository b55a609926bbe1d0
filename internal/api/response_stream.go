package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"time"
)

// maxBufferedBodySize is the largest request body of a stream that is read before the response starts.
const maxBufferedBodySize = 1 << 20

// isFullDuplex reports whether the response to a stream's request may start before its body has ended.
// Otherwise the body is read first, because a proxy may drop what follows the start of the response.
func isFullDuplex(r *http.Request) bool {
	return r.ContentLength < 0 || r.ContentLength > maxBufferedBodySize
}

var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

func hasProxyHeader(r *http.Request) bool {
	return slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" })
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

// openResponseStream writes the response header of a stream whose request is read whole first, and returns the stream and that body.
func (h *Handler) openResponseStream(w http.ResponseWriter, r *http.Request, format *framing) (*stream, io.Reader, error) {
	body, err := readBody(w, r, maxBufferedBodySize)
	if err != nil {
		return nil, nil, err
	}
	return h.startResponse(h.prepareResponse(w, r, format, false), format), bytes.NewReader(body), nil
}

// openCommandStream writes the response header of a stream of events, and returns the stream and the request body. Commands
// get no confirmation, so a client would not notice a lost one: a request without an opening must end before the response starts.
func (h *Handler) openCommandStream(w http.ResponseWriter, r *http.Request, opener caller) (*stream, io.Reader, error) {
	if !isFullDuplex(r) {
		return h.openResponseStream(w, r, eventLines)
	}
	opened, err := readOpening(w, r, isForwardedCommand)
	source, isOpen := io.Reader(r.Body), opened != nil
	if err == nil && !isOpen {
		var body []byte
		body, err = readFiniteBody(w, r, opener.reservation)
		source = bytes.NewReader(body)
	}
	if err != nil {
		return nil, nil, err
	}
	return h.startResponse(h.prepareResponse(w, r, eventLines, isOpen), eventLines), source, nil
}

// prepareResponse returns the carrier of a stream. staysOpen means that the request body has not been read whole.
func (h *Handler) prepareResponse(w http.ResponseWriter, r *http.Request, format *framing, staysOpen bool) carrier {
	below := &responseCarrier{handler: h, writer: w, controller: http.NewResponseController(w), isFullDuplex: staysOpen}
	w.Header().Set("Content-Type", format.contentType)
	w.Header().Set("X-Accel-Buffering", "no")
	if r.ProtoMajor == 1 && (staysOpen || format.hasEvents) {
		// net/http takes three system calls to write a chunk of more than 4 KiB, and one without chunking.
		w.Header().Set("Transfer-Encoding", "identity")
	}
	_ = below.controller.SetReadDeadline(time.Time{})
	return below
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

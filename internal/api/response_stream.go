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

// isAwaitingResponse reports whether the body has openingLineCount blank lines and nothing else so far. That is how a client behind
// a proxy says that it waits for the response header. A half-duplex proxy discards parts of what is written meanwhile.
func isAwaitingResponse(r *http.Request) bool {
	reader := bufio.NewReader(r.Body)
	r.Body = struct {
		io.Reader
		io.Closer
	}{reader, r.Body}
	for r.ContentLength < 0 {
		if _, err := reader.Peek(reader.Buffered() + 1); err != nil {
			return false // a later read gets the error again
		}
		received, _ := reader.Peek(reader.Buffered())
		if len(bytes.Trim(received, "\r\n")) > 0 {
			return false
		} else if bytes.Count(received, []byte("\n")) >= openingLineCount {
			return true
		}
	}
	return false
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
	writer       http.ResponseWriter
	controller   *http.ResponseController
	isFullDuplex bool
}

// openResponseStream writes the response header, and returns the stream and the request body.
func (h *Handler) openResponseStream(w http.ResponseWriter, r *http.Request, format *framing) (*stream, io.Reader, error) {
	below := &responseCarrier{w, http.NewResponseController(w), isFullDuplex(r) && (!hasProxyHeader(r) || isAwaitingResponse(r))}
	body := io.Reader(r.Body)
	if !below.isFullDuplex {
		buffered, err := readBody(w, r, maxBufferedBodySize)
		if err != nil {
			return nil, nil, err
		}
		body = bytes.NewReader(buffered)
	} else if r.Header.Get("Expect") != "" {
		w.WriteHeader(http.StatusContinue) // a client that gets the final status first sends no body
	}
	w.Header().Set("Content-Type", format.contentType)
	h.setTimeHeader(w)
	w.Header().Set("X-Accel-Buffering", "no")
	if r.ProtoMajor == 1 && (below.isFullDuplex || format.hasEvents) {
		// net/http takes three system calls to write a chunk of more than 4 KiB, and one without chunking.
		w.Header().Set("Transfer-Encoding", "identity")
	}
	_ = below.controller.SetReadDeadline(time.Time{})
	opened := h.openStream(below, format)
	opened.writeBatch([]byte(format.opening))
	return opened, body, nil
}

func (c *responseCarrier) writeBatch(batch []byte) error {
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

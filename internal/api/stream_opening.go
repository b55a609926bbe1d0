package api

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// Once a response starts, a half-duplex proxy discards parts of the request, and the rest looks like a valid stream. So a
// line is accepted only if it was read before the response started, or follows proof that its client has seen the response.

// openingTimeout bounds the silence of a request that may be waiting for the response header without ndjson.Opening.
const openingTimeout = 3 * time.Second

const openStreamAdvice = `to keep a stream open, write four blank lines, wait for the response header, and then write {"nonce":"VALUE"} with the value of ` + ndjson.NonceHeader

var (
	errNoOpening = message.RefuseTemporarily(message.CodeNotReady, "timeout: the request has been silent for %v; %s", openingTimeout, openStreamAdvice)
	errNoNonce   = message.Refuse(message.CodeInvalid, "the first line does not repeat the nonce, so a proxy may have discarded parts of the request; the stream ends here; upgrade the Go client, or %s", openStreamAdvice)
	errNoSpace   = message.Refuse(message.CodeOverloaded, "the open requests of the account have reached the limit of %d bytes; %s", maxRequestBytesPerAccount, openStreamAdvice)
)

// readOpening returns the rest of the body of r if that has ndjson.Opening and no other line so far, and sets the response's nonce.
// Otherwise it returns nil, and r.Body gives the same bytes and error as without the call.
func readOpening(w http.ResponseWriter, r *http.Request, isForwardedLine forwardedLineTest) (*openBody, error) {
	controller, reader := http.NewResponseController(w), bufio.NewReader(r.Body)
	_ = controller.SetReadDeadline(time.Now().Add(openingTimeout))
	replaceBody(r, reader)
	for readCount := 1; ; readCount++ {
		if _, err := reader.Peek(reader.Buffered() + 1); errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, errNoOpening
		} else if received, _ := reader.Peek(reader.Buffered()); err != nil || len(bytes.Trim(received, "\r\n")) > 0 {
			return nil, nil //nolint:nilerr,nilnil // the next read of r.Body reports it
		} else if bytes.Count(received, []byte("\n")) >= len(ndjson.Opening) {
			_ = controller.SetReadDeadline(time.Time{})
			body := newOpenBody(reader)
			if readCount == 1 && hasForwarderHeaders(r) && body.staysBlank(pauseTimeout) {
				account, token := readAccountName(r), strings.Clone(readBearerToken(r))
				body.isForwardedLine = func(line []byte) bool { return isForwardedLine(line, account, token) }
			}
			w.Header().Set(ndjson.NonceHeader, body.nonce)
			replaceBody(r, body)
			return body, nil
		}
	}
}

func replaceBody(r *http.Request, source io.Reader) {
	r.Body = struct {
		io.Reader
		io.Closer
	}{source, r.Body}
}

// openBody is the request body after ndjson.Opening, without the line that repeats nonce. It gives errNoNonce if that line is
// missing, and can then be read only to discard it.
type openBody struct {
	source *bufio.Reader
	nonce  string
	// isForwardedLine is nil unless the request may be that of an adopted relay of dc4c931b.
	isForwardedLine func(line []byte) bool
	hasText         chan struct{} // is closed once source has more than blank lines, or err is set
	isChecked       bool
	isForwarded     bool
	err             error
}

func newOpenBody(source *bufio.Reader) *openBody {
	b := &openBody{source: source, nonce: strings.ToLower(rand.Text()), hasText: make(chan struct{})}
	go func() {
		defer close(b.hasText)
		for next := byte('\n'); b.err == nil && (next == '\n' || next == '\r'); {
			next, b.err = source.ReadByte()
		}
		if b.err == nil {
			b.err = source.UnreadByte()
		}
	}()
	return b
}

func (b *openBody) staysBlank(duration time.Duration) bool {
	select {
	case <-b.hasText:
		return false
	case <-time.After(duration):
		return true
	}
}

func (b *openBody) Read(buffer []byte) (int, error) {
	b.checkFirstLine()
	if err := b.err; err != nil {
		b.err = nil
		return 0, err
	}
	size, err := b.source.Read(buffer)
	if b.isForwarded && errors.Is(err, io.EOF) { // an adopted relay closes the connection instead
		b.isForwarded, err = false, errNoNonce
	}
	return size, err
}

// checkFirstLine waits for the first line that is not blank, and sets err or isForwarded unless it repeats the nonce.
func (b *openBody) checkFirstLine() {
	if b.isChecked {
		return
	}
	<-b.hasText
	if b.isChecked = true; b.err != nil {
		return
	}
	if b.isForwardedLine != nil {
		b.source = bufio.NewReaderSize(b.source, ndjson.MaxLineSize)
	}
	for err := error(nil); ; _, err = b.source.Peek(b.source.Buffered() + 1) {
		received, _ := b.source.Peek(b.source.Buffered())
		switch line, _, isComplete := bytes.Cut(received, []byte("\n")); {
		case !isComplete && err == nil:
			continue
		case ndjson.IsNonceLine(line, b.nonce):
			_, b.err = b.source.Discard(len(line))
		case b.isForwardedLine != nil && b.isForwardedLine(line):
			b.isForwarded = true
		default:
			b.err = errNoNonce
		}
		return
	}
}

// readFiniteBody reads a body that isFullDuplex, but has no opening, and charges it to account.
func readFiniteBody(w http.ResponseWriter, r *http.Request, account *reservation) ([]byte, error) {
	var body []byte
	controller, buffer := http.NewResponseController(w), make([]byte, minProgressSize)
	defer extendDeadlines(w, headerTimeout) // for a refusal
	for progressSize, deadline := 0, time.Now().Add(requestTimeout); ; {
		timeout := time.Until(deadline)
		if r.ContentLength < 0 {
			timeout = min(timeout, openingTimeout)
		}
		_ = controller.SetReadDeadline(time.Now().Add(timeout))
		size, err := r.Body.Read(buffer)
		if !account.tryAddCharge(size) {
			return nil, errNoSpace
		}
		switch body = append(body, buffer[:size]...); {
		case errors.Is(err, io.EOF):
			return body, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, errNoOpening
		case err != nil:
			return nil, errIncompleteBody
		case len(body) >= progressSize+minProgressSize:
			progressSize, deadline = len(body), time.Now().Add(requestTimeout)
		}
	}
}

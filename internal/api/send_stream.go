package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

var errLineTooLong = message.Refuse(message.CodeTooLarge, "the line exceeds the limit of %d bytes; the stream ends here", ndjson.MaxLineSize)

// serveSendStream accepts a line only if no proxy can have discarded an earlier part of the request: if it was
// read before the response started, or follows the response's nonce.
func (h *Handler) serveSendStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	var body io.Reader
	var opened *openBody
	needsHold := false
	if isFullDuplex(r) {
		findConnection(r).enableReadAhead()
		var err error
		if opened, err = readOpening(w, r, isForwardedSend); err != nil {
			return err
		}
		body, needsHold = r.Body, opened == nil
	} else {
		buffered, err := readBody(w, r, maxBufferedBodySize)
		if err != nil {
			return err
		}
		body = bytes.NewReader(buffered)
	}
	below := h.prepareResponse(w, r, resultLines, isFullDuplex(r))
	held := &heldResponse{carrier: below, reservation: opener.reservation}
	if needsHold {
		below = held
	}
	response := h.startResponse(below, resultLines)
	defer response.close()
	defer watchRevocation(opener, response).close()
	lines := h.newSubmitter(opener, &pump{stream: response})
	defer lines.close()
	if opened != nil {
		if opened.checkFirstLine(); opened.isForwarded {
			lines.results.prefix = forwardedResultPrefix
		}
	}
	if needsHold {
		held.submitLines(lines, body, r.ContentLength >= 0)
	} else {
		_ = submitBody(lines, body, func() bool { return true }) // the results, or their absence, report the end
	}
	return nil
}

// submitBody submits the lines of body while isIntact, which it calls after each read. It returns the reason for the end.
func submitBody(lines *submitter, body io.Reader, isIntact func() bool) (err error) {
	reader := ndjson.NewReader(body)
	for texts := [][]byte(nil); err == nil; {
		texts, err = reader.ReadBatch(texts[:0], maxBatchSize)
		isTooLong := errors.Is(err, ndjson.ErrLineTooLong)
		switch {
		case (err == nil || isTooLong) && !isIntact():
			err = errLineAfterResponse
			lines.refuseLine(err)
		case err == nil:
			err = lines.submitLines(texts)
		case isTooLong:
			lines.refuseLine(errLineTooLong)
		case errors.Is(err, errNoNonce):
			lines.refuseLine(err)
		}
	}
	if errors.Is(err, errLineAfterResponse) || errors.Is(err, errNoNonce) {
		// Closing a connection with unread data resets it, which can discard the results on their way.
		defer time.AfterFunc(pauseTimeout, func() { lines.stream.interruptRead(false) }).Stop()
		_, _ = io.Copy(io.Discard, body)
	}
	return err
}

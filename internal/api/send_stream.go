package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// openingTimeout bounds the wait for a send stream's first line or its opening blank lines. A client
// that waits for the response header without them would otherwise wait for requestTimeout.
const openingTimeout = 3 * time.Second

var (
	errLineTooLong = message.Refuse(message.CodeTooLarge, "the line exceeds the limit of %d bytes; the stream ends here", ndjson.MaxLineSize)
	errNoOpening   = message.RefuseTemporarily(message.CodeNotReady, "timeout: the request has no line after %v; %s", openingTimeout, openStreamAdvice)
)

// serveSendStream accepts a line only if no proxy can have discarded an earlier part of the request: if it was
// read before the response started, or its client wrote it after the response header had arrived.
func (h *Handler) serveSendStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	needsHold := false
	if isFullDuplex(r) {
		findConnection(r).enableReadAhead()
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(openingTimeout))
		isAwaiting, err := isAwaitingResponse(r)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return errNoOpening
		}
		needsHold = !isAwaiting
	}
	below, body, err := h.prepareResponse(w, r, resultLines, isFullDuplex(r))
	if err != nil {
		return err
	}
	held := &heldResponse{carrier: below, reservation: opener.reservation}
	if needsHold {
		below = held
	}
	response := h.startResponse(below, resultLines)
	defer response.close()
	defer watchRevocation(opener, response).close()
	lines := h.newSubmitter(opener, &pump{stream: response})
	defer lines.close()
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
		}
	}
	return err
}

package api

import (
	"errors"
	"net/http"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

var errLineTooLong = message.Refuse(message.CodeTooLarge, "the line exceeds the limit of %d bytes; the stream ends here", ndjson.MaxLineSize)

func (h *Handler) serveSendStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	if isFullDuplex(r) {
		findConnection(r).enableReadAhead()
	}
	response, body, err := h.openResponseStream(w, r, resultLines)
	if err != nil {
		return err
	}
	defer response.close()
	defer watchRevocation(opener, response).close()
	lines := h.newSubmitter(opener, &pump{stream: response})
	defer lines.close()
	reader := ndjson.NewReader(body)
	for texts := [][]byte(nil); err == nil; {
		texts, err = reader.ReadBatch(texts[:0], maxBatchSize)
		if err == nil {
			err = lines.submitLines(texts)
		} else if errors.Is(err, ndjson.ErrLineTooLong) {
			lines.refuseLine(errLineTooLong)
		}
	}
	return nil
}

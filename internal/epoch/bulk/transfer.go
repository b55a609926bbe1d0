package bulk

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"
)

// progressReader extends a deadline each time stepSize bytes have arrived, so that a transfer of
// any length can complete while one that trickles cannot.
type progressReader struct {
	input          io.Reader
	stepSize       int
	extendDeadline func()
	remaining      int // bytes until the next extension
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if r.remaining <= 0 {
		r.extendDeadline()
		r.remaining = r.stepSize
	}
	count, err := r.input.Read(buffer)
	r.remaining -= count
	return count, err
}

// uploadWriter sends a response body within a rate limit that all uploads share.
type uploadWriter struct {
	server     *server
	ctx        context.Context
	response   http.ResponseWriter
	upload     *upload
	hasStarted bool
}

// Write flushes, because the client may need no more than it has got when the backend pauses.
func (w *uploadWriter) Write(data []byte) (total int, err error) {
	w.hasStarted = true
	controller := http.NewResponseController(w.response)
	for chunk := range slices.Chunk(data, chunkSize) {
		if err := errors.Join(w.server.uploadLimiter.WaitN(w.ctx, len(chunk)), controller.SetWriteDeadline(time.Now().Add(chunkTimeout)), w.ctx.Err()); err != nil {
			return total, err
		}
		w.server.uploads.recordProgress(w.upload, len(chunk))
		written, err := w.response.Write(chunk)
		total += written
		if err != nil {
			return total, err
		}
	}
	return total, controller.Flush()
}

// interrupt ends a blocked Write.
func (w *uploadWriter) interrupt() {
	_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now())
}

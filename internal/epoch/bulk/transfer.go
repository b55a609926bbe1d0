package bulk

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// progressReader extends a deadline each time chunkSize bytes have arrived, so that a transfer of
// any length can complete while one that trickles cannot.
type progressReader struct {
	input          io.Reader
	extendDeadline func()
	remaining      int // bytes until the next extension
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if r.remaining <= 0 {
		r.extendDeadline()
		r.remaining = chunkSize
	}
	count, err := r.input.Read(buffer)
	r.remaining -= count
	return count, err
}

// copyThrottled sends input as the response body, within a rate limit that all uploads share.
func (s *server) copyThrottled(ctx context.Context, response http.ResponseWriter, input io.Reader, current *upload) error {
	controller, chunk := http.NewResponseController(response), make([]byte, chunkSize)
	defer context.AfterFunc(ctx, func() { _ = controller.SetWriteDeadline(time.Now()) })() // interrupts a blocked write
	for {
		count, err := input.Read(chunk)
		if errors.Is(err, io.EOF) && count == 0 {
			return nil
		}
		if err := errors.Join(err, s.uploadLimiter.WaitN(ctx, count), controller.SetWriteDeadline(time.Now().Add(chunkTimeout)), ctx.Err()); err != nil {
			return err
		}
		s.uploads.recordProgress(current, count)
		if _, err := response.Write(chunk[:count]); err != nil {
			return err
		}
	}
}

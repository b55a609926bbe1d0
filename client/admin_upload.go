package client

import (
	"context"
	"io"
	"math"
	"time"
)

const (
	healthProbeInterval = 5 * time.Second
	// unlimitedWait, as a request's wait, disables the timeout before its response.
	unlimitedWait = time.Duration(math.MaxInt64 / 2)
)

// callWithUpload is callJSON with a request body of any size. It times out only if the relay neither reads
// body nor answers CheckHealth, because socket buffers and proxies hide how much the relay has yet to read.
func callWithUpload[Output any](ctx context.Context, c *Client, r request, body io.Reader) (Output, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := max(requestTimeout, c.minTimeout)
	watchdog := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	resetWatchdog := func() { watchdog.Reset(timeout) }
	go c.probeHealth(ctx, resetWatchdog)
	r.body, r.contentType, r.wait = uploadBody{progressReader{body, resetWatchdog}}, "application/octet-stream", unlimitedWait
	return callJSON[Output](ctx, c, r, nil)
}

// probeHealth calls handleAnswer each time the relay answers, until ctx ends.
func (c *Client) probeHealth(ctx context.Context, handleAnswer func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(healthProbeInterval):
			if c.CheckHealth(ctx) == nil {
				handleAnswer()
			}
		}
	}
}

type uploadBody struct{ progressReader }

// Close closes source if it is an io.Closer, as net/http does with a request body.
func (r uploadBody) Close() error {
	if closer, isCloser := r.source.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}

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
	ctx, resetWatchdog, stop := c.watchHealth(ctx)
	defer stop()
	r.body, r.contentType, r.wait = uploadBody{progressReader{body, resetWatchdog}}, "application/octet-stream", unlimitedWait
	return callJSON[Output](ctx, c, r, nil)
}

// callWhileHealthy is callJSON for a request that a starting relay answers only once it has verified its log.
// It times out only if the relay does not answer CheckHealth.
func callWhileHealthy[Output any](ctx context.Context, c *Client, r request, input any) (Output, error) {
	ctx, _, stop := c.watchHealth(ctx)
	defer stop()
	r.wait = unlimitedWait
	return callJSON[Output](ctx, c, r, input)
}

// watchHealth returns a context that ends after a timeout with no answer to CheckHealth and no call of resetWatchdog.
func (c *Client) watchHealth(ctx context.Context) (watched context.Context, resetWatchdog, stop func()) {
	watched, cancel := context.WithCancelCause(ctx)
	timeout := max(requestTimeout, c.minTimeout)
	watchdog := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	resetWatchdog = func() { watchdog.Reset(timeout) }
	go c.probeHealth(watched, resetWatchdog)
	return watched, resetWatchdog, func() {
		cancel(nil)
		watchdog.Stop()
	}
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

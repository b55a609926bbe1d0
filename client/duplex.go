package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	fastjson "github.com/segmentio/encoding/json"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	maxUnsentBytes = 1 << 20
	// maxBatchBodySize bounds the lines of a finite request before its last one. The whole body is
	// then below 1 MiB, which is the default limit of nginx, and what a relay reads before it responds.
	maxBatchBodySize = 1<<20 - ndjson.MaxLineSize
	// silenceTimeout is more than the relay's keepalive interval on a WebSocket, and twice that of a response.
	silenceTimeout       = 40 * time.Second
	openingProbeInterval = 100 * time.Millisecond
)

var (
	// ErrClosed reports the use of a stream, Sender or Follower after its Close.
	ErrClosed = errors.New("the stream is closed")

	errSilent = errors.New("timeout: the relay sends no response or keepalive")
)

// lineQueue is the request body of a stream. Lines that are queued while net/http writes earlier
// ones leave together, so batches grow with the load and need no flush timer.
type lineQueue struct {
	mutex    sync.Mutex
	readable sync.Cond
	writable sync.Cond
	unsent   bytes.Buffer
	err      error // returned by Read once unsent is empty
	// startWriter is set for a WebSocket, whose writing goroutine runs only while there are lines.
	startWriter func()
	hasWriter   bool
}

func newLineQueue() *lineQueue {
	q := &lineQueue{}
	q.readable.L, q.writable.L = &q.mutex, &q.mutex
	return q
}

func (q *lineQueue) Read(buffer []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.unsent.Len() == 0 {
		if q.err != nil {
			return 0, q.err
		}
		q.readable.Wait()
	}
	q.writable.Broadcast()
	return q.unsent.Read(buffer)
}

func (q *lineQueue) closeWithError(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.err = cmp.Or(q.err, err)
	q.readable.Broadcast()
	q.writable.Broadcast()
}

// writeLines waits until fewer than limit bytes are unsent, then queues one line for each value.
func writeLines[T any](q *lineQueue, values []T, limit int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.err == nil && q.unsent.Len() >= limit {
		q.writable.Wait()
	}
	if q.err != nil {
		return fmt.Errorf("the stream has ended: %w", q.err)
	}
	for index := range values {
		q.unsent.Write(appendLine(q.unsent.AvailableBuffer(), &values[index]))
	}
	q.readable.Signal()
	if q.startWriter != nil && !q.hasWriter {
		q.hasWriter = true
		q.startWriter()
	}
	return nil
}

// probeUntil writes blank lines until opened is closed. net/http reports a connection that breaks
// before the response header only once a write of the request body has failed.
func (q *lineQueue) probeUntil(opened <-chan struct{}) {
	for {
		select {
		case <-opened:
			return
		case <-time.After(openingProbeInterval):
			q.writeText("\n")
		}
	}
}

func (q *lineQueue) writeText(text string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unsent.WriteString(text)
	q.readable.Signal()
}

// watchedReader runs a watchdog, which ends ctx, while a read is blocked.
type watchedReader struct {
	ctx      context.Context
	source   io.Reader
	watchdog *time.Timer
	timeout  time.Duration
}

func (r *watchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.Reset(r.timeout)
	defer r.watchdog.Stop()
	size, err := r.source.Read(buffer)
	if err != nil { // the end of ctx closes the connection, and source may report that instead of the cause
		err = cmp.Or(context.Cause(r.ctx), err)
	}
	return size, err
}

// duplex is an HTTP request or a WebSocket that carries JSON lines in both directions.
type duplex struct {
	requests  *lineQueue
	responses *ndjson.Reader
	abort     context.CancelCauseFunc
	body      timedReader
}

// timedReader records how long a read of source has been blocked.
type timedReader struct {
	source       io.Reader
	blockedSince atomic.Pointer[time.Time] // nil between reads
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.blockedSince.Store(new(time.Now()))
	defer r.blockedSince.Store(nil)
	return r.source.Read(buffer)
}

// abortIfSilent ends the stream if a read has been blocked for timeout.
func (d *duplex) abortIfSilent(timeout time.Duration) {
	if since := d.body.blockedSince.Load(); since != nil && time.Since(*since) >= timeout {
		d.abort(errSilent)
	}
}

// openLines calls connect, which sends the lines of requests and returns those of the response. It can extend
// its timeout with watchdog.
func (c *Client) openLines(ctx context.Context, r request, newReader func(io.Reader) *ndjson.Reader, connect func(ctx context.Context, requests *lineQueue, watchdog *time.Timer) (io.ReadCloser, error)) (*duplex, error) {
	d := &duplex{requests: newLineQueue()}
	ctx, d.abort = context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { d.requests.closeWithError(context.Cause(ctx)) })
	watchdog := time.AfterFunc(c.extendTimeout(r, connectTimeout), func() { d.abort(errSilent) })
	defer watchdog.Stop()
	body, err := connect(ctx, d.requests, watchdog)
	if err != nil {
		d.abort(err)
		return nil, err
	}
	context.AfterFunc(ctx, func() { body.Close() })
	d.body.source = body
	d.responses = newReader(&watchedReader{ctx, &d.body, watchdog, c.extendTimeout(r, silenceTimeout)})
	return d, nil
}

// openDuplex starts a request whose body stays open while the response arrives.
func (c *Client) openDuplex(ctx context.Context, r request) (*duplex, error) {
	d, err := c.openLines(ctx, r, ndjson.NewReader, func(ctx context.Context, requests *lineQueue, _ *time.Timer) (io.ReadCloser, error) {
		opened := make(chan struct{})
		defer close(opened)
		requests.writeText(ndjson.Opening)
		go requests.probeUntil(opened)
		r.body, r.contentType = requests, ndjson.ContentType
		r.handleHeader = func(header http.Header) { requests.writeText(ndjson.FormatNonceLine(header)) }
		return c.sendRequest(ctx, r)
	})
	if errors.Is(err, errSilent) {
		err = fmt.Errorf("%w; a proxy that buffers request bodies also causes this, and a Sender or Follower works behind one", err)
	}
	return d, err
}

// openBatch sends body, a finite list of lines, which every proxy forwards. The response is a stream.
func (c *Client) openBatch(ctx context.Context, r request, body []byte) (*duplex, error) {
	r.body, r.contentType = bytes.NewReader(body), ndjson.ContentType
	return c.openLines(ctx, r, ndjson.NewReader, func(ctx context.Context, _ *lineQueue, watchdog *time.Timer) (io.ReadCloser, error) {
		if len(body) > writeBufferSize { // the longer timeout covers the part in the socket's buffer
			r.body, r.contentLength = progressReader{r.body, func() { watchdog.Reset(c.extendTimeout(r, silenceTimeout)) }}, int64(len(body))
		}
		return c.sendRequest(ctx, r)
	})
}

// appendLine appends the JSON of one of this package's request types, which always encode.
func appendLine(output []byte, request any) []byte {
	output, _ = fastjson.Append(output, request, 0)
	if line, isSend := request.(sendLine); isSend {
		output = line.getMessage().appendRecipients(output)
	}
	return append(output, '\n')
}

// receiveLine decodes the next response line into value, whose strings share one allocation.
// Any error ends the stream.
func (d *duplex) receiveLine(value any) error {
	line, err := d.responses.ReadLine()
	if err == nil && !ndjson.IsShallow(line) {
		err = fmt.Errorf("a response line is nested more than %d levels deep", ndjson.MaxDepth)
	}
	if err == nil {
		if rest, parseErr := fastjson.Parse(bytes.Clone(line), value, fastjson.DontCopyString); parseErr != nil || len(rest) > 0 {
			// The decoder's error would quote the line, which can hold a private message.
			err = fmt.Errorf("a response line of %d bytes is truncated or malformed: %w", len(line), io.ErrUnexpectedEOF)
		}
	}
	if err != nil {
		d.abort(err)
	}
	return err
}

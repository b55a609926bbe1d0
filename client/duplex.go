package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	fastjson "github.com/segmentio/encoding/json"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	maxUnsentBytes = 1 << 20
	// silenceTimeout is more than two of the relay's keepalive intervals.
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
	defer q.readable.Signal()
	for index := range values {
		line, err := fastjson.Append(q.unsent.AvailableBuffer(), &values[index], 0)
		if err != nil {
			return err
		}
		q.unsent.Write(append(line, '\n'))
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
			q.mutex.Lock()
			q.unsent.WriteByte('\n')
			q.readable.Signal()
			q.mutex.Unlock()
		}
	}
}

// duplex is an HTTP request whose body and response are both streams of JSON lines.
type duplex struct {
	requests  *lineQueue
	body      io.Reader
	responses *ndjson.Reader
	watchdog  *time.Timer   // runs while a read is blocked
	timeout   time.Duration // of watchdog
	abort     context.CancelCauseFunc
	getCause  func() error // returns the first argument of abort, or nil
}

func (c *Client) openDuplex(ctx context.Context, r request) (*duplex, error) {
	d := &duplex{requests: newLineQueue(), timeout: max(silenceTimeout, c.minTimeout)}
	ctx, d.abort = context.WithCancelCause(ctx)
	d.getCause = func() error { return context.Cause(ctx) }
	context.AfterFunc(ctx, func() { d.requests.closeWithError(context.Cause(ctx)) })
	d.watchdog = time.AfterFunc(max(connectTimeout, c.minTimeout), func() { d.abort(errSilent) })
	defer d.watchdog.Stop()
	opened := make(chan struct{})
	defer close(opened)
	go d.requests.probeUntil(opened)

	r.body, r.contentType = d.requests, ndjson.ContentType
	body, err := c.sendRequest(ctx, r)
	if err != nil {
		d.abort(err)
		return nil, err
	}
	context.AfterFunc(ctx, func() { body.Close() })
	d.body, d.responses = body, ndjson.NewReader(d)
	return d, nil
}

// Read reads the response body under the watchdog.
func (d *duplex) Read(buffer []byte) (int, error) {
	d.watchdog.Reset(d.timeout)
	defer d.watchdog.Stop()
	size, err := d.body.Read(buffer)
	if err != nil { // abort closes the connection, and net/http may report that instead of the cause
		err = cmp.Or(d.getCause(), err)
	}
	return size, err
}

// receiveLine decodes the next response line into value, whose strings share one allocation.
// Any error ends the stream.
func (d *duplex) receiveLine(value any) error {
	line, err := d.responses.ReadLine()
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

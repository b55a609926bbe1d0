package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// resumptionDelay is the Retry-After of what a change of leader has interrupted. The next request waits at the relay instead.
const resumptionDelay = 10 * time.Millisecond

var errTermEnded = &message.Refusal{Code: message.CodeNotReady, RetryAfter: resumptionDelay, Detail: "another machine of the group takes over; connect again"}

// Term serves the requests of a group while this machine leads it. Each term has another engine, and so its own Handler.
type Term struct {
	handler      *Handler
	requestCount atomic.Int64 // of those in progress
}

// NewTerm returns a Term that shares the connections and counters of h.
func (h *Handler) NewTerm(config Config) (*Term, error) {
	handler, err := NewHandler(config)
	if err != nil {
		return nil, err
	}
	handler.refusals = h.refusals
	return &Term{handler: handler}, nil
}

// serveRequest returns false, and does nothing, after Drain.
func (t *Term) serveRequest(w http.ResponseWriter, r *http.Request) (isServed bool) {
	t.requestCount.Add(1) // first, so that either IsIdle sees the request or the request sees Drain
	defer t.requestCount.Add(-1)
	if t.handler.running.Err() != nil {
		return false
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(t.handler.draining, cancel)()
	t.handler.mux.ServeHTTP(w, padSlashSegments(r.WithContext(ctx)))
	return true
}

// Drain ends the streams and long polls, and leaves further requests to the next leader. Sends in progress get their results.
func (t *Term) Drain() { t.handler.stopStreams(errTermEnded) }

// IsIdle reports whether no request is in progress.
func (t *Term) IsIdle() bool { return t.requestCount.Load()+t.handler.socketCount.Load() == 0 }

// Close is Drain, and also ends the requests that wait for a commit, whose outcome is then unknown.
func (t *Term) Close() {
	t.Drain()
	t.handler.stopDraining()
}

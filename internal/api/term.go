package api

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// resumptionDelay is the Retry-After of what a change of leader has interrupted. The next request waits at the relay instead.
const resumptionDelay = 10 * time.Millisecond

var errTermEnded = &message.Refusal{Code: message.CodeNotReady, RetryAfter: resumptionDelay, Detail: "another machine of the group takes over; connect again"}

// Term serves the requests of a group's shard while this machine leads it. Each term has another engine, and so its own Handler.
type Term struct {
	handler       *Handler
	shardHandlers []ShardHandler
	requestCount  atomic.Int64 // of those in progress
}

// NewTerm returns a Term that shares the connections and counters of h. config.Backend has only the shard at shardIndex.
func (h *Handler) NewTerm(config Config, shardIndex int, shardHandlers ...ShardHandler) (*Term, error) {
	accounts := &groupAccounts{Administration: config.Administration, pendingShards: map[string]int{}}
	config.Administration = accounts
	handler, err := NewHandler(config)
	if err != nil {
		return nil, err
	}
	handler.refusals, handler.remote, accounts.handler = h.refusals, &remoteShards{config.ShardMap, h, shardIndex}, handler
	shardHandlers = slices.Concat(shardHandlers, accounts.listHandlers(), handler.listSignUpHandlers())
	for index, call := range shardHandlers {
		shardHandlers[index].serve = func(w http.ResponseWriter, r *http.Request) error {
			return handler.getShard(0).gate.serveWrite(w, r, call.serve)
		}
	}
	return &Term{handler: handler, shardHandlers: slices.Concat(shardHandlers, handler.listSubstreamHandlers(), []ShardHandler{ // these use the gate themselves
		callProbeTokens.Bind(handler.probeTokens), callAcknowledge.Bind(handler.serveAcknowledgements),
	})}, nil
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
	if r = r.WithContext(ctx); !isShardRequest(r) {
		t.handler.mux.ServeHTTP(w, padSlashSegments(r))
	} else if err := t.serveShardRequest(w, r); err != nil {
		t.handler.writeError(w, err)
	}
	return true
}

func (t *Term) serveShardRequest(w http.ResponseWriter, r *http.Request) error {
	for _, candidate := range t.shardHandlers {
		if r.URL.Path == shardPathPrefix+candidate.name {
			return candidate.serve(w, r)
		}
	}
	return message.RefuseTemporarily(message.CodeNotReady, "the leader of a shard runs a release without the call %.80q; finish the upgrade", r.URL.Path)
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

package api

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// shardPathPrefix starts the paths that only the group's own machines can request.
const shardPathPrefix = "/shard/"

func isShardRequest(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, shardPathPrefix) && isForwarded(r)
}

// ShardCall names a function of a group's shard that any machine can call. Its values are encoded with gob, so a
// later release may add fields. It is repeated if the leader changes meanwhile, and so must be idempotent.
type ShardCall[Request, Response any] string

// ShardHandler is a Term's implementation of a ShardCall.
type ShardHandler struct {
	name  string
	serve handlerFunc
}

// Bind returns the handler that answers the call with serve.
func (c ShardCall[Request, Response]) Bind(serve func(context.Context, Request) (Response, error)) ShardHandler {
	return ShardHandler{string(c), func(w http.ResponseWriter, r *http.Request) error {
		var request Request
		if err := gob.NewDecoder(r.Body).Decode(&request); err != nil {
			return err
		}
		extendDeadlines(w, maxVerificationTime) // the caller's apply
		response, err := serve(r.Context(), request)
		if r.Context().Err() != nil {
			return errLeaderLost
		} else if err != nil {
			return err
		}
		return gob.NewEncoder(w).Encode(response)
	}}
}

// Invoke makes the call at the leader of a shard. front is the Handler of this machine.
func (c ShardCall[Request, Response]) Invoke(ctx context.Context, front *Handler, shardIndex int, request Request) (Response, error) {
	response, _, err := c.invokeRepeatedly(ctx, front, shardIndex, request)
	return response, err
}

// invokeRepeatedly also reports whether an attempt was interrupted. That one may have taken effect, whatever the result is.
func (c ShardCall[Request, Response]) invokeRepeatedly(ctx context.Context, front *Handler, shardIndex int, request Request) (response Response, wasInterrupted bool, err error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(request); err != nil {
		return response, false, err
	}
	err = front.tryShardLinks(ctx, shardIndex, func(link MachineLink) (err error) {
		defer func() { wasInterrupted = wasInterrupted || errors.Is(err, errNotForwarded) }()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(link.GetLifetime(), cancel)()
		body, err := requestShard(link, newShardRequest(ctx, shardIndex, string(c), encoded.Bytes()))
		if err != nil {
			return err
		}
		defer body.Close()
		if response = *new(Response); gob.NewDecoder(body).Decode(&response) != nil {
			return errNotForwarded
		}
		_, _ = io.Copy(io.Discard, body) // so that the connection is reused
		return nil
	})
	return response, wasInterrupted, err
}

// InvokeAll makes the call at all shards in parallel, except at excludedIndex, whose results are zero.
func (c ShardCall[Request, Response]) InvokeAll(ctx context.Context, front *Handler, excludedIndex int, request Request) ([]Response, []error) {
	shardCount := front.config.ShardMap.ShardCount()
	responses, failures := make([]Response, shardCount), make([]error, shardCount)
	var calls sync.WaitGroup
	for index := range shardCount {
		if index != excludedIndex {
			calls.Go(func() { responses[index], failures[index] = c.Invoke(ctx, front, index, request) })
		}
	}
	calls.Wait()
	return responses, failures
}

// tryShardLinks is tryRoutes for a request of this machine itself.
func (h *Handler) tryShardLinks(ctx context.Context, shardIndex int, attempt func(MachineLink) error) error {
	return h.tryRoutes(ctx, shardIndex, func(route Route) error {
		switch {
		case route.Leader != nil:
			return attempt(route.Leader)
		case route.Term != nil:
			return attempt(h.config.Group.GetLoopback())
		}
		return ErrNotLeader
	})
}

func newShardRequest(ctx context.Context, shardIndex int, name string, body []byte) *http.Request {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://group"+shardPathPrefix+name, bytes.NewReader(body)) // the URL is valid
	request.Header.Set(shardHeader, strconv.Itoa(shardIndex))
	return request
}

// requestShard returns the body of a successful response. It returns errNotForwarded if the request was interrupted.
// The caller must end the request's context.
func requestShard(link MachineLink, request *http.Request) (io.ReadCloser, error) {
	if err := reserveOutbound(request.Context()); err != nil {
		return nil, err
	}
	response, err := link.RoundTrip(request)
	if err != nil {
		return nil, errNotForwarded
	} else if response.StatusCode < http.StatusBadRequest {
		return response.Body, nil
	}
	defer response.Body.Close()
	if refusal := readRefusal(response.Body); refusal != nil && refusal.Code != message.CodeUnavailable {
		return nil, refusal
	}
	return nil, errNotForwarded
}

// readRefusal reverses reportError for another relay's response. It returns nil for any other body, such as a proxy's.
func readRefusal(body io.Reader) *message.Refusal {
	var refused client.ErrorResponse
	if isDecoded := json.NewDecoder(body).Decode(&refused) == nil; !isDecoded || refused.Error == nil {
		return nil
	}
	reported := refused.Error
	refusal := &message.Refusal{Code: message.Code(reported.Code), Detail: reported.Message, RetryAfter: reported.RetryAfter()}
	if reported.MovedTo != "" && refusal.MovedTo.UnmarshalText([]byte(reported.MovedTo)) == nil {
		refusal.NewHome = message.Destination{Relay: refusal.MovedTo, URLs: strings.Join(reported.MovedToURLs, " ")}
		refusal.NoticesFor, _ = identity.ParseAccountID(reported.NoticesFor)
	}
	return refusal
}

// outcome is an error within the response of a ShardCall.
type outcome struct {
	Refusal *message.Refusal
	// Adopter is set in the first answer of callProbeTokens by a shard whose accounts have been adopted.
	Adopter *message.Destination
}

func (h *Handler) encodeOutcome(err error) outcome {
	refusal, isRefusal := errors.AsType[*message.Refusal](err)
	if err != nil && !isRefusal {
		refusal = message.Refuse(codeInternal, "%s", h.reportError(err).Message)
	}
	return outcome{Refusal: refusal}
}

// decodeError restores the identity of the refusals that errors.Is looks for.
func (o outcome) decodeError() error {
	if o.Refusal == nil {
		return nil
	}
	for _, sentinel := range []*message.Refusal{message.ErrTokenNotOnShard, message.ErrOutdatedHandle, message.ErrRevokedToken, message.ErrRecovering, message.ErrNoEpoch} {
		if *o.Refusal == *sentinel {
			return sentinel
		}
	}
	return o.Refusal
}

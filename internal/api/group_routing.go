package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// routeTimeout is how long a request waits for a leader. A failover takes about a second.
	routeTimeout = 5 * time.Second
	// A request passes a second machine if that one hands the leadership over meanwhile. maxHopCount ends any loop.
	hopCountHeader = "Hypermesh-Hops"
	maxHopCount    = 3
	// proxyBufferSize is what each forwarded stream occupies.
	proxyBufferSize = 16 << 10
)

var (
	errNotForwarded = message.RefuseTemporarily(message.CodeNotReady, "the other machine of the group is unreachable")
	errLeaderLost   = &message.Refusal{
		Code: message.CodeUnavailable, RetryAfter: resumptionDelay,
		Detail: "the machine that had the request has failed, and its outcome is unknown; repeat the same request",
	}
)

// machinePaths are the paths below /v1 that concern the machine that is asked.
var machinePaths = []string{"/v1/home", "/v1/status", "/v1/openapi.yaml", "/v1/admin/accept-data-loss", "/v1/admin/confirm-first-start", "/v1/admin/confirm-shard-count"}

func isForLeader(path string) bool {
	return strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, "/v1/admin/group") && !slices.Contains(machinePaths, path)
}

// isForwarded reports whether r comes from another machine of the group, which has checked its host and origin.
func isForwarded(r *http.Request) bool {
	connection := findConnection(r)
	return connection != nil && connection.isFromMachine
}

// serveAtLeader has the Term of this machine or another answer r.
func (h *Handler) serveAtLeader(w http.ResponseWriter, r *http.Request) {
	err := h.followRoute(w, r, func(route Route) error {
		if route.Term == nil || !route.Term.serveRequest(w, r) {
			return ErrNotLeader
		}
		return nil
	})
	if err != nil && !h.deferResumption(w, r, err) {
		if r.ContentLength != 0 {
			w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
		}
		h.writeError(w, err)
	}
}

// followRoute forwards r if another machine leads, and otherwise calls serve. It starts again at each change of
// the route, for as long as serve returns ErrNotLeader or no byte of r can have reached the leader.
func (h *Handler) followRoute(w http.ResponseWriter, r *http.Request, serve func(Route) error) (err error) {
	if h.config.Group == nil {
		return serve(Route{})
	}
	for timeout := (<-chan time.Time)(nil); ; {
		route, changed := h.config.Group.FindRoute()
		if route.Leader == nil {
			err = serve(route)
		} else {
			err = h.forwardRequest(w, r, route.Leader)
		}
		if !errors.Is(err, ErrNotLeader) && !errors.Is(err, errNotForwarded) {
			return err
		}
		if timeout == nil {
			timeout = time.After(routeTimeout)
		}
		select {
		case <-changed:
			continue
		case <-timeout:
		case <-r.Context().Done():
		case <-h.running.Done():
		}
		return h.config.Group.DescribeOutage()
	}
}

// forwardRequest copies r to another machine, and its response back. It replays nothing: if either breaks, so does the other.
// It returns errNotForwarded if r may be forwarded again.
func (h *Handler) forwardRequest(w http.ResponseWriter, r *http.Request, link MachineLink) (err error) {
	hopCount := 0
	if isForwarded(r) {
		hopCount, _ = strconv.Atoi(r.Header.Get(hopCountHeader))
	}
	if hopCount >= maxHopCount {
		return errNotForwarded
	}
	exchange := &forwarding{controller: http.NewResponseController(w), connection: findConnection(r), hasBody: r.ContentLength != 0}
	ctx, cancel := context.WithCancel(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: exchange.handleConnection}))
	defer cancel()
	defer context.AfterFunc(link.GetLifetime(), func() { cancel(); exchange.interruptBody() })()
	defer exchange.finish()
	outgoing := r.WithContext(ctx)
	outgoing.Body = io.NopCloser(r.Body) // closing it would discard the body of a request that is forwarded again
	proxy := httputil.ReverseProxy{
		Transport: link, BufferPool: proxyBuffers{}, ErrorLog: h.serverLog.newErrorLog(), ModifyResponse: exchange.handleResponse,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, request.Out.URL.RawQuery = "http", "group", r.URL.RawQuery
			request.Out.Header.Set(hopCountHeader, strconv.Itoa(hopCount+1))
			if hasProxyHeader(r) { // ReverseProxy removes most of them
				request.Out.Header.Set("Via", cmp.Or(r.Header.Get("Via"), "1.1 proxy"))
			}
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
			if err = errLeaderLost; !exchange.isSent.Load() || r.Method == http.MethodGet && !exchange.hasBody && !exchange.isPinned {
				err = errNotForwarded
			}
		},
	}
	if isFullDuplex(r) {
		if _ = exchange.controller.EnableFullDuplex(); r.ProtoMajor == 1 { // HTTP/2 always is
			w.Header().Set("Connection", "close")
		}
	}
	_, _ = exchange.controller.SetReadDeadline(time.Time{}), exchange.controller.SetWriteDeadline(time.Time{}) // the leader's apply
	proxy.ServeHTTP(w, outgoing)
	return err
}

// forwarding is the state of one call of forwardRequest.
type forwarding struct {
	controller *http.ResponseController
	connection *clientConnection
	hasBody    bool
	isSent     atomic.Bool
	isPinned   bool

	mutex      sync.Mutex
	isFinished bool // controller must not be used any longer
}

func (f *forwarding) handleConnection(httptrace.GotConnInfo) { f.isSent.Store(true) }

// handleResponse keeps the client's connection from being evicted once the leader has accepted its token.
func (f *forwarding) handleResponse(response *http.Response) error {
	if f.isPinned = response.StatusCode < http.StatusBadRequest; f.isPinned {
		f.connection.updateState(addPin)
	}
	return nil
}

// interruptBody ends a read of the request's body, for which a failed round trip would wait.
func (f *forwarding) interruptBody() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasBody && f.isSent.Load() && !f.isFinished {
		_ = f.controller.SetReadDeadline(time.Now()) // it fails only if the connection is closed
	}
}

func (f *forwarding) finish() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isFinished = true; f.isPinned {
		f.connection.updateState(removePin)
	} else { // the request may be served here next, and must not wait for its client forever
		deadline := time.Now().Add(requestTimeout)
		_, _ = f.controller.SetReadDeadline(deadline), f.controller.SetWriteDeadline(deadline)
	}
}

var proxyBufferPool = sync.Pool{New: func() any { return new([proxyBufferSize]byte) }}

// proxyBuffers implements httputil.BufferPool.
type proxyBuffers struct{}

func (proxyBuffers) Get() []byte       { return proxyBufferPool.Get().(*[proxyBufferSize]byte)[:] }
func (proxyBuffers) Put(buffer []byte) { proxyBufferPool.Put((*[proxyBufferSize]byte)(buffer)) }

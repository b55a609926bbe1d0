package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// RouteTimeout is how long a request waits for a leader. A failover takes about a second.
	RouteTimeout = 5 * time.Second
	// A request passes a second machine if that one hands the leadership over meanwhile, or is a detour. maxHopCount ends any loop.
	hopCountHeader = "Hypermesh-Hops"
	maxHopCount    = 3
	// acceptanceHeader asks another machine for the status 102 once it has accepted the token of a long poll.
	acceptanceHeader = "Hypermesh-Reports-Acceptance"
	// proxyBufferSize is what each forwarded stream occupies.
	proxyBufferSize = 16 << 10
)

var (
	errNotForwarded = message.RefuseTemporarily(message.CodeNotReady, "the other machine of the group is unreachable")
	errSenderGone   = message.RefuseTemporarily(message.CodeNotReady, "the connection was closed or half-closed before the request was served")
	errResuming     = message.RefuseTemporarily(message.CodeNotReady, "the request may have waited through a pause of this machine, and could undo a later one; repeat it")
	errLeaderLost   = &message.Refusal{
		Code: message.CodeUnavailable, RetryAfter: resumptionDelay,
		Detail: "the machine that had the request has failed, and its outcome is unknown; repeat the same request",
	}
)

// isForwarded reports whether r comes from another machine of the group, which has checked its host and origin.
func isForwarded(r *http.Request) bool {
	connection := findConnection(r)
	return connection != nil && connection.isFromMachine
}

// serveAtShard has the shard's Term on this machine or another answer r.
func (h *Handler) serveAtShard(w http.ResponseWriter, r *http.Request, shardIndex int) error {
	return h.followRoute(w, r, shardIndex, func(route Route) error { return route.serveRequest(w, r) })
}

// serveRequest returns ErrNotLeader unless a Term has answered request.
func (r Route) serveRequest(w http.ResponseWriter, request *http.Request) error {
	if r.Term == nil || !r.Term.serveRequest(w, request) {
		return ErrNotLeader
	}
	return nil
}

// followRoute forwards r if another machine leads the shard, and otherwise calls serve. It drops a write whose sender has given up,
// because that may since have completed later writes at another machine. A proxy or a partition can hide that, so after a pause
// it also refuses the methods that replace a value.
func (h *Handler) followRoute(w http.ResponseWriter, r *http.Request, shardIndex int, serve func(Route) error) error {
	if h.config.Group == nil {
		return serve(Route{})
	}
	return h.tryRoutes(r.Context(), shardIndex, func(route Route) error {
		switch {
		case !isRead(r) && findConnection(r).isClosedByPeer():
			return errSenderGone
		case (r.Method == http.MethodPut || r.Method == http.MethodDelete) && h.config.Group.IsResuming():
			return errResuming
		case route.Leader == nil:
			return serve(route)
		}
		return h.forwardRequest(w, r, route.Leader)
	})
}

// tryRoutes calls attempt again at each change of the route, for as long as that returns ErrNotLeader or errNotForwarded.
// It gives up after RouteTimeout, or once the shard's outage has lasted that long.
func (h *Handler) tryRoutes(ctx context.Context, shardIndex int, attempt func(Route) error) error {
	for timeout := (<-chan time.Time)(nil); ; {
		route, changed := h.config.Group.FindRoute(shardIndex)
		if err := attempt(route); !errors.Is(err, ErrNotLeader) && !errors.Is(err, errNotForwarded) {
			return err
		}
		if timeout == nil {
			timeout = time.After(RouteTimeout - route.OutageDuration)
		}
		select {
		case <-changed:
			continue
		case <-timeout:
		case <-ctx.Done():
		case <-h.running.Done():
		}
		return h.config.Group.DescribeOutage(shardIndex)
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
	exchange := &forwarding{link: link, response: w, controller: http.NewResponseController(w), connection: findConnection(r), hasBody: r.ContentLength != 0, request: r}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	if err := reserveOutbound(ctx); err != nil {
		return err
	}
	defer context.AfterFunc(link.GetLifetime(), func() { cancel(); exchange.interruptBody() })()
	defer exchange.finish()
	exchange.traced = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: exchange.handleConnection, Got1xxResponse: exchange.handleInterimResponse})
	outgoing := r.WithContext(ctx)
	outgoing.Body = io.NopCloser(r.Body) // closing it would discard the body of a request that is forwarded again
	if r.ContentLength > 0 {             // the response's header closes r.Body, possibly before the transport's last read, which expects io.EOF
		outgoing.Body = io.NopCloser(io.LimitReader(r.Body, r.ContentLength))
	}
	proxy := httputil.ReverseProxy{
		Transport: exchange, BufferPool: proxyBuffers{}, ErrorLog: h.serverLog.newErrorLog(), ModifyResponse: exchange.handleResponse,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, request.Out.URL.RawQuery = "http", "group", r.URL.RawQuery
			request.Out.Header.Set(hopCountHeader, strconv.Itoa(hopCount+1))
			request.Out.Header.Set(acceptanceHeader, "true")
			if isHTTP10(r) {
				request.Out.Header.Set("Via", viaHTTP10)
			} else if hasProxyHeader(r) { // ReverseProxy removes most of them
				request.Out.Header.Set("Via", cmp.Or(r.Header.Get("Via"), "1.1 proxy"))
			}
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
			if err = errLeaderLost; exchange.getRefusal() != nil {
				err = exchange.getRefusal()
			} else if !exchange.isSent.Load() || r.Method == http.MethodGet && !exchange.hasBody && !exchange.isAnswered {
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
	proxy.ServeHTTP(w, outgoing)                                                                               // which panics if the response breaks
	exchange.isComplete = true
	return err
}

// forwarding is the state of one call of forwardRequest.
type forwarding struct {
	link       MachineLink
	traced     context.Context
	request    *http.Request
	response   http.ResponseWriter
	controller *http.ResponseController
	connection *clientConnection
	hasBody    bool
	isSent     atomic.Bool
	isAnswered bool // with a success
	isComplete bool // the response has not been aborted

	mutex      sync.Mutex
	isPinned   bool
	refusal    error // that replaces the response
	isFinished bool  // response and controller must not be used any longer
}

// RoundTrip drops the trace of httputil.ReverseProxy, which would pass each interim response on and clear the headers set so far.
func (f *forwarding) RoundTrip(request *http.Request) (*http.Response, error) {
	return f.link.RoundTrip(request.WithContext(f.traced))
}

func (f *forwarding) handleConnection(httptrace.GotConnInfo) { f.isSent.Store(true) }

// reportAcceptance tells the machine that has forwarded r that its token is valid, if the response may take long.
func reportAcceptance(w http.ResponseWriter, r *http.Request) {
	if isForwarded(r) && r.Header.Get(acceptanceHeader) != "" {
		w.WriteHeader(http.StatusProcessing)
	}
}

func (f *forwarding) handleInterimResponse(status int, _ textproto.MIMEHeader) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if status != http.StatusProcessing || f.isFinished {
		return nil
	}
	if f.pinLocked(); f.isPinned {
		reportAcceptance(f.response, f.request)
	}
	return f.refusal
}

func (f *forwarding) handleResponse(response *http.Response) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if response.StatusCode < http.StatusBadRequest {
		f.pinLocked()
		f.isAnswered = f.isPinned
	}
	return f.refusal
}

func (f *forwarding) getRefusal() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.refusal
}

// pinLocked keeps the client's connection from being evicted once the leader has accepted its token. Others may have reached
// the limit meanwhile, so it then refuses a read or a stream. Any other request has taken effect, and is about to end.
func (f *forwarding) pinLocked() {
	switch r := f.request; {
	case f.isPinned:
	case r.Method == http.MethodGet || r.URL.Path == "/v1/streams/events":
		f.refusal = f.connection.updateWithinLimit(addPin)
	case r.URL.Path == "/v1/streams/messages" && isFullDuplex(r):
		f.refusal = reportLateRefusal(f.connection.updateWithinLimit(addPin))
	default:
		f.connection.updateState(addPin)
	}
	f.isPinned = f.refusal == nil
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
	}
	deadline := time.Now().Add(requestTimeout) // the request may be served here next, and net/http reads the rest of its body
	_, _ = f.controller.SetReadDeadline(deadline), f.controller.SetWriteDeadline(deadline)
	switch {
	case !f.isComplete && f.request.ProtoMajor == 1 && f.connection != nil:
		f.connection.Close() // net/http would do so only after that read, whose deadline it can clear
	case f.isAnswered && isFullDuplex(f.request):
		_ = f.controller.SetReadDeadline(time.Now()) // as at the end of a stream that is served here
	}
}

var proxyBufferPool = sync.Pool{New: func() any { return new([proxyBufferSize]byte) }}

// proxyBuffers implements httputil.BufferPool.
type proxyBuffers struct{}

func (proxyBuffers) Get() []byte       { return proxyBufferPool.Get().(*[proxyBufferSize]byte)[:] }
func (proxyBuffers) Put(buffer []byte) { proxyBufferPool.Put((*[proxyBufferSize]byte)(buffer)) }

package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Handler routes the API's requests.
type Handler struct {
	config     Config
	backend    Backend
	leases     Leases        // nil if backend has none
	remote     *remoteShards // nil unless it is that of a Term
	shards     [MaxShards]atomic.Pointer[shardQueue]
	adminToken message.TokenHash
	mux        *http.ServeMux
	refusals   refusalCounts
	tickets    ticketSealer
	pumps      pumpRunner
	adopters   adopterSet
	machines   machineListCache

	invitationCount atomic.Uint32 // that this machine of a group has routed

	limits       processLimits
	connections  connectionTable
	handshakes   handshakeQueue
	certificates certificateSource // nil without TLS
	serverLog    *serverLog
	probeSlots   *semaphore.Weighted
	socketCount  atomic.Int64 // of the open WebSockets, which http.Server does not track

	running      context.Context // ends when the streams must end
	stopStreams  context.CancelCauseFunc
	draining     context.Context // ends shutdownTimeout later
	stopDraining context.CancelFunc
}

// handlerFunc returns an error only if it has written no response.
type handlerFunc func(http.ResponseWriter, *http.Request) error

type route struct {
	method, path string
	handle       handlerFunc
}

// listRoutes returns the operations that the OpenAPI file describes.
func (h *Handler) listRoutes() []route {
	const get, post, put, remove = http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete
	return slices.Concat(h.listAdminRoutes(), h.listGroupRoutes(), h.listOwnerRoutes(), h.listHistoryRoutes(), h.listSignUpRoutes(), []route{
		{post, "/v1/accounts/{account}/messages", h.requireAccount(h.sendMessage)},
		{get, "/v1/accounts/{account}/messages/{id}", h.requireAccount(h.getMessageStatus)},
		{post, "/v1/accounts/{account}/messages/{id}/retry", h.requireAccount(h.retryMessage)},
		{post, "/v1/accounts/{account}/messages/{id}/cancel", h.requireAccount(h.cancelMessage)},
		{get, "/v1/accounts/{account}/events", h.readEvents},
		{post, "/v1/accounts/{account}/events/ack", h.requireAccount(h.acknowledgeEvents)},
		{post, "/v1/accounts/{account}/events/tickets", h.requireAccount(h.createTicket)},
		{get, "/v1/accounts/{account}/socket", h.openSocket},
		{get, "/v1/accounts/{account}/blocks", h.requireAccount(h.listBlocked)},
		{put, "/v1/accounts/{account}/blocks/{handle}", h.requireAccount(h.setBlocked)},
		{remove, "/v1/accounts/{account}/blocks/{handle}", h.requireAccount(h.setBlocked)},

		{post, "/v1/streams/messages", enableFullDuplex(h.requireAccountFor(streamRequest, h.serveSendStream))},
		{post, "/v1/streams/events", enableFullDuplex(h.requireAccountFor(streamRequest, h.serveEventStream))},
		{post, "/v1/acks", h.requireAccountFor(batchRequest, h.acknowledgeBatch)},

		{get, "/v1/addresses", h.getAddress},
		{get, "/v1/addresses/{handle}", h.getAddress},
		{get, "/v1/traces/{handle}", h.traceRoute},

		{get, "/v1/status", h.requireAdmin(h.getStatus)},
		{get, "/v1/peers", h.requireAdmin(h.listPeers)},
		{get, "/v1/routes", h.requireAdmin(h.listRouteEntries)},

		{get, "/v1/home", h.getHome},
		{get, "/healthz", checkHealth},
		{get, "/readyz", h.checkReady},
		{get, "/metrics", h.requireAdmin(h.newMetricsHandler())},
	})
}

// NewHandler returns the handler for config.
func NewHandler(config Config) (*Handler, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.ReadClock == nil {
		config.ReadClock = time.Now
	}
	if config.ListMachineURLs == nil {
		config.ListMachineURLs = func() []string { return nil }
	}
	if config.GetHome == nil {
		config.GetHome = func() client.Home { return client.Home{} }
	}
	config.ExchangeCount = cmp.Or(config.ExchangeCount, new(atomic.Int64))
	if config.CountReservedDescriptors == nil {
		config.CountReservedDescriptors = func(int) int { return 0 }
	}
	tickets, err := newTicketSealer(config.TicketSecret)
	if err != nil {
		return nil, err
	}
	limits, err := readProcessLimits()
	if err != nil {
		return nil, err
	}
	h := &Handler{
		config: config, backend: config.Backend, adminToken: message.HashToken(config.AdminToken),
		mux: http.NewServeMux(), refusals: newRefusalCounts(), tickets: tickets,
		limits: limits, handshakes: handshakeQueue{getSlotCount: countProcessors}, serverLog: newServerLog(config.Logger),
		probeSlots: semaphore.NewWeighted(maxConcurrentProbes),
	}
	h.adopters.dial = config.Dial
	h.leases, _ = config.Backend.(Leases)
	h.running, h.stopStreams = context.WithCancelCause(context.Background())
	h.draining, h.stopDraining = context.WithCancel(context.Background())
	h.pumps.handoff, h.pumps.closing = make(chan *pump), h.running.Done()
	context.AfterFunc(h.running, func() { time.AfterFunc(shutdownTimeout, h.stopDraining) })
	h.connections.getCapacity = func() connectionCapacity {
		return computeCapacity(limits, config.CountReservedDescriptors(h.backend.ShardCount()), config.MaxConnections)
	}
	h.registerRoutes()
	h.registerProfiler()
	h.registerStaticFiles()
	return h, nil
}

func (h *Handler) registerRoutes() {
	methodsByPath := map[string][]string{}
	for _, route := range h.listRoutes() {
		handle := h.forwardAdopted(h.requireLease(route.handle))
		if h.config.Group != nil && isForShard(route.path) {
			handle = h.routeRequest
		}
		h.registerHandler(route.method+" "+route.path, handle)
		methodsByPath[route.path] = append(methodsByPath[route.path], route.method)
	}
	for path, methods := range methodsByPath {
		allowed := strings.Join(methods, ", ")
		h.registerHandler(path, func(w http.ResponseWriter, r *http.Request) error {
			w.Header().Set("Allow", allowed)
			return message.Refuse(codeMethodNotAllowed, "method is %.16q, expected %s", r.Method, allowed)
		})
	}
	h.registerHandler("/", func(_ http.ResponseWriter, r *http.Request) error {
		return message.Refuse(message.CodeNotFound, "path %.200q does not exist; /v1/openapi.yaml lists the paths", r.URL.Path)
	})
}

func (h *Handler) registerProfiler() {
	for name, serve := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		h.registerHandler("GET /debug/pprof/"+name, h.requireAdmin(func(w http.ResponseWriter, r *http.Request) error {
			serve(w, r)
			return nil
		}))
	}
}

func (h *Handler) registerHandler(pattern string, handle handlerFunc) {
	h.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		unpadHandles(r)
		if err := handle(w, r); err != nil && !h.deferResumption(w, r, err) {
			h.writeError(w, err)
		}
	})
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 2 {
		defer trackStream(w, r)()
	}
	switch err := h.checkRequest(w.Header(), r); {
	case err != nil:
		w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
		h.writeError(w, err)
	case isPreflight(r):
		answerPreflight(w)
	case isShardRequest(r):
		if err := h.serveShardRequest(w, r); err != nil {
			h.writeError(w, err)
		}
	default:
		h.mux.ServeHTTP(w, padSlashSegments(r))
	}
}

// checkRequest also sets the headers of every response. The machine that has forwarded a request has done both.
func (h *Handler) checkRequest(response http.Header, r *http.Request) error {
	if isForwarded(r) {
		return nil
	}
	response.Set("Cache-Control", "no-store")
	response.Set("X-Content-Type-Options", "nosniff")
	if h.config.Group != nil {
		response.Set(client.GroupHeader, "true")
		response.Set(client.MachinesHeader, h.machines.getChecksum(h.config.GetHome))
	}
	if err := h.checkHost(r); err != nil {
		return err
	}
	return cmp.Or(h.checkOrigin(response, r), checkQuery(r.URL.RawQuery), checkDeletionQuery(r))
}

// setTimeHeader must directly precede a response that can contain a deadline, or from which a client derives an accept_by.
func (h *Handler) setTimeHeader(w http.ResponseWriter) {
	w.Header().Set(client.TimeHeader, h.config.ReadClock().UTC().Format(time.RFC3339Nano))
}

// Close ends the open streams and long polls. Send streams first write their outstanding results.
func (h *Handler) Close() { h.stopStreams(errShuttingDown) }

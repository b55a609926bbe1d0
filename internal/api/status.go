package api

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

const (
	traceTimeout      = 5 * time.Second
	defaultRouteLimit = 2000
	maxRouteLimit     = 20000
)

func checkHealth(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string]bool{"healthy": true})
}

func (h *Handler) checkReady(w http.ResponseWriter, _ *http.Request) error {
	if err := h.backend.CheckReady(); err != nil {
		return message.Refuse(message.CodeNotReady, "%v", err)
	}
	return writeJSON(w, http.StatusOK, map[string]bool{"ready": true})
}

// AddProblems appends problems to both of the lists that status has for them.
func AddProblems(status *client.RelayStatus, problems ...problem.Problem) {
	for _, added := range problems {
		status.Problems = append(status.Problems, added.Message)
		status.ProblemDetails = append(status.ProblemDetails, client.Problem{Code: string(added.Code), Message: added.Message})
	}
}

// collectStatus returns the backend's status with this layer's counters added.
func (h *Handler) collectStatus() client.RelayStatus {
	status := h.backend.GetStatus()
	status.Problems, status.HeldEpochs, status.Replicas = replaceNil(status.Problems), replaceNil(status.HeldEpochs), replaceNil(status.Replicas)
	status.ProblemDetails = replaceNil(status.ProblemDetails)
	if status.Counters == nil {
		status.Counters = map[string]uint64{}
	}
	for code, count := range h.refusals {
		status.Counters["api_requests_refused."+string(code)] = count.Load()
	}
	h.connections.addStatus(&status)
	status.MemoryLimitBytes = h.limits.memoryBytes
	status.Counters["api_connection_errors"] = h.serverLog.connectionCount.Load()
	status.Counters["api_handshakes_shed"] = h.handshakes.timeoutCount.Load()
	if h.certificates != nil {
		addCertificateStatus(&status, h.certificates)
	}
	return status
}

func (h *Handler) getStatus(w http.ResponseWriter, r *http.Request) error {
	status := h.collectStatus()
	if r.URL.Query().Get("confirm") == "true" && h.leases != nil && status.Group == nil {
		h.probeReplicas(r.Context(), len(status.Shards))
		status = h.collectStatus()
	}
	return writeJSON(w, http.StatusOK, status)
}

// probeReplicas pings the primary of each shard, because only a keepalive would otherwise show that an idle one has failed.
func (h *Handler) probeReplicas(ctx context.Context, shardCount int) {
	ctx, cancel := context.WithTimeout(ctx, maxRenewalWait)
	defer cancel()
	var probing sync.WaitGroup
	for index := range shardCount {
		probing.Go(func() { _, _ = h.leases.AwaitReadBarrier(ctx, index) }) // the status describes any failure
	}
	probing.Wait()
}

func (h *Handler) listPeers(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, client.PeerList{Peers: replaceNil(h.backend.ListPeers())})
}

func (h *Handler) listRouteEntries(w http.ResponseWriter, r *http.Request) error {
	limit, err := parseLimit(r.URL.Query(), defaultRouteLimit, maxRouteLimit)
	if err != nil {
		return err
	}
	table := h.backend.ListRoutes(limit)
	table.Routes = replaceNil(table.Routes)
	return writeJSON(w, http.StatusOK, table)
}

// getAddress needs no token, because anyone can compute an address from the public snapshot.
func (h *Handler) getAddress(w http.ResponseWriter, r *http.Request) error {
	address, err := h.backend.GetAddress(cmp.Or(r.PathValue("handle"), r.URL.Query().Get("handle")))
	return writeResult(w, address, err)
}

// traceRoute accepts the admin token and an account's.
func (h *Handler) traceRoute(w http.ResponseWriter, r *http.Request) error {
	if h.authenticateAdmin(r) == nil {
		return h.requireAdmin(h.writeTrace)(w, r)
	}
	return h.requireAccount(func(w http.ResponseWriter, r *http.Request, _ caller) error { return h.writeTrace(w, r) })(w, r)
}

func (h *Handler) writeTrace(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), traceTimeout)
	defer cancel()
	trace, err := h.backend.TraceRoute(ctx, r.PathValue("handle"))
	trace.Hops = replaceNil(trace.Hops)
	return writeResult(w, trace, err)
}

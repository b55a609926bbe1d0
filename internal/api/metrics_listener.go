package api

import (
	"fmt"
	"net"
	"net/http"

	"golang.org/x/net/netutil"
)

// maxMetricsConnections keeps scrapers within the descriptors that the relay reserves for itself.
const maxMetricsConnections = 4

// startMetricsListener serves GET /metrics without a token on Settings.MetricsListen, if that is set.
// A request cannot show whether a proxy forwarded it, so the API's own listener always needs the token.
func (h *Handler) startMetricsListener() (stop func(), err error) {
	if h.config.MetricsListen == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", h.config.MetricsListen)
	if err != nil {
		return nil, fmt.Errorf("api.metrics_listen: %w", err)
	}
	serveMetrics, mux := h.newMetricsHandler(), http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		err := h.checkHost(r)
		if err == nil {
			err = serveMetrics(w, r)
		}
		if err != nil {
			h.writeError(w, err)
		}
	})
	server := &http.Server{Handler: mux, MaxHeaderBytes: maxHeaderSize, ReadTimeout: headerTimeout, WriteTimeout: requestTimeout, ErrorLog: h.serverLog.newErrorLog()}
	server.SetKeepAlivesEnabled(false) // an idle scraper must not hold one of the few connections
	go func() { _ = server.Serve(netutil.LimitListener(listener, maxMetricsConnections)) }()
	return func() { _, _ = server.Close(), listener.Close() }, nil
}

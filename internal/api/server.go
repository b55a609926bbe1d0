package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

const (
	maxHeaderSize = 16 << 10
	// maxFrameSize is the least that HTTP/2 allows. Each connection keeps a buffer for its largest frame.
	maxFrameSize = 16 << 10

	headerTimeout = 10 * time.Second
	// requestTimeout bounds the reading of a request and the writing of its response, streams excepted.
	requestTimeout       = 30 * time.Second
	idleTimeout          = 60 * time.Second
	shutdownTimeout      = 3 * time.Second
	shutdownPollInterval = 10 * time.Millisecond
)

// Serve runs the API on listener until ctx ends, then ends the streams and returns nil.
// The Backend must keep running until Serve returns, so that sends in progress get their results.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	handler, err := NewHandler(config)
	if err != nil {
		return err
	}
	return handler.Serve(ctx, listener)
}

// Serve is the function of that name for a Handler that exists.
func (h *Handler) Serve(ctx context.Context, listener net.Listener) (err error) {
	defer h.Close()
	var tlsConfig *tls.Config
	if h.config.HasTLS() {
		if tlsConfig, err = h.startTLS(h.running); err != nil {
			return err
		}
	}
	stopMetrics, err := h.startMetricsListener()
	if err != nil {
		return err
	}
	defer stopMetrics()
	// net/http does not end the context of a request whose body is unread when it closes the connection.
	requests, endRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer endRequests()
	server := &http.Server{
		BaseContext: func(net.Listener) context.Context { return requests },
		Handler:     h, MaxHeaderBytes: maxHeaderSize, ConnContext: attachConnection,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: idleTimeout,
		HTTP2:    &http.HTTP2Config{MaxReadFrameSize: maxFrameSize},
		ErrorLog: h.serverLog.newErrorLog(), TLSConfig: tlsConfig,
	}
	if tlsConfig != nil { // or HTTP/2 would depend on which listener starts first
		tlsConfig.NextProtos = append([]string{"h2"}, tlsConfig.NextProtos...)
	}
	defer server.Close()
	listener = clientListener{rawio.WrapListener(listener), &h.connections, false}
	serve := func() error { return server.Serve(listener) }
	if tlsConfig != nil {
		serve = func() error { return server.ServeTLS(listener, "", "") }
	}
	failed := make(chan error, 2)
	go func() { failed <- serve() }()
	if group := h.config.Group; group != nil {
		go func() { failed <- server.Serve(clientListener{group.ListenForMachines(), &h.connections, true}) }()
	}
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	h.Close()
	shutdown, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdown) // on timeout, the deferred Close aborts the remaining connections
	for h.socketCount.Load() > 0 && shutdown.Err() == nil {
		clock.Sleep(shutdown, shutdownPollInterval)
	}
	return nil
}

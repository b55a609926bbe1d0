package api

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
)

// Handler routes the API's requests.
type Handler struct{ *http.ServeMux }

// NewHandler returns the handler for config.
func NewHandler(config Config) (*Handler, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if config.Backend.CheckReady() != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(struct{}{})
	})
	return &Handler{mux}, nil
}

// Serve runs the API on listener until ctx ends, then ends the streams and returns nil.
// The Backend must keep running until Serve returns, so that sends in progress get their results.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	handler, err := NewHandler(config)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

package api

import (
	_ "embed" // for go:embed
	"io"
	"net/http"

	"mosaiccommons.example/hypermesh/internal/console"
)

//go:embed openapi.yaml
var openAPIFile string

func (h *Handler) registerStaticFiles() {
	h.mux.HandleFunc("GET "+console.Path, func(w http.ResponseWriter, r *http.Request) {
		console.ServeAsset(w, r, listOrigins(h.config.GetHome().URLs))
	})
	h.mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	h.mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = io.WriteString(w, openAPIFile) // fails only if the client has disconnected
	})
}

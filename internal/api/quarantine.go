package api

import (
	"context"
	"net/http"

	"mosaiccommons.example/hypermesh/client"
)

func (h *Handler) listQuarantine(w http.ResponseWriter, r *http.Request) error {
	accounts, err := h.config.Administration.ListQuarantine(r.Context())
	return writeResult(w, client.QuarantineList{Accounts: replaceNil(accounts)}, err)
}

func serveQuarantineDecision(decide func(ctx context.Context, account string) error) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		return writeResult(w, struct{}{}, decide(r.Context(), r.PathValue("account")))
	}
}

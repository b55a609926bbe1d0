package api

import (
	"net/http"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

func listAllowed(w http.ResponseWriter, r *http.Request, account caller) error {
	handles, err := querySettings(r.Context(), account, func(service message.Service) ([]string, error) {
		return service.ListAllowed(account.session)
	})
	return writeResult(w, client.AllowList{Allowed: replaceNil(handles)}, err)
}

func setAllowed(w http.ResponseWriter, r *http.Request, account caller) error {
	handle, isAllowed := r.PathValue("handle"), r.Method == http.MethodPut
	return writeCommitted(w, r, account, func(now clock.Instant, service message.Service, done func(error)) {
		service.SetAllowed(now, account.session, handle, isAllowed, done)
	})
}

func (h *Handler) listOperatorBlocks(w http.ResponseWriter, r *http.Request) error {
	handles, err := h.config.Administration.ListBlocked(r.Context())
	return writeResult(w, client.BlockList{Blocked: replaceNil(handles)}, err)
}

func (h *Handler) setOperatorBlock(w http.ResponseWriter, r *http.Request) error {
	return writeResult(w, struct{}{}, h.config.Administration.SetBlocked(r.Context(), r.PathValue("handle"), r.Method == http.MethodPut))
}

package api

import (
	"cmp"
	"crypto/subtle"
	"net/http"
	"strings"

	"mosaiccommons.example/hypermesh/internal/message"
)

// caller is the account that made a request.
type caller struct {
	handle  string
	session message.Session
}

type accountHandlerFunc func(http.ResponseWriter, *http.Request, caller) error

func hashBearerToken(r *http.Request) (message.TokenHash, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return message.TokenHash{}, message.Refuse(message.CodeUnauthorized, `the header "Authorization: Bearer TOKEN" is missing`)
	}
	return message.HashToken(token), nil
}

// authenticateAccount checks the bearer token against the account that the path or the query names.
func (h *Handler) authenticateAccount(r *http.Request) (caller, error) {
	token, err := hashBearerToken(r)
	if err != nil {
		return caller{}, err
	}
	handle := cmp.Or(r.PathValue("account"), r.URL.Query().Get("account"))
	if handle == "" {
		return caller{}, message.Refuse(message.CodeUnauthorized, `the query parameter "account" must name the account that the token opens`)
	}
	session, err := queryService(h.backend, func(service message.Service) (message.Session, error) {
		return service.Authenticate(handle, token)
	})
	return caller{handle, session}, err
}

func (h *Handler) requireAccount(handle accountHandlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		account, err := h.authenticateAccount(r)
		if err != nil {
			return err
		}
		return handle(w, r, account)
	}
}

func (h *Handler) authenticateAdmin(r *http.Request) error {
	token, err := hashBearerToken(r)
	if err == nil && subtle.ConstantTimeCompare(token[:], h.adminToken[:]) == 0 {
		return message.Refuse(message.CodeUnauthorized, "the token is not this relay's admin token")
	}
	return err
}

func (h *Handler) requireAdmin(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := h.authenticateAdmin(r); err != nil {
			return err
		}
		return handle(w, r)
	}
}

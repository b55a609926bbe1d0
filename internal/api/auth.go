package api

import (
	"crypto/subtle"
	"net/http"
	"strings"

	"mosaiccommons.example/hypermesh/internal/message"
)

// caller is the account that made a request.
type caller struct {
	handle       string
	session      message.Session
	bearer       string   // the token itself, if the request is for many accounts, whose lines an adopter may need it for
	adopter      *adopter // nil unless it has authenticated the caller
	shard        *shardQueue
	isRemote     bool // it has opened its stream on another shard of a group, and this is a substream
	*reservation      // nil until the request is admitted
}

type accountHandlerFunc func(http.ResponseWriter, *http.Request, caller) error

// selectToken returns the hash of a line's own token, or of the caller's if the line has none.
func (c *caller) selectToken(token string) message.TokenHash {
	if token == "" {
		return c.session.Token
	}
	return message.HashToken(token)
}

func readBearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = findSubprotocolToken(r)
	}
	return strings.TrimSpace(token)
}

func hashBearerToken(r *http.Request) (message.TokenHash, error) {
	token := readBearerToken(r)
	if token == "" {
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
	handle := readAccountName(r)
	if handle == "" {
		return caller{}, message.Refuse(message.CodeUnauthorized, `the query parameter "account" must name the account that the token opens`)
	}
	return h.authenticateToken(handle, token)
}

func (h *Handler) authenticateToken(handle string, token message.TokenHash) (caller, error) {
	shard := h.findShard(handle)
	session, err := queryService(shard, func(service message.Service) (message.Session, error) {
		return authenticateLocked(service, handle, token)
	})
	h.resolveRefusals(1, func(int) error { return err })
	return caller{handle: handle, session: session, shard: shard}, err
}

// authenticateCaller is authenticateAccount, but also lets an adopted account open a request for many accounts.
func (h *Handler) authenticateCaller(r *http.Request) (caller, error) {
	account, err := h.authenticateAccount(r)
	if isForManyAccounts(r) {
		if err != nil {
			account, err = h.authenticateAdoptedOpener(r, err)
		}
		account.bearer = strings.Clone(readBearerToken(r))
	}
	return account, err
}

func (h *Handler) requireAccount(handle accountHandlerFunc) handlerFunc {
	return h.requireAccountFor(shortRequest, handle)
}

func (h *Handler) requireAccountFor(kind requestKind, handle accountHandlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		account, err := h.authenticateCaller(r)
		if err != nil && r.ContentLength != 0 && !isForManyAccounts(r) {
			return h.forwardIfAdopted(w, r, err)
		}
		if err != nil {
			return err
		}
		return h.serveAccount(w, r, account, kind, handle)
	}
}

// serveAccount calls handle with the request charged to account.
func (h *Handler) serveAccount(w http.ResponseWriter, r *http.Request, account caller, kind requestKind, handle accountHandlerFunc) error {
	reserved, err := h.reserveRequest(r, account, kind)
	if err != nil {
		return err
	}
	defer reserved.release()
	h.config.ExchangeCount.Add(1)
	account.reservation = &reserved
	return handle(w, r, account)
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
		connection := findConnection(r)
		connection.updateState(addOperator)
		defer connection.updateState(removeOperator)
		return handle(w, r)
	}
}

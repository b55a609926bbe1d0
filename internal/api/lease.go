package api

import (
	"net/http"

	"mosaiccommons.example/hypermesh/internal/message"
)

// readAccountName returns the account that the path or the query names, or "".
func readAccountName(r *http.Request) string {
	if name := r.PathValue("account"); name != "" {
		return name
	}
	return r.URL.Query().Get("account")
}

// requireLease passes the answer to a request through the gate of the account that it names. On a relay without a group, a
// request that names none is exempt, so that the operator can repair a relay without replicas.
func (h *Handler) requireLease(handle handlerFunc) handlerFunc {
	if h.leases == nil {
		return handle
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		name := readAccountName(r)
		if name == "" && (h.remote == nil || r.Pattern == whoamiPattern) {
			return handle(w, r)
		}
		g := &h.findRequestShard(r, name).gate
		hasLease, err := h.leases.HasLease(g.queue.index), h.admitRequest(r, g)
		switch {
		case err != nil:
		case isRead(r) || isForManyAccounts(r): // each line or entry passes the gate of its own account
			err = g.confirmRefusal(r.Context(), handle(w, r))
		default:
			err = g.serveWrite(w, r, handle)
		}
		if err != nil && !hasLease {
			w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
		}
		return err
	}
}

const whoamiPattern, ticketPattern = "GET /v1/whoami", "POST /v1/accounts/{account}/events/tickets"

// isRead reports whether r passes the gate before it is served.
func isRead(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead || r.Pattern == ticketPattern
}

// admitRequest returns the refusal of r, if it has one. A failure notice is due within 5 minutes also on a relay that reaches no
// replica. A pause may have been a restore, so no write takes effect before the lease is renewed.
func (h *Handler) admitRequest(r *http.Request, g *gate) error {
	switch {
	case r.Pattern == ticketPattern || r.Pattern == "POST /v1/streams/events": // each of their reads passes the gate
		return g.awaitConfirmation(r.Context(), successAnswer, func() bool { return true })
	case isRead(r):
		return g.awaitConfirmation(r.Context(), successAnswer, func() bool { return h.isReadingFailure(r) })
	case h.leases.HasLease(g.queue.index):
		return nil
	}
	return h.leases.RenewLease(g.queue.index)
}

// serveWrite calls handle, and passes its response or its error through g.
func (g *gate) serveWrite(w http.ResponseWriter, r *http.Request, handle handlerFunc) error {
	gated := &gatedResponse{ResponseWriter: w, gate: g, request: r, number: g.beginWrite()}
	err := handle(gated, r)
	if gated.refusal != nil {
		return gated.refusal
	}
	return g.confirmRefusal(r.Context(), err)
}

// gatedResponse confirms a write before the first byte of its response, and discards the response if that fails.
type gatedResponse struct {
	http.ResponseWriter
	gate      *gate
	request   *http.Request
	number    uint64 // of the write
	isDecided bool
	refusal   error
}

func (w *gatedResponse) awaitDecision() error {
	if !w.isDecided {
		w.isDecided, w.refusal = true, w.gate.confirmWrite(w.request.Context(), w.number)
	}
	return w.refusal
}

func (w *gatedResponse) WriteHeader(status int) {
	if w.awaitDecision() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *gatedResponse) Write(data []byte) (int, error) {
	if err := w.awaitDecision(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w *gatedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// removeGate returns the writer for a response that has passed the gate of another relay.
func removeGate(w http.ResponseWriter) http.ResponseWriter {
	if gated, isGated := w.(*gatedResponse); isGated {
		return gated.ResponseWriter
	}
	return w
}

// requireLeaseOfToken is requireLease for a read that names its account only by the token.
func (h *Handler) requireLeaseOfToken(handle handlerFunc) handlerFunc {
	if h.leases == nil {
		return handle
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		token, err := hashBearerToken(r)
		if err != nil {
			return err
		}
		for index := range h.backend.ShardCount() {
			owner, err := h.findTokenOwner(index, token)
			if isDenial(err) {
				continue
			}
			hasFailure := func() (found bool) {
				owner.shard.shard.Query(func(service message.Service) {
					session, _, err := service.IdentifyToken(token)
					found = err == nil && service.HasFailureAfter(session, "")
				})
				return found
			}
			if err := owner.shard.gate.awaitConfirmation(r.Context(), successAnswer, hasFailure); err != nil {
				return err
			}
		}
		if err = handle(w, r); !isDenial(err) {
			return err
		}
		for index := range h.backend.ShardCount() {
			if refusal := h.getShard(index).gate.awaitConfirmation(r.Context(), denialAnswer, nil); refusal != nil {
				return refusal
			}
		}
		return err
	}
}

// isReadingFailure reports whether a failure notice follows the cursor of r, or else its token's last acknowledgement.
func (h *Handler) isReadingFailure(r *http.Request) (hasFailure bool) {
	account, err := h.authenticateReader(r)
	if err != nil && !isExportedOwner(account, err) {
		return false
	}
	filter, after, err := parseEventQuery(r, account)
	if isSendOnly, _ := parseFlag(r.URL.Query(), "send_only"); err == nil && !isSendOnly {
		account.shard.shard.Query(func(service message.Service) { hasFailure = filter.leadsToFailure(service, account.session, after) })
	}
	return hasFailure
}

func (f typeFilter) leadsToFailure(service message.Service, session message.Session, after message.Cursor) bool {
	return f.acceptsType(message.EventFailed) && service.HasFailureAfter(session, after)
}

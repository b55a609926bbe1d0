package api

import (
	"cmp"
	"net/http"
	"slices"

	"mosaiccommons.example/hypermesh/internal/message"
)

// Leases is a Backend that knows whether a shard's state is the latest, which that of a VM restored with
// its memory is not. Its methods take the index of a shard, and are safe for concurrent use.
type Leases interface {
	// HasLease reports whether the shard has run without a pause since it last knew that. It takes no shard's mutex.
	HasLease(shardIndex int) bool
	// RenewLease returns nil once a replica has confirmed the shard's state, and otherwise a *message.Refusal.
	RenewLease(shardIndex int) error
}

// readAccountName returns the account that the path or the query names, or "".
func readAccountName(r *http.Request) string {
	if name := r.PathValue("account"); name != "" {
		return name
	}
	return r.URL.Query().Get("account")
}

// requireLease keeps a relay from answering an account's request from an old state. A pause may have been a
// restore, so it ends the lease. A restore can also leave no trace, so a denial always waits for a renewal.
func (h *Handler) requireLease(handle handlerFunc) handlerFunc {
	leases, hasLeases := h.backend.(Leases)
	if !hasLeases {
		return handle
	}
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		name := readAccountName(r)
		if name == "" {
			return handle(w, r)
		}
		shardIndex := h.findShard(name).index
		if !leases.HasLease(shardIndex) {
			err = leases.RenewLease(shardIndex)
		}
		if err != nil && !h.isReadingFailure(r) {
			w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
			return err
		}
		err = handle(w, r)
		if isDenial(err) {
			return cmp.Or(leases.RenewLease(shardIndex), err)
		}
		return err
	}
}

// isReadingFailure reports whether r reads events, and a failure notice is among the next ones. Such a read needs
// no lease, because a notice is due within 5 minutes also on a relay that cannot commit.
func (h *Handler) isReadingFailure(r *http.Request) bool {
	const pageSize, maxPageCount = 128, 64
	if r.Pattern != "GET /v1/accounts/{account}/events" && r.Pattern != "GET /v1/accounts/{account}/socket" {
		return false
	}
	account, err := h.authenticateReader(r)
	if err != nil {
		return false
	}
	_, after, err := parseEventQuery(r, account)
	page := message.Page{OmitsSentDetails: true, StopsAtDisk: true}
	for pageCount := 0; err == nil && pageCount < maxPageCount; pageCount++ {
		page.Reset()
		after, err = queryService(account.shard, func(service message.Service) (message.Cursor, error) {
			return service.ReadEvents(account.session, after, pageSize, &page)
		})
		switch {
		case slices.ContainsFunc(page.Events, func(event message.Event) bool { return event.Type == message.EventFailed }):
			return true
		case page.Load != nil:
			page.Load()
		case len(page.Events) < pageSize:
			return false
		}
	}
	return false
}

// attemptRenewal precedes a stream whose lines can be denials. A restored relay stops during the attempt,
// while one that only lacks a replica goes on to serve what it has.
func (h *Handler) attemptRenewal(handle accountHandlerFunc) accountHandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, opener caller) error {
		if leases, hasLeases := h.backend.(Leases); hasLeases {
			_ = leases.RenewLease(opener.shard.index)
		}
		return handle(w, r, opener)
	}
}

// isDenial reports whether err says that the relay does not know a token, a cursor or a message. A client
// acts on that for good: it signs out, reads its events again, or sends the message anew.
func isDenial(err error) bool {
	return message.HasCode(err, message.CodeUnauthorized) || message.HasCode(err, message.CodeCursorExpired) || message.HasCode(err, message.CodeNotFound)
}

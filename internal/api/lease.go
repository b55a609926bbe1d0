package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// maxReadRenewalWait is half of the time in which the Go client expects a stream to open. A relay
// with a full disk takes a whole commit timeout to refuse a renewal.
const maxReadRenewalWait = 5 * time.Second

// ErrUnconfirmed is the refusal of a request that needs a lease.
var ErrUnconfirmed = message.RefuseTemporarily(message.CodeNotReady, "no replica has confirmed that the relay's state is the latest")

// Leases is a Backend that knows whether a shard's state is the latest, which that of a VM restored with
// its memory is not. Its methods take the index of a shard, and are safe for concurrent use.
type Leases interface {
	// HasLease reports whether the shard has run without a pause since it last knew that. It takes no shard's mutex.
	HasLease(shardIndex int) bool
	// RenewLease returns nil once a replica has confirmed the shard's state, and otherwise a *message.Refusal.
	RenewLease(shardIndex int) error
	// AwaitReadBarrier returns nil once a replica has confirmed the shard's state or all have proved unreachable,
	// and otherwise a *message.Refusal. It writes nothing.
	AwaitReadBarrier(ctx context.Context, shardIndex int) error
}

// readAccountName returns the account that the path or the query names, or "".
func readAccountName(r *http.Request) string {
	if name := r.PathValue("account"); name != "" {
		return name
	}
	return r.URL.Query().Get("account")
}

// requireLease keeps a relay from answering an account's request from an old state. A pause may have been a
// restore, so it ends the lease. A restore can also leave no trace, so a denial always waits for a renewal, and
// a read for the read barrier.
func (h *Handler) requireLease(handle handlerFunc) handlerFunc {
	if h.leases == nil {
		return handle
	}
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		name := readAccountName(r)
		if name == "" {
			return handle(w, r)
		}
		shardIndex := h.findShard(name).index
		hasLease := h.leases.HasLease(shardIndex)
		if !hasLease {
			hasLease, err = h.admitWithoutLease(r, shardIndex)
		} else if r.Method == http.MethodGet || r.Method == http.MethodHead {
			err = h.leases.AwaitReadBarrier(r.Context(), shardIndex)
		}
		if err == nil {
			err = handle(w, r)
			if isDenial(err) || err != nil && !hasLease {
				err = cmp.Or(h.leases.RenewLease(shardIndex), err)
			}
		}
		if err != nil && !hasLease {
			w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
		}
		return err
	}
}

// admitWithoutLease returns the refusal of r, if it has one. A failure notice is due within 5 minutes also on a relay
// that cannot commit, so an account's events need no lease while one of them is such a notice.
func (h *Handler) admitWithoutLease(r *http.Request, shardIndex int) (isRenewed bool, err error) {
	switch r.Pattern {
	case "POST /v1/accounts/{account}/events/tickets", "POST /v1/streams/events":
		return false, nil // the rule applies to the ticket's reads, and to each subscription
	case "GET /v1/accounts/{account}/events", "GET /v1/accounts/{account}/socket":
		err = h.renewLeaseForRead(shardIndex)
		if err != nil && h.isReadingFailure(r) {
			return false, nil
		}
	default:
		err = h.leases.RenewLease(shardIndex)
	}
	return err == nil, err
}

// renewLeaseForRead is RenewLease with maxReadRenewalWait as its timeout.
func (h *Handler) renewLeaseForRead(shardIndex int) error {
	result := make(chan error, 1)
	go func() { result <- h.leases.RenewLease(shardIndex) }()
	select {
	case err := <-result:
		return err
	case <-time.After(maxReadRenewalWait):
		return ErrUnconfirmed
	}
}

// isReadingFailure reports whether the events that r would read include a failure notice.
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

// attemptRenewal precedes a stream whose lines can be denials. A restored relay stops during the attempt,
// while one that only lacks a replica goes on to serve what it has.
func (h *Handler) attemptRenewal(handle accountHandlerFunc) accountHandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, opener caller) error {
		if h.leases != nil {
			_ = h.renewLeaseForRead(opener.shard.index)
		}
		return handle(w, r, opener)
	}
}

// isDenial reports whether err says that the relay does not know a token, a cursor or a message. A client
// acts on that for good: it signs out, reads its events again, or sends the message anew.
func isDenial(err error) bool {
	return message.HasCode(err, message.CodeUnauthorized) || message.HasCode(err, message.CodeCursorExpired) || message.HasCode(err, message.CodeNotFound)
}

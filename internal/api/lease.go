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
	// AwaitReadBarrier reports whether the shard has a lease, and a replica has confirmed its state or all have
	// proved unreachable. It writes nothing, and returns a *message.Refusal only if a later state is known.
	AwaitReadBarrier(ctx context.Context, shardIndex int) (isConfirmed bool, err error)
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
	return func(w http.ResponseWriter, r *http.Request) error {
		name := readAccountName(r)
		if name == "" {
			return handle(w, r)
		}
		shardIndex := h.findRequestShard(r, name).index
		hasLease, err := h.admitRequest(r, shardIndex)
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

// admitRequest returns the refusal of r, if it has one.
func (h *Handler) admitRequest(r *http.Request, shardIndex int) (isConfirmed bool, err error) {
	switch {
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return h.admitRead(r.Context(), shardIndex, func() bool { return h.isReadingFailure(r) })
	case r.Pattern == "POST /v1/streams/events": // leaseGate admits each subscription
		return h.leases.AwaitReadBarrier(r.Context(), shardIndex)
	case h.leases.HasLease(shardIndex):
		return true, nil
	case r.Pattern == "POST /v1/accounts/{account}/events/tickets": // admitRead applies to the ticket's reads
		return false, nil
	}
	err = h.leases.RenewLease(shardIndex)
	return err == nil, err
}

// admitRead refuses a read unless the read barrier or a renewal passes, or hasFailure. A failure notice is due
// within 5 minutes also on a relay that reaches no replica.
func (h *Handler) admitRead(ctx context.Context, shardIndex int, hasFailure func() bool) (isConfirmed bool, err error) {
	if isConfirmed, err = h.leases.AwaitReadBarrier(ctx, shardIndex); isConfirmed || err != nil || hasFailure() {
		return isConfirmed, err
	}
	if err = h.renewLeaseForRead(shardIndex); err != nil && hasFailure() {
		return false, nil
	}
	return err == nil, err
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
			if _, err := h.admitRead(r.Context(), owner.shard.index, hasFailure); err != nil {
				return err
			}
		}
		err = handle(w, r)
		for index := 0; index < h.backend.ShardCount() && isDenial(err); index++ {
			err = cmp.Or(h.leases.RenewLease(index), err)
		}
		return err
	}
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

// isDenial reports whether err says that the relay does not know a token, a cursor or a message. A client
// acts on that for good: it signs out, reads its events again, or sends the message anew.
func isDenial(err error) bool {
	return message.HasCode(err, message.CodeUnauthorized) || message.HasCode(err, message.CodeCursorExpired) || message.HasCode(err, message.CodeNotFound)
}

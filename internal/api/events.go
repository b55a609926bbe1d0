package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// authenticateReader is authenticateAccount, but also accepts a ticket.
func (h *Handler) authenticateReader(r *http.Request) (caller, error) {
	ticket := r.URL.Query().Get("ticket")
	if ticket == "" {
		return h.authenticateBearerReader(r)
	}
	_, resumptionToken := splitLastEventID(r)
	account, err := h.tickets.openTicket(ticket, resumptionToken, r.PathValue("account"), time.Now())
	account.shard = h.findShard(account.session.Account.String()) // the handle may have changed since the ticket was issued
	return account, err
}

// authenticateBearerReader is authenticateAccount. If a former handle is refused with NoticesFor, it returns
// the session of that exported account, so that the poll which the refusal asks for can read the notice.
func (h *Handler) authenticateBearerReader(r *http.Request) (caller, error) {
	account, err := h.authenticateAccount(r)
	if refusal, isRefusal := errors.AsType[*message.Refusal](err); isRefusal && refusal.IsForToken && refusal.NoticesFor != (identity.AccountID{}) {
		token, _ := hashBearerToken(r)
		if exported, moveRefusal := h.authenticateToken(refusal.NoticesFor.String(), token); isExportedOwner(exported, moveRefusal) {
			exported.handle = account.handle
			return exported, moveRefusal
		}
	}
	return account, err
}

// findRequestShard returns the shard that serves r, a request for the account name.
func (h *Handler) findRequestShard(r *http.Request, name string) *shardQueue {
	if r.Pattern == "GET /v1/accounts/{account}/events" && r.URL.Query().Get("ticket") != "" {
		if account, err := h.authenticateReader(r); err == nil {
			return account.shard
		}
	}
	return h.findShard(name)
}

// readEvents serves one account's events as a page or as server-sent events.
func (h *Handler) readEvents(w http.ResponseWriter, r *http.Request) error {
	account, err := h.authenticateReader(r)
	if err != nil && !isExportedOwner(account, err) { // the read itself is refused unless a failure notice follows its cursor
		return err
	}
	if acceptsServerSentEvents(r) {
		return h.serveAccount(w, r, account, streamRequest, h.writeServerSentEvents)
	}
	return h.serveAccount(w, r, account, streamRequest, h.writePage)
}

// parseEventQuery returns the types and the starting cursor of a read. It validates the cursor
// with an empty read, while an error can still be an HTTP status.
func parseEventQuery(r *http.Request, account caller) (typeFilter, message.Cursor, error) {
	query := r.URL.Query()
	filter, err := parseTypeFilter(query.Get("types"))
	if err != nil {
		return nil, "", err
	}
	lastCursor, _ := splitLastEventID(r)
	after := message.Cursor(cmp.Or(lastCursor, query.Get("after")))
	isRelative := after.IsRelative()
	after, err = queryService(account.shard, func(service message.Service) (message.Cursor, error) {
		return service.ReadEvents(account.session, after, 0, &message.Page{})
	})
	if isRelative {
		after = after.MakeRelative()
	}
	return filter, after, err
}

func (h *Handler) writeServerSentEvents(w http.ResponseWriter, r *http.Request, account caller) error {
	filter, after, err := parseEventQuery(r, account)
	if err != nil {
		return err
	}
	if r.URL.Query().Get("ticket") != "" {
		w = h.newResumableWriter(w, r)
	}
	response, _, err := h.openResponseStream(w, r, serverSentEvents)
	if err != nil {
		return err
	}
	defer response.close()
	defer context.AfterFunc(r.Context(), func() { response.end(nil) })()
	output := &pump{stream: response}
	output.attachFeed(account.shard, filter)
	defer output.events.close()
	output.events.subscribe(account, after)
	<-response.ctx.Done()
	return nil
}

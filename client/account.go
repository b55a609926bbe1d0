package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Account makes requests with one account's token. Once the relay has accepted its handle, sends, reads,
// acknowledgements and settings outlive a rename of the account. It is safe for concurrent use.
type Account struct {
	client     *Client
	credential Credential
	isAccepted atomic.Bool             // the relay has accepted credential
	identified atomic.Pointer[Account] // see callAcrossRename
}

// Account returns the view of the relay that token gives to the account with that handle.
func (c *Client) Account(handle, token string) *Account {
	return &Account{client: c, credential: Credential{handle, token}}
}

// newRequest returns a request for a path below the account's own.
func (a *Account) newRequest(method, subpath string) request {
	return request{method: method, path: "/v1/accounts/" + escapeSegment(a.credential.Account) + subpath, token: a.credential.Token}
}

// newSharedRequest returns a request for a path that names its caller in the query.
func (a *Account) newSharedRequest(method, path string) request {
	return request{method: method, path: path, query: url.Values{"account": {a.credential.Account}}, token: a.credential.Token}
}

// SendOnce submits a message without a retry after a temporary failure.
func (a *Account) SendOnce(ctx context.Context, message Message) (Saved, error) {
	if err := message.validate(); err != nil {
		return Saved{}, err
	}
	names := message.listPairs(a.credential.Account)
	a.client.pins.applyPins(names, a.credential.Token, &message)
	if message.Ephemeral {
		return callAcrossRename(ctx, a, func(current *Account) (Saved, error) {
			r := current.newRequest(http.MethodPost, "/messages")
			r.mayLackContent = true
			return callJSON[Saved](ctx, a.client, r, json.RawMessage(appendLine(nil, &message)))
		})
	}
	saved, err := a.saveMessage(ctx, "/messages", json.RawMessage(appendLine(nil, &message)), &message)
	if err == nil {
		a.client.pins.recordPins(names, a.credential.Token, &message, &saved)
	}
	return saved, err
}

// FetchRelayTime is Client.EstimateRelayTime after a request that measures the offset. If that fails, an earlier offset applies.
func (a *Account) FetchRelayTime(ctx context.Context) time.Time {
	_, _ = a.client.Identify(ctx, a.credential.Token)
	return a.client.EstimateRelayTime()
}

func (a *Account) saveMessage(ctx context.Context, subpath string, input any, message *Message) (Saved, error) {
	saved, err := callAccount[Saved](ctx, a, http.MethodPost, subpath, input)
	if err == nil {
		a.client.trackMessage(submittedSend{sender: a.credential, recipient: message.To, hasAutoRetry: message.AutoRetry}, saved)
	}
	return saved, err
}

// GetMessageStatus describes a message that the account sent, also if the account has been renamed since.
func (a *Account) GetMessageStatus(ctx context.Context, id string) (MessageStatus, error) {
	status, err := a.requestStatus(ctx, id)
	if refusal, _ := errors.AsType[*Error](err); !mayBeRenamed(refusal) || isAccountID(a.credential.Account) {
		return status, err
	}
	identity, err := a.client.Identify(ctx, a.credential.Token)
	if err != nil {
		return status, err
	}
	return a.client.Account(identity.ID, a.credential.Token).requestStatus(ctx, id)
}

func (a *Account) requestStatus(ctx context.Context, id string) (MessageStatus, error) {
	return callAccount[MessageStatus](ctx, a, http.MethodGet, "/messages/"+escapeSegment(id), nil)
}

// RetryMessage sends a failed message again under the same ID. The recipient still sees it once. With several
// recipients it goes to each for which it has failed.
func (a *Account) RetryMessage(ctx context.Context, id string) (Saved, error) {
	a.client.forgetUndatedOutcome(id)
	return a.saveMessage(ctx, "/messages/"+escapeSegment(id)+"/retry", nil, &Message{})
}

// CancelMessage stops the attempts of a pending or automatically retried message, and returns its status
// afterwards. If its delivery is then unknown, an EventSettled follows once the recipient's relay answers.
func (a *Account) CancelMessage(ctx context.Context, id string) (MessageStatus, error) {
	return callAccount[MessageStatus](ctx, a, http.MethodPost, "/messages/"+escapeSegment(id)+"/cancel", nil)
}

// maxRequestWait is below the 60 s after which common proxies abandon a silent request.
const maxRequestWait = 45 * time.Second

// ReadEvents returns one page of the account's events. It splits a long query.Wait into several requests.
func (a *Account) ReadEvents(ctx context.Context, query EventQuery) (EventPage, error) {
	for remainingWait := query.Wait; ; {
		query.Wait = min(remainingWait, maxRequestWait)
		startedAt := time.Now()
		page, err := a.readPage(ctx, query)
		duration := time.Since(startedAt)
		isInterrupted := duration < query.Wait-time.Second // by the relay's shutdown
		if err != nil || len(page.Events) > 0 || isInterrupted || remainingWait <= max(query.Wait, duration) {
			return page, err
		}
		remainingWait -= duration
		if query.After != "" { // an empty cursor cannot expire between two requests
			query.After = page.Cursor
		}
	}
}

func (a *Account) readPage(ctx context.Context, query EventQuery) (EventPage, error) {
	page, err := callAcrossRename(ctx, a, func(current *Account) (EventPage, error) { return current.requestEvents(ctx, query) })
	for index := range page.Events {
		page.Events[index].Account = a.credential.Account
	}
	return page, err
}

func (a *Account) requestEvents(ctx context.Context, query EventQuery) (EventPage, error) {
	r := a.newRequest(http.MethodGet, "/events")
	r.wait = max(query.Wait, 0)
	r.query = url.Values{"after": {query.After}, "wait": {query.Wait.String()}}
	if query.Limit != 0 {
		r.query.Set("limit", strconv.Itoa(query.Limit))
	}
	setTypeFilter(r.query, query.Types)
	return callJSON[EventPage](ctx, a.client, r, nil)
}

func setTypeFilter(query url.Values, types []EventType) {
	if len(types) == 0 {
		return
	}
	names := make([]string, len(types))
	for index, eventType := range types {
		names[index] = string(eventType)
	}
	query.Set("types", strings.Join(names, ","))
}

// Acknowledge records that this token has processed every event up to cursor.
func (a *Account) Acknowledge(ctx context.Context, cursor string) error {
	return a.call(ctx, http.MethodPost, "/events/ack", Acknowledgement{cursor})
}

// AcknowledgeBatch acknowledges for up to 4,096 accounts of this relay, each with its own token.
// It returns the entries that failed.
func (a *Account) AcknowledgeBatch(ctx context.Context, cursors []AccountCursor) ([]AcknowledgementFailure, error) {
	results, err := callJSON[AcknowledgementResults](ctx, a.client, a.newSharedRequest(http.MethodPost, "/v1/acks"), AcknowledgementBatch{cursors})
	return results.Failures, err
}

// SetBlocked adds handle to the account's block list, or removes it.
func (a *Account) SetBlocked(ctx context.Context, handle string, blocked bool) error {
	return a.call(ctx, getMembershipMethod(blocked), "/blocks/"+escapeSegment(handle), nil)
}

func getMembershipMethod(isMember bool) string {
	if isMember {
		return http.MethodPut
	}
	return http.MethodDelete
}

// SetAllowed adds handle to the account's allow list, which unblocks it. Or it removes handle, and forgets that the account
// has written to it.
func (a *Account) SetAllowed(ctx context.Context, handle string, allowed bool) error {
	return a.call(ctx, getMembershipMethod(allowed), "/allows/"+escapeSegment(handle), nil)
}

// ListAllowed returns the handles in the account's allow list.
func (a *Account) ListAllowed(ctx context.Context) ([]string, error) {
	list, err := callAccount[AllowList](ctx, a, http.MethodGet, "/allows", nil)
	return list.Allowed, err
}

// ListBlocked returns the handles in the account's block list.
func (a *Account) ListBlocked(ctx context.Context) ([]string, error) {
	list, err := callAccount[BlockList](ctx, a, http.MethodGet, "/blocks", nil)
	return list.Blocked, err
}

// TraceRoute sends a probe to the home relay of target, and returns its path.
func (a *Account) TraceRoute(ctx context.Context, target string) (Trace, error) {
	return callJSON[Trace](ctx, a.client, a.newSharedRequest(http.MethodGet, "/v1/traces/"+escapeSegment(target)), nil)
}

package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Conversation is the messages of one thread, or those without a thread among one set of accounts.
type Conversation struct {
	ID        string `json:"id"` // as in Event.Conversation; other accounts have other IDs for it
	Cursor    string `json:"cursor"`
	Thread    string `json:"thread,omitzero"`
	LastEvent Event  `json:"last_event"` // it names the other accounts
}

// HistoryCause says why a history has no earlier events.
type HistoryCause string

// The values of HistoryCause.
const (
	HistoryDisabled HistoryCause = "disabled" // Preferences.HistoryDays was 0
	HistoryExpired  HistoryCause = "expired"
	HistoryStorage  HistoryCause = "storage" // the account's newer events exceeded its relay's allowance
	HistoryDeleted  HistoryCause = "deleted"
)

// HistoryEnd is the older end of an account's history. Events that were acknowledged up to Time may be missing.
type HistoryEnd struct {
	Cause HistoryCause `json:"cause"`
	Time  time.Time    `json:"time"`
}

// HistoryQuery selects a page of a history.
type HistoryQuery struct {
	Before string // the Next of the previous page, or the cursor of an event; if empty, the page has the newest items
	Limit  int    // if 0, the relay's default
}

// HistoryContinuation has either of its fields.
type HistoryContinuation struct {
	Next string      `json:"next,omitzero"`
	End  *HistoryEnd `json:"end,omitzero"`
}

// ConversationPage is conversations in the order of their last events, newest first.
type ConversationPage struct {
	Conversations []Conversation `json:"conversations"`
	HistoryContinuation
}

// HistoryPage is message and sent events of one conversation, newest first.
type HistoryPage struct {
	Events []Event `json:"events"`
	HistoryContinuation
}

func readHistory[Page any](ctx context.Context, a *Account, subpath string, query HistoryQuery) (Page, error) {
	return callAcrossRename(ctx, a, func(current *Account) (Page, error) {
		r := current.newRequest(http.MethodGet, subpath)
		r.query, r.maxResponseSize = url.Values{"before": {query.Before}}, maxHistoryResponseSize
		if query.Limit != 0 {
			r.query.Set("limit", strconv.Itoa(query.Limit))
		}
		return callJSON[Page](ctx, a.client, r, nil)
	})
}

// maxHistoryResponseSize is above the size at which a relay ends a page.
const maxHistoryResponseSize = 4 << 20

// ListConversations returns a page of the conversations that the account keeps for its Preferences.HistoryDays.
func (a *Account) ListConversations(ctx context.Context, query HistoryQuery) (ConversationPage, error) {
	return readHistory[ConversationPage](ctx, a, "/conversations", query)
}

// ReadConversation returns a page of the conversation with that ID, including the events that no token has acknowledged.
func (a *Account) ReadConversation(ctx context.Context, id string, query HistoryQuery) (HistoryPage, error) {
	return readHistory[HistoryPage](ctx, a, "/conversations/"+escapeSegment(id)+"/messages", query)
}

// DeleteConversation deletes the conversation's events so far from the history. Unacknowledged ones stay in the mailbox.
// After an error some may remain, so repeat it.
func (a *Account) DeleteConversation(ctx context.Context, id string) error {
	if id == "" {
		return &Error{Code: CodeInvalid, Status: http.StatusBadRequest, Message: "the conversation's ID is empty"}
	}
	return a.call(ctx, http.MethodDelete, "/conversations/"+escapeSegment(id), nil)
}

// DeleteHistory is DeleteConversation for all conversations.
func (a *Account) DeleteHistory(ctx context.Context) error {
	return a.call(ctx, http.MethodDelete, "/conversations", nil)
}

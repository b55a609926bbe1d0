package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	defaultHistoryLimit = 50
	maxHistoryLimit     = 1000
	historyReadTimeout  = requestTimeout * 2 / 3
	// maxHistoryResponseBytes ends a page before its limit.
	maxHistoryResponseBytes = 1 << 20
	// historyLoadConcurrency bounds the reads of the disk for one request.
	historyLoadConcurrency = 16
)

var errHistoryTimeout = message.RefuseTemporarily(message.CodeNotReady, "the history could not be read within %v", historyReadTimeout)

// historyCauses has the name of each message.HistoryCause.
var historyCauses = [message.HistoryCauseCount]client.HistoryCause{client.HistoryDisabled, client.HistoryExpired, client.HistoryStorage, client.HistoryDeleted}

func (h *Handler) listHistoryRoutes() []route {
	const path = "/v1/accounts/{account}/conversations"
	return []route{
		{http.MethodGet, path, h.requireAccount(h.listConversations)},
		{http.MethodDelete, path, h.requireAccount(deleteHistory)},
		{http.MethodDelete, path + "/{conversation}", h.requireAccount(deleteHistory)},
		{http.MethodGet, path + "/{conversation}/messages", h.requireAccount(h.listConversationEvents)},
	}
}

// parseConversationID returns zero for a path without one.
func parseConversationID(r *http.Request) (id message.ConversationID, err error) {
	if text := r.PathValue("conversation"); text != "" && (id.UnmarshalText([]byte(text)) != nil || id.IsZero()) {
		return id, message.Refuse(message.CodeNotFound, "the conversation is %.40q, expected an ID of 16 hexadecimal digits", text)
	}
	return id, nil
}

func (h *Handler) readHistory(r *http.Request, account caller) (*message.HistoryRead, error) {
	conversation, idError := parseConversationID(r)
	limit, limitError := parseLimit(r.URL.Query(), defaultHistoryLimit, maxHistoryLimit)
	read := &message.HistoryRead{Conversation: conversation, Before: message.Cursor(r.URL.Query().Get("before")), Limit: limit}
	ctx, cancel := context.WithTimeout(r.Context(), historyReadTimeout)
	defer cancel()
	err := cmp.Or(idError, limitError)
	for err == nil && !read.IsComplete {
		account.shard.shard.Query(func(service message.Service) { err = service.ReadHistory(account.session, h.config.ReadClock(), read) })
		if err == nil && !read.IsComplete {
			err = runHistoryLoads(ctx, read.Loads)
		}
	}
	return read, err
}

// runHistoryLoads returns once loads have, or ctx has ended.
func runHistoryLoads(ctx context.Context, loads []func()) error {
	var running sync.WaitGroup
	for part := range slices.Chunk(loads, max(1, (len(loads)+historyLoadConcurrency-1)/historyLoadConcurrency)) {
		running.Go(func() {
			for _, load := range part {
				load()
			}
		})
	}
	finished := make(chan struct{})
	go func() {
		running.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return errHistoryTimeout
	}
}

func (h *Handler) listConversations(w http.ResponseWriter, r *http.Request, account caller) error {
	return h.writeHistory(w, r, account, `{"conversations":[`, func(output []byte, event *message.Event) []byte {
		output = append(append(append(output, `{"id":"`...), event.Conversation.String()...), `","cursor":"`...)
		output = appendOptionalString(append(append(output, event.Cursor...), '"'), `,"thread":`, event.Thread)
		return append(appendEvent(append(output, `,"last_event":`...), account.handle, event), '}')
	})
}

func (h *Handler) listConversationEvents(w http.ResponseWriter, r *http.Request, account caller) error {
	return h.writeHistory(w, r, account, pageStart, func(output []byte, event *message.Event) []byte { return appendEvent(output, account.handle, event) })
}

// writeHistory writes a client.ConversationPage or a client.HistoryPage, which begins with start.
func (h *Handler) writeHistory(w http.ResponseWriter, r *http.Request, account caller, start string, appendItem func([]byte, *message.Event) []byte) error {
	read, err := h.readHistory(r, account)
	if err != nil {
		return err
	}
	output, events := []byte(start), read.Page.Events
	for index := range events {
		if index > 0 {
			output = append(output, ',')
		}
		output = appendItem(output, &events[index])
		if len(output) >= maxHistoryResponseBytes && index+1 < len(events) { // escapes and names of recipients can exceed the content
			events, read.HasMore = events[:index+1], true
			break
		}
	}
	if output = append(output, ']'); read.HasMore {
		output = appendOptionalString(output, `,"next":`, string(events[len(events)-1].Cursor))
	} else {
		output = appendValue(append(output, `,"end":`...), client.HistoryEnd{Cause: historyCauses[read.End.Cause], Time: read.End.Time})
	}
	if !account.tryAddCharge(cap(output)) { // a client that does not read retains it
		return message.RefuseTemporarily(message.CodeOverloaded, "the open requests of account %q have reached the limit of %d bytes", account.handle, maxRequestBytesPerAccount)
	}
	extendDeadlines(w, requestTimeout)
	writeEncoded(w, http.StatusOK, append(output, '}'))
	return nil
}

func deleteHistory(w http.ResponseWriter, r *http.Request, account caller) error {
	// A chunked body has no ContentLength, and may be empty.
	if _, err := io.ReadFull(r.Body, make([]byte, 1)); err != io.EOF { // an ignored filter would delete more than its sender meant
		return message.Refuse(message.CodeInvalid, "a deletion of history takes no body; it covers the conversation in its path, or else all")
	}
	conversation, err := parseConversationID(r)
	for deletion := (&message.HistoryDeletion{Conversation: conversation}); err == nil && !deletion.IsComplete; {
		extendDeadlines(w, requestTimeout)
		err = AwaitCommit(r.Context(), account.shard, func(now clock.Instant, service message.Service, done func(error)) {
			service.DeleteHistory(now, account.session, deletion, done)
		})
		if err == nil {
			err = runHistoryLoads(r.Context(), deletion.Loads)
		}
	}
	return writeResult(w, struct{}{}, err)
}

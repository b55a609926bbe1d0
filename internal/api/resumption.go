package api

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// A browser's EventSource reconnects with its first URL, whose ticket has long expired, and stops for good at any status
// but 200. The only thing that it updates is Last-Event-ID. So each event and keepalive of a ticket's stream is followed by an ID that
// holds the cursor and a resumption token, which extends that ticket. A URL alone, as in a log, still opens nothing after a minute.
const (
	// resumptionLifetime starts at the stream's last write. It is limited because some proxies log request headers.
	resumptionLifetime  = 15 * time.Minute
	resumptionSeparator = "|" // in no cursor
	lastEventIDHeader   = "Last-Event-ID"
)

// splitLastEventID returns empty strings for the parts that the header lacks.
func splitLastEventID(r *http.Request) (cursor, resumptionToken string) {
	cursor, resumptionToken, _ = strings.Cut(r.Header.Get(lastEventIDHeader), resumptionSeparator)
	return cursor, resumptionToken
}

// resumableWriter adds the resumption ID to each block of a write, which must consist of whole server-sent events. The ID is in a
// block without data, which dispatches no event, so the lastEventId that a page sees is always a plain cursor.
type resumableWriter struct {
	http.ResponseWriter
	tickets ticketSealer
	ticket  string
	cursor  string // of the last event; empty while the request's own "after" applies
}

func (h *Handler) newResumableWriter(w http.ResponseWriter, r *http.Request) *resumableWriter {
	cursor, _ := splitLastEventID(r)
	return &resumableWriter{w, h.tickets, r.URL.Query().Get("ticket"), cursor}
}

// Unwrap is for http.ResponseController.
func (w *resumableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *resumableWriter) Write(batch []byte) (int, error) {
	const idField = "id: "
	var output []byte
	token := w.tickets.sealResumption(w.ticket, time.Now())
	for block := range bytes.SplitAfterSeq(batch, []byte(serverSentEvents.suffix)) { // a connection can break within a batch
		if len(block) == 0 {
			continue
		} else if rest, hasID := bytes.CutPrefix(block, []byte(idField)); hasID {
			cursor, _, _ := bytes.Cut(rest, []byte("\n"))
			w.cursor = string(cursor)
		} else if bytes.HasPrefix(block, []byte(serverSentEvents.prefix)) { // an event without an ID would inherit the resumption ID
			output = fmt.Appendf(output, "%s%s\n", idField, w.cursor)
		}
		output = fmt.Appendf(output, "%s%s%s%s%s\n\n", block, idField, w.cursor, resumptionSeparator, token)
	}
	if _, err := w.ResponseWriter.Write(output); err != nil {
		return 0, err
	}
	return len(batch), nil
}

// deferResumption answers a temporary refusal of a reconnecting EventSource with an empty stream, after
// which the browser tries again. It reports false, and writes nothing, for any other request or error. It renews only a
// resumption token of this relay; any other may be an adopter's.
func (h *Handler) deferResumption(w http.ResponseWriter, r *http.Request, err error) bool {
	_, token := splitLastEventID(r)
	if token == "" || !isTemporary(err) || !acceptsServerSentEvents(r) {
		return false
	}
	reported := h.reportError(err)
	w.Header().Set("Content-Type", serverSentEvents.contentType)
	// The stream sets no "retry", which would outlast this refusal. Browsers wait a few seconds by default.
	if h.tickets.isResumable(r.URL.Query().Get("ticket"), token, time.Now()) {
		_, _ = fmt.Fprintf(h.newResumableWriter(w, r), ": %s\n\n", reported.Code) // fails only if the client has disconnected
	} else {
		_, _ = fmt.Fprintf(w, ": %s\nid: %s\n\n", reported.Code, r.Header.Get(lastEventIDHeader)) // a header has no line break
	}
	return true
}

func acceptsServerSentEvents(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), serverSentEvents.contentType)
}

package api

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	defaultPageLimit = 1000
	maxPageLimit     = 10000
	// maxResponseBytes ends a page before its limit.
	maxResponseBytes = 4 << 20
	maxWait          = 5 * time.Minute
)

// readEvents serves one account's events as a page or as server-sent events.
func (h *Handler) readEvents(w http.ResponseWriter, r *http.Request) (err error) {
	var account caller
	if ticket := r.URL.Query().Get("ticket"); ticket != "" {
		account, err = h.tickets.openTicket(ticket, r.PathValue("account"), time.Now())
	} else {
		account, err = h.authenticateAccount(r)
	}
	if err != nil {
		return err
	}
	return h.limitStreams(h.serveAccountFeed)(w, r, account)
}

func (h *Handler) serveAccountFeed(w http.ResponseWriter, r *http.Request, account caller) error {
	query := r.URL.Query()
	events, err := newFeed(h.backend, query.Get("types"))
	if err != nil {
		return err
	}
	after := message.Cursor(cmp.Or(r.Header.Get("Last-Event-ID"), query.Get("after")))
	h.backend.Do(func(_ clock.Instant, service message.Service) {
		// An empty read validates the cursor while an error can still be an HTTP status.
		if after, err = service.ReadEvents(account.session, after, 0, &events.page); err == nil {
			events.subscribeLocked(service, account, after)
		}
	})
	if err != nil {
		return err
	}
	defer events.close()
	if !strings.Contains(r.Header.Get("Accept"), serverSentEvents.contentType) {
		return h.writePage(w, r, events, after)
	}
	response := startResponseStream(w, r, serverSentEvents.contentType)
	defer response.close()
	if response.writeBatch([]byte(serverSentEvents.keepalive)) == nil {
		h.writeFeed(r.Context(), response, events, serverSentEvents)
	}
	return nil
}

func parseWait(text string) (time.Duration, error) {
	wait, err := time.ParseDuration(cmp.Or(text, "0"))
	if err != nil || wait < 0 {
		return 0, message.Refuse(message.CodeInvalid, `wait is %.40q, expected a duration such as "10s"`, text)
	}
	return min(wait, maxWait), nil
}

// pageBuilder accumulates the JSON of a client.EventPage.
type pageBuilder struct {
	output     []byte
	eventCount int
	limit      int
	cursor     message.Cursor
}

func (p *pageBuilder) isFull() bool {
	return p.eventCount >= p.limit || len(p.output) >= maxResponseBytes
}

// appendAvailable appends events until the page is full or the feed has no more.
func (p *pageBuilder) appendAvailable(events *feed) error {
	for !p.isFull() {
		for _, run := range events.readBatch(p.limit - p.eventCount) {
			if run.failure != nil {
				return run.failure
			}
			p.cursor = run.cursor
			for _, event := range events.getEvents(run) {
				if !events.filter.acceptsType(event.Type) {
					continue
				}
				if p.eventCount++; p.eventCount > 1 {
					p.output = append(p.output, ',')
				}
				p.output = appendEvent(p.output, run.source.handle, &event)
			}
		}
		select {
		case <-events.ready:
		default:
			return nil
		}
	}
	return nil
}

func (h *Handler) writePage(w http.ResponseWriter, r *http.Request, events *feed, after message.Cursor) error {
	query := r.URL.Query()
	limit, limitError := parseLimit(query, defaultPageLimit, maxPageLimit)
	wait, waitError := parseWait(query.Get("wait"))
	if err := cmp.Or(limitError, waitError); err != nil {
		return err
	}
	extendDeadlines(w, wait+requestTimeout)
	page := pageBuilder{output: []byte(`{"events":[`), limit: limit, cursor: after}
	expired := time.After(wait)
	for isWaiting := true; isWaiting; {
		if err := page.appendAvailable(events); err != nil {
			return err
		}
		if isWaiting = false; page.eventCount == 0 {
			select {
			case <-events.ready:
				isWaiting = true
			case <-expired:
			case <-r.Context().Done():
			case <-h.running.Done():
			}
		}
	}
	writeEncoded(w, http.StatusOK, append(append(append(page.output, `],"cursor":"`...), page.cursor...), `"}`...))
	return nil
}

// extendDeadlines replaces requestTimeout for a request that takes longer by design.
func extendDeadlines(w http.ResponseWriter, timeout time.Duration) {
	controller, deadline := http.NewResponseController(w), time.Now().Add(timeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // a failure shows in the next write
}

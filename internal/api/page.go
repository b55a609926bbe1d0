package api

import (
	"cmp"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	defaultPageLimit = 1000
	maxPageLimit     = 10000
	// maxResponseBytes and maxPageDuration end a page before its limit. The second gives a slow
	// client a shorter page, which it can read before its own timeout.
	maxResponseBytes = 4 << 20
	maxPageDuration  = 10 * time.Second
	maxWait          = 5 * time.Minute
	// With its default settings, nginx speaks HTTP/1.0 and gives 504 after 60 s without a response.
	maxHTTP10Wait = 45 * time.Second
	viaHTTP10     = "1.0 proxy" // marks such a request between a group's machines
)

func isHTTP10(r *http.Request) bool {
	return !r.ProtoAtLeast(1, 1) || isForwarded(r) && r.Header.Get("Via") == viaHTTP10
}

func parseWait(text string) (time.Duration, error) {
	wait, err := time.ParseDuration(cmp.Or(text, "0"))
	if err != nil || wait < 0 {
		return 0, message.Refuse(message.CodeInvalid, `wait is %.40q, expected a duration such as "10s"`, text)
	}
	return min(wait, maxWait), nil
}

// pageWriter writes the JSON of a client.EventPage as it reads the events, so that it holds one batch.
type pageWriter struct {
	response   http.ResponseWriter
	events     *feed
	ready      signal // the feed may have events
	limit      int
	eventCount int
	cursor     message.Cursor

	writtenBytes int
	startedAt    time.Time // of the first write
	hasFailed    bool      // a write has
}

func (h *Handler) writePage(w http.ResponseWriter, r *http.Request, account caller) error {
	query := r.URL.Query()
	filter, after, queryError := parseEventQuery(r, account)
	limit, limitError := parseLimit(query, defaultPageLimit, maxPageLimit)
	wait, waitError := parseWait(query.Get("wait"))
	if err := cmp.Or(queryError, limitError, waitError); err != nil {
		return err
	}
	if isHTTP10(r) {
		wait = min(wait, maxHTTP10Wait)
	}
	extendDeadlines(w, wait+requestTimeout)
	after = after.MakeAbsolute() // only a checkpoint has a relative cursor
	page := pageWriter{response: w, ready: newSignal(), limit: limit, cursor: after}
	page.events = newFeed(account.shard.shard, filter, page.ready.notify)
	defer page.events.close()
	page.events.subscribe(account, after)
	for expired, isReported := time.After(wait), false; ; {
		h.setTimeHeader(w)
		if err := page.writeAvailable(); err != nil || page.eventCount > 0 {
			return err
		}
		if wait > 0 && !isReported {
			reportAcceptance(w, r)
			isReported = true
		}
		select {
		case <-page.ready:
			continue
		case <-expired:
		case <-r.Context().Done():
		case <-h.running.Done():
		}
		h.setTimeHeader(w)
		page.writeEnd([]byte(pageStart))
		return nil
	}
}

const pageStart = `{"events":[`

func (p *pageWriter) isFull() bool {
	return p.eventCount >= p.limit || p.writtenBytes >= maxResponseBytes || p.hasFailed ||
		p.writtenBytes > 0 && time.Since(p.startedAt) >= maxPageDuration
}

// writeAvailable writes the whole page if the feed has an event for it, and otherwise nothing.
// A failure after the first event ends the page, and the next request reports it.
func (p *pageWriter) writeAvailable() (err error) {
	batch := allocateEventBatch(false)
	batch.output = append(batch.output, pageStart...)
	defer func() {
		batch.output = batch.output[:0]
		releaseEventBatch(batch, false)
	}()
	for hasMore := true; hasMore && err == nil && !p.isFull(); {
		p.events.readBatch(batch, p.limit-p.eventCount)
		err = p.appendRuns(batch)
		select {
		case <-p.ready:
		default:
			hasMore = false
		}
	}
	if p.eventCount == 0 {
		return err
	}
	p.writeEnd(batch.output)
	return nil
}

func (p *pageWriter) appendRuns(batch *eventBatch) error {
	for _, run := range batch.runs {
		if run.failure != nil {
			return run.failure
		}
		p.cursor = run.cursor
		for index := run.start; index < run.end; index++ {
			if event := &batch.page.Events[index]; p.events.filter.acceptsType(event.Type) {
				p.appendToPage(batch, run.source.handle, event)
			}
		}
	}
	return nil
}

func (p *pageWriter) appendToPage(batch *eventBatch, handle string, event *message.Event) {
	if p.eventCount > 0 {
		batch.output = append(batch.output, ',')
	}
	p.eventCount++
	batch.output = appendEvent(batch.output, handle, event)
	if len(batch.output) >= flushSize {
		p.writePart(batch.output)
		batch.output = batch.output[:0]
	}
}

func (p *pageWriter) writePart(part []byte) {
	if p.writtenBytes == 0 {
		p.startedAt = time.Now()
		p.response.Header().Set("Content-Type", "application/json")
		p.response.Header().Set("X-Accel-Buffering", "no") // otherwise nginx hides a slow client from isFull
	}
	extendDeadlines(p.response, requestTimeout)
	_, err := p.response.Write(part)
	p.writtenBytes += len(part)
	p.hasFailed = p.hasFailed || err != nil
}

func (p *pageWriter) writeEnd(output []byte) {
	output = append(append(append(output, `],"cursor":"`...), p.cursor...), `"}`...)
	if p.writtenBytes == 0 {
		writeEncoded(p.response, http.StatusOK, output)
	} else {
		p.writePart(append(output, '\n'))
	}
}

package api

import (
	"slices"
	"strings"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// accountQuantum is the most events read for one account before the next account is served.
	accountQuantum = 32
	// maxPageBytes ends a batch early when its bodies are large.
	maxPageBytes = 128 << 10
)

var eventTypes = []message.EventType{
	message.EventMessage, message.EventSent, message.EventDelivered, message.EventFailed, message.EventSettled, message.EventDataLoss,
}

// typeFilter lists the event types that a client requested. If it is empty, all pass.
type typeFilter []message.EventType

func parseTypeFilter(text string) (filter typeFilter, err error) {
	if text == "" {
		return nil, nil
	}
	for name := range strings.SplitSeq(text, ",") {
		if !slices.Contains(eventTypes, message.EventType(name)) {
			return nil, message.Refuse(message.CodeInvalid, "types contains %.40q, expected a comma-separated subset of %v", name, eventTypes)
		}
		filter = append(filter, message.EventType(name))
	}
	slices.Sort(filter)
	return slices.Compact(filter), nil
}

// acceptsType always accepts a data loss notice, which concerns events of every type.
func (f typeFilter) acceptsType(eventType message.EventType) bool {
	return len(f) == 0 || slices.Contains(f, eventType) || eventType == message.EventDataLoss
}

// subscription is one account's position in a feed.
type subscription struct {
	caller
	cursor      message.Cursor
	cancelWatch func()
	failure     error // ends the subscription when the feed reports it
	isQueued    bool
	isEnded     bool
	// omittedCount counts the events filtered out since the client last got a cursor.
	// Only the goroutine that encodes events accesses it.
	omittedCount int
}

// eventRun is a subscription's share of a batch: a range of the page, or its failure.
type eventRun struct {
	source     *subscription
	start, end int
	cursor     message.Cursor // after the range
	failure    error
}

// feed reads the events of many accounts round-robin. It stores cursors and one batch, never a
// backlog: unread events stay in the mailboxes, so a slow client costs constant memory.
type feed struct {
	backend Backend
	filter  typeFilter
	ready   signal // the queue is not empty

	// Guarded by the relay's mutex, as are the subscriptions.
	subscriptions map[string]*subscription   // by handle
	queue         deque.Deque[*subscription] // those that may have events or have a failure
	drained       signal                     // if not nil, the reader of commands waits for the queue to shrink

	// Owned by the goroutine that calls readBatch.
	page      message.Page
	runs      []eventRun
	limit     int
	fillBatch func(clock.Instant, message.Service) // f.fillBatchLocked, bound once
}

func newFeed(backend Backend, types string) (*feed, error) {
	filter, err := parseTypeFilter(types)
	f := &feed{backend: backend, filter: filter, ready: newSignal(), subscriptions: map[string]*subscription{}}
	f.fillBatch, f.page.OmitsSentDetails = f.fillBatchLocked, !filter.acceptsType(message.EventSent)
	return f, err
}

// subscribeLocked starts a subscription, which replaces any other of that handle.
func (f *feed) subscribeLocked(service message.Service, account caller, after message.Cursor) {
	f.endLocked(f.subscriptions[account.handle])
	added := &subscription{caller: account, cursor: after}
	added.cancelWatch, added.failure = service.Watch(account.session, func() { f.enqueueLocked(added) })
	f.subscriptions[account.handle] = added
	f.enqueueLocked(added)
}

func (f *feed) enqueueLocked(source *subscription) {
	if source.isQueued {
		return
	}
	source.isQueued = true
	if f.queue.PushBack(source); f.queue.Len() == 1 {
		f.ready.notify()
	}
}

// failLocked reports failure for handle, and ends its subscription if it has one.
func (f *feed) failLocked(handle string, failure error) {
	f.endLocked(f.subscriptions[handle])
	f.enqueueLocked(&subscription{caller: caller{handle: strings.Clone(handle)}, failure: failure})
}

func (f *feed) endLocked(source *subscription) {
	if source == nil || f.subscriptions[source.handle] != source {
		return
	}
	source.isEnded = true
	delete(f.subscriptions, source.handle)
	if source.cancelWatch != nil {
		source.cancelWatch()
	}
}

// readBatch returns runs with at most limit events in all. They are valid until the next call.
func (f *feed) readBatch(limit int) []eventRun {
	f.page.Reset()
	f.runs, f.limit = f.runs[:0], min(limit, maxBatchSize)
	f.backend.Do(f.fillBatch)
	return f.runs
}

func (f *feed) fillBatchLocked(_ clock.Instant, service message.Service) {
	for range maxBatchSize {
		if f.queue.Len() == 0 || len(f.page.Events) >= f.limit || len(f.page.Buffer) >= maxPageBytes {
			break
		}
		source := f.queue.PopFront()
		if source.isQueued = false; !source.isEnded {
			f.readRunLocked(service, source)
		}
	}
	if f.queue.Len() > 0 {
		f.ready.notify()
	}
	if f.drained != nil && !f.hasFailureBacklogLocked() {
		f.drained.notify()
		f.drained = nil
	}
}

func (f *feed) readRunLocked(service message.Service, source *subscription) {
	start := len(f.page.Events)
	quantum := min(accountQuantum, f.limit-start)
	if source.failure == nil {
		source.cursor, source.failure = service.ReadEvents(source.session, source.cursor, quantum, &f.page)
	}
	end := len(f.page.Events)
	f.runs = append(f.runs, eventRun{source, start, end, source.cursor, source.failure})
	if source.failure != nil {
		f.endLocked(source)
	} else if end-start == quantum {
		f.enqueueLocked(source)
	}
}

func (f *feed) getEvents(run eventRun) []message.Event { return f.page.Events[run.start:run.end] }

// close ends every subscription, a bounded number per hold of the mutex.
func (f *feed) close() {
	for hasMore := true; hasMore; {
		f.backend.Do(func(clock.Instant, message.Service) {
			remaining := 4 * maxBatchSize
			for _, source := range f.subscriptions {
				if remaining--; remaining < 0 {
					break
				}
				f.endLocked(source)
			}
			hasMore = len(f.subscriptions) > 0
		})
	}
}

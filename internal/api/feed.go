package api

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	// accountQuantum is the most events read for one account before the next account is served.
	accountQuantum = 32
	// maxPageBytes ends a batch early when its bodies are large. One body can exceed it.
	maxPageBytes = 96 << 10
	// maxLoadsPerBatch bounds the disk reads that precede the write of a batch.
	maxLoadsPerBatch = 64
	// maxQueuedEphemeralCount bounds what a subscription holds for a slow client, which loses the oldest.
	maxQueuedEphemeralCount = 32
)

var eventTypes = []message.EventType{
	message.EventMessage, message.EventSent, message.EventDelivered, message.EventFailed, message.EventSettled, message.EventDataLoss,
	message.EventTokenCreated, message.EventEphemeral,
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
	owner    *feed
	handle   string
	session  message.Session
	cursor   message.Cursor
	failure  error // ends the subscription when the feed reports it
	isQueued bool
	isEnded  bool
	// awaitedRenewal is the one until which the feed's leaseGate holds the subscription.
	awaitedRenewal uint64
	failureState   failureState
	ephemeral      []*message.Event // not yet in a batch
	checkpointState
}

// NotifyOfEvents implements message.Watcher.
func (s *subscription) NotifyOfEvents() { s.owner.enqueueLocked(s) }

// ReceiveEphemeral implements message.EphemeralWatcher.
func (s *subscription) ReceiveEphemeral(event *message.Event) {
	if s.owner.filter.acceptsType(message.EventEphemeral) {
		s.ephemeral = append(slices.Delete(s.ephemeral, 0, max(0, len(s.ephemeral)+1-maxQueuedEphemeralCount)), event)
		s.owner.enqueueLocked(s)
	}
}

// takeEphemeralLocked follows a successful read, which has checked the session. Each event repeats that read's cursor, so a
// client that stores or acknowledges the cursor of every event skips nothing.
func (f *feed) takeEphemeralLocked(source *subscription) {
	page := &f.batch.page
	for ; len(source.ephemeral) > 0 && len(page.Events) < f.limit; source.ephemeral = source.ephemeral[1:] {
		page.Events = append(page.Events, *source.ephemeral[0])
		page.Events[len(page.Events)-1].Cursor = source.cursor
	}
	if len(source.ephemeral) > 0 {
		f.enqueueLocked(source)
	} else {
		source.ephemeral = nil
	}
}

// eventRun is a subscription's share of a batch: a range of the page, or its failure.
type eventRun struct {
	source     *subscription
	start, end int
	cursor     message.Cursor // after the range
	failure    error
}

// pendingLoad is the disk read that a subscription needs before its next event.
type pendingLoad struct {
	source *subscription
	run    func()
}

// eventBatch holds the events of one read, and their encoded form. A client has one only during a write.
type eventBatch struct {
	page   message.Page
	runs   []eventRun
	loads  []pendingLoad // empty outside readBatch
	output []byte        // empty while the batch is in the pool
}

// feed reads the events of one shard's accounts round-robin. It stores cursors, never a backlog:
// unread events stay in the mailboxes, so a slow client costs constant memory.
type feed struct {
	shard        Shard
	filter       typeFilter
	notify       func()                               // called under the shard's mutex when the queue is not empty
	gate         *leaseGate                           // nil if the subscriptions need none
	knownAdopter *atomic.Pointer[message.Destination] // see adopterSet; nil unless isStream
	// sendsInitialCursor makes a subscription without a cursor start with a checkpoint, unless it starts with an event.
	sendsInitialCursor bool
	// isStream lets a batch be empty while a subscription waits for a stalled disk.
	isStream bool

	// Guarded by the shard's mutex, as are the subscriptions.
	subscriptions map[string]*subscription   // by handle
	queue         deque.Deque[*subscription] // those that may have events or have a failure
	drained       signal                     // if not nil, the reader of commands waits for the queue to shrink
	// stalled is nil unless a load has exceeded stalledLoadTimeout. It holds the subscriptions that wait for the disk.
	stalled map[*subscription]struct{}
	// interrupted has the handles whose subscription a temporary failure has ended. Their acknowledgements may be in transit.
	interrupted map[string]bool
	// Scratch space of prefetchLocked.
	upcoming         []*subscription
	upcomingSessions []*message.Session

	// Owned by the goroutine that calls readBatch.
	batch            *eventBatch
	limit, byteLimit int
	turns            turnSizer
	fillBatch        func(message.Service) // f.fillBatchLocked, bound once
}

func newFeed(shard Shard, filter typeFilter, notify func()) *feed {
	f := &feed{shard: shard, filter: filter, notify: notify, subscriptions: map[string]*subscription{}}
	f.fillBatch = f.fillBatchLocked
	return f
}

// subscribe starts the only subscription of a feed.
func (f *feed) subscribe(account caller, after message.Cursor) {
	f.shard.Query(func(service message.Service) { f.subscribeLocked(service, account.handle, account.session, after) })
}

// subscribeLocked starts a subscription, which replaces any other of that handle.
func (f *feed) subscribeLocked(service message.Service, handle string, session message.Session, after message.Cursor) {
	f.endLocked(service, f.subscriptions[handle])
	added := &subscription{owner: f, handle: strings.Clone(handle), session: session, cursor: message.Cursor(strings.Clone(string(after)))}
	added.failure, added.awaitedRenewal = service.Watch(session, added), f.gate.requestRenewalLocked()
	added.isRelative = after.IsRelative()
	added.needsInitialCursor = f.sendsInitialCursor && after == ""
	added.needsCheckpoint = service.IsTokenDormant(session) // only an acknowledgement ends that
	f.subscriptions[added.handle] = added
	f.enqueueLocked(added)
}

func (f *feed) enqueueLocked(source *subscription) {
	if source.isQueued {
		return
	}
	source.isQueued = true
	f.queue.PushBack(source)
	if f.queue.Len() == 1 {
		f.notify()
	}
}

func (f *feed) enqueueFailureLocked(handle string, failure error) {
	f.enqueueLocked(&subscription{handle: strings.Clone(handle), failure: failure, failureState: failureConfirmed})
}

// refuseSubscriptionLocked is enqueueFailureLocked for a failure that must pass the gate. Until then it counts as the
// subscription of handle, which a later command replaces.
func (f *feed) refuseSubscriptionLocked(handle string, failure error) {
	if f.gate == nil {
		f.enqueueFailureLocked(handle, failure)
		return
	}
	refused := &subscription{owner: f, handle: strings.Clone(handle), failure: failure}
	f.subscriptions[refused.handle] = refused
	f.enqueueLocked(refused)
}

func (f *feed) endLocked(service message.Service, source *subscription) {
	if source == nil || f.subscriptions[source.handle] != source {
		return
	}
	source.isEnded = true
	if f.gate != nil {
		delete(f.gate.held, source)
		delete(f.gate.failed, source)
	}
	delete(f.stalled, source)
	delete(f.subscriptions, source.handle)
	service.Unwatch(source.session, source)
}

// readBatch fills batch with at most limit events.
func (f *feed) readBatch(batch *eventBatch, limit int) {
	batch.page.Reset()
	batch.page.OmitsSentDetails = !f.filter.acceptsType(message.EventSent)
	batch.page.StopsAtDisk = true
	batch.runs = batch.runs[:0]
	f.batch, f.limit = batch, limit
	f.turns.startWait()
	f.shard.Query(f.fillBatch)
	f.batch = nil
	f.runLoads(batch.loads) // for the next batch, which fillBatchLocked has announced
	batch.loads = nil
}

// countFreeEvents returns the number of events that the batch can take even if each has the largest body.
func (f *feed) countFreeEvents() int {
	if len(f.batch.loads) == maxLoadsPerBatch {
		return 0
	}
	freeBytes := f.byteLimit - len(f.batch.page.Buffer)
	return min(f.limit-len(f.batch.page.Events), (freeBytes+message.MaxBodySize-1)/message.MaxBodySize)
}

func (f *feed) fillBatchLocked(service message.Service) {
	unitCount := f.turns.startTurnLocked(len(f.subscriptions))
	f.limit, f.byteLimit = min(f.limit, unitCount*maxBatchSize), unitCount*maxPageBytes
	f.queue.SetBaseCap(min(f.queue.Cap(), maxBatchSize)) // or it would shrink and grow in every batch
	for count := range max(f.limit, maxBatchSize) {
		if f.queue.Len() == 0 || f.countFreeEvents() <= 0 {
			break
		}
		if count%message.PrefetchCount == 0 {
			f.prefetchLocked(service, min(f.queue.Len(), message.PrefetchCount), f.queue.At)
		}
		source := f.queue.PopFront()
		source.isQueued = false
		if !source.isEnded && !f.gate.isHeldLocked(service, source) {
			f.readRunLocked(service, source)
		}
	}
	for _, load := range f.batch.loads {
		f.enqueueLocked(load.source)
	}
	f.turns.endTurnLocked(f.batch, f.queue.Len() > 0)
	if f.queue.Len() > 0 {
		f.notify()
	}
	if f.drained != nil && !f.hasFailureBacklogLocked() {
		f.drained.notify()
		f.drained = nil
	}
}

// prefetchLocked precedes reads or acknowledgements of count subscriptions. getSubscription may return nil.
func (f *feed) prefetchLocked(service message.Service, count int, getSubscription func(index int) *subscription) {
	if count == 1 { // so that the feed of one account has no buffers
		return
	}
	f.upcoming, f.upcomingSessions = f.upcoming[:0], f.upcomingSessions[:0]
	for index := range count {
		if source := getSubscription(index); source != nil {
			prefetch.Object(source)
			f.upcoming, f.upcomingSessions = append(f.upcoming, source), append(f.upcomingSessions, &source.session)
		}
	}
	for _, source := range f.upcoming {
		prefetch.String(source.cursor)
		prefetch.String(source.handle)
	}
	service.PrefetchSessions(f.upcomingSessions)
}

// readRunLocked ends a run at an event that is on the disk. The batch continues with other accounts.
func (f *feed) readRunLocked(service message.Service, source *subscription) {
	page := &f.batch.page
	start, hasMore := len(page.Events), true
	for hasMore && source.failure == nil {
		previousCount := len(page.Events)
		limit := min(start+accountQuantum-previousCount, f.countFreeEvents())
		if limit <= 0 {
			f.enqueueLocked(source)
			break
		}
		cursor, err := service.ReadEvents(source.session, source.cursor, limit, page)
		if err != nil && previousCount > start { // the events so far precede the failure
			f.enqueueLocked(source)
			break
		}
		source.cursor, source.failure, hasMore = cursor, err, len(page.Events) == previousCount+limit
		if err == nil && len(source.ephemeral) > 0 {
			f.takeEphemeralLocked(source)
		}
		if page.Load != nil {
			f.addLoadLocked(pendingLoad{source, page.Load})
			page.Load, hasMore = nil, false
		}
	}
	if f.gate.holdFailureLocked(source) {
		return
	}
	f.batch.runs = append(f.batch.runs, eventRun{source, start, len(page.Events), source.cursor, source.failure})
	if isTemporary(source.failure) && f.subscriptions[source.handle] == source {
		if f.interrupted == nil {
			f.interrupted = map[string]bool{}
		}
		f.interrupted[source.handle] = true
	}
	if source.failure != nil {
		f.endLocked(service, source)
	}
}

// close ends every subscription, a bounded number per hold of the mutex.
func (f *feed) close() {
	for hasMore := true; hasMore; {
		f.shard.Query(func(service message.Service) {
			remainingCount := 4 * maxBatchSize
			for _, source := range f.subscriptions {
				if remainingCount == 0 {
					break
				}
				remainingCount--
				f.endLocked(service, source)
			}
			hasMore = len(f.subscriptions) > 0
		})
	}
}

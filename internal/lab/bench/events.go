package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	reconnectDelay = 100 * time.Millisecond
	// An account acknowledges at once after earlyAcknowledgementCount events, as a client.Follower does.
	earlyAcknowledgementCount = 1024
)

// subscription is the read position of one account.
type subscription struct {
	account    workload.Account
	cursor     string
	isDirty    bool // cursor is not acknowledged
	hasEnded   bool // by an error; an acknowledgement would be refused, and a second subscription would repeat events
	eventCount int
}

// eventReader follows the events of some accounts of one relay on one stream, across its restarts.
type eventReader struct {
	relay    *relayClient
	opener   *streamOpener
	byHandle map[string]*subscription

	mutex        sync.Mutex // guards the lists and the subscriptions' contents
	dirty        []*subscription
	unsubscribed []*subscription
}

// startEventReaders starts as many readers as the relay's limit on subscriptions requires with one shard.
func startEventReaders(ctx context.Context, relay *relayClient) {
	if relay.group != nil {
		relay.group.startEventReaders(ctx)
		return
	}
	for accounts := range slices.Chunk(relay.accounts, client.MaxSubscriptions) {
		startEventReader(ctx, relay, accounts, relay.opener)
	}
}

func startEventReader(ctx context.Context, relay *relayClient, accounts []workload.Account, opener *streamOpener) {
	r := relay.run
	reader := &eventReader{relay: relay, opener: opener, byHandle: make(map[string]*subscription, len(accounts))}
	r.record(func(recorder *history.Recorder, _ time.Duration) {
		for _, account := range accounts {
			reader.byHandle[r.load.Handles[account]] = &subscription{account: account, cursor: recorder.GetCursor(account)}
		}
	})
	r.workers.Go(func() {
		for {
			if relay.group != nil || relay.IsRunning() {
				reader.followStream(ctx)
			}
			if !clock.Sleep(ctx, reconnectDelay) {
				return
			}
		}
	})
}

// followStream reads one connection until it ends.
func (e *eventReader) followStream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := openStream(e.opener, func(opener *client.Account) (*client.EventStream, error) {
		return opener.OpenEventStream(ctx, e.relay.run.listEventTypes()...)
	})
	if err != nil {
		return
	}
	e.unsubscribed = slices.Collect(maps.Values(e.byHandle))
	var writer sync.WaitGroup
	writer.Go(func() { e.writeCommands(ctx, stream) })
	// A write can block, and reading must not wait for it. The periodic acknowledgement covers a dropped one.
	earlyCursors := make(chan client.AccountCursor, maxBatchSize)
	writer.Go(func() {
		for cursor := range earlyCursors {
			_ = stream.Acknowledge(cursor) // Receive reports a failure
		}
	})
	var event client.Event
	var converted message.Event
	for stream.Receive(&event) == nil {
		for e.relay.isReadingSuspended.Load() && ctx.Err() == nil {
			clock.Sleep(ctx, reconnectDelay)
		}
		isAcknowledgementDue := e.handleEvent(&event, &converted)
		if isAcknowledgementDue && len(earlyCursors) < cap(earlyCursors) {
			earlyCursors <- client.AccountCursor{Account: event.Account, Cursor: event.Cursor}
		}
	}
	close(earlyCursors)
	cancel()
	stream.Close()
	writer.Wait()
}

// writeCommands subscribes, and then periodically acknowledges and renews failed subscriptions.
func (e *eventReader) writeCommands(ctx context.Context, stream *client.EventStream) {
	interval := e.relay.run.options.AcknowledgeInterval
	for delay := rand.N(interval); ; delay = interval { // the relays must not all acknowledge at once
		if stream.Subscribe(e.takeSubscriptions()...) != nil || !clock.Sleep(ctx, delay) ||
			stream.Acknowledge(e.takeAcknowledgements()...) != nil {
			return
		}
	}
}

func (e *eventReader) takeSubscriptions() (cursors []client.AccountCursor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, s := range e.unsubscribed {
		s.hasEnded = false
		cursors = append(cursors, client.AccountCursor{Account: e.relay.run.load.Handles[s.account], Token: e.relay.run.tokens[s.account], Cursor: s.cursor})
	}
	e.unsubscribed = nil
	return cursors
}

func (e *eventReader) takeAcknowledgements() (cursors []client.AccountCursor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.dirty = slices.DeleteFunc(e.dirty, func(s *subscription) bool {
		if !s.hasEnded {
			s.isDirty = false
			cursors = append(cursors, client.AccountCursor{Account: e.relay.run.load.Handles[s.account], Cursor: s.cursor})
		}
		return !s.isDirty
	})
	return cursors
}

// handleEvent records event. converted is scratch space.
func (e *eventReader) handleEvent(event *client.Event, converted *message.Event) (isAcknowledgementDue bool) {
	s := e.byHandle[event.Account]
	if s == nil || event.Type == client.EventError {
		e.handleError(event, s)
		return false
	}
	e.relay.recordEvent(s.account, event, converted)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s.cursor = event.Cursor
	if !s.isDirty {
		s.isDirty, e.dirty = true, append(e.dirty, s)
	}
	s.eventCount++
	return s.eventCount%earlyAcknowledgementCount == 0
}

// recordEvent adds an event of account to the history. converted is scratch space.
func (c *relayClient) recordEvent(account workload.Account, event *client.Event, converted *message.Event) {
	r := c.run
	if event.Type == client.EventDataLoss {
		r.monitor.addProblem(fmt.Errorf("relay %d reported data loss to account %q", c.Index, event.Account))
	}
	isObservation := convertEvent(event, converted)
	c.observe(func(batch *history.Batch, now time.Duration) {
		if isObservation {
			batch.RecordEvent(now, account, converted)
		}
		if r.isSharded() {
			batch.RecordCursor(now, account, event.Cursor)
		}
	})
}

// listEventTypes returns the types that the clients read, or nil for all.
func (r *run) listEventTypes() []client.EventType {
	if r.options.SentEvents {
		return nil
	}
	return []client.EventType{client.EventMessage, client.EventDelivered, client.EventFailed, client.EventSettled}
}

func (e *eventReader) handleError(event *client.Event, s *subscription) {
	cause := "unknown_account"
	if event.Error != nil {
		cause = string(event.Error.Code)
	}
	e.relay.run.monitor.countStreamError(cause)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if s == nil || s.hasEnded {
		return
	}
	s.hasEnded, e.unsubscribed = true, append(e.unsubscribed, s)
	if code := client.Code(cause); s.cursor != "" && (code == client.CodeCursorExpired || code == client.CodeInvalid) {
		e.relay.run.monitor.addProblem(fmt.Errorf("relay %d refused the cursor that it gave to account %q: %w", e.relay.Index, event.Account, event.Error))
	}
	if client.Code(cause) == client.CodeTooLarge { // the checker would count the unread messages as lost
		e.relay.run.monitor.addProblem(fmt.Errorf("relay %d refused the subscription of account %q: %w", e.relay.Index, event.Account, event.Error))
	}
}

// convertEvent fills converted, reusing its body. It returns false for an event about no message.
func convertEvent(event *client.Event, converted *message.Event) bool {
	*converted = message.Event{
		Type: message.EventType(event.Type), Peer: cmp.Or(event.From, event.To), Epoch: event.Epoch, Hops: event.Hops, Outcome: message.Outcome(event.Delivery),
		Content: message.Content{Body: append(converted.Body[:0], event.Body...), ContentType: event.ContentType, Thread: event.Thread},
	}
	if event.Recipients != nil {
		converted.NamedRecipients = &message.NamedRecipients{Names: event.Recipients}
	}
	if event.ReplyTo != "" {
		_ = converted.ReplyTo.UnmarshalText([]byte(event.ReplyTo)) // no row has one, so the checker reports it
	}
	return event.ID != "" && converted.ID.UnmarshalText([]byte(event.ID)) == nil
}

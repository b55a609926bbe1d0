package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// maxUnreadFailures bounds the queue entries of a feed that are not live subscriptions.
const maxUnreadFailures = 256

// streamCommand is a decoded request line.
type streamCommand struct {
	client.StreamCommand
	tokenHash message.TokenHash
}

// eventStream serves the events of many accounts. Each shard's events are read and encoded in parallel.
type eventStream struct {
	handler  *Handler
	opener   caller
	response *stream
	filter   typeFilter
	retrying sync.WaitGroup
	remote   *remoteEvents // nil unless it splits its commands among the shards of a group

	sendsInitialCursor      bool // see feed
	initialPlacementVersion uint64

	mutex    sync.Mutex                      // held while a batch of commands is applied
	parts    []*eventStreamPart              // by shard index
	waiting  map[string]*waitingSubscription // by handle; nil unless retryUntilEmpty runs
	applying sync.WaitGroup
	adopted  adoptedEvents
}

// eventStreamPart is the state of an eventStream in one shard.
type eventStreamPart struct {
	pump
	applying *sync.WaitGroup
	commands []*streamCommand // to apply
	// unmatched holds the commands that applyCommandLocked could not apply.
	unmatched []*streamCommand
	drained   signal // if not nil, the feed has too many unread failures until this signal

	subscriptionCount int // after the latest commands
}

// newEventStream returns a stream that lacks only its response.
func (h *Handler) newEventStream(r *http.Request, opener caller) (*eventStream, error) {
	filter, err := parseTypeFilter(r.URL.Query().Get("types"))
	if err != nil {
		return nil, err
	}
	s := &eventStream{handler: h, opener: opener, filter: filter, initialPlacementVersion: h.backend.GetPlacementVersion()}
	if h.remote != nil && !opener.isRemote {
		s.remote = &remoteEvents{owner: s, query: r.URL.Query().Encode(), subscribedShards: map[uint64]uint8{}}
	}
	s.adopted.query = r.URL.Query()
	s.sendsInitialCursor, err = parseFlag(r.URL.Query(), "initial_cursor")
	return s, err
}

// close follows the end of the response's context.
func (s *eventStream) close() {
	s.retrying.Wait()
	for _, part := range s.parts {
		if s.handler.running.Err() == nil { // otherwise the shard ends too, and a handover would wait 2 µs for each subscription
			part.events.close()
		}
	}
	if s.remote != nil {
		s.remote.close()
	}
}

func (h *Handler) serveEventStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	s, err := h.newEventStream(r, opener)
	if err != nil {
		return err
	}
	response, body, err := h.openCommandStream(w, r, opener)
	if err != nil {
		return err
	}
	defer response.close()
	defer watchRevocation(opener, response).close()
	defer context.AfterFunc(r.Context(), func() { response.end(nil) })()
	s.response = response
	defer s.close()
	// The end of the request ends only the commands, so a client need not be full-duplex.
	if err := s.serveCommands(ndjson.NewReader(body)); !errors.Is(err, io.EOF) {
		response.end(err)
	}
	opener.releaseBody()
	<-response.ctx.Done()
	return nil
}

// getPart adds the parts up to index if they are missing.
func (s *eventStream) getPart(index int) *eventStreamPart {
	for len(s.parts) <= index {
		part := &eventStreamPart{pump: pump{stream: s.response}, applying: &s.applying}
		part.attachFeed(s.handler.getShard(len(s.parts)), s.filter)
		part.events.sendsInitialCursor = s.sendsInitialCursor
		s.parts = append(s.parts, part)
	}
	return s.parts[index]
}

func (s *eventStream) getBatchSize() int { return maxBatchSize * s.handler.countShards() }

// serveCommands applies request lines until one is malformed or the request ends. Lines are read
// ahead while the shards apply earlier ones, so each pass takes more of them the longer it lasts.
func (s *eventStream) serveCommands(reader *ndjson.Reader) error {
	queue := newCommandQueue(s.handler.countShards())
	var applier sync.WaitGroup
	defer applier.Wait()
	defer queue.close()
	applier.Go(func() {
		for batches := queue.takeBatches(); batches != nil; batches = queue.takeBatches() {
			_ = s.applyBatches(batches) // fails only once the stream has ended, which interrupts the reader
			queue.resize(s.handler.countShards(), s.countSubscriptions())
		}
	})
	var texts [][]byte
	for lineCount := 0; s.response.ctx.Err() == nil; lineCount += len(texts) {
		var err error
		texts, err = reader.ReadBatch(texts[:0], s.getBatchSize())
		if errors.Is(err, ndjson.ErrLineTooLong) {
			return errLineTooLong
		} else if err != nil {
			return err
		}
		batch := commandBatchPool.Get().(*commandBatch)
		if err = batch.decodeCommands(texts, lineCount, &s.opener); err == nil && s.remote != nil {
			err = s.remote.forwardCommands(batch, texts)
		}
		if err != nil {
			return err
		}
		queue.pushBatch(batch)
	}
	return nil
}

func (s *eventStream) countSubscriptions() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, part := range s.parts {
		count += part.subscriptionCount
	}
	return count
}

// commandBatch is the commands of one read. Their strings alias text.
type commandBatch struct {
	text     []byte
	commands []streamCommand
	// Scratch space of routeCommands.
	handles      []string
	shardIndexes []int
}

var commandBatchPool = sync.Pool{New: func() any { return new(commandBatch) }}

// decodeCommands copies texts, the first of which is line firstNumber of the stream.
func (b *commandBatch) decodeCommands(texts [][]byte, firstNumber int, opener *caller) error {
	b.text, b.commands = b.text[:0], b.commands[:0]
	for index, text := range texts {
		b.text, b.commands = append(b.text, text...), append(b.commands, streamCommand{})
		command := &b.commands[index]
		if err := decodeCommand(b.text[len(b.text)-len(text):], &command.StreamCommand); err != nil {
			return message.Refuse(message.CodeInvalid, "command %d: %v", firstNumber+index, err)
		}
		command.tokenHash = opener.selectToken(command.Token)
	}
	return nil
}

// applyBatches returns the batches to their pool.
func (s *eventStream) applyBatches(batches []*commandBatch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, batch := range batches {
		for index := range batch.commands {
			if batch.commands[index].Operation == client.OperationSubscribe {
				s.takeWaiting(batch.commands[index].Account)
			}
		}
		s.routeCommands(batch)
	}
	err := s.applyCommands()
	for _, batch := range batches {
		commandBatchPool.Put(batch)
	}
	return err
}

func decodeCommand(text []byte, command *client.StreamCommand) error {
	if err := decodeJSON(text, command); err != nil {
		return err
	}
	switch operation := command.Operation; {
	case command.Account == "" || len(command.Account) > maxHandleSize:
		return errors.New(`field "account" must be an account's handle`)
	case operation == client.OperationAcknowledge && command.Cursor == "":
		return errCursorMissing
	case operation != client.OperationSubscribe && operation != client.OperationUnsubscribe && operation != client.OperationAcknowledge:
		return errors.New(`field "op" must be "subscribe", "unsubscribe" or "ack"`)
	}
	return nil
}

// applyCommands applies the commands of all parts in parallel.
func (s *eventStream) applyCommands() error {
	s.endReplacedSubscriptions()
	for index, part := range s.parts {
		if len(part.commands) > 0 {
			s.applying.Add(1)
			s.handler.getShard(index).pushCommands(part)
		}
	}
	s.applying.Wait()
	for _, part := range s.parts {
		for _, command := range part.unmatched {
			s.applyUnmatched(part, command)
		}
		clear(part.commands)
		clear(part.unmatched)
		part.commands, part.unmatched = part.commands[:0], part.unmatched[:0]
	}
	return s.waitForFailuresToDrain(s.response.ctx)
}

// applyUnmatched tries the waiting subscriptions, and then the other shards: after a rename, a
// subscription's handle no longer leads to its shard.
func (s *eventStream) applyUnmatched(searched *eventStreamPart, command *streamCommand) {
	if s.adopted.forwardCommand(s, command) {
		return
	}
	isMatched, failure := s.deferCommand(command), errNoSubscription
	if command.Operation == client.OperationSubscribe {
		failure = errShardNotReady
	}
	for _, part := range s.parts {
		if part != searched && !isMatched && command.Operation != client.OperationSubscribe {
			part.events.shard.Do(func(now clock.Instant, service message.Service) {
				isMatched = part.events.applyCommandLocked(now, service, command)
			})
		}
	}
	for _, part := range s.parts { // like a temporary refusal in acknowledgeLazily
		if !isMatched && command.Operation == client.OperationAcknowledge {
			part.events.shard.Query(func(message.Service) { isMatched = part.events.interrupted[command.Account] })
		}
	}
	if !isMatched && command.Operation != client.OperationUnsubscribe {
		searched.events.shard.Query(func(message.Service) {
			searched.events.enqueueFailureLocked(command.Account, failure)
			searched.checkFailureBacklogLocked()
		})
	}
}

var (
	errNoSubscription       = message.Refuse(message.CodeInvalid, "ack needs a subscription of the account on this stream")
	errTooManySubscriptions = message.Refuse(message.CodeTooLarge, "the stream has the limit of %d subscriptions", client.MaxSubscriptions)
	errShardNotReady        = message.Refuse(message.CodeNotReady, "the account's shard is not ready, and too many subscriptions wait for it")
)

func (s *eventStream) waitForFailuresToDrain(ctx context.Context) error {
	for _, part := range s.parts {
		if part.drained != nil {
			select {
			case <-part.drained:
				part.drained = nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (p *eventStreamPart) runLocked(now clock.Instant, service message.Service, _ int) int {
	defer p.applying.Done()
	for commands := range slices.Chunk(p.commands, message.PrefetchCount) {
		p.events.prefetchLocked(service, len(commands), func(index int) *subscription { return p.events.subscriptions[commands[index].Account] })
		for _, command := range commands {
			if !p.events.applyCommandLocked(now, service, command) {
				p.unmatched = append(p.unmatched, command)
			}
		}
	}
	p.checkFailureBacklogLocked()
	p.subscriptionCount = len(p.events.subscriptions)
	return len(p.commands)
}

func (p *eventStreamPart) checkFailureBacklogLocked() {
	if p.events.hasFailureBacklogLocked() {
		p.drained = newSignal()
		p.events.drained = p.drained
	}
}

func (f *feed) hasFailureBacklogLocked() bool {
	return f.queue.Len() > len(f.subscriptions)+maxUnreadFailures
}

// applyCommandLocked returns false if the command needs a subscription that this feed lacks, or is a
// subscription for which the shard is not ready, or whose token an adopter may know.
func (f *feed) applyCommandLocked(now clock.Instant, service message.Service, command *streamCommand) (isMatched bool) {
	existing := f.subscriptions[command.Account]
	switch {
	case command.Operation == client.OperationSubscribe:
		session, err := authenticateLocked(service, command.Account, command.tokenHash)
		f.endLocked(service, existing)
		switch {
		case message.HasCode(err, message.CodeNotReady) || message.HasCode(err, message.CodeUnauthorized) && f.knownAdopter.Load() != nil:
			return false
		case len(f.subscriptions) >= client.MaxSubscriptions:
			f.enqueueFailureLocked(command.Account, errTooManySubscriptions)
		case err == nil:
			f.subscribeLocked(service, command.Account, session, message.Cursor(command.Cursor))
		default:
			f.refuseSubscriptionLocked(command.Account, err)
		}
	case existing == nil:
		return false
	case command.Operation == client.OperationUnsubscribe:
		f.endLocked(service, existing)
	case existing.failure == nil:
		if err := acknowledgeLazily(now, service, existing.session, command.Cursor); err != nil {
			existing.failure = err
			f.enqueueLocked(existing)
		}
	}
	return true
}

// acknowledgeLazily ignores a temporary refusal: the next acknowledgement includes this one. That of an adopted account lasts.
func acknowledgeLazily(now clock.Instant, service message.Service, session message.Session, cursor string) error {
	if err := service.AcknowledgeLazily(now, session, message.Cursor(cursor)); !isTemporary(err) || findAdoption(err) != nil {
		return err
	}
	return nil
}

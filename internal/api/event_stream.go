package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	// maxSubscriptions bounds the subscriptions of a stream in each shard.
	maxSubscriptions = 1 << 18
	// maxUnreadFailures bounds the queue entries of a feed that are not live subscriptions.
	maxUnreadFailures = 256
)

// streamCommand is a decoded request line. Its strings alias the stream's read buffer.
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
	parts    []*eventStreamPart // by shard index
	commands []streamCommand
	applying sync.WaitGroup
}

// eventStreamPart is the state of an eventStream in one shard.
type eventStreamPart struct {
	pump
	applying *sync.WaitGroup
	commands []*streamCommand // to apply
	// unmatched holds the commands whose account has no subscription in this shard.
	unmatched []*streamCommand
	drained   signal // if not nil, the feed has too many unread failures until this signal
}

func (h *Handler) serveEventStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	filter, err := parseTypeFilter(r.URL.Query().Get("types"))
	if err != nil {
		return err
	}
	response, body, err := h.openResponseStream(w, r, eventLines)
	if err != nil {
		return err
	}
	defer response.close()
	defer context.AfterFunc(r.Context(), func() { response.end(nil) })()
	s := &eventStream{handler: h, opener: opener, response: response, filter: filter}
	defer func() {
		for _, part := range s.parts {
			part.events.close()
		}
	}()
	// The end of the request ends only the commands, so a client need not be full-duplex.
	if err := s.readCommands(response.ctx, ndjson.NewReader(body)); !errors.Is(err, io.EOF) {
		response.end(err)
	}
	s.commands = nil
	<-response.ctx.Done()
	return nil
}

// getPart adds the parts up to index if they are missing.
func (s *eventStream) getPart(index int) *eventStreamPart {
	for len(s.parts) <= index {
		part := &eventStreamPart{pump: pump{stream: s.response}, applying: &s.applying}
		part.attachFeed(s.handler.backend.GetShard(len(s.parts)), s.filter)
		s.parts = append(s.parts, part)
	}
	return s.parts[index]
}

// readCommands applies request lines until one is malformed or the request ends.
func (s *eventStream) readCommands(ctx context.Context, reader *ndjson.Reader) (err error) {
	var texts [][]byte
	for lineCount := 0; ; lineCount += len(texts) {
		texts, err = reader.ReadBatch(texts[:0], maxBatchSize*s.handler.backend.ShardCount())
		if errors.Is(err, ndjson.ErrLineTooLong) {
			return errLineTooLong
		} else if err != nil {
			return err
		}
		s.commands = append(s.commands[:0], make([]streamCommand, len(texts))...)
		for index, text := range texts {
			command := &s.commands[index]
			if err := decodeCommand(text, &command.StreamCommand); err != nil {
				return message.Refuse(message.CodeInvalid, "command %d: %v", lineCount+index, err)
			}
			command.tokenHash = s.opener.selectToken(command.Token)
			part := s.getPart(s.handler.backend.FindShard(command.Account))
			part.commands = append(part.commands, command)
		}
		s.applyCommands()
		if err := s.waitForFailuresToDrain(ctx); err != nil {
			return err
		}
	}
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
func (s *eventStream) applyCommands() {
	for index, part := range s.parts {
		if len(part.commands) > 0 {
			s.applying.Add(1)
			s.handler.getShard(index).pushTask(part)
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
}

// applyUnmatched looks for the subscription in the other shards: after a rename, its handle no
// longer leads to its shard.
func (s *eventStream) applyUnmatched(searched *eventStreamPart, command *streamCommand) {
	isMatched := false
	for _, part := range s.parts {
		if part != searched && !isMatched {
			part.events.shard.Do(func(now clock.Instant, service message.Service) {
				isMatched = part.events.applyCommandLocked(now, service, command)
			})
		}
	}
	if !isMatched && command.Operation == client.OperationAcknowledge {
		searched.events.shard.Query(func(message.Service) {
			searched.events.enqueueFailureLocked(command.Account, errNoSubscription)
			searched.checkFailureBacklogLocked()
		})
	}
}

var errNoSubscription = message.Refuse(message.CodeInvalid, "ack needs a subscription of the account on this stream")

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
	for _, command := range p.commands {
		if !p.events.applyCommandLocked(now, service, command) {
			p.unmatched = append(p.unmatched, command)
		}
	}
	p.checkFailureBacklogLocked()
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

// applyCommandLocked returns false if the command needs a subscription that this feed lacks.
func (f *feed) applyCommandLocked(now clock.Instant, service message.Service, command *streamCommand) (isMatched bool) {
	existing := f.subscriptions[command.Account]
	switch {
	case command.Operation == client.OperationSubscribe:
		session, err := service.Authenticate(command.Account, command.tokenHash)
		if err == nil && existing == nil && len(f.subscriptions) >= maxSubscriptions {
			err = message.Refuse(message.CodeTooLarge, "the stream has the limit of %d subscriptions", maxSubscriptions)
		}
		if err != nil {
			f.endLocked(existing)
			f.enqueueFailureLocked(command.Account, err)
		} else {
			f.subscribeLocked(service, command.Account, session, message.Cursor(command.Cursor))
		}
	case existing == nil:
		return false
	case command.Operation == client.OperationUnsubscribe:
		f.endLocked(existing)
	default:
		if err := acknowledgeLazily(now, service, existing.session, command.Cursor); err != nil {
			existing.failure = err
			f.enqueueLocked(existing)
		}
	}
	return true
}

// acknowledgeLazily ignores a temporary refusal: the next acknowledgement includes this one.
func acknowledgeLazily(now clock.Instant, service message.Service, session message.Session, cursor string) error {
	if err := service.AcknowledgeLazily(now, session, message.Cursor(cursor)); !isTemporary(err) {
		return err
	}
	return nil
}

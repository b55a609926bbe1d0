package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	maxSubscriptions = 1 << 18
	// maxUnreadFailures bounds the queue entries of a feed that are not live subscriptions.
	maxUnreadFailures = 1 << 14
)

// streamCommand is a decoded request line. Its strings alias the stream's read buffer.
type streamCommand struct {
	client.StreamCommand
	tokenHash message.TokenHash
}

func (h *Handler) serveEventStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	events, err := newFeed(h.backend, r.URL.Query().Get("types"))
	if err != nil {
		return err
	}
	defer events.close()
	response := startResponseStream(w, r, jsonLines.contentType)
	defer response.close()
	ctx, endStream := context.WithCancelCause(r.Context())
	defer endStream(nil)
	if response.writeBatch(nil) == nil {
		response.reader.Go(func() {
			// The end of the request ends only the commands, so a client need not be full-duplex.
			if err := readCommands(ctx, ndjson.NewReader(r.Body), events, opener); !errors.Is(err, io.EOF) {
				endStream(err)
			}
		})
		h.writeFeed(ctx, response, events, jsonLines)
	}
	return nil
}

// readCommands applies request lines to events until one is malformed or the request ends.
func readCommands(ctx context.Context, reader *ndjson.Reader, events *feed, opener caller) (err error) {
	var texts [][]byte
	var commands []streamCommand
	for lineCount := 0; ; lineCount += len(texts) {
		if texts, err = reader.ReadBatch(texts[:0], maxBatchSize); errors.Is(err, ndjson.ErrLineTooLong) {
			return errLineTooLong
		} else if err != nil {
			return err
		}
		commands = append(commands[:0], make([]streamCommand, len(texts))...)
		for index, text := range texts {
			if err := decodeCommand(text, &commands[index].StreamCommand); err != nil {
				return message.Refuse(message.CodeInvalid, "command %d: %v", lineCount+index, err)
			}
			commands[index].tokenHash = opener.selectToken(commands[index].Token)
		}
		var drained signal
		events.backend.Do(func(now clock.Instant, service message.Service) {
			for index := range commands {
				events.applyCommandLocked(now, service, &commands[index])
			}
			if events.hasFailureBacklogLocked() {
				events.drained = newSignal()
				drained = events.drained
			}
		})
		if drained != nil {
			select {
			case <-drained:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (f *feed) hasFailureBacklogLocked() bool {
	return f.queue.Len() > len(f.subscriptions)+maxUnreadFailures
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

func (f *feed) applyCommandLocked(now clock.Instant, service message.Service, command *streamCommand) {
	existing := f.subscriptions[command.Account]
	switch command.Operation {
	case client.OperationSubscribe:
		session, err := service.Authenticate(command.Account, command.tokenHash)
		if err == nil && existing == nil && len(f.subscriptions) >= maxSubscriptions {
			err = message.Refuse(message.CodeTooLarge, "the stream has the limit of %d subscriptions", maxSubscriptions)
		}
		if err != nil {
			f.failLocked(command.Account, err)
			return
		}
		f.subscribeLocked(service, caller{strings.Clone(command.Account), session}, message.Cursor(strings.Clone(command.Cursor)))
	case client.OperationUnsubscribe:
		f.endLocked(existing)
	case client.OperationAcknowledge:
		if existing == nil {
			f.failLocked(command.Account, message.Refuse(message.CodeInvalid, "ack needs a subscription of the account on this stream"))
			return
		}
		// A temporary refusal needs no report: the next acknowledgement includes this one.
		if err := service.AcknowledgeLazily(now, existing.session, message.Cursor(command.Cursor)); err != nil && !isTemporary(err) {
			existing.failure = err
			f.enqueueLocked(existing)
		}
	}
}

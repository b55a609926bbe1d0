package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// adoptedEvents forwards the commands of an event stream for adopted accounts, and their events back. eventStream.mutex guards it.
type adoptedEvents struct {
	query      url.Values
	streams    map[*adopter]io.Writer
	subscribed map[string]io.Writer // by name

	checkedAt time.Time
}

// mayForward spares the subscriptions that wait for a recovering shard a turn each at its mutex.
func (a *adoptedEvents) mayForward(h *Handler) bool {
	if h.getKnownAdopter().Load() == nil && time.Since(a.checkedAt) >= waitingRetryInterval {
		a.checkedAt = time.Now()
		h.findOwnAdopter()
	}
	return h.getKnownAdopter().Load() != nil
}

// forwardCommand takes a command that no shard has applied, and reports whether it was an adopted account's.
func (a *adoptedEvents) forwardCommand(s *eventStream, command *streamCommand) bool {
	if !a.mayForward(s.handler) {
		return false
	}
	forwarded, requests := command.StreamCommand, a.subscribed[command.Account]
	switch command.Operation {
	case client.OperationSubscribe:
		forwarded.Token = cmp.Or(command.Token, s.opener.bearer)
		target, err := s.handler.findAdopterOfSubscription(s.response.ctx, command)
		if err == nil && (target == nil || forwarded.Token == "") || isTemporary(err) {
			return false
		} else if err != nil {
			writeSubscriptionError(s, command.Account, err)
			return true
		}
		if requests = a.getStream(s, target, forwarded.AccountCursor); requests == nil {
			return true
		}
		if _, isKnown := a.subscribed[command.Account]; !isKnown {
			a.subscribed[strings.Clone(command.Account)] = requests
		}
	case client.OperationUnsubscribe:
		delete(a.subscribed, command.Account)
	default:
	}
	if requests != nil {
		_, _ = requests.Write(append(appendValue(nil, forwarded), '\n')) // after an error the stream's end follows
	}
	return requests != nil
}

// findAdopterOfSubscription returns neither an adopter nor a final error if the subscription must wait for its shard.
func (h *Handler) findAdopterOfSubscription(ctx context.Context, command *streamCommand) (*adopter, error) {
	if refusal, _ := h.queryAdoption(command.Account); refusal != nil && refusal.CanForward {
		return h.getAdopter(refusal.NewHome), nil
	} else if refusal != nil {
		return nil, refusal
	}
	account, err := h.authenticateToken(command.Account, command.tokenHash)
	target, err := h.findAdopterOfToken(ctx, command.Account, err)
	return target, account.shard.gate.confirmRefusal(ctx, err)
}

func writeSubscriptionError(s *eventStream, account string, err error) {
	s.response.writeBatch(s.response.format.appendControl(nil, client.Event{Type: client.EventError, Account: account, Error: s.handler.reportError(err)}))
}

// errAskAdopter replaces the denial of a subscription that preceded the knowledge of an adopter.
var errAskAdopter = &message.Refusal{Code: message.CodeNotReady, RetryAfter: resumptionDelay, Detail: "another machine of this operator may know the token; subscribe again"}

// deferDenials follows resolveRefusals.
func (h *Handler) deferDenials(runs []eventRun) {
	for index := range runs {
		if refusal, found := errors.AsType[*shardRefusal](runs[index].failure); found && message.HasCode(refusal, message.CodeUnauthorized) && h.getKnownAdopter().Load() != nil {
			runs[index].failure = errAskAdopter
		}
	}
}

// getStream opens the adopter's stream for the first subscription. If that fails, it tells the client and returns nil.
func (a *adoptedEvents) getStream(s *eventStream, destination *adopter, first client.AccountCursor) io.Writer {
	if requests := a.streams[destination]; requests != nil {
		return requests
	}
	response := s.response
	name, token, isOpener := destination.selectOpener(&s.opener, first.Account, first.Token)
	requests, err := destination.openStream(s.opener.attachTo(response.ctx), "/v1/streams/events", a.query, name, token,
		func(lines []byte) {
			events, refusal := cutStreamError(lines)
			if response.writeBatch(events); isOpener && refusal != nil && refusal.Code == message.CodeUnauthorized {
				response.end(refusal)
			}
		}, func() { response.end(errAdopterLost) })
	switch {
	case isTemporary(err) || err != nil && isOpener:
		response.end(err)
	case err != nil:
		writeSubscriptionError(s, first.Account, err)
	case a.streams == nil:
		a.streams, a.subscribed = map[*adopter]io.Writer{destination: requests}, map[string]io.Writer{}
	default:
		a.streams[destination] = requests
	}
	return requests
}

// cutStreamError separates the event that ends the adopter's stream. It may concern that stream's opener, and not the client's.
func cutStreamError(lines []byte) (events []byte, refusal *message.Refusal) {
	start := bytes.LastIndexByte(lines[:len(lines)-1], '\n') + 1
	var event client.Event
	if bytes.Contains(lines[start:], []byte(`"type":"error"`)) && json.Unmarshal(lines[start:], &event) == nil && event.Type == client.EventError && event.Account == "" {
		return lines[:start], readRefusal(bytes.NewReader(lines[start:]))
	}
	return lines, nil
}

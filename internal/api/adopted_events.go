package api

import (
	"bytes"
	"cmp"
	"encoding/json"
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
	streams    map[message.Destination]io.Writer
	subscribed map[string]io.Writer // by name

	hasAdopter bool
	checkedAt  time.Time
}

// mayForward spares the subscriptions that wait for a recovering shard a turn each at its mutex.
func (a *adoptedEvents) mayForward(h *Handler) bool {
	if !a.hasAdopter && h.config.FindAdopter != nil && time.Since(a.checkedAt) >= waitingRetryInterval {
		a.hasAdopter, a.checkedAt = h.config.FindAdopter().IsAdoption, time.Now()
	}
	return a.hasAdopter
}

// forwardCommand takes a command that no shard has applied, and reports whether it was an adopted account's.
func (a *adoptedEvents) forwardCommand(s *eventStream, command *streamCommand) bool {
	if !a.mayForward(s.handler) {
		return false
	}
	forwarded, requests := command.StreamCommand, a.subscribed[command.Account]
	switch command.Operation {
	case client.OperationSubscribe:
		refusal, _ := s.handler.queryAdoption(command.Account)
		if forwarded.Token = cmp.Or(command.Token, s.opener.bearer); refusal == nil || !refusal.CanForward || forwarded.Token == "" {
			return false
		}
		if requests = a.getStream(s, refusal.NewHome, forwarded.AccountCursor); requests == nil {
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

// getStream opens the adopter's stream with the first subscription's token. If that fails, it tells the client and returns nil.
func (a *adoptedEvents) getStream(s *eventStream, destination message.Destination, first client.AccountCursor) io.Writer {
	if requests := a.streams[destination]; requests != nil {
		return requests
	}
	response := s.response
	requests, err := s.handler.getAdopter(destination).openStream(s.opener.attachTo(response.ctx), "/v1/streams/events", a.query, first.Account, first.Token,
		func(lines []byte) { response.writeBatch(removeStreamError(lines)) }, func() { response.end(errAdopterLost) })
	switch {
	case isTemporary(err):
		response.end(err)
	case err != nil:
		response.writeBatch(response.format.appendControl(nil, client.Event{Type: client.EventError, Account: first.Account, Error: s.handler.reportError(err)}))
	case a.streams == nil:
		a.streams, a.subscribed = map[message.Destination]io.Writer{destination: requests}, map[string]io.Writer{}
	default:
		a.streams[destination] = requests
	}
	return requests
}

// removeStreamError drops the event that ends the adopter's stream. It may concern that stream's opener, and not the client's.
func removeStreamError(lines []byte) []byte {
	start := bytes.LastIndexByte(lines[:len(lines)-1], '\n') + 1
	var event client.Event
	if bytes.Contains(lines[start:], []byte(`"type":"error"`)) && json.Unmarshal(lines[start:], &event) == nil && event.Type == client.EventError && event.Account == "" {
		return lines[:start]
	}
	return lines
}

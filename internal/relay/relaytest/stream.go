package relaytest

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// Stream collects the events of a stream of many accounts in the background. It does not reconnect.
type Stream struct {
	Connection *client.EventStream

	mutex      sync.Mutex
	events     []client.Event
	hasChanged chan struct{} // with a capacity of 1
}

// OpenStream opens an event stream with the account's token, and subscribes to the account and to others.
func (a *Account) OpenStream(others ...*Account) *Stream {
	s := &Stream{hasChanged: make(chan struct{}, 1)}
	s.Connection = RetryValue(func() (*client.EventStream, error) { return a.API().OpenEventStream(a.getContext()) })
	for _, account := range append([]*Account{a}, others...) {
		Check(s.Connection.Subscribe(client.AccountCursor{Account: account.Handle, Token: account.Token}))
	}
	go func() {
		defer s.Connection.Close()
		for event := (client.Event{}); s.Connection.Receive(&event) == nil; event = (client.Event{}) {
			s.mutex.Lock()
			s.events = append(s.events, event)
			s.mutex.Unlock()
			sendSignal(s.hasChanged)
		}
	}()
	return s
}

// ListEvents returns the events so far.
func (s *Stream) ListEvents() []client.Event {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.events)
}

// WaitForEvent returns the first event that matches, at the virtual instant at which it arrives.
func (s *Stream) WaitForEvent(timeout time.Duration, description string, matches func(client.Event) bool) client.Event {
	for expiry := time.After(timeout); ; {
		events := s.ListEvents()
		if index := slices.IndexFunc(events, matches); index >= 0 {
			return events[index]
		}
		select {
		case <-s.hasChanged:
		case <-expiry:
			Failf("timeout after %v: expected %s on the stream; the last of its %d events are %+v", timeout, description, len(events), events[max(0, len(events)-3):])
		}
	}
}

// WaitForBody waits for a received message with that body.
func (s *Stream) WaitForBody(body string) client.Event {
	return s.WaitForEvent(DefaultTimeout, fmt.Sprintf("the message %q", body), func(event client.Event) bool {
		return event.Type == client.EventMessage && event.Body == body
	})
}

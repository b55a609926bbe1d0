package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
)

const minReconnectDelay, maxReconnectDelay = 250 * time.Millisecond, 4 * time.Second

// phone is a hypermesh client on one WebSocket. It acknowledges each event.
type phone struct {
	account *client.Account
	partner string
	events  clientEvents
	cursor  string // owned by the reader

	mutex      sync.Mutex
	socket     *client.Socket // nil while it is disconnected
	unanswered []string
}

// connect repeats the messages that have no result.
func (p *phone) connect(ctx context.Context) error {
	socket, err := p.account.OpenSocket(ctx, client.SocketOptions{After: p.cursor, Types: []client.EventType{client.EventMessage, client.EventFailed}})
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.socket = socket
	for _, body := range p.unanswered {
		p.writeLocked(body)
	}
	return nil
}

func (p *phone) sendBody(body string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unanswered = append(p.unanswered, body)
	if p.socket != nil {
		p.writeLocked(body)
	}
}

// writeLocked leaves a failure to readEvents.
func (p *phone) writeLocked(body string) {
	_ = p.socket.Send(client.SendRequest{Message: client.Message{To: p.partner, Body: body, IdempotencyKey: body[:indexSize]}})
}

// readEvents returns when the socket ends, or the relay refuses a message.
func (p *phone) readEvents() error {
	for event := (client.SocketEvent{}); ; {
		switch err := p.socket.Receive(&event); {
		case err != nil:
			return err
		case event.Error != nil:
			return event.Error
		case event.Type == client.EventResult:
			p.mutex.Lock()
			p.unanswered = p.unanswered[1:]
			p.mutex.Unlock()
			continue
		case event.Type == client.EventMessage:
			p.events.handleBody(event.Body)
		}
		p.cursor = event.Cursor
		_ = p.socket.Acknowledge(p.cursor) // Receive reports a failure
	}
}

// readAndReconnect retries with exponential backoff and jitter until ctx ends.
func (p *phone) readAndReconnect(ctx context.Context) error {
	for ctx.Err() == nil {
		_ = p.readEvents()
		p.mutex.Lock()
		p.socket.Close()
		p.socket = nil
		p.mutex.Unlock()
		for delay := minReconnectDelay; clock.Sleep(ctx, delay/2+rand.N(delay/2)) && p.connect(ctx) != nil; {
			delay = min(2*delay, maxReconnectDelay)
		}
	}
	return nil
}

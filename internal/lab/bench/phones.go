package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// PhoneOptions selects the client model in which each hosted account has a WebSocket of its own.
type PhoneOptions struct {
	Enabled bool
	// SlowShare and SleepingShare of the accounts have a second device, which lags. Its reads are not
	// in the history, so the latency shows what it costs the others.
	SlowShare, SleepingShare float64
}

func (o PhoneOptions) validate() error {
	if !workload.IsShare(o.SlowShare) || !workload.IsShare(o.SleepingShare) || o.SlowShare+o.SleepingShare > 1 {
		return fmt.Errorf("slow share %v and sleeping share %v must be fractions with a sum of at most 1", o.SlowShare, o.SleepingShare)
	}
	if !o.Enabled && o.SlowShare+o.SleepingShare > 0 {
		return errors.New("--slow-phones and --sleeping-phones need --phones")
	}
	return nil
}

// maxPhoneReconnectDelay caps a phone's exponential backoff, as in the Go client.
const maxPhoneReconnectDelay = 2 * time.Second

// phone sends one account's rows, and acknowledges each of its events, on one WebSocket.
type phone struct {
	relay   *relayClient
	account workload.Account
	cursor  string        // owned by run
	wake    chan struct{} // a row waits for a connection

	mutex  sync.Mutex
	socket *client.Socket // nil while disconnected
	// rows holds the rows without a result. While socket is nil, none of them was written.
	rows []history.Number
}

// maxConcurrentConnects limits the phones of one relay that connect at the start. Each waits for a round trip to the relay's replica.
const maxConcurrentConnects = 256

// startPhones returns once each phone of the relay has tried to connect.
func startPhones(ctx context.Context, relay *relayClient) map[workload.Account]*phone {
	r, phones := relay.run, make(map[workload.Account]*phone, len(relay.accounts))
	for _, account := range relay.accounts {
		p := &phone{relay: relay, account: account, wake: make(chan struct{}, 1)}
		r.record(func(recorder *history.Recorder, _ time.Duration) { p.cursor = recorder.GetCursor(account) })
		phones[account] = p
	}
	parallel.ForEachChunk(maxConcurrentConnects, len(relay.accounts), 1, func(_, index, _ int) {
		p := phones[relay.accounts[index]]
		socket := p.connect(ctx)
		r.workers.Go(func() { p.run(ctx, socket) })
		startLaggingDevice(ctx, relay, p.account)
	})
	return phones
}

func (p *phone) submit(number history.Number) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rows = append(p.rows, number)
	if p.socket != nil {
		p.writeRowLocked(number)
		return
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *phone) writeRowLocked(number history.Number) {
	request := p.relay.buildRequest(number, new([]byte))
	request.From, request.Token = "", ""
	_ = p.socket.Send(request) // readEvents accounts for the row if the socket has ended
}

// connect writes the waiting rows, or refuses them and returns nil.
func (p *phone) connect(ctx context.Context) *client.Socket {
	r := p.relay.run
	socket, err := p.relay.Client.Account(r.load.Handles[p.account], r.tokens[p.account]).OpenSocket(ctx, client.SocketOptions{After: p.cursor, Types: r.listEventTypes()})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil {
		cause, _ := classifyError(err)
		if cause == string(client.CodeCursorExpired) {
			r.monitor.addProblem(fmt.Errorf("relay %d refused the cursor that it gave to account %q: %w", p.relay.Index, r.load.Handles[p.account], err))
		}
		p.relay.recordRefusals(cause, p.rows)
		p.rows = nil
		return nil
	}
	p.socket = socket
	for _, number := range p.rows {
		p.writeRowLocked(number)
	}
	return socket
}

// run reconnects with backoff, and at once when the user sends a message.
func (p *phone) run(ctx context.Context, socket *client.Socket) {
	for delay := reconnectDelay; ; delay = min(2*delay, maxPhoneReconnectDelay) {
		if socket != nil {
			p.readEvents(socket)
			delay = reconnectDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
		socket = p.connect(ctx)
	}
}

// readEvents returns when socket has ended.
func (p *phone) readEvents(socket *client.Socket) {
	var event client.SocketEvent
	var converted message.Event
	for socket.Receive(&event) == nil {
		if event.Type == client.EventResult {
			p.recordResult(&event)
			continue
		}
		p.relay.recordEvent(p.account, &event.Event, &converted)
		p.cursor = event.Cursor
		_ = socket.Acknowledge(p.cursor) // Receive reports a failure
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, number := range p.rows {
		p.relay.recordReply(number, nil, io.ErrUnexpectedEOF)
	}
	p.socket, p.rows = nil, nil
}

func (p *phone) recordResult(result *client.SocketEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.rows) == 0:
		p.relay.run.monitor.addProblem(fmt.Errorf("relay %d sent result %d, which no row awaits", p.relay.Index, result.Index))
		return
	case result.Error != nil:
		p.relay.recordReply(p.rows[0], nil, result.Error)
	default:
		p.relay.recordReply(p.rows[0], &client.Saved{ID: result.ID, Epoch: result.Epoch}, nil)
	}
	p.rows = p.rows[1:]
}

// A slow device reads one event each slowReadInterval. A sleeping one keeps its connection, but
// stops reading for sleepDuration after each awakeDuration, as a suspended application does.
const (
	slowReadInterval = time.Second
	awakeDuration    = 2 * time.Second
	sleepDuration    = 30 * time.Second
)

// startLaggingDevice gives a share of the accounts a second token, whose reader lags until the trace ends.
func startLaggingDevice(ctx context.Context, relay *relayClient, account workload.Account) {
	r, sample := relay.run, rand.New(rand.NewPCG(uint64(account), 0)).Float64()
	readDuration, pause := time.Duration(0), slowReadInterval
	switch options := r.options.Phones; {
	case sample >= options.SlowShare+options.SleepingShare:
		return
	case sample >= options.SlowShare:
		readDuration, pause = awakeDuration, sleepDuration
	}
	handle := r.load.Handles[account]
	token, err := relay.Client.Admin(relay.AdminToken).CreateToken(ctx, handle)
	if err != nil {
		r.monitor.countStreamError("no_second_device")
		return
	}
	r.workers.Go(func() {
		for ctx.Err() == nil {
			if socket, err := relay.Client.Account(handle, token.Token).OpenSocket(ctx, client.SocketOptions{}); err == nil {
				r.readWithPauses(ctx, socket, readDuration, pause)
			}
			clock.Sleep(ctx, maxPhoneReconnectDelay)
		}
	})
}

func (r *run) readWithPauses(ctx context.Context, socket *client.Socket, readDuration, pause time.Duration) {
	var event client.SocketEvent
	for pauseAt := r.getOffset() + readDuration; socket.Receive(&event) == nil; {
		if now := r.getOffset(); now >= pauseAt {
			r.sleepUntil(ctx, min(now+pause, r.load.Duration()))
			pauseAt = r.getOffset() + readDuration
		}
		_ = socket.Acknowledge(event.Cursor) // Receive reports a failure
	}
}

package client

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// Sender pipelines the messages of any number of accounts over one connection. It reconnects and
// retries like Account.Send. Messages from one account to one recipient are saved in the order of
// their Enqueue calls, whether they name the accounts by handle or by ID, and a pair that the relay
// refuses for a while does not delay other pairs, except those that pending messages to several recipients
// connect to it. While handles and IDs are mixed, messages wait for a lookup of every pending ID, and one without
// ToID or a pin fails with CodeNotReady if an announced epoch changes its handle. A message
// fails with CodeRecipientChanged if a rename gives its handle to the recipient of a later one before it is saved.
// It uses a WebSocket or, behind a proxy that forwards none, batches. It is safe for concurrent use.
type Sender struct {
	opener   *Account
	window   sendWindow
	enqueued chan *PendingMessage
	stopped  chan struct{}
	stop     context.CancelFunc
}

// PendingMessage is a message that a Sender has accepted.
type PendingMessage struct {
	request    SendRequest
	keys       []pair           // the normalized names of request
	sequence   uint64           // counts the Sender's messages from 1
	lineNumber uint64           // of its latest line, likewise; 0 before the first
	overtaking *overtakingState // nil unless it is in a sendHistory
	enqueuedAt time.Time
	expiresAt  dualTime
	queue      *pairQueue
	saved      Saved
	failure    SendError
	isComplete bool // done is closed, and saved and failure no longer change
	done       chan struct{}

	listedKeys     []pair // keys with the handles that a lookup gave for its IDs; nil if it needed none
	precedesLookup bool   // it was enqueued before the latest lookup began
	// lookupRefusal is set if a lookup has found no account with its handle, or an announced change of it. An epoch may since have given
	// that to the recipient of another queue, so only its position on the connection orders it. Its line has no Resume. This replaces
	// any resend, and the first line too if its sender has a suspended queue.
	lookupRefusal *Error
}

// NewSender returns a Sender whose stream this account opens. It connects on first use. If the relay
// refuses this account, or cannot serve it, the token of a pending message opens the stream.
func (a *Account) NewSender() *Sender {
	ctx, stop := context.WithCancel(context.Background())
	sender := &Sender{opener: a, enqueued: make(chan *PendingMessage), stopped: make(chan struct{}), stop: stop}
	go (&sendLoop{Sender: sender, currentOpener: a, queueIndex: newQueueIndex(), queues: map[*pairQueue]bool{}, refusedKeys: map[pair]bool{}}).run(ctx)
	return sender
}

// Enqueue accepts a message. Up to 8,192 can be pending, and it blocks while the message's account has half of
// what the others leave of those. ctx bounds only that wait.
// The Sender manages request.Resume, and retains the slices of request until the message completes.
func (s *Sender) Enqueue(ctx context.Context, request SendRequest) (*PendingMessage, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	if request.Ephemeral {
		return nil, &Error{Code: CodeInvalid, Status: http.StatusBadRequest, Message: "a Sender resends its messages; use Account.Send, a Socket or a SendStream for an ephemeral one"}
	}
	request.From = cmp.Or(request.From, s.opener.credential.Account)
	pending := &PendingMessage{request: request, keys: request.listPairs(request.From), done: make(chan struct{})}
	pending.failure = prepareMessage(&pending.request.Message)
	if err := s.window.acquireSlot(ctx, s.stopped, pending.keys[0].from); err != nil {
		return nil, err
	}
	if err := offerValue(ctx, s.stopped, s.enqueued, pending); err != nil {
		s.window.releaseSlot(pending.keys[0].from)
		return nil, err
	}
	return pending, nil
}

// offerValue sends value on channel, unless ctx ends or stopped is closed first.
func offerValue[T any](ctx context.Context, stopped <-chan struct{}, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-stopped:
		return ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close fails the messages that are still pending. To finish them, Wait for them first.
func (s *Sender) Close() {
	s.stop()
	<-s.stopped
}

// Wait returns once the relay has saved the message, or with a *SendError once the Sender has
// stopped retrying it. If ctx ends first, the message stays pending.
func (p *PendingMessage) Wait(ctx context.Context) (Saved, error) {
	select {
	case <-ctx.Done():
		return Saved{}, context.Cause(ctx)
	case <-p.done:
	}
	if p.saved.ID == "" {
		return Saved{}, &p.failure
	}
	return p.saved, nil
}

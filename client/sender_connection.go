package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// A Sender writes its lines to a WebSocket. Behind a proxy that does not forward WebSockets, it
// posts one finite batch at a time to the send stream instead.

type receivedResult struct {
	result SendResult
	err    error
}

// connect opens a WebSocket or starts a batch, if the Sender has neither and has messages.
func (l *sendLoop) connect(ctx context.Context) {
	if l.connection != nil || len(l.queues) == 0 || time.Now().Before(l.reconnectAt) {
		return
	}
	if !l.usesBatches {
		l.openSocket(ctx)
	}
	if l.usesBatches {
		l.startBatch(ctx)
	}
}

// callAsOpener repeats open under the ID of the opener's token if the relay refuses the opener's handle, so that
// its rename does not fail other accounts' messages. That changes no sender: each line names its own.
func (l *sendLoop) callAsOpener(ctx context.Context, open func(opener *Account) error) error {
	err := open(cmp.Or(l.openerByID, l.opener))
	if refusal, _ := errors.AsType[*Error](err); l.openerByID != nil || !mayBeRenamed(refusal) {
		return err
	}
	identity, err := l.opener.client.Identify(ctx, l.opener.credential.Token)
	if err != nil {
		return err
	}
	l.openerByID = l.opener.client.Account(identity.ID, l.opener.credential.Token)
	return open(l.openerByID)
}

func (l *sendLoop) openSocket(ctx context.Context) {
	var socket *Socket
	err := l.callAsOpener(ctx, func(opener *Account) (err error) {
		socket, err = opener.OpenSocket(ctx, SocketOptions{SendOnly: true})
		return err
	})
	refusal, isRefusal := errors.AsType[*Error](err)
	switch {
	case err == nil:
		l.receiveResults(socket.connection)
		l.sweepQueues(time.Now())
	case isRefusal && (refusal.Code == CodeUpgradeRequired || refusal.Code == CodeInternal && refusal.Status < http.StatusInternalServerError):
		l.usesBatches = true // the second case is a proxy's own refusal
	default:
		l.disconnect(err)
	}
}

func (l *sendLoop) startBatch(ctx context.Context) {
	var body []byte
	now := time.Now()
	for queue := range l.queues {
		if now.Before(queue.retryAt) {
			continue
		}
		queue.retryAt = time.Time{}
		for pending := range queue.messages.Iter() {
			if !pending.isComplete && len(body) < maxBatchBodySize {
				l.addUnanswered(pending)
				body = appendLine(body, &pending.request)
			}
		}
	}
	if len(body) == 0 {
		return
	}
	var connection *duplex
	err := l.callAsOpener(ctx, func(opener *Account) (err error) {
		connection, err = opener.client.openBatch(ctx, opener.newSharedRequest(http.MethodPost, "/v1/streams/messages"), body)
		return err
	})
	if err == nil {
		l.receiveResults(connection)
		return
	}
	for l.unanswered.Len() > 0 {
		l.unanswered.PopFront().failure.recordAttempt(err)
	}
	l.disconnect(err)
}

// receiveResults makes connection the current one.
func (l *sendLoop) receiveResults(connection *duplex) {
	results := make(chan receivedResult, maxBufferedResults)
	l.connection, l.results, l.connectionError = connection, results, nil
	go func() {
		defer close(results)
		for received := (receivedResult{}); received.err == nil; results <- received {
			var line SocketEvent // a superset of SendResult
			received.err = (&Socket{connection}).Receive(&line)
			received.result = SendResult{line.Index, Saved{line.ID, line.Epoch, line.Deadline}, line.Error}
		}
	}()
}

// disconnect suspends every queue. Unless a batch has ended normally, it delays the next connection.
func (l *sendLoop) disconnect(cause error) {
	if l.connection != nil {
		l.connection.abort(ErrClosed)
		for isOpen := true; isOpen; {
			_, isOpen = <-l.results
		}
	}
	isBatchComplete := l.usesBatches && l.connection != nil && l.unanswered.Len() == 0 && errors.Is(cause, io.EOF)
	l.connection, l.results = nil, nil
	if !isBatchComplete {
		l.connectionError, l.reconnectAt = cause, time.Now().Add(l.reconnects.computeDelay(cause))
	}
	for l.unanswered.Len() > 0 {
		if pending := l.unanswered.PopFront(); !pending.isComplete {
			pending.failure.Delivery = DeliveryUnknown
		}
	}
	for queue := range l.queues {
		queue.unansweredCount, queue.isSuspended = 0, true
	}
}

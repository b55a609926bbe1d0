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

func (l *sendLoop) getToken(pending *PendingMessage) string {
	return cmp.Or(pending.request.Token, l.opener.credential.Token)
}

// groupByToken returns the incomplete messages of all queues.
func (l *sendLoop) groupByToken() map[string][]*PendingMessage {
	groups := map[string][]*PendingMessage{}
	for queue := range l.queues {
		for pending := range queue.messages.Iter() {
			if token := l.getToken(pending); !pending.isComplete {
				groups[token] = append(groups[token], pending)
			}
		}
	}
	return groups
}

// replaceOpener follows the refusal of currentOpener with cause. It takes the first token of a pending message that the relay accepts,
// with its account's ID, and fails the messages of each refused token. That changes no sender: each line names its own.
func (l *sendLoop) replaceOpener(ctx context.Context, cause error) {
	type candidate struct {
		credential Credential
		err        error
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	groups, candidates, candidateCount := l.groupByToken(), make(chan candidate, maxOpenerCandidates), 0
	if !isCredentialRefusal(cause) {
		delete(groups, l.currentOpener.credential.Token)
	}
	for token := range groups {
		if candidateCount == maxOpenerCandidates {
			break
		}
		candidateCount++
		go func() { // the lookup waits for a shard without a leader
			identity, err := l.opener.client.Identify(ctx, token)
			candidates <- candidate{Credential{identity.ID, token}, err}
		}()
	}
	for range candidateCount {
		next := <-candidates
		if next.err == nil && l.currentOpener.credential != next.credential {
			l.currentOpener, l.reconnects = l.opener.client.Account(next.credential.Account, next.credential.Token), backoff{}
			return
		}
		if err := cmp.Or(next.err, cause); isPermanent(err) {
			l.reconnects = backoff{}
			for _, pending := range groups[next.credential.Token] {
				pending.failure.Cause = err
				l.completeMessage(pending)
			}
		}
	}
}

// handleOpenError ends an attempt to connect that has failed with cause.
func (l *sendLoop) handleOpenError(ctx context.Context, cause error) {
	for l.unanswered.Len() > 0 {
		if pending := l.unanswered.PopFront(); !isCredentialRefusal(cause) {
			pending.failure.recordAttempt(cause)
		}
	}
	if isCredentialRefusal(cause) || hasCode(cause, CodeNotReady) { // the other shards of a group may serve
		l.replaceOpener(ctx, cause)
	}
	l.disconnect(cause)
}

// isProxyRefusal reports whether decodeRefusal made refusal from a status below 500 without a relay error.
func isProxyRefusal(refusal *Error) bool {
	return (refusal.Code == CodeInternal || refusal.Code == CodeUnavailable) && refusal.Status < http.StatusInternalServerError
}

func (l *sendLoop) openSocket(ctx context.Context) {
	socket, err := l.currentOpener.openSocket(ctx, SocketOptions{SendOnly: true}, true)
	refusal, isRefusal := errors.AsType[*Error](err)
	switch {
	case err == nil:
		l.receiveResults(socket.connection)
		l.sweepQueues(l.opener.client.readClocks())
	case isRefusal && (refusal.Code == CodeUpgradeRequired || isProxyRefusal(refusal)):
		l.usesBatches = true
	default:
		l.handleOpenError(ctx, err)
	}
}

func (l *sendLoop) startBatch(ctx context.Context) {
	var body []byte
	client := l.opener.client
	now, expiresAt, sizeLimit := client.readClocks(), client.computeSendExpiry(), l.batchSizes.getLimit(maxBatchBodySize)
	for _, queue := range l.listDueQueues(now) {
		queue.retryAt = time.Time{}
		for pending := range queue.messages.Iter() {
			if !pending.isComplete && len(body) < sizeLimit && !l.failIfExpired(pending, now) && !l.failIfUnlisted(pending) {
				if l.holdIfOvertaken(pending) {
					queue.retryAt = now.monotonic.Add(sweepInterval)
					break
				}
				expiresAt = expiresAt.limitTo(pending.expiresAt)
				l.addUnanswered(pending, false)
				body = appendLine(body, &pending.request)
			}
		}
	}
	if len(body) == 0 {
		return
	}
	r := l.currentOpener.newSharedRequest(http.MethodPost, "/v1/streams/messages")
	r.isOfSender = true
	connection, err := client.openBatch(client.guardConnections(ctx, expiresAt), r, body)
	l.batchSizes.recordRequest(time.Since(now.monotonic), len(body), err)
	if err != nil {
		l.handleOpenError(ctx, err)
		return
	}
	batch := &sendConnection{duplex: connection, opener: l.currentOpener}
	for pending := range l.unanswered.Iter() {
		batch.recordSend(&pending.request, pending.enqueuedAt)
	}
	l.receiveResults(batch)
}

// receiveResults makes connection the current one.
func (l *sendLoop) receiveResults(connection *sendConnection) {
	results := make(chan receivedResult, maxBufferedResults)
	l.connection, l.results, l.connectionError = connection, results, nil
	go func() {
		defer close(results)
		for received := (receivedResult{}); received.err == nil; results <- received {
			var line SocketEvent // a superset of SendResult
			received.err = (&Socket{connection}).Receive(&line)
			received.result = SendResult{Index: line.Index, Saved: line.getSaved(), Error: line.Error}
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
	l.connection, l.results, l.refusedKeys = nil, nil, map[pair]bool{}
	if !isBatchComplete {
		l.connectionError, l.reconnectAt = cause, time.Now().Add(l.reconnects.computeDelay(cause))
	}
	if isCredentialRefusal(cause) {
		l.connectionError = nil // it concerns only the token of currentOpener
	}
	for l.unanswered.Len() > 0 {
		if pending := l.unanswered.PopFront(); !pending.isComplete {
			pending.failure.recordUnansweredAttempt()
		}
	}
	for queue := range l.queues {
		queue.unansweredCount, queue.isSuspended = 0, true
	}
}

package client

import (
	"cmp"
	"sync"
	"time"

	"github.com/gammazero/deque"
)

// sendConnection is a duplex that carries sends. It pairs each result with its request, and tracks each saved message.
type sendConnection struct {
	*duplex
	opener *Account

	writeMutex sync.Mutex // keeps unanswered in the order of the lines; held while a write blocks
	mutex      sync.Mutex // guards unanswered
	unanswered deque.Deque[submittedSend]
}

// recordSend must be called for each line, in order and before its result is received. startedAt precedes the first attempt of request.
func (c *sendConnection) recordSend(request *SendRequest, startedAt time.Time) {
	sender := Credential{cmp.Or(request.From, c.opener.credential.Account), cmp.Or(request.Token, c.opener.credential.Token)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unanswered.PushBack(submittedSend{sender, request.To, request.AutoRetry, startedAt})
}

// writeSends is writeLines for lines that carry requests.
func writeSends[T any](c *sendConnection, requests []SendRequest, lines []T, limit int, startedAt time.Time) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for index := range requests {
		c.recordSend(&requests[index], startedAt)
	}
	return writeLines(c.requests, lines, limit)
}

// trackResult must be called for each result, in order. saved is zero for a refusal.
func (c *sendConnection) trackResult(saved Saved) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unanswered.Len() == 0 {
		return
	}
	if send := c.unanswered.PopFront(); saved.ID != "" {
		c.opener.client.trackMessage(send, saved)
	}
}

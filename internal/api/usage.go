package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The share of the HTTP layer's memory that one account can take.
const (
	maxStreamsPerAccount = 256
	// maxRequestBytesPerAccount bounds the charges of an account's open requests. A request is
	// charged requestOverhead and the size of its body.
	maxRequestBytesPerAccount = 48 << 20
	requestOverhead           = 16 << 10
	// windowsPerAccount is the number of an account's send streams that can have a full window.
	windowsPerAccount = 4
	// queuedBytesPerShard bounds the decoded lines of an account that wait for a shard.
	queuedBytesPerShard = 4 << 20
)

// accountUsage is what the open requests of one account hold.
type accountUsage struct {
	// Guarded by the mutex of the usageTable.
	requestCount, streamCount int
	requestBytes              int64

	unansweredLines    *semaphore.Weighted
	queuedBytes        *semaphore.Weighted
	suspendedPairCount atomic.Int64
	waitingBytes       atomic.Int64 // of waitingSubscriptions
}

// usageTable holds the usage of a shard's accounts that have an open request.
type usageTable struct {
	mutex     sync.Mutex
	byAccount map[identity.AccountID]*accountUsage
}

// requestKind describes what a route's requests can hold.
type requestKind struct {
	maxBodySize int64
	isStream    bool // or a long poll
}

var (
	shortRequest  = requestKind{maxBodySize: maxRequestSize}
	batchRequest  = requestKind{maxBodySize: maxAcknowledgementBatchSize}
	streamRequest = requestKind{maxBodySize: maxBufferedBodySize, isStream: true}
)

// computeCharge returns the bytes that r can hold. A stream of unknown length holds one line.
func (k requestKind) computeCharge(r *http.Request) int64 {
	switch {
	case r.ContentLength >= 0:
		return requestOverhead + min(r.ContentLength, k.maxBodySize)
	case k.isStream:
		return requestOverhead + maxRequestSize
	}
	return requestOverhead + k.maxBodySize
}

// reservation is one request's part of its account's usage, and its hold on its connection.
type reservation struct {
	table      *usageTable
	account    identity.AccountID
	usage      *accountUsage
	connection *clientConnection
	charge     int64
	isStream   bool
}

// reserveRequest refuses r if its account or the relay has no space for it.
func (h *Handler) reserveRequest(r *http.Request, account caller, kind requestKind) (reservation, error) {
	table, id := &account.shard.usage, account.session.Account
	table.mutex.Lock()
	defer table.mutex.Unlock()
	usage, charge := table.byAccount[id], kind.computeCharge(r)
	if usage == nil {
		usage = &accountUsage{
			unansweredLines: semaphore.NewWeighted(windowsPerAccount * h.getWindowSize()),
			queuedBytes:     semaphore.NewWeighted(int64(queuedBytesPerShard * h.backend.ShardCount())),
		}
	}
	if kind.isStream && usage.streamCount >= maxStreamsPerAccount {
		return reservation{}, message.Refuse(message.CodeOverloaded, "account %q has the limit of %d open streams", account.handle, maxStreamsPerAccount)
	}
	if usage.requestBytes+charge > maxRequestBytesPerAccount {
		return reservation{}, message.Refuse(message.CodeOverloaded, "the open requests of account %q have reached the limit of %d bytes", account.handle, maxRequestBytesPerAccount)
	}
	connection := findConnection(r)
	if err := connection.pinForAccount(usage.requestCount); err != nil {
		return reservation{}, err
	}
	table.byAccount[id] = usage
	reserved := reservation{table, id, usage, connection, charge, kind.isStream}
	reserved.applyLocked(1)
	return reserved, nil
}

// applyLocked adds the reservation to the usage if sign is 1, and removes it if sign is -1.
func (r *reservation) applyLocked(sign int) {
	r.usage.requestCount += sign
	r.usage.requestBytes += int64(sign) * r.charge
	if r.isStream {
		r.usage.streamCount += sign
	}
}

// tryAddCharge charges size more bytes until the release, if the account has space for them.
func (r *reservation) tryAddCharge(size int) bool {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if r.usage.requestBytes+int64(size) > maxRequestBytesPerAccount {
		return false
	}
	r.usage.requestBytes += int64(size)
	r.charge += int64(size)
	return true
}

// releaseBody ends the charge for a request body that is no longer held.
func (r *reservation) releaseBody() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.usage.requestBytes -= r.charge - requestOverhead
	r.charge = requestOverhead
}

func (r *reservation) release() {
	r.connection.updateState(removePin)
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.applyLocked(-1)
	if r.usage.requestCount == 0 {
		delete(r.table.byAccount, r.account)
	}
}

// attachTo returns ctx with the request's connection, for which reserveOutbound then counts.
func (r *reservation) attachTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionKey{}, r.connection)
}

package client

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"github.com/gammazero/deque"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"
)

// A pair needs one queue, whether its messages name the accounts by handle or by ID. While a Sender has queues
// whose names differ in form, it looks up the handle of each ID, and later messages wait for that in order.
// An account can be renamed at any time, so a lookup serves only the messages that were enqueued before it began.

const (
	accountIDLength      = 32
	maxConcurrentLookups = 32
)

// pairForm says which names of a pair are IDs.
type pairForm struct{ isFromID, isToID bool }

func isAccountID(name string) bool {
	return len(name) == accountIDLength && strings.Trim(name, "0123456789abcdefABCDEF") == ""
}

// normalizeName maps the spellings that a relay takes for one handle, or for one ID, to one string.
func normalizeName(name string) string {
	if isAccountID(name) {
		return strings.ToLower(name)
	}
	return norm.NFC.String(name)
}

func (p pair) getForm() pairForm { return pairForm{isAccountID(p.from), isAccountID(p.to)} }

type lookupResult struct {
	handles         map[string]string // by ID or handle; empty for a name that the relay does not list
	hasUnlistedName bool
	err             error
}

// mayBeOneAccount counts an unlisted handle as that of any ID, since the relay's next epoch can list it.
func (r lookupResult) mayBeOneAccount(name, other string) bool {
	if isAccountID(name) {
		name, other = other, name
	}
	return name == other || !isAccountID(name) && isAccountID(other) && (r.handles[name] == "" || r.handles[other] == name)
}

// translatePair returns key with handles for its IDs.
func (r lookupResult) translatePair(key pair) pair {
	return pair{cmp.Or(r.handles[key.from], key.from), cmp.Or(r.handles[key.to], key.to)}
}

// queueIndex finds the queue of a pair under the names that its messages have used.
type queueIndex struct {
	queuesByName map[pair]*pairQueue
	formCounts   map[pairForm]int // of the keys of queuesByName

	unassigned   deque.Deque[*PendingMessage] // the messages without a queue, which follow all others
	lookups      chan lookupResult            // nil unless a lookup runs
	handles      map[string]string            // of the last lookup
	lookupError  error
	nextLookupAt time.Time
	lookupDelays backoff
}

func newQueueIndex() queueIndex {
	return queueIndex{queuesByName: map[pair]*pairQueue{}, formCounts: map[pairForm]int{}}
}

// assignFirstMessage moves the first unassigned message to queue, or to a new one if queue is nil, and returns that queue.
func (l *sendLoop) assignFirstMessage(queue *pairQueue) *pairQueue {
	if queue == nil {
		queue = &pairQueue{isSuspended: !l.hasSocket()}
		l.queues[queue] = true
	}
	pending := l.unassigned.PopFront()
	if key := pending.key; l.queuesByName[key] == nil {
		l.queuesByName[key], queue.keys = queue, append(queue.keys, key)
		l.formCounts[key.getForm()]++
	}
	l.addMessage(queue, pending)
	return queue
}

// removeQueue can be repeated.
func (l *sendLoop) removeQueue(queue *pairQueue) {
	delete(l.queues, queue)
	for _, key := range queue.keys {
		delete(l.queuesByName, key)
		l.formCounts[key.getForm()]--
	}
	queue.keys = nil
}

// assignMessages moves unassigned messages to their queues, until one needs a lookup.
func (l *sendLoop) assignMessages(ctx context.Context) {
	for l.lookups == nil && l.unassigned.Len() > 0 {
		switch key := l.unassigned.Front().key; {
		case l.formCounts[key.getForm()] == len(l.queuesByName):
			l.assignFirstMessage(l.queuesByName[key])
		case time.Now().Before(l.nextLookupAt):
			return
		default:
			l.startLookup(ctx)
		}
	}
}

// startLookup asks about every ID in the queues and the unassigned messages, and every handle that is not known to be listed.
func (l *sendLoop) startLookup(ctx context.Context) {
	names := map[string]bool{}
	for key := range l.queuesByName {
		names[key.from], names[key.to] = true, true
	}
	for pending := range l.unassigned.Iter() {
		names[pending.key.from], names[pending.key.to], pending.precedesLookup = true, true, true
	}
	results, previousHandles := make(chan lookupResult, 1), l.handles
	l.lookups = results
	go func() { results <- l.opener.client.lookUpHandles(ctx, names, previousHandles) }()
}

func (l *sendLoop) handleLookup(ctx context.Context, result lookupResult) {
	l.lookups, l.handles, l.lookupError = nil, result.handles, result.err
	if result.err == nil && l.assignByHandles(result) {
		l.lookupDelays = backoff{}
	} else {
		l.nextLookupAt = time.Now().Add(l.lookupDelays.computeDelay(result.err))
	}
	l.assignMessages(ctx)
}

// assignByHandles assigns the messages that precede the lookup. It returns false at one whose pair may get two
// queues, because a handle is unlisted or has passed to another account. That message must wait until one of them is empty.
func (l *sendLoop) assignByHandles(result lookupResult) bool {
	queuesByHandles, isAmbiguous := map[pair]*pairQueue{}, map[pair]bool{}
	for key, queue := range l.queuesByName {
		key = result.translatePair(key)
		if other := queuesByHandles[key]; other != nil && other != queue {
			isAmbiguous[key] = true
		}
		queuesByHandles[key] = queue
	}
	for l.unassigned.Len() > 0 && l.unassigned.Front().precedesLookup {
		key := result.translatePair(l.unassigned.Front().key)
		if isAmbiguous[key] || result.hasUnlistedName && l.mayHaveOtherQueue(result, l.unassigned.Front().key, queuesByHandles[key]) {
			return false
		}
		queuesByHandles[key] = l.assignFirstMessage(queuesByHandles[key])
	}
	return true
}

// mayHaveOtherQueue reports whether a queue other than own may hold messages of the accounts that key names.
func (l *sendLoop) mayHaveOtherQueue(result lookupResult, key pair, own *pairQueue) bool {
	for other, queue := range l.queuesByName {
		if queue != own && result.mayBeOneAccount(key.from, other.from) && result.mayBeOneAccount(key.to, other.to) {
			return true
		}
	}
	return false
}

func (c *Client) lookUpHandles(ctx context.Context, names map[string]bool, previousHandles map[string]string) lookupResult {
	var mutex sync.Mutex
	result := lookupResult{handles: make(map[string]string, len(names))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for name := range names {
		group.Go(func() (err error) {
			handle := previousHandles[name]
			if handle != name {
				handle, err = c.lookUpHandle(ctx, name)
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.handles[name], result.hasUnlistedName = handle, result.hasUnlistedName || handle == ""
			return err
		})
	}
	result.err = group.Wait()
	return result
}

// lookUpHandle returns no handle and no error if the relay refuses name for good.
func (c *Client) lookUpHandle(ctx context.Context, name string) (string, error) {
	address, err := c.GetAddress(ctx, name)
	switch {
	case isPermanent(err):
		return "", nil
	case isAccountID(name):
		return address.Account, err
	}
	return name, err
}

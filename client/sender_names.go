package client

import (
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

// lookupResult maps IDs to handles. An ID that the relay does not list maps to itself.
type lookupResult struct {
	handles map[string]string
	err     error
}

// translatePair returns key with handles for its IDs, and adds those that it lacks to missingIDs.
func (r lookupResult) translatePair(key pair, missingIDs map[string]bool) (translated pair, isComplete bool) {
	names, isComplete := [...]string{key.from, key.to}, true
	for index, name := range names {
		if handle, found := r.handles[name]; found {
			names[index] = handle
		} else if isAccountID(name) {
			missingIDs[name], isComplete = true, false
		}
	}
	return pair{names[0], names[1]}, isComplete
}

// queueIndex finds the queue of a pair under any of its names.
type queueIndex struct {
	queuesByName map[pair]*pairQueue
	formCounts   map[pairForm]int    // of the queues' first keys
	untranslated map[*pairQueue]bool // the queues whose key with handles is not known

	unassigned   deque.Deque[*PendingMessage] // the messages without a queue, which follow all others
	lookups      chan lookupResult            // nil unless a lookup runs
	lookupError  error
	nextLookupAt time.Time
	lookupDelays backoff
}

func newQueueIndex() queueIndex {
	return queueIndex{queuesByName: map[pair]*pairQueue{}, formCounts: map[pairForm]int{}, untranslated: map[*pairQueue]bool{}}
}

// addKey does nothing if key names a queue.
func (x *queueIndex) addKey(queue *pairQueue, key pair) {
	if x.queuesByName[key] == nil {
		x.queuesByName[key], queue.keys = queue, append(queue.keys, key)
	}
}

func (l *sendLoop) addQueue(key pair) *pairQueue {
	queue := &pairQueue{isSuspended: !l.hasSocket()}
	l.queues[queue] = true
	l.addKey(queue, key)
	l.formCounts[key.getForm()]++
	if key.getForm() != (pairForm{}) {
		l.untranslated[queue] = true
	}
	return queue
}

// removeQueue can be repeated.
func (l *sendLoop) removeQueue(queue *pairQueue) {
	if !l.queues[queue] {
		return
	}
	delete(l.queues, queue)
	delete(l.untranslated, queue)
	l.formCounts[queue.keys[0].getForm()]--
	for _, key := range queue.keys {
		delete(l.queuesByName, key)
	}
}

// assignMessages moves unassigned messages to their queues, until one needs a handle that known lacks.
func (l *sendLoop) assignMessages(ctx context.Context, known lookupResult) {
	for l.lookups == nil && l.unassigned.Len() > 0 {
		key := l.unassigned.Front().key
		queue := l.queuesByName[key]
		switch {
		case queue != nil:
		case l.formCounts[key.getForm()] == len(l.queues):
			queue = l.addQueue(key)
		case time.Now().Before(l.nextLookupAt):
			return
		default:
			if queue = l.findAliasQueue(ctx, key, known); queue == nil {
				return
			}
		}
		l.addMessage(queue, l.unassigned.PopFront())
	}
}

// findAliasQueue returns the queue that has key's pair under other names, or else a new one.
// It returns nil if it has started a lookup.
func (l *sendLoop) findAliasQueue(ctx context.Context, key pair, known lookupResult) *pairQueue {
	missingIDs := map[string]bool{}
	for queue := range l.untranslated {
		if translated, isComplete := known.translatePair(queue.keys[0], missingIDs); isComplete {
			l.addKey(queue, translated)
			delete(l.untranslated, queue)
		}
	}
	translated, _ := known.translatePair(key, missingIDs)
	if len(missingIDs) > 0 {
		// The result replaces known, so it must have every ID that is still needed.
		for queue := range l.untranslated {
			lookupResult{}.translatePair(queue.keys[0], missingIDs)
		}
		for pending := range l.unassigned.Iter() {
			lookupResult{}.translatePair(pending.key, missingIDs)
		}
		results := make(chan lookupResult, 1)
		l.lookups = results
		go func() { results <- l.opener.client.lookUpHandles(ctx, missingIDs) }()
		return nil
	}
	queue := l.queuesByName[translated]
	if queue == nil {
		queue = l.addQueue(key)
		delete(l.untranslated, queue)
	}
	l.addKey(queue, key)
	l.addKey(queue, translated)
	return queue
}

func (l *sendLoop) handleLookup(ctx context.Context, result lookupResult) {
	l.lookups, l.lookupError = nil, result.err
	if result.err == nil {
		l.lookupDelays = backoff{}
	} else {
		l.nextLookupAt = time.Now().Add(l.lookupDelays.computeDelay(result.err))
	}
	l.assignMessages(ctx, result)
}

func (c *Client) lookUpHandles(ctx context.Context, ids map[string]bool) lookupResult {
	var mutex sync.Mutex
	handles := make(map[string]string, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for id := range ids {
		group.Go(func() error {
			address, err := c.GetAddress(ctx, id)
			if isPermanent(err) { // a send to it is refused too
				address.Account, err = id, nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			handles[id] = address.Account
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return lookupResult{err: err}
	}
	return lookupResult{handles: handles}
}

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"slices"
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

// lookupResult maps IDs to handles. An ID that the relay does not list maps to itself.
type lookupResult struct {
	handles  map[string]string
	unlisted map[string]error // the refusals, by name
	err      error
}

// translatePair returns key with handles for its IDs.
func (r lookupResult) translatePair(key pair) pair {
	return pair{cmp.Or(r.handles[key.from], key.from), cmp.Or(r.handles[key.to], key.to)}
}

// listAliases returns the keys of p, and a key with the ID for each recipient that has an expected one.
func (p *PendingMessage) listAliases() []pair {
	aliases := slices.Clip(p.keys)
	for index, key := range p.keys {
		if id := p.request.getExpectedID(index); id != "" {
			aliases = append(aliases, pair{key.from, normalizeName(id)})
		}
	}
	return aliases
}

// queueIndex finds the queue of a pair under the names that its messages have used.
type queueIndex struct {
	historyIndex
	queuesByName map[pair]*pairQueue
	formCounts   map[pairForm]int // of the keys of queuesByName
	// queuesByExpectedID joins two handles of one account, which start no lookup. Its queues may have been merged.
	queuesByExpectedID map[pair]*pairQueue

	unassigned   deque.Deque[*PendingMessage] // the messages without a queue, which follow all others
	lookups      chan lookupResult            // nil unless a lookup runs
	checkedNames map[string]bool              // of the last lookup, unless it failed
	lookupError  error
	nextLookupAt time.Time
	lookupDelays backoff
}

func newQueueIndex() queueIndex {
	return queueIndex{
		historyIndex: newHistoryIndex(), queuesByName: map[pair]*pairQueue{}, formCounts: map[pairForm]int{}, queuesByExpectedID: map[pair]*pairQueue{},
	}
}

// assignFirstMessage moves the first unassigned message to one queue, and returns that. It merges the results of findQueue
// for the message's pairs, which may be nil.
func (l *sendLoop) assignFirstMessage(findQueue func(pair) *pairQueue) (queue *pairQueue) {
	pending := l.unassigned.PopFront()
	for _, key := range pending.keys {
		queue = l.mergeQueues(queue, findQueue(key).followMerges())
	}
	l.applyPins(pending)
	expectedKeys := pending.listAliases()[len(pending.keys):]
	for _, key := range expectedKeys {
		queue = l.mergeQueues(queue, l.queuesByExpectedID[key].followMerges())
	}
	if queue == nil {
		queue = &pairQueue{isSuspended: !l.hasSocket()}
		l.queues[queue] = true
	}
	for _, key := range expectedKeys {
		if l.queuesByExpectedID[key] == nil {
			l.queuesByExpectedID[key], queue.expectedKeys = queue, append(queue.expectedKeys, key)
		}
	}
	for _, key := range pending.keys {
		if l.queuesByName[key] == nil {
			l.queuesByName[key], queue.keys = queue, append(queue.keys, key)
			l.formCounts[key.getForm()]++
		}
	}
	l.addMessage(queue, pending)
	return queue
}

// followMerges returns the queue that has the messages of q, which may be nil.
func (q *pairQueue) followMerges() *pairQueue {
	for q != nil && q.mergedInto != nil {
		q = q.mergedInto
	}
	return q
}

// mergeQueues returns one queue for both, of which either may be nil. They share no pair, so any order of their messages is right.
func (l *sendLoop) mergeQueues(kept, merged *pairQueue) *pairQueue {
	if kept == nil || merged == nil || kept == merged {
		return cmp.Or(kept, merged)
	}
	for pending := range merged.messages.Iter() {
		kept.messages.PushBack(pending)
	}
	for _, key := range merged.keys {
		l.queuesByName[key] = kept
	}
	kept.keys, kept.unansweredCount = append(kept.keys, merged.keys...), kept.unansweredCount+merged.unansweredCount
	kept.expectedKeys = append(kept.expectedKeys, merged.expectedKeys...)
	kept.isSuspended = kept.isSuspended || merged.isSuspended
	if kept.retryAt.Before(merged.retryAt) {
		kept.retryAt = merged.retryAt
	}
	*merged = pairQueue{mergedInto: kept}
	delete(l.queues, merged)
	return kept
}

// removeQueue can be repeated.
func (l *sendLoop) removeQueue(queue *pairQueue) {
	delete(l.queues, queue)
	for _, key := range queue.keys {
		delete(l.queuesByName, key)
		delete(l.refusedKeys, key)
		l.formCounts[key.getForm()]--
	}
	for _, key := range queue.expectedKeys {
		delete(l.queuesByExpectedID, key)
	}
	queue.keys, queue.expectedKeys = nil, nil
}

// assignMessages moves unassigned messages to their queues, until one needs a lookup.
func (l *sendLoop) assignMessages(ctx context.Context) {
	for l.lookups == nil && l.unassigned.Len() > 0 {
		switch {
		case !slices.ContainsFunc(l.unassigned.Front().keys, func(key pair) bool { return l.formCounts[key.getForm()] != len(l.queuesByName) }):
			l.assignFirstMessage(func(key pair) *pairQueue { return l.queuesByName[key] })
		case time.Now().Before(l.nextLookupAt):
			return
		default:
			l.startLookup(ctx)
		}
	}
}

// startLookup asks for the handle of every ID in the queues and the unassigned messages.
func (l *sendLoop) startLookup(ctx context.Context) {
	names := map[string]bool{}
	for key := range l.queuesByName {
		names[key.from], names[key.to] = true, true
	}
	for pending := range l.unassigned.Iter() {
		pending.precedesLookup = true
		for _, key := range pending.keys {
			names[key.from], names[key.to] = true, true
		}
		pinned := l.copyWithPins(pending)
		for index, key := range pending.keys {
			if pinned.getExpectedID(index) == "" { // its change may have been announced since the last lookup
				delete(l.checkedNames, key.to)
			}
		}
	}
	var ids, newHandles []string
	for name := range names {
		if isAccountID(name) {
			ids = append(ids, name)
		} else if !l.checkedNames[name] {
			newHandles = append(newHandles, name)
		}
	}
	results := make(chan lookupResult, 1)
	l.lookups, l.checkedNames = results, names
	go func() {
		// A relay that is late for a rename would give an ID's former handle. It refuses the new one until it has caught up.
		result := l.opener.client.lookUpHandles(ctx, newHandles)
		if unlisted := result.unlisted; result.err == nil {
			result = l.opener.client.lookUpHandles(ctx, ids)
			result.unlisted = unlisted
		}
		results <- result
	}()
}

func (l *sendLoop) handleLookup(ctx context.Context, result lookupResult) {
	l.lookups, l.lookupError = nil, result.err
	if result.err != nil {
		l.checkedNames = nil
	}
	for handle := range result.unlisted {
		delete(l.checkedNames, handle)
	}
	if result.err == nil && l.assignByHandles(result) {
		l.lookupDelays = backoff{}
	} else {
		l.nextLookupAt = time.Now().Add(l.lookupDelays.computeDelay(result.err))
	}
	l.assignMessages(ctx)
}

// assignByHandles assigns the messages that precede the lookup. It returns false at one whose pair has two
// queues, because a handle has passed to another account. That message must wait until one of them is empty.
func (l *sendLoop) assignByHandles(result lookupResult) bool {
	queuesByHandles, isAmbiguous := map[pair]*pairQueue{}, map[pair]bool{}
	addQueue := func(key pair, queue *pairQueue) {
		key = result.translatePair(key)
		if other := queuesByHandles[key]; other != nil && other != queue {
			isAmbiguous[key] = true
		}
		queuesByHandles[key] = queue
	}
	waitingSenders := map[string]bool{} // they may have messages without a line on the connection, which any line overtakes
	for key, queue := range l.queuesByName {
		if addQueue(key, queue); queue.isSuspended {
			waitingSenders[result.translatePair(key).from] = true
		}
	}
	for queue := range l.queues {
		for pending := range queue.messages.Iter() {
			pending.lookupRefusal = cmp.Or(pending.lookupRefusal, l.findLookupRefusal(pending, result))
			for _, key := range pending.listAliases()[len(pending.keys):] {
				addQueue(key, queue)
			}
		}
	}
	for l.unassigned.Len() > 0 && l.unassigned.Front().precedesLookup {
		pending := l.unassigned.Front()
		l.applyPins(pending)
		keys := pending.listAliases()
		if slices.ContainsFunc(keys, func(key pair) bool { return isAmbiguous[result.translatePair(key)] }) {
			return false
		}
		pending.lookupRefusal = l.findLookupRefusal(pending, result)
		if waitingSenders[result.translatePair(keys[0]).from] && l.failIfUnlisted(pending) {
			l.unassigned.PopFront()
			continue
		}
		for _, key := range pending.keys {
			pending.listedKeys = append(pending.listedKeys, result.translatePair(key))
		}
		var queue *pairQueue
		for _, key := range keys {
			queue = l.mergeQueues(queue, queuesByHandles[result.translatePair(key)].followMerges())
		}
		queue = l.assignFirstMessage(func(pair) *pairQueue { return queue })
		for _, key := range keys {
			queuesByHandles[result.translatePair(key)] = queue
		}
	}
	return true
}

// copyWithPins returns the message of pending with the expected IDs that its next line would have.
func (l *sendLoop) copyWithPins(pending *PendingMessage) *Message {
	pinned := pending.request.Message
	l.opener.client.pins.applyPins(pending.keys, l.getToken(pending), &pinned)
	return &pinned
}

// findLookupRefusal returns the refusal of a handle of pending that has no expected ID or pin, or nil.
func (l *sendLoop) findLookupRefusal(pending *PendingMessage, result lookupResult) *Error {
	for index, key := range pending.keys {
		if refusal := result.unlisted[key.to]; refusal != nil && l.copyWithPins(pending).getExpectedID(index) == "" {
			if hasCode(refusal, CodeNotReady) {
				return &Error{Code: CodeNotReady, Status: http.StatusServiceUnavailable, Message: refusal.Error()}
			}
			return &Error{Code: CodeUnknownRecipient, Status: http.StatusNotFound, Message: refusal.Error()}
		}
	}
	return nil
}

// hasCurrentEpoch reports whether the relay can tell that no account has a handle.
func (c *Client) hasCurrentEpoch(ctx context.Context) bool {
	_, err := c.GetAddress(ctx, generatedKeyPrefix+rand.Text())
	return hasCode(err, CodeNotFound)
}

func (c *Client) lookUpHandles(ctx context.Context, ids []string) lookupResult {
	var mutex sync.Mutex
	handles, unlisted := make(map[string]string, len(ids)), map[string]error{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, id := range ids {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout) // whatever Options.MinResponseTimeout is
			defer cancel()
			address, err := c.GetAddress(ctx, id)
			isAnnounced := false // a later epoch changes this handle, so a bare one can be saved only for its next account
			if hasCode(err, CodeNotReady) && !isAccountID(id) && c.hasCurrentEpoch(ctx) {
				address, err = c.GetAddress(ctx, id) // the relay may only just have caught up
				isAnnounced = hasCode(err, CodeNotReady)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isPermanent(err) || isAnnounced { // a send to it is refused too
				address.Account, unlisted[id], err = id, err, nil
			}
			handles[id] = address.Account
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return lookupResult{err: err}
	}
	return lookupResult{handles: handles, unlisted: unlisted}
}

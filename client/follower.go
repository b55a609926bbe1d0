package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maintenanceInterval batches acknowledgements, each of which costs the relay a commit.
	maintenanceInterval = time.Second
	maxAcknowledgements = 2048 // in one request, which stays below a proxy's limit of 1 MiB
	// maxCursorMemberSize is the size of the longest cursor in a request line, with its name.
	maxCursorMemberSize = 104
	// earlyFlushCount events are acknowledged at once, so that a busy stranger stays below its quota.
	earlyFlushCount = 1024
	eventBufferSize = 256
)

// FollowOptions selects the events of a Follower.
type FollowOptions struct {
	// Accounts lists the accounts and the cursors to start after. The default is the following
	// account itself, after its last acknowledged event.
	Accounts []AccountCursor
	// Types lists the event types to return. The default is all of them.
	Types []EventType
	// OnRetry, unless it is nil, is called with the cause each time that a connection fails and
	// will be tried again, except when a stream ends without an error and no failure came shortly before. Calls can be concurrent.
	OnRetry func(error)
}

// Follower returns the events of any number of accounts of one relay, each once and in order,
// across broken connections and relay restarts. A renamed account keeps the name that it was given under, once
// the relay has accepted its subscription. Another followed account replaces an opener that has left. It is safe for concurrent use.
type Follower struct {
	opener       *Account
	types        []EventType
	tokens       map[string]string // by account; immutable
	onRetry      func(error)
	accountCount atomic.Int64 // of the subscriptions that have not failed
	events       chan Event
	deadlines    *deadlineTracker // nil if types excludes EventFailed
	running      context.Context
	stop         context.CancelCauseFunc
	background   sync.WaitGroup

	accountsByToken      map[string]string // the inverse of tokens
	pollSlots            chan struct{}     // see pollEvents
	currentOpener        atomic.Pointer[Account]
	resumptionCount      atomic.Int64 // see maxResumedStreams
	hasConnected         atomic.Bool
	identifiedNames      sync.Map   // by account
	moveRefusals         sync.Map   // by account, the *Error that its token got in identifyAccounts
	endedAccounts        sync.Map   // its keys are those whose subscription has failed
	connections          sync.Map   // its keys are the open streams
	acknowledgementSizes batchSizer // used by runMaintenance, and then by Close

	mutex          sync.Mutex
	processed      map[string]processedCursor // by account, the cursor whose acknowledgement is not yet confirmed
	processedCount int                        // of events since the last flush
	flushDue       chan struct{}
}

type followedPosition struct {
	AccountCursor
	isInitial bool // Cursor is the relay's form of "after the last acknowledgement", or a checkpoint that follows it with no event in between
}

// eventSequence orders cursors, which are opaque. It is shared, so that it also orders those of successive Followers.
var eventSequence atomic.Uint64

type processedCursor struct {
	cursor   string
	sequence uint64 // of its Event
}

// Follow starts to stream events in the background, until the Follower is closed.
func (a *Account) Follow(options FollowOptions) *Follower {
	f := &Follower{
		opener: a, types: slices.Clone(options.Types), onRetry: options.OnRetry, events: make(chan Event, eventBufferSize),
		tokens: map[string]string{}, accountsByToken: map[string]string{}, processed: map[string]processedCursor{}, flushDue: make(chan struct{}, 1),
		pollSlots: make(chan struct{}, maxConcurrentLookups),
	}
	f.currentOpener.Store(a)
	f.hasConnected.Store(a.isAccepted.Load())
	if len(options.Accounts) == 0 {
		options.Accounts = []AccountCursor{{Account: a.credential.Account}}
	}
	groups := f.groupAccounts(options.Accounts)
	f.accountCount.Store(int64(len(f.tokens)))
	f.running, f.stop = context.WithCancelCause(context.Background())
	if f.acceptsType(EventFailed) {
		f.deadlines = newDeadlineTracker()
		a.client.untracked.giveMessages(f)
		a.client.followers.Store(f, nil)
		f.background.Go(f.watchDeadlines)
	}
	for _, positions := range groups {
		f.background.Go(func() { f.streamEvents(positions) })
	}
	f.background.Go(f.runMaintenance)
	return f
}

// groupAccounts sets f.tokens, and splits accounts into groups whose subscriptions fit in one finite
// request. Each group maps a handle to its position. The last entry of a handle counts.
func (f *Follower) groupAccounts(accounts []AccountCursor) (groups []map[string]*followedPosition) {
	var line []byte
	groupSize := maxBatchBodySize
	for _, position := range slices.Backward(accounts) {
		if _, isRepeat := f.tokens[position.Account]; isRepeat {
			continue
		}
		f.tokens[position.Account] = cmp.Or(position.Token, f.opener.credential.Token)
		f.accountsByToken[f.tokens[position.Account]] = position.Account
		position.Token = f.tokens[position.Account] // the opener can change
		if groupSize >= maxBatchBodySize {
			groups, groupSize = append(groups, map[string]*followedPosition{}), 0
		}
		line = appendLine(line[:0], &StreamCommand{OperationSubscribe, AccountCursor{Account: position.Account, Token: position.Token}})
		groups[len(groups)-1][position.Account] = &followedPosition{AccountCursor: position}
		groupSize += len(line) + maxCursorMemberSize
	}
	return groups
}

func (f *Follower) acceptsType(eventType EventType) bool {
	return len(f.types) == 0 || slices.Contains(f.types, eventType)
}

// Next waits for an event. Besides the requested types it returns:
//   - EventCheckpoint, to be acknowledged like any other event;
//   - EventError, when one account cannot be followed any longer;
//   - EventFailed without a cursor, for a message that this Client sent while this or an earlier Follower was open, if
//     the relay is down at its deadline, or its event is still missing 25 s later. It has
//     ReasonRelayUnreachable unless the message's status has shown the failure.
//
// If an exported account has pending sends, its error follows their failure notices, or the import.
// OnRetry gets it at once.
//
// An error other than that of ctx is final.
func (f *Follower) Next(ctx context.Context) (Event, error) {
	select {
	case event := <-f.events:
		return event, nil
	case <-ctx.Done():
		return Event{}, context.Cause(ctx)
	case <-f.running.Done():
	}
	select {
	case event := <-f.events:
		return event, nil
	default:
		return Event{}, context.Cause(f.running)
	}
}

// Acknowledge records that event and the earlier events of its account are processed, so that the
// relay can free them. It does not block: acknowledgements are sent each second or 1,024 events, and by Close.
// The events that Next returned can be acknowledged in any order.
func (f *Follower) Acknowledge(event Event) {
	if event.Cursor == "" {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if event.sequence == 0 || event.sequence > f.processed[event.Account].sequence {
		f.processed[event.Account] = processedCursor{event.Cursor, event.sequence}
	}
	f.processedCount++
	if f.processedCount-len(f.processed) >= earlyFlushCount { // one event each of many accounts can wait
		select {
		case f.flushDue <- struct{}{}:
		default:
		}
	}
}

// Close stops the Follower and sends the outstanding acknowledgements.
func (f *Follower) Close() error {
	f.opener.client.followers.Delete(f)
	f.stop(ErrClosed)
	if f.background.Wait(); f.deadlines != nil {
		f.opener.client.untracked.takeMessages(f, f.opener.client.isUnfollowed)
	}
	return f.flushAcknowledgements()
}

// streamEvents reconnects until an error is permanent, which stops the Follower, or no account of
// the group remains.
func (f *Follower) streamEvents(positions map[string]*followedPosition) {
	var retries backoff
	for isFirstFailure := true; ; isFirstFailure = false {
		startedAt := time.Now()
		err := f.readStream(positions)
		if isMoveRefusal(err) && f.deadlines != nil && len(positions) > 0 {
			err = f.handleMovedOpener(positions)
		}
		if err == nil {
			return
		}
		if time.Since(startedAt) > maxRetryDelay {
			retries, isFirstFailure = backoff{}, true
		}
		// A proxy can end a healthy stream, even at its start. If the relay is down, the next attempt says so.
		isRoutine := isFirstFailure && errors.Is(err, io.EOF)
		if f.onRetry != nil && !isRoutine && !isPermanent(err) && f.running.Err() == nil {
			f.onRetry(err)
		}
		if isPermanent(err) || !retries.waitForRetry(f.running, err) {
			f.stop(err)
			return
		}
	}
}

func (f *Follower) listRequestedTypes() []EventType {
	if f.deadlines != nil && !f.acceptsType(EventDelivered) {
		return append(slices.Clone(f.types), EventDelivered)
	}
	return f.types
}

// readStream returns nil if positions has become empty.
func (f *Follower) readStream(positions map[string]*followedPosition) error {
	var body []byte
	accountsByFinalName := map[string]string{}
	for account, position := range positions {
		name, isFinal := f.getCurrentName(account)
		if isFinal {
			accountsByFinalName[name] = account
		}
		body = appendLine(body, &StreamCommand{OperationSubscribe, AccountCursor{name, position.Token, position.Cursor}})
	}
	var connection *duplex
	err := f.callAsOpener(f.running, func(opener *Account) (err error) {
		r := opener.newEventStreamRequest(f.listRequestedTypes())
		r.query.Set("initial_cursor", "true") // see identifyAccounts
		connection, err = opener.client.openBatch(f.running, r, body)
		return err
	})
	if err != nil {
		return err
	}
	f.connections.Store(connection, nil)
	defer f.connections.Delete(connection)
	stream := EventStream{connection}
	defer stream.Close()
	var refusedAccounts []string // which may have been renamed
	isReconnecting := false
	for event := (Event{}); err == nil && len(positions) > 0; {
		if err = stream.Receive(&event); err != nil {
			// After a revocation the next connection needs another opener. The abort below can cut a line short.
			if isCredentialRefusal(err) || isReconnecting {
				err = io.EOF
			}
			break
		}
		account, isFinal := accountsByFinalName[event.Account]
		event.Account = cmp.Or(account, event.Account)
		switch position := positions[event.Account]; {
		case position != nil && position.isInitial && event.Error != nil && event.Error.Code == CodeCursorExpired:
			position.Cursor, position.isInitial = "", false // another reader has acknowledged with this token
		case position != nil && !isFinal && f.canIdentify(position) && mayBeRenamed(event.Error):
			refusedAccounts = append(refusedAccounts, position.Account)
		default:
			event.Error = f.explainRefusal(event.Account, event.Error)
			err = f.handleEvent(event, positions)
			continue
		}
		if !isReconnecting {
			isReconnecting = true
			time.AfterFunc(renameCollectionTime, func() { connection.abort(io.EOF) })
		}
	}
	return cmp.Or(f.identifyAccounts(f.running, refusedAccounts), err)
}

func (f *Follower) handleEvent(event Event, positions map[string]*followedPosition) error {
	isOmitted := event.Type == EventDelivered && !f.acceptsType(EventDelivered) // see listRequestedTypes
	if event.Error != nil {
		if event.Error.IsTemporary() {
			return event.Error
		}
		position := positions[event.Account]
		delete(positions, event.Account)
		if refusal := *event.Error; refusal.NoticesFor != "" && f.deadlines != nil && position != nil {
			if f.onRetry != nil {
				f.onRetry(event.Error)
			}
			f.background.Go(func() { f.followNotices(position, refusal) })
			return nil
		}
		f.endedAccounts.Store(strings.Clone(event.Account), nil)
		if f.accountCount.Add(-1) == 0 {
			return event.Error
		}
	} else if position := positions[event.Account]; position != nil {
		isFirst := position.Cursor == ""
		position.isInitial = (isFirst || position.isInitial) && (event.Type == EventCheckpoint || event.Type == EventEphemeral || isOmitted)
		if position.Cursor = strings.Clone(event.Cursor); isFirst && event.Type == EventCheckpoint {
			return nil
		}
	}
	if f.deadlines != nil && (event.Type == EventDelivered || event.Type == EventFailed) {
		f.deadlines.recordOutcome(&event)
	}
	if isOmitted {
		event = Event{Type: EventCheckpoint, Account: event.Account, Cursor: event.Cursor}
	}
	event.sequence = eventSequence.Add(1)
	return offerValue(f.running, nil, f.events, event)
}

func (f *Follower) runMaintenance() {
	for ticks := time.Tick(maintenanceInterval); ; {
		select {
		case <-f.running.Done():
			return
		case <-f.flushDue:
		case <-ticks:
			if f.deadlines != nil {
				f.probeOverdue()
			}
		}
		// What may succeed later stays in f.processed. A failure of one account also ends its subscription.
		if _, err := f.sendAcknowledgements(f.running); isPermanent(err) && f.onRetry != nil {
			f.onRetry(err)
		}
	}
}

func (f *Follower) flushAcknowledgements() error {
	entryError, requestError := f.sendAcknowledgements(context.Background())
	return cmp.Or(requestError, entryError)
}

func (f *Follower) sendAcknowledgements(ctx context.Context) (entryError, requestError error) {
	f.mutex.Lock()
	f.processedCount = 0
	cursors := make([]AccountCursor, 0, len(f.processed))
	for account, latest := range f.processed {
		cursors = append(cursors, AccountCursor{account, f.tokens[account], latest.cursor})
	}
	f.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for len(cursors) > 0 {
		startedAt, countLimit := time.Now(), f.acknowledgementSizes.getLimit(maxAcknowledgements)
		batch := cursors[:min(len(cursors), countLimit)]
		cursors = cursors[len(batch):]
		failures, isFinal, err := f.postAcknowledgements(ctx, batch)
		f.acknowledgementSizes.recordRequest(time.Since(startedAt), len(batch), err)
		if err != nil {
			return entryError, err
		}
		var refusedAccounts []string // which may have been renamed
		for _, failure := range failures {
			if failure.Error == nil || failure.Index < 0 || failure.Index >= len(batch) {
				return entryError, errors.New("the relay's response to an acknowledgement is malformed")
			}
			entry := &batch[failure.Index]
			if mayBeRenamed(failure.Error) && !isFinal[failure.Index] {
				refusedAccounts, cursors = append(refusedAccounts, entry.Account), append(cursors, *entry)
				entry.Cursor = ""
			} else if entryError = cmp.Or[error](entryError, failure.Error); failure.Error.IsTemporary() {
				entry.Cursor = ""
			}
		}
		f.forgetAcknowledged(batch)
		if err := f.identifyAccounts(ctx, refusedAccounts); err != nil {
			return entryError, err
		}
	}
	return entryError, nil
}

// postAcknowledgements also returns the isFinal of getCurrentName for each entry.
func (f *Follower) postAcknowledgements(ctx context.Context, batch []AccountCursor) (failures []AcknowledgementFailure, isFinal []bool, err error) {
	batch, isFinal = slices.Clone(batch), make([]bool, len(batch))
	for index := range batch {
		batch[index].Account, isFinal[index] = f.getCurrentName(batch[index].Account)
	}
	err = f.callAsOpener(ctx, func(opener *Account) (err error) {
		failures, err = opener.AcknowledgeBatch(ctx, batch)
		return err
	})
	return failures, isFinal, err
}

func (f *Follower) forgetAcknowledged(cursors []AccountCursor) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, acknowledged := range cursors {
		if f.processed[acknowledged.Account].cursor == acknowledged.Cursor {
			delete(f.processed, acknowledged.Account)
		}
	}
}

// Package apitest runs the HTTP API on an in-memory relay whose refusals and commits a test controls.
package apitest

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// DeriveToken returns the token of the account with that handle. Every handle has an account.
func DeriveToken(handle string) string { return "token-" + handle }

type account struct {
	handle       string
	events       []message.Event // the cursor of events[i] is i+1
	acknowledged int
	loadedCount  int // see Backend.LoadEvent
	isRevoked    bool
	watchers     map[message.Watcher]bool
	savedByKey   map[string]message.Saved
}

// Backend delivers each message at once to a local mailbox. Methods that no test needs panic.
// While it is served, change its fields only inside Update.
type Backend struct {
	api.Backend

	CheckSubmission func(*message.Submission) error // a non-nil result refuses the submission
	HoldsCommits    bool                            // results wait until an Update clears this field
	IsRecovering    bool                            // no token is accepted yet
	HoldsDelivery   bool                            // messages are saved and never delivered
	MessageTimeout  time.Duration
	LoadEvent       func() // if set, each event is on disk until a reader has called it for that event

	mutex        sync.Mutex
	accounts     map[identity.AccountID]*account
	heldCommits  []func()
	messageCount uint64
}

// Update calls change under the mutex.
func (b *Backend) Update(change func()) { b.Do(func(clock.Instant, message.Service) { change() }) }

// ShardCount implements api.Backend.
func (b *Backend) ShardCount() int { return 1 }

// GetShard implements api.Backend.
func (b *Backend) GetShard(int) api.Shard { return b }

// FindShards implements api.Backend.
func (b *Backend) FindShards(_ []string, shardIndexes []int) { clear(shardIndexes) }

// GetPlacementVersion implements api.Backend.
func (b *Backend) GetPlacementVersion() uint64 { return 0 }

// GetAddress implements api.Backend.
func (b *Backend) GetAddress(handle string) (client.Address, error) {
	return client.Address{Account: handle, ID: identity.DeriveAccountID(handle).String(), Epoch: 1}, nil
}

// Query implements api.Shard.
func (b *Backend) Query(work func(message.Service)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	work(service{backend: b})
}

// Do implements api.Shard.
func (b *Backend) Do(work func(clock.Instant, message.Service)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	work(1, service{backend: b})
	if !b.HoldsCommits {
		for _, commit := range b.heldCommits {
			commit()
		}
		b.heldCommits = nil
	}
}

// CheckReady implements api.Backend.
func (b *Backend) CheckReady() error { return nil }

// GetStatus implements api.Backend.
func (b *Backend) GetStatus() client.RelayStatus {
	return client.RelayStatus{Peers: 7, Counters: map[string]uint64{"link_datagrams_rejected.replay": 3}}
}

func (b *Backend) getAccount(handle string) *account {
	id := identity.DeriveAccountID(handle)
	if b.accounts == nil {
		b.accounts = map[identity.AccountID]*account{}
	}
	if b.accounts[id] == nil {
		b.accounts[id] = &account{handle: strings.Clone(handle), watchers: map[message.Watcher]bool{}, savedByKey: map[string]message.Saved{}}
	}
	return b.accounts[id]
}

// Mailbox is a copy of an account's state.
type Mailbox struct {
	Bodies                          []string // of the received messages
	AcknowledgedCount, WatcherCount int
}

// GetMailbox returns the state of the account with that handle.
func (b *Backend) GetMailbox(handle string) (mailbox Mailbox) {
	b.Update(func() {
		owner := b.getAccount(handle)
		mailbox.AcknowledgedCount, mailbox.WatcherCount = owner.acknowledged, len(owner.watchers)
		for _, event := range owner.events {
			if event.Type == message.EventMessage {
				mailbox.Bodies = append(mailbox.Bodies, string(event.Body))
			}
		}
	})
	return mailbox
}

// AddMessages appends count messages with the same body to a mailbox.
func (b *Backend) AddMessages(handle string, count int, body string) {
	event := message.Event{Type: message.EventMessage, Peer: "sender", Content: message.Content{Body: []byte(body)}}
	b.Update(func() {
		for owner := b.getAccount(handle); count > 0; count-- {
			owner.appendEvent(event)
		}
	})
}

// RevokeToken invalidates an account's token.
func (b *Backend) RevokeToken(handle string) {
	b.Update(func() {
		b.getAccount(handle).isRevoked = true
		b.getAccount(handle).notifyWatchers()
	})
}

func (a *account) appendEvent(event message.Event) {
	event.Cursor = message.Cursor(strconv.Itoa(len(a.events) + 1))
	a.events = append(a.events, event)
	a.notifyWatchers()
}

func (a *account) notifyWatchers() {
	for watcher := range a.watchers {
		watcher.NotifyOfEvents()
	}
}

func (a *account) parseCursor(cursor message.Cursor) (int, error) {
	switch index, err := strconv.Atoi(string(cursor.MakeAbsolute())); {
	case a.isRevoked:
		return 0, errUnauthorized
	case cursor == "":
		return a.acknowledged, nil
	case err != nil || index < a.acknowledged || index > len(a.events):
		return 0, message.Refuse(message.CodeCursorExpired, "cursor %q is not valid", cursor)
	default:
		return index, nil
	}
}

var errUnauthorized = message.Refuse(message.CodeUnauthorized, "the token is not valid")

type service struct {
	message.Service
	backend *Backend
}

func (s service) Authenticate(handle string, token message.TokenHash) (message.Session, error) {
	if s.backend.IsRecovering {
		return message.Session{}, message.Refuse(message.CodeNotReady, "the relay is recovering its log")
	}
	if token != message.HashToken(DeriveToken(handle)) || s.backend.getAccount(handle).isRevoked {
		return message.Session{}, errUnauthorized
	}
	return message.Session{Account: identity.DeriveAccountID(handle), Token: token}, nil
}

func (s service) IdentifyToken(token message.TokenHash) (message.Session, string, error) {
	for _, owner := range s.backend.accounts {
		if session, err := s.Authenticate(owner.handle, token); err == nil {
			return session, owner.handle, nil
		}
	}
	return message.Session{}, "", errUnauthorized
}

func (service) ResolveAccountName(name string) (identity.AccountID, string, bool) {
	return identity.DeriveAccountID(name), name, true
}

func (s service) Submit(_ clock.Instant, session message.Session, submission *message.Submission, done func(message.Saved, error)) {
	b, sender := s.backend, s.backend.accounts[session.Account]
	saved, isRepeat := sender.savedByKey[submission.IdempotencyKey]
	isRepeat = isRepeat && submission.IdempotencyKey != ""
	for index := range submission.CountAddressees() {
		if named := submission.GetAddressee(index); named.ExpectedID != (identity.AccountID{}) && named.ExpectedID != identity.DeriveAccountID(named.To) {
			code := map[bool]message.Code{false: message.CodeRecipientChanged, true: message.CodeConflict}[isRepeat]
			done(message.Saved{}, message.Refuse(code, "%q has another ID than to_id", named.To))
			return
		}
	}
	if !isRepeat {
		if b.CheckSubmission != nil {
			if err := b.CheckSubmission(submission); err != nil {
				done(message.Saved{}, err)
				return
			}
		}
		saved = b.saveMessage(sender, submission)
	}
	b.heldCommits = append(b.heldCommits, func() { done(saved, nil) })
}

func (b *Backend) saveMessage(sender *account, submission *message.Submission) message.Saved {
	b.messageCount++
	saved := message.Saved{Epoch: 1, Deadline: time.Now().Add(b.MessageTimeout)}
	binary.BigEndian.PutUint64(saved.ID[:], b.messageCount)
	if len(submission.Addressees) == 0 {
		saved.RecipientID = identity.DeriveAccountID(submission.To)
	} else {
		saved.Recipients = &message.NamedRecipients{}
	}
	for _, named := range submission.Addressees {
		id := identity.DeriveAccountID(named.To)
		saved.Recipients.IDs, saved.Recipients.Names = append(saved.Recipients.IDs, id[:]...), append(saved.Recipients.Names, strings.Clone(named.To))
	}
	sender.savedByKey[strings.Clone(submission.IdempotencyKey)] = saved
	content := submission.Content
	content.Body, content.ContentType = bytes.Clone(content.Body), strings.Clone(content.ContentType)
	sender.appendEvent(message.Event{Type: message.EventSent, ID: saved.ID, Peer: b.getAccount(submission.GetAddressee(0).To).handle, Content: content})
	for index := 0; index < submission.CountAddressees() && !b.HoldsDelivery; index++ {
		recipient := b.getAccount(submission.GetAddressee(index).To)
		recipient.appendEvent(message.Event{Type: message.EventMessage, ID: saved.ID, Peer: sender.handle, Content: content})
		sender.appendEvent(message.Event{Type: message.EventDelivered, ID: saved.ID, Peer: recipient.handle})
	}
	return saved
}

func (s service) ReadEvents(session message.Session, after message.Cursor, limit int, page *message.Page) (message.Cursor, error) {
	owner := s.backend.accounts[session.Account]
	start, err := owner.parseCursor(after)
	if err != nil {
		return "", err
	}
	end := min(start+limit, len(owner.events))
	if s.backend.LoadEvent != nil && page.StopsAtDisk && end > owner.loadedCount {
		end, page.Load = max(start, owner.loadedCount), s.backend.LoadEvent
		owner.loadedCount++
	}
	for _, event := range owner.events[start:end] {
		page.Events, page.Buffer = append(page.Events, event), append(page.Buffer, event.Body...)
	}
	return message.Cursor(strconv.Itoa(end)), nil
}

func (service) IsTokenDormant(message.Session) bool { return false }

func (s service) Watch(session message.Session, watcher message.Watcher) error {
	s.backend.accounts[session.Account].watchers[watcher] = true
	return nil
}

func (s service) Unwatch(session message.Session, watcher message.Watcher) {
	delete(s.backend.accounts[session.Account].watchers, watcher)
}

func (s service) Acknowledge(_ clock.Instant, session message.Session, cursor message.Cursor, done func(error)) {
	owner := s.backend.accounts[session.Account]
	index, err := owner.parseCursor(cursor)
	owner.acknowledged = max(owner.acknowledged, index)
	done(err)
}

func (s service) AcknowledgeLazily(now clock.Instant, session message.Session, cursor message.Cursor) (err error) {
	s.Acknowledge(now, session, cursor, func(result error) { err = result })
	return err
}

func (service) PrefetchSubmissions([]message.SubmissionFrom) {}
func (service) PrefetchSessions([]*message.Session)          {}

// DoInBatch implements api.Shard.
func (b *Backend) DoInBatch(work func(clock.Instant, message.Service)) { b.Do(work) }

// DefersInput implements api.Shard.
func (b *Backend) DefersInput() bool { return false }

// HasUncommittedChange is false, because a Backend has no restarts.
func (service) HasUncommittedChange(identity.AccountID, message.ID) bool { return false }

func (service) AwaitCommit(_ clock.Instant, done func(error)) { done(nil) }

func (service) GetLogEnds() (end, urgentEnd uint64) { return 0, 0 }

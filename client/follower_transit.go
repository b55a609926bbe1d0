package client

import (
	"context"
	"errors"
	"io"
	"time"
)

// Between an account's export and its import, only the old home gives failure notices, and only to polls. Its
// refusals have NoticesFor until the last notice is read or the new home has answered.

const (
	noticePollInterval = time.Second
	// oldHomeTimeout ends the polls of an old home that does not answer, because it may have been retired.
	// Every deadline has passed by then.
	oldHomeTimeout = 5 * time.Minute
	// maxResumedStreams accounts get a stream each after a cancelled move. A relay limits streams, so the others stay on polls.
	maxResumedStreams = 16
)

func isMoveRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.MovedTo != ""
}

// handleMovedOpener handles the refusal of each account of positions, since no stream opens to report them. It
// returns io.EOF once it has found another opener, and nil if positions has become empty.
func (f *Follower) handleMovedOpener(positions map[string]*followedPosition) error {
	for account, position := range positions {
		identity, err := f.identifyToken(position.Token)
		if err == nil {
			f.currentOpener.Store(f.opener.client.Account(identity.ID, position.Token))
			return io.EOF
		}
		if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
			err = f.handleEvent(Event{Type: EventError, Account: account, Error: refusal}, positions)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Follower) identifyToken(token string) (Identity, error) {
	ctx, cancel := context.WithTimeout(f.running, attemptTimeout)
	defer cancel()
	return f.opener.client.Identify(ctx, token)
}

// followNotices polls the events of an exported account while a notice may follow, and then reports its refusal.
func (f *Follower) followNotices(position *followedPosition, refusal Error) {
	positions := map[string]*followedPosition{position.Account: position}
	for answeredAt, isHome := time.Now(), false; refusal.NoticesFor != ""; {
		page, isServed, err := f.pollEvents(refusal.NoticesFor, position)
		if latest, isRefusal := errors.AsType[*Error](err); isRefusal && !latest.IsTemporary() {
			refusal, answeredAt, isHome = *latest, time.Now(), false
		} else if err == nil {
			for _, event := range page.Events {
				if event.Account = position.Account; f.handleEvent(event, positions) != nil {
					return
				}
			}
			// Unlike a stream, a page has no checkpoint after filtered events.
			if (isHome || isServed) && page.Cursor != position.Cursor &&
				f.handleEvent(Event{Type: EventCheckpoint, Account: position.Account, Cursor: page.Cursor}, positions) != nil {
				return
			}
			position.Cursor, answeredAt, isHome = page.Cursor, time.Now(), isHome || isServed
		} else if !isHome && time.Since(answeredAt) > oldHomeTimeout {
			refusal.NoticesFor = ""
		}
		if isServed && f.resumptionCount.Add(1) <= maxResumedStreams { // the move was cancelled
			f.streamEvents(positions)
			return
		}
		if len(page.Events) == 0 && refusal.NoticesFor != "" {
			select {
			case <-f.running.Done():
				return
			case <-time.After(noticePollInterval):
			}
		}
	}
	if err := f.handleEvent(Event{Type: EventError, Account: position.Account, Error: &refusal}, positions); err != nil {
		f.stop(err)
	}
}

// pollEvents also reports whether the relay is the account's home again.
func (f *Follower) pollEvents(accountID string, position *followedPosition) (page EventPage, isServed bool, err error) {
	if err := offerValue(f.running, nil, f.pollSlots, struct{}{}); err != nil {
		return page, false, err
	}
	defer func() { <-f.pollSlots }()
	ctx, cancel := context.WithTimeout(f.running, attemptTimeout)
	defer cancel()
	page, err = f.opener.client.Account(accountID, position.Token).ReadEvents(ctx, EventQuery{After: position.Cursor, Types: f.listRequestedTypes()})
	if err != nil {
		return EventPage{}, false, err
	}
	_, identityError := f.identifyToken(position.Token)
	return page, identityError == nil, nil
}

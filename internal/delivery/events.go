package delivery

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// eventReader serves the clients' reads and acknowledgements.
type eventReader struct {
	*core.Environment
	events   *core.EventLog
	sessions *sessions
	settings *settings
	strings  stringArena
}

// Watch implements message.Service.
func (r *eventReader) Watch(session message.Session, watcher message.Watcher) error {
	owner, _, err := r.sessions.checkReader(session)
	if err == nil {
		owner.GetVolatile().Watchers = append(owner.GetVolatile().Watchers, watcher)
	}
	return err
}

// Unwatch implements message.Service.
func (r *eventReader) Unwatch(session message.Session, watcher message.Watcher) {
	if owner := r.FindAccount(session.Account); owner != nil {
		owner.GetVolatile().Watchers = slices.DeleteFunc(owner.GetVolatile().Watchers, func(other message.Watcher) bool { return other == watcher })
	}
}

// parseCursor returns the cursor for text, which must not be ahead of the visible events.
func (r *eventReader) parseCursor(owner *core.Account, token message.TokenHash, text message.Cursor) (mailbox.Cursor, error) {
	box := owner.Mailbox()
	if text == "" {
		cursor := owner.GetToken(token).Acknowledged
		cursor.Events.RaiseTo(box.Freed())
		return cursor, nil
	}
	cursor, lineage, err := mailbox.ParseCursor(text.MakeAbsolute(), owner.ID())
	if err != nil {
		return cursor, message.Refuse(message.CodeInvalid, "cursor %.80q is not a cursor of this account", text)
	}
	if !isOwnCursor(owner, cursor, lineage) {
		return cursor, message.Refuse(message.CodeCursorExpired, "cursor %q is from before this account was created again; read again without a cursor", text)
	}
	incarnationStart := protocol.Sequence{Incarnation: r.events.GetIncarnation(owner)}
	limit := mailbox.Cursor{Events: incarnationStart, Notices: incarnationStart}
	limit.RaiseTo(box.Visible)
	isAhead := limit.Events.Less(cursor.Events) || limit.Notices.Less(cursor.Notices)
	// A cursor under a move counter that was lost would pass the data_loss event, and what follows it.
	if loss, incarnation := owner.MoveState().Loss, cursor.Events.Incarnation; !loss.Stamp.IsZero() &&
		incarnation.GetMoveCounter() > loss.Stamp.Incarnation.GetMoveCounter() && (isAhead || incarnation < loss.ResumedAt && !hasIncarnation(box, incarnation)) {
		return mailbox.Cursor{Events: protocol.Sequence{Incarnation: loss.Stamp.Incarnation, Counter: loss.Stamp.Counter - 1}}, nil
	}
	if isAhead {
		return cursor, message.Refuse(message.CodeCursorExpired, "cursor %q is ahead of this relay's events; read again without a cursor", text)
	}
	if text.IsRelative() && cursor.Events.Less(box.Freed()) {
		cursor.RaiseTo(owner.GetToken(token).Acknowledged) // that of a dormant token stays expired
	}
	return cursor, nil
}

// hasIncarnation reports whether box has an event of incarnation, or has last freed one. Late tails can raise a move counter
// in several steps, so an incarnation below record.Loss.ResumedAt need not be lost.
func hasIncarnation(box *mailbox.View, incarnation protocol.Incarnation) bool {
	return box.FindLastStamp(protocol.Sequence{Incarnation: incarnation, Counter: math.MaxUint64}).Incarnation == incarnation
}

// ReadEvents implements message.Service.
func (r *eventReader) ReadEvents(session message.Session, after message.Cursor, limit int, page *message.Page) (message.Cursor, error) {
	owner, refusal, err := r.sessions.checkReader(session)
	if err != nil {
		return "", err
	}
	cursor, err := r.parseCursor(owner, session.Token, after)
	if refusal != nil && (err != nil || !cursor.Events.Less(owner.GetTransitNotice())) {
		return "", refusal
	} else if err != nil {
		return "", err
	}
	if cursor.Events.Less(owner.Mailbox().Freed()) {
		return "", message.Refuse(message.CodeCursorExpired, "events after cursor %q were acknowledged and deleted; read again without a cursor", after)
	}
	firstIndex := len(page.Events)
	for item := range owner.Mailbox().ReadAfter(cursor) {
		if len(page.Events)-firstIndex >= limit {
			break
		}
		stored, err := r.readItem(page, &item)
		if page.Load != nil {
			break
		}
		if after = r.formatCursor(owner, item.Cursor); err == nil {
			err = r.appendToPage(page, owner, session.Token, &item, stored, after)
		}
		if err != nil {
			page.Events = page.Events[:firstIndex]
			return "", message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
		}
	}
	if after.IsRelative() {
		after = r.formatCursor(owner, cursor)
	} else if len(page.Events) == firstIndex {
		return after, nil
	}
	return message.Cursor(strings.Clone(string(after))), nil // a stream keeps it, and would keep its block of the arena
}

// HasFailureAfter implements message.Service.
func (r *eventReader) HasFailureAfter(session message.Session, after message.Cursor) bool {
	owner, _, err := r.sessions.checkReader(session)
	if err != nil {
		return false
	}
	cursor, err := r.parseCursor(owner, session.Token, after)
	return err == nil && !cursor.Events.Less(owner.Mailbox().Freed()) && owner.Mailbox().HasFailureAfter(cursor)
}

// IsTokenDormant implements message.Service.
func (r *eventReader) IsTokenDormant(session message.Session) bool {
	owner, err := r.sessions.checkSession(session)
	return err == nil && r.IsDormant(owner, session.Token)
}

// readItem returns nil for an event whose details page omits, and if it sets page.Load.
func (r *eventReader) readItem(page *message.Page, item *mailbox.Item) (stored *record.Event, err error) {
	switch {
	case page.OmitsSentDetails && item.Class == mailbox.ClassSent:
	case page.StopsAtDisk:
		stored, page.Load, err = r.events.ReadLoadedEvent(item.Position)
	default:
		stored, err = r.events.ReadEvent(item.Position)
	}
	return stored, err
}

// appendToPage takes the result of readItem.
func (r *eventReader) appendToPage(page *message.Page, owner *core.Account, reader message.TokenHash, item *mailbox.Item, stored *record.Event, cursor message.Cursor) error {
	if stored == nil {
		page.Events = append(page.Events, message.Event{Cursor: cursor, Type: message.EventSent})
		return nil
	}
	if stored.Roles&record.RoleLate != 0 && item.Cursor.BeforeLoss.Covers(stored.LostStamp) || stored.Token != nil && stored.Token.Hash == reader {
		return nil
	}
	// A restore can undo a provisional notice and send the message after all, so such a notice
	// never says "no". A client that saw it gets the "no" as a settlement after the commit.
	// Nor does it say that automatic retries have ended, if a restart would resume them.
	mayResume := stored.MayResumeRetries()
	switch {
	case item.IsProvisional && stored.Type == record.TypeDelivered:
		stored.Type, stored.Outcome, stored.Reason = record.TypeFailed, record.OutcomeUnknown, record.ReasonStorageError
	case item.IsRepeat && stored.Type == record.TypeDelivered:
		stored.Type, stored.Outcome = record.TypeSettled, record.OutcomeYes
	case item.IsProvisional && stored.Outcome == record.OutcomeNo:
		stored.Outcome = record.OutcomeUnknown
	case item.IsRepeat && mayResume: // shown again, without RetryUntil
	case item.IsRepeat && stored.Outcome != record.OutcomeNo:
		return nil
	case item.IsRepeat:
		stored.Type, stored.Reason = record.TypeSettled, record.ReasonNone
	}
	if item.IsProvisional && mayResume {
		stored.Roles |= record.RoleOverdue
	}
	return r.appendStored(page, owner, stored, cursor)
}

// appendStored appends the form of stored that clients see.
func (r *eventReader) appendStored(page *message.Page, owner *core.Account, stored *record.Event, cursor message.Cursor) error {
	peerName, err := r.getPeerName(stored)
	if err != nil {
		return err
	}
	page.Events = append(page.Events, message.Event{
		Cursor: cursor, Type: stored.Type.Name(), ID: stored.GetMessageID(), Peer: peerName, PeerID: stored.Peer,
		Hops: int(stored.Hops), Reason: stored.Reason.String(), Outcome: stored.Outcome.Name(),
		AutoRetry: stored.Type == record.TypeSent && stored.HasAutoRetry, IsRecovered: stored.Roles&record.RoleLate != 0,
		IsStranger: stored.IsStranger, Token: stored.Token,
	})
	if stored.Type != record.TypeMessage && stored.IsAboutMessage() {
		page.Events[len(page.Events)-1].Deadline = time.UnixMicro(stored.GetAnnouncedDeadline()).UTC()
	}
	if stored.Roles&record.RoleOverdue != 0 {
		page.Events[len(page.Events)-1].RetryUntil = r.GetRetryEnd(stored.Deadline, stored.HasAutoRetry)
	}
	if stored.Token != nil {
		page.Events[len(page.Events)-1].SentAt = time.UnixMicro(stored.SavedAt.UnixMicro).UTC()
	}
	if stored.HasContent() {
		event, start := &page.Events[len(page.Events)-1], len(page.Buffer)
		page.Buffer = append(page.Buffer, stored.Content...)
		event.SentAt, event.Epoch = time.UnixMicro(stored.SavedAt.UnixMicro).UTC(), stored.Epoch
		event.Content, err = protocol.DecodeContent(page.Buffer[start:])
		if owner.Policy().HistoryDays > 0 {
			event.Conversation = transcript.IdentifyConversation(owner.ID(), stored.Peer, &event.Content)
		}
		names := r.Epochs.SelectNames(stored.Epoch)
		if names.Active == nil && len(event.Recipients) > 0 {
			return newMissingEpochError(stored.Epoch)
		}
		event.NamedRecipients = names.NameRecipients(event.Recipients)
		if stored.Type == record.TypeSent && stored.FanOut.IsShared() {
			event.Peer, event.PeerID = "", identity.AccountID{}
		}
	}
	return err
}

// getPeerName fails instead of showing an ID for an account that may have a handle.
func (r *eventReader) getPeerName(stored *record.Event) (string, error) {
	switch active := r.Epochs.Active; {
	case !stored.IsAboutMessage():
		return "", nil
	case (active == nil || active.Number <= stored.Epoch) && len(stored.PeerHandle) > 0: // the relay may lack a later epoch
		return r.strings.copyString(stored.PeerHandle), nil
	}
	names := r.Epochs.SelectNames(stored.Epoch)
	if names.Active == nil {
		return "", newMissingEpochError(stored.Epoch)
	}
	return names.GetName(stored.Peer), nil
}

func newMissingEpochError(number uint64) error {
	return fmt.Errorf("the relay has not loaded epoch %d again, which names the accounts of an event", number)
}

func (r *eventReader) formatCursor(owner *core.Account, cursor mailbox.Cursor) message.Cursor {
	return message.Cursor(r.strings.copyString(cursor.AppendFormatted(make([]byte, 0, 64), owner.ID(), owner.Home().Lineage)))
}

// stringArena makes many short immutable strings with one allocation.
type stringArena struct{ block strings.Builder }

func (a *stringArena) copyString(text []byte) string {
	const blockSize = 512 // small, because one retained string retains its block
	if a.block.Cap()-a.block.Len() < len(text) {
		a.block.Reset()
		a.block.Grow(blockSize)
	}
	start := a.block.Len()
	a.block.Write(text)
	return a.block.String()[start:]
}

// Acknowledge implements message.Service. Acknowledging an earlier cursor changes nothing.
func (r *eventReader) Acknowledge(now clock.Instant, session message.Session, text message.Cursor, done func(error)) {
	if err := r.AcknowledgeLazily(now, session, text); err != nil {
		done(err)
		return
	}
	r.events.Commits.UrgentEnd = max(r.events.Commits.UrgentEnd, r.events.Commits.AcknowledgedEnd)
	r.Log.ScheduleCommit(now)
	r.events.AwaitCommit(now, core.Completion{Done: done})
}

// AcknowledgeLazily implements message.Service.
func (r *eventReader) AcknowledgeLazily(now clock.Instant, session message.Session, text message.Cursor) error {
	owner, err := r.sessions.checkSession(session)
	if err != nil {
		return err
	}
	cursor, err := r.parseCursor(owner, session.Token, text)
	if err != nil {
		return err
	}
	token := owner.GetToken(session.Token)
	cursor.RaiseTo(token.Acknowledged)
	if cursor != token.Acknowledged {
		if err := checkAckSpace(r.Log); err != nil {
			return err
		}
		token.Acknowledged = cursor
		r.events.CountMissedDays(now, owner, token)
		r.events.Commits.AcknowledgedEnd = r.events.AppendToken(now, owner, token, false) + 1
	}
	return nil
}

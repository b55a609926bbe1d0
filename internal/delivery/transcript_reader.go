package delivery

import (
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// maxHistoryPageBytes ends a page before its limit.
	maxHistoryPageBytes = 1 << 20
	// historyStepCost bounds one call to about a millisecond, in the unit of compactionStepCost.
	historyStepCost = 4 * compactionStepCost
	// maxHistoryLoads is the number of records that a read has loaded together.
	maxHistoryLoads = 32
)

var highestStamp = protocol.Sequence{Incarnation: math.MaxUint64, Counter: math.MaxUint64}

// transcripts serves the clients' reads and deletions of their histories.
type transcripts struct {
	*core.Environment
	events   *core.EventLog
	sessions *sessions
	reader   *eventReader
	storage  *storage

	decoded record.Record // scratch space
}

// readPosition is how far a message.HistoryRead has come. It names stamps, so the transcript may change between two calls.
type readPosition struct {
	before protocol.Sequence // the page has only earlier events
	bound  protocol.Sequence // the later events have been examined
	// seen has the conversations of those, in a list of conversations. Any other read has none.
	seen      map[message.ConversationID]bool
	loadCount int // for the next record
}

// ReadHistory implements message.HistoryService.
func (t *transcripts) ReadHistory(session message.Session, date time.Time, read *message.HistoryRead) error {
	owner, err := t.sessions.checkSession(session)
	if err == nil && read.Position == nil {
		read.Position, err = newReadPosition(owner, read)
	}
	if err != nil {
		return err
	}
	step := readStep{
		transcripts: t, readPosition: read.Position.(*readPosition), owner: owner, read: read,
		cutoff: transcript.ConvertTime(date).GetCutoff(owner.Policy().HistoryDays),
	}
	read.Loads, read.End = nil, describeEnd(owner, step.cutoff)
	if read.IsComplete = owner.Policy().HistoryDays == 0; !read.IsComplete {
		err = step.readItems()
	}
	if err != nil {
		return message.RefuseTemporarily(message.CodeUnavailable, "%v", err)
	}
	return nil
}

func newReadPosition(owner *core.Account, read *message.HistoryRead) (*readPosition, error) {
	position := &readPosition{before: highestStamp, bound: highestStamp}
	if read.Before != "" {
		cursor, lineage, err := mailbox.ParseCursor(read.Before, owner.ID())
		if err != nil {
			return nil, message.Refuse(message.CodeInvalid, "before is %.80q, expected a cursor of this account", read.Before)
		}
		if !isOwnCursor(owner, cursor, lineage) {
			return nil, message.Refuse(message.CodeCursorExpired, "cursor %q is from before this account was created again; read again without a cursor", read.Before)
		}
		position.before = cursor.Events
	}
	if read.Conversation.IsZero() {
		position.seen = map[message.ConversationID]bool{}
	} else {
		position.bound = position.before
	}
	return position, nil
}

func describeEnd(owner *core.Account, cutoff transcript.Seconds) message.HistoryEnd {
	switch bounds := owner.Transcript().Bounds(); {
	case owner.Policy().HistoryDays == 0:
		return message.HistoryEnd{Cause: message.HistoryDisabled, Time: cutoff.Time()}
	case bounds.Time < cutoff:
		return message.HistoryEnd{Cause: message.HistoryExpired, Time: cutoff.Time()}
	default:
		return message.HistoryEnd{Cause: bounds.Cause, Time: bounds.Time.Time()}
	}
}

// readStep is one call of ReadHistory.
type readStep struct {
	*transcripts
	*readPosition
	owner  *core.Account
	read   *message.HistoryRead
	cutoff transcript.Seconds
}

// listItems yields what can have events up to the bound, newest first, with the stamp that precedes those events. An event
// that no token has acknowledged appears as an unpacked item.
func (s *readStep) listItems(yield func(item *transcript.Item, previous protocol.Sequence) bool) {
	bound, kept, visible := s.bound, s.owner.Transcript(), s.owner.Mailbox().Visible.Events
	if bound.Less(visible) {
		visible = bound
	}
	entries := s.owner.GetEntriesAfter(kept.Bounds().Through)
	for _, entry := range slices.Backward(entries[:max(0, len(entries)-len(s.owner.GetEntriesAfter(visible)))]) {
		item := transcript.Item{Last: entry.Stamp, Position: entry.Position, KeptAt: transcript.Undated, Size: entry.Size}
		if core.IsKept(&entry) && !yield(&item, protocol.Sequence{Incarnation: entry.Stamp.Incarnation, Counter: entry.Stamp.Counter - 1}) {
			return
		}
	}
	items := kept.Items()
	for index := min(kept.FindItem(bound), len(items)-1); index >= 0 && items[index].KeptAt > s.cutoff; index-- {
		var previous protocol.Sequence
		if index > 0 {
			previous = items[index-1].Last
		}
		if !yield(&items[index], previous) {
			return
		}
	}
}

// needsRead reports whether the index cannot tell what item adds to the page or to the seen conversations.
func (s *readStep) needsRead(item *transcript.Item, previous protocol.Sequence) bool {
	switch {
	case item.IsUnpacked():
		return true
	case s.seen == nil:
		return item.Conversations.Find(s.read.Conversation) >= 0
	case previous.Less(s.before):
		for conversation := range item.Conversations.All() {
			if !s.seen[conversation] {
				return true
			}
		}
	}
	return false
}

func (s *readStep) readItems() error {
	budget := historyStepCost
	for item, previous := range s.listItems {
		budget -= examineCost * (1 + item.Conversations.Len())
		if s.needsRead(item, previous) {
			if s.loadCount < core.MaxEventLoads && s.events.Transcripts.FindLoad(item) != nil { // or else the read reports why they failed
				s.loadCount++
				s.listLoads()
				return nil
			}
			s.loadCount, budget = 0, budget-readCost-int(item.Size)
			if err := s.readItem(item); err != nil || s.read.IsComplete {
				return err
			}
		} else if s.seen != nil && !previous.Less(s.before) {
			for conversation := range item.Conversations.All() {
				s.seen[conversation] = true
			}
		}
		if s.bound = previous; budget <= 0 && !previous.IsZero() {
			return nil
		}
	}
	s.read.IsComplete = true
	return nil
}

// listLoads guesses the next records that the read needs. A list needs only the newest chunk of each conversation.
func (s *readStep) listLoads() {
	var assumed []message.ConversationID // in seen until the return
	defer func() {
		for _, conversation := range assumed {
			delete(s.seen, conversation)
		}
	}()
	examinedCount, missingCount := 0, 1+s.read.Limit-len(s.read.Page.Events)
	for item, previous := range s.listItems {
		if examinedCount++; examinedCount > maxExaminedCount || len(s.read.Loads) >= min(maxHistoryLoads, missingCount) || len(assumed) > 2*maxExaminedCount {
			return
		}
		if s.needsRead(item, previous) {
			if load := s.events.Transcripts.FindLoad(item); load != nil {
				s.read.Loads = append(s.read.Loads, load)
			}
		}
		for conversation := range item.Conversations.All() {
			if s.seen != nil && !s.seen[conversation] {
				s.seen[conversation], assumed = true, append(assumed, conversation)
			}
		}
	}
}

func (s *readStep) readItem(item *transcript.Item) error {
	events, err := s.events.Transcripts.ReadEvents(s.owner, item)
	page := &s.read.Page
	for _, event := range slices.Backward(events) {
		if s.bound.Less(event.Stamp) || event.KeptAt <= s.cutoff || s.seen[event.Conversation] || s.seen == nil && event.Conversation != s.read.Conversation {
			continue
		}
		if s.seen != nil {
			s.seen[event.Conversation] = true
		}
		if !event.Stamp.Less(s.before) {
			continue
		}
		if len(page.Events) >= s.read.Limit || len(page.Buffer) >= maxHistoryPageBytes {
			s.read.HasMore, s.read.IsComplete = true, true
			return nil
		}
		if err := s.decoded.Decode(event.Record); err != nil {
			return err
		}
		if err := s.reader.appendStored(page, s.owner, &s.decoded.Event, s.reader.formatCursor(s.owner, mailbox.Cursor{Events: event.Stamp})); err != nil {
			return err
		}
	}
	return err
}

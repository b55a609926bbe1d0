package history

import (
	"fmt"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	entriesPerChunk = 1 << 14
	maxTime         = 2 * workload.MaxOffset
)

type entryFlags uint8

const (
	flagStranger entryFlags = 1 << iota
	flagSaved
	flagRefused
	flagUnconfirmed
	flagReceived
	flagListed      // it is one delivery of a message to several recipients
	flagSameMessage // as the previous entry
)

// delay is a time since a message's scheduled send, in microseconds. It saturates at 71 minutes.
type delay uint32

func (d delay) getDuration() time.Duration { return time.Duration(d) * time.Microsecond }

// entry is everything known about one message. It takes 48 bytes and holds no pointer.
type entry struct {
	id                Fingerprint // from whichever of the reply and the message was seen first
	epoch             uint32      // likewise
	sender, recipient workload.Account
	scheduledMS       uint32
	replyDelay        delay
	noticeDelay       delay // of the first notice
	receiveDelay      delay
	receiveOrder      uint32 // rank among all first receptions
	flags             entryFlags
	notices           notice
	hops              uint8
}

func (e *entry) has(flags entryFlags) bool { return e.flags&flags != 0 }

func (e *entry) getScheduledOffset() time.Duration {
	return time.Duration(e.scheduledMS) * time.Millisecond
}

func (e *entry) measureDelay(now time.Duration) delay {
	return delay(min(max(now-e.getScheduledOffset(), 0)/time.Microsecond, math.MaxUint32))
}

// noticeKey names a message as its sender's event stream does.
type noticeKey struct {
	id      Fingerprint
	account workload.Account
	peer    workload.Account // workload.NoAccount if the ID is enough
}

type unmatchedNotice struct {
	notices notice
	time    time.Duration
}

// ledger accumulates records. Violations that one record proves are counted at once; those that
// depend on what never happened wait for summarize.
type ledger struct {
	header       Header
	chunks       []*[entriesPerChunk]entry
	entryCount   int
	pendingCount int
	receiveCount uint32
	lastReceive  time.Duration

	awaitingNotice map[noticeKey]Number
	unmatched      map[noticeKey]unmatchedNotice // notices that overtook the reply, or follow a final one
	refusalCauses  map[string]int
	cursors        map[workload.Account]string
	availability   availability
	violations     Violations
}

func newLedger(header Header) *ledger {
	return &ledger{
		header:         header,
		awaitingNotice: map[noticeKey]Number{},
		unmatched:      map[noticeKey]unmatchedNotice{},
		refusalCauses:  map[string]int{},
		cursors:        map[workload.Account]string{},
		availability:   availability{outages: map[int32][]interval{}},
	}
}

func (l *ledger) getEntry(number Number) *entry {
	return &l.chunks[number/entriesPerChunk][number%entriesPerChunk]
}

// isValid reports whether every index in record is in range.
func (l *ledger) isValid(record *Record) bool {
	isAccount := func(account workload.Account) bool { return uint64(account) < uint64(len(l.header.Homes)) }
	isSent := uint64(record.Message) < uint64(l.entryCount)
	switch record.Kind {
	case KindSend:
		return isAccount(record.Account) && isAccount(record.Peer) && record.Time <= workload.MaxOffset && (record.Epoch <= 1 || l.entryCount > 0)
	case KindSaved, KindRefused:
		return isSent
	case KindReceived:
		return isAccount(record.Account) && (isSent || record.Message == NoNumber)
	case KindNotice:
		return isAccount(record.Account) && record.Value <= uint64(allNotices)
	case KindAvailability:
		return record.Value < uint64(l.header.RelayCount)
	case KindPartition:
		return !slices.ContainsFunc(record.Relays, func(relay int) bool { return relay < 0 || relay >= l.header.RelayCount })
	default:
		return record.Kind == KindCursor || record.Kind == KindEnd
	}
}

func (l *ledger) apply(record *Record) error {
	if !l.isValid(record) {
		return fmt.Errorf("record of kind %d at %v has an unknown kind, message, account or relay", record.Kind, record.Time)
	}
	switch record.Kind {
	case KindSend:
		l.applySend(record)
	case KindSaved:
		l.update(record.Message, func(e *entry) { l.applySaved(e, record) })
	case KindRefused:
		l.update(record.Message, func(e *entry) { l.applyRefused(e, record) })
		l.inferSavedList(record)
	case KindReceived:
		if record.Message == NoNumber {
			l.violations.add(&l.violations.Phantoms, "account %d received a message that nobody sent, at %v", record.Account, record.Time)
		} else {
			l.update(record.Message, func(e *entry) { l.applyReceived(e, record) })
			l.inferSavedList(record)
		}
	case KindNotice:
		l.routeNotice(record)
	case KindAvailability:
		l.availability.setRelay(record.Time, int32(record.Value), record.Flag)
	case KindPartition:
		l.availability.setPartition(record.Time, record.Relays)
	case KindCursor:
		l.cursors[record.Account] = record.Text
	case KindEnd:
		l.violations.Loops = int(min(record.Value, math.MaxInt32))
	}
	return nil
}

// update applies change to an entry and keeps pendingCount exact.
func (l *ledger) update(number Number, change func(*entry)) {
	e := l.getEntry(number)
	if l.isPending(e) {
		l.pendingCount--
	}
	change(e)
	if l.isPending(e) {
		l.pendingCount++
	}
}

func (l *ledger) isPending(e *entry) bool {
	switch {
	case !l.header.isObserved(e.sender):
		return false
	case e.notices&noticeYes != 0:
		return !e.has(flagReceived) && l.header.isObserved(e.recipient)
	case e.notices&noticeNo != 0:
		return false
	case e.notices&noticeFailed != 0: // only the recipient's relay can settle an unknown outcome
		return l.header.Homes[e.recipient] != workload.NoRelay
	default:
		return e.has(flagSaved) || !e.has(flagRefused|flagUnconfirmed)
	}
}

func (l *ledger) applySend(record *Record) {
	if l.entryCount%entriesPerChunk == 0 {
		l.chunks = append(l.chunks, new([entriesPerChunk]entry))
	}
	e := l.getEntry(Number(l.entryCount))
	l.entryCount++
	*e = entry{sender: record.Account, recipient: record.Peer, scheduledMS: uint32(record.Time / time.Millisecond)}
	if record.Flag {
		e.flags = flagStranger
	}
	if record.Epoch > 0 {
		e.flags |= flagListed
	}
	if record.Epoch > 1 {
		e.flags |= flagSameMessage
	}
	if l.isPending(e) {
		l.pendingCount++
	}
}

// bindIdentity stores the ID and epoch in record, or compares them with those stored earlier.
func (l *ledger) bindIdentity(e *entry, record *Record) {
	switch v := &l.violations; {
	case !e.has(flagSaved | flagReceived):
		e.id, e.epoch = record.ID, uint32(record.Epoch)
	case e.id != record.ID:
		v.add(&v.Corrupted, "%s has two IDs", l.describe(record.Message))
	case e.epoch != uint32(record.Epoch):
		v.add(&v.WrongEpoch, "%s is in epochs %d and %d", l.describe(record.Message), e.epoch, record.Epoch)
	}
}

func (l *ledger) applySaved(e *entry, record *Record) {
	l.bindIdentity(e, record)
	if e.has(flagSaved) {
		return
	}
	e.flags |= flagSaved
	e.replyDelay = e.measureDelay(record.Time)
	key := noticeKey{record.ID, e.sender, workload.NoAccount}
	if l.claimUnmatched(e, record.ID); e.has(flagListed) {
		key.peer = e.recipient
	}
	if e.notices&(noticeYes|noticeNo) == 0 {
		l.awaitingNotice[key] = record.Message
	}
}

func (l *ledger) applyRefused(e *entry, record *Record) {
	l.refusalCauses[record.Text]++
	if !e.has(flagSaved) {
		e.replyDelay = e.measureDelay(record.Time)
	}
	if record.Flag {
		e.flags |= flagRefused
	} else {
		e.flags |= flagUnconfirmed
	}
}

func (l *ledger) applyReceived(e *entry, record *Record) {
	switch v := &l.violations; {
	case record.Account != e.recipient || record.Peer != e.sender:
		v.add(&v.Misdelivered, "%s reached account %d as from account %d", l.describe(record.Message), record.Account, record.Peer)
		return
	case e.has(flagReceived):
		v.add(&v.Duplicates, "%s was received again at %v", l.describe(record.Message), record.Time)
		return
	case record.Flag:
		v.add(&v.Corrupted, "%s arrived with other content", l.describe(record.Message))
	}
	l.bindIdentity(e, record)
	l.receiveCount++
	l.lastReceive = max(l.lastReceive, record.Time)
	e.flags |= flagReceived
	e.receiveDelay, e.receiveOrder, e.hops = e.measureDelay(record.Time), l.receiveCount, uint8(min(record.Value, math.MaxUint8))
}

func (l *ledger) routeNotice(record *Record) {
	key, notices := noticeKey{record.ID, record.Account, workload.NoAccount}, notice(record.Value)
	number, found := l.awaitingNotice[key]
	if !found && record.Flag {
		key.peer = record.Peer
		number, found = l.awaitingNotice[key]
	}
	if !found {
		earlier, found := l.unmatched[key]
		if !found {
			earlier.time = record.Time
		}
		l.unmatched[key] = unmatchedNotice{earlier.notices | notices, earlier.time}
		return
	}
	l.update(number, func(e *entry) { e.addNotices(record.Time, notices) })
	if notices&(noticeYes|noticeNo) != 0 {
		delete(l.awaitingNotice, key)
	}
}

func (e *entry) addNotices(now time.Duration, notices notice) {
	if e.notices == 0 {
		e.noticeDelay = e.measureDelay(now)
	}
	e.notices |= notices
}

func (l *ledger) claimUnmatched(e *entry, id Fingerprint) {
	for _, key := range [...]noticeKey{{id, e.sender, workload.NoAccount}, {id, e.sender, e.recipient}} {
		if early, found := l.unmatched[key]; found {
			delete(l.unmatched, key)
			e.addNotices(early.time, early.notices)
		}
	}
}

// describe names a message in a violation's example.
func (l *ledger) describe(number Number) string {
	e := l.getEntry(number)
	return fmt.Sprintf("message %d (scheduled at %v, relay %d to relay %d)",
		number, e.getScheduledOffset(), l.header.Homes[e.sender], l.header.Homes[e.recipient])
}

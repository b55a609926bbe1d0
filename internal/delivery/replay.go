package delivery

import (
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ErrReplayOvertaken means that the log was trimmed beyond the next record of a Standby. Only a new Engine can replay it.
var ErrReplayOvertaken = errors.New("the log was trimmed beyond the replay")

// recordsPerIndexPage is the number of records that take as long to replay as a page of a run's index takes to load.
const recordsPerIndexPage = 16

// replayer feeds the log to the state of a Standby.
type replayer struct {
	*core.Environment
	sender    *send.Sender
	compactor *compactor
	receiver  *receive.Receiver

	phase   replayPhase
	batch   *replayBatch // nil before the replay and after Promote
	next    store.Position
	trimmed store.Position // the Log.Start that the state reflects
}

// replayBatch is consecutive records, which are decoded together so that their cache misses can overlap.
type replayBatch struct {
	positions []store.Position
	data      [message.PrefetchCount][]byte
	records   [message.PrefetchCount]record.Record
	owners    [message.PrefetchCount]*state.Account
}

// readRecords reads at most maxCount records in [next, end), and returns the position after them.
func (b *replayBatch) readRecords(log core.Log, next, end store.Position, maxCount int) (_ store.Position, err error) {
	b.positions = b.positions[:0]
	for index := 0; index < min(maxCount, len(b.records)) && next < end; index++ {
		b.positions = append(b.positions, next)
		if b.data[index], next, err = log.Read(next, b.data[index]); err == nil {
			err = b.records[index].Decode(b.data[index])
		}
		if err != nil {
			return 0, fmt.Errorf("replay log position %d: %w", b.positions[index], err)
		}
	}
	return next, nil
}

type replayPhase uint8

const (
	replayNotStarted replayPhase = iota
	replayCatchingUp             // as in a restart
	replayFollowing              // it has reached the committed end once, so the log is another machine's
)

// ReplayRecords applies at most maxCount more committed records to a Standby, and reports whether none is left. A
// restart calls it so that a large log need not block the driver, and a follower whenever Log.Committed has moved.
// It does nothing in another role. After an error the Engine must be discarded.
func (e *Engine) ReplayRecords(now clock.Instant, maxCount int) (isComplete bool, err error) {
	if e.IsPromoted() {
		return true, nil
	}
	return e.replayer.replayRecords(now, min(e.Log.Committed(), e.Log.End()), maxCount)
}

// beginReplay takes the log's start, and that or the mark of a checkpoint.
func (r *replayer) beginReplay(start, replayStart store.Position) {
	r.phase, r.batch, r.next = replayCatchingUp, &replayBatch{}, replayStart
	r.followTrim(start)
}

func (r *replayer) replayRecords(now clock.Instant, end store.Position, maxCount int) (isComplete bool, err error) {
	start := r.Log.Start()
	if r.phase == replayNotStarted {
		replayStart, err := r.compactor.findReplayStart(start, end)
		if err != nil {
			return false, err
		}
		r.beginReplay(start, replayStart)
	}
	if r.next < start {
		return false, fmt.Errorf("%w: it starts at position %d, the next record is at %d", ErrReplayOvertaken, start, r.next)
	}
	for remaining := maxCount; r.next < end && remaining > 0; remaining -= len(r.batch.positions) {
		r.compactor.offerMark(start, r.next)
		if r.next, err = r.batch.readRecords(r.Log, r.next, end, remaining); err != nil {
			return false, err
		}
		r.State.PrefetchRecords(r.batch.records[:len(r.batch.positions)], r.batch.owners[:len(r.batch.positions)])
		for index, position := range r.batch.positions {
			r.applyRecord(now, &r.batch.records[index], position, len(r.batch.data[index]))
		}
	}
	if r.next < end {
		return false, nil
	}
	r.State.SortMailboxes()
	r.compactor.limitFingerprints()
	r.followTrim(start)
	if isComplete, err = r.State.Archive().LoadIndexes(r.ReadPage, maxCount/recordsPerIndexPage+1); isComplete {
		r.phase = replayFollowing
	}
	return isComplete, err
}

// applyRecord is state.State.Apply, and the little that an Active Engine does besides it and a Standby needs too.
func (r *replayer) applyRecord(now clock.Instant, replayed *record.Record, position store.Position, size int) {
	pairCount := r.State.Pairs().Len()
	if replayed.Kind == record.KindEvent {
		owner, event := r.InternAccount(replayed.Account), &replayed.Event
		if event.Type == record.TypeSent && event.Roles&record.RoleState != 0 {
			r.sender.RecordReplacedSend(owner, event, position)
		}
		r.State.ApplyEvent(now, &owner.Account, event, position, size)
		if event.Roles&record.RoleMailbox != 0 { // it is committed
			owner.Mailbox().Visible.Events.RaiseTo(event.Stamp)
		}
	} else {
		r.State.Apply(now, replayed, position, size)
	}
	switch references := replayed.EventReferences; {
	case replayed.Kind == record.KindCheckpoint:
		r.compactor.checkpoints = checkpointState{replayStart: replayed.ReplayStart, repeatedAt: position}
	case replayed.Kind == record.KindEventReferences && len(references) > 0:
		r.InternAccount(replayed.Account).Mailbox().Visible.Events.RaiseTo(references[len(references)-1].Stamp)
	}
	// No record says which idle pairs the leader has dropped, so a follower drops its own by the same rule.
	if r.phase == replayFollowing && (r.State.Pairs().Len() > pairCount || replayed.Kind == record.KindRun) {
		r.receiver.SweepPairs(now, r.State.GetReplayTime())
	}
}

// followTrim forgets what a replay from start would not find. It requires that the replay has reached the committed
// end, which includes the copies that allowed the trim.
func (r *replayer) followTrim(start store.Position) {
	if start == r.trimmed {
		return
	}
	r.trimmed = start
	r.State.DropBefore(start)
	r.compactor.dropMarksThrough(start)
	r.sender.DropReplacedSends(start)
}

package delivery

import (
	"fmt"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// GetRole returns the present role.
func (e *Engine) GetRole() core.Role { return e.Role }

// Promote applies the rest of the log, all of which must be committed, and makes a Standby Active. It does nothing in
// another role. After an error the relay must stop.
//
// Beyond those records, it visits only the pending and failed messages, the accounts of AddAccount, and a few
// state.Subsets. So a follower takes over in a time that depends on neither its idle accounts nor their events.
func (e *Engine) Promote(now clock.Instant) error {
	if e.IsPromoted() {
		return nil
	}
	e.events.Generation, e.events.RunStart = e.Log.Generation(), e.Log.End()
	if e.events.Generation == 0 || e.events.Generation > protocol.MaxGeneration {
		return fmt.Errorf("log generation is %d, expected 1 to %d", e.events.Generation, uint64(protocol.MaxGeneration))
	}
	if _, err := e.replayer.replayRecords(now, e.Log.End(), math.MaxInt); err != nil {
		return err
	}
	e.replayer.batch = nil
	e.State.StartClock(now)
	e.Role, e.PromotedAt, e.events.TickedAt = core.Active, now, now
	e.keeper.scanAt = now.Add(firstScanDelay)
	e.receiver.HandleLogProgress(e.Log.Committed())
	e.receiver.Start()
	if err := e.resolveTentativeMessages(now); err != nil {
		return err
	}
	e.sender.RestoreMessages(now)
	e.Accounts.Promote(now)
	e.Moves.Promote(now)
	e.events.WakeUps.BeginScan(e.State.Accounts())
	e.sender.ResumeMessages(now)
	e.Salvage.ReportDataLoss(now)
	e.reserveDueSpace()
	e.Accounts.BackfillCredentials(now)
	e.compactor.checkCompaction(now)
	return nil
}

// resolveTentativeMessages ends those that an earlier release has left. It showed one only after syncing its confirmation, so a
// start that has all synced records discards it.
func (e *Engine) resolveTentativeMessages(now clock.Instant) error {
	var discarded []state.TentativeMessage
	for _, name := range e.State.ListTentativeMessages() {
		if !e.MayLackSyncedRecords(name.Stamp.Incarnation.GetGeneration()) {
			discarded = append(discarded, name)
			continue
		}
		entry, _ := name.Recipient.Mailbox().FindEntry(name.Stamp)
		event, err := e.events.ReadEvent(entry.Position)
		if err != nil {
			return err
		}
		e.receiver.ConfirmTentativeMessage(now, name.Recipient, event)
	}
	for _, name := range slices.Backward(discarded) { // so that no prefix of the log has a message without its predecessor
		if err := e.events.DiscardReplayedEvent(now, core.ToAccount(name.Recipient), name.Stamp); err != nil {
			return err
		}
	}
	return nil
}

// UnbindForShutdown makes the Engine Draining, and unbinds every untransmitted message, because a replayed binding counts
// as a transmission. It reports whether that is committed and the transmitted ones have their answers, and is called until then.
func (e *Engine) UnbindForShutdown(now clock.Instant) (isFinished bool) {
	if !e.IsPromoted() {
		return true
	}
	if e.Role == core.Active {
		e.Role = core.Draining
		e.sender.BeginDrain(now)
	}
	return e.sender.CheckDrain(now)
}

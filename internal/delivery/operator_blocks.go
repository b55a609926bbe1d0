package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// OperatorBlocks is the list of senders whose messages fail as "blocked" for every account of one log.
type OperatorBlocks struct {
	settings *settings
	isCopy   bool // see core.Dependencies.HasCopiedBlocks
}

// ListIDs returns a copy of the list, which is sorted. It may be uncommitted.
func (b OperatorBlocks) ListIDs() ([]identity.AccountID, error) {
	if !b.settings.IsPromoted() {
		return nil, core.ErrRecovering
	}
	return slices.Clone(b.settings.State.OperatorBlocks()), nil
}

// ListNames returns the handle of each of ids, or else its ID, sorted.
func (b OperatorBlocks) ListNames(ids []identity.AccountID) []string {
	return b.settings.listNames(ids)
}

// SetBlocked adds the account with that handle or ID, or removes it.
func (b OperatorBlocks) SetBlocked(now clock.Instant, name string, isBlocked bool, done func(error)) {
	if !b.settings.IsPromoted() {
		done(core.ErrRecovering)
		return
	}
	if sender, err := b.settings.resolvePeer(now, name); err != nil {
		done(err)
	} else {
		b.SetIDBlocked(now, sender, isBlocked, done)
	}
}

// SetIDBlocked is SetBlocked for an account that no epoch need list. It must not be called before Promote.
func (b OperatorBlocks) SetIDBlocked(now clock.Instant, sender identity.AccountID, isBlocked bool, done func(error)) {
	changed := b.settings.State.OperatorBlocks().WithMembership(sender, isBlocked)
	if len(changed) > record.MaxOperatorBlocks {
		done(message.Refuse(message.CodeConflict, "the operator's block list already has the limit of %d accounts", record.MaxOperatorBlocks))
	} else if err := b.appendList(now, changed); err != nil {
		done(err)
	} else {
		b.settings.salvager.RecordOperatorChoice(now, sender)
		b.settings.events.AwaitCommit(now, core.Completion{Done: done})
	}
}

// Replace takes a result of ListIDs of another log, and calls done once this log has committed it.
func (b OperatorBlocks) Replace(now clock.Instant, ids []identity.AccountID, done func(error)) {
	if err := b.appendList(now, ids); err != nil {
		done(err)
		return
	}
	b.settings.events.AwaitCommit(now, core.Completion{Done: done})
}

func (b OperatorBlocks) appendList(now clock.Instant, ids []identity.AccountID) error {
	s := b.settings
	if !s.IsPromoted() {
		return core.ErrRecovering
	}
	if !slices.Equal(ids, s.State.OperatorBlocks()) {
		if err := s.storage.CheckSettingSpace(); err != nil {
			return err
		}
		if s.State.NotifiedGeneration() > 0 { // see hosting.Salvager.PreviewEarlierLoss
			s.events.AppendRecord(now, s.State.NewGapsRecord(), true)
		}
		s.events.AppendRecord(now, &record.Record{Kind: record.KindOperatorBlocks, OperatorBlocks: ids}, true)
	}
	return nil
}

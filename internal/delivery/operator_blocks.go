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
type OperatorBlocks struct{ settings *settings }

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
	sender, err := b.settings.resolvePeer(now, name)
	changed := b.settings.State.OperatorBlocks().WithMembership(sender, isBlocked)
	switch {
	case err != nil:
		done(err)
	case len(changed) > record.MaxOperatorBlocks:
		done(message.Refuse(message.CodeConflict, "the operator's block list already has the limit of %d accounts", record.MaxOperatorBlocks))
	default:
		b.Replace(now, changed, done)
	}
}

// Replace takes a result of ListIDs of another log, and calls done once this log has committed it.
func (b OperatorBlocks) Replace(now clock.Instant, ids []identity.AccountID, done func(error)) {
	s := b.settings
	if !s.IsPromoted() {
		done(core.ErrRecovering)
		return
	}
	if !slices.Equal(ids, s.State.OperatorBlocks()) {
		if err := s.storage.CheckSettingSpace(); err != nil {
			done(err)
			return
		}
		s.events.AppendRecord(now, &record.Record{Kind: record.KindOperatorBlocks, OperatorBlocks: ids}, true)
	}
	s.events.AwaitCommit(now, core.Completion{Done: done})
}

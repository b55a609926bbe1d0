package hosting

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// homeChange is the next state of an account's home and credentials. It shares no memory with the present one.
type homeChange struct {
	record.Home
	record.Credentials
}

// editHome returns a change that changes nothing yet.
func editHome(a *core.Account) *homeChange {
	return &homeChange{a.Home(), record.Credentials{
		Keys: slices.Clone(a.Keys()), InitialTokens: slices.Clone(a.InitialTokens()), Handle: a.GetHandle(), Departures: slices.Clone(a.Departures()),
	}}
}

// setKeys keeps the latest record.MaxKeys of keys.
func (c *homeChange) setKeys(keys []*identity.PrivateKey) {
	c.Keys = keys[max(0, len(keys)-record.MaxKeys):]
}

// beginLineage replaces the lineage, and remembers the earlier one if it has ended here.
func (c *homeChange) beginLineage(lineage identity.Lineage, moveCounter uint32) {
	c.Departures = slices.DeleteFunc(c.Departures, func(departure record.Departure) bool { return departure.Lineage == lineage })
	if c.Phase != record.PhaseActive {
		c.Departures = append(c.Departures, record.Departure{Lineage: c.Lineage, MoveCounter: c.MoveCounter})
		c.Departures = c.Departures[max(0, len(c.Departures)-record.MaxDepartures):]
	} else { // its mailbox stays, so its stamps must go on rising
		moveCounter = max(moveCounter, c.MoveCounter)
	}
	c.Lineage, c.MoveCounter = lineage, moveCounter
}

// appendHome makes change durable.
func (h *AccountManager) appendHome(now clock.Instant, owner *core.Account, change *homeChange) store.Position {
	owner.ListedHandle = ""
	if present := owner.Home(); change.Lineage != present.Lineage && present.Phase != record.PhaseActive {
		owner.Mailbox().Visible = mailbox.Cursor{} // the new stamps may be lower
	}
	return h.events.AppendSetting(now, owner, &record.Record{Kind: record.KindHome, Home: change.Home, Credentials: &change.Credentials, Freed: owner.Freed()}, true)
}

// setPhase is appendHome with phase. It ends any export or import in progress.
func (h *AccountManager) setPhase(now clock.Instant, owner *core.Account, change *homeChange, phase record.Phase) {
	change.Phase = phase
	h.appendHome(now, owner, change)
	moving := getMoveState(owner)
	if moving.progress = nil; phase != record.PhaseExported {
		moving.transit = nil
	}
}

// SetHandle changes Hosting.Handle of a served account.
func (h *AccountManager) SetHandle(now clock.Instant, id identity.AccountID, handle string) {
	if owner := h.FindAccount(id); owner.IsServed() && owner.GetHandle() != handle {
		change := editHome(owner)
		change.Handle = handle
		h.appendHome(now, owner, change)
	}
}

package node

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// AddAccount starts to host an account, or adds a key to a hosted one.
func (n *Node) AddAccount(now clock.Instant, account Account) {
	n.Delivery.Accounts.AddAccount(now, account.Account, account.Tokens)
	n.Links.RaiseLimits(n.linkLimits.addAccount())
	if n.recovered {
		n.AnnounceAccount(now, account.ID)
		return
	}
	n.Overlay.AddAccount(now, account.Account)
	n.initialAccounts = append(n.initialAccounts, account.ID)
}

// pendingClaim is a claim to an account that waits until the log is committed up to end.
type pendingClaim struct {
	account     identity.AccountID
	moveCounter uint32
	end         store.Position
}

// AnnounceAccount makes the overlay claim an active account under the keys and move counter that the log has for it.
// The claim to an account that has moved waits for the commit: peers remember its move counter, so if a crash lost
// the import, the claim would supersede the only copy.
func (n *Node) AnnounceAccount(now clock.Instant, id identity.AccountID) {
	n.announceAfterCommit(now, id, n.getLogEnd())
}

// getLogEnd returns 0 before the promotion.
func (n *Node) getLogEnd() store.Position {
	end, _ := n.Delivery.GetLogEnds()
	return store.Position(end)
}

// announceAfterCommit is AnnounceAccount for a move counter that the records before end have set.
func (n *Node) announceAfterCommit(now clock.Instant, id identity.AccountID, end store.Position) {
	claim := pendingClaim{id, n.Delivery.Accounts.GetHosting(id).MoveCounter, end}
	if claim.moveCounter > 0 && claim.end > n.Log.Committed() {
		n.pendingClaims = append(n.pendingClaims, claim)
		return
	}
	n.claimAccount(now, claim)
}

func (n *Node) announceCommittedClaims(now clock.Instant) {
	for len(n.pendingClaims) > 0 && n.pendingClaims[0].end <= n.Log.Committed() {
		n.claimAccount(now, n.pendingClaims[0])
		n.pendingClaims = n.pendingClaims[1:]
	}
}

// claimAccount has no effect if the account has moved again since claim.
func (n *Node) claimAccount(now clock.Instant, claim pendingClaim) {
	id := claim.account
	hosting := n.Delivery.Accounts.GetHosting(id)
	if n.Delivery.Accounts.IsRetired(id) || hosting.MoveCounter != claim.moveCounter {
		return
	}
	for _, key := range hosting.Keys {
		n.Overlay.AddAccount(now, identity.Account{ID: id, Key: key, Lineage: hosting.Lineage, MoveCounter: hosting.MoveCounter})
	}
}

// WithdrawIfRetired stops the overlay from claiming an account that has been exported or deleted.
func (n *Node) WithdrawIfRetired(now clock.Instant, id identity.AccountID) {
	if n.Delivery.Accounts.IsRetired(id) {
		n.Overlay.RemoveAccount(now, id)
	}
}

// reconcileAccounts runs once the log is replayed. Until then the overlay knows only the keys directory.
// The claims wait only for the records before replayedEnd: a successor would withdraw the accounts that still await one.
func (n *Node) reconcileAccounts(now clock.Instant, replayedEnd store.Position) {
	for _, id := range n.initialAccounts {
		n.WithdrawIfRetired(now, id)
	}
	n.initialAccounts = nil
	n.reportOutdatedAccounts(now, n.Delivery.Accounts.TakeOutdatedAccounts(), replayedEnd)
}

// ApplyQuarantine is delivery.Engine.ApplyQuarantine, and updates the overlay's claim to the account.
func (n *Node) ApplyQuarantine(now clock.Instant, id identity.AccountID, done func(error)) {
	n.Delivery.Salvage.ApplyQuarantine(now, id, done)
	n.reportLateAccounts(now)
}

// ApplySiblingChanges is ApplyQuarantine for the changes of another shard.
func (n *Node) ApplySiblingChanges(now clock.Instant, id identity.AccountID, changes *hosting.SiblingChanges, done func(error)) {
	n.Delivery.Salvage.ApplySiblingChanges(now, id, changes, done)
	n.reportLateAccounts(now)
}

func (n *Node) reportLateAccounts(now clock.Instant) {
	if !n.recovered {
		return
	}
	if outdated := n.Delivery.Accounts.TakeOutdatedAccounts(); len(outdated) > 0 {
		n.reportOutdatedAccounts(now, outdated, n.getLogEnd())
	}
}

func (n *Node) reportOutdatedAccounts(now clock.Instant, outdated []identity.AccountID, end store.Position) {
	for _, id := range outdated {
		n.Overlay.RemoveAccount(now, id)
		n.announceAfterCommit(now, id, end)
	}
	if n.handleOutdatedAccounts != nil {
		n.handleOutdatedAccounts(outdated)
	}
}

// handoverRetryDelay follows a handover that a stalled disk has postponed.
const handoverRetryDelay = 100 * time.Millisecond

// handleLaterHomes passes on the claims for which the overlay has withdrawn an account. If one does not supersede
// the account, the overlay claims it again, except under a key that has lost to the log's move counter too.
func (n *Node) handleLaterHomes(now clock.Instant) {
	if !n.recovered || now < n.laterHomesDueAt {
		return
	}
	var postponed []hosting.LaterHome
	for _, later := range n.laterHomes {
		if !n.Delivery.Moves.HandleLaterHome(now, later) {
			postponed, n.laterHomesDueAt = append(postponed, later), now.Add(handoverRetryDelay)
			continue
		}
		hosting := n.Delivery.Accounts.GetHosting(later.Account)
		for _, key := range hosting.Keys {
			if !n.Delivery.Accounts.IsRetired(later.Account) && (key.Public() != later.Key || hosting.MoveCounter >= later.MoveCounter) {
				n.Overlay.AddAccount(now, identity.Account{ID: later.Account, Key: key, Lineage: hosting.Lineage, MoveCounter: hosting.MoveCounter})
			}
		}
	}
	n.laterHomes = postponed
}

func (n *Node) getLaterHomesDeadline() clock.Instant {
	if !n.recovered || len(n.laterHomes) == 0 {
		return clock.Never
	}
	return n.laterHomesDueAt
}

// FindListedKey returns the key that the active epoch lists for an account, or zero.
func (n *Node) FindListedKey(id identity.AccountID) identity.PublicKey {
	if active := n.Epochs.Active(); active != nil {
		if index, found := active.Snapshot.FindID(id); found {
			return active.Snapshot.PublicKey(index)
		}
	}
	return identity.PublicKey{}
}

// HasLostData reports whether a loss of committed records of this log was ever accepted or discovered. The node must have recovered.
func (n *Node) HasLostData() bool { return n.Log.DataLossGeneration() > 0 }

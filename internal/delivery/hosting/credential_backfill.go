package hosting

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// backfillBatchSize bounds the records of one step and one commit, to about 150 KB.
	backfillBatchSize = 1024
	// minSettingsBytes is state.Account.EstimateSettingsBytes of an account with one key.
	minSettingsBytes = 3 * state.SettingSize
)

// credentialBackfill appends the credentials that only the keys directory has, as after an upgrade or at the first start
// of a test network. That can be every account of the relay, so the accounts are served meanwhile, a batch follows the
// commit of the last, and none uses the space that a full disk reserves. A start finds the rest of an interrupted backfill.
//
// It validates no token: initial tokens have generation 0, so those that are void stay void.
type credentialBackfill struct {
	queue    []*core.Account
	batchEnd store.Position // the next batch follows once Log.Committed reaches it
}

// staysPregenerated reports whether the account is as a test network or version 0.1 created it, also after change. The
// log then has no record that contradicts the keys directory, so its credentials can wait for the backfill.
func staysPregenerated(a *core.Account, change *homeChange) bool {
	return !a.HasLoggedCredentials() && change.Home == (record.Home{}) && a.Home() == change.Home && len(change.Keys) <= 1
}

// hasBackfillSpace keeps the credentials within half of the live data's share of the log, so that they never displace all messages.
func (h *AccountManager) hasBackfillSpace() bool {
	return h.Log.HasFreeSpace() && int64(h.State.HostedCount())*minSettingsBytes <= h.Log.GetCapacity()/4
}

func (h *AccountManager) canBackfillCredentials() bool {
	return len(h.backfill.queue) > 0 && h.backfill.batchEnd <= h.Log.Committed() && h.hasBackfillSpace()
}

// BackfillCredentials appends the next batch, if it is due.
func (h *AccountManager) BackfillCredentials(now clock.Instant) {
	if !h.canBackfillCredentials() {
		return
	}
	batch := h.backfill.queue[:min(len(h.backfill.queue), backfillBatchSize)]
	for _, owner := range batch {
		if len(owner.Keys()) > 0 { // otherwise it has been deleted since
			h.backfill.batchEnd = h.appendHome(now, owner, editHome(owner)) + 1
		}
	}
	if h.backfill.queue = h.backfill.queue[len(batch):]; len(h.backfill.queue) == 0 {
		h.backfill.queue = nil
	}
}

// CountBlockedBackfill returns the number of accounts whose credentials wait for space in the log.
func (h *AccountManager) CountBlockedBackfill() int {
	if len(h.backfill.queue) == 0 || h.hasBackfillSpace() {
		return 0
	}
	return len(h.backfill.queue)
}

package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	sdk "mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// Move exports an account that has a client, and imports it on another relay. Neither may be down when
// a notice of the account is due, because the history knows only the account's first home.
type Move struct {
	Offset, Transit time.Duration // of the export; from then to the import
	Account         workload.Account
	To              int
	IsDiscarded     bool  // at the old home, after the import
	Next            *Move // of the same account, or nil; its Offset counts from the end of this one
}

// Replacement creates an account again, as after the loss of its key. The last of Plan.Epochs lists the
// new key, which only NewHome holds. The account must have no traffic around Offset, when it gets a new client.
type Replacement struct {
	Offset  time.Duration
	Account workload.Account
	NewHome int
}

// ClockStep changes a relay's RelayProfile.ClockSkew.
type ClockStep struct {
	Offset, Skew time.Duration
	Relay        int
}

// Rebalance starts a rebalance on a relay with several shards.
type Rebalance struct {
	Offset time.Duration
	Relay  int
}

// Creation creates an account that no epoch lists.
type Creation struct {
	Offset time.Duration
	Relay  int
}

// assignReplacedKeys moves the key of each Replacement from the first home to the new one.
func (w *world) assignReplacedKeys() {
	content := w.plan.Epochs[len(w.plan.Epochs)-1]
	for _, replacement := range w.plan.Replacements {
		handle := w.plan.Workload.Handles[replacement.Account]
		index, _ := content.Snapshot.FindHandle(handle)
		created := epochtest.Account(content, index)
		created.Lineage = 1
		oldStore := w.relays[w.plan.Workload.Homes[replacement.Account]].keyFiles.accounts
		former := oldStore[created.ID]
		former.Keys = slices.DeleteFunc(former.Keys, func(key *identity.PrivateKey) bool { return key.Public() == created.Key.Public() })
		oldStore[created.ID] = former
		w.relays[replacement.NewHome].keyFiles.accounts.addKey(handle, created)
	}
}

func (w *world) scheduleAccountChanges() {
	for _, step := range w.plan.ClockSteps {
		w.network.After(step.Offset, func() { w.relays[step.Relay].ClockSkew = step.Skew })
	}
	for _, move := range w.plan.Moves {
		w.scheduleExport(move)
	}
	for _, block := range w.plan.Blocks {
		w.scheduleBlock(block)
	}
	for _, replacement := range w.plan.Replacements {
		w.network.After(replacement.Offset, func() { w.replaceClient(replacement) })
	}
	for _, rebalance := range w.plan.Rebalances {
		w.scheduleRebalance(rebalance)
	}
	for index, creation := range w.plan.Creations {
		w.scheduleCreation(fmt.Sprint("created", index), creation)
	}
	for index, invitation := range w.plan.Invitations {
		w.scheduleInvitation(fmt.Sprint("applicant", index), invitation)
	}
	for index, change := range w.plan.TokenChanges {
		w.scheduleTokenChange(message.HashToken(fmt.Sprint("token", index)), change)
	}
}

// replaceClient starts a client on the new home. The former one keeps reading its mailbox, where the
// notices for its pending sends are due, but cannot retry them with the replaced key.
func (w *world) replaceClient(replacement Replacement) {
	w.clients[replacement.Account].retryable = nil
	w.clients[replacement.Account].profile.RetriesFailed = false
	home := w.relays[replacement.NewHome]
	home.scheduleInput(0, w.startClient(replacement.Account, home).openSession)
}

func (w *world) scheduleRebalance(rebalance Rebalance) {
	r := w.relays[rebalance.Relay]
	w.scheduleCommand(rebalance.Offset, &command{
		name: "rebalance", getRelay: func() *relay { return r },
		run: func(coordinator *accounts.Coordinator, _ *accounts.Task) error {
			if coordinator.StartRebalance() != nil { // the second shard has not started
				return errRepeat
			}
			return nil
		},
	})
}

func (w *world) scheduleCreation(handle string, creation Creation) {
	r, token := w.relays[creation.Relay], sdk.HashToken(bearer.UnrestrictedPrefix+handle)
	var created sdk.Enrolment
	w.scheduleCommand(creation.Offset, &command{
		name: "create " + handle, getRelay: func() *relay { return r },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) (err error) {
			created, err = coordinator.CreateAccount(t, sdk.NewAccount{Account: handle, TokenSHA256: token.SHA256})
			return err
		},
		onSuccess: func() { r.created = append(r.created, created.HostedAccount) },
	})
}

// finishedMove has the offsets at which an export was due, and at which its import succeeded.
type finishedMove struct{ plannedAt, importedAt time.Duration }

func (w *world) scheduleExport(move Move) {
	c, newHome, plannedAt := w.clients[move.Account], w.relays[move.To], w.getOffset(w.network.Now())+move.Offset
	var export bytes.Buffer
	w.scheduleCommand(move.Offset, &command{
		name: "export " + c.handle, getRelay: func() *relay { return c.relay },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) error {
			c.isMoving = true
			export.Reset()
			return coordinator.ExportAccount(t, c.id.String(), sdk.Move{To: newHome.shardIDs[0].String()}, &export)
		},
		onSuccess: func() { w.scheduleImport(move, plannedAt, export.Bytes()) },
	})
}

func (w *world) scheduleImport(move Move, plannedAt time.Duration, export []byte) {
	c, newHome := w.clients[move.Account], w.relays[move.To]
	oldHome, attemptCount := c.relay, 0
	w.scheduleCommand(move.Transit, &command{
		name: "import " + c.handle, getRelay: func() *relay { return newHome },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) error {
			attemptCount++
			_, err := coordinator.ImportAccount(t, bytes.NewReader(export))
			if attemptCount > 1 && message.HasCode(err, message.CodeConflict) { // an earlier attempt has succeeded if the account is served
				_, err = coordinator.ListTokens(t, c.id.String())
			}
			return err
		},
		onSuccess: func() {
			c.moves = append(c.moves, finishedMove{plannedAt, w.getOffset(w.network.Now())})
			if c.changeRelay(newHome); move.IsDiscarded {
				w.scheduleDiscard(oldHome, move)
			} else {
				w.scheduleNextMove(move)
			}
		},
	})
}

func (w *world) scheduleNextMove(finished Move) {
	if finished.Next != nil {
		w.scheduleExport(*finished.Next)
	}
}

func (w *world) scheduleDiscard(oldHome *relay, move Move) {
	c, attemptCount := w.clients[move.Account], 0
	w.scheduleCommand(0, &command{
		name: "discard " + c.handle, getRelay: func() *relay { return oldHome },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) error {
			attemptCount++
			switch err := coordinator.DiscardAccount(t, c.id.String(), false); {
			case message.HasCode(err, message.CodeConflict): // the new home has not answered yet
				return errRepeat
			case message.HasCode(err, message.CodeNotFound) && attemptCount > 1:
				return nil
			default:
				return err
			}
		},
		onSuccess: func() { w.scheduleNextMove(move) },
	})
}

func (c *client) changeRelay(home *relay) {
	c.relay.clients = slices.DeleteFunc(c.relay.clients, func(other *client) bool { return other == c })
	c.relay, c.isMoving, home.clients = home, false, append(home.clients, c)
	home.scheduleInput(0, c.openSession)
}

// checkAccounts runs at the end. The logs, the placement and the account store of each relay must agree, exactly
// one shard must serve each account of its clients, and every confirmed creation must have its key.
func (r *relay) checkAccounts() {
	if r.coordinator == nil || r.machine != nil {
		return // checkRelaysReady has reported it, or only the log has them
	}
	for _, listed := range r.coordinator.ListProblems() {
		if listed.Code == problem.AccountConflict || listed.Code == problem.RebalanceRunning {
			r.reportViolation("accounts: relay %d has the problem %q", r.Index, listed.Message)
		}
	}
	for _, c := range r.clients {
		r.checkAccount(c.id)
	}
	for _, created := range r.created {
		id, _ := identity.ParseAccountID(created.ID)
		if record := r.keyFiles.accounts[id]; len(record.Keys) != 1 || record.GetLatestKey().Public().String() != created.PublicKey {
			r.reportViolation("P7: relay %d has %d keys of account %s, expected the one that it confirmed", r.Index, len(record.Keys), created.Account)
		}
		r.checkAccount(id)
	}
}

func (r *relay) checkAccount(id identity.AccountID) {
	record, isStored := r.keyFiles.accounts[id]
	placedIndex, isPlaced := r.coordinator.GetPlacement().FindByID(id)
	if !isStored || !isPlaced || placedIndex != record.Shard {
		r.reportViolation("accounts: relay %d has %s on shard %d in its store (%t), and on shard %d in its placement (%t)", r.Index, id, record.Shard, isStored, placedIndex, isPlaced)
		return
	}
	if record.Shard > 0 && record.MoveCounter > 0 {
		r.pastCounts["sim_accounts_moved_to_added_shards"]++
	}
	for _, s := range r.running {
		hosting, expectedCount := s.node.Delivery.Accounts.GetHosting(id), 0
		if s.index == int(record.Shard) {
			expectedCount = len(record.Keys)
		}
		if len(hosting.Keys) != expectedCount || expectedCount > 0 && (hosting.MoveCounter != record.MoveCounter || hosting.Handle != record.Handle) {
			r.reportViolation("accounts: shard %d of relay %d has %d keys of %q at move counter %d, expected %d of %q at %d",
				s.index, r.Index, len(hosting.Keys), hosting.Handle, hosting.MoveCounter, expectedCount, record.Handle, record.MoveCounter)
		}
	}
}

package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// Move exports an account that has a client, and imports it on another relay. Neither may be down
// from then on, because the history knows only the account's first home.
type Move struct {
	Offset, Transit time.Duration // of the export; from then to the import
	Account         workload.Account
	To              int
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

// assignReplacedKeys moves the key of each Replacement from the first home to the new one.
func (w *world) assignReplacedKeys() {
	content := w.plan.Epochs[len(w.plan.Epochs)-1]
	for _, replacement := range w.plan.Replacements {
		handle := w.plan.Workload.Handles[replacement.Account]
		index, _ := content.Snapshot.FindHandle(handle)
		created := node.Account{Account: epochtest.Account(content, index), Tokens: []message.TokenHash{message.HashToken(handle)}}
		created.Lineage = 1
		oldHome, newHome := w.relays[w.plan.Workload.Homes[replacement.Account]], w.relays[replacement.NewHome]
		oldHome.accounts = slices.DeleteFunc(oldHome.accounts, func(held node.Account) bool { return held.Key.Public() == created.Key.Public() })
		newHome.accounts = append(newHome.accounts, created)
	}
}

func (w *world) scheduleAccountChanges() {
	for _, step := range w.plan.ClockSteps {
		w.network.After(step.Offset, func() { w.relays[step.Relay].ClockSkew = step.Skew })
	}
	for _, move := range w.plan.Moves {
		w.network.After(move.Offset, func() { w.clients[move.Account].exportAccount(move) })
	}
	for _, replacement := range w.plan.Replacements {
		w.network.After(replacement.Offset, func() { w.replaceClient(replacement) })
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

// transfer is the content of an export file.
type transfer struct {
	id     identity.AccountID
	keys   []*identity.PrivateKey
	export message.Export
	pieces [][]byte
}

// requireSuccess returns a callback that continues with next in the relay's process, or reports the error.
func (r *relay) requireSuccess(request string, next func(clock.Instant)) func(error) {
	return func(err error) {
		if err != nil {
			r.reportViolation("%s on relay %d: %v", request, r.Index, err)
			return
		}
		r.scheduleInput(0, next)
	}
}

func (c *client) exportAccount(move Move) {
	home, newHome := c.relay, c.relay.world.relays[move.To]
	moved := &transfer{id: c.connection.session.Account}
	readPieces := home.requireSuccess("BeginExport", func(now clock.Instant) {
		moved.keys = home.node.Delivery.Accounts.GetHosting(moved.id).Keys
		for offset := uint64(0); ; {
			piece, next, err := home.node.Delivery.Moves.ReadExport(now, moved.id, offset)
			if len(piece) == 0 {
				home.requireSuccess("ReadExport", func(clock.Instant) {
					newHome.scheduleInput(move.Transit, func(now clock.Instant) { c.importAccount(now, newHome, moved) })
				})(err)
				return
			}
			moved.pieces, offset = append(moved.pieces, piece), next
		}
	})
	home.scheduleInput(0, func(now clock.Instant) {
		c.isMoving = true
		home.node.Delivery.Moves.BeginExport(now, moved.id, message.Move{}, func(export message.Export, err error) {
			moved.export = export
			readPieces(err)
		})
		home.node.WithdrawIfRetired(now, moved.id)
	})
}

func (c *client) importAccount(now clock.Instant, home *relay, moved *transfer) {
	engine := home.node.Delivery
	var importNext func(clock.Instant)
	importNext = func(now clock.Instant) {
		if len(moved.pieces) > 0 {
			piece := moved.pieces[0]
			moved.pieces = moved.pieces[1:]
			engine.Moves.ImportPiece(now, moved.id, piece, home.requireSuccess("ImportPiece", importNext))
			return
		}
		for _, key := range moved.keys {
			home.node.AddAccount(now, node.Account{Account: identity.Account{ID: moved.id, Key: key, Lineage: moved.export.Lineage, MoveCounter: moved.export.MoveCounter}})
		}
		engine.Moves.FinishImport(now, moved.id, home.requireSuccess("FinishImport", func(clock.Instant) { c.changeRelay(home) }))
		home.node.AnnounceAccount(now, moved.id)
	}
	home.requireSuccess("BeginImport", importNext)(engine.Moves.BeginImport(now, moved.id, moved.export))
}

func (c *client) changeRelay(home *relay) {
	c.relay.clients = slices.DeleteFunc(c.relay.clients, func(other *client) bool { return other == c })
	c.relay, c.isMoving, home.clients = home, false, append(home.clients, c)
	home.scheduleInput(0, c.openSession)
}

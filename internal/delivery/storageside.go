package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// buildStorageSide connects the parts that receive and store messages, and that manage accounts. Each
// uses only the sending side and parts that are built before it.
func (e *Engine) buildStorageSide(dependencies Dependencies) {
	shared, events, outbox := e.environment, e.events, e.outbox
	snapshots := &snapshotter{environment: shared, events: events}
	e.compactor = &compactor{environment: shared, events: events, outbox: outbox, snapshots: snapshots, stepAt: clock.Never}
	e.storage = &storage{environment: shared, outbox: outbox, compactor: e.compactor}
	e.receiver = e.newReceiver(dependencies)
	e.sessions = &sessions{environment: shared, isOnOtherShard: dependencies.IsOnOtherShard}
	e.settings = &settings{environment: shared, events: events, sessions: e.sessions, storage: e.storage}
	e.eventReader = &eventReader{environment: shared, events: events, sessions: e.sessions, settings: e.settings}
	transfers := &transferQueue{environment: shared, events: events}
	e.Accounts = &AccountManager{environment: shared, events: events, outbox: outbox, settings: e.settings, submitter: e.submitter, transfers: transfers}
	e.replayer = &replayer{environment: shared, outbox: outbox, compactor: e.compactor, receiver: e.receiver}
	e.Moves = &Mover{
		environment: shared, events: events, outbox: outbox,
		snapshots: snapshots, sessions: e.sessions, accounts: e.Accounts, transmitter: e.dispatcher.transmitter,
	}
	e.quarantine = &quarantine{environment: shared, events: events, accounts: e.Accounts, mover: e.Moves}
	e.Salvage = &Salvager{
		environment: shared, events: events, outbox: outbox, scheduler: e.scheduler, receiver: e.receiver,
		accounts: e.Accounts, mover: e.Moves, quarantine: e.quarantine, summaries: map[identity.AccountID]*salvage.Summary{},
	}
	e.quarantine.notifyAccount = e.Salvage.notifyAccount
	e.transferAgent = &transferAgent{
		environment: shared, queue: transfers, losses: e.Salvage, receiver: e.receiver,
		network: dependencies.Sender, sealer: e.sealer, byCorrelationID: map[uint64]*account{},
	}
	e.Moves.transferAgent = e.transferAgent
	e.transit = &transitNotifier{environment: shared, events: events, outbox: outbox, transferAgent: e.transferAgent, prober: importProber{transferAgent: e.transferAgent}}
	e.Moves.trackExport = e.transit.trackExport

	// The sending side calls back into three of them.
	e.submitter.checkStorage = e.checkStorage
	e.dispatcher.transmitter.local, e.dispatcher.transmitter.snapshots = e.receiver, snapshots
}

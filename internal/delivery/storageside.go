package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// buildStorageSide connects the parts that receive and store messages, and that manage accounts. Each
// uses only the sending side and parts that are built before it.
func (e *Engine) buildStorageSide(dependencies Dependencies) {
	shared, accounts, events, inbox, outbox := e.environment, &e.accounts, e.events, &e.inbox, e.outbox
	snapshots := &snapshotter{environment: shared, accounts: accounts, events: events, history: outbox.history}
	e.compactor = &compactor{environment: shared, accounts: accounts, events: events, inbox: inbox, outbox: outbox, snapshots: snapshots, stepAt: clock.Never}
	e.storage = &storage{environment: shared, accounts: accounts, inbox: inbox, outbox: outbox, compactor: e.compactor}
	e.replier = &replier{environment: shared, events: events, dispatcher: e.dispatcher, network: dependencies.Sender, sealer: e.sealer}
	e.receiver = &receiver{
		environment: shared, accounts: accounts, events: events, inbox: inbox, storage: e.storage, replier: e.replier,
		sealer: e.sealer, keyring: e.keyring, early: earlyBuffer{queues: map[dedup.Key]*earlyQueue{}},
	}
	e.sessions = &sessions{environment: shared, accounts: accounts, isOnOtherShard: dependencies.IsOnOtherShard}
	e.settings = &settings{environment: shared, accounts: accounts, events: events, inbox: inbox, sessions: e.sessions, storage: e.storage}
	e.eventReader = &eventReader{environment: shared, events: events, sessions: e.sessions, settings: e.settings}
	stranded := &strandedQueue{environment: shared, events: events}
	e.hosting = &hosting{environment: shared, accounts: accounts, events: events, outbox: outbox, settings: e.settings, submitter: e.submitter, stranded: stranded}
	e.replayer = &replayer{
		environment: shared, accounts: accounts, inbox: inbox, outbox: outbox, scheduler: e.scheduler,
		compactor: e.compactor, settings: e.settings, hosting: e.hosting, stored: historyReader{environment: shared, accounts: accounts},
	}
	e.mover = &mover{
		environment: shared, accounts: accounts, events: events, inbox: inbox, outbox: outbox,
		snapshots: snapshots, sessions: e.sessions, hosting: e.hosting, replayer: e.replayer, transmitter: e.dispatcher.transmitter,
	}
	e.quarantine = &quarantine{environment: shared, accounts: accounts, events: events, hosting: e.hosting, mover: e.mover}
	e.lossHandler = &lossHandler{
		environment: shared, accounts: accounts, events: events, inbox: inbox, outbox: outbox, scheduler: e.scheduler, receiver: e.receiver,
		hosting: e.hosting, mover: e.mover, quarantine: e.quarantine, summaries: map[identity.AccountID]*lateSummary{},
	}
	e.replayer.quarantine, e.quarantine.notifyAccount = e.quarantine, e.lossHandler.notifyAccount
	e.forwarder = &forwarder{
		environment: shared, accounts: accounts, queue: stranded, losses: e.lossHandler, replier: e.replier,
		network: dependencies.Sender, sealer: e.sealer, byToken: map[uint64]*account{},
	}
	e.transit = &transitNotifier{environment: shared, events: events, outbox: outbox, forwarder: e.forwarder, prober: importProber{forwarder: e.forwarder}}
	e.receiver.receiveTransfer, e.trackExport = e.forwarder.receiveTransfer, e.transit.trackExport

	// The sending side calls back into three of them.
	e.submitter.checkStorage = e.checkStorage
	e.dispatcher.transmitter.local, e.dispatcher.transmitter.snapshots = e.receiver, snapshots
}

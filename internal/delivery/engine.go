package delivery

import (
	"cmp"
	"log/slog"
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// environment is what every part of an Engine may use.
type environment struct {
	shortcuts  Shortcuts
	log        Log
	random     *rand.Rand
	wall       clock.Wall
	boot       clock.Boot
	logger     *slog.Logger
	role       Role
	promotedAt clock.Instant
	state      *state.State
	listings   []listing // from AddAccount until Promote
	limits     Limits
	counters   counters
	epochs     epochSet
	loader     loader
	buffers    buffers
}

// Engine is the delivery state machine of one relay. It is not safe for concurrent use.
// It connects the parts that doc.go lists.
type Engine struct {
	// The operator's commands are grouped by subject. Those of clients, peers and the driver are the Engine's own methods.
	Accounts *AccountManager
	Moves    *Mover
	Salvage  *Salvager

	*environment
	sealer  *sealing.Sealer
	keyring *sealing.Keyring

	events *eventLog

	submitter  *submitter
	dispatcher *dispatcher
	outbox     *outbox
	scheduler  *scheduler

	compactor     *compactor
	replayer      *replayer
	receiver      *receive.Receiver
	transferAgent *transferAgent
	quarantine    *quarantine
	transit       *transitNotifier
	listingScan   listingScan
	shutdown      bindingShutdown

	// These parts contribute exported methods.
	*intake
	*prefetcher
	*storage
	*sessions
	*settings
	*eventReader
}

// buffers is scratch space. No content is valid across calls of the Engine.
type buffers struct {
	content, plaintext, read, write []byte
	record, emitted                 record.Record
	reply                           protocol.Reply
	strings                         stringArena
}

var (
	_ message.Service = (*Engine)(nil)
	_ message.Mover   = (*Mover)(nil)
	_ forward.Handler = (*Engine)(nil)
	_ epoch.Observer  = (*Engine)(nil)
)

// New returns an Engine that refuses clients and defers arrivals until Promote.
func New(dependencies Dependencies) *Engine {
	shared := &environment{
		shortcuts: cmp.Or[Shortcuts](dependencies.Shortcuts, noShortcuts{}),
		log:       dependencies.Log, random: rand.New(dependencies.Random), wall: dependencies.Wall,
		loader: loader{offload: dependencies.Offload}, logger: dependencies.Logger, limits: dependencies.Limits, counters: registerCounters(dependencies.Counters),
	}
	shared.epochs.EpochStatus = dependencies.Epochs
	limits := &shared.limits
	e := &Engine{
		environment: shared,
		sealer:      sealing.NewSealer(dependencies.Random),
		keyring:     sealing.NewKeyring(limits.PairKeys, limits.AgreementWorkers, dependencies.Offload, shared.counters.agreements),
	}
	e.events = &eventLog{environment: shared, commits: commitQueues{overdueAt: clock.Never}, wakeUps: wakeUpQueue{wake: dependencies.WakeDevice}}
	e.buildSendingSide(dependencies)
	e.buildStorageSide(dependencies)
	e.prefetcher = &prefetcher{environment: shared, scheduler: e.scheduler, outbox: e.outbox, keyring: e.keyring}
	e.intake = &intake{receiver: e.receiver, dispatcher: e.dispatcher, prefetcher: e.prefetcher, transferAgent: e.transferAgent}
	return e
}

// Advance sends what is queued and runs the timers that are due.
func (e *Engine) Advance(now clock.Instant) {
	if !e.isPromoted() {
		e.handlePackets(now)
		return
	}
	e.Salvage.reportDataLoss(now)
	e.Salvage.closeGaps(now)
	e.handlePackets(now)
	e.outbox.expireMessages(now)
	e.transit.giveDueNotices(now)
	e.receiver.FlushAnswers(now)
	e.submitter.saveQueuedSubmissions(now)
	e.dispatcher.serveConversations(now)
	e.dispatcher.sendRequests(now)
	e.transferAgent.sendDueTransfers(now)
	e.keyring.StartBatches(now)
	e.expireCommitWaits(now)
	e.events.wakeUps.runDueChecks(now)
	e.Accounts.backfillCredentials(now)
	e.recordListings(now)
	e.reserveDueSpace()
	e.compactor.advanceCompaction(now)
	e.loader.startJob()
	e.scheduler.expiries.dueAt = e.scheduler.getDeadline()
}

// Deadline returns when Advance is next needed.
func (e *Engine) Deadline() clock.Instant {
	if !e.isPromoted() && !e.hasPackets() {
		return clock.Never
	}
	if e.hasPackets() || e.receiver.HasAnswersToFlush() || e.keyring.CanStartBatch() || e.loader.canStartJob() || e.Salvage.canCloseGaps() || e.Salvage.needsVoidRecord() || e.canRecordListings() || e.Accounts.canBackfillCredentials() {
		return 0
	}
	commitDeadline := e.events.commits.getDeadline(e.scheduler.expiries.getOvertakingLead(&e.limits))
	return min(e.scheduler.getDeadline(), e.submitter.getDeadline(), commitDeadline, e.events.wakeUps.getDeadline(), e.transferAgent.getTransferDeadline(), e.transit.getDeadline(), e.compactor.getDeadline())
}

// Status is an operator's view of an Engine.
type Status struct {
	Ready             bool  `json:"ready"`
	Accounts          int   `json:"accounts"`
	PendingMessages   int   `json:"pending_messages"`
	WaitingMessages   int   `json:"waiting_messages"`   // pending, with a destination that does not accept them
	OverdueMessages   int   `json:"overdue_messages"`   // failed, and still attempted
	FailedMessages    int   `json:"failed_messages"`    // kept for settlement and retry
	UnsettledMessages int   `json:"unsettled_messages"` // of those, the ones that await a settled event
	HistoryMessages   int   `json:"history_messages"`
	Destinations      int   `json:"destinations"`
	MailboxEvents     int   `json:"mailbox_events"`
	MailboxBytes      int64 `json:"mailbox_bytes"`
	Pairs             int   `json:"pairs"`
	PairKeys          int   `json:"pair_keys"`
	EarlyBytes        int64 `json:"early_bytes"`
	LiveLogBytes      int64 `json:"live_log_bytes"`
	StoredBytes       int64 `json:"stored_bytes"`        // of all accounts, as their shares count it
	StorageLimitBytes int64 `json:"storage_limit_bytes"` // 0 until the log is recovered

	flow.Status
}

// Status describes the Engine in constant time.
func (e *Engine) Status() Status {
	var storageLimit int64
	if e.isPromoted() {
		storageLimit = max(0, e.getTotalLimit())
	}
	return Status{
		Ready:             e.isPromoted(),
		Accounts:          max(e.state.HostedCount(), len(e.listings)), // an estimate until Promote
		PendingMessages:   e.scheduler.admission.Total().Len(),
		WaitingMessages:   e.scheduler.admission.Total().CountWaiting(),
		OverdueMessages:   e.state.MessageCounts().Overdue,
		FailedMessages:    e.state.MessageCounts().Failed,
		UnsettledMessages: e.outbox.unsettledCount,
		HistoryMessages:   e.state.History().Len(),
		Destinations:      e.scheduler.destinations.Len(),
		MailboxEvents:     e.state.EventCount(),
		MailboxBytes:      e.state.GetEventBytes(),
		Pairs:             e.state.Pairs().Len(),
		PairKeys:          e.keyring.Len(),
		EarlyBytes:        e.receiver.EarlyBytes(),
		LiveLogBytes:      e.compactor.estimateLiveBytes(),
		StoredBytes:       e.state.TotalUsage().Sum(),
		StorageLimitBytes: storageLimit,
		Status:            e.scheduler.flow.Status(),
	}
}

// HasMessagesInFlight reports whether stopping now would delay a message or a receipt that is
// about to complete. Messages that wait for an unreachable destination do not count.
func (e *Engine) HasMessagesInFlight() bool {
	return e.hasPackets() || e.scheduler.admission.Total().CountActive() > 0 || e.submitter.submissions.senders.Len() > 0 || e.receiver.HasUnansweredRequests() ||
		e.events.commits.completions.Len() > 0 || e.events.commits.publications.Len() > 0
}

package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/load"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Engine is the delivery state machine of one relay. It is not safe for concurrent use.
// It connects the parts that doc.go lists.
type Engine struct {
	// The operator's commands are grouped by subject. Those of clients, peers and the driver are the Engine's own methods.
	hosting.Parts
	OperatorBlocks OperatorBlocks

	*core.Environment
	sealer  *sealing.Sealer
	keyring *sealing.Keyring

	events      *core.EventLog
	sender      *send.Sender
	receiver    *receive.Receiver
	compactor   *compactor
	keeper      *transcriptKeeper
	replayer    *replayer
	admission   core.Admission
	listingScan listingScan

	// These parts contribute exported methods.
	*intake
	*storage
	*sessions
	*settings
	*eventReader
	*transcripts
}

var (
	_ message.Service = (*Engine)(nil)
	_ message.Mover   = (*hosting.Mover)(nil)
	_ forward.Handler = (*Engine)(nil)
	_ epoch.Observer  = (*Engine)(nil)
)

// New returns an Engine that refuses clients and defers arrivals until Promote.
func New(dependencies core.Dependencies) *Engine {
	shared := core.NewEnvironment(dependencies)
	events := core.NewEventLog(shared, dependencies.WakeDevice)
	events.Transcripts.GetDateRange = dependencies.GetDateRange
	e := &Engine{
		Environment: shared, events: events, admission: dependencies.Admission,
		sealer:  sealing.NewSealer(dependencies.Random),
		keyring: sealing.NewKeyring(shared.Limits.PairKeys, shared.Limits.AgreementWorkers, dependencies.Offload, shared.Counters.Agreements),
	}
	shared.Load = load.NewMeter(e.keyring.GetQueueDelay, dependencies.Admission.GetCongestion)
	e.sender = send.New(send.Config{
		Environment: shared, Events: events, Network: dependencies.Sender, Sealer: e.sealer, Keyring: e.keyring, Admission: dependencies.Admission,
	})
	shared.CreateState(e.sender.GetStateHost(), dependencies.Random.Uint64())
	e.receiver = e.newReceiver(dependencies)
	e.Parts = hosting.New(hosting.Config{
		Environment: shared, Events: events, Sender: e.sender, Receiver: e.receiver, Network: dependencies.Sender, Sealer: e.sealer, Host: moveHost{e},
	})
	e.compactor = &compactor{pacer: pacer{Environment: shared, events: events, stepAt: clock.Never}, sender: e.sender, receiver: e.receiver}
	e.storage = &storage{Environment: shared, sender: e.sender, compactor: e.compactor, transcriptLog: &events.Transcripts}
	e.replayer = &replayer{Environment: shared, sender: e.sender, compactor: e.compactor, receiver: e.receiver}
	e.sessions = &sessions{Environment: shared, isOnOtherShard: dependencies.IsOnOtherShard}
	e.settings = &settings{Environment: shared, events: events, sessions: e.sessions, storage: e.storage, salvager: e.Salvage}
	e.OperatorBlocks = OperatorBlocks{e.settings, dependencies.HasCopiedBlocks}
	e.eventReader = &eventReader{Environment: shared, events: events, sessions: e.sessions, settings: e.settings}
	e.transcripts = &transcripts{Environment: shared, events: events, sessions: e.sessions, reader: e.eventReader, storage: e.storage}
	e.keeper = &transcriptKeeper{pacer: pacer{Environment: shared, events: events}, storage: e.storage}
	e.intake = &intake{receiver: e.receiver, sender: e.sender, mover: e.Moves}
	e.sender.Connect(e.receiver, e.storage)
	return e
}

// Advance sends what is queued and runs the timers that are due.
func (e *Engine) Advance(now clock.Instant) {
	if !e.IsPromoted() {
		e.handlePackets(now)
		return
	}
	e.Parts.Advance(now) // first, since a data loss changes the answers to packets
	e.handlePackets(now)
	e.sender.ExpireMessages(now)
	e.receiver.FlushAnswers(now)
	e.sender.SendMessages(now)
	e.keyring.StartBatches(now)
	e.events.ExpireCommitWaits(now)
	e.events.WakeUps.RunDueChecks(now)
	e.recordListings(now)
	e.reserveDueSpace()
	e.keeper.advanceTranscripts(now)
	e.compactor.advanceCompaction(now)
	e.Loader.StartJob()
}

// Deadline returns when Advance is next needed.
func (e *Engine) Deadline() clock.Instant {
	if !e.IsPromoted() && !e.hasPackets() {
		return clock.Never
	}
	if e.hasPackets() || e.receiver.HasAnswersToFlush() || e.keyring.CanStartBatch() || e.Loader.CanStartJob() || e.canRecordListings() {
		return 0
	}
	return min(e.sender.Deadline(), e.events.Commits.GetDeadline(), e.events.WakeUps.GetDeadline(), e.Parts.Deadline(), e.keeper.getDeadline(), e.compactor.getDeadline())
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
	ArchivedPairs     int   `json:"archived_pairs"` // idle, and only in the log
	PairKeys          int   `json:"pair_keys"`
	EarlyBytes        int64 `json:"early_bytes"`
	LiveLogBytes      int64 `json:"live_log_bytes"`
	ReplayBytes       int64 `json:"replay_bytes"`        // of the log, since its latest checkpoint
	StoredBytes       int64 `json:"stored_bytes"`        // of all accounts, with each shared content of their events once
	TranscriptBytes   int64 `json:"transcript_bytes"`    // that accounts keep for their history_days, besides StoredBytes
	StorageLimitBytes int64 `json:"storage_limit_bytes"` // 0 until the log is recovered

	flow.Status
}

// Status describes the Engine in constant time.
func (e *Engine) Status() Status {
	var storageLimit, replayBytes int64
	if e.IsPromoted() {
		storageLimit, replayBytes = max(0, e.getTotalLimit()), e.compactor.measureReplay()
	}
	sending := e.sender.Status()
	return Status{
		Ready:             e.IsPromoted(),
		Accounts:          max(e.State.HostedCount(), e.Accounts.CountListings()), // an estimate until Promote
		PendingMessages:   sending.PendingMessages,
		WaitingMessages:   sending.WaitingMessages,
		OverdueMessages:   e.State.MessageCounts().Overdue,
		FailedMessages:    e.State.MessageCounts().Failed,
		UnsettledMessages: sending.UnsettledMessages,
		HistoryMessages:   e.State.History().Len(),
		Destinations:      sending.Destinations,
		MailboxEvents:     e.State.EventCount(),
		MailboxBytes:      e.State.GetEventBytes(),
		Pairs:             e.State.Pairs().Len(),
		ArchivedPairs:     e.State.Archive().CountItems(record.TablePairs),
		ReplayBytes:       replayBytes,
		PairKeys:          e.keyring.Len(),
		EarlyBytes:        e.receiver.EarlyBytes(),
		LiveLogBytes:      e.compactor.estimateLiveBytes(),
		StoredBytes:       e.State.GetStoredBytes(),
		TranscriptBytes:   e.State.Transcripts.Usage().Bytes,
		StorageLimitBytes: storageLimit,
		Status:            sending.Flow,
	}
}

// HasMessagesInFlight reports whether stopping now would delay a message or a receipt that is
// about to complete. Messages that wait for an unreachable destination do not count.
func (e *Engine) HasMessagesInFlight() bool {
	return e.hasPackets() || e.sender.HasMessagesInFlight() || e.receiver.HasUnansweredRequests() || !e.events.Commits.IsEmpty()
}

// SetBoot lets expiries outlast a restart of the process exactly. It must precede ReplayRecords.
func (e *Engine) SetBoot(boot clock.Boot) { e.Boot = boot }

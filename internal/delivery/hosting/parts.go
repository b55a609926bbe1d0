package hosting

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Config is everything that the Parts use.
type Config struct {
	Environment *core.Environment
	Events      *core.EventLog
	Sender      *send.Sender
	Receiver    *receive.Receiver
	Network     forward.Sender
	Sealer      *sealing.Sealer
	Host        Host
}

// Host is what a move needs from the rest of the engine.
type Host interface {
	// FindServedAccount returns an account for an operator's request, or the reason to refuse it.
	FindServedAccount(id identity.AccountID) (*core.Account, error)
	// CheckImportSpace returns a refusal unless the import of owner may go on with a piece of pieceSize bytes, of which
	// transcriptSize belong to its transcript.
	CheckImportSpace(now clock.Instant, owner *core.Account, pieceSize, transcriptSize int) error
}

// Parts groups the operator's commands by subject.
type Parts struct {
	Accounts *AccountManager
	Moves    *Mover
	Salvage  *Salvager
}

// New connects the parts to each other.
func New(config Config) Parts {
	shared, events, sender := config.Environment, config.Events, config.Sender
	transfers := &transferQueue{Environment: shared, events: events}
	accounts := &AccountManager{Environment: shared, events: events, sender: sender, transfers: transfers}
	mover := &Mover{Environment: shared, events: events, sender: sender, host: config.Host, accounts: accounts}
	salvager := &Salvager{
		Environment: shared, events: events, sender: sender, receiver: config.Receiver, accounts: accounts,
		quarantine:   &quarantine{Environment: shared, events: events, accounts: accounts, mover: mover},
		summaries:    map[identity.AccountID]*salvage.Summary{},
		lateBlocks:   newLateOperatorBlocks(),
		lateContents: map[record.ContentKey][]byte{},
	}
	accounts.quarantine = salvager.quarantine
	salvager.quarantine.notifyAccount, salvager.quarantine.releaseEvent = salvager.notifyAccount, salvager.releaseEvent
	agent := &transferAgent{
		Environment: shared, queue: transfers, losses: salvager, receiver: config.Receiver,
		network: config.Network, sealer: config.Sealer, byCorrelationID: map[uint64]*core.Account{},
	}
	mover.transferAgent = agent
	mover.transit = &transitNotifier{Environment: shared, events: events, sender: sender, transferAgent: agent, prober: importProber{transferAgent: agent}}
	return Parts{Accounts: accounts, Moves: mover, Salvage: salvager}
}

// Advance reports a data loss, and sends the notices, probes and transfers of accounts that have left.
func (p Parts) Advance(now clock.Instant) {
	p.Salvage.ReportDataLoss(now)
	p.Salvage.closeGaps(now)
	p.Moves.transit.giveDueNotices(now)
	p.Moves.transferAgent.sendDueTransfers(now)
	p.Accounts.BackfillCredentials(now)
}

// Deadline returns when Advance is next needed.
func (p Parts) Deadline() clock.Instant {
	if p.Salvage.canCloseGaps() || p.Salvage.needsVoidRecord() || p.Accounts.canBackfillCredentials() {
		return 0
	}
	return min(p.Moves.transferAgent.getTransferDeadline(), p.Moves.transit.getDeadline())
}

// HandleReply takes a reply, if it is to a transfer or a probe.
func (m *Mover) HandleReply(now clock.Instant, correlationID uint64, payload []byte) (isHandled bool) {
	return m.transferAgent.handleReply(now, correlationID, payload)
}

// ReceiveTransfer is receive.Host.ReceiveTransfer.
func (m *Mover) ReceiveTransfer(now clock.Instant, from *receive.Source, transfer *protocol.Transfer) {
	m.transferAgent.receiveTransfer(now, from, transfer)
}

package receive

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/load"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Config is what a Receiver uses.
type Config struct {
	State     *state.State
	Log       Log
	ReadPage  state.PageReader // which waits only briefly for the disk
	Host      Host
	Epochs    Epochs
	Shortcuts Shortcuts
	Network   forward.Sender
	Sealer    *sealing.Sealer
	Keyring   *sealing.Keyring
	Load      *load.Meter
	Wall      clock.Wall
	Counters  *counter.Set
	Limits    Limits
	// The caller registers these, because senders count too.
	Malformed, Unauthentic, EphemeralDropped *counter.Counter
}

// Limits has the fields of delivery.Limits that concern a Receiver.
type Limits struct {
	MessageTimeout, Retention, AutoRetryPeriod time.Duration
	Pairs, StrangerMessages                    int
	EarlyBytes, UnopenedBytes                  int64
}

// Log is the part of delivery.Log that a Receiver reads. It appends through its Host.
type Log interface {
	End() store.Position
	FindLoad(position store.Position) (load func())
	HasFreeSpace() bool
	IsLeaving() bool
	GetCapacity() int64
	RequestCapacity()
	IsBacklogged(now clock.Instant) bool
	DataLossGeneration() uint64
}

// Host is the rest of the delivery engine. It retains no pointer that it is given, except to accounts.
type Host interface {
	// AppendRecord appends and applies an urgent record.
	AppendRecord(now clock.Instant, appended *record.Record)
	// AppendMessage gives the event of a received message its stamp, appends and applies it, and returns its pair.
	AppendMessage(now clock.Instant, recipient *state.Account, event *record.Event) *dedup.Pair
	// RestorePair brings a pair back into memory if it is only in the archive. It waits briefly for the disk.
	RestorePair(now clock.Instant, recipient *state.Account, sender identity.AccountID) error
	// RequestLoad runs a result of Log.FindLoad on another goroutine, and then done as an input.
	RequestLoad(load func(), done func(now clock.Instant))
	// GetUrgentEnd returns the position at which all urgent records so far are committed.
	GetUrgentEnd() store.Position
	// IsMailboxFull reports whether the sender of pair has used up its share of the recipient's mailbox.
	IsMailboxFull(recipient *state.Account, pair *dedup.Pair, size int) bool
	// ReclaimSpace follows a refusal for lack of space in the log.
	ReclaimSpace(now clock.Instant)
	// FindListedKey returns the key of recipient that held lists, or nil if the relay does not have it.
	FindListedKey(recipient *state.Account, held *epoch.Epoch) *identity.PrivateKey
	// HandleLocalAnswer takes the answer to a request of NewLocalSource.
	HandleLocalAnswer(now clock.Instant, conversation any, watermark protocol.Sequence, answer protocol.Answer)
	// ShowEphemeral is that of core.Environment.
	ShowEphemeral(now clock.Instant, recipient *state.Account, received *protocol.Ephemeral, arrival message.Event)
	// ReceiveTransfer takes the records of a former home, and may call Receiver.ConfirmTransfer. from is a copy, because
	// a pointer would move the Source of every request to the heap.
	ReceiveTransfer(now clock.Instant, from Source, transfer *protocol.Transfer)
}

// Epochs is the epochs that the relay holds.
type Epochs interface {
	// GetActive returns nil if there is no active epoch.
	GetActive() *epoch.Epoch
	// FindByNumber returns nil for an epoch that is not held.
	FindByNumber(number uint64) *epoch.Epoch
	// GetOldestNumber returns 0 if no epoch is held.
	GetOldestNumber() uint64
}

// Shortcuts is the part of delivery.Shortcuts that learns from messages.
type Shortcuts interface {
	DescribeHome(isOffering bool) shortcut.Home
	RecordMessage(now clock.Instant, sender identity.AccountID, home shortcut.Home, hopCount int) (isOffering bool)
}

// environment is what a Receiver shares with its replier.
type environment struct {
	state     *state.State
	log       Log
	readPage  state.PageReader
	host      Host
	epochs    Epochs
	shortcuts Shortcuts
	network   forward.Sender
	sealer    *sealing.Sealer
	keyring   *sealing.Keyring
	load      *load.Meter
	wall      clock.Wall
	limits    Limits
	counters  counters
}

package core

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/shortcut"
)

// Dependencies is everything that an Engine uses.
type Dependencies struct {
	Sender    forward.Sender
	Shortcuts Shortcuts // nil learns none
	Log       Log
	Phase     clock.Phase
	Random    *rand.ChaCha8
	Counters  *counter.Set
	Wall      clock.Wall
	// GetDateRange returns the earliest and latest plausible calendar time, which include that of Wall. If it is nil, Wall is right.
	GetDateRange func(now clock.Instant) (earliest, latest time.Time)
	Logger       *slog.Logger
	Offload      func(work func(), done func(now clock.Instant))
	Epochs       EpochStatus
	Admission    Admission
	// IsOnOtherShard, if set, reports whether another Engine of the relay hosts an account, or may be about
	// to. A client that this Engine cannot serve then gets a temporary refusal.
	IsOnOtherShard func(identity.AccountID) bool
	// HasCopiedBlocks says that the log of another shard decides which senders the operator blocks.
	HasCopiedBlocks bool
	// WakeDevice, unless it is nil, sends a push message. It must not block.
	WakeDevice func(message.WakeUp)
	// GetRecordVersion returns the latest version that every machine which replays Log reads. It is nil if only this one does.
	GetRecordVersion func() record.Version
	// GetRestoreGeneration returns the last generation whose start may have lacked synced records, or 0. It is nil if any may have.
	GetRestoreGeneration func() uint64
	// AwaitReadBarrier calls done with nil once a majority has confirmed that this Engine leads, and never if it does not.
	// It is nil outside a group.
	AwaitReadBarrier func(now clock.Instant, done func(error))
	Limits           Limits
}

// EpochStatus says how the Engine's epochs relate to those of the network.
type EpochStatus interface {
	// MayBeOutdated reports whether the network may use a later epoch than the active one.
	MayBeOutdated() bool
	// MayBeDropped reports whether other relays may have dropped the epoch with that number.
	MayBeDropped(now clock.Instant, number uint64) bool
	// GetNewestNumber returns the number of the newest published epoch that the relay knows of, or 0.
	GetNewestNumber() uint64
	// IsHandleCurrent reports whether the active epoch is known to resolve handle as the network does.
	IsHandleCurrent(handle string) bool
	// CheckAccountName returns a refusal if the active epoch may resolve name to the wrong account.
	CheckAccountName(now clock.Instant, name string) *message.Refusal
}

// Admission says whether the rest of the relay can take more messages.
type Admission interface {
	// CheckAdmission returns why the relay accepts no new message at present, or nil.
	CheckAdmission(now clock.Instant) *message.Refusal
	// GetCongestion returns the congestion that the transport measures.
	GetCongestion(now clock.Instant) ratelimit.Congestion
}

// Shortcuts learns where correspondents live from their sealed packets. See shortcut.Table.
type Shortcuts interface {
	FindHome(account identity.AccountID) (tag identity.RelayTag, isKnown bool)
	FindPeer(account identity.AccountID) link.Peer
	PrefetchHome(account identity.AccountID)
	DescribeHome(isOffering bool) shortcut.Home
	RecordMessage(now clock.Instant, sender identity.AccountID, home shortcut.Home, hopCount int) (isOffering bool)
	RecordReceipt(now clock.Instant, recipient identity.AccountID, home shortcut.Home)
}

type noShortcuts struct{}

func (noShortcuts) FindHome(identity.AccountID) (identity.RelayTag, bool) { return 0, false }
func (noShortcuts) FindPeer(identity.AccountID) link.Peer                 { return link.NoPeer }
func (noShortcuts) PrefetchHome(identity.AccountID)                       {}
func (noShortcuts) DescribeHome(bool) shortcut.Home                       { return shortcut.Home{} }
func (noShortcuts) RecordMessage(clock.Instant, identity.AccountID, shortcut.Home, int) bool {
	return false
}
func (noShortcuts) RecordReceipt(clock.Instant, identity.AccountID, shortcut.Home) {}

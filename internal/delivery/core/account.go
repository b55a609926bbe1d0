package core

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/keyprefix"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Account is a state.Account and what this run of the Engine keeps about it.
type Account struct {
	state.Account
	Volatile       *VolatileAccount // nil until the account is first used in this run
	Sending        any              // package send's volatile state; nil until the account first sends in this run
	ListedHandle   string           // from the keys directory; see GetHandle
	ListedKeyCount uint16           // of the keys that the keys directory has listed
	IsListedBehind bool             // the keys directory has listed an earlier lineage or move counter
}

// VolatileAccount is the state of an account that no record stores. A restart begins with none.
type VolatileAccount struct {
	Counter              uint64 // of the latest sequence number
	Watchers             []message.Watcher
	inlineWatchers       [1]message.Watcher
	Location             Location
	PurgePosition        store.Position // of the latest purge in this run; the events before it are deleted
	needsNotification    bool
	hasChangedTranscript bool // it is in TranscriptLog.Changed
	awaitsHistorySpace   bool // see AwaitsHistorySpace
	// TranscriptAllowance is the size beyond which new events displace old ones, or 0 until the account has added one. It is
	// Limits.AccountHistoryBytes, unless the transcript was larger at the start of this run or at its import.
	TranscriptAllowance int64

	// These are nil for most accounts.
	SendBudget *ratelimit.Bucket // see GetSendBudget
	WakeUps    *AccountWakeUps
	ephemeral  *EphemeralState
	Departure  Departure
}

// Departure is the volatile state of an account that moves, or has moved. Package hosting implements it.
type Departure interface {
	// GetTransitNotice returns the stamp of the latest failure notice that an exported account may still read here, or zero.
	GetTransitNotice() protocol.Sequence
}

// GetTransitNotice is that of the account's departure, or zero.
func (a *Account) GetTransitNotice() protocol.Sequence {
	if a.Volatile == nil || a.Volatile.Departure == nil {
		return protocol.Sequence{}
	}
	return a.Volatile.Departure.GetTransitNotice()
}

// ToAccount returns the account that embeds durable, which may be nil.
func ToAccount(durable *state.Account) *Account {
	if durable == nil {
		return nil
	}
	return durable.Container.(*Account)
}

// FindAccount returns nil for an account that neither the log nor the keys directory mentions.
func (e *Environment) FindAccount(id identity.AccountID) *Account {
	return ToAccount(e.State.FindAccount(id))
}

// InternAccount returns the account with that ID, and creates it in memory if it is new.
func (e *Environment) InternAccount(id identity.AccountID) *Account {
	return ToAccount(e.State.InternAccount(id))
}

// GetAccount returns the account with that state.Account.Index.
func (e *Environment) GetAccount(index int) *Account { return ToAccount(e.State.Accounts()[index]) }

// ListAccounts returns the accounts in subset. The result stays valid.
func (e *Environment) ListAccounts(subset state.Subset) (members []*Account) {
	for _, member := range e.State.ListSubset(subset) {
		members = append(members, ToAccount(member))
	}
	return members
}

// ListAccountIDs is ListAccounts for their IDs.
func (e *Environment) ListAccountIDs(subset state.Subset) (ids []identity.AccountID) {
	for _, member := range e.State.ListSubset(subset) {
		ids = append(ids, member.ID())
	}
	return ids
}

// AllAccounts yields the accounts that exist at the time of the call.
func (e *Environment) AllAccounts(yield func(*Account) bool) {
	for _, durable := range e.State.Accounts() {
		if !yield(ToAccount(durable)) {
			return
		}
	}
}

// IsServed reports whether this relay is the home of a, which may be nil.
func (a *Account) IsServed() bool { return a != nil && a.Account.IsServed() }

// GetHandle returns identity.Account.Handle, even while it waits for the credentialBackfill.
func (a *Account) GetHandle() string { return cmp.Or(a.Handle(), a.ListedHandle) }

// GetVolatile allocates the volatile state on first use.
func (a *Account) GetVolatile() *VolatileAccount {
	if a.Volatile == nil {
		a.allocateVolatile()
	}
	return a.Volatile
}

// allocateVolatile is not inlined, so that the callers of GetVolatile stay small.
//
//go:noinline
func (a *Account) allocateVolatile() {
	a.Volatile = &VolatileAccount{}
	a.Volatile.Watchers = a.Volatile.inlineWatchers[:0]
}

// Refusals are immutable, so the frequent ones are shared.
var (
	ErrRecovering   = message.ErrRecovering
	ErrNoEpoch      = message.ErrNoEpoch
	ErrUnauthorized = message.Refuse(message.CodeUnauthorized, "the token is not valid on this relay")
)

// Location is a hosted account's index and key in one epoch.
type Location struct {
	tag   epoch.Tag
	Index graph.Index
	Key   *identity.PrivateKey // nil if the epoch does not list the account with a key that is held
}

// Locate finds the account in an epoch, and caches a successful result.
func (a *Account) Locate(held *epoch.Epoch) Location {
	volatile := a.GetVolatile()
	if volatile.Location.Key == nil || volatile.Location.tag != held.Tag {
		volatile.Location = Location{tag: held.Tag}
		if index, found := held.Snapshot.FindID(a.ID()); found {
			volatile.Location.Index, volatile.Location.Key = index, a.FindKey(held.Snapshot.PublicKey(index))
		}
	}
	return volatile.Location
}

// AwaitsEnrolment reports whether held lists the account without a key.
func (a *Account) AwaitsEnrolment(held *epoch.Epoch) bool {
	index, isListed := held.Snapshot.FindID(a.ID())
	return isListed && held.Snapshot.PublicKey(index).IsZero()
}

// NotifyWatchers wakes the account's readers at once.
func (a *Account) NotifyWatchers() {
	if a.Volatile != nil {
		for _, watcher := range a.Volatile.Watchers {
			watcher.NotifyOfEvents()
		}
	}
}

// IsExclusive reports whether no export from before a conflict of homes can hold the event or send at stamp:
// it was written under the present move counter, and after any data loss.
func (a *Account) IsExclusive(stamp protocol.Sequence) bool {
	loss, firstIncarnation := a.MoveState().Loss, protocol.NewIncarnation(a.Home().MoveCounter, 0)
	wasRaisedHere := loss.ResumedAt > firstIncarnation // by a late tail, without a move
	return loss.Stamp.Less(stamp) && (stamp.Incarnation >= firstIncarnation || wasRaisedHere)
}

// FindDestination returns the relay that the account, which may be nil, has moved to, or 0.
func (a *Account) FindDestination() identity.RelayTag {
	if a == nil {
		return 0
	}
	return a.FindDestinationOf(a.Home())
}

// DeriveKeyPrefix returns an ID with only its first half set. It leaves the input of that hash in buffers.content.
func (e *Environment) DeriveKeyPrefix(sender *Account, idempotencyKey string) (id message.ID) {
	var prefix [history.KeyPrefixSize]byte
	prefix, e.Buffers.Content = keyprefix.Derive(e.Buffers.Content, sender.ID(), idempotencyKey)
	copy(id[:], prefix[:])
	return id
}

// MayLackBinding reports whether lost records or a conflicting home may have bound the message with sequence.
func (a *Account) MayLackBinding(sequence protocol.Sequence) bool {
	loss := a.MoveState().Loss
	return sequence.Less(loss.Stamp) || loss.HasForcedRedirect && !a.IsExclusive(sequence)
}

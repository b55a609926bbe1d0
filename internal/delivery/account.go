package delivery

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/store"
)

// account is a state.Account and what this run of the Engine keeps about it.
type account struct {
	state.Account
	volatile       *volatileAccount // nil until the account is first used in this run
	listedHandle   string           // from the keys directory; see getHandle
	listedKeyCount uint16           // of the keys that the keys directory has listed
	isListedBehind bool             // the keys directory has listed an earlier lineage or move counter
}

// volatileAccount is the state of an account that no record stores. A restart begins with none.
type volatileAccount struct {
	counter           uint64 // of the latest sequence number
	watchers          []message.Watcher
	inlineWatchers    [1]message.Watcher
	location          location
	purgePosition     store.Position // of the latest purge in this run; the events before it are deleted
	sending           senderState
	needsNotification bool

	// These are nil for most accounts.
	sendBudget *ratelimit.Bucket // see getSendBudget
	wakeUps    *accountWakeUps
	transfers  *transferState
	move       *moveProgress
	transit    *transit // of an exported account
}

// toAccount returns the account that embeds durable, which may be nil.
func toAccount(durable *state.Account) *account {
	if durable == nil {
		return nil
	}
	return durable.Container.(*account)
}

// findAccount returns nil for an account that neither the log nor the keys directory mentions.
func (e *environment) findAccount(id identity.AccountID) *account {
	return toAccount(e.state.FindAccount(id))
}

func (e *environment) internAccount(id identity.AccountID) *account {
	return toAccount(e.state.InternAccount(id))
}

// getAccount returns the account with that state.Account.Index.
func (e *environment) getAccount(index int) *account { return toAccount(e.state.Accounts()[index]) }

// listAccounts returns the accounts in subset. The result stays valid.
func (e *environment) listAccounts(subset state.Subset) (members []*account) {
	for _, member := range e.state.ListSubset(subset) {
		members = append(members, toAccount(member))
	}
	return members
}

func (e *environment) listAccountIDs(subset state.Subset) (ids []identity.AccountID) {
	for _, member := range e.state.ListSubset(subset) {
		ids = append(ids, member.ID())
	}
	return ids
}

// allAccounts yields the accounts that exist at the time of the call.
func (e *environment) allAccounts(yield func(*account) bool) {
	for _, durable := range e.state.Accounts() {
		if !yield(toAccount(durable)) {
			return
		}
	}
}

// isServed reports whether this relay is the home of a, which may be nil.
func (a *account) isServed() bool { return a != nil && a.IsServed() }

// getHandle returns identity.Account.Handle, even while it waits for the credentialBackfill.
func (a *account) getHandle() string { return cmp.Or(a.Handle(), a.listedHandle) }

func (a *account) getVolatile() *volatileAccount {
	if a.volatile == nil {
		a.allocateVolatile()
	}
	return a.volatile
}

// allocateVolatile is not inlined, so that the callers of getVolatile stay small.
//
//go:noinline
func (a *account) allocateVolatile() {
	a.volatile = &volatileAccount{}
	a.volatile.watchers = a.volatile.inlineWatchers[:0]
}

// Refusals are immutable, so the frequent ones are shared.
var (
	errRecovering   = message.RefuseTemporarily(message.CodeNotReady, "the relay is recovering its log")
	errNoEpoch      = message.RefuseTemporarily(message.CodeNotReady, "the relay has no active epoch")
	errUnauthorized = message.Refuse(message.CodeUnauthorized, "the token is not valid on this relay")
)

// location is a hosted account's index and key in one epoch.
type location struct {
	tag   epoch.Tag
	index graph.Index
	key   *identity.PrivateKey // nil if the epoch does not list the account with a key that is held
}

// locate finds the account in an epoch, and caches a successful result.
func (a *account) locate(held *epoch.Epoch) location {
	volatile := a.getVolatile()
	if volatile.location.key == nil || volatile.location.tag != held.Tag {
		volatile.location = location{tag: held.Tag}
		if index, found := held.Snapshot.FindID(a.ID()); found {
			volatile.location.index, volatile.location.key = index, a.FindKey(held.Snapshot.PublicKey(index))
		}
	}
	return volatile.location
}

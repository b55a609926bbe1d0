package delivery

import (
	"math"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// account is an account that the relay hosts, or whose data is in the log.
type account struct {
	id                   identity.AccountID
	index                uint32 // in accountTable.all
	hasLoggedCredentials bool   // see record.Credentials
	home                 record.Home
	keys                 []*identity.PrivateKey // one per public key that the account has had
	initialTokens        []message.TokenHash
	handle               string        // see identity.Account
	voidGeneration       uint64        // a copy of accountTable.voidGeneration
	state                *accountState // nil until the account is first used

	// These back the usual keys and initialTokens, which saves two objects and their cache misses.
	inlineKeys   [1]*identity.PrivateKey
	inlineTokens [1]message.TokenHash
}

type accountState struct {
	// checkedToken is the valid token that was last checked, or zero. It saves two cache misses a call.
	checkedToken message.TokenHash

	counter        uint64 // of the latest sequence number
	mailbox        mailbox.Mailbox
	watchers       []message.Watcher
	inlineWatchers [1]message.Watcher
	location       location

	tokens      []record.Token
	blocked     []identity.AccountID                        // sorted
	blockedIn   map[identity.AccountID]protocol.Incarnation // see record.Record.BlockedIn; may be nil
	absorbed    []protocol.Sequence                         // sorted; see record.Record.Absorbed
	settings    *accountSettings                            // may be nil
	departures  []record.Departure
	moveState   record.MoveState
	stranded    *strandedState                    // may be nil
	quarantined map[lateSubject]record.Quarantine // may be nil; outlasts record.KindPurge
	gaps        dedup.Gaps                        // of earlier homes; see also dedup.Table.Gaps
	// The fields above, home and mailbox.Freed can be rebuilt from the records from
	// settingsPosition on. It is noPosition if there is no such record.
	settingsPosition store.Position
	purgePosition    store.Position // of the latest purge in this run; the events before it are deleted

	sending           senderState
	usage             quota.Usage
	unopenedBytes     int64
	needsNotification bool
	move              *moveProgress
	transit           *transit // nil unless the account is exported
}

const noPosition = store.Position(math.MaxUint64)

type accountTable struct {
	byID        flatmap.Map[identity.AccountID, *account]
	all         []*account
	hostedCount int
	listings    []listing // until Recover
	// tokenOwners maps a token's prefix to the last account that it was given to. It serves IdentifyToken,
	// and selects the error code for a token that is presented for the wrong account.
	tokenOwners map[[8]byte]uint32
	// voidGeneration is record.Record.VoidGeneration.
	voidGeneration uint64
	voidScanIndex  int // no account below this index of all has a void token
}

func newAccountTable() accountTable {
	return accountTable{tokenOwners: map[[8]byte]uint32{}}
}

// countHosted is an estimate until Recover.
func (t *accountTable) countHosted() int { return max(t.hostedCount, len(t.listings)) }

func (t *accountTable) getOrCreate(id identity.AccountID) *account {
	found := t.byID.Get(id)
	if found == nil {
		found = &account{id: id, index: uint32(len(t.all)), voidGeneration: t.voidGeneration}
		found.initialTokens = found.inlineTokens[:0]
		t.byID.Put(id, found)
		t.all = append(t.all, found)
	}
	return found
}

// isServed reports whether this relay is the home of a, which may be nil.
func (a *account) isServed() bool {
	return a != nil && len(a.keys) > 0 && a.home.Phase == record.PhaseActive
}

func (a *account) findKey(public identity.PublicKey) *identity.PrivateKey {
	for _, key := range a.keys {
		if key.Public() == public {
			return key
		}
	}
	return nil
}

func (a *account) getState() *accountState {
	if a.state == nil {
		a.state = &accountState{settingsPosition: noPosition}
		a.state.watchers = a.state.inlineWatchers[:0]
	}
	return a.state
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
	state := a.getState()
	if state.location.key == nil || state.location.tag != held.Tag {
		state.location = location{tag: held.Tag}
		if index, found := held.Snapshot.FindID(a.id); found {
			state.location.index, state.location.key = index, a.findKey(held.Snapshot.PublicKey(index))
		}
	}
	return state.location
}

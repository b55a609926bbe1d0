package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// NoPosition is the SettingsPosition of an account that has no such record.
const NoPosition = store.Position(math.MaxUint64)

// Account is an account that the relay hosts, or whose data is in the log.
type Account struct {
	// Container is the object of the Host that embeds the Account.
	Container any

	id                   identity.AccountID
	index                uint32
	hasLoggedCredentials bool
	home                 record.Home
	keys                 []*identity.PrivateKey
	initialTokens        []message.TokenHash
	handle               string
	settingsPosition     store.Position
	voidGeneration       uint64       // a copy of tokenIndex.voidGeneration
	data                 *accountData // &noData until the first write, because most accounts of a relay are idle

	// These back the usual keys and initialTokens, which saves two objects and their cache misses.
	inlineKeys   [1]*identity.PrivateKey
	inlineTokens [1]message.TokenHash
}

type accountData struct {
	// checkedToken is the valid token that was last checked, or zero. It saves two cache misses a call.
	checkedToken message.TokenHash
	mailbox      mailbox.Mailbox
	usage        quota.Usage
	tokens       []record.Token
	writtenTo    []record.PeerPrefix                         // record.ListWrittenTo, which nearly every active account has
	blocked      []identity.AccountID                        // sorted
	blockedIn    map[identity.AccountID]protocol.Incarnation // may be nil
	settings     *accountSettings                            // may be nil
	rare         *rareData                                   // may be nil
}

// rareData is what only moves, losses and new lineages set. It is nearly half of an account's data. Most of it outlasts record.KindPurge.
type rareData struct {
	gaps                   dedup.Gaps
	moveState              record.MoveState
	mergedStamps           []protocol.Sequence // sorted
	departures             []record.Departure
	transfers              *pendingTransfers                       // may be nil
	quarantined            map[QuarantineSubject]record.Quarantine // may be nil
	pendingQuarantineCount int
}

// These are shared, and never written.
var (
	noData     accountData
	noRareData rareData
)

// readRare returns the rare data, which must not be written.
func (d *accountData) readRare() *rareData { return cmp.Or(d.rare, &noRareData) }

// getRare returns the rare data for a write.
func (d *accountData) getRare() *rareData {
	if d.rare == nil {
		d.rare = &rareData{}
	}
	return d.rare
}

// getData returns the data for a write.
func (a *Account) getData() *accountData {
	if a.data == &noData {
		a.data = &accountData{}
	}
	return a.data
}

// HasData reports whether the account has been used, or a record has changed it. If not, it has only its home and credentials.
func (a *Account) HasData() bool { return a.data != &noData }

// PrefetchData loads the account's data into the processor's cache. It should follow a load of the Account itself.
func (a *Account) PrefetchData() { prefetch.Object(a.data) }

// PrefetchTokensAndEvents loads the tokens, the newest events and the latest recipients. It should follow PrefetchData.
func (a *Account) PrefetchTokensAndEvents() {
	const prefixesPerLine = 8
	prefetch.Slice(a.data.tokens)
	prefetch.Slice(a.data.writtenTo[max(0, len(a.data.writtenTo)-2*prefixesPerLine):])
	a.data.mailbox.PrefetchEnd()
}

// ID returns the account's ID.
func (a *Account) ID() identity.AccountID { return a.id }

// Index returns the account's index in State.Accounts, which differs between replays.
func (a *Account) Index() uint32 { return a.index }

// Home returns the account's relation to this relay.
func (a *Account) Home() record.Home { return a.home }

// Keys returns one private key for each public key that the account has had, oldest first.
func (a *Account) Keys() []*identity.PrivateKey { return a.keys }

// HasLoggedCredentials reports whether the log has a copy of Keys and InitialTokens.
func (a *Account) HasLoggedCredentials() bool { return a.hasLoggedCredentials }

// Handle returns record.Credentials.Handle.
func (a *Account) Handle() string { return a.handle }

// Departures returns the earlier lineages that have ended on this relay.
func (a *Account) Departures() []record.Departure { return a.data.readRare().departures }

// MoveState returns what decides between conflicting homes and histories of the account.
func (a *Account) MoveState() record.MoveState { return a.data.readRare().moveState }

// Gaps returns the gaps that the account has brought from other homes. See also State.GetGaps.
func (a *Account) Gaps() dedup.Gaps { return a.data.readRare().gaps }

// Usage returns what the account stores.
func (a *Account) Usage() quota.Usage { return a.data.usage }

// SettingsPosition returns the position from which the records rebuild what EmitSettings restates, or NoPosition.
func (a *Account) SettingsPosition() store.Position { return a.settingsPosition }

// RelocateSettings notes that the records of EmitSettings start at position.
func (a *Account) RelocateSettings(position store.Position) { a.settingsPosition = position }

// IsServed reports whether this relay is the account's home.
func (a *Account) IsServed() bool { return len(a.keys) > 0 && a.home.Phase == record.PhaseActive }

// FindKey returns nil if the account has no private key for public.
func (a *Account) FindKey(public identity.PublicKey) *identity.PrivateKey {
	for _, key := range a.keys {
		if key.Public() == public {
			return key
		}
	}
	return nil
}

// LacksKeys reports whether the log has data of an active account whose keys are nowhere on this relay.
func (a *Account) LacksKeys() bool {
	return len(a.keys) == 0 && a.home.Phase == record.PhaseActive && (a.home.MoveCounter > 0 || len(a.Entries()) > 0)
}

// HasLeft reports whether the account was discarded or replaced here after it had that lineage and move counter.
func (a *Account) HasLeft(lineage identity.Lineage, moveCounter uint32) bool {
	if lineage == a.home.Lineage {
		return a.home.Phase == record.PhaseDiscarded && moveCounter <= a.home.MoveCounter
	}
	return slices.ContainsFunc(a.data.readRare().departures, func(departure record.Departure) bool {
		return departure.Lineage == lineage && moveCounter <= departure.MoveCounter
	})
}

// FindDestinationOf returns the relay that the account has moved to if it has home, or 0.
func (a *Account) FindDestinationOf(home record.Home) identity.RelayTag {
	switch {
	case home.HasDestination():
		return home.Destination
	case home.Phase == record.PhaseDiscarded:
		return a.Policy().MovedTo
	}
	return 0
}

// applyHome allocates no data for an idle account, because each account has such a record.
func (s *State) applyHome(owner *Account, applied *record.Record) {
	previous := owner.home
	var recounted []*Message // see MessageCounts.Overdue
	if (previous.Phase == record.PhaseActive) != (applied.Home.Phase == record.PhaseActive) {
		recounted = s.ListOwnMessages(owner)
	}
	for _, retained := range recounted {
		s.counts.add(retained, -1)
	}
	if owner.home = applied.Home; !owner.home.HasDestination() {
		owner.home.Destination = 0 // as its encoding does
	}
	for _, retained := range recounted {
		s.counts.add(retained, 1)
	}
	if owner.home.Lineage != previous.Lineage && owner.data.rare != nil {
		owner.data.rare.gaps.ResetLineage()
	}
	if credentials := applied.Credentials; credentials != nil {
		owner.hasLoggedCredentials, owner.handle = true, credentials.Handle
		if owner.data.rare != nil || len(credentials.Departures) > 0 {
			owner.getData().getRare().departures = slices.Clone(credentials.Departures)
		}
		s.setCredentials(owner, credentials.Keys, credentials.InitialTokens)
	}
	s.freeEntries(owner, applied.Freed)
	s.tokens.rescanForVoidTokens(owner)
	// A crash may cut off the record of KindPurge that follows. A restatement of the phase must not purge, because a
	// crash may as well cut off the records that restate the rest.
	if owner.home.Phase == record.PhaseDiscarded && previous.Phase != record.PhaseDiscarded {
		s.purgeAccount(owner)
	}
}

// SetListedCredentials gives an account without HasLoggedCredentials the keys and tokens that the keys directory lists.
// Each start repeats that, so no record is needed.
func (s *State) SetListedCredentials(owner *Account, keys []*identity.PrivateKey, initialTokens []message.TokenHash) {
	if owner.hasLoggedCredentials {
		panic(fmt.Sprintf("SetListedCredentials: account %s has its credentials in the log", owner.id))
	}
	s.setCredentials(owner, keys, initialTokens)
}

func (s *State) setCredentials(owner *Account, keys []*identity.PrivateKey, initialTokens []message.TokenHash) {
	s.hostedCount += min(1, len(keys)) - min(1, len(owner.keys))
	owner.keys = append(owner.inlineKeys[:0], keys...)
	if len(owner.keys) != len(owner.inlineKeys) {
		clear(owner.inlineKeys[:]) // so that no dropped key stays in memory
	}
	s.setInitialTokens(owner, initialTokens)
}

// purgeAccount deletes an account's data, except its pairs and history, which stay true and expire.
func (s *State) purgeAccount(owner *Account) {
	for _, retained := range s.ListOwnMessages(owner) {
		s.removeMessage(retained)
	}
	s.freeEntries(owner, protocol.Sequence{Incarnation: math.MaxUint64, Counter: math.MaxUint64})
	data := owner.getData()
	s.charge(owner, quota.ClassRetained, -data.getRelationBytes())
	s.Transcripts.updateUsage(owner, -1)
	data.mailbox, data.tokens, data.checkedToken = mailbox.Mailbox{}, nil, message.TokenHash{}
	data.writtenTo, data.blocked, data.blockedIn, data.settings = nil, nil, nil, nil
	if data.rare != nil {
		data.rare.gaps.ResetLineage()
		data.rare.purgeMergedStamps()
	}
}

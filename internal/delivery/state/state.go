package state

import (
	"maps"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Host embeds each Account and Message in an object of its own, which adds the volatile state. One allocation then
// holds both, and a message's path touches fewer cache lines.
type Host interface {
	// AllocateAccount returns a zero Account with its Container set.
	AllocateAccount() *Account
	// AllocateMessage returns a zero Message with its Container set.
	AllocateMessage() *Message
	// ReleaseMessage reports that the State no longer refers to released.
	ReleaseMessage(released *Message)
}

// Config is what a State uses.
type Config struct {
	Host Host
	// Retention is how long idempotency keys and the IDs of a sender's earlier incarnation are kept.
	Retention time.Duration
	// HistorySalt and HistoryChunkLength are the Salt and ChunkLength of history.Config.
	HistorySalt        uint64
	HistoryChunkLength int
}

// NoAccount is the record.Record.Account of a record that concerns no single one.
var NoAccount identity.AccountID

// State is the durable state of one log. It is not safe for concurrent use.
type State struct {
	host   Host
	uptime uptime
	// logStart is the latest argument of DropBefore, and applied the position of the latest record.
	logStart, applied store.Position
	archive           Archive

	accountsByID flatmap.Map[identity.AccountID, *Account]
	accounts     []*Account // by Account.index; none is ever removed
	hostedCount  int        // of the accounts that have a key
	subsets      [subsetCount]map[uint32]struct{}
	tokens       tokenIndex

	pairs              *dedup.Table
	notifiedGeneration uint64
	eventCount         int
	unsorted           []*Account // see SortMailboxes
	tentative          map[TentativeMessage]struct{}
	sharedEntries      sharedEntries
	ledger             quota.Ledger

	messages       flatmap.Map[history.Key, *Message]
	byPosition     messageList
	sharedMessages map[sharedKey]*SharedMessage
	retainedParts  map[retainedPart]int // the number of sharedMessages that have each
	counts         MessageCounts
	expected       *Message // see ExpectOutcome
	history        History
	appliedEntries []history.Entry // scratch space

	shards         map[uint8][]byte
	operatorBlocks OperatorBlocks

	// Contents is changed only by Apply and by a trim.
	Contents Contents
	// Transcripts is changed only by Apply.
	Transcripts Transcripts
}

// New returns the state of an empty log. Its clock is stopped until StartClock.
func New(config Config) *State {
	s := &State{
		host: config.Host, pairs: dedup.NewTable(config.Retention + TickInterval),
		tokens: tokenIndex{owners: map[tokenID]uint32{}, earlierOwners: map[tokenID][]uint32{}}, shards: map[uint8][]byte{}, tentative: map[TentativeMessage]struct{}{},
		sharedMessages: map[sharedKey]*SharedMessage{}, retainedParts: map[retainedPart]int{},
	}
	s.history = History{
		state: s, archived: &s.archive.tables[record.TableHistory], retention: config.Retention,
		resident: history.New(history.Config{Salt: config.HistorySalt, Retention: config.Retention, ChunkLength: config.HistoryChunkLength}),
	}
	return s
}

// FindAccount returns nil for an account that is not known.
func (s *State) FindAccount(id identity.AccountID) *Account { return s.accountsByID.Get(id) }

// PrefetchAccount loads what FindAccount reads into the processor's cache.
func (s *State) PrefetchAccount(id identity.AccountID) { s.accountsByID.Prefetch(id) }

// InternAccount returns the account with that ID. A new one is empty, and so changes nothing durable.
func (s *State) InternAccount(id identity.AccountID) *Account {
	found := s.accountsByID.Get(id)
	if found == nil {
		found = s.host.AllocateAccount()
		found.id, found.index, found.voidGeneration, found.data = id, uint32(len(s.accounts)), s.tokens.voidGeneration, &noData
		found.settingsPosition = NoPosition
		s.accountsByID.Put(id, found)
		s.accounts = append(s.accounts, found)
	}
	return found
}

// Accounts returns all accounts, by their Index.
func (s *State) Accounts() []*Account { return s.accounts }

// HostedCount returns the number of accounts that have a key.
func (s *State) HostedCount() int { return s.hostedCount }

// Pairs returns what the recipients remember of their senders, as far as it is in memory.
func (s *State) Pairs() *dedup.View { return &s.pairs.View }

// RelayGaps returns the gaps that apply to every recipient.
func (s *State) RelayGaps() dedup.Gaps { return s.pairs.Gaps }

// NotifiedGeneration returns the latest data loss that the accounts have been told of.
func (s *State) NotifiedGeneration() uint64 { return s.notifiedGeneration }

// GetGaps returns the gaps in what the relay remembers of the messages to recipient.
func (s *State) GetGaps(recipient *Account) dedup.Gaps {
	gaps := recipient.data.readRare().gaps
	gaps.Merge(s.pairs.Gaps)
	return gaps
}

// GetGapsAfterLoss is GetGaps, and includes the data loss of lossGeneration even before it is reported.
func (s *State) GetGapsAfterLoss(recipient *Account, lossGeneration uint64) dedup.Gaps {
	gaps := s.GetGaps(recipient)
	gaps.IsOpen = gaps.IsOpen || lossGeneration > s.notifiedGeneration
	return gaps
}

// ListShards returns the sealed membership of each further shard of the relay, by index. Only the log of the first
// shard has entries.
func (s *State) ListShards() map[uint8][]byte { return maps.Clone(s.shards) }

// DropBefore follows a trim of the log to start by another relay, and must not precede the records that caused it.
// That relay has restated whatever is live, so what still refers to an earlier record is what it had evicted.
// A replay begins with this call, so that Apply ignores references to records that the log no longer has.
func (s *State) DropBefore(start store.Position) {
	for oldest := s.byPosition.oldest; oldest != nil && oldest.position < start; oldest = s.byPosition.oldest {
		s.removeMessage(oldest)
	}
	for table := range s.archive.tables {
		s.archive.tables[table].DropBefore(start)
	}
	s.Contents.DropBefore(start)
	s.logStart = start
}

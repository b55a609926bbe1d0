package accounts

import (
	"fmt"
	"io"
	"log/slog"

	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// Config is everything that a Coordinator's driver provides.
type Config struct {
	Network graph.Hash
	// RelayIDs has the ID of every shard that the relay can have, by index. The first is the relay's own.
	RelayIDs   []identity.RelayID
	Limits     Limits
	PushSigner [32]byte // see message.Move
	PoolSecret []byte   // the same in every run, and at every machine of a group
	// Store is nil in a group. Each of its shards has a Coordinator, for which it is the only one, and IsOwnAccount.
	Store        Store
	IsOwnAccount func(identity.AccountID) bool
	// QueryOtherPools, in a group, returns the highest Pool.FindHandleUse of the other shards. It may block.
	QueryOtherPools func(handle string) HandleUse
	Process         Process
	Destinations    Destinations // only a redirect and CheckNotImported use it

	// Post queues an input, after which the driver calls Advance. It never blocks, and may be called on any goroutine.
	Post func(input func())
	// Offload calls work on any goroutine, and then done as an input.
	Offload func(work func(), done func())
	Random  io.Reader // of keys and invitations; it must not fail
	Wall    clock.Wall
	Logger  *slog.Logger
}

// Limits tune the number of shards and the moves between them.
type Limits struct {
	// AccountsPerShard is the number of accounts for which the relay adds a shard, even if its load needs none yet.
	AccountsPerShard int `json:"accounts_per_shard"`
	// MaxShards is the number of shards beyond which none is added. Lowering it removes no shard.
	MaxShards int `json:"max_shards"`
	// MaxRebalancedAccountBytes is the size above which a rebalance leaves an account on its shard, because it
	// would be unavailable for one commit for each 256 KiB.
	MaxRebalancedAccountBytes int64 `json:"max_rebalanced_account_bytes"`
	// SignUpPool is the number of free accounts that each invitation leaves in the Pool.
	SignUpPool int `json:"signup_pool"`
}

// ChooseShardCount returns the number of shards that accountCount accounts need.
func (l Limits) ChooseShardCount(accountCount int) int {
	return min(1+max(accountCount-1, 0)/l.AccountsPerShard, l.MaxShards)
}

// Process creates and starts shards. Each done may be called on any goroutine.
type Process interface {
	// CountStoredShards returns one more than the highest index of a shard in the keys directory. It may block.
	CountStoredShards() (int, error)
	// InitializeShard records in the keys directory that the shard at index has never run.
	InitializeShard(index int, done func(error))
	// StartShards starts shards without accounts until shardCount run, and passes them to Coordinator.AddShards.
	StartShards(shardCount int, done func(error))
	// CompleteRegistry finds the shards that a log from before the shard registry does not name. An error means that the relay stops.
	CompleteRegistry(done func(error))
	// MeasureUsage returns the time used so far.
	MeasureUsage() Usage
	// Fail stops the relay.
	Fail(cause error)
}

// Coordinator is the account state machine of one relay. Its driver serialises all calls that do not say otherwise.
type Coordinator struct {
	*scheduler
	Pool *Pool

	config     Config
	placement  *Placement
	shards     *shardSet
	index      *accountIndex
	operations operationTable
	load       loadMonitor

	reconciler *reconciler
	registry   *registry
	rebalancer *rebalancer

	// pendingTokens has the initial tokens of the creations that have not reached a shard yet.
	pendingTokens map[message.TokenHash]bool
	// writingExports has the accounts whose export is being written.
	writingExports map[identity.AccountID]bool
	// unfinishedExports has the exports that this process has begun, and of which it has written no whole file.
	unfinishedExports map[identity.AccountID]importcancel.Subject
	isMaintenanceDue  bool
}

// New returns a Coordinator without shards. The driver calls PlaceRecords and AddShards before the first Advance.
func New(config Config) *Coordinator {
	c := &Coordinator{
		scheduler: &scheduler{post: config.Post, offload: config.Offload}, config: config, placement: &Placement{}, operations: operationTable{},
		pendingTokens: map[message.TokenHash]bool{}, writingExports: map[identity.AccountID]bool{}, unfinishedExports: map[identity.AccountID]importcancel.Subject{},
	}
	c.shards = &shardSet{relayIDs: config.RelayIDs, placement: c.placement, isHashed: config.Store == nil}
	if config.Store == nil {
		c.config.Store = logStore{c.shards}
	}
	c.index = &accountIndex{store: c.config.Store, shards: c.shards, placement: c.placement}
	c.reconciler = &reconciler{
		shards: c.shards, placement: c.placement, index: c.index, operations: c.operations, logger: config.Logger,
		requestMaintenance: c.requestMaintenance, conflicts: map[identity.AccountID]string{},
	}
	c.registry = &registry{
		shards: c.shards, placement: c.placement, process: config.Process, load: &c.load, limits: config.Limits, logger: config.Logger, requestMaintenance: c.requestMaintenance,
	}
	c.rebalancer = &rebalancer{shards: c.shards, placement: c.placement, index: c.index, operations: c.operations, load: &c.load, limits: config.Limits, logger: config.Logger}
	c.Pool = &Pool{coordinator: c, provisional: map[identity.AccountID]bool{}, markedHandles: map[string]bool{}}
	c.StartTask(c.runMaintenance)
	return c
}

// GetPlacement returns the relay's one Placement.
func (c *Coordinator) GetPlacement() *Placement { return c.placement }

// PlaceRecords takes the content of the Store at a start. It returns node.Config.Accounts for each shard that must be
// started: at least storedShardCount, and every one that a record names.
func (c *Coordinator) PlaceRecords(records []accountstore.Record, storedShardCount int) ([][]node.Account, error) {
	shardCount, keyCounts := storedShardCount, make([]int, len(c.config.RelayIDs))
	for _, record := range records {
		if int(record.Shard) >= len(keyCounts) {
			return nil, fmt.Errorf("account %q is on shard %d, and this program supports %d shards", record.Handle, record.Shard, len(keyCounts))
		}
		shardCount = max(shardCount, int(record.Shard)+1)
		keyCounts[record.Shard] += len(record.Keys)
	}
	accounts := make([][]node.Account, shardCount)
	for index := range accounts {
		accounts[index] = make([]node.Account, 0, keyCounts[index])
	}
	for _, record := range records {
		accounts[record.Shard] = appendAccountKeys(accounts[record.Shard], record)
		c.placement.setShard(record.ID, record.Shard)
	}
	return accounts, nil
}

// ConnectNode sets the fields of config through which the shard at index uses the Coordinator. It may be called on any goroutine.
func (c *Coordinator) ConnectNode(index int, config *node.Config) {
	config.EpochObserver = c.placement
	config.IsOnOtherShard = func(id identity.AccountID) bool { return c.placement.mayBeElsewhere(id, uint8(index)) }
	config.HandleOutdatedAccounts = func(ids []identity.AccountID) {
		c.post(func() { c.handleOutdatedAccounts(c.shards.running[index], ids) })
	}
}

// AddShards takes the shards from firstIndex on, before any of them runs a step. It may be called on any goroutine.
func (c *Coordinator) AddShards(firstIndex int, added ...Shard) {
	c.placement.addKnownShard(firstIndex + len(added) - 1)
	c.post(func() {
		for offset, driver := range added {
			index := firstIndex + offset
			c.shards.running = append(c.shards.running, &shard{driver: driver, scheduler: c.scheduler, index: index, tag: c.config.RelayIDs[index].Tag()})
		}
	})
}

// ReportUsedShard takes evidence that the shard at index has run, although it may have no directory. It may be called on any goroutine.
func (c *Coordinator) ReportUsedShard(index int) {
	c.placement.addKnownShard(index)
	c.post(c.requestMaintenance)
}

// RegisterShard commits an entry of the shard registry. The first shard must have recovered.
func (c *Coordinator) RegisterShard(t *Task, index int, membership []byte) error {
	return c.registry.registerShard(t, index, membership)
}

// ListProblems returns what the operator should know about the accounts' copies and their balance.
func (c *Coordinator) ListProblems() []problem.Problem {
	return append(c.reconciler.listConflicts(), c.rebalancer.describeBalance()...)
}

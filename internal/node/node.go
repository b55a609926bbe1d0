// Package node composes the protocol state machines into one relay. Like them it does no I/O and
// reads no clock: package relay drives it with sockets and disks, and package sim with virtual ones.
//
// A driver serialises all calls. It feeds a batch of inputs, those of Config.Links included, calls Advance,
// has the channel.Switch send the resulting frames, and arranges to call Advance again at Deadline.
package node

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/peerclock"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/shortcut"
)

// Account is one key of a hosted account. An account with several keys is listed once for each.
type Account struct {
	identity.Account
	Tokens []message.TokenHash
}

// Config holds a relay's identity and everything that its driver provides.
type Config struct {
	Key            *identity.PrivateKey
	Network        epoch.Network
	Accounts       []Account
	Advertise      netip.AddrPort
	Bootstrap      []netip.AddrPort
	Remembered     []netip.AddrPort       // see overlay.Config
	RememberedIPv6 []netip.AddrPort       // likewise
	FormerPeers    overlay.PeerList       // likewise
	FormerRoutes   *overlay.RouteSnapshot // likewise
	Limits         Limits
	Machine        replica.Machine

	MayHaveRunElsewhere bool         // see replica.Config
	SaveNewKey          func() error // likewise

	// These fields connect the shards of one relay. A node alone needs none.
	ShardIndex     int
	ShardIDs       []identity.RelayID // of all shards that the relay can have, by index
	Hosting        *HostingIndex
	EpochObserver  epoch.Observer
	IsOnOtherShard func(identity.AccountID) bool // see delivery.Dependencies

	// IsOwnMachine, if set, reports whether a peer is a machine of this node's group. Those do not show that it reaches the mesh.
	IsOwnMachine func(identity.RelayID) bool
	// GetRecordVersion is that of delivery.Dependencies.
	GetRecordVersion func() record.Version

	Links          *channel.Port // of Key; the driver passes its input to the node
	Keys, Data     disk.Directory
	Loader         epoch.Loader
	ListRenamed    epoch.ListRenamedFunc
	EpochState     []byte // see epoch.Config
	SaveEpochState func(state []byte)
	// WakeDevice is that of delivery.Dependencies.
	WakeDevice func(message.WakeUp)
	// HandleOutdatedAccounts, if set, is called once the log is replayed, with the accounts for which it has a later state than Accounts.
	// It is called again with those whose keys a late tail restores.
	HandleOutdatedAccounts func([]identity.AccountID)
	Offload                func(work func(), done func(now clock.Instant))
	Wall                   clock.Wall
	Random                 *rand.ChaCha8
	Counters               *counter.Set
	Logger                 *slog.Logger
}

func (c *Config) derivePhase() clock.Phase { return clock.DerivePhase(c.Key.Public()) }

// Node is the protocol state of one relay.
type Node struct {
	Links       *channel.Port
	Forwarder   *forward.Forwarder
	Tracer      *forward.Tracer
	Shortcuts   *shortcut.Table
	Overlay     *overlay.Overlay
	WarmLinks   *overlay.WarmLinks // of a group's machine
	Delivery    *delivery.Engine
	Log         Log
	Replication Replication
	Replicator  *replica.Replicator // the same as Replication, or nil in a group
	Epochs      *epoch.Manager
	Clock       *peerclock.Clock

	handleOutdatedAccounts func([]identity.AccountID)
	isOwnMachine           func(identity.RelayID) bool
	siblings               siblings
	recoveryQueue          recoveryQueue
	linkLimits             linkLimits
	initialAccounts        []identity.AccountID // until recovery
	laterHomes             []hosting.LaterHome  // see handleLaterHomes
	laterHomesDueAt        clock.Instant
	pendingClaims          []pendingClaim // in log order; see AnnounceAccount
	progress               logProgress
	refusal                *message.Refusal // why sends are refused, as of the last Advance
	isolatedAt             clock.Instant    // from then on it counts as cut off
	secondRelayDeadline    clock.Instant    // zero until all else is ready
	advancedAt             clock.Instant    // the time for calls that carry none
	recovered              bool
	draining               bool
	err                    error
}

// New returns a node that starts to join the mesh and recover its log at its first Advance.
func New(now clock.Instant, config Config) (*Node, error) {
	if err := config.Limits.Validate(); err != nil {
		return nil, err
	}
	n := newNode(config)
	n.buildMesh(config, len(config.Accounts))
	if err := n.buildReplicator(config); err != nil {
		return nil, err
	}
	n.buildDelivery(now, config, n.Forwarder, n.Shortcuts)
	return n, n.connectProtocols(now, config)
}

func newNode(config Config) *Node {
	return &Node{refusal: refusalRecovering, handleOutdatedAccounts: config.HandleOutdatedAccounts, isOwnMachine: config.IsOwnMachine}
}

// connectProtocols builds the epoch manager, which needs the other parts, and registers all of them.
func (n *Node) connectProtocols(now clock.Instant, config Config) error {
	n.recoveryQueue.Handler = n.Delivery
	observers := []epoch.Observer{&n.siblings, &n.recoveryQueue, n.Forwarder, n.Overlay, n.Delivery}
	if config.EpochObserver != nil {
		observers = append(observers, config.EpochObserver)
	}
	var err error
	n.Epochs, err = epoch.NewManager(now, epoch.Config{
		Network: config.Network, Links: n.ExternalLinks(), Loader: config.Loader, ListRenamed: config.ListRenamed,
		Observers: observers, ExpectsPeers: len(config.Bootstrap)+len(config.Remembered) > 0,
		State: config.EpochState, SaveState: config.SaveEpochState, Limits: config.Limits.Epoch,
		Phase: config.derivePhase(), Random: config.Random, Counters: config.Counters, Wall: config.Wall, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	n.Links.Register(link.ProtocolForward, n.Forwarder)
	n.Links.Register(link.ProtocolOverlay, n.Overlay)
	n.Links.Register(link.ProtocolEpoch, externalHandler{n.Epochs, externalLinks{n.Links, 0}})
	n.Links.Register(link.ProtocolShortcut, n.Shortcuts)
	n.Links.Register(link.ProtocolClock, n.Clock)
	n.Links.Register(link.ProtocolChannel, n.WarmLinks)
	n.Forwarder.Register(forward.ServiceLookup, n.Overlay)
	n.Forwarder.Register(forward.ServiceDelivery, &n.recoveryQueue)
	return nil
}

func (n *Node) buildMesh(config Config, accountCount int) {
	self := identity.RelayID(config.Key.Public())
	n.linkLimits = linkLimits{config.Limits.Transport, accountCount}
	n.Links = config.Links
	n.Links.RaiseLimits(n.linkLimits.scale())
	n.Forwarder = forward.New(forward.Config{
		Self: self, Links: n.Links, Limits: config.Limits.Forward, Phase: config.derivePhase(), Random: config.Random, Counters: config.Counters,
		GetCongestion:    n.Links.GetCongestion,
		ParseSender:      delivery.ParseSender,
		GetDeferralReply: delivery.GetDeferralReply,
		HandleRouteChange: func(now clock.Instant, held *epoch.Epoch, target graph.Index) {
			n.Delivery.HandleRouteChange(now, held, target)
		},
		Shards: &n.siblings,
		ReportEpochMismatch: func(now clock.Instant, peer link.Peer) {
			n.Overlay.ReportEpochMismatch(now, peer)
			if !n.Links.Info(peer).Sibling {
				n.Epochs.ReportMismatch(now, peer)
			}
		},
	})
	n.Clock = peerclock.New(n.Links, config.Wall)
	n.WarmLinks = overlay.NewWarmLinks(n.Links, n.allowWarmLinks)
	n.WarmLinks.Phase = config.derivePhase()
	n.Tracer = forward.NewTracer(n.Forwarder)
	n.Shortcuts = shortcut.New(shortcut.Config{
		Self: self, Links: n.Links, Limits: scaleShortcutLimits(config.Limits.Shortcut, accountCount), Counters: config.Counters,
		HandleReturn: func(now clock.Instant, tag identity.RelayTag, isNew bool) {
			n.Delivery.HandleHomeReturn(now, tag, isNew)
		},
	})
	logger := config.Logger // a closure over config would keep its accounts in memory
	accounts := make([]identity.Account, len(config.Accounts))
	for index, account := range config.Accounts {
		accounts[index] = account.Account
	}
	var relayID identity.RelayID
	var statement *overlay.ShardStatement
	if len(config.ShardIDs) > 0 {
		relayID = config.ShardIDs[0]
	}
	if config.ShardIndex > 0 {
		statement = overlay.SignShardStatement(config.Key, relayID)
	}
	n.Overlay = overlay.New(overlay.Config{
		Relay: relayID, ShardStatement: statement,
		Self: self, Accounts: accounts, Advertise: config.Advertise, Bootstrap: config.Bootstrap, Remembered: config.Remembered, RememberedIPv6: config.RememberedIPv6,
		FormerPeers: config.FormerPeers, FormerRoutes: config.FormerRoutes, Links: n.Links, Sender: n.Forwarder, Limits: config.Limits.Overlay,
		Phase: config.derivePhase(), Random: config.Random, Counters: config.Counters, Logger: config.Logger,
		Offload: config.Offload, ReportHosting: n.siblings.reportHosting,
		GetQueueDelay:     n.Links.GetQueueDelay,
		AllowDormancy:     n.Links.AllowDormancy,
		IsConnectAnswered: n.Links.IsConnectAnswered,
		GetActivationTime: func(now clock.Instant, held *epoch.Epoch) clock.Instant { return n.Epochs.GetActivationTime(now, held) },
		HandleAccountMoved: func(_ clock.Instant, account identity.AccountID, key identity.PublicKey, home identity.RelayID, moveCounter uint32) {
			n.laterHomes = append(n.laterHomes, hosting.LaterHome{Account: account, Key: key, Relay: home.Tag(), MoveCounter: moveCounter})
			logger.Warn("another relay proved that it hosts an account", "account", account, "move_counter", moveCounter)
		},
	})
	n.Forwarder.SetTopology(n.Overlay)
	n.siblings = siblings{
		links: n.Links, topology: n.Overlay, hosting: config.Hosting,
		self: config.ShardIndex, relayIDs: config.ShardIDs[:0],
	}
}

func (n *Node) buildReplicator(config Config) (err error) {
	links := externalLinks{n.Links, link.FeatureReplication}
	n.Replicator, err = replica.New(replica.Config{
		Key: config.Key, Links: links, Keys: config.Keys, Data: config.Data, Limits: config.Limits.Replica, Offload: config.Offload,
		Phase: config.derivePhase(), Random: config.Random, Counters: config.Counters, Wall: config.Wall, Logger: config.Logger,
		Machine: config.Machine, MayHaveRunElsewhere: config.MayHaveRunElsewhere, SaveNewKey: config.SaveNewKey,
		GetReservedBytes: n.estimateSnapshotSpace, GetOwnStallTime: n.getStallTime, GetQueueDelay: n.Links.GetQueueDelay,
		IsBootstrap: n.Overlay.IsBootstrap, IsEndpointAllowed: n.Overlay.IsEndpointAllowed, FindProcess: n.Links.FindProcess,
		MeasureClockOffset: func(now clock.Instant) time.Duration { return n.Clock.MeasureOffset(now) },
		LateTails:          deliveryHost{n},
	})
	if err != nil {
		return err
	}
	n.Replication, n.Log = n.Replicator, n.Replicator.Log()
	n.Links.Register(link.ProtocolReplica, externalHandler{n.Replicator, links})
	return nil
}

func (n *Node) buildDelivery(now clock.Instant, config Config, sender forward.Sender, shortcuts core.Shortcuts) {
	var getRestoreGeneration func() uint64
	awaitReadBarrier := n.Replication.AwaitReadBarrier
	if n.Replicator != nil { // a single relay gives its notices without a replica
		getRestoreGeneration, awaitReadBarrier = n.Replicator.Log().RestoreGeneration, nil
	}
	n.Delivery = delivery.New(delivery.Dependencies{
		Sender: sender, Shortcuts: shortcuts, Log: n.Log, Offload: config.Offload, Limits: config.Limits.Delivery,
		Phase: config.derivePhase(), Random: config.Random, Counters: config.Counters, Wall: config.Wall, Logger: config.Logger,
		Epochs: deliveryHost{n}, Admission: deliveryHost{n},
		GetDateRange:     func(now clock.Instant) (time.Time, time.Time) { return n.Clock.GetRange(now) }, // a Standby has no Clock yet
		IsOnOtherShard:   config.IsOnOtherShard,
		HasCopiedBlocks:  config.ShardIndex > 0,
		WakeDevice:       config.WakeDevice,
		GetRecordVersion: config.GetRecordVersion,
		AwaitReadBarrier: awaitReadBarrier, GetRestoreGeneration: getRestoreGeneration,
	})
	n.initialAccounts = make([]identity.AccountID, 0, len(config.Accounts))
	for _, account := range config.Accounts {
		n.Delivery.Accounts.AddAccount(now, account.Account, account.Tokens)
		n.initialAccounts = append(n.initialAccounts, account.ID)
	}
}

// SetBoot describes the machine's monotonic clock. It must precede the first call of Advance.
func (n *Node) SetBoot(boot clock.Boot) {
	n.Delivery.SetBoot(boot)
}

// Err returns the reason why the relay must stop, or nil.
func (n *Node) Err() error {
	if err := n.Replication.Err(); err != nil {
		return err
	}
	if n.Delivery != nil && n.Delivery.Err() != nil {
		return n.Delivery.Err()
	}
	return n.err
}

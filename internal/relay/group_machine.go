package relay

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// groupMachine is a relay's part in a group. docs/design/groups.md has the whole design.
//
// The relay itself, the host, has no accounts. It runs all the time under its own key, so every machine has the
// current epochs. Beside it run a member of the roster, and for each shard that it stores a member and one term after another.
type groupMachine struct {
	host      *Relay
	settings  config.Group
	shardKeys []*identity.PrivateKey // the first is the group's
	shardIDs  []identity.RelayID
	links     *grouplink.Network
	bootID    uint64 // set with the host's node, before the links start
	// roster is the log whose voters are the group's machines. It has no records.
	roster *groupMember
	shards []*groupShard
	// initialAccounts are those of a TestGroup. A log adds them as it adds those of a keys directory.
	initialAccounts []accountstore.Record

	// The terms share these, as the shards of a single relay do.
	hosting    node.HostingIndex
	sharedKeys *sealing.SharedKeys

	reports           reportExchange
	view              atomic.Pointer[groupView]
	isDraining        atomic.Bool
	isHostCurrent     atomic.Bool  // see node.Node.IsCurrent
	stolenPercent     atomic.Int32 // see watchStolenShare
	balanceRequestEnd atomic.Int64 // a clock.Instant
	changes           broadcast    // of what view is computed from
	viewChanges       broadcast

	pauses         pauseDetector // see watchHost
	admissionMutex commitMutex   // held while a machine is added
	formerCounters counterTotals
}

// counterTotals has the counts of the terms that have ceased to serve, so that a machine's counters never fall.
type counterTotals struct {
	mutex  sync.Mutex // precedes those of the shards, and is held while a term starts or ceases to serve
	values map[string]uint64
}

// broadcast wakes any number of goroutines. The zero value is valid.
type broadcast struct {
	mutex   sync.Mutex
	waiters chan struct{}
}

// watch returns a channel that the next notify closes.
func (b *broadcast) watch() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters == nil {
		b.waiters = make(chan struct{})
	}
	return b.waiters
}

func (b *broadcast) notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters != nil {
		close(b.waiters)
		b.waiters = nil
	}
}

func newGroupMachine(host *Relay, settings config.Group) *groupMachine {
	m := &groupMachine{
		host: host, settings: settings, shardKeys: deriveShardKeys(identity.NewPrivateKey(identity.Seed(settings.Seed)))[:settings.ShardCount],
		sharedKeys: sealing.NewSharedKeys(), reports: reportExchange{received: map[layout.MachineID]machineReport{}},
		formerCounters: counterTotals{values: map[string]uint64{}},
	}
	now := host.systemClock.readClock()
	initial := &groupView{rosterLedAt: now}
	for index, key := range m.shardKeys {
		m.shardIDs, initial.shards = append(m.shardIDs, identity.RelayID(key.Public())), append(initial.shards, shardView{routedAt: now})
		m.shards = append(m.shards, &groupShard{machine: m, index: index, hasNewID: make(chan struct{}, 1)})
	}
	m.view.Store(initial)
	return m
}

func (m *groupMachine) getRelayID() identity.RelayID { return m.shardIDs[0] }

// isOwnMachine is node.Config.IsOwnMachine.
func (m *groupMachine) isOwnMachine(id identity.RelayID) bool {
	return slices.Contains(m.shardIDs, id) || m.links.HasRelayID(id)
}

// openLinks precedes the host's node, which asks them for the other machines.
func (m *groupMachine) openLinks() error {
	host := m.host
	listener, err := host.platform.Network.ListenTCP(m.settings.Listen)
	if err != nil {
		return fmt.Errorf("%s: %w", config.GroupFile, err)
	}
	host.closeLater(listener)
	m.settings.Self.RelayID, m.settings.Self.RecordVersion = host.key.Public().String(), uint8(record.LatestVersion)
	m.links, err = grouplink.New(host.running, grouplink.Config{
		Seed: m.shardKeys[0].Seed(), Self: m.settings.Self, Others: m.settings.Others, Listener: listener, Logger: host.logger,
		HandleFrame: m.handleFrame, HandleDocument: m.handleDocument, HandleJoin: m.admitMachine, HandleLinkChange: m.changes.notify, SaveMachines: m.saveMachines,
		IsRemoved: m.isRemoved, HasLeft: func(id layout.MachineID) bool { return m.view.Load().hasLeft(id) },
		ListRecoveryTerms: func() []uint64 { return m.roster.GetStatus().Configuration.RecoveryTerms },
		NeedsRemoved:      m.needsRemovedMachines, GetConditions: m.getLinkConditions, ReadCalendar: host.systemClock.readCalendar,
		ReadUptime: m.readUptime, HandleLostTime: m.handleLostTime, SaveUptimes: m.saveUptimes, Uptimes: m.loadUptimes(),
	})
	return err
}

// open starts the members and their links. createsGroup follows from an operator's command to this process.
func (m *groupMachine) open(front *api.Handler, createsGroup bool) (err error) {
	host := m.host
	if m.roster, err = m.openRoster(); err != nil {
		return err
	}
	host.cleanups = append(host.cleanups, m.roster.close)
	var openers errgroup.Group // each waits for the disk
	for _, shard := range m.shards {
		host.cleanups = append(host.cleanups, shard.closeMember)
		shard.peers.Store(new(readPeerList(shard.getPeerListPath())))
		openers.Go(shard.openStoredMember)
	}
	if err := openers.Wait(); err != nil {
		return err
	}
	host.cleanups = append(host.cleanups, m.links.Close)
	if err := m.createGroupIfRequested(createsGroup); err != nil {
		return err
	}
	supervising := &supervisor{groupMachine: m, heardAt: map[layout.MachineID]clock.Instant{}, healthyAt: map[layout.MachineID]clock.Instant{}}
	supervising.updateView()
	host.maintenance.Go(supervising.superviseUntilStopped)
	host.maintenance.Go(m.maintainPeerLists)
	host.maintenance.Go(m.adoptReportedAddresses)
	host.maintenance.Go(m.watchHost)
	if host.platform.OwnsProcess {
		host.maintenance.Go(m.watchStolenShare)
	}
	for _, shard := range m.shards {
		host.maintenance.Go(func() { shard.runMembers(front) })
	}
	m.links.Start()
	return nil
}

// watchHost updates isHostCurrent and pauses. It also spares the operator the confirmation of a first start: the host's log has no account, so nothing can be lost.
func (m *groupMachine) watchHost() {
	for isRecovered := false; clock.SleepUntilTick(m.host.running, termCheckInterval); {
		m.pauses.recordTick(m.host.systemClock.readClock())
		if m.isHostCurrent.Store(m.host.primary.isCurrent()); isRecovered {
			continue
		}
		m.host.postToAll(func(now clock.Instant, n *node.Node) {
			if isRecovered = n.IsRecovered(); !isRecovered {
				_ = n.Replicator.ConfirmFirstStart(now) // it fails unless the log waits for that
			}
		})
	}
}

// handleFrame drops a frame for a member that the machine does not run, or not yet.
func (m *groupMachine) handleFrame(from, to group.MemberID, shardIndex int, frame []byte) {
	var receiver *groupMember
	switch {
	case layout.GetMachine(to) != m.settings.Self.ID:
	case shardIndex == api.RosterIndex:
		receiver = m.roster
	case shardIndex < len(m.shards):
		receiver = m.shards[shardIndex].findMember(to)
	}
	if receiver == nil {
		return
	}
	var err error
	receiver.RunStep(func(now clock.Instant, member *group.Member) { err = member.Receive(now, from, frame) })
	if err != nil {
		m.host.logger.Warn("a machine of the group has sent a frame that this release cannot read", "machine", layout.GetMachine(from), "error", err)
	}
}

func (m *groupMachine) handleDocument(from layout.MachineID, shardIndex int, document []byte) {
	if shardIndex == api.RosterIndex {
		m.handleReport(from, document)
	} else if shardIndex < len(m.shards) {
		m.shards[shardIndex].handleDocument(document)
	}
}

func (m *groupMachine) saveMachines(others []grouplink.Machine) error {
	m.host.groupFileMutex.Lock()
	defer m.host.groupFileMutex.Unlock()
	if m.host.isRestarting { // the file is the next run's
		return nil
	}
	saved := m.settings
	saved.Others = others
	return m.host.directory.WriteGroup(saved)
}

func (m *groupMachine) isRemoved(id layout.MachineID) bool {
	configuration := m.roster.GetStatus().Configuration
	return configuration.IsRemoved(id)
}

// needsRemovedMachines reports whether a shard without a leader may have its best copy at one.
func (m *groupMachine) needsRemovedMachines() bool {
	view, now := m.view.Load(), m.host.systemClock.readClock()
	return slices.ContainsFunc(view.shards, func(viewed shardView) bool {
		return viewed.leader == 0 && (view.roster.State == group.StateRemoved || viewed.ID == 0 && now.Sub(viewed.routedAt) > group.RecoveryDelay)
	})
}

func (m *groupMachine) getLinkConditions(address string) (delay time.Duration, isBlocked bool) {
	current := m.host.conditions.Load()
	if len(current.blocked) > 0 {
		endpoint, _ := netip.ParseAddrPort(address) // a name is never blocked
		isBlocked = current.blocked[endpoint]
	}
	return current.GroupRoundTrip.Duration / 2, isBlocked
}

// listMachines returns as much of the machines' descriptions as is known.
func (m *groupMachine) listMachines(ids []layout.MachineID) (machines []grouplink.Machine) {
	known := m.links.ListMachines()
	for _, id := range ids {
		machine := grouplink.Machine{ID: id, Name: formatDefaultName(id)}
		if index := slices.IndexFunc(known, func(candidate grouplink.Machine) bool { return candidate.ID == id }); index >= 0 {
			machine = known[index]
		}
		machines = append(machines, machine)
	}
	return machines
}

func formatDefaultName(id layout.MachineID) string { return fmt.Sprint("machine-", id) }

func (m *groupMachine) findMachine(name string) (grouplink.Machine, error) {
	var names []string
	roster := m.roster.GetStatus().Configuration
	if roster.Index == 0 {
		return grouplink.Machine{}, message.RefuseTemporarily(message.CodeNotReady, "this machine has an empty log, and has not copied the list of machines yet")
	}
	for _, machine := range m.listMachines(roster.ListMembers()) {
		if names = append(names, machine.Name); machine.Name == name {
			return machine, nil
		}
	}
	return grouplink.Machine{}, message.Refuse(message.CodeNotFound, "the group has no machine %.80q, expected one of %q", name, names)
}

func (m *groupMachine) listServingTerms() (terms []*term) {
	for _, shard := range m.shards {
		if current := shard.serving.Load(); current != nil {
			terms = append(terms, current)
		}
	}
	return terms
}

// waitUntil polls the member until condition holds or ctx ends.
func (g *groupMember) waitUntil(ctx context.Context, condition func(group.Status) bool) {
	for isWaiting := true; isWaiting; {
		isWaiting = !condition(g.GetStatus()) && clock.Sleep(ctx, termPollInterval)
	}
}

func (m *groupMachine) setDraining(isDraining bool) {
	m.isDraining.Store(isDraining)
	m.changes.notify()
}

// awaitSuccessors reports whether a draining machine has ceased to lead within drainTimeout. It does not wait for a shard of which no other voter runs.
func (m *groupMachine) awaitSuccessors(ctx context.Context) (areReplaced bool) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	areReplaced = true
	for _, shard := range m.shards {
		member, wasLeader, isReplaced := shard.member.Load(), false, false
		if member == nil {
			continue
		}
		member.waitUntil(ctx, func(status group.Status) bool {
			isLeader := status.Leader == member.id
			wasLeader = wasLeader || isLeader
			isReplaced = !isLeader && (status.Leader != 0 || !wasLeader || status.State == group.StateRemoved)
			return isReplaced || status.Outage != nil && status.Outage.Cause != group.CauseElection || isLeader && countVoters(status) < minServingVoters
		})
		areReplaced = areReplaced && isReplaced
	}
	return areReplaced
}

// awaitService lets the successors take the requests that wait here for them. It waits for no shard that has an outage.
func (m *groupMachine) awaitService(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	isStarting := func(viewed shardView) bool {
		return !viewed.IsServing && viewed.ID != 0 && (viewed.Outage == nil || viewed.Outage.Cause == group.CauseElection)
	}
	for ctx.Err() == nil {
		changed := m.viewChanges.watch()
		if !slices.ContainsFunc(m.view.Load().shards, isStarting) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// drain precedes the end of the process.
func (m *groupMachine) drain(ctx context.Context) {
	m.setDraining(true)
	if m.awaitSuccessors(ctx) {
		m.awaitService(ctx)
	}
	var drains sync.WaitGroup
	for _, current := range m.listServingTerms() {
		drains.Go(func() {
			current.drainShards(ctx)
			current.finishRequests()
		})
	}
	drains.Wait()
	m.awaitDeparture(ctx)
}

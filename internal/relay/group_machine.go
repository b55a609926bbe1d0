package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// groupDirectory, in the data directory, has a subdirectory for the machine's ID, and that one for each shard.
const groupDirectory = "group"

var errUnknownShard = errors.New("the frame is for a shard beyond shard_count")

// groupMachine is a relay's part in a group. docs/design/groups.md has the whole design.
//
// The relay itself, the host, has no accounts. It runs all the time under its own key, so every machine has the
// current epochs. Beside it run a member of each shard's log, and one term after another on those logs.
type groupMachine struct {
	host      *Relay
	settings  config.Group
	shardKeys []*identity.PrivateKey // the first is the group's
	shardIDs  []identity.RelayID
	members   runner.Set
	links     *grouplink.Network
	// initialAccounts are those of a TestGroup. A log adds them as it adds those of a keys directory.
	initialAccounts []accountstore.Record
	syncs           []counter.Counter // each is guarded by the mutex of its member

	peers         []atomic.Pointer[overlay.PeerList] // of the latest leader, by shard
	serving       atomic.Pointer[term]               // which also takes requests
	isDraining    atomic.Bool
	changes       broadcast // of the route, and of isDraining
	replayChanges broadcast // of the flags of a termShard

	admissionMutex commitMutex // held while a machine is added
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
		syncs: make([]counter.Counter, settings.ShardCount), peers: make([]atomic.Pointer[overlay.PeerList], settings.ShardCount),
	}
	for _, key := range m.shardKeys {
		m.shardIDs = append(m.shardIDs, identity.RelayID(key.Public()))
	}
	return m
}

func (m *groupMachine) getRelayID() identity.RelayID { return m.shardIDs[0] }

// isOwnMachine is node.Config.IsOwnMachine.
func (m *groupMachine) isOwnMachine(id identity.RelayID) bool {
	text := id.String()
	return slices.Contains(m.shardIDs, id) || slices.ContainsFunc(m.links.ListMachines(), func(machine grouplink.Machine) bool { return machine.RelayID == text })
}

// openLinks precedes the host's node, which asks them for the other machines.
func (m *groupMachine) openLinks() error {
	host := m.host
	listener, err := host.platform.Network.ListenTCP(m.settings.Listen)
	if err != nil {
		return fmt.Errorf("%s: %w", config.GroupFile, err)
	}
	host.closeLater(listener)
	m.settings.Self.RelayID = host.key.Public().String()
	m.links, err = grouplink.New(host.running, grouplink.Config{
		Seed: m.shardKeys[0].Seed(), Self: m.settings.Self, Others: m.settings.Others, Listener: listener, Logger: host.logger,
		HandleFrame: m.handleFrame, HandleDocument: m.handlePeerList, HandleJoin: m.admitMachine, HandleLinkChange: m.changes.notify, SaveMachines: m.saveMachines,
		IsRemoved: m.isRemoved, GetConditions: m.getLinkConditions, ReadCalendar: host.systemClock.readCalendar,
	})
	return err
}

// open starts the member and its links. createsGroup follows from an operator's command to this process.
func (m *groupMachine) open(createsGroup bool) (err error) {
	host := m.host
	for index := range m.shardKeys {
		opened, err := runner.Open(runner.Config{
			Member: m.configureMember(index), Path: m.getDataPath(index), OpenDirectory: host.platform.OpenDirectory,
			ReadClock: host.systemClock.readClock, NewTimer: func(expire func() bool) (runner.Timer, error) { return host.platform.Clock.NewTimer(expire) },
			HandleLeaderChange: m.changes.notify, HandleFailure: host.fail,
		})
		if err != nil {
			return err
		}
		m.members, host.cleanups = append(m.members, opened), append(host.cleanups, opened.Close)
		m.peers[index].Store(new(readPeerList(m.getPeerListPath(index))))
	}
	host.cleanups = append(host.cleanups, m.links.Close)
	if err := m.createGroupIfRequested(createsGroup); err != nil {
		return err
	}
	host.maintenance.Go(m.alignMembers)
	host.maintenance.Go(m.maintainPeerLists)
	host.maintenance.Go(m.startHostLog)
	m.links.Start()
	return nil
}

func (m *groupMachine) alignMembers() {
	for len(m.members) > 1 && m.host.running.Err() == nil {
		changed := m.changes.watch()
		m.members.Align(m.settings.Self.ID)
		select {
		case <-changed:
		case <-time.After(termCheckInterval):
		case <-m.host.running.Done():
		}
	}
}

// startHostLog spares the operator the confirmation of a first start. The host's log has no account, so nothing can be lost.
func (m *groupMachine) startHostLog() {
	for isRecovered := false; !isRecovered && clock.Sleep(m.host.running, termCheckInterval); {
		m.host.postToAll(func(now clock.Instant, n *node.Node) {
			if isRecovered = n.IsRecovered(); !isRecovered {
				_ = n.Replicator.ConfirmFirstStart(now) // it fails unless the log waits for that
			}
		})
	}
}

func (m *groupMachine) getDataPath(shardIndex int) string {
	return filepath.Join(m.host.getDataDirectory(), groupDirectory, fmt.Sprint(m.settings.Self.ID), fmt.Sprint(shardIndex))
}

func (m *groupMachine) configureMember(index int) group.Config {
	host, limits := m.host, group.DefaultLimits()
	shared := host.limits.Replica
	limits.MaxLogBytes, limits.MaxUncommittedBytes, limits.MinFreeBytes = shared.MaxLogBytes, shared.MaxUncommittedBytes, shared.MinFreeBytes
	limits.MinSegmentBytes, limits.MaxSegmentBytes = shared.MinSegmentBytes, shared.MaxSegmentBytes
	configured := group.Config{
		ID: m.settings.Self.ID, Name: fmt.Sprint("shard-", index), Key: grouplink.DeriveKey(m.shardKeys[index].Seed(), "log"),
		Send:   func(to group.MemberID, frame []byte) { m.links.Send(to, index, frame) },
		Random: rand.NewChaCha8(rawio.ReadSeed()), Logger: host.logger, Syncs: &m.syncs[index], Limits: limits,
	}
	if marks, err := m.openMarks(index); err != nil {
		host.logger.Warn("cannot keep the group's mark in memory, so every restart counts as a reboot", "error", err)
	} else {
		host.closeLater(marks)
		configured.Marks = marks
	}
	return configured
}

func (m *groupMachine) openMarks(index int) (*runner.MarkFile, error) {
	marks := newVolatileMarks(m.host.platform.VolatileDirectory)
	if err := marks.ensureDirectory(); err != nil {
		return nil, err
	}
	return runner.OpenMarkFile(fmt.Sprintf("%s.%d", marks.getPath(m.shardIDs[index]), m.settings.Self.ID))
}

func (m *groupMachine) handleFrame(from group.MemberID, shardIndex int, frame []byte) {
	err := errUnknownShard
	if shardIndex < len(m.members) {
		m.members[shardIndex].RunStep(func(now clock.Instant, member *group.Member) { err = member.Receive(now, from, frame) })
	}
	if err != nil {
		m.host.logger.Warn("a machine of the group has sent a frame that this release cannot read", "machine", from, "error", err)
	}
}

func (m *groupMachine) saveMachines(others []grouplink.Machine) error {
	m.host.entryMutex.Lock()
	defer m.host.entryMutex.Unlock()
	if m.host.isRestarting { // the file is the next run's
		return nil
	}
	saved := m.settings
	saved.Others = others
	return m.host.directory.WriteGroup(saved)
}

func (m *groupMachine) isRemoved(id group.MemberID) bool {
	configuration := m.members.GetStatus().Configuration
	return configuration.IsRemoved(id)
}

func (m *groupMachine) getLinkConditions(address string) (delay time.Duration, isBlocked bool) {
	current := m.host.conditions.Load()
	if len(current.blocked) > 0 {
		endpoint, _ := netip.ParseAddrPort(address) // a name is never blocked
		isBlocked = current.blocked[endpoint]
	}
	return current.GroupRoundTrip.Duration / 2, isBlocked
}

// listMachines returns the members, with as much of their descriptions as is known.
func (m *groupMachine) listMachines(configuration group.Configuration) (members []grouplink.Machine) {
	known := m.links.ListMachines()
	for _, id := range configuration.ListMembers() {
		member := grouplink.Machine{ID: id, Name: formatDefaultName(id)}
		if index := slices.IndexFunc(known, func(machine grouplink.Machine) bool { return machine.ID == id }); index >= 0 {
			member = known[index]
		}
		members = append(members, member)
	}
	return members
}

func formatDefaultName(id group.MemberID) string { return fmt.Sprint("machine-", id) }

func (m *groupMachine) findMember(name string) (grouplink.Machine, error) {
	var names []string
	for _, member := range m.listMachines(m.members.GetStatus().Configuration) {
		if names = append(names, member.Name); member.Name == name {
			return member, nil
		}
	}
	return grouplink.Machine{}, message.Refuse(message.CodeNotFound, "the group has no machine %.80q, expected one of %q", name, names)
}

// FindRoute implements api.Group.
func (m *groupMachine) FindRoute() (route api.Route, changed <-chan struct{}) {
	changed = m.changes.watch()
	if current := m.serving.Load(); current != nil {
		route.Term = current.api
	} else if link := m.links.FindLink(m.members[0].GetLeader()); link != nil {
		route.Leader = link
	}
	return route, changed
}

// FindMachine implements api.Group.
func (m *groupMachine) FindMachine(name string) (api.MachineLink, error) {
	member, err := m.findMember(name)
	if err != nil || member.ID == m.settings.Self.ID {
		return nil, err
	}
	if link := m.links.FindLink(member.ID); link != nil {
		return link, nil
	}
	return nil, message.RefuseTemporarily(message.CodeNotReady, "machine %q is unreachable", name)
}

// ListenForMachines implements api.Group.
func (m *groupMachine) ListenForMachines() net.Listener { return m.links.NewAPIListener() }

// waitUntil polls the member until condition holds or ctx ends.
func (m *groupMachine) waitUntil(ctx context.Context, condition func(group.Status) bool) {
	for isWaiting := true; isWaiting; {
		isWaiting = !condition(m.members.GetStatus()) && clock.Sleep(ctx, termPollInterval)
	}
}

func (m *groupMachine) setDraining(isDraining bool) {
	m.isDraining.Store(isDraining)
	m.changes.notify()
}

// awaitSuccessor reports whether a draining machine has ceased to lead within drainTimeout. It gives up at once if no other voter runs.
func (m *groupMachine) awaitSuccessor(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	wasLeader, isReplaced := false, false
	m.waitUntil(ctx, func(status group.Status) bool {
		isLeader := status.Leader == m.settings.Self.ID
		wasLeader = wasLeader || isLeader
		isReplaced = !isLeader && (status.Leader != 0 || !wasLeader)
		return isReplaced && !m.members.LeadsAny(m.settings.Self.ID) || status.Outage != nil && status.Outage.Cause != group.CauseElection || isLeader && countVoters(status) < minServingVoters
	})
	return isReplaced
}

// drain precedes the end of the process.
func (m *groupMachine) drain(ctx context.Context) {
	m.setDraining(true)
	m.awaitSuccessor(ctx)
	if current := m.serving.Load(); current != nil {
		current.drainShards(ctx)
		current.finishRequests()
	}
}

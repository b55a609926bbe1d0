// Package grouplink connects the machines of a group, over TLS 1.3 on one TCP port of each. Both ends prove that they
// have the group's key, except a new machine, which presents an invitation to get it. The port carries three protocols:
//
//   - Frames. Each machine dials every other once for each Lane, names itself, and sends its frames on those connections. The
//     other end only returns keepalives and the answers to pings, so a sender knows within silenceTimeout that its link is down.
//   - The HTTP API, for the requests that a machine forwards.
//   - Joining.
package grouplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

const (
	keepaliveInterval = 200 * time.Millisecond
	silenceTimeout    = time.Second
	// maxSilenceTimeout limits the scaled one. By then the followers campaign at any factor, and forwarded requests must try the next leader.
	maxSilenceTimeout = 10 * time.Second
	handshakeTimeout  = 3 * time.Second
	redialInterval    = 100 * time.Millisecond
)

// The answers to a ping differ from a keepalive in not being empty.
var pingAnswer, departureAnswer = appendKindFrame(nil, kindPing, 0, nil, nil), appendKindFrame(nil, kindDeparture, 0, nil, nil)

// Machine is what a machine says about itself.
type Machine struct {
	ID      layout.MachineID `json:"id"`
	Name    string           `json:"name"`
	Address string           `json:"address"` // the host and port at which the others reach it
	URL     string           `json:"url"`     // of its API, for clients
	// RelayID is that of the machine's own node, in hexadecimal.
	RelayID string `json:"relay_id"`
	// RecordVersion is the latest version of the log's records that it reads, or 0 if it has not said.
	RecordVersion uint8 `json:"record_version,omitzero"`
}

// Config is what a Network needs. Its functions may be called on any goroutine.
type Config struct {
	Seed     identity.Seed // of the group's key
	Self     Machine
	Others   []Machine // as of the last run
	Listener net.Listener
	Logger   *slog.Logger

	// HandleFrame takes the arguments of another machine's Send. It must not retain frame.
	HandleFrame func(from, to group.MemberID, shardIndex int, frame []byte)
	// HandleDocument takes those of its Link.SendDocument. It must not block.
	HandleDocument func(from layout.MachineID, shardIndex int, document []byte)
	// HandleJoin decides on a machine with a valid invitation.
	HandleJoin func(ctx context.Context, joining Machine) (Admission, error)
	// HandleLinkChange is called when a result of FindLink has changed. It must not block.
	HandleLinkChange func()
	// SaveMachines is called, one call at a time, with Config.Others of the next run.
	SaveMachines func(others []Machine) error
	// IsRemoved reports whether a machine has left the group. It is then dialled only while it is connected itself, or during NeedsRemoved.
	IsRemoved func(group.MemberID) bool
	// NeedsRemoved reports whether such a machine may have a missing copy of a shard. It may lack this one's address.
	NeedsRemoved func() bool
	// ListRecoveryTerms returns the terms of the roster's forced recoveries.
	ListRecoveryTerms func() []uint64
	// HasLeft reports whether a removed machine is in none of the group's logs any more. It must not block. See Network.HasLeft.
	HasLeft func(group.MemberID) bool
	// GetConditions returns the faults of a test network for the frames to address.
	GetConditions func(address string) (delay time.Duration, isBlocked bool)
	ReadCalendar  func() time.Time

	ReadUptime func() clock.BootTime
	// HandleLostTime is called if this machine's uptime has fallen behind another's, before any frame is sent to that one.
	HandleLostTime func(lost time.Duration)
	// SaveUptimes is called, one call at a time, with Uptimes of the next run.
	SaveUptimes func(map[layout.MachineID]UptimePair)
	Uptimes     map[layout.MachineID]UptimePair
}

// Network is one machine's links. It is safe for concurrent use.
type Network struct {
	config      Config
	credentials credentials
	running     context.Context
	stop        context.CancelFunc
	goroutines  sync.WaitGroup
	forwarded   chan net.Conn
	loopback    *Link
	hasLeft     atomic.Bool
	hasMetOther atomic.Bool // another group with the same key

	uptimes      uptimePairs
	backoff      backoff
	backoffLimit atomic.Pointer[backoff] // of the second slowest pair; nil if no such pair is linked

	savingMutex sync.Mutex // precedes mutex
	mutex       sync.Mutex
	peers       map[group.MemberID]*peer
}

// New returns a Network that drops all frames until Start. Its connections use the dialler of ctx; see package dial.
func New(ctx context.Context, config Config) (*Network, error) {
	derived, err := deriveCredentials(config.Seed)
	n := &Network{config: config, credentials: derived, forwarded: make(chan net.Conn), peers: map[group.MemberID]*peer{}}
	n.running, n.stop = context.WithCancel(ctx)
	n.uptimes.pairs = map[layout.MachineID]UptimePair{}
	maps.Copy(n.uptimes.pairs, config.Uptimes)
	n.loopback = newLink(n.running, n.dialLoopback)
	for _, other := range config.Others {
		n.peers[other.ID] = newPeer(n, other)
	}
	return n, err
}

// Start dials the other machines, and accepts their connections.
func (n *Network) Start() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, other := range n.peers {
		n.goroutines.Go(other.maintainLink)
	}
	n.goroutines.Go(n.acceptConnections)
}

// Close ends all links, and closes the listener.
func (n *Network) Close() {
	n.stop()
	n.config.Listener.Close()
	n.goroutines.Wait()
	n.loopback.transport.CloseIdleConnections()
}

func (n *Network) findPeer(id group.MemberID) *peer {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.peers[id]
}

// ListMachines returns this machine and all that it has ever known, by ID.
func (n *Network) ListMachines() []Machine {
	return slices.SortedFunc(slices.Values(append(n.listOthers(), n.config.Self)), func(a, b Machine) int { return cmp.Compare(a.ID, b.ID) })
}

// hasReusedAddress reports whether a machine that has joined after former has its address.
func (n *Network) hasReusedAddress(former Machine) bool {
	return slices.ContainsFunc(n.ListMachines(), func(other Machine) bool { return other.ID > former.ID && other.Address == former.Address })
}

// HasRelayID reports whether a machine of ListMachines has that Machine.RelayID. It allocates nothing, because each step of a node asks.
func (n *Network) HasRelayID(id identity.RelayID) bool {
	var text [2 * len(id)]byte
	hex.Encode(text[:], id[:])
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, other := range n.peers {
		if other.machine.Load().RelayID == string(text[:]) {
			return true
		}
	}
	return n.config.Self.RelayID == string(text[:])
}

func (n *Network) listOthers() (others []Machine) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		others = append(others, *n.peers[id].machine.Load())
	}
	return others
}

// AddMachine durably records another machine, or its new description, and dials it.
func (n *Network) AddMachine(added Machine) error {
	n.savingMutex.Lock()
	defer n.savingMutex.Unlock()
	return n.saveMachineLocked(added)
}

// AddReportedMachine is AddMachine for a description from a third machine. It changes only the address of a known
// machine, and only while the two have no connection, because what a machine says about itself may be newer.
func (n *Network) AddReportedMachine(reported Machine) error {
	n.savingMutex.Lock()
	defer n.savingMutex.Unlock()
	switch known := n.findPeer(reported.ID); {
	case reported.ID == n.config.Self.ID:
	case known == nil:
		return n.saveMachineLocked(reported)
	case known.link.Load() == nil && known.inboundCount.Load() == 0:
		moved := *known.machine.Load()
		moved.Address = reported.Address
		return n.saveMachineLocked(moved)
	}
	return nil
}

// saveMachineLocked requires savingMutex.
func (n *Network) saveMachineLocked(added Machine) error {
	n.mutex.Lock()
	hasChanged := n.setMachineLocked(added)
	n.mutex.Unlock()
	if !hasChanged {
		return nil
	}
	return n.config.SaveMachines(n.listOthers())
}

func (n *Network) setMachineLocked(machine Machine) (hasChanged bool) {
	if existing := n.peers[machine.ID]; existing != nil {
		return *existing.machine.Swap(&machine) != machine
	}
	added := newPeer(n, machine)
	n.peers[machine.ID] = added
	n.goroutines.Go(added.maintainLink)
	return true
}

// Send queues a frame of at most group.MaxFrameSize bytes for a member on another machine, or drops it. It does not block.
func (n *Network) Send(from, to group.MemberID, shardIndex int, frame []byte) {
	if link := n.FindLink(layout.GetMachine(to)); link != nil {
		var members [memberHeaderSize]byte
		binary.LittleEndian.PutUint64(members[:], uint64(from))
		binary.LittleEndian.PutUint64(members[8:], uint64(to))
		lane := LaneControl
		if group.CarriesLogData(frame) {
			lane = LaneBulk
		}
		link.queueFrames(lane, kindMemberFrame, shardIndex, members[:], frame)
	}
}

// HasQueue implements group.Config.HasQueue.
func (n *Network) HasQueue(to group.MemberID) bool {
	link := n.FindLink(layout.GetMachine(to))
	return link != nil && hasQueue(link.bulkSocket)
}

// GetLoopback returns a Link to this machine's own API, which has no socket. It carries no frames.
func (n *Network) GetLoopback() *Link { return n.loopback }

func (n *Network) dialLoopback() (net.Conn, error) {
	dialled, accepted := net.Pipe()
	select {
	case n.forwarded <- accepted:
		return dialled, nil
	case <-n.running.Done():
		return nil, net.ErrClosed
	}
}

// FindLink returns the link to a machine, or nil if it is down.
func (n *Network) FindLink(id group.MemberID) *Link {
	if found := n.findPeer(id); found != nil {
		return found.link.Load()
	}
	return nil
}

// IsConnectedFrom reports whether a machine has a connection to this one, which needs no link to it.
func (n *Network) IsConnectedFrom(id group.MemberID) bool {
	found := n.findPeer(id)
	return found != nil && found.inboundCount.Load() > 0
}

// HasLeft reports whether Config.HasLeft of another machine has named this one. That needs neither a log here, nor a connection from there.
func (n *Network) HasLeft() bool { return n.hasLeft.Load() }

// HasEndedWithin reports whether a machine has closed its link within duration, as it does when its process ends.
func (n *Network) HasEndedWithin(id group.MemberID, duration time.Duration) bool {
	if found := n.findPeer(id); found != nil {
		endedAt := found.endedAt.Load()
		return endedAt != nil && time.Since(*endedAt) < duration
	}
	return false
}

func (n *Network) acceptConnections() {
	serverConfig, slots := n.credentials.newServerConfig(), semaphore.NewWeighted(MaxHandshakes)
	for slots.Acquire(n.running, 1) == nil {
		releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
		accepted, err := n.config.Listener.Accept()
		if err == nil {
			n.goroutines.Go(func() { n.serveConnection(tls.Server(rawio.WrapConnection(accepted), serverConfig), releaseSlot) })
		} else if releaseSlot(); errors.Is(err, net.ErrClosed) || !clock.Sleep(n.running, redialInterval) { // other errors mean a lack of descriptors
			return
		}
	}
}

// serveConnection calls releaseSlot once the connection has proved to be a machine's, or has ended.
func (n *Network) serveConnection(connection *tls.Conn, releaseSlot func()) {
	defer releaseSlot()
	closeConnection := func() { connection.NetConn().Close() } // without an alert, whose write could block
	defer context.AfterFunc(n.running, closeConnection)()
	err := cmp.Or(connection.SetDeadline(time.Now().Add(n.ScaleTimeout(handshakeTimeout))), connection.Handshake())
	switch protocol := connection.ConnectionState().NegotiatedProtocol; {
	case err != nil:
	case protocol == protocolFrames:
		releaseSlot()
		err = n.receiveFrames(connection)
	case protocol == protocolJoin:
		err = n.answerJoin(connection)
	case protocol == protocolAPI && connection.SetDeadline(time.Time{}) == nil:
		select {
		case n.forwarded <- connection:
			return
		case <-n.running.Done():
		}
	}
	closeConnection()
	n.config.Logger.Debug("a connection to the group's port has ended", "source", connection.RemoteAddr(), "error", err)
}

func (n *Network) receiveFrames(connection *tls.Conn) error {
	reader, introduced := newFrameReader(connection), introduction{}
	if err := reader.readJSON(&introduced); err != nil {
		return err
	}
	sender := introduced.Machine
	if introduced.Receiver != 0 && introduced.Receiver != n.config.Self.ID {
		return nil
	}
	if len(introduced.RecoveryTerms) > 0 && haveDiverged(introduced.RecoveryTerms, n.config.ListRecoveryTerms()) {
		if !n.hasMetOther.Swap(true) {
			n.config.Logger.Error("a second group with this one's key has accepted a data loss separately; stop one of the two", "address", sender.Address)
		}
		return nil
	}
	if sender.ID == n.config.Self.ID {
		n.config.Logger.Error("another machine of the group has this one's ID; stop one of them", "address", sender.Address)
		return nil
	}
	if err := cmp.Or(writeJSON(connection, greeting{n.config.Self, n.config.ReadUptime()}), connection.SetDeadline(time.Time{})); err != nil {
		return err
	}
	if err := n.AddMachine(sender); err != nil {
		n.config.Logger.Warn("the address of a machine of the group was not saved", "machine", sender.Name, "error", err)
	}
	source := n.findPeer(sender.ID)
	source.inboundCount.Add(1)
	defer source.inboundCount.Add(-1)
	var hasAnswered atomic.Bool
	n.goroutines.Go(func() { n.sendKeepalives(connection, &hasAnswered) })
	for document := []byte(nil); ; {
		switch frame, err := reader.readFrame(); {
		case err != nil:
			return err
		case len(frame) < frameHeaderSize:
		case len(document) > maxDocumentSize:
			return io.ErrShortBuffer
		case frameKind(frame[0]) == kindMemberFrame && len(frame) >= frameHeaderSize+memberHeaderSize:
			members := frame[frameHeaderSize:]
			from, to := group.MemberID(binary.LittleEndian.Uint64(members)), group.MemberID(binary.LittleEndian.Uint64(members[8:]))
			n.config.HandleFrame(from, to, int(frame[1]), members[memberHeaderSize:])
		case frameKind(frame[0]) == kindPing && len(frame) >= frameHeaderSize+4:
			source.recordPing(time.Now(), frame[frameHeaderSize:])
			hasAnswered.Store(true)
			answer := pingAnswer
			if n.config.HasLeft(sender.ID) {
				answer = departureAnswer
			}
			if _, err := connection.Write(answer); err != nil {
				return err
			}
		case frameKind(frame[0]) == kindDocumentPart:
			document = append(document, frame[frameHeaderSize:]...)
		case frameKind(frame[0]) == kindDocumentEnd:
			n.config.HandleDocument(sender.ID, int(frame[1]), append(document, frame[frameHeaderSize:]...))
			document = nil
		}
	}
}

// sendKeepalives also ends the connection of a machine that has vanished, once the kernel gives up on them.
// An answer to a ping replaces the next one.
func (n *Network) sendKeepalives(connection *tls.Conn, hasAnswered *atomic.Bool) {
	for keepalive := appendFrame(nil, nil); clock.SleepUntilTick(n.running, keepaliveInterval); {
		if hasAnswered.Swap(false) {
			continue
		}
		if _, err := connection.Write(keepalive); err != nil {
			return
		}
	}
}

// NewAPIListener returns the listener for the connections of other machines' Link.RoundTrip.
func (n *Network) NewAPIListener() net.Listener {
	lifetime, cancel := context.WithCancel(n.running)
	return apiListener{n, lifetime, cancel}
}

type apiListener struct {
	network  *Network
	lifetime context.Context
	cancel   context.CancelFunc
}

func (l apiListener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.network.forwarded:
		return accepted, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l apiListener) Close() error {
	l.cancel()
	return nil
}

func (l apiListener) Addr() net.Addr { return l.network.config.Listener.Addr() }

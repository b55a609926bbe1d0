package grouplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

const (
	// Forwarding keeps up to maxIdleConnections for idleTimeout, which is less than the API's.
	maxIdleConnections = 256
	idleTimeout        = 45 * time.Second
)

var errBlocked = errors.New("the test network's conditions block the address")

// peer is another machine.
type peer struct {
	network      *Network
	machine      atomic.Pointer[Machine]
	link         atomic.Pointer[Link] // nil while it is down
	inboundCount atomic.Int32         // of its connections to this machine
	// unanswered outlasts a link that has fallen silent, whose successor then shows how long the silence was.
	unanswered atomic.Pointer[ping]
	endedAt    atomic.Pointer[time.Time] // when its process last closed a link; nil if it has not
	backoff    backoff                   // of this pair of machines
	roundTrip  atomic.Int64              // the time.Duration of the latest answered ping
}

func newPeer(network *Network, machine Machine) *peer {
	p := &peer{network: network}
	p.machine.Store(&machine)
	return p
}

// Link is the connections to another machine, from their handshakes until one fails or falls silent.
type Link struct {
	lifetime  context.Context
	transport *http.Transport
	queues    [laneCount]*frameQueue

	bulkSocket   net.Conn
	bulkProgress bulkProgress
	background   backgroundQueue
}

func newLink(lifetime context.Context, dialAPI func() (net.Conn, error)) *Link {
	link := &Link{lifetime: lifetime, queues: [...]*frameQueue{newFrameQueue(), newFrameQueue()}, transport: &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return dialAPI() },
	}}
	link.background.hasDocuments = make(chan struct{}, 1)
	return link
}

// GetLifetime returns a context that ends with the link.
func (l *Link) GetLifetime() context.Context { return l.lifetime }

// RoundTrip implements http.RoundTripper with the API of the other machine, whatever host the request names.
func (l *Link) RoundTrip(request *http.Request) (*http.Response, error) {
	return l.transport.RoundTrip(request)
}

// SendDocument queues up to 16 MiB for the other machine's Config.HandleDocument, or drops them. It does not block.
func (l *Link) SendDocument(shardIndex int, document []byte) {
	if len(document) <= maxDocumentSize {
		l.queueFrames(LaneControl, kindDocumentEnd, shardIndex, nil, document)
	}
}

// apiConnection carries the requests of a Link with that lifetime.
type apiConnection struct {
	*tls.Conn
	lifetime context.Context
}

// Close discards the unacknowledged data if the link has ended. The kernel would otherwise deliver an abandoned request after a partition.
func (c apiConnection) Close() error {
	socket, isSocket := c.NetConn().(interface{ SetLinger(seconds int) error })
	if !isSocket || c.lifetime.Err() == nil {
		return c.Conn.Close()
	}
	return errors.Join(socket.SetLinger(0), c.NetConn().Close())
}

// maintainLink dials the machine until the Network stops.
func (p *peer) maintainLink() {
	n, wasUp := p.network, true
	for isRunning := true; isRunning; isRunning = clock.Sleep(n.running, redialInterval) {
		machine := *p.machine.Load()
		if n.config.IsRemoved(machine.ID) && p.inboundCount.Load() == 0 {
			if wasUp = false; !n.config.NeedsRemoved() || n.hasReusedAddress(machine) {
				continue
			}
		}
		lanes, err := p.openLanes(machine)
		if err == nil {
			n.config.Logger.Info("linked to a machine of the group", "machine", machine.Name)
			wasUp, err = true, p.runLink(machine, lanes)
		}
		if wasUp && n.running.Err() == nil {
			n.config.Logger.Warn("a machine of the group is unreachable", "machine", machine.Name, "address", machine.Address, "error", err)
		}
		wasUp = false
	}
}

func dialTLS(ctx context.Context, address string, config *tls.Config, scaleTimeout func(time.Duration) time.Duration) (*tls.Conn, error) {
	// A new attempt comes sooner than the kernel's second retransmission of a lost SYN.
	dialled, err := dial.Select(ctx, &net.Dialer{Timeout: scaleTimeout(silenceTimeout * 3 / 2)})(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(rawio.WrapConnection(dialled), config)
	if err := cmp.Or(connection.SetDeadline(time.Now().Add(scaleTimeout(handshakeTimeout))), connection.HandshakeContext(ctx)); err != nil {
		dialled.Close()
		return nil, err
	}
	return connection, nil
}

// dialMachine returns a connection whose deadline is that of the handshake.
func (n *Network) dialMachine(ctx context.Context, address, protocol string) (*tls.Conn, error) {
	if _, isBlocked := n.config.GetConditions(address); isBlocked {
		return nil, errBlocked
	}
	return dialTLS(ctx, address, newClientConfig(protocol, n.credentials.publicKey, n.credentials.certificate), n.ScaleTimeout)
}

// introduction begins a connection for frames. An earlier release reads and sends only its Machine.
type introduction struct {
	Machine
	// The others are set only for a removed machine, whose address may have passed to another group.
	RecoveryTerms []uint64       `json:"recovery_terms,omitzero"`
	Receiver      group.MemberID `json:"receiver,omitzero"`
}

// haveDiverged reports whether each of two rosters has had a forced recovery that the other lacks. Their new machines then share IDs.
func haveDiverged(recoveryTerms, otherTerms []uint64) bool {
	count := min(len(recoveryTerms), len(otherTerms))
	return !slices.Equal(recoveryTerms[:count], otherTerms[:count])
}

// laneConnection is the connection of one Lane.
type laneConnection struct {
	*tls.Conn
	reader  frameReader
	uptimes UptimePair // of its handshake
}

// openLanes returns the connections of all lanes, or none.
func (p *peer) openLanes(expected Machine) (lanes [laneCount]laneConnection, err error) {
	var dials errgroup.Group
	for lane := range lanes {
		dials.Go(func() (err error) {
			if lanes[lane], err = p.openConnection(expected); err == nil {
				p.network.compareUptimes(expected.ID, lanes[lane].uptimes)
			}
			return err
		})
	}
	if err = dials.Wait(); err != nil {
		closeLanes(lanes)
	}
	return lanes, err
}

func closeLanes(lanes [laneCount]laneConnection) {
	for _, connection := range lanes {
		if connection.Conn != nil {
			connection.NetConn().Close()
		}
	}
}

// openConnection returns a connection that must be closed unless it is zero, also after an error.
func (p *peer) openConnection(expected Machine) (laneConnection, error) {
	n := p.network
	connection, err := n.dialMachine(n.running, expected.Address, protocolFrames)
	if err != nil {
		return laneConnection{}, err
	}
	defer context.AfterFunc(n.running, func() { connection.NetConn().Close() })()
	reader, answering, sentAt := newFrameReader(connection), greeting{}, n.config.ReadUptime()
	own := introduction{Machine: n.config.Self}
	if n.config.IsRemoved(expected.ID) {
		own.RecoveryTerms, own.Receiver = n.config.ListRecoveryTerms(), expected.ID
	}
	if err = writeJSON(connection, own); err == nil {
		err = cmp.Or(reader.readJSON(&answering), connection.SetDeadline(time.Time{}))
	}
	if err == nil && answering.ID != expected.ID {
		err = fmt.Errorf("machine %d answers, expected machine %d", answering.ID, expected.ID)
	}
	return laneConnection{connection, reader, UptimePair{sentAt, answering.Uptime}}, err
}

// runLink returns why the link has ended.
func (p *peer) runLink(machine Machine, lanes [laneCount]laneConnection) error {
	n := p.network
	lifetime, end := context.WithCancelCause(n.running)
	defer end(nil)
	context.AfterFunc(lifetime, func() { closeLanes(lanes) })
	link := newLink(lifetime, func() (net.Conn, error) {
		dialled, err := n.dialMachine(lifetime, machine.Address, protocolAPI)
		if err != nil {
			return nil, err
		}
		return apiConnection{dialled, lifetime}, dialled.SetDeadline(time.Time{})
	})
	defer link.transport.CloseIdleConnections()
	link.bulkSocket = lanes[LaneBulk].NetConn()
	getDelay := func() time.Duration {
		delay, _ := n.config.GetConditions(machine.Address)
		return delay
	}
	p.recordAnswer()
	var workers sync.WaitGroup
	recordAnswers := [laneCount]func(){LaneControl: p.recordAnswer, LaneBulk: link.bulkProgress.recordAnswer}
	for lane, connection := range lanes {
		output := &delayingWriter{lifetime: lifetime, output: connection, getDelay: getDelay}
		n.goroutines.Go(func() { end(link.queues[lane].writeFrames(lifetime, output)) })
		workers.Go(func() { end(p.readAnswers(machine, connection, recordAnswers[lane])) })
	}
	workers.Go(func() { p.sendPings(link) })
	n.goroutines.Go(link.writeBackgroundDocuments)
	n.goroutines.Go(func() { p.renewUptimes(link, machine) })
	p.setLink(link)
	<-lifetime.Done()
	p.setLink(nil)
	if workers.Wait(); !errors.Is(context.Cause(lifetime), os.ErrDeadlineExceeded) { // the process has ended, and was not slow
		p.unanswered.Store(nil)
		p.endedAt.Store(new(time.Now()))
	}
	return context.Cause(lifetime)
}

// readAnswers reads keepalives and the answers to pings, until the connection fails or falls silent.
func (p *peer) readAnswers(machine Machine, connection laneConnection, recordAnswer func()) error {
	for n := p.network; ; {
		_ = connection.SetReadDeadline(time.Now().Add(min(n.ScaleTimeout(silenceTimeout), maxSilenceTimeout))) // a failure shows in the read
		if frame, err := connection.reader.readFrame(); err != nil {
			return err
		} else if _, isBlocked := n.config.GetConditions(machine.Address); isBlocked {
			return errBlocked
		} else if len(frame) > 0 {
			if recordAnswer(); frameKind(frame[0]) == kindDeparture {
				n.hasLeft.Store(true)
			}
		}
	}
}

func (p *peer) sendPings(link *Link) {
	for clock.SleepUntilTick(link.lifetime, keepaliveInterval) {
		link.checkBulkLane(p.network.ScaleTimeout(silenceTimeout))
		now := time.Now()
		if sent := (&ping{now, p.network.backoff.getRemaining(now)}); p.unanswered.CompareAndSwap(nil, sent) {
			link.queues[LaneControl].addFrames(kindPing, 0, nil, encodePing(sent.remaining, p.backoff.getRemaining(now)))
		}
	}
}

func (p *peer) recordAnswer() {
	if answered := p.unanswered.Swap(nil); answered != nil {
		now := time.Now()
		p.roundTrip.Store(int64(now.Sub(answered.sentAt)))
		p.backoff.extend(now, p.network.backoff.recordAnswer(now, *answered))
		p.network.updateBackoffLimit(now)
	}
}

func (p *peer) setLink(link *Link) {
	p.link.Store(link)
	p.network.updateBackoffLimit(time.Now())
	p.network.config.HandleLinkChange()
}

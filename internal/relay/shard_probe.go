package relay

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/tcpcarrier"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

const probeAdvanceInterval = 10 * time.Millisecond

// shardProbe links to peers under the key of a shard that does not run. It has a port of its own, because
// a peer that dialled that ID at the relay's port would start the shard.
type shardProbe struct {
	*systemClock
	mutex      sync.Mutex
	links      *channel.Switch // nil once it is closed
	port       *channel.Port
	output     *conditionedOutput
	membership *replica.MembershipProbe
}

// openShardProbe returns a probe for the shard at index, and the function that closes it.
func (r *Relay) openShardProbe(ctx context.Context, index int) (*shardProbe, func(), error) {
	host, _ := splitEndpoint(r.settings.Listen)
	socket, err := r.platform.Network.ListenUDP(net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, nil, err
	}
	counters := &counter.Set{}
	sender, err := socket.NewSender(counters)
	if err != nil {
		socket.Close()
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	p := &shardProbe{systemClock: r.systemClock, output: &conditionedOutput{Sender: sender, conditions: &r.conditions}}
	streams := tcpcarrier.New(ctx, bulk.DialDatagrams, func(from netip.AddrPort, datagram []byte) {
		p.runStep(func(now clock.Instant) {
			p.links.UseTransport(func(t *transport.Transport) { t.HandleStreamDatagram(now, from, datagram) })
		})
	})
	p.links = channel.NewSwitch(channel.Config{Transport: transport.Config{
		Key: r.shardKeys[index], NetworkID: r.network.ID(), Limits: transport.DefaultLimits(), Random: rand.NewChaCha8(rawio.ReadSeed()),
		Counters: counters, Output: p.output, Streams: conditionedStreams{streams, &r.conditions},
	}})
	p.port = p.links.Attach(p.readClock(), channel.Attachment{Key: r.shardKeys[index], Counters: counters})
	p.membership = replica.NewMembershipProbe(r.shardKeys[index], p.port)
	p.port.Register(link.ProtocolReplica, p.membership)
	var workers sync.WaitGroup
	workers.Go(func() { _ = socket.Receive(p.handleDatagrams) }) // after a failure, peers count as silent
	workers.Go(func() {
		for clock.Sleep(ctx, probeAdvanceInterval) {
			p.runStep(p.advanceLinks)
		}
	})
	return p, func() {
		p.runStep(func(now clock.Instant) {
			p.output.isClosing = true
			p.links.CloseAll(now)
			p.links = nil
		})
		cancel()
		socket.Close()
		workers.Wait()
	}, nil
}

// runStep calls input under the mutex, unless the probe is closed.
func (p *shardProbe) runStep(input func(now clock.Instant)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.links != nil {
		p.output.now = p.readClock()
		input(p.output.now)
		p.output.flush()
	}
}

func (p *shardProbe) advanceLinks(now clock.Instant) {
	p.port.ReadAllInput(now)
	p.links.Advance(now)
}

func (p *shardProbe) handleDatagrams(batch []udp.Datagram, _ bool) {
	p.runStep(func(now clock.Instant) {
		for _, datagram := range batch {
			p.links.HandleDatagram(now, datagram.Endpoint, datagram.Payload)
		}
	})
}

// queryPeers dials each of peers that has not answered, and closes the links that none of those needs.
// It returns their number, and the latest membership so far or nil.
func (p *shardProbe) queryPeers(peers map[identity.RelayID]link.Info) (silentCount int, membership []byte) {
	p.runStep(func(now clock.Instant) {
		isAwaited := map[identity.RelayID]bool{} // by process
		for id, info := range peers {
			if p.membership.HasAnswered(id) {
				continue
			}
			silentCount++
			isAwaited[info.Process] = true
			p.port.Connect(now, info.Advertised, id)
			if info.Alternative.IsValid() {
				p.port.Connect(now, info.Alternative, id)
			}
		}
		for peer := range p.port.Peers() {
			if info := p.port.Info(peer); p.membership.HasAnswered(info.Relay) && !isAwaited[info.Process] {
				p.port.Close(now, peer, 0)
			}
		}
		membership = p.membership.GetSealedMembership()
	})
	return silentCount, membership
}

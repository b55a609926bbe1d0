// Package channel carries the frames of all shards of a process on one link for each peer process.
//
// A channel joins one local and one remote shard, and is what a protocol knows as a link.Peer. It opens at its
// first use by either end, and ends with its link, or when either shard leaves that link.
//
//	shard   shard   shard     the protocols, each shard under a mutex of its own
//	  |       |       |
//	Port    Port    Port      link.Links; queues of records lead to the Switch, and to the other Ports
//	    \     |     /
//	       Switch             knows which link leads to each remote shard
//	     Transport            one session for each peer process
//
// A Switch and its Ports are state machines without I/O, clock or goroutines. Each may have its own driver, or one
// driver may run them in turn. docs/design/shards.md describes the protocol.
package channel

import (
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// slot names a shard among those of its process. A process never reuses one.
type slot uint32

// firstSlot is the shard with the process's own key. It needs no announcement.
const firstSlot slot = 0

// channel is shared by a Port and the Switch, which each change only their own fields.
type channel struct {
	port  *Port
	shard *remoteShard
	twin  *channel // the other end, if that is in this process

	// Of the Switch.
	isEnded bool
	holders link.ProtocolSet
	// keepalives is nil until a holder asks for one.
	keepalives *[link.ProtocolLimit]time.Duration
	// unacknowledged is set before the Port is told of the end.
	unacknowledged []positionedFrame
	isWithdrawn    bool // likewise; see link.Info

	// Of the Port.
	peer        link.Peer
	isSilent    bool
	isClosing   bool
	isDown      bool // it has read recordDown
	portHolders link.ProtocolSet
	deferred    *deferredRecords // nil unless the Port is behind
}

type positionedFrame struct {
	position uint64
	frame    []byte
}

// remoteShard is the far end of channels.
type remoteShard struct {
	announcement
	link *processLink

	// Of the Switch.
	channels []*channel
}

// processLink is the link to one process, or stands for none between two Ports.
type processLink struct {
	// The Switch publishes these for the Ports. info is immutable, and lacks the fields that change with each packet.
	info       atomic.Pointer[link.Info]
	roundTrip  atomic.Int64
	lastHeard  atomic.Int64
	sendWindow atomic.Int32
	// backlogs has the unacknowledged bytes of the control and the bulk stream, those in the Ports' queues included.
	backlogs [streamCount]atomic.Int32
	// deferredBytes counts the received frames that Ports have had no time for.
	deferredBytes atomic.Int32

	// Of the Switch.
	peer               link.Peer
	countedBacklogs    [streamCount]int32 // the part of backlogs that has reached the Transport
	shards             []*remoteShard
	announcementBudget *ratelimit.Bucket // nil until the first
	unannounced        portSet           // the Ports whose announcement waits for their first frame; see Attachment.Peers
}

type stream int

const (
	streamControl stream = iota
	streamBulk
	streamCount
)

func (l *processLink) publishInfo(info link.Info) {
	l.roundTrip.Store(int64(info.RoundTrip))
	l.lastHeard.Store(int64(info.LastHeard))
	l.sendWindow.Store(int32(info.SendWindow))
	info.RoundTrip, info.LastHeard, info.SendWindow, info.Silent = 0, 0, 0, false
	if published := l.info.Load(); published == nil || *published != info {
		l.info.Store(new(info))
	}
}

func (l *processLink) readInfo() link.Info {
	info := *l.info.Load()
	info.RoundTrip, info.LastHeard = time.Duration(l.roundTrip.Load()), clock.Instant(l.lastHeard.Load())
	info.SendWindow = int(l.sendWindow.Load())
	return info
}

func (l *processLink) getProcess() identity.RelayID { return l.info.Load().Process }

func (l *processLink) findShard(number slot) *remoteShard {
	for _, shard := range l.shards {
		if shard.slot == number {
			return shard
		}
	}
	return nil
}

func (s *remoteShard) getTag() identity.RelayTag { return s.id.Tag() }

func (s *remoteShard) findChannel(port *Port) *channel {
	for _, c := range s.channels {
		if c.port == port {
			return c
		}
	}
	return nil
}

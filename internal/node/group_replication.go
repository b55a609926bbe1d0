package node

import (
	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// maxHeldReplyBytes bounds the replies that wait for barriers. Readers need no bound here: each is a client's request in progress.
	maxHeldReplyBytes = 16 << 20
	// heldReplyOverhead estimates the memory of a heldReply, with its path and its share of a barrierBatch.
	heldReplyOverhead = 256
)

// groupReplication is the Replication and the Log of a group's shard. It is also the engine's forward.Sender and
// delivery.Shortcuts, because the engine is older than the node's other parts.
//
// Every reply to a peer waits for a read barrier. A refusal needs no record, so a deposed leader could otherwise refuse
// a message for good that its successor accepts.
type groupReplication struct {
	GroupLog
	*shortcut.Table
	forwarder *forward.Forwarder

	open     barrierBatch // has no barrier yet
	awaiting deque.Deque[barrierBatch]
	spare    barrierBatch // empty; only its memory is used

	heldReplyBytes int // of open and awaiting
}

// barrierBatch is what waits for one read barrier.
type barrierBatch struct {
	barrier  group.BarrierID
	readers  []func(error)
	replies  []heldReply
	payloads []byte // of replies, back to back
}

type heldReply struct {
	path forward.ReturnPath
	size int
}

func (b *barrierBatch) isEmpty() bool { return len(b.readers)+len(b.replies) == 0 }

// Send implements forward.Sender. An attempt carries only a committed message, so it needs no barrier.
func (g *groupReplication) Send(now clock.Instant, request forward.Request) bool {
	return g.forwarder.Send(now, request)
}

// Reply implements forward.Sender. Beyond maxHeldReplyBytes the reply is lost, and the peer repeats its request.
func (g *groupReplication) Reply(_ clock.Instant, path forward.ReturnPath, payload []byte) {
	if g.heldReplyBytes >= maxHeldReplyBytes {
		return
	}
	g.heldReplyBytes += len(payload) + heldReplyOverhead
	g.open.replies, g.open.payloads = append(g.open.replies, heldReply{path, len(payload)}), append(g.open.payloads, payload...)
}

// CheckPresence implements forward.Sender.
func (g *groupReplication) CheckPresence(now clock.Instant, held *epoch.Epoch, target graph.Index) {
	g.forwarder.CheckPresence(now, held, target)
}

// AwaitReadBarrier implements Replication. It never calls done if the term ends first.
func (g *groupReplication) AwaitReadBarrier(_ clock.Instant, done func(error)) {
	g.open.readers = append(g.open.readers, done)
}

func (g *groupReplication) canRelease() bool {
	return g.awaiting.Len() > 0 && g.HasPassed(g.awaiting.Front().barrier)
}

// Deadline implements Replication.
func (g *groupReplication) Deadline() clock.Instant {
	if !g.open.isEmpty() || g.canRelease() {
		return 0
	}
	return g.GroupLog.Deadline()
}

// Advance implements Replication.
func (g *groupReplication) Advance(now clock.Instant) {
	if !g.open.isEmpty() {
		g.open.barrier = g.StartBarrier()
		g.awaiting.PushBack(g.open)
		g.open, g.spare = g.spare, barrierBatch{}
	}
	for g.GroupLog.Advance(now); g.canRelease(); {
		g.releaseBatch(now, g.awaiting.PopFront())
	}
}

func (g *groupReplication) releaseBatch(now clock.Instant, passed barrierBatch) {
	payloads := passed.payloads
	g.heldReplyBytes -= len(payloads) + len(passed.replies)*heldReplyOverhead
	for _, reply := range passed.replies {
		g.forwarder.Reply(now, reply.path, payloads[:reply.size])
		payloads = payloads[reply.size:]
	}
	for _, done := range passed.readers {
		done(nil)
	}
	g.spare = barrierBatch{replies: passed.replies[:0], payloads: passed.payloads[:0]}
}

// The member has compared its log with the others' before it leads, and outlasts the node. It also hands the
// leadership over when its disk stalls, and gives it up without a majority. So the node has none of these states.

func (*groupReplication) IsReady() bool                       { return true }
func (*groupReplication) IsVerifying() bool                   { return false }
func (*groupReplication) HasHistory() bool                    { return true }
func (*groupReplication) IsEstablishingSecondRelay() bool     { return false }
func (*groupReplication) Shutdown() bool                      { return true }
func (*groupReplication) Close()                              {}
func (*groupReplication) GetDiskWaitPosition() store.Position { return 0 }
func (g *groupReplication) Synced() store.Position            { return g.Committed() }

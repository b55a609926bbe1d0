package relay

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// linkDriver runs the channel.Switch of a relay in real time.
//
// While the relay has one shard, that shard's steps include the Switch, so a message wakes no second thread. From
// the second shard on the driver is independent: it has its own steps and timer, and batches by its own load.
type linkDriver struct {
	*systemClock
	primary          *driver
	hasSocketBacklog atomic.Bool // the latest read did not empty the socket
	isIndependent    atomic.Bool // it changes under both mutexes
	isBatching       atomic.Bool // so the output of a shard needs no step

	mutex     sync.Mutex // follows any shard's
	links     *channel.Switch
	output    *conditionedOutput
	random    rand.ChaCha8
	counters  counter.Set
	isStopped bool

	// These are used once it is independent.
	timer       Timer
	deadline    clock.Instant // that timer is set to
	advanceAt   clock.Instant
	catchUp     catchUp
	batcher     batcher
	busyTime    time.Duration
	stopWorkers func() // that send
}

// beginStep takes the mutex, and returns a time that is no earlier than that of any former step.
func (l *linkDriver) beginStep(now clock.Instant) clock.Instant {
	l.mutex.Lock()
	l.output.now = max(l.output.now, now)
	if l.isIndependent.Load() {
		l.output.now = l.readClock()
		reseedRandom(&l.random, l.output.now)
	} else {
		var seed [32]byte
		_, _ = l.primary.random.Read(seed[:]) // documented never to fail
		l.random.Seed(seed)
	}
	return l.output.now
}

func (l *linkDriver) endStep() {
	if l.isIndependent.Load() {
		l.busyTime += l.readClock().Sub(l.output.now)
	}
	l.mutex.Unlock()
}

// runStep calls input. The caller is in a step of the first shard, unless the driver is independent.
func (l *linkDriver) runStep(now clock.Instant, input func(now clock.Instant)) {
	now = l.beginStep(now)
	defer l.endStep()
	if l.isStopped {
		return
	}
	input(now)
	if l.isIndependent.Load() {
		if l.batcher.recordStep(); !l.batcher.active || now >= l.advanceAt {
			l.advanceAlone(now)
		}
	}
}

// postInput is runStep for a caller that holds no mutex.
func (l *linkDriver) postInput(input func(now clock.Instant)) {
	if l.isIndependent.Load() {
		l.runStep(0, input)
	} else {
		l.primary.postCompletion(func(now clock.Instant) { l.runStep(now, input) })
	}
}

// changeTransport is postInput for a call of the Transport.
func (l *linkDriver) changeTransport(change func(clock.Instant, *transport.Transport)) {
	l.postInput(func(now clock.Instant) { l.links.UseTransport(func(t *transport.Transport) { change(now, t) }) })
}

// readTransport calls read, which must cause no work, under both mutexes that guard the counters.
func (l *linkDriver) readTransport(read func(*transport.Transport)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.links.UseTransport(read)
}

// offload is transport.Config.Offload. The Transport limits its workers itself.
func (l *linkDriver) offload(work func(), done func(now clock.Instant)) {
	if !l.isIndependent.Load() {
		l.primary.offload(work, func(now clock.Instant) { l.runStep(now, done) })
		return
	}
	go func() {
		work()
		l.runStep(0, done)
	}()
}

// handleDatagrams takes a batch from the socket. An independent driver that batches returns the time
// until its next batch, for udp.Socket.Pause.
func (l *linkDriver) handleDatagrams(batch []udp.Datagram, hasMore bool) (pause time.Duration) {
	l.hasSocketBacklog.Store(hasMore)
	if !l.isIndependent.Load() {
		l.primary.postCompletion(func(now clock.Instant) {
			l.runStep(now, func(now clock.Instant) { l.passDatagrams(now, batch, &l.primary.batcher) })
			l.primary.readInput(now)
		})
		return 0
	}
	l.runStep(0, func(now clock.Instant) {
		l.passDatagrams(now, batch, &l.batcher)
		if l.batcher.active && !hasMore {
			l.advanceAt, pause = now, l.batcher.interval
		}
	})
	return pause
}

func (l *linkDriver) passDatagrams(now clock.Instant, batch []udp.Datagram, counting *batcher) {
	for index, datagram := range batch {
		counting.recordDatagram(datagram.Endpoint, index == 0)
		l.links.HandleDatagram(now, datagram.Endpoint, datagram.Payload)
	}
}

func (l *linkDriver) handleStreamDatagram(from netip.AddrPort, datagram []byte) {
	l.changeTransport(func(now clock.Instant, t *transport.Transport) { t.HandleStreamDatagram(now, from, datagram) })
}

// followShard ends the Advance of the shard with port. It returns when that shard must next advance for the
// Switch, and when it must call sendDelayed.
func (l *linkDriver) followShard(now clock.Instant, port *channel.Port) (advanceAt, sendAt clock.Instant) {
	advanceAt, sendAt = clock.Never, clock.Never
	if !l.isIndependent.Load() {
		l.runStep(now, func(now clock.Instant) { advanceAt, sendAt = l.advanceSwitch(now) })
	} else if port.HasOutput() && !l.isBatching.Load() {
		l.runStep(now, func(clock.Instant) { l.batcher.followsPeer = false })
	}
	return advanceAt, sendAt
}

// sendDelayed sends the datagrams whose emulated delay has ended, and returns when the next does.
func (l *linkDriver) sendDelayed(now clock.Instant) (sendAt clock.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return clock.Never
	}
	l.output.now = max(l.output.now, now)
	l.output.flush()
	return l.output.getDeadline()
}

func (l *linkDriver) advanceSwitch(now clock.Instant) (advanceAt, sendAt clock.Instant) {
	l.links.Advance(now)
	l.output.flush()
	return l.links.Deadline(), l.output.getDeadline()
}

// becomeIndependent is called once, under the mutex of the first shard. Each of helpers gets a goroutine.
func (l *linkDriver) becomeIndependent(helpers []*udp.Sender) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopWorkers = l.output.AddWorkers(helpers...)
	l.isIndependent.Store(true)
	l.setDeadline(l.readClock())
}

func (l *linkDriver) advanceAlone(now clock.Instant) {
	var isResuming bool
	if l.hasSocketBacklog.Load() {
		l.links.UseTransport(func(t *transport.Transport) { isResuming = t.DetectResume(now) })
	}
	if l.catchUp.update(now, isResuming) {
		l.advanceAt = now.Add(backlogPollInterval)
		l.setDeadline(l.advanceAt)
		return
	}
	l.batcher.updateMode(now)
	l.isBatching.Store(l.batcher.active) // before the Switch looks for output
	advanceAt, sendAt := l.advanceSwitch(now)
	if l.batcher.active { // the timer is only for a batch without datagrams
		l.advanceAt = now.Add(l.batcher.interval)
		l.setDeadline(l.advanceAt.Add(l.batcher.interval / 2))
	} else {
		l.advanceAt = advanceAt
		l.setDeadline(min(advanceAt, sendAt))
	}
}

func (l *linkDriver) setDeadline(deadline clock.Instant) {
	if deadline != l.deadline {
		l.deadline = deadline
		l.timer.Reset(deadline.Sub(l.readClock()))
	}
}

func (l *linkDriver) handleTimer() (suspend bool) {
	now := l.beginStep(0)
	defer l.endStep()
	l.deadline = clock.Never
	switch {
	case l.isStopped:
	case now < l.advanceAt && !l.batcher.active: // the end of an emulated delay is no event of the Switch
		l.output.flush()
		l.setDeadline(min(l.advanceAt, l.output.getDeadline()))
	default:
		l.advanceAlone(now)
	}
	return false
}

// close tells all peers. The shards may still run, but nothing leaves.
func (l *linkDriver) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped, l.output.isClosing, l.output.now = true, true, l.readClock()
	reseedRandom(&l.random, l.output.now)
	if l.stopWorkers != nil {
		l.stopWorkers()
	}
	l.links.CloseAll(l.output.now)
	l.output.flush()
}

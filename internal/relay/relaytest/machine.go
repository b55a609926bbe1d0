package relaytest

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay"
)

// initialUptime is how long a machine has run when the test first uses it.
const initialUptime = time.Minute

// machine is the state that outlives a process: the address, the clocks and the boot ID.
type machine struct {
	network             *network
	groupBytesPerSecond atomic.Int64 // see Relay.LimitGroupConnections

	mutex          sync.Mutex
	address        netip.Addr
	bootID         uint64
	bootedAt       time.Time
	suspendedTime  time.Duration // since the boot
	slewedTime     time.Duration // that an NTP client has added to the uptime since then
	calendarOffset time.Duration // from the bubble's time
}

func newMachine(network *network) *machine {
	m := &machine{network: network, address: network.allocateAddress()}
	m.boot(initialUptime)
	return m
}

func (m *machine) boot(uptime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bootID, m.bootedAt, m.suspendedTime, m.slewedTime = rand.Uint64()|1, time.Now().Add(-uptime), 0, 0
}

func (m *machine) getAddress() netip.Addr {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.address
}

func (m *machine) getBootID() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.bootID
}

// process is one run of a program on a machine. It implements relay.Clock and relay.Network.
//
// Goroutines cannot be stopped from outside, so a paused or killed process is cut off at the Platform instead. While it is
// paused, its clocks stand still, and its timers, disks and sockets wait. Once it is killed, they fail.
type process struct {
	*machine
	lifetime context.Context // ends when the process is killed
	kill     context.CancelFunc

	// The machine's mutex guards these.
	resumed  chan struct{} // nil unless the process is paused
	pausedAt time.Time
}

func (m *machine) newProcess() *process {
	p := &process{machine: m}
	p.lifetime, p.kill = context.WithCancel(context.Background())
	return p
}

func (p *process) isKilled() bool { return p.lifetime.Err() != nil }

func (p *process) isPaused() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.resumed != nil
}

func (p *process) pause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resumed == nil {
		p.resumed, p.pausedAt = make(chan struct{}), time.Now()
	}
}

// resume counts the pause as a suspend of the machine if isSuspend.
func (p *process) resume(isSuspend bool) {
	p.mutex.Lock()
	if p.resumed != nil {
		if isSuspend {
			p.suspendedTime += time.Since(p.pausedAt)
		}
		close(p.resumed)
		p.resumed = nil
	}
	p.mutex.Unlock()
	p.network.wakeConnections()
}

// waitUntilResumed returns false if the process is killed.
func (p *process) waitUntilResumed() (isRunning bool) {
	p.mutex.Lock()
	resumed := p.resumed
	p.mutex.Unlock()
	return p.waitUntilClosed(resumed)
}

// waitUntilClosed does not wait for a nil channel. It returns false if the process is killed.
func (p *process) waitUntilClosed(channel <-chan struct{}) (isRunning bool) {
	if channel != nil {
		select {
		case <-channel:
		case <-p.lifetime.Done():
		}
	}
	return !p.isKilled()
}

// ReadClocks implements relay.Clock.
func (p *process) ReadClocks() (runningTime time.Duration, calendar time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.resumed != nil {
		now = p.pausedAt
	}
	return now.Sub(p.bootedAt) - p.suspendedTime, now.Add(p.calendarOffset).Round(0)
}

// ReadSuspendedTime implements relay.Clock.
func (p *process) ReadSuspendedTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.suspendedTime
}

// ReadUptime implements relay.Clock.
func (p *process) ReadUptime() time.Duration {
	runningTime, _ := p.ReadClocks()
	return runningTime + p.ReadSuspendedTime()
}

// ReadRawUptime implements relay.Clock.
func (p *process) ReadRawUptime() time.Duration {
	uptime := p.ReadUptime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return uptime - p.slewedTime
}

// minTimerDelay lets virtual time advance while a node keeps asking for an immediate step.
const minTimerDelay = 10 * time.Microsecond

type timer struct {
	expiry *time.Timer
	close  context.CancelFunc
}

// NewTimer implements relay.Clock.
func (p *process) NewTimer(expire func() (suspend bool)) (relay.Timer, error) {
	ctx, cancel := context.WithCancel(p.lifetime)
	// It uses no timer channel. With -race, Go 1.26 crashes if two goroutines of a bubble read expired ones at once.
	expired := make(chan struct{}, 1)
	t := &timer{time.AfterFunc(time.Hour, func() { sendSignal(expired) }), cancel}
	t.expiry.Stop()
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-expired:
				if p.waitUntilResumed() {
					expire()
				}
			}
		}
	}()
	return t, nil
}

// sendSignal takes a channel with a capacity of 1.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (t *timer) Reset(delay time.Duration) { t.expiry.Reset(max(delay, minTimerDelay)) }

func (t *timer) Close() { t.close() }

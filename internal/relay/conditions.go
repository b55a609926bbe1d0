package relay

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/signal"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// conditionedOutput applies a test network's config.Conditions to outgoing datagrams.
// With the zero Conditions it passes them straight to the socket.
type conditionedOutput struct {
	*udp.Socket
	conditions config.Conditions
	blocked    map[netip.AddrPort]bool
	now        clock.Instant
	delayed    deque.Deque[delayedDatagram]
	payloads   bytes.Buffer // of delayed, back to back
}

type delayedDatagram struct {
	destination netip.AddrPort
	size        int
	due         clock.Instant
}

// Commit implements transport.Output.
func (o *conditionedOutput) Commit(destination netip.AddrPort, size int) {
	switch delay := o.conditions.RoundTrip.Duration / 2; {
	case o.blocked[destination], o.conditions.Loss > 0 && rand.Float64() < o.conditions.Loss:
	case delay > 0:
		o.payloads.Write(o.Reserve()[:size])
		o.delayed.PushBack(delayedDatagram{destination, size, o.now.Add(delay)})
	default:
		o.Socket.Commit(destination, size)
	}
}

func (o *conditionedOutput) getDeadline() clock.Instant {
	if o.delayed.Len() == 0 {
		return clock.Never
	}
	return o.delayed.Front().due
}

func (o *conditionedOutput) flush() {
	for o.getDeadline() <= o.now {
		datagram := o.delayed.PopFront()
		o.Socket.Commit(datagram.destination, copy(o.Reserve(), o.payloads.Next(datagram.size)))
	}
	o.Flush()
}

// conditionedLoader applies config.Conditions.EpochDelay.
type conditionedLoader struct {
	epoch.Loader
	driver *driver
}

// LoadEpoch implements epoch.Loader.
func (l conditionedLoader) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	time.AfterFunc(l.driver.output.conditions.EpochDelay.Duration, func() {
		l.driver.post(func(clock.Instant) { l.Loader.LoadEpoch(manifest, done) })
	})
}

// watchConditions loads the conditions now, and again on each config.ConditionsSignal.
// The caller holds the mutex.
func (r *Relay) watchConditions(ctx context.Context) error {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, config.ConditionsSignal)
	r.background.Go(func() {
		defer signal.Stop(signals)
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
				r.post(func(clock.Instant) {
					if err := r.loadConditions(); err != nil {
						r.fail(err)
					}
				})
			}
		}
	})
	return r.loadConditions()
}

func (r *Relay) loadConditions() error {
	conditions, err := r.directory.ReadConditions()
	if err != nil {
		return err
	}
	r.output.conditions, r.output.blocked = conditions, make(map[netip.AddrPort]bool, len(conditions.Blocked))
	for _, endpoint := range conditions.Blocked {
		r.output.blocked[endpoint] = true
	}
	return nil
}

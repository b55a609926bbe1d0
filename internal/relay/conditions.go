package relay

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// conditions is the form of config.Conditions that shards read. It is immutable.
type conditions struct {
	config.Conditions
	blocked map[netip.AddrPort]bool
}

// conditionedOutput applies a test network's conditions to a relay's outgoing datagrams.
// With the zero conditions it passes them straight to the socket.
type conditionedOutput struct {
	*udp.Sender
	conditions *atomic.Pointer[conditions]
	isClosing  bool // no timer would send a delayed datagram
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
	current := o.conditions.Load()
	switch delay := current.RoundTrip.Duration / 2; {
	case current.blocked[destination], current.Loss > 0 && rand.Float64() < current.Loss:
	case delay > 0 && !o.isClosing:
		o.payloads.Write(o.Reserve()[:size])
		o.delayed.PushBack(delayedDatagram{destination, size, o.now.Add(delay)})
	default:
		o.Sender.Commit(destination, size)
	}
}

// conditionedStreams keeps the fallback to TCP from crossing a test network's partition.
type conditionedStreams struct {
	transport.StreamOutput
	conditions *atomic.Pointer[conditions]
}

// SendDatagram implements transport.StreamOutput. It compares addresses, because an inbound connection has any port.
func (s conditionedStreams) SendDatagram(endpoint netip.AddrPort, datagram []byte, mayDial bool) {
	current := s.conditions.Load()
	isBlocked := slices.ContainsFunc(current.Blocked, func(blocked netip.AddrPort) bool { return blocked.Addr() == endpoint.Addr() })
	if !isBlocked && rand.Float64() >= current.Loss {
		s.StreamOutput.SendDatagram(endpoint, datagram, mayDial)
	}
}

func (o *conditionedOutput) getDeadline() clock.Instant {
	if o.delayed.Len() == 0 {
		return clock.Never
	}
	return o.delayed.Front().due
}

func (o *conditionedOutput) flush() {
	o.delayed.SetBaseCap(o.delayed.Cap()) // or it would shrink and grow with every burst
	for o.getDeadline() <= o.now {
		datagram := o.delayed.PopFront()
		o.Sender.Commit(datagram.destination, copy(o.Reserve(), o.payloads.Next(datagram.size)))
	}
	o.Flush()
}

// watchConditions loads the conditions now, and again on each config.ConditionsSignal.
func (r *Relay) watchConditions(ctx context.Context) error {
	signals := make(chan os.Signal, 1)
	stopWatching := r.platform.WatchConditions(signals)
	r.background.Go(func() {
		defer stopWatching()
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
				if err := r.loadConditions(); err != nil {
					r.fail(err)
				}
			}
		}
	})
	return r.loadConditions()
}

func (r *Relay) loadConditions() error {
	stored, err := r.directory.ReadConditions()
	if err != nil {
		return err
	}
	loaded := &conditions{stored, make(map[netip.AddrPort]bool, len(stored.Blocked))}
	for _, endpoint := range stored.Blocked {
		loaded.blocked[endpoint] = true
	}
	r.conditions.Store(loaded)
	return nil
}

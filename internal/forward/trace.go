package forward

import (
	"encoding/binary"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	traceTimeout        = 5 * time.Second
	maxConcurrentTraces = 16
)

// Hop is one relay's report about a traced request. It is a diagnostic, and is not authenticated.
type Hop struct {
	Index    int // 0 is the origin
	Relay    identity.RelayID
	Mode     route.Mode        // in which the request reached the relay
	Address  geometry.Address  // of the relay's hosted account that is closest to the target
	Distance geometry.Distance // from Address to the target; MaxDistance if the relay hosts none
	Elapsed  time.Duration     // from the start of the trace until the report returned
}

// Trace is the route that one request took.
type Trace struct {
	Hops    []Hop // ascending by Index; a lost report leaves a gap
	Arrived bool
	Failure Failure // 0 if the request arrived or timed out
}

// describeHop returns this relay's report, without Distance and Elapsed.
func (f *Forwarder) describeHop(held *epoch.Epoch, target graph.Index, hopIndex int, mode route.Mode) []byte {
	closest, hostsAccounts := f.topology.GetForwardingTable(held).FindClosestHosted(held.Addresses.Address(target))
	report := append([]byte{byte(hopIndex), byte(mode)}, f.config.Self[:]...)
	report = binary.LittleEndian.AppendUint32(report, uint32(closest.Address.Radius))
	report = binary.LittleEndian.AppendUint32(report, uint32(closest.Address.Angle))
	return wire.AppendBool(report, hostsAccounts)
}

func decodeHop(report []byte, target *geometry.Target) (Hop, error) {
	reader := wire.NewReader(report)
	hop := Hop{Index: int(reader.Uint8()), Mode: route.Mode(reader.Uint8()), Distance: geometry.MaxDistance}
	reader.Fill(hop.Relay[:])
	hop.Address = geometry.Address{Radius: geometry.Radius(reader.Uint32()), Angle: geometry.Angle(reader.Uint32())}
	if hop.Index > maxHops || hop.Mode > route.Recovery || hop.Address.Radius > geometry.DiskRadius {
		reader.Fail()
	}
	if reader.Bool() {
		hop.Distance = target.DistanceFrom(hop.Address)
	}
	return hop, reader.Finish()
}

func (f *Forwarder) replyToTrace(now clock.Instant, held *epoch.Epoch, packet *requestPacket) {
	f.Reply(now, f.makeReturnPath(packet), f.describeHop(held, packet.target, packet.path.count(), packet.progress.Mode))
}

// Tracer is the state machine that starts traces and collects their reports.
type Tracer struct {
	forwarder *Forwarder
	running   []*runningTrace // ascending by deadline
}

type runningTrace struct {
	Trace
	requestID uint64
	target    geometry.Target
	started   clock.Instant
	done      func(Trace)
}

// NewTracer returns the Tracer of forwarder.
func NewTracer(forwarder *Forwarder) *Tracer {
	tracer := &Tracer{forwarder: forwarder}
	forwarder.Register(ServiceTrace, tracer)
	return tracer
}

// Start routes an empty request to target, and calls done exactly once, possibly at once.
func (t *Tracer) Start(now clock.Instant, held *epoch.Epoch, target graph.Index, done func(Trace)) {
	if len(t.running) == maxConcurrentTraces {
		done(Trace{Failure: FailureOverloaded})
		return
	}
	requestID := t.forwarder.config.Random.Uint64()
	t.running = append(t.running, &runningTrace{
		requestID: requestID, target: geometry.NewTarget(held.Addresses.Address(target)), started: now, done: done,
	})
	t.HandleReply(now, requestID, t.forwarder.describeHop(held, target, 0, route.Greedy))
	if !t.forwarder.Send(now, Request{Service: ServiceTrace, Epoch: held, Target: target, RequestID: requestID}) {
		t.HandleFailure(now, requestID, FailureNoRoute)
	}
}

// HandleRequest implements Handler. The Forwarder answers traces itself.
func (t *Tracer) HandleRequest(clock.Instant, Arrival) {}

// HandleReply implements Handler.
func (t *Tracer) HandleReply(now clock.Instant, requestID uint64, payload []byte) {
	trace := t.findRunning(requestID)
	if trace == nil {
		return
	}
	hop, err := decodeHop(payload, &trace.target)
	if err != nil {
		t.forwarder.counters.malformed.Increment()
		return
	}
	offset, reported := slices.BinarySearchFunc(trace.Hops, hop, func(a, b Hop) int { return a.Index - b.Index })
	if !reported {
		hop.Elapsed = now.Sub(trace.started)
		trace.Hops = slices.Insert(trace.Hops, offset, hop)
	}
	trace.Arrived = trace.Arrived || hop.Distance == 0
	if last := len(trace.Hops) - 1; trace.Arrived && trace.Hops[last].Index == last {
		t.finish(trace)
	}
}

// HandleFailure implements Handler.
func (t *Tracer) HandleFailure(_ clock.Instant, requestID uint64, failure Failure) {
	if trace := t.findRunning(requestID); trace != nil && !trace.Arrived {
		trace.Failure = failure
		t.finish(trace)
	}
}

// Deadline returns when Advance is next needed.
func (t *Tracer) Deadline() clock.Instant {
	if len(t.running) == 0 {
		return clock.Never
	}
	return t.running[0].started.Add(traceTimeout)
}

// Advance ends the traces that timed out.
func (t *Tracer) Advance(now clock.Instant) {
	for t.Deadline() <= now {
		t.finish(t.running[0])
	}
}

func (t *Tracer) findRunning(requestID uint64) *runningTrace {
	for _, trace := range t.running {
		if trace.requestID == requestID {
			return trace
		}
	}
	return nil
}

func (t *Tracer) finish(trace *runningTrace) {
	t.running = slices.DeleteFunc(t.running, func(other *runningTrace) bool { return other == trace })
	trace.done(trace.Trace)
}

// Package forward carries requests across the mesh to the relay that hosts an account, and
// carries replies back along the same path.
package forward

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Service selects the Handler of a routed request.
type Service uint8

// The services that this program handles. It forwards the requests and responses of any other too.
const (
	// ServiceDelivery requests arrive at the relay that hosts the target, or fail.
	ServiceDelivery Service = iota
	// ServiceLookup requests arrive at the relay that hosts the target or, if there is none, at
	// the relay where routing ends: the one whose account is nearest to the target in angle.
	// The origin and the relays in Request.Avoid do not count.
	ServiceLookup
	// ServiceTrace requests are answered by every relay on the path.
	ServiceTrace
	// ServiceHint requests tell an origin that an absent target may have a route again.
	ServiceHint
	serviceLimit
)

// MaxPayloadSize is the size limit of a request or reply payload, in bytes.
const MaxPayloadSize = 32 << 10

// MaxAvoided is the length limit of Request.Avoid.
const MaxAvoided = 8

// Request is one attempt to reach an account's relay.
type Request struct {
	Service   Service
	Epoch     *epoch.Epoch
	Target    graph.Index
	RequestID uint64              // returned with the reply or failure; visible to transit relays
	Via       link.Peer           // if not NoPeer, the first hop, whatever its distance
	Home      link.Peer           // if not NoPeer, a relay that probably hosts Target; it counts as an entry for Target
	Scatter   bool                // start at a random peer, for a path unlike earlier attempts'
	VaryPath  bool                // every hop passes over one half of the relays where it can
	Avoid     []identity.RelayTag // relays that the attempt must not pass through
	Payload   []byte              // copied by Send

	// Variation selects the half for VaryPath. Values 2n and 2n+1 select complementary halves, so
	// one of those two attempts passes over any given relay. Equal values take the same path, with
	// Scatter too.
	Variation uint16

	// Unreliable saves the acknowledgement of each hop of a small request. The attempt is then
	// lost at a dead relay, instead of detoured. Such a lookup ends at the first relay that has an
	// entry for Target.
	Unreliable bool
}

// ReturnPath leads back to the origin of a request. It is an opaque value that may be retained.
type ReturnPath string

// Arrival is a request at its destination. Payload is valid only during HandleRequest.
type Arrival struct {
	Epoch   *epoch.Epoch
	Target  graph.Index
	Hops    int // 0 if the origin hosts the target
	Return  ReturnPath
	Payload []byte
}

// Failure says why an attempt did not arrive. It is a hint from an untrusted relay: another copy
// of the attempt may have arrived all the same.
type Failure uint8

// The causes of a negative acknowledgement. A Handler treats an unknown one like FailureNoRoute.
const (
	FailureNoRoute       Failure = iota + 1 // no unvisited neighbour is closer to the target
	FailureUnknownEpoch                     // a relay on the path does not hold the epoch
	FailureOverloaded                       // every usable next hop is over its budget
	FailureHopLimit                         // the attempt used up its hops or detours
	FailureTargetAbsent                     // the target's ring neighbour has no route to it, and watches for one
	FailureTargetCrowded                    // the same, and so many origins wait for it that their probes must be rare
	FailureUnsupported                      // a relay on the path lacks a required field, or the target's relay lacks the service
	failureLimit
)

// Handler receives the traffic of one Service. Replies and failures can be lost, repeated or
// forged, so a Handler runs its own timeouts and authenticates what it needs to trust.
type Handler interface {
	HandleRequest(now clock.Instant, arrival Arrival)
	HandleReply(now clock.Instant, requestID uint64, payload []byte)
	HandleFailure(now clock.Instant, requestID uint64, failure Failure)
}

// Sender is the service that a Forwarder offers to Handlers. Its methods never call a Handler:
// local arrivals, replies and failures are queued for the Forwarder's next Advance.
type Sender interface {
	// Send starts an attempt. It returns false if the request certainly reached no relay, this
	// one included; no failure is reported then.
	Send(now clock.Instant, request Request) bool
	// Reply returns payload to the origin of a request, without acknowledgement.
	Reply(now clock.Instant, path ReturnPath, payload []byte)
	// CheckPresence asks whether target has a route. If its relay answers, Config.HandleRouteChange is called.
	CheckPresence(now clock.Instant, held *epoch.Epoch, target graph.Index)
}

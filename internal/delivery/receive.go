package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// longQueueBytes of unopened requests are about a thousand key agreements, or 50 ms of one core. A relay that
// keeps up has far fewer, and one that does not may need ten times as long.
const longQueueBytes = 1 << 20

// receiver opens requests, and decides on their messages.
type receiver struct {
	*environment
	events          *eventLog
	storage         *storage
	replier         *replier
	sealer          *sealing.Sealer
	keyring         *sealing.Keyring
	receiveTransfer func(now clock.Instant, from *source, transfer *protocol.Transfer)

	early         earlyBuffer
	unopenedBytes int64
}

// source says who sent a request, and how to answer it.
type source struct {
	recipient    *account
	sender       identity.AccountID
	senderHandle string
	epochNumber  uint64
	hops         int
	route        replyRoute
}

// ParseSender is forward.Config.ParseSender.
func ParseSender(payload []byte) (graph.Index, error) {
	sender, _, err := sealing.ParseRequest(payload)
	return sender, err
}

func (r *receiver) handleRequest(now clock.Instant, arrival forward.Arrival) {
	if r.replier.isStalled(now) {
		r.replier.replyBusy(now, arrival.Return, r.counters.logStalled)
		return
	}
	snapshot := arrival.Epoch.Snapshot
	senderIndex, sealed, err := sealing.ParseRequest(arrival.Payload)
	if err != nil || uint64(senderIndex) >= uint64(snapshot.AccountCount()) {
		r.counters.malformed.Increment()
		return
	}
	recipient := r.findAccount(snapshot.ID(arrival.Target))
	pair := sealing.Pair{Remote: snapshot.PublicKey(senderIndex)}
	if recipient.isServed() {
		pair.Local = recipient.locate(arrival.Epoch).key
	}
	switch {
	case !r.isPromoted():
		r.replier.replyBusy(now, arrival.Return, r.counters.notReady)
		return
	case pair.Local == nil:
		r.replier.replyBusy(now, arrival.Return, r.counters.notHosted)
		return
	case pair.Remote.IsZero():
		r.counters.unauthentic.Increment()
		return
	}
	key, ready := r.keyring.GetKey(now, pair)
	binding := sealing.Binding{Epoch: arrival.Epoch.Tag, Sender: senderIndex, Recipient: arrival.Target}
	from := source{
		recipient: recipient, sender: snapshot.ID(senderIndex), senderHandle: snapshot.Handle(senderIndex),
		epochNumber: arrival.Epoch.Number, hops: arrival.Hops, route: replyRoute{binding: binding, key: key, path: arrival.Return},
	}
	if !ready && admission.ExceedsShare(recipient.getVolatile().unopenedBytes, r.unopenedBytes, r.limits.UnopenedBytes) {
		r.replier.replyBusy(now, arrival.Return, r.counters.unopenedFull)
		return
	}
	if !ready && r.unopenedBytes > longQueueBytes || r.log.IsBacklogged(now) {
		r.replier.reportQueued(now, arrival.Return) // see flow.Controller.RecordQueueReport
	}
	if ready {
		r.openRequest(now, &from, sealed)
	} else {
		r.queueUnopened(from, pair, sealed)
	}
}

// queueUnopened keeps a request until a worker has derived its key.
func (r *receiver) queueUnopened(from source, pair sealing.Pair, sealed sealing.Sealed) {
	volatile, charge := from.recipient.getVolatile(), state.ComputeCharge(len(sealed))
	volatile.unopenedBytes += charge
	r.unopenedBytes += charge
	copied := slices.Clone(sealed)
	r.keyring.AwaitKey(pair, func(now clock.Instant, key sealing.Key) {
		volatile.unopenedBytes -= charge
		r.unopenedBytes -= charge
		from.route.key = key
		if from.recipient.isServed() {
			r.openRequest(now, &from, copied)
		}
	})
}

func (r *receiver) openRequest(now clock.Instant, from *source, sealed sealing.Sealed) {
	if from.route.key.IsZero() {
		r.counters.unauthentic.Increment()
		return
	}
	plaintext, err := r.sealer.OpenRequest(from.route.key, from.route.binding, sealed)
	switch request := &r.buffers.request; {
	case err != nil:
		r.counters.unauthentic.Increment()
	case request.Decode(plaintext, from.epochNumber) != nil:
		r.counters.malformed.Increment()
	case request.Kind == protocol.KindUnknown:
		r.counters.unsupported.Increment()
		r.replier.queueAnswer(now, from, protocol.Sequence{}, protocol.Answer{ID: request.KeyQuery.ID, Sequence: request.KeyQuery.Sequence, Verdict: protocol.VerdictUnknownKind})
	case request.Kind == protocol.KindKeyQuery:
		r.answerKeyQuery(now, from, &request.KeyQuery)
	case request.Kind == protocol.KindTransfer:
		r.receiveTransfer(now, from, &request.Transfer)
	case request.Kind == protocol.KindFence:
		r.receiveFence(now, from, &request.Cancels[0])
	case request.Kind == protocol.KindCancel || request.Kind == protocol.KindSelectiveCancel:
		r.receiveCancels(now, from, request.Kind, request.Cancels)
	default:
		r.learnSenderHome(now, from, &request.Message)
		r.receiveMessage(now, from, &request.Message)
	}
}

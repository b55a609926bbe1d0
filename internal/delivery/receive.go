package delivery

import (
	"slices"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// longQueueBytes of unopened requests are about a thousand key agreements, or 50 ms of one core. A relay that
// keeps up has far fewer, and one that does not may need ten times as long.
const longQueueBytes = 1 << 20

// inbox is the receiving half of the relay.
type inbox struct {
	pairs         *dedup.Table
	eventCount    int
	ledger        quota.Ledger
	unopenedBytes int64
	early         map[dedup.Key]*earlyQueue
	earlyOrder    deque.Deque[*earlyQueue] // by creation; some have been drained
	earlyBytes    int64
}

func newInbox(limits *Limits) inbox {
	return inbox{pairs: dedup.NewTable(limits.Retention.Duration + tickInterval), early: map[dedup.Key]*earlyQueue{}}
}

// getEventBytes returns the charges of the events in all mailboxes.
func (b *inbox) getEventBytes() int64 {
	return b.ledger.Total()[quota.ClassReceived] + b.ledger.Total()[quota.ClassOwn]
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

// HandleRequest implements forward.Handler.
func (e *Engine) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	snapshot := arrival.Epoch.Snapshot
	senderIndex, sealed, err := sealing.ParseRequest(arrival.Payload)
	if err != nil || uint64(senderIndex) >= uint64(snapshot.AccountCount()) {
		e.counters.malformed.Increment()
		return
	}
	recipient := e.accounts.byID[snapshot.ID(arrival.Target)]
	pair := sealing.Pair{Remote: snapshot.PublicKey(senderIndex)}
	if recipient.isServed() {
		pair.Local = recipient.locate(arrival.Epoch).key
	}
	switch {
	case !e.isRecovered():
		e.replyBusy(now, arrival.Return, e.counters.notReady)
		return
	case pair.Local == nil:
		e.replyBusy(now, arrival.Return, e.counters.notHosted)
		return
	case pair.Remote.IsZero():
		e.counters.unauthentic.Increment()
		return
	}
	key, ready := e.keyring.GetKey(now, pair)
	binding := sealing.Binding{Epoch: arrival.Epoch.Tag, Sender: senderIndex, Recipient: arrival.Target}
	from := source{
		recipient: recipient, sender: snapshot.ID(senderIndex), senderHandle: snapshot.Handle(senderIndex),
		epochNumber: arrival.Epoch.Number, hops: arrival.Hops, route: replyRoute{binding: binding, key: key, path: arrival.Return},
	}
	if !ready && exceedsShare(recipient.getState().unopenedBytes, e.inbox.unopenedBytes, e.limits.UnopenedBytes) {
		e.replyBusy(now, arrival.Return, e.counters.unopenedFull)
		return
	}
	if !ready && e.inbox.unopenedBytes > longQueueBytes || e.log.IsBacklogged(now) {
		e.network.Reply(now, arrival.Return, nil) // see flow.Controller.RecordQueueReport
	}
	if ready {
		e.openRequest(now, &from, sealed)
	} else {
		e.queueUnopened(now, from, pair, sealed)
	}
}

// queueUnopened keeps a request until a worker has derived its key.
func (e *Engine) queueUnopened(now clock.Instant, from source, pair sealing.Pair, sealed sealing.Sealed) {
	state, charge := from.recipient.getState(), computeCharge(len(sealed))
	state.unopenedBytes += charge
	e.inbox.unopenedBytes += charge
	copied := slices.Clone(sealed)
	e.keyring.AwaitKey(pair, func(now clock.Instant, key sealing.Key) {
		state.unopenedBytes -= charge
		e.inbox.unopenedBytes -= charge
		if from.route.key = key; from.recipient.isServed() {
			e.openRequest(now, &from, copied)
		}
	})
}

func (e *Engine) openRequest(now clock.Instant, from *source, sealed sealing.Sealed) {
	if from.route.key.IsZero() {
		e.counters.unauthentic.Increment()
		return
	}
	plaintext, err := e.sealer.OpenRequest(from.route.key, from.route.binding, sealed)
	switch request := &e.buffers.request; {
	case err != nil:
		e.counters.unauthentic.Increment()
	case request.Decode(plaintext, from.epochNumber) != nil:
		e.counters.malformed.Increment()
	case len(request.Cancels) > 0:
		e.receiveCancels(now, from, request.Cancels)
	default:
		e.learnSenderHome(now, from, &request.Message)
		e.receiveMessage(now, from, &request.Message)
	}
}

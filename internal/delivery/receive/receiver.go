package receive

import (
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// longAgreementDelay is that of a thousand key agreements on a relay that keeps up. A longer wait could outlast the sender's timeout.
const longAgreementDelay = 200 * time.Millisecond

// Receiver opens requests, decides on their messages, and answers them. It is not safe for concurrent use.
type Receiver struct {
	*environment
	replier replier

	isStarted           bool
	deferrals           deferralGate
	early               earlyBuffer
	refusals            refusalCache
	contents            protocol.ContentCache
	unopenedBytes       int64
	unopenedByRecipient map[*state.Account]int64

	// Scratch space. The arguments of Host are kept here, because an interface would move them to the heap.
	request      protocol.Request
	record       record.Record
	accepted     [1]dedup.Accepted
	senderHandle []byte
	rows         graph.RowReader
}

// New returns a Receiver that tells all senders to try again until Start.
func New(config Config) *Receiver {
	shared := &environment{
		state: config.State, log: config.Log, readPage: config.ReadPage,
		host: config.Host, epochs: config.Epochs, shortcuts: config.Shortcuts, network: config.Network,
		sealer: config.Sealer, keyring: config.Keyring, load: config.Load, wall: config.Wall, limits: config.Limits, counters: registerCounters(&config),
	}
	return &Receiver{
		environment: shared, replier: replier{environment: shared},
		early: earlyBuffer{queues: map[dedup.Key]*earlyQueue{}}, unopenedByRecipient: map[*state.Account]int64{},
	}
}

// Start lets the Receiver append. The state must reflect the whole log.
func (r *Receiver) Start() { r.isStarted = true }

// HandleLogProgress releases the final answers whose records precede committed, for FlushAnswers.
func (r *Receiver) HandleLogProgress(committed store.Position) { r.replier.committed = committed }

// HandleResume follows a pause of the relay, which says nothing about its log.
func (r *Receiver) HandleResume(now clock.Instant) { r.replier.resumedAt = now }

// HasAnswersToFlush reports whether FlushAnswers would send anything.
func (r *Receiver) HasAnswersToFlush() bool { return r.replier.hasAnswersToFlush() }

// FlushAnswers sends every answer that is due, and combines those of one pair.
func (r *Receiver) FlushAnswers(now clock.Instant) { r.replier.flushAnswers(now) }

// ConfirmTransfer answers the request of Host.ReceiveTransfer once its records are committed.
func (r *Receiver) ConfirmTransfer(now clock.Instant, from *Source, id message.ID) {
	r.replier.queueAnswer(now, from, protocol.Sequence{}, protocol.Answer{ID: id, Verdict: protocol.VerdictDelivered})
}

// HasUnansweredRequests reports whether a request waits for a key agreement, or its answer for a commit.
func (r *Receiver) HasUnansweredRequests() bool {
	return r.unopenedBytes > 0 || r.replier.final.Len() > 0
}

// EarlyBytes returns the charges of the messages that wait for their predecessors.
func (r *Receiver) EarlyBytes() int64 { return r.early.bytes }

// Source says who sent a request, and how to answer it.
type Source struct {
	recipient    *state.Account
	sender       identity.AccountID
	senderHandle string
	epochNumber  uint64
	hops         int
	route        replyRoute
}

// NewLocalSource returns the Source of a request from an account of this log, which is not sealed. Its answers go to
// Host.HandleLocalAnswer with conversation. Only a message needs senderHandle.
func NewLocalSource(recipient *state.Account, sender identity.AccountID, senderHandle string, epochNumber uint64, conversation any) Source {
	return Source{recipient: recipient, sender: sender, senderHandle: senderHandle, epochNumber: epochNumber, route: replyRoute{local: conversation}}
}

// Recipient returns the hosted account that the request is for.
func (s *Source) Recipient() *state.Account { return s.recipient }

// Sender returns the authenticated sender.
func (s *Source) Sender() identity.AccountID { return s.sender }

// HandleRequest takes a sealed request from the mesh.
func (r *Receiver) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	if protocol.IsConfirmation(arrival.Payload) { // of an attempt that was discarded
		return
	}
	if r.replier.isStalled(now, len(arrival.Payload)) {
		r.replier.replyBusy(now, arrival.Return, r.counters.logStalled)
		return
	}
	r.replier.takenBytes += uint64(len(arrival.Payload))
	snapshot := arrival.Epoch.Snapshot
	senderIndex, sealed, err := sealing.ParseRequest(arrival.Payload)
	if err != nil || uint64(senderIndex) >= uint64(snapshot.AccountCount()) {
		r.counters.malformed.Increment()
		return
	}
	recipient := r.state.FindAccount(snapshot.ID(arrival.Target))
	pair := sealing.Pair{Remote: snapshot.PublicKey(senderIndex)}
	if recipient != nil && recipient.IsServed() {
		pair.Local = r.host.FindListedKey(recipient, arrival.Epoch)
	}
	switch {
	case !r.isStarted:
		r.replier.replyBusy(now, arrival.Return, r.counters.notReady)
		return
	case pair.Local == nil:
		r.replier.replyBusy(now, arrival.Return, r.counters.notHosted)
		return
	case pair.Remote.IsZero():
		r.counters.unauthentic.Increment()
		return
	}
	if !r.deferrals.admitRequest(now, sealing.IsDeferrable(arrival.Payload), r.load.GetLocalCongestion(now).IsPresent()) {
		r.counters.deferred.Increment()
		r.network.Reply(now, arrival.Return, sealing.NewDeferralReply())
		return
	}
	key, ready := r.keyring.GetKey(now, pair)
	binding := sealing.Binding{Epoch: arrival.Epoch.Tag, Sender: senderIndex, Recipient: arrival.Target}
	from := Source{
		recipient: recipient, sender: snapshot.ID(senderIndex), senderHandle: snapshot.Handle(senderIndex),
		epochNumber: arrival.Epoch.Number, hops: arrival.Hops, route: replyRoute{binding: binding, key: key, path: arrival.Return},
	}
	if !ready && admission.ExceedsShare(r.unopenedByRecipient[recipient], r.unopenedBytes, r.limits.UnopenedBytes) {
		r.replier.replyBusy(now, arrival.Return, r.counters.unopenedFull)
		return
	}
	if !ready && r.keyring.GetQueueDelay() > longAgreementDelay || r.log.IsBacklogged(now) {
		r.replier.reportQueued(now, arrival.Return) // see flow.Controller.RecordQueueReport
	}
	if ready {
		r.loadAndOpen(now, &from, sealed)
	} else {
		r.queueUnopened(from, pair, sealed)
	}
}

// queueUnopened keeps a request until a worker has derived its key.
func (r *Receiver) queueUnopened(from Source, pair sealing.Pair, sealed sealing.Sealed) {
	charge := state.ComputeCharge(len(sealed))
	r.unopenedByRecipient[from.recipient] += charge
	r.unopenedBytes += charge
	copied := slices.Clone(sealed)
	r.keyring.AwaitKey(pair, func(now clock.Instant, key sealing.Key) {
		if r.unopenedByRecipient[from.recipient] -= charge; r.unopenedByRecipient[from.recipient] == 0 {
			delete(r.unopenedByRecipient, from.recipient)
		}
		r.unopenedBytes -= charge
		from.route.key = key
		if from.recipient.IsServed() {
			r.loadAndOpen(now, &from, copied)
		}
	})
}

func (r *Receiver) openRequest(now clock.Instant, from *Source, sealed sealing.Sealed) {
	if from.route.key.IsZero() {
		r.counters.unauthentic.Increment()
		return
	}
	plaintext, err := r.sealer.OpenRequest(from.route.key, from.route.binding, sealed)
	if err != nil {
		r.counters.unauthentic.Increment()
		return
	}
	request := &r.request
	switch err := request.Decode(plaintext, from.epochNumber, r.epochs.FindByNumber(from.epochNumber)); {
	case errors.Is(err, protocol.ErrEpochDropped): // while it waited for its key
	case err != nil:
		r.counters.malformed.Increment()
	case request.Kind == protocol.KindUnknown:
		r.counters.unsupported.Increment()
		r.replier.queueAnswer(now, from, protocol.Sequence{}, protocol.Answer{ID: request.KeyQuery.ID, Sequence: request.KeyQuery.Sequence, Verdict: protocol.VerdictUnknownKind})
	case request.Kind == protocol.KindKeyQuery:
		r.answerKeyQuery(now, from, &request.KeyQuery)
	case request.Kind == protocol.KindEphemeral:
		r.ReceiveEphemeral(now, from, &request.Ephemeral)
	case request.Kind == protocol.KindTransfer:
		r.host.ReceiveTransfer(now, *from, &request.Transfer)
	case request.Kind == protocol.KindCutoff:
		r.ReceiveCutoff(now, from, &request.Cancels[0])
	case request.Kind == protocol.KindCancel || request.Kind == protocol.KindSelectiveCancel:
		r.ReceiveCancels(now, from, request.Kind, request.Cancels)
	default:
		r.receiveAttempt(now, from, &request.Message)
	}
}

// receiveAttempt takes the decoded message of a sealed request.
func (r *Receiver) receiveAttempt(now clock.Instant, from *Source, attempt *protocol.Message) {
	switch err := r.contents.CompleteMessage(from.sender, attempt); {
	case errors.Is(err, protocol.ErrContentMissing):
		r.counters.contentMissing.Increment()
		r.discardAttempt(now, from, attempt)
	case err != nil || !attempt.IsAddressedTo(from.recipient.ID()):
		r.counters.malformed.Increment()
	case attempt.Nonce != 0:
		r.learnSenderHome(now, from, attempt)
		r.counters.tentativeDiscarded.Increment()
		r.discardAttempt(now, from, attempt)
	default:
		r.learnSenderHome(now, from, attempt)
		r.ReceiveMessage(now, from, attempt)
	}
}

// learnSenderHome takes an authenticated message. A retry would count as a later message of its conversation.
func (r *Receiver) learnSenderHome(now clock.Instant, from *Source, received *protocol.Message) {
	if received.Attempt == 1 {
		from.route.isOfferingLink = r.shortcuts.RecordMessage(now, from.sender, received.Home, from.hops)
	}
}

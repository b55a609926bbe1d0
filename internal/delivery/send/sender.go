package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Config is everything that a Sender uses.
type Config struct {
	Environment *core.Environment
	Events      *core.EventLog
	Network     forward.Sender
	Sealer      *sealing.Sealer
	Keyring     *sealing.Keyring
	Admission   core.Admission
}

// Storage decides whether an account may store one more message, and whether that counts in its second share.
type Storage interface {
	CheckStorage(now clock.Instant, owner *core.Account, recipient identity.AccountID, size int, hasAutoRetry bool) (isInSecondShare bool, err error)
	// GetRefusalLimit returns how many bytes of deliveries that have failed at once an account may store.
	GetRefusalLimit() int64
}

// Saved messages get a turn in proportion to the time since the last. Between two turns a saturated shard takes
// thousands of sends and receipts, and with a fixed turn it would start more messages than it transmits.
const timePerStep, maxStepsPerAdvance = 10 * time.Microsecond, 4096

// Sender takes the messages of all hosted accounts from their submission to their outcome. It is not safe for concurrent use.
type Sender struct {
	sentAt clock.Instant // of the latest SendMessages

	*core.Environment
	events     *core.EventLog
	scheduler  *scheduler
	outbox     *outbox
	dispatcher *dispatcher
	submitter  *submitter
	shutdown   bindingShutdown
	*prefetcher
}

// New returns a Sender that needs Connect before its first message. Each part uses only those that are built before it.
func New(config Config) *Sender {
	shared, events := config.Environment, config.Events
	scheduler := newScheduler(shared)
	outbox := &outbox{Environment: shared, events: events, scheduler: scheduler, refusedBytes: map[*core.Account]int64{}}
	transmitter := &transmitter{
		Environment: shared, events: events, scheduler: scheduler, outbox: outbox,
		network: config.Network, sealer: config.Sealer, keyring: config.Keyring,
	}
	return &Sender{
		Environment: shared, events: events, scheduler: scheduler, outbox: outbox,
		dispatcher: &dispatcher{Environment: shared, events: events, scheduler: scheduler, outbox: outbox, transmitter: transmitter},
		submitter:  &submitter{Environment: shared, events: events, scheduler: scheduler, outbox: outbox, keyring: config.Keyring, admission: config.Admission},
		prefetcher: &prefetcher{Environment: shared, events: events, scheduler: scheduler, outbox: outbox, keyring: config.Keyring},
	}
}

// GetStateHost returns what allocates the accounts and messages of the state, with space for their volatile parts.
func (s *Sender) GetStateHost() state.Host { return s.outbox }

// Connect supplies the parts that need the state: local takes the messages for accounts of the same log.
func (s *Sender) Connect(local *receive.Receiver, storage Storage) {
	s.dispatcher.transmitter.local, s.submitter.storage = local, storage
}

// Submit is message.Service.Submit for an authenticated sender.
func (s *Sender) Submit(now clock.Instant, sender *core.Account, request *message.Submission, done func(message.Saved, error)) {
	if request.IsEphemeral {
		done(message.Saved{}, ephemeralSender{s.submitter, s.dispatcher.transmitter}.submitEphemeral(now, sender, request))
		return
	}
	s.submitter.submitMessage(now, sender, request, done)
}

// Retry is message.Service.Retry for an authenticated sender.
func (s *Sender) Retry(now clock.Instant, sender *core.Account, id message.ID, done func(message.Saved, error)) {
	s.submitter.retryMessage(now, sender, id, done)
}

// GetStatus is message.Service.GetStatus for an authenticated sender.
func (s *Sender) GetStatus(sender *core.Account, id message.ID) (message.Status, error) {
	return s.outbox.describeMessage(sender, id)
}

// HandleReply takes a recipient's sealed reply.
func (s *Sender) HandleReply(now clock.Instant, reply Reply) {
	s.dispatcher.handleReply(now, reply.CorrelationID, reply.Payload)
}

// HandleFailure takes a report that a request has not reached its recipient.
func (s *Sender) HandleFailure(now clock.Instant, correlationID uint64, failure forward.Failure) {
	s.dispatcher.handleFailure(now, correlationID, failure)
}

// HandleLocalAnswer is receive.Host.HandleLocalAnswer.
func (s *Sender) HandleLocalAnswer(now clock.Instant, local any, watermark protocol.Sequence, answer protocol.Answer) {
	s.dispatcher.applyAnswer(now, local.(*conversation), watermark, &answer)
}

// HandleReturnHint probes a recipient that may be reachable again.
func (s *Sender) HandleReturnHint(now clock.Instant, recipient identity.AccountID) {
	s.scheduler.applyReturnHint(now, recipient)
}

// HandleHomeReturn takes the news that the channel to the shard with tag is new, or has ended a long silence.
func (s *Sender) HandleHomeReturn(now clock.Instant, tag identity.RelayTag, isNewChannel bool) {
	s.scheduler.applyHomeReturn(now, tag, isNewChannel)
}

// HandleResume takes the sends that follow a pause of the relay for a burst, and no overload.
func (s *Sender) HandleResume(now clock.Instant) { s.scheduler.admission.RecordResume(now) }

// HandlePublication follows the commit of an event with that correlation ID, after which its conversation may go on or end.
func (s *Sender) HandlePublication(now clock.Instant, correlationID uint64) {
	if c := s.scheduler.findByCorrelationID(correlationID); c != nil {
		if len(c.unsettled) > 0 || c.cancellationEnd != 0 {
			s.scheduler.markReady(c)
		}
		s.scheduler.closeIfFinished(now, c)
	}
}

// HandleLogProgress schedules the messages that are now committed.
func (s *Sender) HandleLogProgress(now clock.Instant, committed store.Position) {
	s.scheduler.releaseCommitted(now, committed)
}

// ExpireMessages gives the failure notices that are due. It precedes SendMessages.
func (s *Sender) ExpireMessages(now clock.Instant) { s.outbox.expireMessages(now) }

// SendMessages saves the queued submissions, and sends the requests that flow control allows.
func (s *Sender) SendMessages(now clock.Instant) {
	s.submitter.saveQueuedSubmissions(now)
	maxSteps := int(min(core.StepsPerAdvance+now.Sub(s.sentAt)/timePerStep, maxStepsPerAdvance))
	s.sentAt = now
	s.dispatcher.serveConversations(now, maxSteps)
	s.dispatcher.sendRequests(now, maxSteps)
}

// Deadline returns when ExpireMessages and SendMessages are next needed.
func (s *Sender) Deadline() clock.Instant {
	return min(s.scheduler.getDeadline(), s.submitter.getDeadline())
}

// HasMessagesInFlight reports whether a submission is queued, or a message for a reachable destination is pending.
func (s *Sender) HasMessagesInFlight() bool {
	return s.scheduler.admission.Total().CountActive() > 0 || s.submitter.submissions.senders.Len() > 0
}

// SenderStatus counts what a Sender holds.
type SenderStatus struct {
	PendingMessages, WaitingMessages, UnsettledMessages, Destinations int
	Flow                                                              flow.Status
}

// Status describes the Sender in constant time.
func (s *Sender) Status() SenderStatus {
	pending := s.scheduler.admission.Total()
	return SenderStatus{
		PendingMessages: pending.Len(), WaitingMessages: pending.CountWaiting(), UnsettledMessages: s.outbox.unsettledCount,
		Destinations: s.scheduler.destinations.Len(), Flow: s.scheduler.flow.Status(),
	}
}

// ExpireOutcomes forgets old failed and delivered messages, to free storage.
func (s *Sender) ExpireOutcomes(now clock.Instant) { s.outbox.expireOutbox(now) }

// MeasureSecondShare returns what counts against the second share of sender, which is of allowance bytes, for a message to recipient.
func (s *Sender) MeasureSecondShare(sender *core.Account, recipient identity.AccountID, allowance int64) int64 {
	return s.outbox.measureSecondShare(sender, recipient, allowance)
}

// EstimateQueuedCharge returns what sender will be charged for its submissions that wait for the log.
func EstimateQueuedCharge(sender *core.Account) int64 {
	return getSenderState(sender).submissions.estimateQueuedCharge()
}

// EmitMessage restates a pending or failed message, for compaction or an export.
func (s *Sender) EmitMessage(now clock.Instant, retained *state.Message, emit state.Emit) error {
	return s.outbox.emitMessage(now, toOutgoing(retained), emit)
}

// Reply is a sealed reply, and the correlation ID of its request.
type Reply struct {
	CorrelationID uint64
	Payload       []byte
}

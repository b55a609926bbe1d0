package history

import (
	"iter"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// observer turns what a client sees into records. All times are measured from the start of the trace.
type observer struct {
	workload *workload.Workload
	emit     func(Record)
	body     []byte // scratch space for the expected body
	hasLists bool
}

// Batch collects observations for a later Recorder.Commit, so that concurrent clients need not
// wait for the checker. It is not safe for concurrent use.
type Batch struct {
	observer
	records []Record
}

// NewBatch returns an empty batch for a run of load.
func NewBatch(load *workload.Workload) *Batch {
	batch := &Batch{}
	batch.observer = observer{workload: load, hasLists: load.HasLists(), emit: func(record Record) { batch.records = append(batch.records, record) }}
	return batch
}

// RecordSaved records a relay's confirmation that a message is durable.
func (o *observer) RecordSaved(now time.Duration, number Number, saved message.Saved) {
	o.emit(Record{Kind: KindSaved, Time: now, Message: number, ID: takeFingerprint(saved.ID), Epoch: saved.Epoch})
}

// RecordRefused records that a message was not and will not be sent: its relay refused it, was
// down, or does not exist.
func (o *observer) RecordRefused(now time.Duration, number Number, cause string) {
	o.emit(Record{Kind: KindRefused, Time: now, Message: number, Text: cause, Flag: true})
}

// RecordUnconfirmed records that a send ended without a definite reply, so it may have been saved.
func (o *observer) RecordUnconfirmed(now time.Duration, number Number, cause string) {
	o.emit(Record{Kind: KindRefused, Time: now, Message: number, Text: cause})
}

// RecordEvent records an entry of account's event stream. It does not retain event.
func (o *observer) RecordEvent(now time.Duration, account workload.Account, event *message.Event) {
	record := Record{Time: now, Account: account, ID: takeFingerprint(event.ID)}
	switch event.Type {
	case message.EventMessage:
		record.Kind, record.Message = KindReceived, o.IdentifyDelivery(&event.Content, account)
		record.Peer, record.Epoch, record.Value = o.resolveSender(record.Message, event.Peer), event.Epoch, uint64(event.Hops)
		record.Flag = record.Message != NoNumber && !o.isIntact(record.Message, event)
		o.emit(record)
	case message.EventSent: // states the same as the reply, which may have been lost
		for number := range o.ListRows(o.IdentifyContent(&event.Content)) {
			o.RecordSaved(now, number, message.Saved{ID: event.ID, Epoch: event.Epoch})
		}
	default:
		record.Kind, record.Value = KindNotice, uint64(classifyNotice(event))
		if o.hasLists {
			record.Peer = o.workload.FindAccount(event.Peer)
			record.Flag = record.Peer != workload.NoAccount
		}
		o.emit(record)
	}
}

// ListRows yields the rows of the message that has the row number, which may be NoNumber.
func (o *observer) ListRows(number Number) iter.Seq[Number] {
	return func(yield func(Number) bool) {
		if number == NoNumber {
			return
		}
		for row, end := o.workload.FindMessageRows(int(number)); row < end && yield(Number(row)); {
			row++
		}
	}
}

// IdentifyDelivery is IdentifyContent, but returns the row of recipient if the message has one.
func (o *observer) IdentifyDelivery(content *message.Content, recipient workload.Account) Number {
	first := o.IdentifyContent(content)
	for number := range o.ListRows(first) {
		if o.workload.Trace[number].Recipient == recipient {
			return number
		}
	}
	return first
}

// IdentifyContent returns the first row of the recorded send that content belongs to, or NoNumber.
func (o *observer) IdentifyContent(content *message.Content) Number {
	if row, ok := parseRow(content); ok {
		if index, found := o.workload.FindRow(row); found {
			return Number(index)
		}
	}
	return NoNumber
}

// resolveSender finds the account called handle, trying the sender of message number first.
func (o *observer) resolveSender(number Number, handle string) workload.Account {
	if number != NoNumber {
		if sender := o.workload.Trace[number].Sender; o.workload.Handles[sender] == handle {
			return sender
		}
	}
	return o.workload.FindAccount(handle)
}

func (o *observer) isIntact(number Number, event *message.Event) bool {
	start, end := o.workload.FindMessageRows(int(number))
	expected := BuildMessageContent(o.body, o.workload, start)
	o.body = expected.Body
	if end-start == 1 || event.NamedRecipients == nil {
		return isSameContent(&expected, &event.Content) && end-start == 1 && event.NamedRecipients == nil
	}
	return isSameContent(&expected, &event.Content) &&
		slices.EqualFunc(event.NamedRecipients.Names, o.workload.Trace[start:end], func(name string, send workload.Send) bool { return name == o.workload.Handles[send.Recipient] })
}

// RecordRelayDown records that a relay was killed or paused.
func (o *observer) RecordRelayDown(now time.Duration, relay int) {
	o.emit(Record{Kind: KindAvailability, Time: now, Value: uint64(relay)})
}

// RecordRelayUp records that a relay was resumed, or became ready after a restart.
func (o *observer) RecordRelayUp(now time.Duration, relay int) {
	o.emit(Record{Kind: KindAvailability, Time: now, Value: uint64(relay), Flag: true})
}

// RecordPartition records that relays are cut off from all others in at least one direction. It
// replaces the previous partition, so an empty list records a heal.
func (o *observer) RecordPartition(now time.Duration, relays []int) {
	o.emit(Record{Kind: KindPartition, Time: now, Relays: relays})
}

// RecordCursor records the position in account's events, for GetCursor after ResumeRecorder.
func (o *observer) RecordCursor(now time.Duration, account workload.Account, cursor string) {
	o.emit(Record{Kind: KindCursor, Time: now, Account: account, Text: cursor})
}

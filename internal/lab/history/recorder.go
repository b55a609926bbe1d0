package history

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Recorder checks observations as they arrive, and optionally writes them to a history file. All
// times are measured from the start of the trace. It is not safe for concurrent use. After an
// error it ignores further observations, and Flush and Finish return that error.
type Recorder struct {
	workload *workload.Workload
	ledger   *ledger
	output   io.Writer
	block    []byte
	body     []byte // scratch space for the expected body
	err      error
}

func buildHeader(load *workload.Workload) Header {
	return Header{RelayCount: load.RelayCount, Homes: load.Homes, Shard: load.Shard}
}

// NewRecorder starts the history of a run of load. If output is nil, no file is written.
func NewRecorder(load *workload.Workload, output io.Writer) *Recorder {
	header := buildHeader(load)
	recorder := &Recorder{workload: load, ledger: newLedger(header), output: output, block: make([]byte, blockHeaderSize)}
	if output != nil {
		_, recorder.err = output.Write(encodePreamble(&header))
	}
	return recorder
}

// ResumeRecorder continues the history in file, whose writer was killed during a run of load.
func ResumeRecorder(load *workload.Workload, file *os.File) (*Recorder, error) {
	reader, err := NewReader(file)
	if err != nil {
		return nil, err
	}
	if reader.Header.Shard != load.Shard || !slices.Equal(reader.Header.Homes, load.Homes) {
		return nil, errors.New("history belongs to another workload or shard")
	}
	recorder := NewRecorder(load, nil)
	if err := reader.VisitRecords(recorder.ledger.apply); !errors.Is(err, ErrTruncated) {
		return nil, cmp.Or(err, errors.New("history is already complete"))
	}
	if err := file.Truncate(reader.validSize); err != nil {
		return nil, err
	}
	recorder.output = file
	_, err = file.Seek(reader.validSize, io.SeekStart)
	return recorder, err
}

func (r *Recorder) add(record *Record) {
	if r.err != nil {
		return
	}
	record.Time = max(record.Time, 0) / time.Microsecond * time.Microsecond
	if r.err = r.ledger.apply(record); r.output != nil {
		r.block = appendRecord(r.block, record)
	}
}

// Flush writes buffered records as one block, which a later ResumeRecorder reads either whole or
// not at all. RecordSend and Finish are the only other methods that write.
func (r *Recorder) Flush() error {
	if r.err == nil && len(r.block) > blockHeaderSize {
		_, r.err = r.output.Write(sealBlock(r.block))
	}
	r.block = r.block[:blockHeaderSize]
	return r.err
}

// RecordSend records that the next row of the trace is due, and returns its index in the trace.
// stranger says that neither of its accounts follows the other.
func (r *Recorder) RecordSend(stranger bool) Number {
	if len(r.block) >= targetBlockSize {
		_ = r.Flush() // the error is retained
	}
	number := Number(r.SendCount())
	send := r.workload.Trace[number]
	r.add(&Record{
		Kind: KindSend, Time: send.Offset(), Account: send.Sender, Peer: send.Recipient,
		Value: uint64(send.BodySize), Flag: stranger,
	})
	return number
}

// RecordSaved records a relay's confirmation that a message is durable.
func (r *Recorder) RecordSaved(now time.Duration, number Number, saved message.Saved) {
	r.add(&Record{Kind: KindSaved, Time: now, Message: number, ID: takeFingerprint(saved.ID), Epoch: saved.Epoch})
}

// RecordRefused records that a message was not and will not be sent: its relay refused it, was
// down, or does not exist.
func (r *Recorder) RecordRefused(now time.Duration, number Number, cause string) {
	r.add(&Record{Kind: KindRefused, Time: now, Message: number, Text: cause, Flag: true})
}

// RecordUnconfirmed records that a send ended without a definite reply, so it may have been saved.
func (r *Recorder) RecordUnconfirmed(now time.Duration, number Number, cause string) {
	r.add(&Record{Kind: KindRefused, Time: now, Message: number, Text: cause})
}

// RecordEvent records an entry of account's event stream. It does not retain event.
func (r *Recorder) RecordEvent(now time.Duration, account workload.Account, event *message.Event) {
	record := Record{Time: now, Account: account, ID: takeFingerprint(event.ID)}
	switch event.Type {
	case message.EventMessage:
		record.Kind, record.Message = KindReceived, r.IdentifyContent(&event.Content)
		record.Peer, record.Epoch, record.Value = r.resolveSender(record.Message, event.Peer), event.Epoch, uint64(event.Hops)
		record.Flag = record.Message != NoNumber && !r.isIntact(record.Message, &event.Content)
		r.add(&record)
	case message.EventSent: // replaces a reply that was lost or has not arrived yet
		if number := r.IdentifyContent(&event.Content); number != NoNumber && !r.ledger.getEntry(number).has(flagSaved) {
			r.RecordSaved(now, number, message.Saved{ID: event.ID, Epoch: event.Epoch})
		}
	default:
		record.Kind, record.Value = KindNotice, uint64(classifyNotice(event))
		r.add(&record)
	}
}

// IdentifyContent returns the recorded send that content belongs to, or NoNumber.
func (r *Recorder) IdentifyContent(content *message.Content) Number {
	if row, ok := parseRow(content); ok {
		if index, found := r.workload.FindRow(row); found && index < r.SendCount() {
			return Number(index)
		}
	}
	return NoNumber
}

// resolveSender finds the account called handle, trying the sender of message number first.
func (r *Recorder) resolveSender(number Number, handle string) workload.Account {
	if number != NoNumber {
		if sender := r.workload.Trace[number].Sender; r.workload.Handles[sender] == handle {
			return sender
		}
	}
	return r.workload.FindAccount(handle)
}

func (r *Recorder) isIntact(number Number, content *message.Content) bool {
	expected := BuildContent(r.body, r.workload.GetRow(int(number)), int(r.workload.Trace[number].BodySize))
	r.body = expected.Body
	return isSameContent(&expected, content)
}

// RecordRelayDown records that a relay was killed or paused.
func (r *Recorder) RecordRelayDown(now time.Duration, relay int) {
	r.add(&Record{Kind: KindAvailability, Time: now, Value: uint64(relay)})
}

// RecordRelayUp records that a relay was resumed, or became ready after a restart.
func (r *Recorder) RecordRelayUp(now time.Duration, relay int) {
	r.add(&Record{Kind: KindAvailability, Time: now, Value: uint64(relay), Flag: true})
}

// RecordPartition records that relays are cut off from all others in at least one direction. It
// replaces the previous partition, so an empty list records a heal.
func (r *Recorder) RecordPartition(now time.Duration, relays []int) {
	r.add(&Record{Kind: KindPartition, Time: now, Relays: relays})
}

// RecordCursor records the position in account's events, for GetCursor after ResumeRecorder.
func (r *Recorder) RecordCursor(now time.Duration, account workload.Account, cursor string) {
	r.add(&Record{Kind: KindCursor, Time: now, Account: account, Text: cursor})
}

// GetCursor returns the last recorded cursor of account, or "".
func (r *Recorder) GetCursor(account workload.Account) string { return r.ledger.cursors[account] }

// AbandonUnanswered records every observed send that has no reply yet as unconfirmed.
func (r *Recorder) AbandonUnanswered(now time.Duration, cause string) {
	for number := range Number(r.SendCount()) {
		if e := r.ledger.getEntry(number); r.ledger.header.isObserved(e.sender) && !e.has(flagSaved|flagRefused|flagUnconfirmed) {
			r.RecordUnconfirmed(now, number, cause)
		}
	}
}

// SendCount returns the number of trace rows recorded.
func (r *Recorder) SendCount() int { return r.ledger.entryCount }

// PendingCount returns the number of messages about which an observed client still expects
// something: a reply, a final notice, or a message that its sender was told is delivered.
func (r *Recorder) PendingCount() int { return r.ledger.pendingCount }

// FinishShard ends the history of one shard. loops is the sum of its relays' revisit counters.
func (r *Recorder) FinishShard(now time.Duration, loops uint64) (*Summary, error) {
	r.add(&Record{Kind: KindEnd, Time: now, Value: loops})
	if err := r.Flush(); err != nil {
		return nil, err
	}
	return r.ledger.summarize(), nil
}

// Finish ends the history of a run that is not sharded, and returns its report.
func (r *Recorder) Finish(now time.Duration, loops uint64) (*Report, error) {
	summary, err := r.FinishShard(now, loops)
	if err != nil {
		return nil, err
	}
	return Merge([]*Summary{summary})
}

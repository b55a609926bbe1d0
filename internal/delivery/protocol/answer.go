package protocol

import (
	"encoding/binary"
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Verdict is what a recipient's relay says about one message.
type Verdict uint8

// The verdicts. The final ones are sent only after the state that they describe is committed.
const (
	VerdictDelivered    Verdict = iota + 1 // final: the message is or was in the mailbox
	VerdictBarred                          // final: it never was, and this send of it never will be
	VerdictBlocked                         // final: barred, and the sender is on the block list
	VerdictUnsupported                     // final: barred, because the recipient's relay lacks a required field
	VerdictForgotten                       // final: it will not be accepted, but it may have been
	VerdictLost                            // final: barred, but a lost log tail or a former home may have accepted it
	VerdictHeld                            // it waits in the early buffer for its predecessor
	VerdictBusy                            // retry later: the relay has no space
	VerdictFull                            // retry later: the sender's share of the mailbox is full
	VerdictKeyLost                         // the answer to a KeyQuery: no attempt in the message's epoch can arrive here
	VerdictCutoffSet                       // the answer to KindCutoff, after the commit: no later message has arrived
	VerdictCutOff                          // retry later, with Message.OldestPending
	VerdictEpochDropped                    // the answer to a KeyQuery with an Epoch that the recipient's relay has dropped
	VerdictUnknownKind                     // the answer to KindUnknown, which has changed nothing
	VerdictDiscarded                       // retry once the message is committed: the attempt was tentative or omitted its content, and has left no trace
	verdictLimit
)

// IsFinal reports whether v ends the sender's attempts.
func (v Verdict) IsFinal() bool { return v <= VerdictLost }

// IsRefusal reports whether v is VerdictBarred or names a cause for it.
func (v Verdict) IsRefusal() bool {
	return v == VerdictBarred || v == VerdictBlocked || v == VerdictUnsupported
}

// flagAnswerHasExtensions is set in the byte of the verdict if wire.Extensions end the answer.
const flagAnswerHasExtensions = 0x80

// The extension fields of an Answer.
const (
	fieldHorizon    wire.ExtensionKey = 2
	fieldQueueDelay wire.ExtensionKey = 4 // one byte, in units of queueDelayUnit
)

const queueDelayUnit = 10 * time.Millisecond

// Answer is the verdict on one attempt or cancel request.
type Answer struct {
	ID       message.ID
	Sequence Sequence
	Attempt  uint32 // 0 in the answer to a cancel request
	Verdict  Verdict
	// Horizon is set with VerdictForgotten if the only obstacle is that SavedAt does not follow it.
	Horizon Timestamp
	// QueueDelay is the longest queue of the answering shard, or 0 if that has spare capacity. It sets the sender's credit.
	QueueDelay time.Duration
}

// Append appends a to a reply, which starts with the encodings of Reply.Home and Reply.Watermark.
func (a *Answer) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = a.Sequence.Append(append(append(buffer, byte(a.Verdict)), a.ID[:]...))
	buffer = binary.AppendUvarint(buffer, uint64(a.Attempt))
	var storage [32]byte
	extensions := wire.Extensions(storage[:0])
	if a.Horizon != (Timestamp{}) {
		extensions = extensions.Add(fieldHorizon, a.Horizon.Append(nil))
	}
	if units := min(a.QueueDelay/queueDelayUnit, math.MaxUint8); units > 0 {
		extensions = extensions.Add(fieldQueueDelay, []byte{byte(units)})
	}
	if len(extensions) > 0 {
		buffer[start] |= flagAnswerHasExtensions
		buffer = wire.AppendBytes(buffer, extensions)
	}
	return buffer
}

// readAnswer turns an answer that this program cannot interpret into VerdictBusy, which is safe whatever
// it meant: the sender retries until the deadline, and then reports an unknown outcome.
func readAnswer(reader *wire.Reader) (answer Answer) {
	header := reader.Uint8()
	reader.Fill(answer.ID[:])
	answer.Verdict, answer.Sequence, answer.Attempt = Verdict(header&^flagAnswerHasExtensions), ReadSequence(reader), uint32(reader.Uvarint())
	var extensions wire.Extensions
	if header&flagAnswerHasExtensions != 0 {
		extensions = reader.Extensions()
	}
	for key, value := range extensions.All() {
		field := wire.NewReader(value)
		switch key {
		case fieldHorizon:
			answer.Horizon = ReadTimestamp(&field)
		case fieldQueueDelay:
			answer.QueueDelay = time.Duration(field.Uint8()) * queueDelayUnit
		}
		if field.Err() != nil {
			reader.Fail()
		}
	}
	if answer.Verdict == 0 || answer.Verdict >= verdictLimit || !extensions.IsSupported() {
		answer.Verdict = VerdictBusy
	}
	return answer
}

// Reply is a batch of answers for one pair.
type Reply struct {
	Home      shortcut.Home // of the recipient
	Watermark Sequence      // possibly uncommitted, so only a hint for loss detection
	Answers   []Answer
}

// Decode decodes a reply.
func (r *Reply) Decode(data []byte) error {
	reader := wire.NewReader(data)
	r.Home = shortcut.ReadHome(&reader)
	r.Watermark, r.Answers = ReadSequence(&reader), r.Answers[:0]
	for reader.Len() > 0 {
		r.Answers = append(r.Answers, readAnswer(&reader))
	}
	return reader.Err()
}

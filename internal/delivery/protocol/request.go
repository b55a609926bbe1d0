package protocol

import (
	"cmp"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxCancels is the limit on the number of messages that one cancel request names.
const MaxCancels = 32

// Kind is the type of a Request.
type Kind uint8

// The kinds of request.
const (
	KindMessage Kind = iota + 1
	KindCancel
	KindKeyQuery
	KindTransfer
	KindSelectiveCancel // unlike KindCancel, it bars no earlier message of the pair
	KindCutoff          // one descriptor, encoded like a cancel; see dedup.State.Cutoff
	KindTentative       // a Message with a Nonce
	KindEphemeral
	// KindUnknown stands for any kind that a later release has added. Each starts with an ID and a Sequence,
	// which Request.KeyQuery receives, so that it can get VerdictUnknownKind.
	KindUnknown
)

// AppendCancels appends a request to bar each message that has not arrived yet. kind is KindCancel or KindSelectiveCancel.
// It also encodes KindCutoff.
func AppendCancels(buffer []byte, kind Kind, cancels []Descriptor) []byte {
	buffer = append(buffer, byte(kind))
	for index := range cancels {
		buffer = cancels[index].Append(buffer)
	}
	return buffer
}

// KeyQuery asks whether the recipient still holds Key, which a pending message is sealed for.
type KeyQuery struct {
	ID       message.ID
	Sequence Sequence
	Key      identity.PublicKey
	Epoch    uint64 // unless it is 0, the query also asks whether the recipient's relay has dropped that epoch
}

// Append appends a request that carries q.
func (q *KeyQuery) Append(buffer []byte) []byte {
	buffer = append(q.Sequence.Append(append(append(buffer, byte(KindKeyQuery)), q.ID[:]...)), q.Key[:]...)
	return binary.AppendUvarint(buffer, q.Epoch)
}

// AppendPing appends a request that any recipient answers without a commit: a KeyQuery for the zero key.
// Its ID holds only attempt, which must not be 0.
func AppendPing(buffer []byte, sequence Sequence, attempt uint32) []byte {
	query := KeyQuery{ID: encodePingID(attempt), Sequence: sequence}
	return query.Append(buffer)
}

func encodePingID(attempt uint32) (id message.ID) {
	binary.LittleEndian.PutUint32(id[:], attempt)
	return id
}

// GetPingAttempt returns the attempt that was passed to AppendPing, if a answers such a request.
func (a *Answer) GetPingAttempt() (attempt uint32, isPing bool) {
	attempt = binary.LittleEndian.Uint32(a.ID[:])
	return attempt, a.Verdict == VerdictKeyLost && attempt > 0 && a.ID == encodePingID(attempt)
}

// Transfer carries log records from an account's former home to one with a higher move counter. Without records, it
// only asks whether there is such a home that holds LatestKey.
type Transfer struct {
	ID                message.ID // echoed in the answer
	FormerMoveCounter uint32
	LatestKey         identity.PublicKey // of the former home; zero after its discard
	Records           [][]byte
}

// Append appends a request that carries t.
func (t *Transfer) Append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(append(buffer, byte(KindTransfer)), t.ID[:]...), t.FormerMoveCounter)
	buffer = append(buffer, t.LatestKey[:]...)
	for _, encoded := range t.Records {
		buffer = wire.AppendBytes(buffer, encoded)
	}
	return buffer
}

func (t *Transfer) read(reader *wire.Reader) {
	reader.Fill(t.ID[:])
	t.FormerMoveCounter, t.Records = reader.Uint32(), nil
	reader.Fill(t.LatestKey[:])
	for reader.Len() > 0 {
		t.Records = append(t.Records, reader.Bytes())
	}
}

// Request is a decoded request. Only the field of its Kind is meaningful.
type Request struct {
	Kind      Kind
	KeyQuery  KeyQuery
	Transfer  Transfer
	Message   Message
	Ephemeral Ephemeral
	Cancels   []Descriptor

	unpacked []byte // backs a Message.Content with packed recipients
}

// Decode decodes and validates a request that arrived in the epoch numbered epochNumber, which is held unless that is nil.
// The contents and Transfer.Records alias data or r.
func (r *Request) Decode(data []byte, epochNumber uint64, held *epoch.Epoch) error {
	reader := wire.NewReader(data)
	r.Kind, r.Cancels = Kind(reader.Uint8()), r.Cancels[:0]
	switch r.Kind {
	case KindMessage, KindTentative:
		r.Message.read(&reader, r.Kind, epochNumber)
		return cmp.Or(reader.Finish(), r.completeMessage(held))
	case KindEphemeral:
		r.Ephemeral.read(&reader)
	case KindTransfer:
		r.Transfer.read(&reader)
	case KindKeyQuery:
		reader.Fill(r.KeyQuery.ID[:])
		r.KeyQuery.Sequence = ReadSequence(&reader)
		reader.Fill(r.KeyQuery.Key[:])
		r.KeyQuery.Epoch = reader.Uvarint()
	case KindCutoff:
		r.Cancels = append(r.Cancels, readValidDescriptor(&reader, epochNumber))
	case KindCancel, KindSelectiveCancel:
		for more := true; more; more = reader.Len() > 0 && len(r.Cancels) < MaxCancels {
			r.Cancels = append(r.Cancels, readValidDescriptor(&reader, epochNumber))
		}
	case 0:
		reader.Fail()
	default:
		r.Kind = KindUnknown
		reader.Fill(r.KeyQuery.ID[:])
		r.KeyQuery.Sequence = ReadSequence(&reader)
		reader.Rest()
	}
	return reader.Finish()
}

func (r *Request) completeMessage(held *epoch.Epoch) (err error) {
	m := &r.Message
	if m.OmitsContent { // ContentCache.CompleteMessage checks it
		return nil
	}
	if m.packedRecipients != nil {
		r.unpacked, err = unpackRecipients(r.unpacked[:0], m.Content, m.packedRecipients, held)
		m.Content, m.packedRecipients = r.unpacked, nil
	}
	return cmp.Or(err, m.checkContent())
}

func readValidDescriptor(reader *wire.Reader, epochNumber uint64) (descriptor Descriptor) {
	descriptor.Read(reader)
	if descriptor.Origin.IsZero() || descriptor.Sequence.Less(descriptor.Origin) || descriptor.SavedAt.Epoch > epochNumber {
		reader.Fail()
	}
	return descriptor
}

package protocol

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxCancels is the limit on the number of messages that one cancel request names.
const MaxCancels = 32

// MaxKeyRetention is the limit on Message.KeyRetention.
const MaxKeyRetention = time.Hour

// flagFollowsKeyExpiry is the lowest bit of the encoded Message.KeyRetention. A relay that does not know the flag
// reads a retention that is 1 s shorter, whereas a higher bit would make it read 0.
const flagFollowsKeyExpiry = 1 << 32

// Kind is the type of a Request.
type Kind uint8

// The kinds of request.
const (
	KindMessage Kind = iota + 1
	KindCancel
	KindKeyQuery
	kindRewindingMessage // the encoding of KindMessage if Message.Forgery is set
	KindTransfer
	KindSelectiveCancel // unlike KindCancel, it bars no earlier message of the pair
	KindFence           // one descriptor, encoded like a cancel; see dedup.State.Fence
	kindOldestPending   // precedes the encoding of KindMessage if Message.OldestPending is set
)

// Message is one attempt to deliver a message.
type Message struct {
	Descriptor
	Previous Sequence      // the latest earlier message of the pair that is still pending, or zero
	Floor    Sequence      // the sender durably knows the outcome of everything that it saved below it
	Forgery  *Forgery      // normally nil
	Attempt  uint32        // echoed in the answer, which makes round-trip samples unambiguous
	Home     shortcut.Home // of the sender
	Content  []byte        // encoded by AppendContent
	// KeyRetention is how long, at least, the sender keeps the idempotency key after the outcome. The encoding has
	// the seconds by which it is below MaxKeyRetention, rounded up to an even number, in bits that earlier versions ignore.
	KeyRetention time.Duration
	// FollowsKeyExpiry says that the message has an idempotency key, and that every key that an earlier
	// incarnation may have lost had expired when it was submitted, by the uptime of the sender's relay.
	FollowsKeyExpiry bool
	// OldestPending passes a fence that Floor does not. No earlier message of the pair can become pending again. Normally zero.
	OldestPending Sequence
}

// Forgery is a watermark that the recipient has reported, and that the sender had not issued at SeenAt.
type Forgery struct {
	Watermark Sequence
	SeenAt    Timestamp
}

// Append appends a request that carries m.
func (m *Message) Append(buffer []byte) []byte {
	if !m.OldestPending.IsZero() {
		buffer = m.OldestPending.Append(append(buffer, byte(kindOldestPending)))
	}
	if m.Forgery == nil {
		buffer = append(buffer, byte(KindMessage))
	} else {
		buffer = m.Forgery.SeenAt.Append(m.Forgery.Watermark.Append(append(buffer, byte(kindRewindingMessage))))
	}
	missingSeconds := uint64(max(0, MaxKeyRetention/time.Second-m.KeyRetention/time.Second))
	descriptor, packed := m.Descriptor, (missingSeconds+missingSeconds%2)<<32|uint64(m.Attempt)
	if m.FollowsKeyExpiry {
		packed |= flagFollowsKeyExpiry
	}
	if descriptor.MayRepeatLostSend { // an earlier version ignores this bit here, but may read it there as part of RecipientKey
		descriptor.MayRepeatLostSend, packed = false, packed|flagMayRepeatLostSend
	}
	buffer = m.Floor.Append(m.Previous.Append(descriptor.Append(buffer)))
	return append(m.Home.Append(binary.AppendUvarint(buffer, packed)), m.Content...)
}

// AppendCancels appends a request to bar each message that has not arrived yet. kind is KindCancel or KindSelectiveCancel.
// It also encodes KindFence.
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
	if q.Epoch != 0 {
		buffer = binary.AppendUvarint(buffer, q.Epoch)
	}
	return buffer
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
	Kind     Kind
	KeyQuery KeyQuery
	Transfer Transfer
	Message  Message
	Cancels  []Descriptor
}

// Decode decodes and validates a request that arrived in the epoch numbered epochNumber.
// Message.Content and Transfer.Records alias data.
func (r *Request) Decode(data []byte, epochNumber uint64) error {
	reader := wire.NewReader(data)
	r.Kind, r.Cancels, r.Message.Forgery = Kind(reader.Uint8()), r.Cancels[:0], nil
	r.Message.OldestPending = Sequence{}
	if r.Kind == kindOldestPending {
		r.Message.OldestPending, r.Kind = ReadSequence(&reader), Kind(reader.Uint8())
		if r.Kind != KindMessage && r.Kind != kindRewindingMessage {
			reader.Fail()
		}
	}
	switch r.Kind {
	case KindMessage:
		r.Message.read(&reader, epochNumber)
	case kindRewindingMessage:
		r.Kind, r.Message.Forgery = KindMessage, &Forgery{ReadSequence(&reader), ReadTimestamp(&reader)}
		r.Message.read(&reader, epochNumber)
		if r.Message.Sequence.Counter == 0 {
			reader.Fail()
		}
	case KindTransfer:
		r.Transfer.read(&reader)
	case KindKeyQuery:
		reader.Fill(r.KeyQuery.ID[:])
		r.KeyQuery.Sequence = ReadSequence(&reader)
		reader.Fill(r.KeyQuery.Key[:])
		if r.KeyQuery.Epoch = 0; reader.Len() > 0 {
			r.KeyQuery.Epoch = reader.Uvarint()
		}
	case KindFence:
		r.Cancels = append(r.Cancels, readValidDescriptor(&reader, epochNumber))
	case KindCancel, KindSelectiveCancel:
		for more := true; more; more = reader.Len() > 0 && len(r.Cancels) < MaxCancels {
			r.Cancels = append(r.Cancels, readValidDescriptor(&reader, epochNumber))
		}
	default:
		reader.Fail()
	}
	return reader.Finish()
}

func (m *Message) read(reader *wire.Reader, epochNumber uint64) {
	m.Descriptor = readValidDescriptor(reader, epochNumber)
	m.Previous, m.Floor = ReadSequence(reader), ReadSequence(reader)
	packed := reader.Uvarint()
	missingSeconds := packed &^ (flagMayRepeatLostSend | flagFollowsKeyExpiry) >> 32
	m.Attempt, m.KeyRetention = uint32(packed), max(0, MaxKeyRetention-time.Duration(missingSeconds)*time.Second)
	m.FollowsKeyExpiry = packed&flagFollowsKeyExpiry != 0
	m.MayRepeatLostSend = m.MayRepeatLostSend || packed&flagMayRepeatLostSend != 0
	m.Home = shortcut.ReadHome(reader)
	m.Content = reader.Rest()
	content, err := DecodeContent(m.Content)
	if err != nil || !IsValidText(&content) || !m.Previous.Less(m.Sequence) || m.Sequence.Less(m.Floor) {
		reader.Fail()
	}
}

func readValidDescriptor(reader *wire.Reader, epochNumber uint64) (descriptor Descriptor) {
	descriptor.Read(reader)
	if descriptor.Origin.IsZero() || descriptor.Sequence.Less(descriptor.Origin) || descriptor.SavedAt.Epoch > epochNumber {
		reader.Fail()
	}
	return descriptor
}

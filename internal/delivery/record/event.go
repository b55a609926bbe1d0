package record

import (
	"cmp"
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Roles says what replaying an Event does. A new event usually has both roles, which makes the
// event and the change of state one atomic write. Compaction copies each role separately.
type Roles uint8

// The roles of an Event.
const (
	RoleMailbox Roles = 1 << iota // adds the event to the account's mailbox
	RoleState                     // changes the state of the pair or of the outgoing message
	RoleLate                      // marks a received message from a late log tail, which has a LostStamp
	RoleOverdue                   // marks a message, or its failure notice, after which attempts go on
	RoleExpired                   // ends the retention of a failed message
	roleLimit
)

// These flags share the byte of the Roles, and mark the presence of the Event's field of that name.
const (
	flagNeedsKeyBinding   = 0x20 // or IsTentative, which no event of the same type has
	flagAnnouncedDeadline = 0x40
	flagBootExpiry        = 0x80
)

// These flags share the byte of the Outcome.
const (
	flagStranger = 0x80
	flagRequest  = 0x40
)

// These flags share the byte of the Type.
const (
	flagSharedList    = 0x20
	flagDeliveries    = 0x40
	flagSharedContent = 0x80
)

// maxRemainingMilliseconds, about 139 years, keeps a decoded RemainingTime from overflowing.
const maxRemainingMilliseconds = 1 << 42

// Type is the stored form of a message.EventType.
type Type uint8

// The types of an Event.
const (
	TypeMessage Type = iota
	TypeSent
	TypeDelivered
	TypeFailed
	TypeSettled
	TypeDataLoss
	TypeTokenCreated
	typeLimit
)

var eventTypes = [typeLimit]message.EventType{
	message.EventMessage, message.EventSent, message.EventDelivered,
	message.EventFailed, message.EventSettled, message.EventDataLoss, message.EventTokenCreated,
}

// Name returns the type as clients see it.
func (t Type) Name() message.EventType { return eventTypes[t] }

// Outcome is the stored form of a message.Outcome.
type Outcome uint8

// The outcomes of an outgoing message.
const (
	OutcomePending Outcome = iota
	OutcomeUnknown
	OutcomeNo
	OutcomeYes
	outcomeLimit
)

var outcomes = [outcomeLimit]message.Outcome{"", message.OutcomeUnknown, message.OutcomeNo, message.OutcomeYes}

// Name returns the outcome as clients see it.
func (o Outcome) Name() message.Outcome { return outcomes[o] }

// Reason says why a message is waiting, or why it failed.
type Reason uint8

// The reasons. docs/reference/api.md explains each.
const (
	ReasonNone Reason = iota
	ReasonNoAnswer
	ReasonNoRoute
	ReasonNetworkOverloaded
	ReasonEpochUnavailable
	ReasonKeyUnusable
	ReasonRecipientBusy
	ReasonMailboxFull
	ReasonBlocked
	ReasonSuperseded
	ReasonForgotten
	ReasonStorageError
	ReasonDataLoss
	ReasonLost // as ReasonForgotten, except that the recipient will accept a retry
	ReasonCancelled
	ReasonUnsupported
	ReasonAwaitingEnrolment
	reasonLimit
)

var reasons = [reasonLimit]string{
	"", "no_answer", "no_route", "network_overloaded", "epoch_unavailable", "key_unusable",
	"recipient_busy", "mailbox_full", "blocked", "superseded", "forgotten", "storage_error", "data_loss", "forgotten", "cancelled", "unsupported",
	"awaiting_enrolment",
}

func (r Reason) String() string { return reasons[r] }

// IsFinal reports whether an unknown outcome with this reason can never be settled.
func (r Reason) IsFinal() bool { return r == ReasonForgotten || r == ReasonLost }

// Event is one step in the life of a message. An event of TypeSent whose Outcome is not
// OutcomePending is the compacted form of a failed message.
type Event struct {
	Roles     Roles
	Type      Type
	Outcome   Outcome
	Reason    Reason
	Stamp     protocol.Sequence // orders the event in the mailbox
	LostStamp protocol.Sequence // RoleLate: its Stamp before the data loss
	protocol.Descriptor
	Peer              identity.AccountID
	PeerHandle        []byte // in Epoch; empty if it is not known
	Epoch             uint64
	Floor             protocol.Sequence     // TypeMessage
	Hops              uint32                // TypeMessage
	Deadline          int64                 // other types: Unix microseconds
	AnnouncedDeadline int64                 // other types: see GetAnnouncedDeadline; 0 if it equals Deadline
	RemainingTime     time.Duration         // a pending TypeSent: its attempts last at most so long after this record; 0 for their full length
	BootExpiry        clock.BootTime        // TypeSent: its expiry on the monotonic clock of the machine that saved it
	NeedsKeyBinding   bool                  // TypeSent: no copy has left, and none does before a record of KindKeyBinding is committed
	IsTentative       bool                  // TypeMessage: it has only RoleMailbox, and is hidden until a record of KindConfirmation
	IsStranger        bool                  // TypeMessage: see message.Acceptance
	IsRequest         bool                  // TypeMessage: a stranger's under message.AcceptRequests, which is never tentative
	Token             *message.CreatedToken // TypeTokenCreated
	Attempts          uint32                // other types
	Content           []byte                // TypeMessage and TypeSent: encoded by protocol.AppendContent
	SharedContent     ContentReference      // replaces Content, but only within a log: core.EventLog sets and resolves it
	SharedList        ListReference         // likewise replaces the list of recipients in Content or SharedContent
	Deliveries        DeliveryList          // a new TypeSent with several recipients
}

// GetAnnouncedDeadline returns the deadline in the send's 202. Clients identify a send by it, so it never
// changes, whereas the Deadline of an overdue message's notice is restated for its retry_until.
func (e *Event) GetAnnouncedDeadline() int64 { return cmp.Or(e.AnnouncedDeadline, e.Deadline) }

// SetDeadlines sets Deadline and the result of GetAnnouncedDeadline.
func (e *Event) SetDeadlines(deadline, announced int64) {
	if e.Deadline, e.AnnouncedDeadline = deadline, announced; announced == deadline {
		e.AnnouncedDeadline = 0
	}
}

// Append appends the record of an event of account.
func (e *Event) Append(buffer []byte, account identity.AccountID) []byte {
	flags := byte(e.Roles)
	if e.NeedsKeyBinding || e.IsTentative {
		flags |= flagNeedsKeyBinding
	}
	if e.AnnouncedDeadline != 0 {
		flags |= flagAnnouncedDeadline
	}
	if e.BootExpiry.BootID != 0 {
		flags |= flagBootExpiry
	}
	buffer = append(appendHeader(buffer, KindEvent, account), flags, e.encodeType(), e.encodeOutcome(), byte(e.Reason))
	buffer = append(e.Descriptor.Append(e.Stamp.Append(buffer)), e.Peer[:]...)
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, e.PeerHandle), e.Epoch)
	if e.Type == TypeMessage {
		buffer = binary.AppendUvarint(e.Floor.Append(buffer), uint64(e.Hops))
	} else {
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(e.Deadline)), uint64(e.Attempts))
	}
	if e.Type == TypeSent {
		buffer = binary.AppendUvarint(buffer, uint64((e.RemainingTime+time.Millisecond-1)/time.Millisecond))
	}
	if flags&flagBootExpiry != 0 {
		buffer = appendBootTime(buffer, e.BootExpiry)
	}
	if flags&flagAnnouncedDeadline != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.AnnouncedDeadline))
	}
	if e.Roles&RoleLate != 0 {
		buffer = e.LostStamp.Append(buffer)
	}
	if e.Type == TypeTokenCreated {
		buffer = appendCreatedToken(buffer, e.Token)
	}
	if len(e.Deliveries) > 0 {
		buffer = wire.AppendBytes(buffer, e.Deliveries)
	}
	if !e.SharedList.IsZero() {
		buffer = e.SharedList.append(buffer)
	}
	if !e.SharedContent.IsZero() {
		return e.SharedContent.append(buffer)
	}
	return append(buffer, e.Content...)
}

func (e *Event) encodeOutcome() byte {
	encoded := byte(e.Outcome)
	if e.IsStranger {
		encoded |= flagStranger
	}
	if e.IsRequest {
		encoded |= flagRequest
	}
	return encoded
}

func (e *Event) encodeType() byte {
	encoded := byte(e.Type)
	if len(e.Deliveries) > 0 {
		encoded |= flagDeliveries
	}
	if !e.SharedList.IsZero() {
		encoded |= flagSharedList
	}
	if !e.SharedContent.IsZero() {
		encoded |= flagSharedContent
	}
	return encoded
}

func (e *Event) readOutcome(reader *wire.Reader) {
	encoded := reader.Uint8()
	e.Outcome, e.IsStranger, e.IsRequest = Outcome(encoded&^(flagStranger|flagRequest)), encoded&flagStranger != 0, encoded&flagRequest != 0
	if e.Outcome >= outcomeLimit {
		e.Outcome = 0
		reader.Fail()
	}
}

// IsAboutMessage reports whether the event has an ID and a Peer.
func (e *Event) IsAboutMessage() bool { return e.Type != TypeDataLoss && e.Type != TypeTokenCreated }

// MayResumeRetries reports whether a restart that lost this outcome would resume the automatic retries of its message.
func (e *Event) MayResumeRetries() bool {
	return e.HasAutoRetry && (e.Type == TypeDelivered || e.Reason == ReasonCancelled)
}

// HasContent reports whether events of e's type carry Content.
func (e *Event) HasContent() bool { return e.Type == TypeMessage || e.Type == TypeSent }

func (e *Event) read(reader *wire.Reader, foundVersion uint8) {
	flags, typeFlags := reader.Uint8(), reader.Uint8()
	roles, eventType := Roles(flags&^(flagNeedsKeyBinding|flagAnnouncedDeadline|flagBootExpiry)), Type(typeFlags&^(flagSharedList|flagDeliveries|flagSharedContent))
	if roles >= roleLimit || eventType >= typeLimit {
		reader.Fail()
		eventType = 0
	}
	*e = Event{Roles: roles, Type: eventType}
	e.readOutcome(reader)
	e.Reason, e.Stamp = readEnum(reader, reasonLimit), protocol.ReadSequence(reader)
	if flags&flagNeedsKeyBinding != 0 {
		e.NeedsKeyBinding, e.IsTentative = e.Type != TypeMessage, e.Type == TypeMessage
	}
	if foundVersion > 1 {
		e.Read(reader)
	} else {
		e.ReadVersion1(reader)
	}
	reader.Fill(e.Peer[:])
	e.PeerHandle, e.Epoch = reader.Bytes(), reader.Uvarint()
	if e.Type == TypeMessage {
		e.Floor, e.Hops = protocol.ReadSequence(reader), uint32(reader.Uvarint())
	} else {
		e.Deadline, e.Attempts = int64(reader.Uint64()), uint32(reader.Uvarint())
	}
	if e.Type == TypeSent && foundVersion > 2 {
		e.RemainingTime = time.Duration(min(reader.Uvarint(), maxRemainingMilliseconds)) * time.Millisecond
	} else if e.Type == TypeSent && foundVersion == 2 {
		reader.Uvarint() // the clock's offset from the peers'
	}
	if flags&flagBootExpiry != 0 {
		e.BootExpiry = readBootTime(reader)
	}
	if flags&flagAnnouncedDeadline != 0 {
		e.AnnouncedDeadline = int64(reader.Uint64())
	}
	if e.Roles&RoleLate != 0 {
		e.LostStamp = protocol.ReadSequence(reader)
	}
	if e.Type == TypeTokenCreated {
		e.Token = readCreatedToken(reader)
	}
	e.readContent(reader, typeFlags)
}

func (e *Event) readContent(reader *wire.Reader, typeFlags byte) {
	if typeFlags&flagDeliveries != 0 {
		if e.Deliveries = reader.Bytes(); !e.hasValidDeliveries() {
			reader.Fail()
		}
	}
	if typeFlags&flagSharedList != 0 && e.HasContent() {
		e.SharedList.read(reader)
	}
	switch {
	case !e.HasContent():
	case typeFlags&flagSharedContent != 0:
		e.SharedContent.read(reader)
	default:
		e.Content = reader.Rest()
	}
}

func appendBootTime(buffer []byte, stored clock.BootTime) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(buffer, stored.BootID), stored.Milliseconds)
}

func readBootTime(reader *wire.Reader) clock.BootTime {
	return clock.BootTime{BootID: reader.Uint32(), Milliseconds: reader.Uvarint()}
}

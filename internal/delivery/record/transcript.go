package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Chunk is consecutive events of a transcript. It replaces the items whose stamps are from First to Last. Without events it only removes them.
type Chunk struct {
	First, Last   protocol.Sequence
	KeptAt        transcript.Seconds
	Conversations transcript.ConversationSet
	Events        []byte // see AddEvent and AppendEvents
}

// KeptEvent is one event of a Chunk.
type KeptEvent struct {
	Stamp        protocol.Sequence
	KeptAt       transcript.Seconds
	Conversation message.ConversationID
	Record       []byte // of KindEvent, with its content
}

// KeptEventOverhead bounds what a Chunk adds to the Record of each event, in bytes.
const KeptEventOverhead = 40

// AddEvent takes an event that follows those of c.
func (c *Chunk) AddEvent(event KeptEvent) {
	c.Conversations = c.Conversations.Add(event.Conversation)
	c.Events = binary.LittleEndian.AppendUint32(event.Stamp.Append(c.Events), uint32(event.KeptAt))
	c.Events = wire.AppendBytes(binary.AppendUvarint(c.Events, uint64(c.Conversations.Find(event.Conversation))), event.Record)
}

// AppendEvents appends the events of c, oldest first. Their records alias c.Events.
func (c *Chunk) AppendEvents(events []KeptEvent) ([]KeptEvent, error) {
	reader := wire.NewReader(c.Events)
	for reader.Len() > 0 {
		event := KeptEvent{Stamp: protocol.ReadSequence(&reader), KeptAt: transcript.Seconds(reader.Uint32())}
		index := reader.Uvarint()
		if event.Record = reader.Bytes(); index >= uint64(c.Conversations.Len()) {
			return events, wire.ErrMalformed
		}
		event.Conversation = c.Conversations.At(int(index))
		events = append(events, event)
	}
	return events, reader.Err()
}

// isExportOf reports whether c has only messages of account, in order.
func (c *Chunk) isExportOf(account identity.AccountID) bool {
	events, err := c.AppendEvents(nil)
	var previous protocol.Sequence
	var decoded Record
	for _, event := range events {
		if !previous.Less(event.Stamp) || c.Last.Less(event.Stamp) || PeekKind(event.Record) != KindEvent || decoded.Decode(event.Record) != nil ||
			!decoded.Event.HasContent() || !decoded.IsExportOf(account) {
			return false
		}
		previous = event.Stamp
	}
	return err == nil
}

func (c *Chunk) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(c.Last.Append(c.First.Append(buffer)), uint32(c.KeptAt))
	return append(wire.AppendBytes(buffer, string(c.Conversations)), c.Events...)
}

func (c *Chunk) read(reader *wire.Reader) {
	c.First, c.Last, c.KeptAt = protocol.ReadSequence(reader), protocol.ReadSequence(reader), transcript.Seconds(reader.Uint32())
	if c.Conversations, c.Events = readConversations(reader), reader.Rest(); c.Last.Less(c.First) {
		reader.Fail()
	}
}

func readConversations(reader *wire.Reader) transcript.ConversationSet {
	conversations := transcript.ConversationSet(reader.Bytes())
	if !conversations.IsValid() {
		reader.Fail()
	}
	return conversations
}

func appendTranscriptItems(buffer []byte, items []transcript.Item) []byte {
	for index := range items {
		item := &items[index]
		buffer = binary.AppendUvarint(binary.AppendUvarint(item.Last.Append(buffer), uint64(item.Position)), uint64(item.Size))
		buffer = wire.AppendBytes(binary.LittleEndian.AppendUint32(buffer, uint32(item.KeptAt)), string(item.Conversations))
	}
	return buffer
}

func readTranscriptItems(reader *wire.Reader, items []transcript.Item) []transcript.Item {
	for reader.Len() > 0 {
		item := transcript.Item{Last: protocol.ReadSequence(reader), Position: store.Position(reader.Uvarint()), Size: uint16(reader.Uvarint())}
		item.KeptAt, item.Conversations = transcript.Seconds(reader.Uint32()), readConversations(reader)
		items = append(items, item)
	}
	return items
}

func appendTranscriptBounds(buffer []byte, bounds transcript.Bounds) []byte {
	return binary.LittleEndian.AppendUint32(append(bounds.Through.Append(bounds.Floor.Append(buffer)), byte(bounds.Cause)), uint32(bounds.Time))
}

func readTranscriptBounds(reader *wire.Reader) transcript.Bounds {
	return transcript.Bounds{
		Floor: protocol.ReadSequence(reader), Through: protocol.ReadSequence(reader),
		Cause: readEnum(reader, message.HistoryCauseCount), Time: transcript.Seconds(reader.Uint32()),
	}
}

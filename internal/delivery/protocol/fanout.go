package protocol

import "mosaiccommons.example/hypermesh/internal/message"

// FanOut is the position of one delivery among those of its message. A message has one delivery for each recipient, with
// an ID, a sequence number and an outcome of its own. The zero value is that of a message with one recipient.
type FanOut struct {
	Index, LastIndex uint8 // in message.Content.Recipients
}

// IsShared reports whether the message has other recipients too.
func (f FanOut) IsShared() bool { return f.LastIndex > 0 }

// HasLongList reports whether the IDs of the recipients are worth shortening, in attempts and in logs.
func (f FanOut) HasLongList() bool { return f.CountRecipients() >= 8 }

// CountRecipients returns the number of the message's deliveries.
func (f FanOut) CountRecipients() int { return int(f.LastIndex) + 1 }

// ConvertID converts a message's ID to that of this delivery, and back. Index changes the part that depends only on the
// idempotency key, by which deliveries are indexed. LastIndex changes the last byte, so that one delivery tells how many
// others there are: see InferFanOut.
func (f FanOut) ConvertID(id message.ID) message.ID {
	id[0] ^= f.Index
	id[len(id)-1] ^= f.LastIndex
	return id
}

// InferFanOut returns the FanOut that converts messageID to deliveryID, if there is one.
func InferFanOut(messageID, deliveryID message.ID) (inferred FanOut, exists bool) {
	last := len(messageID) - 1
	inferred = FanOut{Index: messageID[0] ^ deliveryID[0], LastIndex: messageID[last] ^ deliveryID[last]}
	return inferred, inferred.Index <= inferred.LastIndex && inferred.ConvertID(messageID) == deliveryID
}

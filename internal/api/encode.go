package api

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"strconv"
	"time"
	"unsafe"

	fastjson "github.com/segmentio/encoding/json"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The functions of this file write the JSON of client.Event and client.SendResult directly from the
// relay's types, because a conversion would allocate. See journal/api-json.md.

// appendEvent appends the JSON of the client.Event that corresponds to event.
func appendEvent(output []byte, account string, event *message.Event) []byte {
	output = append(append(output, `{"type":"`...), event.Type...)
	output = append(append(output, `","cursor":"`...), event.Cursor...) // URL-safe, so it needs no escapes
	output = appendID(output, `","id":`, getEventID(event))
	output = appendOptionalString(output, `,"account":`, account)
	isReceived := event.Type == message.EventMessage || event.Type == message.EventEphemeral
	if isReceived {
		output = appendOptionalString(output, `,"from":`, event.PeerID.SelectName(event.Peer))
		output = appendAccountID(output, `,"from_id":`, event.PeerID)
		output = strconv.AppendInt(append(output, `,"hops":`...), int64(event.Hops), 10)
		if event.IsRecovered {
			output = append(output, `,"recovered":true`...)
		}
		if event.IsStranger {
			output = append(output, `,"stranger":true`...)
		}
	} else {
		output = appendOptionalString(output, `,"to":`, event.PeerID.SelectName(event.Peer))
		output = appendAccountID(output, `,"to_id":`, event.PeerID)
	}
	if isReceived || event.Type == message.EventSent {
		output = appendTime(output, `,"sent_at":`, event.SentAt)
		output = strconv.AppendUint(append(output, `,"epoch":`...), event.Epoch, 10)
		if !event.Conversation.IsZero() {
			output = append(hex.AppendEncode(append(output, `,"conversation":"`...), event.Conversation[:]), '"')
		}
		output = appendContent(appendRecipients(output, event.NamedRecipients), &event.Content)
	} else {
		output = appendOptionalString(output, `,"reason":`, event.Reason)
		output = appendOptionalString(output, `,"delivery":`, string(event.Outcome))
	}
	if event.Token != nil {
		output = appendValue(append(output, `,"token":`...), convertCreatedToken(event))
	}
	if !event.Deadline.IsZero() {
		output = appendTime(output, `,"deadline":`, event.Deadline)
	}
	if !event.RetryUntil.IsZero() {
		output = appendTime(output, `,"retry_until":`, event.RetryUntil)
	}
	return append(appendAutoRetry(output, event.AutoRetry), '}')
}

func appendAutoRetry(output []byte, hasAutoRetry bool) []byte {
	if !hasAutoRetry {
		return output
	}
	return append(output, `,"auto_retry":true`...)
}

func appendAccountID(output []byte, prefix string, id identity.AccountID) []byte {
	if id == (identity.AccountID{}) {
		return output
	}
	return appendID(output, prefix, message.ID(id))
}

func appendContent(output []byte, content *message.Content) []byte {
	output = appendOptionalString(output, `,"content_type":`, content.ContentType)
	if !content.ReplyTo.IsZero() {
		output = appendID(output, `,"reply_to":`, content.ReplyTo)
	}
	output = appendOptionalString(output, `,"thread":`, content.Thread)
	if content.Binary {
		return append(base64.StdEncoding.AppendEncode(append(output, `,"body_base64":"`...), content.Body), '"')
	}
	return fastjson.AppendEscape(append(output, `,"body":`...), unsafe.String(unsafe.SliceData(content.Body), len(content.Body)), 0)
}

// appendSaved appends the JSON of a client.SendResult without an error, up to its closing brace.
func appendSaved(output []byte, index uint64, saved *message.Saved) []byte {
	output = strconv.AppendUint(append(output, `{"index":`...), index, 10)
	if saved.ID.IsZero() {
		return append(output, `,"ephemeral":true`...)
	}
	output = appendID(output, `,"id":`, saved.ID)
	if saved.RecipientID != (identity.AccountID{}) {
		output = appendID(output, `,"to_id":`, message.ID(saved.RecipientID))
	}
	output = appendRecipients(output, saved.Recipients)
	output = strconv.AppendUint(append(output, `,"epoch":`...), saved.Epoch, 10)
	return appendAutoRetry(appendTime(output, `,"deadline":`, saved.Deadline), saved.AutoRetry)
}

// appendRefused is appendSaved for a result with an error, as most are in overload.
func appendRefused(output []byte, index uint64, refusal *client.Error) []byte {
	output = strconv.AppendUint(append(output, `{"index":`...), index, 10)
	output = append(append(output, `,"error":{"code":"`...), refusal.Code...)
	output = fastjson.AppendEscape(append(output, `","message":`...), refusal.Message, 0)
	output = strconv.AppendInt(append(output, `,"status":`...), int64(refusal.Status), 10)
	if refusal.RetryAfterMillis != 0 {
		output = strconv.AppendInt(append(output, `,"retry_after_ms":`...), refusal.RetryAfterMillis, 10)
	}
	output = appendOptionalString(output, `,"moved_to":`, refusal.MovedTo)
	if len(refusal.MovedToURLs) > 0 {
		output = appendValue(append(output, `,"moved_to_urls":`...), refusal.MovedToURLs)
	}
	return append(appendOptionalString(output, `,"notices_for":`, refusal.NoticesFor), '}')
}

// appendValue appends an infrequent line by reflection.
func appendValue(output []byte, value any) []byte {
	encoded, _ := json.Marshal(value) // the stream types hold only strings and integers
	return append(output, encoded...)
}

// appendCheckpointEvent is appendValue for a client.Event of client.EventCheckpoint, without an allocation.
func appendCheckpointEvent(output []byte, account string, cursor message.Cursor) []byte {
	output = appendOptionalString(append(output, `{"type":"`+client.EventCheckpoint+`"`...), `,"account":`, account)
	return append(appendOptionalString(output, `,"cursor":`, string(cursor)), '}')
}

func appendOptionalString(output []byte, prefix, value string) []byte {
	if value == "" {
		return output
	}
	return fastjson.AppendEscape(append(output, prefix...), value, 0)
}

// getEventID derives the ID of an event that has no message from its cursor.
// A client that ignores the IDs that it has seen would otherwise ignore a second loss.
func getEventID(event *message.Event) (id message.ID) {
	if event.Type != message.EventDataLoss && event.Type != message.EventTokenCreated || event.ID != id {
		return event.ID
	}
	digest := sha256.Sum256([]byte(event.Cursor))
	return message.ID(digest[:])
}

func appendID(output []byte, prefix string, id message.ID) []byte {
	return append(hex.AppendEncode(append(append(output, prefix...), '"'), id[:]), '"')
}

func appendTime(output []byte, prefix string, value time.Time) []byte {
	return append(value.UTC().AppendFormat(append(append(output, prefix...), '"'), time.RFC3339Nano), '"')
}

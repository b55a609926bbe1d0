package relaytest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// ExpireKey sends other messages until the relay has forgotten the message id, because keys expire by whole chunks.
func ExpireKey(t *testing.T, sender *Account, id string) {
	filler := slices.Repeat([]client.Message{{To: sender.Handle, Body: "filler"}}, 8)
	WaitWithin(3*time.Minute, "the key has expired", func() bool {
		sender.TrySendAll(filler...)
		return GetRefusal(GetError(sender.API().GetMessageStatus(t.Context(), id))).Code == client.CodeNotFound
	})
}

// DeliverWithKey delivers a message whose body and idempotency key are key.
func DeliverWithKey(sender, recipient *Account, key string) client.Saved {
	saved := sender.Save(client.Message{To: recipient.Handle, Body: key, IdempotencyKey: key})
	sender.WaitForState(saved.ID, client.StateDelivered)
	return saved
}

// LargeBody is a body near the size limit.
var LargeBody = strings.Repeat("x", 16000)

// FillMailbox delivers messageCount messages with LargeBody.
func FillMailbox(sender, recipient *Account, messageCount int) {
	for batch := range slices.Chunk(slices.Repeat([]client.Message{{To: recipient.Handle, Body: LargeBody}}, messageCount), 50) {
		sender.WaitForState(sender.SendAll(batch...)[len(batch)-1].ID, client.StateDelivered)
		sender.AcknowledgeEvents()
	}
}

// AcknowledgeOneEvent acknowledges the oldest event of account.
func AcknowledgeOneEvent(t *testing.T, account *Account) error {
	page, err := account.API().ReadEvents(t.Context(), client.EventQuery{Limit: 1})
	if err != nil {
		return err
	}
	return account.API().Acknowledge(t.Context(), page.Cursor)
}

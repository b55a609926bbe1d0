package protocol

import (
	"bytes"
	"errors"
	"testing"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestPackedRecipientsAreRestoredExactly(t *testing.T) {
	held, smaller := epochtest.New(300, 1), epochtest.New(100, 1)
	content := message.Content{Body: []byte("body"), Thread: "thread"}
	for index := range graph.Index(message.MaxRecipients) {
		id := held.Snapshot.ID(299 - index)
		content.Recipients = append(content.Recipients, id[:]...)
	}
	var packer RecipientPacker
	var request Request
	for _, hasUnlisted := range []bool{false, false, true} { // the second is cached
		if hasUnlisted {
			content.Recipients[20] ^= 1
		}
		expected := AppendContent(nil, &content)
		sent := Message{Descriptor: testDescriptor, Content: expected}
		sent.FanOut.LastIndex = message.MaxRecipients - 1
		packer.PackRecipients(&sent, held)
		encoded := sent.Append(nil)
		if err := request.Decode(encoded, 5, held); err != nil || !bytes.Equal(request.Message.Content, expected) || len(encoded) > len(expected)/4 != hasUnlisted {
			t.Fatalf("an attempt of %d bytes has the error %v and the content %x, expected %x", len(encoded), err, request.Message.Content, expected)
		}
		if !hasUnlisted && (!errors.Is(request.Decode(encoded, 5, nil), ErrEpochDropped) || request.Decode(encoded, 5, smaller) == nil) {
			t.Error("packed recipients were decoded without an epoch that has their indexes")
		}
	}
}

package protocol

import (
	"bytes"
	"errors"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestOmittedContentIsRestoredOnlyForItsSenderAndMessage(t *testing.T) {
	content := AppendContent(nil, &message.Content{Body: bytes.Repeat([]byte("x"), 1000), Recipients: make([]byte, 2*len(identity.AccountID{}))})
	var cache ContentCache
	var request Request
	receiveAttempt := func(sender identity.AccountID, id message.ID, fanOut FanOut, content []byte) error {
		sent := Message{Descriptor: testDescriptor, Content: content, OmitsContent: content == nil}
		sent.ID, sent.FanOut = fanOut.ConvertID(id), fanOut
		if err := request.Decode(sent.Append(nil), 5, nil); err != nil {
			return err
		}
		return cache.CompleteMessage(sender, &request.Message)
	}
	sender, id, first, second := identity.AccountID{1}, message.ID{2}, FanOut{0, 1}, FanOut{1, 1}
	if err := errors.Join(receiveAttempt(sender, id, first, content), receiveAttempt(sender, id, second, nil)); err != nil || !bytes.Equal(request.Message.Content, content) {
		t.Fatalf("the error is %v and the content %x, expected %x", err, request.Message.Content, content)
	}
	if !errors.Is(receiveAttempt(identity.AccountID{3}, id, second, nil), ErrContentMissing) || !errors.Is(receiveAttempt(sender, message.ID{3}, second, nil), ErrContentMissing) {
		t.Error("another sender or message got the content")
	}
	if receiveAttempt(sender, id, FanOut{2, 2}, nil) == nil || receiveAttempt(sender, id, FanOut{}, nil) == nil {
		t.Error("an attempt with another number of recipients got the content")
	}
	for count := range 3 * contentGenerationBytes / len(content) {
		later := message.ID{4, byte(count), byte(count >> 8)}
		if err := errors.Join(receiveAttempt(sender, later, first, content), receiveAttempt(sender, later, second, nil)); err != nil {
			t.Fatal(err)
		}
	}
	if err := receiveAttempt(sender, id, second, nil); !errors.Is(err, ErrContentMissing) {
		t.Errorf("the error for a content of three generations ago is %v, expected %v", err, ErrContentMissing)
	}
}

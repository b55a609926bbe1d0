package protocol

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/wire"
)

var testDescriptor = Descriptor{ID: message.ID{1}, Sequence: Sequence{2, 9}, Origin: Sequence{1, 300}, SavedAt: Timestamp{5, -1}}

func newTestMessage() Message {
	content := AppendContent(nil, &message.Content{Body: []byte("body"), ContentType: "text/plain", ReplyTo: message.ID{7}})
	return Message{Descriptor: testDescriptor, Previous: Sequence{2, 8}, Floor: Sequence{1, 4}, Attempt: 3, Content: content}
}

func TestMoveOutranksEveryGeneration(t *testing.T) {
	before, after := Sequence{NewIncarnation(0, MaxGeneration), math.MaxUint64}, Sequence{NewIncarnation(1, 1), 1}
	if !before.Less(after) || after.Compare(before) != 1 {
		t.Fatalf("%v does not precede %v", before, after)
	}
}

func TestMessageFieldsSurviveTheEncoding(t *testing.T) {
	for name, change := range map[string]func(*Message){
		"lost send":       func(m *Message) { m.MayRepeatLostSend, m.RecipientKey = true, math.MaxInt32 },
		"key expiry":      func(m *Message) { m.FollowsKeyExpiry, m.Attempt = true, math.MaxUint32 },
		"short retention": func(m *Message) { m.KeyRetention = 31 * time.Second },
		"full retention":  func(m *Message) { m.KeyRetention = MaxKeyRetention },
		"forgery":         func(m *Message) { m.Forgery = &Forgery{Sequence{9, 9}, Timestamp{5, 1}} },
		"tentative":       func(m *Message) { m.Nonce, m.Lead = math.MaxUint64, 80*time.Millisecond },
		"oldest pending":  func(m *Message) { m.OldestPending = m.Previous },
	} {
		sent, request := newTestMessage(), Request{}
		change(&sent)
		if err := request.Decode(sent.Append(nil), 5, nil); err != nil || !reflect.DeepEqual(request.Message, sent) {
			t.Errorf("%s: decoded %+v with error %v, expected %+v", name, request.Message, err, sent)
		}
	}
}

func TestUnknownFieldOfAMessageIsSkippedUnlessRequired(t *testing.T) {
	for _, key := range []wire.ExtensionKey{100, 101} {
		extensions := wire.AppendBytes(nil, wire.Extensions(nil).Add(key, []byte("value")))
		sent := newTestMessage()
		sent.KeyRetention = MaxKeyRetention
		plain := sent.Append(nil)
		inAttempt := slices.Concat(plain[:len(plain)-len(sent.Content)-1], extensions, sent.Content)
		sent.Content = slices.Concat([]byte{contentHasExtensions}, extensions, []byte("\x00body"))
		for _, encoded := range [][]byte{inAttempt, sent.Append(nil)} {
			var request Request
			err := request.Decode(encoded, 5, nil)
			content, contentErr := DecodeContent(request.Message.Content)
			if err != nil || contentErr != nil || string(content.Body) != "body" || request.Message.IsUnsupported != key.IsRequired() {
				t.Errorf("key %d: decoded %+v with errors %v and %v", key, request.Message, err, contentErr)
			}
		}
	}
}

func TestUnknownKindOfRequestCanBeAnswered(t *testing.T) {
	var request Request
	encoded := append(testDescriptor.Sequence.Append(append([]byte{100}, testDescriptor.ID[:]...)), "later fields"...)
	err := request.Decode(encoded, 5, nil)
	if err != nil || request.Kind != KindUnknown || request.KeyQuery.ID != testDescriptor.ID || request.KeyQuery.Sequence != testDescriptor.Sequence {
		t.Fatalf("decoded %+v with error %v", request, err)
	}
}

func TestUnknownAnswerIsNotFinalAndHidesNoOther(t *testing.T) {
	encoded := Sequence{}.Append(shortcut.Home{Tag: 1}.Append(nil))
	encoded = (&Answer{Verdict: 100}).Append(encoded)
	for _, key := range []wire.ExtensionKey{101, 100} {
		encoded = (&Answer{Verdict: VerdictDelivered | flagAnswerHasExtensions}).Append(encoded)
		encoded = wire.AppendBytes(encoded, wire.Extensions(nil).Add(key, nil))
	}
	last := Answer{Verdict: VerdictForgotten, Horizon: Timestamp{3, 4}, QueueDelay: 350 * time.Millisecond}
	expected := []Answer{{Verdict: VerdictBusy}, {Verdict: VerdictBusy}, {Verdict: VerdictDelivered}, last}
	var reply Reply
	if err := reply.Decode(last.Append(encoded)); err != nil || !slices.Equal(reply.Answers, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", reply.Answers, err, expected)
	}
}

func TestDecodeRejectsInconsistentMessages(t *testing.T) {
	valid := newTestMessage()
	var request Request
	if err := request.Decode(valid.Append(nil), 5, nil); err != nil || !reflect.DeepEqual(request.Message, valid) {
		t.Fatalf("decoded %+v with error %v, expected %+v", request.Message, err, valid)
	}
	for name, damage := range map[string]func(*Message){
		"own predecessor":       func(m *Message) { m.Previous = m.Sequence },
		"floor above sequence":  func(m *Message) { m.Floor = Sequence{3, 0} },
		"origin above sequence": func(m *Message) { m.Origin = Sequence{3, 0} },
		"future epoch":          func(m *Message) { m.SavedAt.Epoch = 6 },
		"invalid UTF-8":         func(m *Message) { m.Content = append(m.Content, 0xff) },
		"oversized body":        func(m *Message) { m.Content = append(m.Content, make([]byte, message.MaxBodySize)...) },
	} {
		damaged := newTestMessage()
		if damage(&damaged); request.Decode(damaged.Append(nil), 5, nil) == nil {
			t.Errorf("%s: Decode returned no error", name)
		}
	}
	if request.Decode(AppendCancels(nil, KindCancel, slices.Repeat([]Descriptor{testDescriptor}, MaxCancels+1)), 5, nil) == nil {
		t.Error("Decode accepted more than MaxCancels cancels")
	}
}

func FuzzRequest(f *testing.F) {
	seed := newTestMessage()
	f.Add(seed.Append(nil))
	seed.Forgery = &Forgery{Sequence{9, 9}, Timestamp{5, 1}}
	f.Add(seed.Append(nil))
	seed.OldestPending = seed.Previous
	f.Add(seed.Append(nil))
	seed.FanOut.LastIndex, seed.Content, seed.OmitsContent = 1, nil, true
	f.Add(seed.Append(nil))
	f.Add(AppendCancels(nil, KindCutoff, []Descriptor{testDescriptor}))
	f.Add((&KeyQuery{ID: seed.ID, Sequence: seed.Sequence}).Append(nil))
	f.Add(AppendCancels(nil, KindSelectiveCancel, []Descriptor{testDescriptor}))
	f.Add(AppendCancels(nil, KindCancel, []Descriptor{testDescriptor, testDescriptor}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if first.Decode(data, 5, nil) != nil || first.Kind == KindUnknown || first.Message.IsUnsupported {
			return
		}
		encoded := first.Message.Append(nil)
		switch first.Kind {
		case KindCancel, KindSelectiveCancel, KindCutoff:
			encoded = AppendCancels(nil, first.Kind, first.Cancels)
		case KindTransfer:
			encoded = first.Transfer.Append(nil)
		case KindKeyQuery:
			encoded = first.KeyQuery.Append(nil)
		case KindEphemeral:
			encoded = first.Ephemeral.Append(nil)
		}
		if err := second.Decode(encoded, 5, nil); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v with error %v", first, second, err)
		}
	})
}

func FuzzReply(f *testing.F) {
	seed := Answer{ID: message.ID{1}, Sequence: Sequence{2, 3}, Attempt: 4, Verdict: VerdictHeld}
	f.Add(seed.Append(Sequence{2, 1}.Append(shortcut.Home{Tag: 1}.Append(nil))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Reply
		if first.Decode(data) != nil {
			return
		}
		encoded := first.Watermark.Append(first.Home.Append(nil))
		for _, answer := range first.Answers {
			encoded = answer.Append(encoded)
		}
		if err := second.Decode(encoded); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v with error %v", first, second, err)
		}
	})
}

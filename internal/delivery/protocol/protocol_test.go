package protocol

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/shortcut"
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

func TestLostSendFlagLeavesTheDescriptorOfAnAttemptUnchanged(t *testing.T) {
	flagged := newTestMessage()
	flagged.MayRepeatLostSend, flagged.KeyRetention = true, MaxKeyRetention/2
	encoded := flagged.Append(nil)
	if expected := testDescriptor.Append([]byte{byte(KindMessage)}); !bytes.HasPrefix(encoded, expected) {
		t.Errorf("encoded %x, expected the prefix %x", encoded, expected)
	}
	var request Request
	if err := request.Decode(encoded, 5); err != nil || !reflect.DeepEqual(request.Message, flagged) {
		t.Fatalf("decoded %+v with error %v, expected %+v", request.Message, err, flagged)
	}
}

func TestKeyExpiryFlagIsIndependentOfTheRetention(t *testing.T) {
	for retention, expected := range map[time.Duration]time.Duration{MaxKeyRetention: MaxKeyRetention, 31 * time.Second: 30 * time.Second, time.Second: 0} {
		for _, followsKeyExpiry := range []bool{false, true} {
			sent := newTestMessage()
			sent.KeyRetention, sent.FollowsKeyExpiry = retention, followsKeyExpiry
			var request Request
			err := request.Decode(sent.Append(nil), 5)
			if sent.KeyRetention = expected; err != nil || !reflect.DeepEqual(request.Message, sent) {
				t.Errorf("decoded %+v with error %v, expected %+v", request.Message, err, sent)
			}
		}
	}
}

func TestDecodeRejectsInconsistentMessages(t *testing.T) {
	valid := newTestMessage()
	var request Request
	if err := request.Decode(valid.Append(nil), 5); err != nil || !reflect.DeepEqual(request.Message, valid) {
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
		if damage(&damaged); request.Decode(damaged.Append(nil), 5) == nil {
			t.Errorf("%s: Decode returned no error", name)
		}
	}
	if request.Decode(AppendCancels(nil, KindCancel, slices.Repeat([]Descriptor{testDescriptor}, MaxCancels+1)), 5) == nil {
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
	f.Add(AppendCancels(nil, KindFence, []Descriptor{testDescriptor}))
	f.Add((&KeyQuery{ID: seed.ID, Sequence: seed.Sequence}).Append(nil))
	f.Add(AppendCancels(nil, KindSelectiveCancel, []Descriptor{testDescriptor}))
	f.Add(AppendCancels(nil, KindCancel, []Descriptor{testDescriptor, testDescriptor}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if first.Decode(data, 5) != nil {
			return
		}
		encoded := first.Message.Append(nil)
		switch first.Kind {
		case KindCancel, KindSelectiveCancel, KindFence:
			encoded = AppendCancels(nil, first.Kind, first.Cancels)
		case KindKeyQuery:
			encoded = first.KeyQuery.Append(nil)
		}
		if err := second.Decode(encoded, 5); err != nil || !reflect.DeepEqual(first, second) {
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

package enrolment

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

var sampleRecord = Sign(identity.DeriveAccountID("alice"), identity.NewPrivateKey(identity.Seed{1}), time.Unix(1_800_000_000, 0))

func TestParseAcceptsOnlyTheSignedText(t *testing.T) {
	text := sampleRecord.String()
	if parsed, err := Parse(text); err != nil || parsed != sampleRecord {
		t.Fatalf("got %v and error %v, expected %v", parsed, err, sampleRecord)
	}
	for index := range text {
		changed := []byte(text)
		changed[index] ^= 1
		for _, damaged := range []string{string(changed), text[:index]} {
			if _, err := Parse(damaged); err == nil {
				t.Fatalf("accepted the damaged record %q", damaged)
			}
		}
	}
}

var sampleSuccessor = SignSuccessor(sampleRecord.Account, identity.NewPrivateKey(identity.Seed{2}), []identity.PublicKey{sampleRecord.PublicKey}, time.Unix(0, 0))

func TestReplacedKeysAreSigned(t *testing.T) {
	text := sampleSuccessor.String()
	if parsed, err := Parse(text); err != nil || !reflect.DeepEqual(parsed, sampleSuccessor) {
		t.Fatalf("got %v and error %v, expected %v", parsed, err, sampleSuccessor)
	}
	start := strings.LastIndex(text, ".")
	if _, err := Parse(sampleRecord.String() + text[start:]); err == nil {
		t.Error("accepted another record's replaced keys")
	}
	for index := start + 1; index < len(text); index++ {
		changed := []byte(text)
		changed[index] ^= 1
		for _, damaged := range []string{string(changed), text[:index]} {
			if _, err := Parse(damaged); err == nil {
				t.Fatalf("accepted the damaged record %q", damaged)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleSuccessor.String())
	f.Add(sampleRecord.String())
	f.Fuzz(func(t *testing.T, text string) {
		if record, err := Parse(text); err == nil {
			if again, err := Parse(record.String()); err != nil || !reflect.DeepEqual(again, record) {
				t.Fatal("record does not survive a round trip")
			}
		}
	})
}

package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/getkin/kin-openapi/openapi3"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// FuzzDecodeLine checks that an accepted send line means the same to encoding/json.
func FuzzDecodeLine(f *testing.F) {
	for _, seed := range []string{
		`{"from":"a","token":"t","to":"b","body":"x\n\ud83d\ude00\\ud800","idempotency_key":"k","resume":true}`,
		`{"to":"b","body_base64":"AP8=","content_type":"c","reply_to":"000102030405060708090a0b0c0d0e0f"}`,
		`{"to":"b","body":"\ud800"}`, `{"to":"b","body":null}`, `{"to":"b","body":""} x`, `null`,
		`{"to":["b","c\u00e9"],"to_id":["","000102030405060708090a0b0c0d0e0f"],"body":"[x]"}`, `{"to":[],"body":""}`, `{"to":["b"],"to":"c","body":""}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var line requestLine
		line.decode(bytes.Clone(text), &caller{}, false)
		if line.err != nil {
			if refusal, ok := errors.AsType[*message.Refusal](line.err); !ok || refusal.Code != message.CodeInvalid && refusal.Code != message.CodeTooLarge {
				t.Fatalf("error is %#v, expected an invalid_request refusal", line.err)
			}
			return
		}
		if len(line.request.Recipients) > 0 {
			var listed struct{ To []string }
			if err := json.Unmarshal(text, &listed); err == nil && !slices.Equal(line.request.Recipients, listed.To) {
				t.Fatalf("decoded the recipients %q; encoding/json decoded %q", line.request.Recipients, listed.To)
			}
			return
		}
		expected := client.SendRequest{Message: client.Message{Body: absentBody}}
		if err := json.Unmarshal(text, &expected); err != nil || !reflect.DeepEqual(line.request.SendRequest, expected) {
			t.Fatalf("decoded %+v; encoding/json decoded %+v with error %v", line.request, expected, err)
		}
		if !line.submission.Binary && !utf8.Valid(line.submission.Body) {
			t.Fatalf("text body %q is not UTF-8", line.submission.Body)
		}
	})
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add([]byte(`{"op":"subscribe","account":"a","token":"t","cursor":"c"}`))
	f.Add([]byte(`{"op":"ack","account":"a"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var actual, expected client.StreamCommand
		if decodeCommand(bytes.Clone(text), &actual) != nil {
			return
		}
		if err := json.Unmarshal(text, &expected); err != nil || actual != expected {
			t.Fatalf("decoded %+v; encoding/json decoded %+v with error %v", actual, expected, err)
		}
	})
}

// FuzzAppendEvent checks the direct encoder against the JSON tags of client.Event.
func FuzzAppendEvent(f *testing.F) {
	for typeIndex := range uint8(len(eventTypes)) {
		f.Add(typeIndex, `a"b\`, []byte("line\n\x00\u2028<é>"))
		f.Add(typeIndex, "bob", []byte{0xff, 0})
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, text string, body []byte) {
		text = strings.ToValidUTF8(text, "?")
		event := message.Event{Type: eventTypes[int(typeIndex)%len(eventTypes)], Cursor: "c1", ID: message.ID{1}, Peer: text, PeerID: [16]byte{3}}
		expected := client.Event{Type: client.EventType(event.Type), Account: text, Cursor: "c1", ID: event.ID.String(), To: text, ToID: event.PeerID.String()}
		if event.Type == message.EventMessage || event.Type == message.EventEphemeral {
			event.Hops, expected.Hops, expected.From, expected.To = 3, 3, text, ""
			expected.FromID, expected.ToID = expected.ToID, ""
		}
		if event.Type == message.EventMessage || event.Type == message.EventSent || event.Type == message.EventEphemeral {
			event.Content = message.Content{Body: body, Binary: !utf8.Valid(body), ContentType: text, ReplyTo: message.ID{2}}
			event.SentAt, event.Epoch = time.UnixMicro(1800000000123456).UTC(), 9
			expected.SentAt, expected.Epoch, expected.ContentType, expected.ReplyTo = event.SentAt, 9, text, event.ReplyTo.String()
			if expected.Body = string(body); event.Binary {
				expected.Body, expected.BinaryBody = "", body
			}
		} else {
			event.Reason, event.Outcome, expected.Reason, expected.Delivery = text, message.OutcomeNo, text, client.DeliveryNo
		}
		var actual client.Event
		encoded := appendEvent(nil, text, &event)
		if err := json.Unmarshal(encoded, &actual); err != nil || !reflect.DeepEqual(actual, expected) || bytes.ContainsAny(encoded, "\r\n") {
			t.Fatalf("%s decodes to %+v with error %v, expected %+v on one line", encoded, actual, err, expected)
		}
	})
}

func TestAppendRefusedMatchesTheJSONTags(t *testing.T) {
	for _, refusal := range []*client.Error{
		{Code: client.CodeOverloaded, Message: "a \"b\"\n", Status: 429, RetryAfterMillis: 1000},
		{Code: client.CodeForbidden, Status: 403, MovedTo: "3712f9aef5c7bee5"},
		{Code: client.CodeNotFound, Status: 404},
	} {
		actual, expected := append(appendRefused(nil, 7, refusal), '}'), appendValue(nil, client.SendResult{Index: 7, Error: refusal})
		if !bytes.Equal(actual, expected) {
			t.Errorf("appendRefused returned %s, expected %s", actual, expected)
		}
	}
}

func FuzzOpenTicket(f *testing.F) {
	sealer, err := newTicketSealer(nil)
	if err != nil {
		f.Fatal(err)
	}
	now, alice := time.Now(), caller{handle: "alice", session: message.Session{Token: message.HashToken("token")}}
	ticket := sealer.sealTicket(alice, now).Ticket
	f.Add("", "alice", uint8(60))
	f.Add("", "alice", uint8(61))
	f.Add("", "bob", uint8(0))
	f.Add("AAAA", "alice", uint8(0))
	f.Fuzz(func(t *testing.T, prefix, handle string, ageSeconds uint8) {
		opened, err := sealer.openTicket(prefix+ticket, "", handle, now.Add(time.Duration(ageSeconds)*time.Second))
		isValid := strings.Trim(prefix, "\r\n") == "" && handle == "alice" && ageSeconds <= 60 // base64 ignores line breaks
		if isValid != (err == nil) || isValid && opened != alice {
			t.Fatalf("openTicket returned %+v and %v, expected validity %t", opened, err, isValid)
		}
	})
}

func TestOpenAPIFileListsExactlyTheRoutes(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData([]byte(openAPIFile))
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	documented, served := map[string]bool{}, map[string]bool{}
	for path, item := range document.Paths.Map() {
		for method := range item.Operations() {
			documented[method+" "+path] = true
		}
	}
	for _, route := range (&Handler{config: Config{Administration: &client.Admin{}, GroupAdministration: &client.Admin{}, Pool: struct{ Pool }{}}}).listRoutes() {
		served[route.method+" "+route.path] = true
	}
	if !reflect.DeepEqual(documented, served) {
		t.Errorf("documented operations:\n%v\nserved operations:\n%v", documented, served)
	}
}

func TestClientBodyLimitMatchesRelay(t *testing.T) {
	if client.MaxBodySize != message.MaxBodySize {
		t.Errorf("client.MaxBodySize is %d, expected %d", client.MaxBodySize, message.MaxBodySize)
	}
}

func TestResumptionTokenExtendsOnlyItsOwnTicket(t *testing.T) {
	sealer, err := newTicketSealer(nil)
	if err != nil {
		t.Fatal(err)
	}
	start, alice := time.Now(), caller{handle: "alice"}
	ticket, other := sealer.sealTicket(alice, start).Ticket, sealer.sealTicket(alice, start).Ticket
	lastWrite := start.Add(48 * time.Hour)
	token := sealer.sealResumption(ticket, lastWrite)
	for description, attempt := range map[string]struct {
		ticket, token, handle string
		delay                 time.Duration
		isValid               bool
	}{
		"in time":               {ticket, token, "alice", resumptionLifetime, true},
		"too late":              {ticket, token, "alice", resumptionLifetime + time.Second, false},
		"no token":              {ticket, "", "alice", 0, false},
		"another ticket":        {other, token, "alice", 0, false},
		"another account":       {ticket, token, "bob", 0, false},
		"the token as a ticket": {token, token, ticket, 0, false},
		"the ticket as a token": {ticket, ticket, "alice", 0, false},
	} {
		if _, err := sealer.openTicket(attempt.ticket, attempt.token, attempt.handle, lastWrite.Add(attempt.delay)); (err == nil) != attempt.isValid {
			t.Errorf("%s: the error is %v, expected validity %t", description, err, attempt.isValid)
		}
	}
}

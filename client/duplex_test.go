package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

func TestOpeningReportsConnectionClosedBeforeResponse(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(w).Hijack(); err == nil {
			connection.Close()
		}
	}))
	defer server.Close()
	relay, _ := New(server.URL, Options{})
	if _, err := relay.Account("alice", "token").OpenSendStream(t.Context()); err == nil || errors.Is(err, errSilent) {
		t.Errorf("OpenSendStream returned %v, expected the connection's error and not a timeout", err)
	}
}

func TestSilentRelayTimesOut(t *testing.T) {
	for response, expectedDelay := range map[string]time.Duration{"": connectTimeout, "HTTP/1.1 200 OK\r\n\r\n": silenceTimeout} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			go func() {
				_, _ = remote.Read(make([]byte, 4096))
				_, _ = io.WriteString(remote, response)
				_, _ = io.Copy(io.Discard, remote)
			}()
			dialPipe := func(context.Context, string, string) (net.Conn, error) { return local, nil }
			relay, _ := New("http://localhost", Options{Transport: &http.Transport{DialContext: dialPipe}})
			start := time.Now()
			stream, err := relay.Account("alice", "token").OpenEventStream(t.Context())
			if err == nil {
				err = stream.Receive(&Event{})
			}
			if delay := time.Since(start); !errors.Is(err, errSilent) || delay != expectedDelay {
				t.Errorf("error is %v after %s of virtual time, expected a timeout after %s", err, delay, expectedDelay)
			}
		})
	}
}

func FuzzReceiveLine(f *testing.F) {
	f.Add([]byte(`{"type":"message","cursor":"c","body":"a\n","body_base64":"AA==","sent_at":"2027-01-01T00:00:00.5Z","hops":2}`))
	f.Add([]byte(`{"index":1,"error":{"code":"overloaded","status":429}}`))
	f.Add([]byte(`{"type":"message","body":"truncat`))
	f.Fuzz(func(t *testing.T, response []byte) {
		firstLine, _, _ := bytes.Cut(bytes.TrimSpace(response), []byte("\n"))
		for _, value := range []any{&Event{}, &SendResult{}} {
			isAborted := false
			connection := duplex{responses: ndjson.NewReader(bytes.NewReader(response)), abort: func(error) { isAborted = true }}
			if err := connection.receiveLine(value); isAborted != (err != nil) || err == nil && !json.Valid(bytes.TrimSpace(firstLine)) {
				t.Errorf("line %q gave %+v and error %v; aborted: %t", firstLine, value, err, isAborted)
			}
		}
	})
}

// Decoding these without a limit takes a stack of over 100 MB, and exceeding the cap ends the test process.
func TestNestedOrEndlessResponsesAreRefused(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	for name, write := range map[string]func(io.Writer){
		"nested": func(w io.Writer) { _, _ = io.WriteString(w, `{"unknown":`+strings.Repeat("[", 127<<10)+"\n") },
		"endless": func(w io.Writer) {
			for err := error(nil); err == nil; {
				_, err = io.WriteString(w, strings.Repeat("1", 64<<10))
			}
		},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { write(w) }))
		relay, _ := New(server.URL, Options{})
		_, pageError := relay.Account("alice", "token").ReadEvents(t.Context(), EventQuery{})
		stream, err := relay.openBatch(t.Context(), request{method: http.MethodPost}, nil)
		if err != nil || pageError == nil || stream.receiveLine(&Event{}) == nil {
			t.Errorf("%s: opening returned %v and ReadEvents %v, expected both reads to fail", name, err, pageError)
		}
		server.Close()
	}
}

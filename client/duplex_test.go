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

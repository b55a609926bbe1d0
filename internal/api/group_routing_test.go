package api

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// lateReadingLink reads the end of a request's body only once the client has the response header, as http.Transport can.
type lateReadingLink struct{ hasHeader <-chan struct{} }

func (lateReadingLink) GetLifetime() context.Context { return context.Background() }

func (l lateReadingLink) RoundTrip(request *http.Request) (*http.Response, error) {
	body := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, body); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	go func() {
		<-l.hasHeader
		_, err := io.Copy(io.Discard, request.Body)
		if err == nil {
			_, err = writer.Write(body)
		}
		writer.CloseWithError(err)
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, ContentLength: -1, Body: reader}, nil
}

func TestForwardedBatchKeepsItsResults(t *testing.T) {
	hasHeader := make(chan struct{})
	front := &Handler{serverLog: newServerLog(slog.New(slog.DiscardHandler))}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := front.forwardRequest(w, r, lateReadingLink{hasHeader}); err != nil {
			t.Errorf("forwardRequest returned %v", err)
		}
	}))
	defer server.Close()
	response, err := server.Client().Post(server.URL+"/v1/streams/messages", "application/x-ndjson", strings.NewReader("line\n"))
	close(hasHeader)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if results, err := io.ReadAll(response.Body); err != nil || string(results) != "line\n" {
		t.Errorf("the response has %q and the error %v, expected the echoed line", results, err)
	}
}

// brokenLink answers a stream and then fails. It has no read of the request pending, like an http.Transport whose write has failed.
type brokenLink struct{}

func (brokenLink) GetLifetime() context.Context { return context.Background() }

func (brokenLink) RoundTrip(*http.Request) (*http.Response, error) {
	body := io.MultiReader(strings.NewReader("line\n"), iotest.ErrReader(io.ErrUnexpectedEOF))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, ContentLength: -1, Body: io.NopCloser(body)}, nil
}

func TestForwardedStreamEndsWithItsLeader(t *testing.T) {
	front := &Handler{serverLog: newServerLog(slog.New(slog.DiscardHandler))}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("forwardRequest returned %v, expected an abort", front.forwardRequest(w, r, brokenLink{}))
	}))
	table := &connectionTable{getCapacity: func() connectionCapacity { return connectionCapacity{pinned: 8} }}
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return attachConnection(ctx, &clientConnection{Conn: connection, table: table})
	}
	server.Start()
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(requestTimeout / 2))
	if _, err := io.WriteString(connection, "POST /v1/streams/events HTTP/1.1\r\nHost: relay\r\nTransfer-Encoding: chunked\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if response, err := io.ReadAll(connection); err != nil || !strings.HasSuffix(string(response), "line\n\r\n") {
		t.Errorf("the connection has %q and the error %v, expected its end after one chunk", response, err)
	}
}

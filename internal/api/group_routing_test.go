package api

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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

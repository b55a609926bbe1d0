package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/exportframe"
)

// delayedExportTransport sends one byte of export per byteDelay.
type delayedExportTransport struct {
	export    []byte
	byteDelay time.Duration
	isHealthy bool
}

func (d delayedExportTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/healthz" {
		if !d.isHealthy {
			return nil, io.ErrUnexpectedEOF
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	reader, writer := io.Pipe()
	go func() {
		for index := range d.export {
			select {
			case <-request.Context().Done():
				writer.CloseWithError(request.Context().Err())
				return
			case <-time.After(d.byteDelay):
				_, _ = writer.Write(d.export[index : index+1])
			}
		}
		writer.CloseWithError(io.EOF)
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestExportTimesOutOnlyIfTheRelayIsSilent(t *testing.T) {
	var export bytes.Buffer
	if err := errors.Join(exportframe.WriteMagic(&export), exportframe.WriteFrame(&export, []byte("piece")), exportframe.WriteFrame(&export, nil)); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		transport delayedExportTransport
		expected  error
	}{
		"slow without health":  {delayedExportTransport{export.Bytes(), 25 * time.Second, false}, nil},
		"stalled, but healthy": {delayedExportTransport{export.Bytes(), 5 * time.Minute, true}, nil},
		"silent":               {delayedExportTransport{export.Bytes(), 40 * time.Second, false}, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			relay, _ := New("http://localhost", Options{Transport: test.transport})
			var output bytes.Buffer
			err := relay.Account("alice", "token").Export(t.Context(), Move{To: "relay"}, &output)
			if !errors.Is(err, test.expected) || err == nil && !bytes.Equal(output.Bytes(), export.Bytes()) {
				t.Errorf("%s: Export wrote %d of %d bytes and returned %v, expected %v", name, output.Len(), export.Len(), err, test.expected)
			}
		})
	}
}

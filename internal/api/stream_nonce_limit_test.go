package api_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// This is an expected failure: the relay gets the same bytes as from the Go client of dc4c931b, which knows no nonce.
// A half-duplex proxy may have discarded earlier lines, so index 0 can confirm another line than the client's first.
func TestIdleGoStreamIsAcceptedWithoutTheNonce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, body := openChunkedRequest(t, startVirtualListener(t, &apitest.Backend{}), "messages", "Go-http-client/1.1")
		defer connection.Close()
		go func() { // it does not wait for the response header
			_, _ = io.WriteString(body, ndjson.Opening)
			time.Sleep(2 * time.Second)
			_, _ = io.WriteString(body, formatLine("text"))
		}()
		apitest.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(5*time.Second)))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		apitest.RequireNoError(t, err)
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), `{"index":0,"id"`) {
			t.Errorf("the response is %q, expected a saved message; remove the known issue", text)
		}
	})
}

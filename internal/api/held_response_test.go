package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// openChunkedStream starts a send stream, and returns its connection and the writer of its body.
func openChunkedStream(t *testing.T, dial func() net.Conn) (net.Conn, io.WriteCloser) {
	return openChunkedRequest(t, dial, "messages", "curl")
}

func openChunkedRequest(t *testing.T, dial func() net.Conn, streamName, userAgent string) (net.Conn, io.WriteCloser) {
	connection := dial()
	_, err := fmt.Fprintf(connection, "POST /v1/streams/%s?account=alice HTTP/1.1\r\nHost: localhost\r\nUser-Agent: %s\r\n"+
		"Authorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", streamName, userAgent, apitest.DeriveToken("alice"))
	apitest.RequireNoError(t, err)
	return connection, httputil.NewChunkedWriter(connection)
}

func formatLine(body string) string {
	return fmt.Sprintf(`{"to":"bob","body":%q,"idempotency_key":%q}`+"\n", body, body)
}

// postThroughLossyProxy writes the lines in random pieces with random pauses, and returns the results. Like a
// half-duplex proxy that adds no header, it discards random pieces from the start of the response on.
func postThroughLossyProxy(t *testing.T, dial func() net.Conn, random *rand.Rand, bodies []string) (results []client.SendResult) {
	connection, body := openChunkedStream(t, dial)
	var hasResponseStarted atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer connection.Close()
	writer.Go(func() {
		pauses := []time.Duration{0, 0, 0, time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond, time.Second, 2 * time.Second}
		pauses = pauses[:1+random.IntN(len(pauses))]
		text, lineSize := strings.Repeat("\n", random.IntN(4)), len(formatLine(bodies[0]))
		for _, body := range bodies {
			text += formatLine(body)
		}
		for text != "" {
			// Holes of whole lines' length leave valid JSON, also where they join the halves of two lines.
			size := min(len(text), []int{lineSize, 3 * lineSize, 1 + random.IntN(lineSize)}[random.IntN(3)])
			if isDiscarded := random.IntN(3) == 0; !isDiscarded || !hasResponseStarted.Load() {
				if _, err := io.WriteString(body, text[:size]); err != nil {
					return
				}
			}
			text = text[size:]
			time.Sleep(pauses[random.IntN(len(pauses))])
		}
		_, _ = io.WriteString(connection, "0\r\n\r\n")
	})
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	hasResponseStarted.Store(true)
	for decoder := json.NewDecoder(response.Body); response.StatusCode == http.StatusOK && decoder.More(); {
		var result client.SendResult
		apitest.RequireNoError(t, decoder.Decode(&result))
		results = append(results, result)
	}
	return results
}

func TestLossyProxyNeverGetsAnotherLineConfirmed(t *testing.T) {
	refusalCount := 0
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			backend := &apitest.Backend{MessageTimeout: time.Hour}
			dial := startVirtualListener(t, backend)
			random := rand.New(rand.NewPCG(seed, 0))
			var bodies []string
			for index := range 60 {
				bodies = append(bodies, fmt.Sprintf("%03d", index))
			}
			for confirmedCount := 0; confirmedCount < len(bodies); { // the documented client resends the unconfirmed lines
				for index, result := range postThroughLossyProxy(t, dial, random, bodies[confirmedCount:]) {
					if result.Index != uint64(index) || result.Error != nil && !result.Error.IsTemporary() {
						t.Fatalf("seed %d: result %d has index %d and error %v", seed, index, result.Index, result.Error)
					} else if result.Error == nil {
						confirmedCount++
					} else {
						refusalCount++
					}
				}
				if received := backend.GetMailbox("bob").Bodies; !slices.Equal(received, bodies[:confirmedCount]) {
					t.Fatalf("seed %d: the first %d lines are confirmed, and bob received %q", seed, confirmedCount, received)
				}
			}
		})
	}
	if refusalCount == 0 {
		t.Error("no line followed the start of its response")
	}
}

func TestOnlyAnAnnouncedSendStreamStaysOpen(t *testing.T) {
	for name, testCase := range map[string]struct {
		opening        string
		expectedDelay  time.Duration
		expectedStatus int
		expectedText   string // after a further line
	}{
		"four blank lines": {"\n\n\n\n", 0, http.StatusOK, `{"index":0,"id"`},
		"a message":        {formatLine("first"), time.Second, http.StatusOK, `{"index":1,"error":{"code":"not_ready"`},
		"a keepalive":      {"\n", 3 * time.Second, http.StatusServiceUnavailable, "four blank lines"},
		"nothing":          {"", 3 * time.Second, http.StatusServiceUnavailable, "four blank lines"},
	} {
		synctest.Test(t, func(t *testing.T) {
			dial := startVirtualListener(t, &apitest.Backend{})
			connection, body := openChunkedStream(t, dial)
			defer connection.Close()
			start := time.Now()
			var opening sync.WaitGroup // a pipe has no buffer, and the response can precede the end of the chunk
			opening.Go(func() { _, _ = io.WriteString(body, testCase.opening) })
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			apitest.RequireNoError(t, err)
			defer response.Body.Close()
			delay := time.Since(start)
			nonceLine := ndjson.FormatNonceLine(response.Header)
			go func() {
				opening.Wait()
				_, _ = io.WriteString(body, nonceLine)
				_, _ = io.WriteString(body, formatLine("later"))
				_, _ = io.WriteString(connection, "0\r\n\r\n")
			}()
			text, _ := io.ReadAll(response.Body)
			if delay != testCase.expectedDelay || response.StatusCode != testCase.expectedStatus || !bytes.Contains(text, []byte(testCase.expectedText)) {
				t.Errorf("%s: after %v the response is %d %s, expected %+v", name, delay, response.StatusCode, text, testCase)
			}
		})
	}
}

// The documented limit of a finite request through any proxy is 1 MiB.
func TestChunkedBatchOfShortLinesIsAnsweredWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const line = `{"to":"b","body":""}` + "\n"
		const lineCount = 1 << 20 / len(line)
		dial := startVirtualListener(t, &apitest.Backend{})
		connection, body := openChunkedStream(t, dial)
		defer connection.Close()
		_, _ = io.WriteString(body, strings.Repeat(line, lineCount))
		_, _ = io.WriteString(connection, "0\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		apitest.RequireNoError(t, err)
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); bytes.Count(text, []byte(`"id"`)) != lineCount {
			t.Errorf("%d of %d lines are confirmed", bytes.Count(text, []byte(`"id"`)), lineCount)
		}
	})
}

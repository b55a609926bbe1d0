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

// A line that follows the start of the response may have lost its predecessors in a proxy.
func TestLineAfterTheResponseNeedsTheNonce(t *testing.T) {
	const (
		goAgent = "Go-http-client/1.1"
		// These parts are replaced.
		line, wait, nonce, end = "LINE", "WAIT", "NONCE", "END"
		refused, timeout       = "does not repeat the nonce", "has been silent"
	)
	// The ack of an account without a subscription is the command that has a reply.
	lines := map[string][2]string{"messages": {formatLine("text"), `{"index":0,"id"`}, "events": {`{"op":"ack","account":"bob","cursor":"1"}` + "\n", "ack needs a subscription"}}
	for name, testCase := range map[string]struct {
		userAgent      string
		parts          []string  // one write each 100 ms
		expectedErrors [2]string // of the send stream and the event stream
	}{
		"with the nonce":            {"curl", []string{ndjson.Opening, wait, "\n", nonce, line}, [2]string{}},
		"in Go with the nonce":      {goAgent, []string{ndjson.Opening, wait, nonce, line}, [2]string{}},
		"the Go client of dc4c931b": {goAgent, []string{ndjson.Opening, "\n", "\n", wait, line}, [2]string{refused, refused}},
		"in Go after a pause":       {goAgent, append(append([]string{ndjson.Opening}, make([]string, 20)...), line), [2]string{refused, refused}},
		"a finite request":          {"curl", []string{"\n", line, end}, [2]string{}},
		"without waiting":           {"curl", []string{ndjson.Opening, line}, [2]string{refused, refused}},
		"without the nonce":         {"curl", []string{ndjson.Opening, wait, line}, [2]string{refused, refused}},
		"with another nonce":        {"curl", []string{ndjson.Opening, wait, `{"nonce":""}` + "\n", line}, [2]string{refused, refused}},
		"in Go without waiting":     {goAgent, []string{ndjson.Opening, line}, [2]string{refused, refused}},
		"in Go after keepalives":    {goAgent, []string{"\n", "\n", "\n", "\n", wait, line}, [2]string{refused, refused}},
		"open without the opening":  {"curl", []string{line}, [2]string{"", timeout}},
	} {
		for index, streamName := range []string{"messages", "events"} {
			synctest.Test(t, func(t *testing.T) {
				connection, body := openChunkedRequest(t, startVirtualListener(t, &apitest.Backend{}), streamName, testCase.userAgent)
				defer connection.Close()
				headers := make(chan http.Header, 1)
				go func() {
					var header http.Header
					for _, part := range testCase.parts {
						switch time.Sleep(100 * time.Millisecond); part {
						case wait:
							header = <-headers
						case nonce:
							_, _ = io.WriteString(body, ndjson.FormatNonceLine(header))
						case end:
							_, _ = io.WriteString(connection, "0\r\n\r\n")
						default:
							_, _ = io.WriteString(body, strings.ReplaceAll(part, line, lines[streamName][0]))
						}
					}
				}()
				apitest.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(5*time.Second)))
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				apitest.RequireNoError(t, err)
				defer response.Body.Close()
				headers <- response.Header
				text, _ := io.ReadAll(response.Body)
				expectedError, isAccepted := testCase.expectedErrors[index], strings.Contains(string(text), lines[streamName][1])
				if isAccepted != (expectedError == "") || !strings.Contains(string(text), expectedError) {
					t.Errorf("%s, %s: the response is %q, expected the error %q", name, streamName, text, expectedError)
				}
			})
		}
	}
}

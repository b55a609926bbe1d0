package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// postAfterPause writes the opening with the headers of an adopted relay of dc4c931b, and text 2 s later. It returns the response's body.
func postAfterPause(t *testing.T, streamName, text string, endsRequest bool) string {
	connection, body := openChunkedRequest(t, startVirtualListener(t, &apitest.Backend{}), streamName, "Go-http-client/1.1")
	defer connection.Close()
	go func() {
		_, _ = io.WriteString(body, ndjson.Opening)
		time.Sleep(2 * time.Second)
		if _, _ = io.WriteString(body, text); endsRequest {
			_, _ = io.WriteString(connection, "0\r\n\r\n")
		}
	}()
	apitest.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(5*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	received, _ := io.ReadAll(response.Body)
	return string(received)
}

// A half-duplex proxy may have discarded lines of such a stream, so a result that a client can decode could confirm another line.
func TestSendStreamWithoutTheNonceHasResultsOnlyForAnAdoptedRelay(t *testing.T) {
	token := apitest.DeriveToken("alice")
	for line, isForwarded := range map[string]bool{
		fmt.Sprintf(`{"body":"text","from":"alice","to":"bob","token":%q}`, token):                          true,
		fmt.Sprintf(`{"body":%q,"from":"alice","to":"bob","token":%q}`, strings.Repeat("x", 10_000), token): true,
		fmt.Sprintf(`{"from":"alice","token":%q,"to":"bob","body":"text"}`, token):                          false,
		`{"body":"text","from":"alice","to":"bob"}`:                                                         false,
		"null": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			text := postAfterPause(t, "messages", line+"\n"+line+"\n", false)
			savedCount := 0
			for resultLine := range strings.Lines(text) {
				var result client.SendResult
				if err := json.Unmarshal([]byte(resultLine), &result); err == nil && result.Error == nil {
					t.Errorf("%.80s has the confirmation %q, expected none that is valid JSON", line, resultLine)
				}
				// That relay replaces the text before the first comma.
				if _, members, _ := strings.Cut(resultLine, ","); json.Unmarshal([]byte("{"+members), &result) == nil && result.ID != "" {
					savedCount++
				}
			}
			if isRefused := strings.HasPrefix(text, `{"index":0,"error"`); isRefused == isForwarded || (savedCount == 2) != isForwarded {
				t.Errorf("%.80s has the response %q, expected saved lines: %v", line, text, isForwarded)
			}
		})
	}
}

func TestEventStreamWithoutTheNonceServesOnlyAnAdoptedRelay(t *testing.T) {
	const refusal, reply = "does not repeat the nonce", "ack needs a subscription"
	subscription := fmt.Sprintf(`{"op":"subscribe","account":"alice","token":%q}`, apitest.DeriveToken("alice"))
	for _, testCase := range []struct {
		firstLine   string
		endsRequest bool // which ends a half-duplex proxy's discarding
		expected    string
	}{
		{subscription, false, reply},
		{subscription, true, refusal},
		{`{"op":"subscribe","account":"alice"}`, false, refusal},
		{fmt.Sprintf(`{"op":"subscribe","account":"carol","token":%q}`, apitest.DeriveToken("carol")), false, refusal},
	} {
		synctest.Test(t, func(t *testing.T) {
			text := postAfterPause(t, "events", testCase.firstLine+"\n"+`{"op":"ack","account":"bob","cursor":"1"}`+"\n", testCase.endsRequest)
			if !strings.Contains(text, testCase.expected) || strings.Contains(text, refusal) != (testCase.expected == refusal) {
				t.Errorf("%+v has the response %q", testCase, text)
			}
		})
	}
}

package api_test

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// slowBackend takes stepDuration for each call of Do.
type slowBackend struct {
	apitest.Backend
	stepDuration time.Duration
}

func (b *slowBackend) GetShard(int) api.Shard { return b }

func (b *slowBackend) Do(work func(clock.Instant, message.Service)) {
	time.Sleep(b.stepDuration)
	b.Backend.Do(work)
}

// A shard with steps of a second takes 100 s for all lines.
func TestLastingBacklogIsRefusedAtOnceAndInOrderUnlessTheClientWaits(t *testing.T) {
	const lineCount = 100000
	for _, testCase := range []struct {
		mode           string
		stepDuration   time.Duration
		expectsRefusal bool
	}{{"", time.Second, true}, {"wait", time.Second, false}, {"", time.Microsecond, false}} {
		synctest.Test(t, func(t *testing.T) {
			backend := &slowBackend{stepDuration: testCase.stepDuration}
			var lines strings.Builder
			for index := range lineCount {
				fmt.Fprintf(&lines, `{"to":"bob","body":"%d","resume":%t}`+"\n", index, index == 0)
			}
			// The whole request is in the server's receive buffer, so no read finds that empty.
			request := fmt.Sprintf("POST /v1/streams/messages?account=alice&backlog=%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
				testCase.mode, apitest.DeriveToken("alice"), lines.Len(), &lines)
			connection, startedAt := startVirtualListener(t, backend)(), time.Now()
			go func() { _, _ = io.WriteString(connection, request) }()
			results, err := io.ReadAll(connection)
			apitest.RequireNoError(t, err)
			savedCount, refusedCount := bytes.Count(results, []byte(`"deadline"`)), bytes.Count(results, []byte(`"status":429`))
			if savedCount == 0 || savedCount+refusedCount != lineCount || (refusedCount > 0) != testCase.expectsRefusal {
				t.Errorf("%+v: of %d lines, %d were saved and %d refused", testCase, lineCount, savedCount, refusedCount)
			}
			if elapsed := time.Since(startedAt); testCase.expectsRefusal && elapsed > 30*time.Second {
				t.Errorf("the stream caught up after %v of virtual time, expected at most 30 s", elapsed)
			}
			for index, body := range backend.GetMailbox("bob").Bodies {
				if body != strconv.Itoa(index) {
					t.Fatalf("%+v: message %d is line %s, which has overtaken a refused one", testCase, index, body)
				}
			}
		})
	}
}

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

// slowBackend takes a second for each call of Do.
type slowBackend struct{ apitest.Backend }

func (b *slowBackend) GetShard(int) api.Shard { return b }

func (b *slowBackend) DoInBatch(work func(clock.Instant, message.Service)) { b.Do(work) }

func (b *slowBackend) Do(work func(clock.Instant, message.Service)) {
	time.Sleep(time.Second)
	b.Backend.Do(work)
}

// Released clients send the parameter "backlog", which is ignored.
func TestBacklogOfAStreamIsSavedInOrderByASlowShard(t *testing.T) {
	const lineCount = 100000
	for _, query := range []string{"", "&backlog=wait", "&backlog=refuse"} {
		synctest.Test(t, func(t *testing.T) {
			backend := &slowBackend{}
			var lines strings.Builder
			for index := range lineCount {
				fmt.Fprintf(&lines, `{"to":"bob","body":"%d"}`+"\n", index)
			}
			request := fmt.Sprintf("POST /v1/streams/messages?account=alice%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
				query, apitest.DeriveToken("alice"), lines.Len(), &lines)
			connection, startedAt := startVirtualListener(t, backend)(), time.Now()
			go func() { _, _ = io.WriteString(connection, request) }()
			results, err := io.ReadAll(connection)
			apitest.RequireNoError(t, err)
			if savedCount := bytes.Count(results, []byte(`"deadline"`)); savedCount != lineCount {
				t.Errorf("query %q: %d of %d lines were saved", query, savedCount, lineCount)
			}
			if elapsed := time.Since(startedAt); elapsed > 100*time.Second {
				t.Errorf("query %q: the stream took %v of virtual time, expected at most 100 s, which is 1,000 lines a step", query, elapsed)
			}
			for index, body := range backend.GetMailbox("bob").Bodies {
				if body != strconv.Itoa(index) {
					t.Fatalf("query %q: message %d is line %s", query, index, body)
				}
			}
		})
	}
}

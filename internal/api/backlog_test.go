package api_test

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// slowBackend advances its clock by batchDuration for each batch.
type slowBackend struct {
	apitest.Backend
	batchDuration time.Duration
	now           atomic.Int64
}

func (b *slowBackend) GetShard(int) api.Shard { return b }

func (b *slowBackend) Do(work func(clock.Instant, message.Service)) {
	time.Sleep(time.Millisecond) // lets the client fill the socket buffer
	b.Backend.Do(func(_ clock.Instant, service message.Service) {
		work(clock.Instant(b.now.Add(int64(b.batchDuration))), service)
	})
}

func TestLastingBacklogIsRefusedUnlessTheClientWaits(t *testing.T) {
	const lineCount = 20000
	for _, testCase := range []struct {
		mode           string
		batchDuration  time.Duration
		expectsRefusal bool
	}{{"", time.Second, true}, {"wait", time.Second, false}, {"", time.Microsecond, false}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			server := apitest.StartServer(t, api.Config{Backend: &slowBackend{batchDuration: testCase.batchDuration}})
			_, _, body := sendRequest(t, server, "POST /v1/streams/messages?account=alice&backlog="+testCase.mode,
				strings.Repeat(`{"to":"bob","body":"text"}`+"\n", lineCount), nil)
			results, err := io.ReadAll(body)
			apitest.RequireNoError(t, err)
			savedCount, refusedCount := strings.Count(string(results), `"deadline"`), strings.Count(string(results), `"status":429`)
			if savedCount == 0 || savedCount+refusedCount != lineCount || (refusedCount > 0) != testCase.expectsRefusal {
				t.Errorf("of %d lines, %d were saved and %d refused", lineCount, savedCount, refusedCount)
			}
		})
	}
}

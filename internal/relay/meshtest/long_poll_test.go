package meshtest

// Invariant: a long poll ends before the timeout of a proxy with default settings, and otherwise lasts for its whole wait.

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// measureLongPoll makes a request with a wait of 50 s, which must get an empty page.
func measureLongPoll(t *testing.T, mesh *relaytest.Mesh, account *relaytest.Account, protocol string) time.Duration {
	connection := relaytest.Must(mesh.AddDevice().Dial(t.Context(), "tcp", strings.TrimPrefix(account.Home.GetURL(), "http://")))
	defer connection.Close()
	startedAt := time.Now()
	relaytest.Must(fmt.Fprintf(connection, "GET /v1/accounts/%s/events?wait=50s&types=failed %s\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n",
		account.Handle, protocol, connection.RemoteAddr(), account.Token))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	relaytest.Check(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("%s has answered %s with %d, expected 200", account.Home, protocol, response.StatusCode)
	}
	return time.Since(startedAt).Truncate(time.Second)
}

func TestOnlyALongPollOverHTTP10EndsEarly(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		_, followers := group.WaitForRedundancy()
		var polling sync.WaitGroup
		for protocol, expected := range map[string]time.Duration{"HTTP/1.0": 45 * time.Second, "HTTP/1.1": 50 * time.Second} {
			for _, account := range []*relaytest.Account{outsider, member.At(followers[0])} {
				relaytest.Go(t, &polling, func() {
					if elapsed := measureLongPoll(t, mesh, account, protocol); elapsed != expected {
						t.Errorf("%s has answered %s after %v, expected %v", account.Home, protocol, elapsed, expected)
					}
				})
			}
		}
		polling.Wait()
	})
}

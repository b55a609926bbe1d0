package meshtest

// Invariant: a machine counts both sockets of a forwarded request against its connection limit, and evicts none with a valid token.

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const connectionLimit = 20

// startLimitedFollower returns the account "member" at a machine that has connectionLimit, and leads no shard.
func startLimitedFollower(mesh *relaytest.Mesh) (member, outsider *relaytest.Account) {
	_, users := mesh.Start(2)
	group := mesh.StartGroup(3)
	member = group.Machines[0].CreateAccount("member")
	mesh.PublishEpoch()
	_, followers := group.WaitForRedundancy()
	followers[0].UpdateSettings(func(settings *config.Settings) { settings.API.MaxConnections = connectionLimit })
	followers[0].Restart()
	return member.At(followers[0]), users[1]
}

func TestForwardedStreamsAreRefusedAtTheConnectionLimit(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		member, _ := startLimitedFollower(mesh)
		header, counts := http.Header{"Authorization": {"Bearer " + member.Token}, "Accept": {"text/event-stream"}}, map[int]int{}
		for range connectionLimit {
			response := member.Home.SendRequest(t.Context(), http.MethodGet, "/v1/accounts/member/events", header, "")
			defer response.Body.Close()
			counts[response.StatusCode]++
		}
		if counts[http.StatusOK] != connectionLimit/2 || counts[http.StatusTooManyRequests] != connectionLimit/2 {
			t.Errorf("the counts by status are %v, expected %d each of 200 and 429", counts, connectionLimit/2)
		}
		relaytest.Must(member.Home.Admin.ListAccounts(t.Context()))
	})
}

// openIdleConnections opens more connections to r than it keeps.
func openIdleConnections(t *testing.T, mesh *relaytest.Mesh, r *relaytest.Relay) {
	device := mesh.AddDevice()
	for range 200 {
		relaytest.Must(device.Dial(t.Context(), "tcp", strings.TrimPrefix(r.GetURL(), "http://")))
	}
	time.Sleep(time.Second)
	device.ResetConnections()
}

func expectLongPollSurvivesIdleConnections(t *testing.T, mesh *relaytest.Mesh, reader, sender *relaytest.Account) {
	var polling sync.WaitGroup
	cursor := relaytest.Must(reader.ReadEvents("")).Cursor
	api := relaytest.Must(client.New(reader.Home.GetURL(), client.Options{Transport: &http.Transport{DialContext: mesh.AddDevice().Dial, DisableKeepAlives: true}}))
	evictedCount := reader.Home.GetStatus().Counters["api_connections_evicted"]
	relaytest.Go(t, &polling, func() {
		if page, err := api.Account(reader.Handle, reader.Token).ReadEvents(t.Context(), client.EventQuery{After: cursor, Wait: time.Minute}); err != nil || len(page.Events) != 1 {
			t.Errorf("the long poll returned %+v and %v, expected one event", page, err)
		}
	})
	time.Sleep(time.Second)
	if count := reader.Home.GetStatus().Connections; count != 3 {
		t.Errorf("the status has %d connections, expected its own and the two sockets of the long poll", count)
	}
	if openIdleConnections(t, mesh, reader.Home); reader.Home.GetStatus().Counters["api_connections_evicted"] == evictedCount {
		t.Error("no connection was evicted")
	}
	sender.Send(reader, "wake up")
	polling.Wait()
}

func TestForwardedLongPollIsNotEvicted(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		member, outsider := startLimitedFollower(mesh)
		expectLongPollSurvivesIdleConnections(t, mesh, member, outsider)
	})
}

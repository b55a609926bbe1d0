package meshtest

// Invariant: a machine counts both sockets of a forwarded request against its connection limit, and evicts none with a valid token.

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const connectionLimit = 20

func limitConnections(r *relaytest.Relay) {
	r.UpdateSettings(func(settings *config.Settings) { settings.API.MaxConnections = connectionLimit })
	r.Restart()
}

// startLimitedFollower returns the account "member" at a machine that has connectionLimit, and leads no shard.
func startLimitedFollower(mesh *relaytest.Mesh) (member, outsider *relaytest.Account) {
	_, users := mesh.Start(2)
	group := mesh.StartGroup(3)
	member = group.Machines[0].CreateAccount("member")
	mesh.PublishEpoch()
	_, followers := group.WaitForRedundancy()
	limitConnections(followers[0])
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
		relaytest.Must(member.Home.Admin.ListTokens(t.Context(), member.Home.CreateAccount("unlisted").Handle))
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

func TestGroupPortAcceptsABoundedNumberOfSilentConnections(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		machine, device := mesh.StartGroup(1).Machines[0], mesh.AddDevice()
		var readers sync.WaitGroup
		var lifetimes [grouplink.MaxHandshakes + 1]time.Duration
		for index := range lifetimes {
			connection, openedAt := relaytest.Must(device.Dial(t.Context(), "tcp", machine.GetGroupAddress())), time.Now()
			readers.Go(func() {
				defer connection.Close()
				_, _ = io.Copy(io.Discard, connection) // until the timeout of its handshake
				lifetimes[index] = time.Since(openedAt)
			})
		}
		readers.Wait()
		if first, last := lifetimes[0], lifetimes[grouplink.MaxHandshakes]; last < first*3/2 {
			t.Errorf("the first connection lasted %v and the last %v, expected the last to be accepted only after the first had ended", first, last)
		}
	})
}

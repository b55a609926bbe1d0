package command

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// copyingGroup answers with the status of a machine whose lag changes by bytesPerSecond, and which has caught up after 3 minutes.
type copyingGroup struct {
	startedAt      time.Time
	bytesPerSecond float64
}

func (g copyingGroup) RoundTrip(*http.Request) (*http.Response, error) {
	elapsed, response := time.Since(g.startedAt), httptest.NewRecorder()
	follower := client.GroupFollower{Machine: "b", Responsive: true, LagBytes: uint64(1<<30 + g.bytesPerSecond*elapsed.Seconds())}
	err := json.NewEncoder(response).Encode(client.GroupStatus{
		Machines: []client.GroupMachine{{Name: "b", Reachable: true}}, Shards: []client.GroupShard{{Serving: true, Followers: []client.GroupFollower{follower}}},
		Balanced: elapsed > 3*time.Minute,
	})
	return response.Result(), err
}

func TestOnlyAFallingLagIsProgress(t *testing.T) {
	for bytesPerSecond, expectsFailure := range map[float64]bool{-4 << 20: false, 4 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			relay, err := client.New("http://127.0.0.1:7401", client.Options{Transport: copyingGroup{time.Now(), bytesPerSecond}})
			if err != nil {
				t.Fatal(err)
			}
			_, err = waitForGroup(context.Background(), io.Discard, relay.Admin("token"), func(status client.GroupStatus) string {
				if status.Balanced {
					return ""
				}
				return describeMachineState(status.Machines[0], status)
			})
			if (err != nil) != expectsFailure || err != nil && !strings.Contains(err.Error(), "no progress") {
				t.Errorf("the wait returned %v at %v bytes a second, expected a failure: %t", err, bytesPerSecond, expectsFailure)
			}
		})
	}
}

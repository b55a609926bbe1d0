package forward

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"
)

const deferrablePrefix = "deferrable"

func getTestDeferralReply(payload []byte) []byte {
	if bytes.HasPrefix(payload, []byte(deferrablePrefix)) {
		return []byte("deferred")
	}
	return nil
}

func TestDeferrableRequestsDoNotJoinTheQueueOfALink(t *testing.T) {
	const requestCount = 500
	for name, test := range map[string]struct {
		origin       int
		usesShortcut bool
	}{"origin": {5, false}, "shortcut": {5, true}, "transit": {0, false}} {
		t.Run(name, func(t *testing.T) {
			mesh := newTestMesh(t, DefaultLimits(), [2]int{0, 5}, [2]int{5, 7})
			send := func(origin int, payload string) {
				request := Request{Epoch: mesh.epoch, Target: 7, Payload: []byte(payload)}
				if test.usesShortcut {
					request.Home = mesh.relays[origin].FindPeer(mesh.relays[7].Relay)
				}
				mesh.relays[origin].forwarder.Send(mesh.Now(), request)
			}
			origin := mesh.relays[test.origin]
			for range requestCount {
				send(5, strings.Repeat("x", 900))
			}
			send(test.origin, deferrablePrefix+" behind the queue")
			mesh.RunFor(2 * time.Second)
			send(test.origin, deferrablePrefix+" after it")
			mesh.RunFor(time.Second)
			replies := slices.DeleteFunc(origin.replies, func(reply string) bool { return !strings.HasPrefix(reply, "defer") })
			assertEqual(t, "replies", replies, "deferred", deferrablePrefix+" after it")
			assertEqual(t, "arrivals", []int{len(mesh.relays[7].arrivalHops)}, requestCount+1)
		})
	}
}

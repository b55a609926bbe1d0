package timing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// Clients act on a provisional notice while its message is still attempted. In half of the seeds, the recipient has
// the first message and only its receipt was lost.
func TestRequestsAfterAProvisionalNoticeAddNoCopyAndNoFalseDenial(t *testing.T) {
	for seed := range uint64(12) {
		relaytest.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *relaytest.Mesh) { checkRequestsAfterNotices(t, mesh, seed) })
	}
}

func checkRequestsAfterNotices(t *testing.T, mesh *relaytest.Mesh, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	relays, users := mesh.Start(9) // so that a start need not wait for the recipient
	sender, recipient, unusedRelays := users[0], users[8], relays[1:3]
	interrupt := func() {
		if random.IntN(2) == 0 {
			sender.Move(unusedRelays[0])
			unusedRelays = unusedRelays[1:]
		} else {
			sender.Home.Reboot()
			relaytest.StartRelays(sender.Home)
		}
	}
	sender.Deliver(recipient, "earlier")
	time.Sleep(2 * time.Minute) // until the memberships have settled
	if seed%2 == 0 {
		for _, relay := range relays[:8] {
			mesh.Block(recipient.Home, relay)
		}
	} else {
		mesh.Partition(recipient.Home)
	}
	var messages []client.Message
	var ids []string
	for index := range 5 {
		body := fmt.Sprint("message ", index)
		messages = append(messages, client.Message{To: recipient.ID, Body: body, IdempotencyKey: body, AutoRetry: random.IntN(4) == 0})
		ids = append(ids, sender.Save(messages[index]).ID)
	}
	interrupt()
	sender.WaitForState(ids[4], client.StateFailed)
	isCancelled := map[int]bool{}
	for range 6 {
		switch index := random.IntN(5); random.IntN(3) {
		case 0:
			sender.CancelMessage(ids[index])
			isCancelled[index] = true
		case 1:
			sender.RetryMessage(ids[index])
			isCancelled[index] = false
		default:
			if repeated := sender.Save(messages[index]); repeated.ID != ids[index] {
				t.Errorf("the repetition has the ID %s, expected %s", repeated.ID, ids[index])
			}
		}
	}
	if random.IntN(2) == 0 {
		interrupt()
	}
	mesh.Heal()
	time.Sleep(10 * time.Minute)
	bodies := recipient.ListBodies()
	for index, sent := range messages {
		status, hasArrived := sender.GetMessageStatus(ids[index]), slices.Contains(bodies, sent.Body)
		if hasArrived != (status.State == client.StateDelivered) || !hasArrived && (!isCancelled[index] || status.Delivery != client.DeliveryNo) {
			t.Errorf("%s has the status %+v and the outcomes %v, but the recipient has %q", sent.Body, status, sender.ListOutcomes(ids[index]), bodies)
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(bodies)))) != len(bodies) {
		t.Errorf("the recipient has %q, expected no copy", bodies)
	}
}

package meshtest

// Invariant: a group serves its accounts through the loss of any one machine, at every other machine, and no message is lost or repeated.

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startGroup returns a group of three machines and three shards with the account "member", and an account of one of three other relays.
func startGroup(mesh *relaytest.Mesh, limits ...string) (group *relaytest.Group, member, outsider *relaytest.Account) {
	_, users := mesh.Start(3)
	group = mesh.StartShardedGroup(3, 3, limits...)
	member = group.Machines[1].CreateAccount("member")
	group.ShardIndex = group.FindShard(member)
	mesh.PublishEpoch()
	group.WaitForRedundancy()
	member.Deliver(users[1], "first")
	users[1].Deliver(member, "first")
	return group, member, users[1]
}

func TestGroupSavesAgainSoonAfterItsLeaderFails(t *testing.T) {
	type fault struct {
		begin, end func(*relaytest.Mesh, *relaytest.Relay)
	}
	start := func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Start() }
	relaytest.RunTable(t, map[string]fault{
		"kill":       {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Kill() }, start},
		"power loss": {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.LosePower() }, start},
		"empty disk": {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.LosePower(); r.Data.Wipe() }, start},
		"pause":      {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Pause() }, func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Resume() }},
		"partition":  {func(m *relaytest.Mesh, r *relaytest.Relay) { m.Partition(r) }, func(m *relaytest.Mesh, _ *relaytest.Relay) { m.Heal() }},
	}, func(t *testing.T, mesh *relaytest.Mesh, current fault) {
		group, member, outsider := startGroup(mesh)
		for _, r := range mesh.Relays {
			r.SetRoundTrip(80 * time.Millisecond)
		}
		expected := []string{"first"}
		for round := range 3 {
			leader, followers := group.WaitForRedundancy()
			member = member.At(followers[round%2])
			before := client.Message{To: outsider.Handle, Body: fmt.Sprint("before ", round), IdempotencyKey: fmt.Sprint("key ", round)}
			saved := member.SendMessage(before)
			outsider.Send(member, before.Body)
			current.begin(mesh, leader)
			failedAt, after := time.Now(), fmt.Sprint("after ", round)
			incoming := outsider.Send(member, after)
			if repeated := relaytest.Must(member.API().Send(t.Context(), before)); repeated.ID != saved.ID || !repeated.Deadline.Equal(saved.Deadline) {
				t.Errorf("round %d: the repeated send is %+v, expected %+v", round, repeated, saved)
			}
			outgoing := member.Send(outsider, after)
			if elapsed := time.Since(failedAt); elapsed > 2500*time.Millisecond {
				t.Errorf("round %d: a send was saved %v after the fault, expected at most 2.5s", round, elapsed)
			}
			member.WaitForState(outgoing.ID, client.StateDelivered)
			outsider.WaitForState(incoming.ID, client.StateDelivered)
			expected = append(expected, before.Body, after)
			current.end(mesh, leader)
		}
		group.WaitForRedundancy()
		for _, machine := range group.Machines {
			member.At(machine).ExpectBodies(expected...)
		}
		outsider.ExpectBodies(expected...)
	})
}

// killLeader returns a follower, once it or another serves the group. The former leader runs again by then.
func killLeader(group *relaytest.Group) (follower *relaytest.Relay) {
	leader, followers := group.WaitForRedundancy()
	leader.LosePower()
	group.WaitForLeader()
	leader.Start()
	return followers[0]
}

func TestIdempotencyKeyKeepsItsAgeAtALongTimeFollower(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh, "delivery.retention=10m")
		passTime := func(minuteCount int) {
			for range minuteCount {
				outsider.Send(member, "causes a tick")
				time.Sleep(time.Minute)
			}
		}
		passTime(3)
		keyed := client.Message{To: outsider.Handle, Body: "once", IdempotencyKey: "key"}
		member.SendMessage(keyed)
		passTime(9)
		member.At(killLeader(group)).SendMessage(keyed)
		member.Deliver(outsider, "last")
		outsider.ExpectBodies("first", "once", "last")
	})
}

func TestFailoversKeepTheDeadlineOfAPendingMessage(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{
		"equal calendars": 0, "followers a minute ahead": time.Minute, "followers an hour ahead": time.Hour, "followers an hour behind": -time.Hour,
	}, func(t *testing.T, mesh *relaytest.Mesh, skew time.Duration) {
		group, member, outsider := startGroup(mesh)
		_, followers := group.WaitForRedundancy()
		for _, follower := range followers {
			follower.StepClock(skew)
		}
		outsider.Home.Kill()
		sentAt, saved := time.Now(), member.Send(outsider, "pending")
		for range 3 {
			time.Sleep(40 * time.Second)
			killLeader(group)
		}
		outcomes := member.WaitForOutcome(saved.ID)
		if elapsed := time.Since(sentAt); elapsed < 260*time.Second || elapsed > 270*time.Second || !outcomes[0].RetryUntil.IsZero() {
			t.Errorf("the outcomes after %v are %v, expected one notice without retry_until after 265s", elapsed, outcomes)
		}
	})
}

func TestDeposedLeaderAnswersNothingFromItsOldState(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		leader, _ := group.WaitForRedundancy()
		revoked := relaytest.Must(leader.Admin.CreateToken(t.Context(), member.ID))
		mesh.Partition(leader)
		leader.Pause()
		successor := group.WaitForLeader(leader)
		relaytest.Check(successor.Admin.RevokeToken(t.Context(), member.ID, revoked.ID))
		added := relaytest.Must(successor.Admin.CreateToken(t.Context(), member.ID))
		outsider.Deliver(member, "second")
		var requests sync.WaitGroup
		for _, token := range []string{member.Token, revoked.Token, added.Token} {
			relaytest.Go(t, &requests, func() {
				response := leader.SendRequest(t.Context(), http.MethodGet, "/v1/accounts/member/events", http.Header{"Authorization": {"Bearer " + token}}, "")
				defer response.Body.Close()
				if response.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("a read at the former leader has the status %d, expected 503", response.StatusCode)
				}
			})
		}
		time.Sleep(time.Millisecond)
		leader.Resume()
		requests.Wait()
	})
}

func TestFollowersFollowCompactionsAndTakeOverWithAllState(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh, "delivery.compaction_slack_bytes=65536", "replica.min_segment_bytes=65536", "replica.max_segment_bytes=65536")
		_, followers := group.WaitForRedundancy()
		unread := followers[0].CreateAccount("unread")
		mesh.PublishEpoch()
		outsider.Deliver(unread, "kept")
		member = member.At(followers[0])
		followers[1].Kill()
		const roundCount, batchBytes = 20, 20 * 8000
		for range roundCount {
			results := outsider.SendAll(slices.Repeat([]client.Message{{To: member.Handle, Body: strings.Repeat("x", 8000)}}, 20)...)
			outsider.WaitForState(results[len(results)-1].ID, client.StateDelivered)
			member.AcknowledgeEvents()
		}
		followers[1].Start()
		for range 3 {
			killLeader(group)
			unread.ExpectBodies("kept")
			member.ExpectBodies()
		}
		for _, machine := range group.Machines {
			if usedBytes := machine.Data.CountUsedBytes(); usedBytes > roundCount*batchBytes/2 {
				t.Errorf("%s uses %d bytes, expected less than half of the %d that were acknowledged", machine, usedBytes, roundCount*batchBytes)
			}
		}
	})
}

func TestStreamsTicketsAndPushesWorkAtEveryMachine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		leader, followers := group.WaitForRedundancy()
		forwarded, pushes := member.At(followers[0]), mesh.AddPushService()
		pushes.Subscribe(forwarded)
		pushKey := relaytest.Must(leader.Client.GetPushKey(t.Context()))
		header := http.Header{"Authorization": {"Bearer " + member.Token}}
		issued := leader.SendRequest(t.Context(), http.MethodPost, "/v1/accounts/member/events/tickets", header, "")
		defer issued.Body.Close()
		var ticket client.Ticket
		relaytest.Check(json.NewDecoder(issued.Body).Decode(&ticket))

		leader.Kill()
		group.WaitForLeader()
		outsider.Deliver(member, "wakes")
		pushes.WaitForRequests(time.Minute, member, 1)
		for _, machine := range followers { // the leader, and one that forwards
			if actual := relaytest.Must(machine.Client.GetPushKey(t.Context())); actual != pushKey {
				t.Errorf("%s has the push key %v, expected %v", machine, actual, pushKey)
			}
			expectServerSentEvent(t, machine, ticket.Ticket, `"body":"wakes"`)
			body, plain := fmt.Sprint("through ", machine), newPlainClient(mesh, member.At(machine))
			socket := relaytest.Must(plain.OpenSocket(t.Context(), client.SocketOptions{}))
			stream := relaytest.Must(plain.OpenSendStream(t.Context()))
			time.Sleep(time.Minute) // longer than the timeouts of a request
			relaytest.Check(stream.Send(client.SendRequest{Message: client.Message{To: member.Handle, Body: body}}))
			var result client.SendResult
			if relaytest.Check(stream.Receive(&result)); result.Error != nil {
				t.Errorf("%s refuses a line with %v", machine, result.Error)
			}
			for event := (client.SocketEvent{}); event.Body != body; {
				relaytest.Check(socket.Receive(&event))
			}
			_, _ = socket.Close(), stream.Close()
			ticket = client.Ticket{}
			renewed := machine.SendRequest(t.Context(), http.MethodPost, "/v1/accounts/member/events/tickets", header, "")
			relaytest.Check(errors.Join(json.NewDecoder(renewed.Body).Decode(&ticket), renewed.Body.Close()))
		}
	})
}

func expectServerSentEvent(t *testing.T, machine *relaytest.Relay, ticket, expected string) {
	response := machine.SendRequest(t.Context(), http.MethodGet, "/v1/accounts/member/events?ticket="+ticket, http.Header{"Accept": {"text/event-stream"}}, "")
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); !strings.Contains(lines.Text(), expected); {
		if !lines.Scan() {
			relaytest.Failf("the stream at %s has the status %d and ends without %s", machine, response.StatusCode, expected)
		}
	}
	if values := response.Header.Values("Cache-Control"); len(values) != 1 {
		t.Errorf("the stream at %s has the Cache-Control values %q, expected one", machine, values)
	}
}

// groupUnawareTransport hides from the Go client that it talks to a group, so that it stays with one machine.
type groupUnawareTransport struct{ http.Transport }

func (t *groupUnawareTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Header.Del(client.GroupHeader)
	}
	return response, err
}

// newPlainClient returns a client that sends every request to the account's Home.
func newPlainClient(mesh *relaytest.Mesh, account *relaytest.Account) *client.Account {
	transport := &groupUnawareTransport{http.Transport{DialContext: mesh.AddDevice().Dial}}
	return relaytest.Must(client.New(account.Home.GetURL(), client.Options{Transport: transport})).Account(account.Handle, account.Token)
}

func TestAccountsOfAllShardsOfAGroupSurviveFailovers(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		members := append([]*relaytest.Account{member}, group.CreateAccountOnEachShard("member")...)
		mesh.PublishEpoch()
		member.AcknowledgeEvents()
		var expected []string
		for round := range 3 {
			body := fmt.Sprint("round ", round)
			expected = append(expected, body, body)
			for index, sender := range members {
				sender.Send(members[(index+1)%len(members)], body)
				outsider.Send(sender, body)
			}
			follower := killLeader(group)
			for _, recipient := range members {
				recipient.At(follower).WaitForBodies(expected...)
			}
		}
		stream := member.At(killLeader(group)).OpenStream(members[1:]...)
		for _, recipient := range members {
			outsider.Send(recipient, recipient.Handle)
			stream.WaitForBody(recipient.Handle)
		}
		relaytest.ExpectRefusal(relaytest.GetError(member.Home.RunCommand("rebalance")), client.CodeConflict)
	})
}

func TestMessagesOnTheLinkToAFailedLeaderArriveSoonAfterTheTakeover(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		var recipients []*relaytest.Account
		for index := range 12 {
			recipients = append(recipients, member.Home.CreateAccount(fmt.Sprint("recipient", index)))
		}
		mesh.PublishEpoch()
		for _, r := range mesh.Relays {
			r.SetRoundTrip(80 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		leader, _ := group.WaitForRedundancy()
		leader.Kill()
		failedAt := time.Now()
		var saved []client.Saved
		for _, recipient := range recipients {
			saved = append(saved, outsider.Send(recipient, "during"))
		}
		time.Sleep(time.Until(failedAt.Add(2800 * time.Millisecond)))
		pending := slices.DeleteFunc(saved, func(message client.Saved) bool {
			return outsider.GetMessageStatus(message.ID).State == client.StateDelivered
		})
		if len(pending) > 3 { // those that leave during the takeover can wait for a second timeout
			t.Errorf("%d messages are not delivered 2.8s after the kill, expected at most 3", len(pending))
		}
	})
}

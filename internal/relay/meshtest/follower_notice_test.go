package meshtest

// Invariant: a Follower returns an outcome of each message of its Client within 5 minutes, however little its relay serves.

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const noticeCount = 20

// sendToStoppedRelay returns a function that counts by their reason the first failed events of noticeCount messages.
func sendToStoppedRelay(t *testing.T, sender *client.Account, recipient *relaytest.Account) (countNotices func() map[string]int) {
	recipient.Home.Stop()
	listEvents := collectEvents(t, sender.Follow(client.FollowOptions{}))
	for range noticeCount {
		relaytest.Must(sender.Send(t.Context(), client.Message{To: recipient.ID}))
	}
	return func() map[string]int {
		counts, hasFailed := map[string]int{}, map[string]bool{}
		for _, event := range listEvents() {
			if event.Type == client.EventFailed && !hasFailed[event.ID] {
				counts[event.Reason], hasFailed[event.ID] = counts[event.Reason]+1, true
			}
		}
		return counts
	}
}

func expectNoticeTotal(t *testing.T, counts map[string]int, expected int) {
	t.Helper()
	total := 0
	for _, count := range counts {
		total += count
	}
	if total != expected {
		t.Fatalf("the follower has returned the notices %v, expected %d in all", counts, expected)
	}
}

func TestFollowerGivesNoticesWhileItsShardLacksALeader(t *testing.T) {
	// Each function runs from 260 s after the sends, for under 40 s.
	relaytest.RunTable(t, map[string]func(*relaytest.Group){
		"no majority": func(group *relaytest.Group) {
			group.Machines[1].Kill()
			group.Machines[2].Kill()
		},
		"every leader is killed": func(group *relaytest.Group) {
			for start := time.Now(); time.Since(start) < 39*time.Second; time.Sleep(100 * time.Millisecond) {
				for _, machine := range group.Machines {
					if status := machine.GetOwnGroupStatus(); status != nil && status.Shards[0].Leader == status.Machine {
						machine.Kill()
						machine.Start()
					}
				}
			}
		},
	}, func(t *testing.T, mesh *relaytest.Mesh, removeLeaders func(*relaytest.Group)) {
		group, members, outsider := startSpreadGroup(mesh, 3, 1)
		countNotices := sendToStoppedRelay(t, mesh.AddDevice().NewClient(members[0]), outsider)
		dueAt := time.Now().Add(5 * time.Minute)
		time.Sleep(260 * time.Second)
		expectNoticeTotal(t, countNotices(), 0)
		removeLeaders(group)
		time.Sleep(time.Until(dueAt))
		expectNoticeTotal(t, countNotices(), noticeCount)
	})
}

// backloggedTransport stands for a relay that answers requests after statusDelay, but whose event streams are minutes behind.
type backloggedTransport struct {
	http.RoundTripper
	statusDelay  time.Duration
	isBacklogged atomic.Bool
	statusCount  atomic.Int32
}

func (b *backloggedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Contains(request.URL.Path, "/messages/") {
		b.statusCount.Add(1)
		clock.Sleep(request.Context(), b.statusDelay)
	}
	response, err := b.RoundTripper.RoundTrip(request)
	if err == nil && request.URL.Path == "/v1/streams/events" {
		response.Body = backloggedBody{response.Body, &b.isBacklogged}
	}
	return response, err
}

type backloggedBody struct {
	io.ReadCloser
	isBacklogged *atomic.Bool
}

// Read replaces the lines with keepalives.
func (b backloggedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.isBacklogged.Load() {
		count = copy(buffer[:count], "\n")
	}
	return count, err
}

func TestFollowerGivesNoticesWhileItsStreamIsBehind(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"prompt status": 0, "slow status": 4 * time.Second}, func(t *testing.T, mesh *relaytest.Mesh, statusDelay time.Duration) {
		_, users := mesh.Start(4)
		transport := &backloggedTransport{RoundTripper: &http.Transport{DialContext: mesh.AddDevice().Dial}, statusDelay: statusDelay}
		sender := relaytest.Must(client.New(users[1].Home.GetURL(), client.Options{Transport: transport})).Account(users[1].Handle, users[1].Token)
		start := time.Now()
		countNotices := sendToStoppedRelay(t, sender, users[3])
		time.Sleep(time.Minute)
		transport.isBacklogged.Store(true)
		relaytest.Must(sender.Send(t.Context(), client.Message{To: users[2].ID, Body: "delivered, so it needs no notice"}))
		time.Sleep(time.Until(start.Add(5 * time.Minute)))
		counts := countNotices()
		expectNoticeTotal(t, counts, noticeCount)
		if unknownCount := counts[client.ReasonRelayUnreachable]; unknownCount == noticeCount || (unknownCount > 0) != (statusDelay > 0) {
			t.Errorf("the notices are %v, expected the relay's reason in exactly those whose status was read", counts)
		}
		time.Sleep(2 * time.Minute)
		expectNoticeTotal(t, countNotices(), noticeCount)
	})
}

func TestDeposedLeaderShowsNoNoticeToARevokedToken(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(2)
		group := mesh.StartGroup(3, "delivery.message_timeout=10s")
		sender := group.CreateAccountOnEachShard("member")[0]
		mesh.PublishEpoch()
		leader, followers := group.WaitForRedundancy()
		users[1].Home.Stop()
		revoked := sender.AddToken()
		sender.Send(users[1], "expires during the pause")
		response := leader.SendRequest(t.Context(), http.MethodGet, "/v1/accounts/"+sender.ID+"/events",
			http.Header{"Authorization": {"Bearer " + revoked.Token}, "Accept": {"text/event-stream"}}, "")
		defer response.Body.Close()
		time.Sleep(time.Second)
		leader.Pause()
		group.WaitForLeader(leader)
		revoked.At(followers[0]).Revoke()
		time.Sleep(11 * time.Second)
		mesh.Partition(leader)
		leader.Resume()
		if lines, _ := io.ReadAll(response.Body); !strings.Contains(string(lines), `"sent"`) || strings.Contains(string(lines), `"failed"`) {
			t.Errorf("the stream of the revoked token has %s, expected the sent event and no failed one", lines)
		}
	})
}

func TestGroupThatCannotCommitShowsANotice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 1)
		outsider.Home.Stop()
		saved := members[0].Send(outsider, "expires while the disks are stalled")
		ctx, cancel := context.WithDeadline(t.Context(), saved.Deadline)
		defer cancel()
		time.AfterFunc(time.Until(saved.Deadline)-5100*time.Millisecond, func() {
			for _, machine := range group.Machines {
				machine.Data.StallWrites()
			}
		})
		for event := range readServerSentEvents(ctx, members[0], "types=failed") {
			if event.Type == client.EventFailed {
				return
			}
		}
		t.Error("the stream has no failed event by the deadline")
	})
}

// The outcomes are acknowledged, so only the statuses show them, and those take 80 s in all.
func TestFollowerGivesNoNoticeForRepeatedKeysOfDeliveredLists(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		sendLists := func(sender *client.Account) {
			for index := range 40 {
				relaytest.Must(sender.Send(t.Context(), client.Message{Recipients: listHandles(users[1:]), IdempotencyKey: strconv.Itoa(index)}))
			}
		}
		sendLists(users[0].API())
		time.Sleep(time.Minute)
		users[0].AcknowledgeEvents()
		transport := &backloggedTransport{RoundTripper: &http.Transport{DialContext: mesh.AddDevice().Dial}, statusDelay: 2 * time.Second}
		restarted := relaytest.Must(client.New(users[0].Home.GetURL(), client.Options{Transport: transport})).Account(users[0].Handle, users[0].Token)
		listEvents := collectEvents(t, restarted.Follow(client.FollowOptions{}))
		sendLists(restarted)
		time.Sleep(10 * time.Minute)
		if events := slices.DeleteFunc(listEvents(), func(event client.Event) bool { return event.Type != client.EventFailed }); len(events) > 0 || transport.statusCount.Load() != 40 {
			t.Errorf("the follower has returned %d failed events after %d status requests, expected 0 after 40", len(events), transport.statusCount.Load())
		}
	})
}

// The relay runs for 3 ms in each turn. An open stream must get the notice in the turn of its expiry, since the deadline leaves no other.
func TestStarvedRelaysNoticeReachesItsReaderWithinFiveMinutes(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"4 s": 4 * time.Second, "16 s": 16 * time.Second, "33 s": 33 * time.Second}, func(t *testing.T, mesh *relaytest.Mesh, turn time.Duration) {
		relays, users := mesh.Start(4)
		relays[3].Stop()
		response := relays[1].SendRequest(t.Context(), http.MethodGet, "/v1/accounts/"+users[1].ID+"/events?types=failed", //nolint:bodyclose // deferred
			http.Header{"Authorization": {"Bearer " + users[1].Token}, "Accept": {"text/event-stream"}}, "")
		defer response.Body.Close()
		var failedCount atomic.Int32
		go func() {
			for lines := bufio.NewScanner(response.Body); lines.Scan(); {
				if strings.Contains(lines.Text(), `"type":"failed"`) {
					failedCount.Add(1)
				}
			}
		}()
		users[1].Send(users[3], "expires while its relay is starved")
		dueAt := time.Now().Add(5 * time.Minute)
		time.Sleep(264*time.Second%turn - 30*time.Millisecond + turn) // so one turn just precedes the expiry at 265 s
		for time.Until(dueAt) > turn {
			relays[1].Pause()
			time.Sleep(turn)
			relays[1].Resume()
			time.Sleep(3 * time.Millisecond)
		}
		if failedCount.Load() == 0 {
			t.Error("the stream has no failed event after the last turn within 5 minutes")
		}
	})
}

// A line's result has no relay time, so its deadline looks an hour old.
func TestClockStepUnderAnOpenSenderGivesNoEarlyNotice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		relays[3].Stop()
		account := mesh.AddDevice().NewClient(users[1])
		listEvents, sender := collectEvents(t, account.Follow(client.FollowOptions{})), account.NewSender()
		defer sender.Close()
		relaytest.Must(enqueueAll(t, sender, users[2].ID)[0].Wait(t.Context()))
		time.Sleep(5 * time.Second)
		relays[1].StepClock(-time.Hour)
		relaytest.Must(enqueueAll(t, sender, users[3].ID)[0].Wait(t.Context()))
		relays[1].Kill()
		hasNotice := func() bool {
			return slices.ContainsFunc(listEvents(), func(event client.Event) bool { return event.Type == client.EventFailed })
		}
		if time.Sleep(265 * time.Second); hasNotice() {
			t.Error("the follower has a notice before the deadline")
		}
		if time.Sleep(35 * time.Second); !hasNotice() {
			t.Error("the follower has no notice after 5 minutes")
		}
	})
}

// hangingTransport answers no request for a status of account.
type hangingTransport struct {
	http.RoundTripper
	account string
}

func (h hangingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Contains(request.URL.Path, h.account+"/messages/") {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return h.RoundTripper.RoundTrip(request)
}

func TestStatusesOfOneAccountDelayNoNoticeOfAnother(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		healthy, silent := users[0], relays[0].CreateAccount("silent")
		mesh.PublishEpoch()
		relays[3].Stop()
		slow := &backloggedTransport{RoundTripper: &http.Transport{DialContext: mesh.AddDevice().Dial}, statusDelay: 2 * time.Second}
		slow.isBacklogged.Store(true)
		relay := relaytest.Must(client.New(relays[0].GetURL(), client.Options{Transport: hangingTransport{slow, silent.ID}}))
		listEvents := collectEvents(t, relay.Account(healthy.ID, healthy.Token).Follow(client.FollowOptions{
			Accounts: []client.AccountCursor{{Account: healthy.ID, Token: healthy.Token}, {Account: silent.ID, Token: silent.Token}},
		}))
		for range 200 {
			healthy.Save(client.Message{To: healthy.ID}) // until the stopped replica is replaced
			relaytest.Must(relay.Account(healthy.ID, healthy.Token).Send(t.Context(), client.Message{To: healthy.ID}))
		}
		relaytest.Must(relay.Account(silent.ID, silent.Token).Send(t.Context(), client.Message{To: users[3].ID}))
		time.Sleep(5 * time.Minute)
		if events := listEvents(); len(events) != 1 || events[0].Account != silent.ID {
			t.Errorf("the follower has returned %d events after 5 minutes, expected only the notice of the silent account", len(events))
		}
	})
}

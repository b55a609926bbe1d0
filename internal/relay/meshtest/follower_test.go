package meshtest

// Invariant: a reader that reconnects returns and acknowledges every event of its accounts, through renames, moves and the
// acknowledgements of other readers with its token.

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// follow returns a function that lists the events which a Follower of accounts has returned and acknowledged so far.
func follow(t *testing.T, device *relaytest.Device, types []client.EventType, accounts ...*relaytest.Account) (listEvents func() []client.Event) {
	options := client.FollowOptions{Types: types}
	for _, account := range accounts {
		options.Accounts = append(options.Accounts, client.AccountCursor{Account: account.Handle, Token: account.Token})
	}
	return collectEvents(t, device.NewClient(accounts[0]).Follow(options))
}

// collectEvents ends the test at the next call of listEvents if follower has failed.
func collectEvents(t *testing.T, follower *client.Follower) (listEvents func() []client.Event) {
	var mutex sync.Mutex
	var events []client.Event
	var failure error
	go func() {
		defer follower.Close()
		for err := error(nil); err == nil; {
			var event client.Event
			if event, err = follower.Next(t.Context()); err == nil {
				follower.Acknowledge(event)
			}
			mutex.Lock()
			events, failure = append(events, event), err
			mutex.Unlock()
		}
	}()
	return func() []client.Event {
		mutex.Lock()
		defer mutex.Unlock()
		relaytest.Check(failure)
		return slices.Clone(events)
	}
}

func waitForBodyCount(timeout time.Duration, listEvents func() []client.Event, body string, expected int) {
	relaytest.WaitWithin(timeout, fmt.Sprintf("the follower has returned %d events with the body %q", expected, body), func() bool {
		return len(slices.DeleteFunc(listEvents(), func(event client.Event) bool { return event.Body != body })) == expected
	})
}

// expectAcknowledgements delivers more messages than the recipient's quota has space for.
func expectAcknowledgements(stranger, recipient *relaytest.Account) {
	recipient.SetStrangerQuota(5)
	for range 12 {
		stranger.DeliverAtOnce(recipient, "needs space")
	}
	recipient.WaitUntilEmpty()
}

func TestFollowerAcknowledgesAfterARenameOnEveryShard(t *testing.T) {
	relaytest.RunTable(t, map[string]int{"first shard": 0, "second shard": 1}, func(_ *testing.T, mesh *relaytest.Mesh, shardIndex int) {
		users, hosted, _ := startWithTwoShards(mesh)
		account := hosted[shardIndex]
		inbox := startInbox(mesh.AddDevice(), account, "--ack")
		expectAcknowledgements(users[0], account)
		renameAll(mesh, account)
		expectAcknowledgements(users[0], account)
		account.Home.Restart()
		users[0].Deliver(account, "after the restart")
		inbox.WaitForOutput(30*time.Second, "after the restart")
	})
}

func TestFollowerAcknowledgesAfterItsOpenerHasLeft(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		opener, recipient := users[1], relaytest.AddResidents(mesh, relays[1], 1)[0]
		follow(t, mesh.AddDevice(), nil, opener, recipient)
		expectAcknowledgements(users[2], recipient)
		opener.Import(relays[0], opener.Export(relays[0]))
		expectAcknowledgements(users[2], recipient)
	})
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestFollowerSurvivesARenameThatItsAcknowledgementFindsFirst(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		account, device := users[1], mesh.AddDevice()
		var isStalled atomic.Bool
		resumed, transport := make(chan struct{}), &http.Transport{DialContext: device.Dial}
		stallRequest := func(request *http.Request) (*http.Response, error) {
			if isStalled.Load() {
				<-resumed
				if request.URL.Path == "/v1/streams/events" {
					time.Sleep(time.Second)
				}
			}
			return transport.RoundTrip(request)
		}
		api := relaytest.Must(client.New(account.Home.GetURL(), client.Options{Transport: roundTripFunc(stallRequest)})).Account(account.Handle, account.Token)
		listEvents := collectEvents(t, api.Follow(client.FollowOptions{}))
		users[0].Deliver(account, "first")
		account.WaitUntilEmpty()
		isStalled.Store(true)
		users[0].Deliver(account, "second")
		renameAll(mesh, account)
		device.ResetConnections()
		time.Sleep(3 * time.Second)
		isStalled.Store(false)
		close(resumed)
		time.Sleep(3 * time.Second)
		users[0].Deliver(account, "third")
		waitForBodyCount(15*time.Second, listEvents, "third", 1)
	})
}

// sendToAll submits one message to each of recipients.
func sendToAll(sender *relaytest.Account, body string, recipients []*relaytest.Account) {
	var messages []client.Message
	for _, recipient := range recipients {
		messages = append(messages, client.Message{To: recipient.Handle, Body: body})
	}
	sender.SendAll(messages...)
}

func TestRenamedAccountsDelayNoOtherAccountOfAFollower(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		followed, device := relaytest.AddResidents(mesh, relays[1], 200), mesh.AddDevice()
		listEvents := follow(t, device, nil, followed...)
		sendToAll(users[0], "before", followed)
		waitForBodyCount(time.Minute, listEvents, "before", len(followed))
		time.Sleep(3 * time.Second)
		renameAll(mesh, followed[100:]...)
		device.ResetConnections()
		sendToAll(users[0], "after", followed[:10])
		waitForBodyCount(20*time.Second, listEvents, "after", 10)
	})
}

func TestFollowerServesMoreCancelledMovesThanAnAccountHasStreams(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		opener, moved := users[1], relaytest.AddResidents(mesh, relays[1], 300)
		users[2].Delete()
		listEvents := follow(t, mesh.AddDevice(), nil, append([]*relaytest.Account{opener}, moved...)...)
		for _, account := range moved {
			account.Send(users[2], "pending")
		}
		waitForBodyCount(30*time.Second, listEvents, "pending", len(moved))
		for _, account := range moved {
			account.Export(relays[3])
		}
		time.Sleep(2 * time.Second)
		for _, account := range moved {
			cancelMove(account)
		}
		time.Sleep(5 * time.Second)
		sendToAll(users[0], "after", moved)
		relaytest.WaitWithin(40*time.Second, "each account has its message or an error", func() bool {
			return len(slices.DeleteFunc(listEvents(), func(event client.Event) bool { return event.Body != "after" && event.Type != client.EventError })) == len(moved)
		})
		relaytest.Must(opener.ReadEvents(""))
	})
}

func TestFollowerWithoutAnEventOutlastsOtherReadersAcknowledgements(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"online": false, "offline": true}, func(t *testing.T, mesh *relaytest.Mesh, missesAcknowledgement bool) {
		_, users := mesh.Start(4, "delivery.message_timeout=10s")
		account, device := users[1], mesh.AddDevice()
		listEvents := collectEvents(t, device.NewClient(account).Follow(client.FollowOptions{Types: []client.EventType{client.EventFailed}}))
		time.Sleep(3 * time.Second)
		users[0].Deliver(account, "first")
		account.AcknowledgeEvents()
		time.Sleep(20 * time.Second)
		if missesAcknowledgement {
			device.GoOffline()
		}
		if account.Home.Restart(); missesAcknowledgement {
			users[0].Deliver(account, "second")
			account.AcknowledgeEvents()
			device.GoOnline()
		}
		users[3].Home.Stop()
		account.Save(client.Message{To: "user3", Body: "fails"})
		relaytest.WaitWithin(time.Minute, "the follower has the notice", func() bool { return slices.ContainsFunc(listEvents(), relaytest.IsFailure) })
	})
}

func TestFollowerOfASenderOutlastsTheAcknowledgementOfOutcomes(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		account, device := users[1], mesh.AddDevice()
		inbox := startInbox(device, account)
		for _, step := range []func(){device.GoOffline, device.GoOnline} {
			time.Sleep(2 * time.Second)
			account.Deliver(users[0], "request")
			time.Sleep(2 * time.Second)
			account.AcknowledgeEvents()
			step()
		}
		users[0].Deliver(account, "expected reply")
		inbox.WaitForOutput(20*time.Second, "expected reply")
	})
}

// readServerSentEvents yields the events of GET .../events?QUERY. It ends the test at an error event, and ends with the stream.
func readServerSentEvents(ctx context.Context, account *relaytest.Account, query string) iter.Seq[client.Event] {
	return func(yield func(client.Event) bool) {
		header := http.Header{"Authorization": {"Bearer " + account.Token}, "Accept": {"text/event-stream"}}
		response := account.Home.SendRequest(ctx, http.MethodGet, "/v1/accounts/"+account.Handle+"/events?"+query, header, "")
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			var event client.Event
			if data, isData := strings.CutPrefix(lines.Text(), "data: "); response.StatusCode != http.StatusOK || isData && (json.Unmarshal([]byte(data), &event) != nil || event.Error != nil) {
				relaytest.Failf("the stream with %q has the status %d and the line %q, expected an event", query, response.StatusCode, lines.Text())
			} else if isData && !yield(event) {
				return
			}
		}
	}
}

func TestCheckpointExpiresOnlyAfterAMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		account, cursor := users[1], ""
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		for round := range 3 {
			hasMessage := false
			if round < 2 {
				account.Deliver(users[0], "request")
			} else {
				users[0].Deliver(account, "reply")
			}
			for event := range readServerSentEvents(ctx, account, "types=message&after="+cursor) {
				if cursor = event.Cursor; event.Type == client.EventMessage {
					hasMessage = true
					account.Deliver(users[0], "request")
				} else if round < 2 || hasMessage {
					break
				}
			}
			relaytest.Check(ctx.Err())
			account.Deliver(users[0], "request")
			account.AcknowledgeEvents()
		}
		relaytest.ExpectRefusal(relaytest.GetError(account.ReadEvents(cursor)), client.CodeCursorExpired)
	})
}

func TestFilteredStreamThatAcknowledgesHoldsNoQuota(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		stranger, owner := users[0], users[2]
		owner.SetStrangerQuota(20)
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for query, reader := range map[string]*relaytest.Account{"": owner, "types=failed": owner.AddToken()} {
			relaytest.Go(t, &readers, func() {
				for event := range readServerSentEvents(ctx, reader, query) {
					_ = reader.API().Acknowledge(ctx, event.Cursor) // a refusal shows in the deliveries
				}
			})
		}
		for range 25 {
			stranger.Send(owner, "needs space")
		}
		relaytest.WaitWithin(time.Minute, "25 messages are delivered", func() bool { return len(stranger.ListEvents(client.EventDelivered)) == 25 })
	})
}

func TestFollowerOfAnEmptyMailboxEndsItsTokensDormancy(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3, "delivery.dormant_token_days=1")
		phone, laptop := users[2], users[2].AddToken()
		isDormant := func() bool {
			return slices.ContainsFunc(relaytest.Must(phone.API().ListDevices(t.Context())), func(device client.Device) bool { return device.Dormant })
		}
		for _, step := range []time.Duration{0, 24 * time.Hour} {
			relaytest.StepClocks(step, relays...)
			users[0].Deliver(phone, "while the laptop is away")
			phone.AcknowledgeEvents()
		}
		if !isDormant() {
			t.Fatal("no token is dormant, expected the laptop's to be")
		}
		inbox := startInbox(mesh.AddDevice(), laptop, "--ack")
		relaytest.Poll(30*time.Second, func() bool { return !isDormant() })
		inbox.Interrupt()
		users[0].Deliver(phone, "after the return")
		phone.AcknowledgeEvents()
		laptop.ExpectBodies("after the return")
	})
}

func TestLongPollDelaysNoNoticeOfItsClient(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const wait = 47 * time.Second
		relays, users := mesh.Start(4, "delivery.message_timeout=10s")
		account, api := users[1], mesh.AddDevice().NewClient(users[1])
		relays[3].Stop()
		listEvents, sender := collectEvents(t, api.Follow(client.FollowOptions{})), api.NewSender()
		defer sender.Close()
		relaytest.Must(enqueueAll(t, sender, "user0")[0].Wait(t.Context()))
		response := account.Home.SendRequest(t.Context(), http.MethodGet, fmt.Sprint("/v1/accounts/user1/events?types=message&wait=", wait), http.Header{"Authorization": {"Bearer " + account.Token}}, "")
		defer response.Body.Close()
		relaytest.Must(io.ReadAll(response.Body))
		if age := time.Since(relaytest.Must(time.Parse(time.RFC3339, response.Header.Get("Hypermesh-Time")))); age > 2*time.Second {
			t.Errorf("Hypermesh-Time is %v old at the end of the poll, expected at most 2s", age)
		}
		relaytest.Must(api.ReadEvents(t.Context(), client.EventQuery{Wait: wait, Types: []client.EventType{client.EventMessage}}))
		relaytest.Must(enqueueAll(t, sender, "user3")[0].Wait(t.Context()))
		account.Home.Kill()
		relaytest.WaitWithin(35*time.Second, "the follower gives a notice", func() bool {
			return slices.ContainsFunc(listEvents(), func(event client.Event) bool { return event.Reason == client.ReasonRelayUnreachable })
		})
	})
}

func TestStoredCursorSkipsNoMessageOfARecreatedAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		for range 5 {
			users[0].Deliver(users[1], "old")
		}
		cursor := users[1].ListEvents()[4].Cursor
		users[1].AcknowledgeEvents()
		users[1].Delete()
		account := relaytest.RecreateAccount(mesh, users[1], relays[2])
		for range 8 {
			users[0].Deliver(account, "new")
		}
		page, err := account.ReadEvents(cursor, client.EventMessage)
		if status := relaytest.GetRefusal(err).Status; status == http.StatusBadRequest || status == http.StatusGone {
			page = relaytest.Must(account.ReadEvents("", client.EventMessage))
		}
		if len(page.Events) != 8 {
			t.Errorf("the stored cursor got %d messages and the error %v, expected 8", len(page.Events), err)
		}
	})
}

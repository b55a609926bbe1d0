package meshtest

// Invariant: a Sender keeps the order of messages that name one account under two handles, or under one that an epoch lists meanwhile.

import (
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// openMutableSender returns a Sender whose WebSocket loses its results while isMuted is set.
func openMutableSender(t *testing.T, device *relaytest.Device, account *relaytest.Account, isMuted *atomic.Bool) *client.Sender {
	relay := relaytest.Must(client.New(account.Home.GetURL(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := device.Dial(ctx, network, address)
		return &mutedConnection{Conn: connection, isMuted: isMuted}, err
	}}))
	t.Cleanup(relay.Close)
	sender := relay.Account(account.ID, account.Token).NewSender()
	t.Cleanup(sender.Close)
	return sender
}

// sendToNextAndPresentHandle loses both results, and breaks the connection after the rename. It returns the bodies that arrive.
func sendToNextAndPresentHandle(t *testing.T, mesh *relaytest.Mesh, hasID bool) []string {
	_, users := mesh.Start(3)
	var isMuted atomic.Bool
	device, recipient := mesh.AddDevice(), users[1]
	sender := openMutableSender(t, device, users[0], &isMuted)
	relaytest.Must(enqueueAll(t, sender, users[2].Handle)[0].Wait(t.Context()))
	isMuted.Store(true)
	for _, sent := range []client.Message{{To: "renamed", Body: "first"}, {To: recipient.Handle, Body: "second"}} {
		if hasID {
			sent.ToID = recipient.ID
		}
		relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: sent}))
	}
	time.Sleep(time.Second)
	recipient.Rename("renamed")
	mesh.PublishEpoch()
	isMuted.Store(false)
	device.ResetConnections()
	time.Sleep(time.Minute)
	return recipient.ListBodies()
}

func TestSenderKeepsTheOrderOfTwoHandlesWithOneToID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		if bodies := sendToNextAndPresentHandle(t, mesh, true); len(bodies) == 0 || bodies[0] != "first" {
			t.Errorf("the recipient has %q, expected the first message first", bodies)
		}
	})
}

func TestSenderKeepsTheOrderOfTheNextAndThePresentHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		if bodies := sendToNextAndPresentHandle(t, mesh, false); !slices.Equal(bodies, []string{"second"}) {
			t.Errorf("the recipient has %q, expected only the second message", bodies)
		}
	})
}

// lossyStep is a message, or a rename if its body is empty.
type lossyStep struct {
	to   []string
	body string
	user int // the renamed one, whose new handle is to[0]
}

func TestSenderKeepsTheOrderWhenResultsAreLostAcrossARename(t *testing.T) {
	send := func(body string, to ...string) lossyStep { return lossyStep{to: to, body: body} }
	rename := func(user int, handle string) lossyStep { return lossyStep{to: []string{handle}, user: user} }
	const unlistedID = "0123456789abcdef0123456789abcdef"
	type testCase struct {
		steps             []lossyStep
		saved, mailboxOf1 []string
	}
	relaytest.RunTable(t, map[string]testCase{
		"no rename": {
			[]lossyStep{send("a", "user1"), send("b", "typo"), send("c", "user2"), send("d", "user1", "user2")}, []string{"a", "c", "d"}, []string{"a", "d"},
		},
		"a saved message's handle ends": {[]lossyStep{send("a", "user1"), send("b", "user2"), rename(1, "next")}, []string{"a", "b"}, []string{"a"}},
		"a saved message's handle passes": {
			[]lossyStep{send("a", "user1"), send("b", "user2"), rename(1, "next"), rename(3, "user1")}, []string{"a", "b"}, []string{"a"},
		},
		"one handle is listed between its messages": {[]lossyStep{send("a", "next"), rename(1, "next"), send("b", "next")}, []string{"a", "b"}, []string{"a", "b"}},
		"the later message is to another account":   {[]lossyStep{send("a", "next"), send("b", "user2"), rename(1, "next")}, []string{"a", "b"}, []string{"a"}},
		"the present handle passes": {
			[]lossyStep{send("a", "next"), send("b", "user1"), rename(1, "next"), rename(3, "user1")}, []string{"b"}, []string{"b"},
		},
		"a list's other member is listed later": {
			[]lossyStep{send("a", "user1", "next"), send("b", "user1"), rename(2, "next")}, []string{"a", "b"}, []string{"a", "b"},
		},
		"a message by ID starts a lookup after the rename": {
			[]lossyStep{send("a", "next"), send("b", "user1"), rename(1, "next"), send("c", unlistedID)}, []string{"b"}, []string{"b"},
		},
		"lists": {[]lossyStep{send("a", "user2", "next"), send("b", "user3", "user1"), rename(1, "next")}, []string{"b"}, []string{"b"}},
	}, func(t *testing.T, mesh *relaytest.Mesh, current testCase) {
		_, users := mesh.Start(5)
		var isMuted atomic.Bool
		device := mesh.AddDevice()
		sender := openMutableSender(t, device, users[0], &isMuted)
		relaytest.Must(enqueueAll(t, sender, users[4].Handle)[0].Wait(t.Context()))
		isMuted.Store(true)
		var pending []*client.PendingMessage
		var bodies, saved []string
		for index, step := range current.steps {
			if step.body == "" {
				if users[step.user].Rename(step.to[0]); index+1 == len(current.steps) || current.steps[index+1].body != "" {
					mesh.PublishEpoch()
				}
				continue
			}
			sent := client.Message{Recipients: step.to, Body: step.body}
			if len(step.to) == 1 {
				sent.To, sent.Recipients = step.to[0], nil
			}
			pending, bodies = append(pending, relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: sent}))), append(bodies, step.body)
			time.Sleep(100 * time.Millisecond)
		}
		isMuted.Store(false)
		device.ResetConnections()
		relaytest.FinishWithin(5*time.Second, func() {
			for index := range pending {
				if _, err := pending[index].Wait(t.Context()); err == nil {
					saved = append(saved, bodies[index])
				}
			}
		})
		time.Sleep(time.Minute)
		if arrived := users[1].ListBodies(); !slices.Equal(saved, current.saved) || !slices.Equal(arrived, current.mailboxOf1) {
			t.Errorf("%q are saved and %q have arrived, expected %q and %q", saved, arrived, current.saved, current.mailboxOf1)
		}
	})
}

func TestAnnouncedRenameDelaysOnlyTheMessagesToThatAccount(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"the handle ends": false, "the handle passes to the other recipient": true}, func(t *testing.T, mesh *relaytest.Mesh, passes bool) {
		relays, users := mesh.Start(4)
		if users[1].Rename("renamed"); passes {
			users[2].Rename("user1")
		}
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "1m")
		mesh.UploadEpoch(relays[0])
		time.Sleep(5 * time.Second)
		sender := users[0].API().NewSender()
		defer sender.Close()
		pending := enqueueAll(t, sender, "user1", users[2].ID, users[1].ID)
		relaytest.FinishWithin(time.Second, func() { relaytest.Must(pending[1].Wait(t.Context())) })
		relaytest.ExpectRefusal(relaytest.GetError(pending[0].Wait(t.Context())), client.CodeNotReady)
		users[1].WaitForBodies("2")
		users[2].ExpectBodies("1")
	})
}

// This is an expected failure: the relay cannot know that the two handles name one account, or that the 404 was lost.
func TestRawStreamReordersTheNextAndThePresentHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		sendLines := func() {
			stream := relaytest.Must(users[0].API().OpenSendStream(t.Context()))
			defer stream.Close()
			exchangeLines(stream,
				client.SendRequest{Message: client.Message{To: "renamed", Body: "first", IdempotencyKey: "1"}},
				client.SendRequest{Message: client.Message{To: "user1", Body: "second", IdempotencyKey: "2"}})
		}
		sendLines()
		users[1].Rename("renamed")
		mesh.PublishEpoch()
		sendLines()
		if time.Sleep(time.Minute); !slices.Equal(users[1].ListBodies(), []string{"second", "first"}) {
			t.Errorf("the recipient has %q, expected the second message first; remove the known issue", users[1].ListBodies())
		}
	})
}

func TestUnsettledLaterMessageDoesNotStopOneToAnotherHandle(t *testing.T) {
	relaytest.RunTable(t, map[string]string{"it expires": "user2", "it expires with an unknown handle": "typo", "its token is revoked": "user3", "its rename is announced": "user4"}, func(t *testing.T, mesh *relaytest.Mesh, handle string) {
		relays, users := mesh.Start(5)
		users[4].Rename("renamed")
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "10m")
		mesh.UploadEpoch(relays[0])
		time.Sleep(5 * time.Second)
		var isMuted atomic.Bool
		device, other := mesh.AddDevice(), users[0].AddToken()
		sender := openMutableSender(t, device, users[0], &isMuted)
		relaytest.Must(enqueueAll(t, sender, users[0].Handle)[0].Wait(t.Context()))
		relays[0].Pause()
		first, later := enqueueAll(t, sender, "user1")[0], client.SendRequest{Token: other.Token, Message: client.Message{To: handle}}
		if handle == "user2" || handle == "typo" {
			later.AcceptBy = new(time.Now().Add(2 * time.Second))
		}
		relaytest.Must(sender.Enqueue(t.Context(), later))
		time.Sleep(100 * time.Millisecond)
		device.GoOffline()
		relays[0].Kill()
		device.ResetConnections()
		relays[0].Start()
		if time.Sleep(30 * time.Second); handle == "user3" {
			other.Revoke()
		}
		device.GoOnline()
		relaytest.FinishWithin(30*time.Second, func() { relaytest.Must(first.Wait(t.Context())) })
		users[1].WaitForBodies("0")
	})
}

// countingConnection counts the requests that start with prefix.
type countingConnection struct {
	net.Conn
	prefix string
	count  *atomic.Int32
}

func (c countingConnection) Write(buffer []byte) (int, error) {
	if strings.HasPrefix(string(buffer), c.prefix) {
		c.count.Add(1)
	}
	return c.Conn.Write(buffer)
}

func TestLostBurstToAFewHandlesNeedsFewLookups(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"it was saved": true, "it never arrived": false}, func(t *testing.T, mesh *relaytest.Mesh, isSaved bool) {
		relays, users := mesh.Start(4)
		var isMuted atomic.Bool
		var lookupCount atomic.Int32
		device := mesh.AddDevice()
		relay := relaytest.Must(client.New(relays[0].GetURL(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := device.Dial(ctx, network, address)
			return &mutedConnection{Conn: countingConnection{connection, "GET /v1/addresses", &lookupCount}, isMuted: &isMuted}, err
		}}))
		defer relay.Close()
		sender := relay.Account(users[0].ID, users[0].Token).NewSender()
		defer sender.Close()
		relaytest.Must(enqueueAll(t, sender, "user3")[0].Wait(t.Context()))
		if isMuted.Store(true); !isSaved {
			relays[0].Pause()
		}
		pending := enqueueAll(t, sender, slices.Repeat([]string{"user1", "user2"}, 50)...)
		if time.Sleep(time.Second); !isSaved {
			device.GoOffline()
			relays[0].Kill()
			relays[0].Start()
			time.Sleep(30 * time.Second)
			device.GoOnline()
		}
		isMuted.Store(false)
		device.ResetConnections()
		var expected []string
		for index := range pending {
			if relaytest.Must(pending[index].Wait(t.Context())); index%2 == 0 {
				expected = append(expected, strconv.Itoa(index))
			}
		}
		if users[1].WaitForBodies(expected...); lookupCount.Load() > 10 {
			t.Errorf("100 messages to 2 handles took %d lookups, expected at most 10", lookupCount.Load())
		}
	})
}

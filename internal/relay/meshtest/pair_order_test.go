package meshtest

// Invariant: the messages of one pair are saved in their client's order, whether they name the recipient by handle or by ID.
// A refusal of one pair delays no other.

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// enqueueAll gives the message to each of recipients its index as the body.
func enqueueAll(t *testing.T, sender *client.Sender, recipients ...string) (pending []*client.PendingMessage) {
	for index, recipient := range recipients {
		pending = append(pending, relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: recipient, Body: strconv.Itoa(index)}})))
	}
	return pending
}

func TestSenderKeepsTheOrderOfHandleAndID(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"stopped relay": false, "late relay": true}, func(t *testing.T, mesh *relaytest.Mesh, isLate bool) {
		_, users := mesh.Start(4)
		home, recipient := users[2].Home, users[1]
		if isLate {
			home.SetConditions(config.Conditions{EpochDelay: clock.Duration{Duration: 30 * time.Second}})
			recipient.Rename("renamed")
			mesh.PublishEpoch(mesh.ListRunningRelays(home)...)
			time.Sleep(12 * time.Second)
		} else {
			home.Stop()
		}
		sender := users[2].API().NewSender()
		defer sender.Close()
		enqueueAll(t, sender, slices.Repeat([]string{recipient.Handle, recipient.ID}, 3)...)
		if !isLate {
			home.Start()
		}
		recipient.WaitForBodies("0", "1", "2", "3", "4", "5")
	})
}

func TestUnknownHandleAndFullQueueStopNoOtherConversationOfASender(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, "delivery.pending_per_destination=16")
		users[3].Home.Stop()
		users[2].Deliver(users[1], "probe")
		sender := users[2].API().NewSender()
		defer sender.Close()
		enqueueAll(t, sender, slices.Repeat([]string{users[3].ID}, 40)...)
		time.Sleep(2 * time.Second)
		enqueueAll(t, sender, "mistyped", "user1")
		users[1].WaitForBodiesWithin(30*time.Second, "probe", "1")
	})
}

func receiveResult(stream *client.SendStream) (result client.SendResult) {
	relaytest.Check(stream.Receive(&result))
	return result
}

// resendInOrder repeats the refused lines as the API's reference says, with resume on the first.
func resendInOrder(stream *client.SendStream, lines ...client.SendRequest) {
	relaytest.WaitUntil("all lines are saved", func() bool {
		lines[0].Resume = true
		relaytest.Check(stream.Send(lines...))
		lines = slices.DeleteFunc(lines, func(client.SendRequest) bool { return receiveResult(stream).Error == nil })
		return len(lines) == 0
	})
}

// listLines returns messages to recipient with the bodies 0, 1 and 2. The second names it by ID.
func listLines(recipient *relaytest.Account) (lines []client.SendRequest) {
	for index, name := range []string{recipient.Handle, recipient.ID, recipient.Handle} {
		lines = append(lines, client.SendRequest{Message: client.Message{To: name, Body: strconv.Itoa(index), IdempotencyKey: strconv.Itoa(index)}})
	}
	return lines
}

func TestLineByIDDoesNotOvertakeARefusedLineByHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		sender, lines := users[0], listLines(users[1])
		restrictAccount(sender, "--messages-per-hour", "60")
		sender.TrySendAll(slices.Repeat([]client.Message{{To: "user2", Body: "uses the budget"}}, 61)...)
		stream := relaytest.Must(sender.API().OpenSendStream(t.Context()))
		defer stream.Close()
		relaytest.Check(stream.Send(lines[0]))
		relaytest.ExpectRefusal(receiveResult(stream).Error, client.CodeOverloaded)
		time.Sleep(190 * time.Second)
		relaytest.Check(stream.Send(lines[1]))
		receiveResult(stream)
		resendInOrder(stream, lines[:2]...)
		users[1].WaitForBodies("0", "1")
	})
}

func TestResumedStreamKeepsTheOrderOfHandleAndID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		sender, lines := users[1], listLines(users[2])
		sender.Deliver(users[2], "probe")
		stream := relaytest.Must(sender.API().OpenSendStream(t.Context()))
		defer stream.Close()
		mesh.Partition(sender.Home)
		relaytest.Check(stream.Send(lines[0]))
		relaytest.WaitUntil("the relay refuses sends", func() bool {
			code := relaytest.GetRefusal(sender.TrySend("user3", "probe")).Code
			return code == client.CodeNotReady || code == client.CodeOverloaded
		})
		relaytest.Check(stream.Send(lines[1]))
		if first, second := receiveResult(stream), receiveResult(stream); first.Error == nil || second.Error == nil {
			t.Fatalf("the results are %+v and %+v, expected two refusals", first, second)
		}
		mesh.Heal()
		sender.Deliver(users[3], "recovered")
		resendInOrder(stream, lines...)
		users[2].WaitForBodies("probe", "0", "1", "2")
	})
}

func TestLineByIDDoesNotOvertakeARefusedLineByANewHandle(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"with to_id": true, "without to_id": false}, func(t *testing.T, mesh *relaytest.Mesh, hasID bool) {
		_, users := mesh.Start(4)
		sender, recipient := users[2], users[1]
		sender.Home.SetConditions(config.Conditions{EpochDelay: clock.Duration{Duration: 30 * time.Second}})
		recipient.Rename("renamed")
		mesh.PublishEpoch(mesh.ListRunningRelays(sender.Home)...)
		time.Sleep(12 * time.Second)
		lines := listLines(recipient)[:2]
		if hasID {
			lines[0].ToID = recipient.ID
		}
		stream := relaytest.Must(sender.API().OpenSendStream(t.Context()))
		defer stream.Close()
		resendInOrder(stream, lines...)
		recipient.WaitForBodies("0", "1")
	})
}

// repeatBatchAcrossHiddenRename sends a line by a new handle and one by ID while a partition hides the rename, and repeats both
// afterwards, as a client does that has lost the results. It returns the recipient once that has both messages.
func repeatBatchAcrossHiddenRename(t *testing.T, mesh *relaytest.Mesh, hasID bool) *relaytest.Account {
	_, users := mesh.Start(6)
	sender, recipient := users[1], users[2]
	mesh.Partition(sender.Home, recipient.Home)
	recipient.Rename("renamed")
	mesh.PublishEpoch(mesh.ListRunningRelays(sender.Home, recipient.Home)...)
	lines := listLines(recipient)[:2]
	if hasID {
		lines[0].ToID = recipient.ID
	}
	lost := relaytest.Must(sender.API().OpenSendStream(t.Context()))
	relaytest.Check(lost.Send(lines...))
	relaytest.ExpectRefusal(receiveResult(lost).Error, client.CodeUnknownRecipient)
	receiveResult(lost)
	lost.Close()
	mesh.Heal()
	time.Sleep(2 * time.Minute)
	stream := relaytest.Must(sender.API().OpenSendStream(t.Context()))
	defer stream.Close()
	resendInOrder(stream, lines...)
	relaytest.WaitUntil("both messages arrive", func() bool { return len(recipient.ListBodies()) == 2 })
	return recipient
}

func TestRepeatedBatchKeepsItsOrderAcrossAHiddenRename(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"with to_id": true, "without to_id": false}, func(t *testing.T, mesh *relaytest.Mesh, hasID bool) {
		repeatBatchAcrossHiddenRename(t, mesh, hasID).ExpectBodies("0", "1")
	})
}

func TestMistypedHandleCostsASenderNoOtherMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		sender := users[1].API().NewSender()
		defer sender.Close()
		enqueueAll(t, sender, "mistyped", users[2].ID, users[3].ID, "user0", "mistyped", users[2].ID)
		users[0].WaitForBodies("3")
		users[2].WaitForBodies("1", "5")
		users[3].WaitForBodies("2")
	})
}

func TestRefusedHandleHoldsOnlyLinesToItsToID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		stale := client.Message{To: "user3", ToID: users[2].ID}
		lines := []client.SendRequest{{Message: stale}, {Message: stale}, {Message: client.Message{To: "user3"}}, {Message: client.Message{To: users[2].ID, Body: "by ID"}}}
		for index := range lines {
			lines[index].IdempotencyKey = strconv.Itoa(index)
		}
		stream := relaytest.Must(users[1].API().OpenSendStream(t.Context()))
		defer stream.Close()
		relaytest.Check(stream.Send(lines...))
		for index, expected := range []client.Code{client.CodeRecipientChanged, client.CodeRecipientChanged, "", client.CodePredecessorRefused} {
			if actual := cmp.Or(receiveResult(stream).Error, &client.Error{}).Code; actual != expected {
				t.Errorf("line %d has the code %q, expected %q", index, actual, expected)
			}
		}
		resendInOrder(stream, lines[3])
		users[2].WaitForBodies("by ID")
	})
}

// delayedConnection takes 25 ms for each read and write.
type delayedConnection struct{ net.Conn }

func (c delayedConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(25 * time.Millisecond)
	return c.Conn.Read(buffer)
}

func (c delayedConnection) Write(buffer []byte) (int, error) {
	time.Sleep(25 * time.Millisecond)
	return c.Conn.Write(buffer)
}

// enqueueDuringRename enqueues 100 messages a second for 10 s, at a round trip of 50 ms, in turn to the ID of recipient and
// as sent. publish runs meanwhile. It returns the bodies of the saved ones, and their longest wait.
func enqueueDuringRename(t *testing.T, mesh *relaytest.Mesh, from, recipient *relaytest.Account, sent client.Message, publish func()) (saved []string, maxWait time.Duration) {
	device := mesh.AddDevice()
	relay := relaytest.Must(client.New(from.Home.GetURL(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := device.Dial(ctx, network, address)
		return delayedConnection{connection}, err
	}}))
	defer relay.Close()
	sender := relay.Account(from.ID, from.Token).NewSender()
	defer sender.Close()
	var tasks sync.WaitGroup
	bodies, waits := make([]string, 1000), make([]time.Duration, 1000)
	for index := range bodies {
		if time.Sleep(10 * time.Millisecond); index == 100 {
			tasks.Go(publish)
		}
		line, start := []client.Message{{To: recipient.ID}, sent}[index%2], time.Now()
		line.Body = strconv.Itoa(index)
		pending := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: line}))
		tasks.Go(func() {
			if _, err := pending.Wait(t.Context()); err == nil {
				bodies[index], waits[index] = line.Body, time.Since(start)
			} else if index%2 == 0 {
				t.Errorf("message %d by ID has failed: %v", index, err)
			}
		})
	}
	tasks.Wait()
	return slices.DeleteFunc(bodies, func(body string) bool { return body == "" }), slices.Max(waits)
}

func TestSenderKeepsTheOrderOfAnIDAndAHandleThatAnEpochActivates(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"with to_id": true, "without to_id": false}, func(t *testing.T, mesh *relaytest.Mesh, hasID bool) {
		_, users := mesh.Start(3, "delivery.stranger_messages=100000")
		recipient, sent := users[1], client.Message{To: "renamed"}
		if hasID {
			sent.ToID = recipient.ID
		}
		saved, _ := enqueueDuringRename(t, mesh, users[0], recipient, sent, func() {
			recipient.Rename(sent.To)
			mesh.PublishEpoch()
		})
		if len(saved) <= 500 || len(saved) == 1000 {
			t.Errorf("%d of 1000 messages are saved, expected the activation among them", len(saved))
		}
		recipient.WaitForBodies(saved...)
	})
}

func TestFormerHandleDoesNotThrottleASendersMessagesByID(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3, "delivery.stranger_messages=100000")
		recipient := users[1]
		saved, maxWait := enqueueDuringRename(t, mesh, users[0], recipient, client.Message{To: recipient.Handle, ToID: recipient.ID}, func() {
			recipient.Rename("renamed")
			mesh.PublishEpoch()
		})
		if recipient.WaitForBodies(saved...); maxWait > 2*time.Second || len(saved) == 1000 {
			t.Errorf("%d of 1000 messages are saved after up to %v, expected the activation among them, and at most 2 s", len(saved), maxWait)
		}
	})
}

func TestUnknownHandleDoesNotThrottleASendersMessagesByID(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"alone": false, "in a list": true}, func(t *testing.T, mesh *relaytest.Mesh, isListed bool) {
		_, users := mesh.Start(3, "delivery.stranger_messages=100000")
		sent := client.Message{To: "absent"}
		if isListed {
			sent = client.Message{Recipients: []string{users[1].ID, "absent"}}
		}
		saved, maxWait := enqueueDuringRename(t, mesh, users[0], users[1], sent, func() {})
		if users[1].WaitForBodies(saved...); maxWait > 2*time.Second || len(saved) != 500 {
			t.Errorf("%d messages are saved after up to %v, expected 500 within 2 s", len(saved), maxWait)
		}
	})
}

// mutedConnection discards what it reads while isMuted, if it carries a WebSocket.
type mutedConnection struct {
	net.Conn
	isMuted  *atomic.Bool
	isSocket atomic.Bool
}

func (c *mutedConnection) Write(buffer []byte) (int, error) {
	if bytes.Contains(buffer, []byte("/socket")) {
		c.isSocket.Store(true)
	}
	return c.Conn.Write(buffer)
}

func (c *mutedConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isMuted.Load() || !c.isSocket.Load() {
			return size, err
		}
	}
}

func TestSenderResendsNoUnlistedHandleBehindALaterMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		var isMuted atomic.Bool
		device, recipient := mesh.AddDevice(), users[1]
		relay := relaytest.Must(client.New(users[0].Home.GetURL(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := device.Dial(ctx, network, address)
			return &mutedConnection{Conn: connection, isMuted: &isMuted}, err
		}}))
		defer relay.Close()
		sender := relay.Account(users[0].ID, users[0].Token).NewSender()
		defer sender.Close()
		relaytest.Must(enqueueAll(t, sender, users[2].ID)[0].Wait(t.Context()))
		isMuted.Store(true)
		pending := enqueueAll(t, sender, "renamed", recipient.ID)
		recipient.WaitForBodies("1")
		recipient.Rename("renamed")
		mesh.PublishEpoch()
		isMuted.Store(false)
		device.ResetConnections()
		relaytest.ExpectRefusal(relaytest.GetError(pending[0].Wait(t.Context())), client.CodeUnknownRecipient)
		relaytest.Must(pending[1].Wait(t.Context()))
		time.Sleep(time.Minute)
		recipient.ExpectBodies("1")
	})
}

package meshtest

// Invariant: however often a message is repeated, cancelled and retried, while its accounts move and their relays are full or
// restart, each recipient reads it once. Those that are not retried stay in order.

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

var retrySeedCount = flag.Uint64("retry-seeds", 2, "number of runs of TestRetriedListsArriveOnceThroughRandomFaults")

// retryingUser is an account, and what its clients have seen.
type retryingUser struct {
	*relaytest.Account
	api atomic.Pointer[client.Account] // at its present home

	saved    []client.Saved // in order; the sending goroutine owns it until the load ends
	retried  sync.Map       // has the IDs for which a retry was requested
	mutex    sync.Mutex
	received []client.Event
}

func (u *retryingUser) listReceived() []client.Event {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.received)
}

// readEvents alternates between pages and streams, and continues from its own cursor.
func (u *retryingUser) readEvents(ctx context.Context, random *rand.Rand) {
	cursor := ""
	store := func(event client.Event) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if cursor = event.Cursor; event.Type == client.EventMessage {
			u.received = append(u.received, event)
		}
	}
	for ; ctx.Err() == nil; time.Sleep(drawDelay(random, time.Second)) {
		api := u.api.Load()
		read, cancel := context.WithTimeout(ctx, 3*time.Second)
		if random.IntN(2) == 0 {
			page, _ := api.ReadEvents(read, client.EventQuery{After: cursor, Limit: 1 + random.IntN(50), Wait: time.Second}) // a failed read has no events
			for _, event := range page.Events {
				store(event)
			}
		} else if stream, err := api.OpenEventStream(read); err == nil {
			err = stream.Subscribe(client.AccountCursor{Account: u.Handle, Cursor: cursor})
			for event := (client.Event{}); err == nil && stream.Receive(&event) == nil && event.Type != client.EventError; event = (client.Event{}) {
				store(event)
			}
			stream.Close()
		}
		if cancel(); cursor != "" && random.IntN(2) == 0 {
			_ = api.Acknowledge(ctx, cursor) // the next one covers it
		}
	}
}

// drawDelay is as likely to fall within a round trip as to be near limit.
func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit >> random.IntN(8))))
}

// sendMessages saves one message after another until endsAt, and has some of them cancelled, retried and repeated meanwhile.
func (u *retryingUser) sendMessages(t *testing.T, random *rand.Rand, users []*retryingUser, endsAt time.Time) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ; time.Now().Before(endsAt); time.Sleep(drawDelay(random, 2*time.Second)) {
		body := fmt.Sprint(len(u.saved))
		sent := client.Message{Body: body, IdempotencyKey: body, AutoRetry: random.IntN(5) == 0}
		for _, index := range random.Perm(len(users))[:1+random.IntN(4)] {
			sent.Recipients = append(sent.Recipients, users[index].ID)
		}
		var saved client.Saved
		relaytest.WaitWithin(3*time.Minute, fmt.Sprint(u, " saves message ", body), func() bool {
			var err error
			saved, err = u.api.Load().SendOnce(t.Context(), sent)
			return err == nil
		})
		u.saved = append(u.saved, client.Saved{ID: saved.ID, RecipientIDs: sent.Recipients})
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		relaytest.Go(t, &requests, func() {
			for step := 0; random.IntN(3) > 0; step++ { // no result matters, because the end retries all
				time.Sleep(drawDelay(random, time.Second<<min(step, 4)/8))
				switch api := u.api.Load(); {
				case random.IntN(4) == 0:
					_, _ = api.SendOnce(t.Context(), sent)
				case step%2 == 0:
					_, _ = api.CancelMessage(t.Context(), saved.ID)
				default:
					u.retried.Store(saved.ID, true)
					_, _ = api.RetryMessage(t.Context(), saved.ID)
				}
			}
		})
	}
}

// moveRepeatedly repeats each step of a move until it has succeeded.
func (u *retryingUser) moveRepeatedly(t *testing.T, mesh *relaytest.Mesh, random *rand.Rand, homes []*relaytest.Relay, endsAt time.Time) {
	repeat := func(step string, call func() error, doneCode client.Code) {
		relaytest.WaitWithin(3*time.Minute, fmt.Sprint(step, " of ", u), func() bool {
			err := call()
			return err == nil || doneCode != "" && relaytest.GetRefusal(err).Code == doneCode
		})
	}
	for source := u.Home; ; {
		if time.Sleep(time.Duration(random.Int64N(int64(15 * time.Second)))); time.Now().After(endsAt) {
			return
		}
		target := homes[(slices.Index(homes, source)+1+random.IntN(len(homes)-1))%len(homes)]
		mesh.Logf("MOVE of %s from %s to %s", u, source, target)
		var export bytes.Buffer
		repeat("the export", func() error {
			export.Reset()
			return source.Admin.ExportAccount(t.Context(), u.ID, client.Move{To: target.GetID()}, &export)
		}, "")
		time.Sleep(drawDelay(random, 4*time.Second))
		repeat("the import", func() error {
			return relaytest.GetError(target.Admin.ImportAccount(t.Context(), bytes.NewReader(export.Bytes())))
		}, client.CodeConflict)
		u.api.Store(newPlainClient(mesh, u.At(target)))
		repeat("the discard", func() error { return source.Admin.DiscardAccount(t.Context(), u.ID, false) }, client.CodeNotFound)
		source = target
	}
}

// failRepeatedly gives the relays homes short outages, also while their disks are full, until endsAt.
func failRepeatedly(mesh *relaytest.Mesh, random *rand.Rand, homes []*relaytest.Relay, endsAt time.Time) {
	for time.Now().Before(endsAt) {
		home, isFull := homes[random.IntN(len(homes))], random.IntN(2) == 0
		if isFull {
			mesh.Logf("FULL DISK at %s", home)
			home.Data.SetFreeBytes(int64(random.IntN(3)) * 20 << 20)
		}
		for range 1 + random.IntN(2) {
			time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
			[]func(){home.Kill, home.Stop, home.LosePower, func() { home.Kill(); home.Reboot() }}[random.IntN(4)]()
			time.Sleep(drawDelay(random, 4*time.Second))
			home.Start()
		}
		if time.Sleep(drawDelay(random, 8*time.Second)); isFull {
			home.Data.SetFreeBytes(1 << 40)
		}
	}
}

// expectEachMessageOnce has sender retry all that has failed, so that a false "no" gives a second copy.
func expectEachMessageOnce(t *testing.T, sender *retryingUser, users []*retryingUser) {
	for _, saved := range sender.saved {
		relaytest.WaitWithin(time.Minute, fmt.Sprint("message ", saved.ID, " of ", sender, " is delivered"), func() bool {
			status, err := sender.api.Load().GetMessageStatus(t.Context(), saved.ID)
			if err == nil && status.State == client.StateFailed {
				sender.retried.Store(saved.ID, true)
				_, _ = sender.api.Load().RetryMessage(t.Context(), saved.ID) // the next status shows its result
			}
			return err == nil && status.State == client.StateDelivered
		})
	}
	for _, recipient := range users {
		var expected, received []string
		for _, saved := range sender.saved {
			if slices.Contains(saved.RecipientIDs, recipient.ID) {
				expected = append(expected, saved.ID)
			}
		}
		relaytest.Poll(time.Minute, func() bool {
			received = nil
			for _, event := range recipient.listReceived() {
				if event.FromID == sender.ID {
					received = append(received, event.ID)
				}
			}
			return !slices.ContainsFunc(expected, func(id string) bool { return !slices.Contains(received, id) })
		})
		isRetried := func(id string) bool { _, found := sender.retried.Load(id); return found }
		if !slices.Equal(slices.Sorted(slices.Values(received)), slices.Sorted(slices.Values(expected))) ||
			!slices.Equal(slices.DeleteFunc(slices.Clone(received), isRetried), slices.DeleteFunc(slices.Clone(expected), isRetried)) {
			t.Errorf("%s has received %q from %s, expected %q, in which only retried ones may move", recipient, received, sender, expected)
		}
	}
}

// The seed selects the requests and the faults. Keys and scheduling differ between runs.
func TestRetriedListsArriveOnceThroughRandomFaults(t *testing.T) {
	seeds := map[string]uint64{}
	for seed := range *retrySeedCount {
		seeds[fmt.Sprint(seed)] = seed
	}
	relaytest.RunTable(t, seeds, func(t *testing.T, mesh *relaytest.Mesh, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		forkRandom := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
		limits := []string{ // so that a run has checkpoints, archived pairs and compaction
			"delivery.checkpoint_bytes=4096", "delivery.compaction_slack_bytes=32768", "delivery.history_messages=8", "delivery.resident_pairs=1",
			"replica.min_segment_bytes=16384", "replica.max_segment_bytes=65536",
		}
		relays, accounts := mesh.Start(5, limits...)
		homes := relays[:3]
		accounts = append(accounts[:3], homes[0].CreateAccount("second"))
		homes[0].AddShards(2)
		accounts = append(accounts, homes[0].CreateAccountOnShard(1))
		if seed%2 == 1 { // the faults and requests of a group go to one of its machines
			group := mesh.StartShardedGroup(3, 2, limits[:4]...)
			homes, accounts = append(homes[:3:3], group.Machines[0]), append(accounts, group.CreateAccountOnEachShard("member")...)
		}
		mesh.PublishEpoch()
		for _, r := range mesh.Relays {
			r.SetRoundTrip(80 * time.Millisecond)
		}
		var users []*retryingUser
		for _, account := range accounts {
			added := &retryingUser{Account: account}
			added.api.Store(newPlainClient(mesh, account))
			users = append(users, added)
		}
		var reading, load sync.WaitGroup
		ctx, stopReading := context.WithCancel(t.Context())
		defer reading.Wait()
		defer stopReading()
		endsAt := time.Now().Add(40 * time.Second)
		for index, user := range users {
			readerRandom, senderRandom, moveRandom := forkRandom(), forkRandom(), forkRandom()
			relaytest.Go(t, &reading, func() { user.readEvents(ctx, readerRandom) })
			relaytest.Go(t, &load, func() { user.sendMessages(t, senderRandom, users, endsAt) })
			if index%2 == 0 {
				relaytest.Go(t, &load, func() { user.moveRepeatedly(t, mesh, moveRandom, homes, endsAt) })
			}
		}
		failRepeatedly(mesh, random, homes, endsAt)
		load.Wait()
		for _, sender := range users {
			expectEachMessageOnce(t, sender, users)
		}
	})
}

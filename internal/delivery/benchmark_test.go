package delivery_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/deliverytest"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ringLog is a delivery.Log in a circular buffer, which commits on demand and only copies bytes.
type ringLog struct {
	data                  []byte // has space for one record past ringSize, so that none is split
	start, end, committed store.Position
}

const ringSize = 1 << 30

func (l *ringLog) Start() store.Position      { return l.start }
func (l *ringLog) End() store.Position        { return l.end }
func (l *ringLog) Committed() store.Position  { return l.committed }
func (l *ringLog) Generation() uint64         { return 1 + min(1, uint64(l.end)) }
func (l *ringLog) DataLossGeneration() uint64 { return 0 }

func (l *ringLog) VoidGeneration() uint64 { return 0 }
func (l *ringLog) GetCapacity() int64     { return 1 << 40 }
func (l *ringLog) HasFreeSpace() bool     { return l.end-l.start < ringSize*9/10 }

func (l *ringLog) Trim(_ clock.Instant, before store.Position) { l.start = before }

func (l *ringLog) AppendSimilar(_ clock.Instant, data []byte, _ bool, _ store.Position) store.Position {
	position := l.end
	binary.LittleEndian.PutUint16(l.data[position%ringSize:], uint16(len(data)))
	l.end += store.Position(2 + copy(l.data[position%ringSize+2:], data))
	return position
}

func (l *ringLog) IsBacklogged(clock.Instant) bool { return false }

func (l *ringLog) GetCompactionBudget(store.Position) int64 { return 1 << 40 }
func (l *ringLog) GetDueTrim() store.Position               { return 0 }
func (l *ringLog) RequestCapacity()                         {}
func (l *ringLog) ReserveDueSpace(_, _ int64)               {}
func (l *ringLog) HasAckSpace() (_, _ bool)                 { return true, true }
func (l *ringLog) IsLeaving() bool                          { return false }
func (l *ringLog) IsPrimaryFull() bool                      { return false }
func (l *ringLog) GetSpareBytes() int64                     { return 1 << 40 }
func (l *ringLog) ReserveCompactionSpace(int64)             {}
func (l *ringLog) IsAllocating() bool                       { return false }

func (l *ringLog) ScheduleCommit(clock.Instant) {}

func (l *ringLog) FindLoad(store.Position) func() { return nil }

func (l *ringLog) FindRecord(position store.Position) store.Position {
	found := l.start
	for found < position {
		found += store.Position(2 + binary.LittleEndian.Uint16(l.data[found%ringSize:]))
	}
	return found
}

func (l *ringLog) AwaitLoad(store.Position) bool { return true }

func (l *ringLog) Read(position store.Position, buffer []byte) ([]byte, store.Position, error) {
	data := l.data[position%ringSize:]
	end := 2 + binary.LittleEndian.Uint16(data)
	return append(buffer[:0], data[2:end]...), position + store.Position(end), nil
}

// directRelay is an Engine whose packets reach its peer by a function call.
type directRelay struct {
	*delivery.Engine
	log      ringLog
	peer     *directRelay
	sessions []message.Session
	handles  []string
	cursors  []message.Cursor
	unread   []int // indexes of the sessions that have new events
}

func (r *directRelay) Send(now clock.Instant, request forward.Request) bool {
	path := forward.ReturnPath(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), request.RequestID))
	r.peer.HandleRequest(now, forward.Arrival{Epoch: request.Epoch, Target: request.Target, Return: path, Payload: request.Payload})
	return true
}

func (r *directRelay) CheckPresence(clock.Instant, *epoch.Epoch, graph.Index) {}

func (r *directRelay) Reply(now clock.Instant, path forward.ReturnPath, payload []byte) {
	r.peer.HandleReply(now, binary.LittleEndian.Uint64([]byte(path)), payload)
}

func (r *directRelay) start(b *testing.B, active *epoch.Epoch) {
	r.startStandby(active)
	expectEqual(b, "error of Promote", r.Promote(1), nil)
}

func (r *directRelay) startStandby(active *epoch.Epoch) {
	limits := delivery.DefaultLimits()
	limits.StrangerMessages = math.MaxInt32 // nobody follows the senders, and a recipient can have millions of unread messages
	r.Engine = delivery.New(delivery.Dependencies{
		Sender: r, Log: &r.log, Random: rand.NewChaCha8([32]byte{}), Counters: &counter.Set{}, Limits: limits,
		Wall:    func(now clock.Instant) time.Time { return time.Unix(1_800_000_000, int64(now)) },
		Offload: func(work func(), done func(clock.Instant)) { work(); done(1) },
		Epochs:  deliverytest.QuietRelay{}, Admission: deliverytest.QuietRelay{},
	})
	r.ActivateEpoch(1, active)
}

func (r *directRelay) commitAndAdvance(now clock.Instant) {
	r.log.committed = r.log.End()
	for r.HandleLogProgress(now); r.Deadline() <= now; {
		r.Advance(now)
	}
}

// readEvents reads every new event, and acknowledges after about one read in 64.
func (r *directRelay) readEvents(b *testing.B, now clock.Instant, page *message.Page, random *rand.Rand) {
	for _, index := range r.unread {
		page.Reset()
		cursor, err := r.ReadEvents(r.sessions[index], r.cursors[index], math.MaxInt, page)
		if r.cursors[index] = cursor; err != nil {
			b.Fatal(err)
		}
		if random.IntN(64) == 0 {
			r.Acknowledge(now, r.sessions[index], cursor, func(error) {})
		}
	}
	r.unread = r.unread[:0]
}

// directLoad sends 400-byte messages with idempotency keys, at 50,000 a second of virtual time.
type directLoad struct {
	active            *epoch.Epoch
	sender, recipient directRelay
	now               clock.Instant
	random            *rand.Rand
	messageCount      int
}

func newDirectLoad(b *testing.B, accountsPerRelay int) *directLoad {
	load := &directLoad{active: epochtest.New(2*accountsPerRelay, 1), now: 1, random: rand.New(rand.NewPCG(1, 1))}
	load.sender.peer, load.recipient.peer = &load.recipient, &load.sender
	for side, relay := range []*directRelay{&load.sender, &load.recipient} {
		relay.log.data = bytes.Repeat([]byte{1}, ringSize+record.MaxSize) // takes the page faults now
		relay.start(b, load.active)
		relay.cursors = make([]message.Cursor, accountsPerRelay)
		for number := range accountsPerRelay {
			index := graph.Index(2*number + side)
			hosted, handle := epochtest.Account(load.active, index), load.active.Snapshot.Handle(index)
			session := message.Session{Account: hosted.ID, Token: message.HashToken(handle)}
			relay.Accounts.AddAccount(1, hosted, []message.TokenHash{session.Token})
			relay.sessions, relay.handles = append(relay.sessions, session), append(relay.handles, handle)
			err := relay.Watch(session, &funcWatcher{func() { relay.unread = append(relay.unread, number) }})
			expectEqual(b, "error of Watch", err, nil)
		}
	}
	return load
}

func (l *directLoad) runCommitRound() {
	l.now = l.now.Add(2 * time.Millisecond)
	l.sender.commitAndAdvance(l.now)
	l.recipient.commitAndAdvance(l.now)
}

func (l *directLoad) sendMessages(b *testing.B, count, recipientsPerSender int, readsEvents bool) {
	const batchSize = 100
	submission, page := message.Submission{Content: message.Content{Body: bytes.Repeat([]byte("x"), 400)}}, &message.Page{}
	checkSaved := func(_ message.Saved, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for number := 1; number <= count; number++ {
		from := l.random.IntN(len(l.sender.sessions))
		l.messageCount++
		submission.To = l.recipient.handles[(from+l.random.IntN(recipientsPerSender))%len(l.recipient.handles)]
		submission.IdempotencyKey = strconv.Itoa(l.messageCount)
		l.sender.Submit(l.now, l.sender.sessions[from], &submission, checkSaved)
		if number%batchSize != 0 && number != count {
			continue
		}
		l.runCommitRound()
		if readsEvents {
			l.sender.readEvents(b, l.now, page, l.random)
			l.recipient.readEvents(b, l.now, page, l.random)
		}
	}
	// A pair with several messages in the last batch can need a commit round for each.
	for round := 0; round < batchSize && l.sender.Status().PendingMessages > 0; round++ {
		l.runCommitRound()
	}
	expectEqual(b, "pending messages", l.sender.Status().PendingMessages, 0)
}

// BenchmarkMessage measures both ends of a message with cached pair keys: submission, sealing,
// receipt, three events read once each, acknowledgements and compaction.
func BenchmarkMessage(b *testing.B) {
	for _, shape := range []struct{ accountCount, recipientsPerSender int }{{1, 1}, {5000, 4}} {
		var load *directLoad
		b.Run(fmt.Sprint("pairs=", shape.accountCount*shape.recipientsPerSender), func(b *testing.B) {
			if load == nil {
				load = newDirectLoad(b, shape.accountCount)
				load.sendMessages(b, 200_000, shape.recipientsPerSender, true)
			}
			b.ReportAllocs()
			b.ResetTimer()
			load.sendMessages(b, b.N, shape.recipientsPerSender, true)
		})
	}
}

func BenchmarkRecoverMillionUnreadMessages(b *testing.B) {
	const messageCount = 1_000_000
	load := newDirectLoad(b, 1)
	load.sendMessages(b, messageCount, 1, false)
	for b.Loop() {
		load.recipient.start(b, load.active)
	}
	expectEqual(b, "events", load.recipient.Status().MailboxEvents, messageCount)
}

// BenchmarkRecoverBusyShard replays what one of 8 shards of a relay with 600,000 accounts has sent and
// received in 3 minutes at 45,000 messages a second each way, with few events acknowledged.
func BenchmarkRecoverBusyShard(b *testing.B) {
	load := newDirectLoad(b, 75_000)
	load.sendMessages(b, 1_000_000, 2, true)
	for b.Loop() {
		load.sender.start(b, load.active)
		load.recipient.start(b, load.active)
	}
	b.ReportMetric(float64(load.sender.log.end-load.sender.log.start+load.recipient.log.end-load.recipient.log.start)/(1<<20), "log-MiB")
}

// BenchmarkPromoteBusyShard measures what is left of BenchmarkRecoverBusyShard for a follower.
func BenchmarkPromoteBusyShard(b *testing.B) {
	load := newDirectLoad(b, 75_000)
	load.sendMessages(b, 1_000_000, 2, true)
	for b.Loop() {
		for _, relay := range []*directRelay{&load.sender, &load.recipient} {
			b.StopTimer()
			relay.startStandby(load.active)
			_, err := relay.ReplayRecords(1, math.MaxInt)
			expectEqual(b, "error of ReplayRecords", err, nil)
			b.StartTimer()
			expectEqual(b, "error of Promote", relay.Promote(1), nil)
		}
	}
}

package group

import (
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/deliverytest"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

var _ delivery.Log = (*Log)(nil)

// engineHost runs a delivery.Engine on a Log: it replays while following, and recovers on promotion.
// It hosts both the sender and the recipient, so it forwards every request to itself.
type engineHost struct {
	machine   *machine
	log       *Log
	engine    *delivery.Engine
	isServing bool
	committed store.Position
}

func getAccount(active *epoch.Epoch, handle string) (identity.Account, message.Session) {
	index, _ := active.Snapshot.FindHandle(handle)
	account := epochtest.Account(active, index)
	return account, message.Session{Account: account.ID, Token: message.HashToken(bearer.UnrestrictedPrefix + handle)}
}

func newEngineHost(m *machine, log *Log, active *epoch.Epoch) *engineHost {
	w, host := m.world, &engineHost{machine: m, log: log}
	host.engine = delivery.New(delivery.Dependencies{
		Sender: host, Log: log, Random: rand.NewChaCha8([32]byte{byte(w.random.Uint64()), byte(m.id)}), Counters: &counter.Set{},
		Wall:   func(now clock.Instant) time.Time { return time.Unix(1_800_000_000, int64(now)) },
		Logger: slog.New(slog.DiscardHandler), Limits: delivery.DefaultLimits(),
		Offload: func(work func(), done func(clock.Instant)) { host.schedule(func() { work(); done(w.now) }) },
		Epochs:  deliverytest.QuietRelay{}, Admission: deliverytest.QuietRelay{},
	})
	for _, handle := range []string{"u0", "u1"} {
		account, session := getAccount(active, handle)
		host.engine.Accounts.AddAccount(w.now, account, []message.TokenHash{session.Token})
	}
	host.engine.AddEpoch(w.now, active)
	host.engine.ActivateEpoch(w.now, active)
	return host
}

func (h *engineHost) advance() clock.Instant {
	w := h.machine.world
	switch {
	case h.log.Err() != nil:
		return clock.Never
	case !h.log.IsLeading():
		_, err := h.engine.ReplayRecords(w.now, math.MaxInt)
		w.checkError(err)
		return clock.Never
	case !h.isServing:
		w.checkError(h.engine.Promote(w.now))
		h.isServing = true
	}
	if committed := h.log.Committed(); committed > h.committed {
		h.committed = committed
		h.engine.HandleLogProgress(w.now)
	}
	h.engine.Advance(w.now)
	return h.engine.Deadline()
}

// schedule runs an event unless the engine has been discarded by then.
func (h *engineHost) schedule(run func()) {
	h.machine.world.schedule(time.Millisecond, func() {
		h.machine.call(func() {
			if h.machine.member != nil && h.machine.application == h {
				run()
			}
		})
	})
}

func (h *engineHost) Send(_ clock.Instant, request forward.Request) bool {
	arrival := forward.Arrival{
		Epoch: request.Epoch, Target: request.Target, Payload: slices.Clone(request.Payload),
		Return: forward.ReturnPath(binary.LittleEndian.AppendUint64(nil, request.RequestID)),
	}
	h.schedule(func() { h.engine.HandleRequest(h.machine.world.now, arrival) })
	return true
}

func (h *engineHost) Reply(_ clock.Instant, path forward.ReturnPath, payload []byte) {
	token, payload := binary.LittleEndian.Uint64([]byte(path)), slices.Clone(payload)
	h.schedule(func() { h.engine.HandleReply(h.machine.world.now, token, payload) })
}

func (*engineHost) CheckPresence(clock.Instant, *epoch.Epoch, graph.Index) {}

// A client repeats each send under its idempotency key until a leader saves it, while leaders fail at random moments.
func TestEngineDeliversOnceAndInOrderThroughFailovers(t *testing.T) {
	active := epochtest.New(2, 1)
	_, sender := getAccount(active, "u0")
	_, recipient := getAccount(active, "u1")
	for seed := range uint64(10) {
		w := newWorld(t, seed)
		w.limits = DefaultLimits()
		w.newApplication = func(m *machine, log *Log) application { return newEngineHost(m, log, active) }
		w.startGroup(3)
		var expected []string
		for number := range 60 {
			if number%10 == 5 {
				w.runFor(3 * time.Second) // the last victim has rejoined
				failLeaderSoon(w, w.waitForLeader())
			}
			body := strconv.Itoa(number)
			expected = append(expected, body)
			var lastErr error
			for isSaved, attemptCount := false, 0; !isSaved; attemptCount++ {
				if attemptCount == 20 {
					w.failf("seed %d: message %d is not saved after %d attempts: %v", seed, number, attemptCount, lastErr)
				}
				leader := w.waitForLeader()
				leader.call(func() {
					submission := &message.Submission{To: "u1", IdempotencyKey: body, Content: message.Content{Body: []byte(body)}}
					leader.application.(*engineHost).engine.Submit(w.now, sender, submission, func(_ message.Saved, err error) { isSaved, lastErr = isSaved || err == nil, err })
				})
				w.runUntil(300*time.Millisecond, func() bool { return isSaved })
			}
		}
		w.runFor(10 * time.Second)
		var page message.Page
		_, err := w.waitForLeader().application.(*engineHost).engine.ReadEvents(recipient, "", 1000, &page)
		w.checkError(err)
		var bodies []string
		for _, event := range page.Events {
			bodies = append(bodies, string(event.Body))
		}
		if !slices.Equal(bodies, expected) || w.waitForLeader().log.Generation() < 7 {
			w.failf("seed %d: the recipient has %q in generation %d, expected %q after 6 failovers", seed, bodies, w.waitForLeader().log.Generation(), expected)
		}
	}
}

func failLeaderSoon(w *world, leader *machine) {
	w.schedule(w.drawDuration(12*time.Millisecond), func() {
		if leader.losePower(); w.random.IntN(2) == 0 {
			leader.disk.Erase()
		}
		w.schedule(time.Second, leader.start)
	})
}

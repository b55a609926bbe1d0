package delivery_test

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/store"
)

// world runs Engines in virtual time over a seeded lossy network. Account uN starts on relay
// N modulo the number of relays.
type world struct {
	t      testing.TB
	now    clock.Instant
	random *rand.Rand
	limits delivery.Limits
	tasks  []task // sorted by descending time
	relays []*testRelay
	users  []*user
	epochs []*epoch.Epoch // the last is active

	latency, jitter, replicaDelay time.Duration
	lossRate, duplicationRate     float64
	isPresent                     func(graph.Index) bool // answers presence checks; nil drops them
	dropRequest                   func(forward.Request) bool
	dropReplies                   bool
	rewriteReply                  func(origin *testRelay, requestID uint64, payload []byte) []byte
	requests                      []capturedRequest // only while captureRequests is set
	captureRequests               bool
	areMovesLocal                 bool // as between the shards of one relay
	requestCount                  int
	hasFollowers                  bool // see startFollowers
}

type task struct {
	at  clock.Instant
	run func()
}

type capturedRequest struct {
	forward.Request
	origin *testRelay
}

type testRelay struct {
	world                *world
	index                int
	engine               *delivery.Engine                  // nil while the relay is down
	follower             *delivery.Engine                  // nil unless the world hasFollowers
	engineCounters       map[*delivery.Engine]*counter.Set // until the Engine starts
	log                  fakeLog
	counters             *counter.Set
	clockSkew            time.Duration
	readingDrift         time.Duration // added to clockSkew by each reading of the calendar
	bootID               uint32        // 0 makes every start a reboot
	startedAt            clock.Instant
	startSkew            time.Duration
	offloadDelay         time.Duration
	isCutOff             bool
	hasEarlierCheckpoint bool // of dc4c931b, from which a replay counts shared parts differently than one from the start
	isOutdated           bool
	getRecordVersion     func() record.Version // nil for the latest
	refusal              *message.Refusal
	congestion           ratelimit.Congestion
	wakeUps              []message.WakeUp
	homeLink             fakeShortcuts
	checkedEnd           store.Position // of the log at the last checkReplay
}

func newWorld(t testing.TB, seed uint64, relayCount, userCount int, adjust func(*delivery.Limits)) *world {
	w := &world{
		t: t, now: clock.Instant(time.Second), random: rand.New(rand.NewPCG(seed, 0)), limits: delivery.DefaultLimits(),
		epochs: []*epoch.Epoch{epochtest.New(userCount, 1)}, latency: 10 * time.Millisecond, replicaDelay: 5 * time.Millisecond,
	}
	if adjust != nil {
		adjust(&w.limits)
	}
	w.check(w.limits.Validate())
	for index := range relayCount {
		relay := &testRelay{world: w, index: index, offloadDelay: time.Millisecond, engineCounters: map[*delivery.Engine]*counter.Set{}}
		relay.log.relay = relay
		w.relays = append(w.relays, relay)
	}
	for number := range userCount {
		handle := "u" + strconv.Itoa(number)
		index, _ := w.epochs[0].Snapshot.FindHandle(handle)
		hosted := epochtest.Account(w.epochs[0], index)
		w.users = append(w.users, &user{
			world: w, handle: handle, account: hosted, home: w.relays[number%relayCount],
			session: message.Session{Account: hosted.ID, Token: message.HashToken("hm_owner_" + handle)},
		})
	}
	for _, relay := range w.relays {
		relay.start()
	}
	return w
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) schedule(delay time.Duration, run func()) {
	at := w.now.Add(delay)
	index := sort.Search(len(w.tasks), func(index int) bool { return w.tasks[index].at <= at })
	w.tasks = slices.Insert(w.tasks, index, task{at, run})
}

func (w *world) runFor(duration time.Duration) {
	for end := w.now.Add(duration); ; {
		next := w.advanceEngines()
		if last := len(w.tasks) - 1; last >= 0 && w.tasks[last].at <= min(next, end) {
			due := w.tasks[last]
			w.now, w.tasks = due.at, w.tasks[:last]
			due.run()
		} else if w.now = min(next, end); next > end {
			for _, relay := range w.relays {
				relay.checkReplay()
			}
			return
		}
	}
}

// advanceEngines runs everything that is due, and returns the earliest deadline.
func (w *world) advanceEngines() clock.Instant {
	next := clock.Never
	for _, relay := range w.relays {
		if relay.engine == nil {
			continue
		}
		for round := 0; relay.engine.Deadline() <= w.now; round++ {
			if relay.engine.Advance(w.now); round > 1000 {
				w.t.Fatalf("relay %d: Deadline stays due after %d calls of Advance", relay.index, round)
			}
		}
		next = min(next, relay.engine.Deadline())
	}
	return next
}

func (w *world) changeEpoch(change epochtest.Change) *epoch.Epoch {
	change.NewBase = true // so that indexes shift
	next := epochtest.Next(w.epochs[len(w.epochs)-1], change)
	w.activateEpoch(next)
	return next
}

func (w *world) activateEpoch(next *epoch.Epoch) {
	w.epochs = append(w.epochs, next)
	for _, relay := range w.relays {
		for _, engine := range relay.listEngines() {
			engine.AddEpoch(w.now, next)
			engine.ActivateEpoch(w.now, next)
		}
	}
}

func (w *world) removeOldestEpoch() {
	for _, relay := range w.relays {
		for _, engine := range relay.listEngines() {
			engine.RemoveEpoch(w.now, w.epochs[0])
		}
	}
	w.epochs = w.epochs[1:]
}

// transmit runs deliver zero, one or two times. A second copy can be several seconds late.
func (w *world) transmit(deliver func()) {
	if w.random.Float64() >= w.lossRate {
		w.schedule(w.latency+time.Duration(w.random.Int64N(int64(w.jitter)+1)), deliver)
	}
	if w.random.Float64() < w.duplicationRate {
		w.schedule(time.Duration(w.random.ExpFloat64()*float64(3*time.Second)), deliver)
	}
}

func (r *testRelay) canReach(other *testRelay) bool {
	return other.engine != nil && (r == other || !r.isCutOff && !other.isCutOff)
}

func (w *world) deliverRequest(request capturedRequest) {
	if !slices.Contains(w.epochs, request.Epoch) {
		return
	}
	target := request.Epoch.Snapshot.ID(request.Target)
	home := w.users[slices.IndexFunc(w.users, func(u *user) bool { return u.account.ID == target })].home
	if origin := request.origin; origin.canReach(home) {
		path := binary.LittleEndian.AppendUint64([]byte{byte(origin.index)}, request.RequestID)
		home.engine.HandleRequest(w.now, forward.Arrival{
			Epoch: request.Epoch, Target: request.Target, Hops: 3, Return: forward.ReturnPath(path), Payload: request.Payload,
		})
	} else if origin.engine != nil && w.random.IntN(2) == 0 {
		origin.engine.HandleFailure(w.now, request.RequestID, forward.FailureNoRoute)
	}
}

// Send implements forward.Sender.
func (r *testRelay) Send(_ clock.Instant, request forward.Request) bool {
	w := r.world
	if w.random.Float64() < w.lossRate/4 {
		return false
	}
	w.requestCount++
	request.Payload = slices.Clone(request.Payload)
	if w.captureRequests {
		w.requests = append(w.requests, capturedRequest{request, r})
	}
	if w.dropRequest == nil || !w.dropRequest(request) {
		w.transmit(func() { w.deliverRequest(capturedRequest{request, r}) })
	}
	return true
}

// Reply implements forward.Sender.
func (r *testRelay) CheckPresence(_ clock.Instant, held *epoch.Epoch, target graph.Index) {
	if w := r.world; w.isPresent != nil && w.isPresent(target) {
		w.transmit(func() { r.engine.HandleRouteChange(w.now, held, target) })
	}
}

func (r *testRelay) Reply(_ clock.Instant, path forward.ReturnPath, payload []byte) {
	w, origin, copied := r.world, r.world.relays[path[0]], slices.Clone(payload)
	if w.dropReplies {
		return
	}
	if w.rewriteReply != nil {
		copied = w.rewriteReply(origin, binary.LittleEndian.Uint64([]byte(path[1:])), copied)
	}
	w.transmit(func() {
		if r.canReach(origin) {
			origin.engine.HandleReply(w.now, binary.LittleEndian.Uint64([]byte(path[1:])), copied)
		}
	})
}

// schedule runs a task unless the relay has crashed by then.
func (r *testRelay) schedule(delay time.Duration, run func()) {
	engine := r.engine
	r.world.schedule(delay, func() {
		if engine != nil && r.engine == engine {
			run()
		}
	})
}

func (r *testRelay) readClock(now clock.Instant) time.Time {
	r.clockSkew += r.readingDrift
	return time.Unix(1_800_000_000, int64(now)).Add(r.clockSkew)
}

func (r *testRelay) MayBeOutdated() bool                                     { return r.isOutdated }
func (r *testRelay) IsHandleCurrent(string) bool                             { return !r.isOutdated }
func (r *testRelay) GetNewestNumber() uint64                                 { return 0 }
func (r *testRelay) CheckAccountName(clock.Instant, string) *message.Refusal { return nil }
func (r *testRelay) CheckAdmission(clock.Instant) *message.Refusal           { return r.refusal }
func (r *testRelay) GetCongestion(clock.Instant) ratelimit.Congestion        { return r.congestion }

func (r *testRelay) MayBeDropped(_ clock.Instant, number uint64) bool {
	return number < r.world.epochs[0].Number
}

func (r *testRelay) listEngines() []*delivery.Engine {
	return slices.DeleteFunc([]*delivery.Engine{r.engine, r.follower}, func(engine *delivery.Engine) bool { return engine == nil })
}

// newEngine returns a Standby on the relay's log, with the world's epochs.
func (r *testRelay) newEngine() *delivery.Engine {
	r.homeLink.self, r.homeLink.tags = identity.RelayTag(1+r.index), map[identity.AccountID]identity.RelayTag{}
	w := r.world
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.random.Uint64())
	counters := &counter.Set{}
	engine := delivery.New(delivery.Dependencies{
		Shortcuts: &r.homeLink,
		Sender:    r, Log: &r.log, Random: rand.NewChaCha8(seed), Counters: counters, Wall: r.readClock,
		Logger: slog.New(slog.DiscardHandler), Limits: w.limits,
		WakeDevice: func(wakeUp message.WakeUp) { r.wakeUps = append(r.wakeUps, wakeUp) },
		Epochs:     r, Admission: r, GetRecordVersion: r.getRecordVersion, GetRestoreGeneration: func() uint64 { return r.log.restoreGeneration },
		Offload: func(work func(), done func(clock.Instant)) {
			r.schedule(r.offloadDelay, func() { work(); done(w.now) })
		},
	})
	for _, held := range w.epochs {
		engine.AddEpoch(w.now, held)
	}
	engine.ActivateEpoch(w.now, w.epochs[len(w.epochs)-1])
	r.engineCounters[engine] = counters
	return engine
}

// startAsStandby makes the follower, or else a new Standby, the relay's engine.
func (r *testRelay) startAsStandby() {
	w := r.world
	r.log.generation++
	r.startedAt, r.startSkew = w.now, r.clockSkew
	if r.engine, r.follower = r.follower, nil; r.engine == nil {
		r.engine = r.newEngine()
	}
	r.counters = r.engineCounters[r.engine]
	delete(r.engineCounters, r.engine)
	if w.hasFollowers {
		r.follower = r.newEngine()
	}
	r.setBootID(r.bootID)
	for _, u := range w.users {
		if u.home == r {
			r.engine.Accounts.AddAccount(w.now, u.account, []message.TokenHash{message.HashToken("hm_owner_" + u.handle)})
		}
	}
}

func (r *testRelay) setBootID(bootID uint32) {
	r.bootID = bootID
	r.engine.SetBoot(clock.Boot{ID: bootID})
}

func (r *testRelay) start() {
	r.startAsStandby()
	_, err := r.engine.ReplayRecords(r.world.now, 3) // Promote must continue after them
	r.world.check(err)
	r.world.check(r.engine.Promote(r.world.now))
}

// checkReplay compares the states of the engine and its follower with replays. The interval grows with the log and the number of checks, so that
// a long test pays for few.
func (r *testRelay) checkReplay() {
	log := &r.log
	interval := max((log.end-log.start)/4, r.checkedEnd/8)
	if r.engine == nil || log.end >= r.checkedEnd && log.end-r.checkedEnd <= min(interval, log.end-min(log.end, 4<<10)) {
		return
	}
	r.checkedEnd = log.end
	coldReadCount := log.coldReadCount
	for _, engine := range r.listEngines() {
		err := engine.CheckReplay(r.world.now)
		differsOnlyInDuplicateBytes := err != nil && strings.Contains(err.Error(), "duplicate bytes") && !strings.Contains(err.Error(), "\n")
		if err != nil && (!r.hasEarlierCheckpoint || !differsOnlyInDuplicateBytes) {
			r.world.t.Errorf("relay %d, promoted %t: %v", r.index, engine.IsPromoted(), err)
		}
	}
	log.coldReadCount = coldReadCount
}

// crash stops the relay and loses every record that is not committed, as the loss of its disk would.
func (r *testRelay) crash() {
	r.engine, r.log.isReplicaStalled = nil, false
	r.log.truncate(r.log.committed)
}

func (r *testRelay) restart() {
	r.crash()
	r.start()
}

func (r *testRelay) getCount(key string) int {
	value, found := r.counters.Values()["delivery_"+key]
	if !found {
		r.world.t.Fatalf("no counter has the key delivery_%s", key)
	}
	return int(value)
}

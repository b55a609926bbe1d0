package relay

// PROTOTYPE, for one measurement: delivery sharded by account ("lanes") over one transport, overlay and
// log. HX_LANES=N selects it. It has no compaction, restart, epoch removal or account administration.

import (
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/store"
)

var laneCount, _ = strconv.Atoi(os.Getenv("HX_LANES"))

type laneInput struct {
	arrival forward.Arrival
	token   uint64
	failure forward.Failure
	payload []byte
	call    func(now clock.Instant)
}

type laneOutput struct {
	request forward.Request
	path    forward.ReturnPath
}

type laneQueue[T any] struct {
	mutex        sync.Mutex
	items, spare []T
	bytes, old   []byte
}

func (q *laneQueue[T]) push(payload []byte, build func(copied []byte) T) {
	q.mutex.Lock()
	start := len(q.bytes)
	q.bytes = append(q.bytes, payload...)
	q.items = append(q.items, build(q.bytes[start:len(q.bytes):len(q.bytes)]))
	q.mutex.Unlock()
}

func (q *laneQueue[T]) take() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items, q.spare, q.bytes, q.old = q.spare[:0], q.items, q.old[:0], q.bytes
	return q.spare
}

type laneSet struct {
	mesh                     *shard
	lanes                    []*lane
	logMutex                 sync.Mutex
	log                      delivery.Log
	synced, committed        atomic.Uint64
	hasRoom, isBacklogged    atomic.Bool
	isReady                  atomic.Bool
	congestion               atomic.Value
	refusal                  atomic.Pointer[message.Refusal]
	generation, initialStart uint64
}

type lane struct {
	set      *laneSet
	index    uint64
	mutex    sync.Mutex
	engine   *delivery.Engine
	counters counter.Set
	inputs   laneQueue[laneInput]
	outputs  laneQueue[laneOutput]
	end      store.Position
	busyTime time.Duration
}

func (s *laneSet) findLane(id identity.AccountID) *lane { return s.lanes[int(id[15])%len(s.lanes)] }

func newLaneSet(mesh *shard, config node.Config) *laneSet {
	s := &laneSet{mesh: mesh}
	s.congestion.Store(ratelimit.Congestion(0))
	for index := range laneCount {
		l := &lane{set: s, index: uint64(index)}
		l.engine = delivery.New(delivery.Dependencies{
			Sender: l, Log: l, Random: rand.NewChaCha8(rawio.ReadSeed()), Counters: &l.counters, Wall: config.Wall, Logger: config.Logger,
			MeasureClockOffset: func(clock.Instant) clock.Offset { return 0 }, Limits: config.Limits.Delivery, CheckAdmission: func(clock.Instant) *message.Refusal { return s.refusal.Load() },
			GetLinkCongestion: func(clock.Instant) ratelimit.Congestion { return s.congestion.Load().(ratelimit.Congestion) },
			Offload: func(work func(), done func(clock.Instant)) {
				go func() {
					work()
					l.Do(func(now clock.Instant, _ message.Service) { done(now) })
				}()
			},
		})
		s.lanes = append(s.lanes, l)
	}
	for _, account := range config.Accounts {
		s.findLane(account.ID).engine.AddAccount(1, account.Account, account.Tokens)
	}
	for _, l := range s.lanes {
		go l.run()
	}
	return s
}

func (l *lane) run() {
	isRecovered := false
	for range time.Tick(7 * time.Millisecond) {
		if !l.set.isReady.Load() {
			continue
		}
		l.Do(func(now clock.Instant, _ message.Service) {
			if !isRecovered {
				l.end = store.Position(l.set.initialStart)
				_, _ = l.engine.ReplayRecords(now, 1)
				isRecovered = l.engine.Recover(now) == nil
			}
			for _, input := range l.inputs.take() {
				switch {
				case input.call != nil:
					input.call(now)
				case input.arrival.Epoch != nil:
					l.engine.HandleRequest(now, input.arrival)
				case input.failure != 0:
					l.engine.HandleFailure(now, input.token, input.failure)
				default:
					l.engine.HandleReply(now, input.token, input.payload)
				}
			}
			l.engine.HandleLogProgress(now)
			for round := 0; round < 16 && l.engine.Deadline() <= now; round++ {
				l.engine.Advance(now)
			}
		})
	}
}

func (l *lane) Do(work func(now clock.Instant, service message.Service)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.set.mesh.readClock()
	work(now, l.engine)
	l.busyTime += l.set.mesh.readClock().Sub(now)
}

func (l *lane) Query(work func(service message.Service)) {
	l.Do(func(_ clock.Instant, service message.Service) { work(service) })
}

func (l *lane) Send(_ clock.Instant, request forward.Request) bool {
	request.Token |= l.index << 60
	l.outputs.push(request.Payload, func(copied []byte) laneOutput { request.Payload = copied; return laneOutput{request: request} })
	return true
}

func (l *lane) Reply(_ clock.Instant, path forward.ReturnPath, payload []byte) {
	l.outputs.push(payload, func(copied []byte) laneOutput { return laneOutput{forward.Request{Payload: copied}, path} })
}

func (l *lane) Append(now clock.Instant, record []byte, urgent bool) store.Position {
	l.set.logMutex.Lock()
	defer l.set.logMutex.Unlock()
	position := l.set.log.Append(now, record, urgent)
	l.end = l.set.log.End()
	return position
}

func (l *lane) ScheduleCommit(deadline clock.Instant) {
	l.set.logMutex.Lock()
	defer l.set.logMutex.Unlock()
	l.set.log.ScheduleCommit(deadline)
}

func (l *lane) Read(position store.Position, buffer []byte) ([]byte, store.Position, error) {
	l.set.logMutex.Lock()
	defer l.set.logMutex.Unlock()
	return l.set.log.Read(position, buffer)
}

func (l *lane) Trim(clock.Instant, store.Position) {}
func (l *lane) Start() store.Position              { return store.Position(l.set.initialStart) }
func (l *lane) End() store.Position                { return l.end }
func (l *lane) Synced() store.Position             { return store.Position(l.set.synced.Load()) }
func (l *lane) Committed() store.Position          { return store.Position(l.set.committed.Load()) }
func (l *lane) Generation() uint64                 { return l.set.generation }
func (l *lane) DataLossGeneration() uint64         { return 0 }
func (l *lane) HasRoom() bool                      { return l.set.hasRoom.Load() }
func (l *lane) IsBacklogged(clock.Instant) bool    { return l.set.isBacklogged.Load() }

func (s *laneSet) HandleRequest(_ clock.Instant, arrival forward.Arrival) {
	s.findLane(arrival.Epoch.Snapshot.ID(arrival.Target)).inputs.push(arrival.Payload, func(copied []byte) laneInput {
		arrival.Payload = copied
		return laneInput{arrival: arrival}
	})
}

func (s *laneSet) HandleReply(_ clock.Instant, token uint64, payload []byte) {
	s.lanes[int(token>>60)%len(s.lanes)].inputs.push(payload, func(copied []byte) laneInput { return laneInput{token: token << 4 >> 4, payload: copied} })
}

func (s *laneSet) HandleFailure(_ clock.Instant, token uint64, failure forward.Failure) {
	s.lanes[int(token>>60)%len(s.lanes)].inputs.push(nil, func([]byte) laneInput { return laneInput{token: token << 4 >> 4, failure: failure} })
}

func (s *laneSet) AddEpoch(now clock.Instant, added *epoch.Epoch) {
	for _, l := range s.lanes {
		l.Query(func(message.Service) { l.engine.AddEpoch(now, added) })
	}
}

func (s *laneSet) ActivateEpoch(now clock.Instant, active *epoch.Epoch) {
	for _, l := range s.lanes {
		l.Query(func(message.Service) { l.engine.ActivateEpoch(now, active) })
	}
}

func (s *laneSet) RemoveEpoch(clock.Instant, *epoch.Epoch) {}

// exchange runs under the mesh's mutex, before each Advance.
func (s *laneSet) exchange(now clock.Instant) {
	n := s.mesh.node
	for _, l := range s.lanes {
		for _, output := range l.outputs.take() {
			if output.request.Epoch == nil {
				n.Forwarder.Reply(now, output.path, output.request.Payload)
			} else if !n.Forwarder.Send(now, output.request) {
				s.HandleFailure(now, output.request.Token, forward.FailureNoRoute)
			}
		}
	}
	s.congestion.Store(n.Transport.GetCongestion(now))
	s.refusal.Store(n.GetRefusal())
	if !n.IsRecovered() {
		return
	}
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if s.log == nil {
		s.log = n.Replicator.Log()
		s.generation, s.initialStart = s.log.Generation(), uint64(s.log.End())
	}
	s.synced.Store(uint64(s.log.Synced()))
	s.committed.Store(uint64(s.log.Committed()))
	s.hasRoom.Store(s.log.HasRoom())
	s.isBacklogged.Store(s.log.IsBacklogged(now))
	s.isReady.Store(true)
}

type laneObserver struct {
	*laneSet
	placement *placement
}

func (o laneObserver) ActivateEpoch(now clock.Instant, active *epoch.Epoch) {
	o.placement.ActivateEpoch(now, active)
	o.laneSet.ActivateEpoch(now, active)
}

func (r *Relay) findLaneIndex(handle string) int {
	r.placement.mutex.RLock()
	defer r.placement.mutex.RUnlock()
	if active := r.placement.active; active != nil {
		if account, found := active.Snapshot.FindHandle(handle); found {
			return int(r.primary.lanes.findLane(active.Snapshot.ID(account)).index)
		}
	}
	return 0
}

func (l *lane) FindLoad(store.Position) func() { return nil }
func (l *lane) GetCapacity() int64             { return 1 << 54 }

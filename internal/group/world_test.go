package group

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/store"
)

var logsTransitions = flag.Bool("transitions", false, "log every fault and every member's transitions")

const maxReplayDelay = 5 * time.Second

// world runs real members in virtual time, on simulated disks and a seeded network.
type world struct {
	t      testing.TB
	now    clock.Instant
	random *rand.Rand
	events eventQueue
	limits Limits
	// summaryCount is the number of starts that checkSummary has verified.
	summaryCount int
	// isSupervised restarts a member that has stopped because it has found damage.
	isSupervised bool
	// maxVerificationDelay postpones the loads of a member that has started from a summary, as a large log does.
	maxVerificationDelay time.Duration

	machines []*machine
	lastID   MemberID

	roundTrip, syncTime time.Duration
	jitter              time.Duration // reorders frames
	lossRate            float64
	replayRate          float64 // of frames that arrive again, up to maxReplayDelay later
	uplinkRate          int64   // in bytes a second, shared by a machine's links; 0 is unlimited
	isCut               map[[2]MemberID]bool
	traceHash           uint32              // of every frame and its time
	reportCounts        map[[2]MemberID]int // on each link since countedFrom
	countedFrom         clock.Instant

	// newApplication returns what runs on a machine's Log. The default is a keyValueStore.
	newApplication func(*machine, *Log) application
	history        history
}

// application is the user of one Log.
type application interface {
	// advance runs after every event of the machine, and returns when it is next needed.
	advance() clock.Instant
}

type machine struct {
	world *world
	id    MemberID
	disk  *disk.Memory
	mark  Mark

	member           *Member // nil while the process is down
	log              *Log
	application      application
	wakeAt           clock.Instant
	uplink, downlink line
	downlinkRate     int64                      // like world.uplinkRate
	queueingDelays   map[MemberID]time.Duration // of the last frame that has arrived at each receiver

	isPaused bool
	deferred []func() // until the pause ends
}

func (m *machine) LoadMark() Mark      { return m.mark }
func (m *machine) StoreMark(mark Mark) { m.mark = mark }

type event struct {
	at     clock.Instant
	number uint64
	run    func()
}

type eventQueue struct {
	events     []event
	lastNumber uint64
}

func (q *eventQueue) Len() int { return len(q.events) }
func (q *eventQueue) Less(i, j int) bool {
	return q.events[i].at < q.events[j].at || q.events[i].at == q.events[j].at && q.events[i].number < q.events[j].number
}
func (q *eventQueue) Swap(i, j int)  { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *eventQueue) Push(added any) { q.events = append(q.events, added.(event)) }
func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}

func newWorld(t testing.TB, seed uint64) *world {
	w := &world{
		t: t, now: clock.Instant(time.Second), random: rand.New(rand.NewPCG(seed, 0)), limits: DefaultLimits(),
		roundTrip: 2 * time.Millisecond, syncTime: 2 * time.Millisecond, isCut: map[[2]MemberID]bool{},
		reportCounts: map[[2]MemberID]int{}, newApplication: newKeyValueStore, history: newHistory(),
	}
	// Small limits make a short run cross segments, read from the disk and fill the flow-control window.
	w.limits.MinSegmentBytes, w.limits.MaxSegmentBytes, w.limits.MinFreeBytes = 32<<10, 128<<10, 64<<10
	w.limits.CacheBytes, w.limits.MaxInflightBytes = 8<<10, 64<<10
	return w
}

// startGroup creates a group, and grows it to voterCount voters.
func (w *world) startGroup(voterCount int) *world {
	w.t.Helper()
	first := w.addMachine()
	first.call(func() { w.checkError(first.member.CreateGroup(w.now)) })
	target := []MemberID{first.id}
	for len(target) < voterCount {
		target = append(target, w.addMachine().id)
	}
	w.changeVoters(func(leader *Member) error { return leader.SetVoters(w.now, target) })
	w.waitForVoters(target...)
	return w
}

func (w *world) addMachine() *machine {
	w.lastID++
	m := &machine{world: w, id: w.lastID, queueingDelays: map[MemberID]time.Duration{}}
	m.disk = disk.NewMemory(w.random.Uint64(), func(delay time.Duration, complete func(clock.Instant)) {
		w.schedule(delay, func() { m.call(func() { complete(w.now) }) })
	})
	if m.disk.Latency = w.syncTime; w.maxVerificationDelay > 0 {
		m.disk.Load = func() {}
	}
	w.machines = append(w.machines, m)
	m.start()
	return m
}

// getMachine returns nil if there is none with id.
func (w *world) getMachine(id MemberID) *machine {
	if index := slices.IndexFunc(w.machines, func(m *machine) bool { return m.id == id }); index >= 0 {
		return w.machines[index]
	}
	return nil
}

func (w *world) checkError(err error) {
	if err != nil {
		w.t.Helper()
		w.failf("%v", err)
	}
}

func (w *world) failf(format string, values ...any) {
	w.t.Helper()
	for _, m := range w.machines {
		if m.member != nil {
			w.t.Logf("member %d: last entry %v, floor %v, %+v", m.id, m.member.storage.getLastID(), m.member.rejoin.floor, m.member.GetStatus(w.now))
		}
	}
	w.t.Fatalf("at %v: %s", time.Duration(w.now), fmt.Sprintf(format, values...))
}

func (w *world) tracef(format string, values ...any) {
	if *logsTransitions {
		w.t.Logf("%v %s", time.Duration(w.now), fmt.Sprintf(format, values...))
	}
}

// Write makes the world the destination of its members' logs.
func (w *world) Write(line []byte) (int, error) {
	w.tracef("%s", line)
	return len(line), nil
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.events.lastNumber++
	heap.Push(&w.events, event{w.now.Add(delay), w.events.lastNumber, run})
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// runUntil reports whether isDone became true within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := w.now.Add(timeout); !isDone(); {
		if w.events.Len() == 0 || w.events.events[0].at > deadline {
			w.now = deadline
			return false
		}
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

// waitUntil fails unless isDone becomes true within 20 s.
func (w *world) waitUntil(description string, isDone func() bool) {
	w.t.Helper()
	if !w.runUntil(20*time.Second, isDone) {
		w.failf("timeout, expected %s", description)
	}
}

// findLeader returns the running machine that leads the highest term, or nil.
func (w *world) findLeader() (leader *machine) {
	for _, m := range w.machines {
		if m.isRunning() && m.member.state == StateLeader && (leader == nil || m.log.Generation() > leader.log.Generation()) {
			leader = m
		}
	}
	return leader
}

func (w *world) waitForLeader() *machine {
	w.t.Helper()
	w.waitUntil("a leader", func() bool { return w.findLeader() != nil })
	return w.findLeader()
}

// listFollowers returns the leader's other voters.
func (w *world) listFollowers() (followers []*machine) {
	w.t.Helper()
	for _, id := range w.waitForLeader().member.listOtherVoters() {
		followers = append(followers, w.getMachine(id))
	}
	return followers
}

func (w *world) changeVoters(change func(leader *Member) error) {
	w.t.Helper()
	leader := w.waitForLeader()
	leader.call(func() { w.checkError(change(leader.member)) })
}

func (w *world) waitForVoters(expected ...MemberID) {
	w.t.Helper()
	w.waitUntil(fmt.Sprint("the voters ", expected), func() bool {
		leader := w.findLeader()
		return leader != nil && slices.Equal(leader.member.active.ListMembers(), expected) && slices.Equal(leader.member.active.Voters, expected) &&
			!leader.member.active.isJoint() && leader.member.storage.getLastConfiguration().Index == leader.member.active.Index
	})
}

func (w *world) sendFrame(from, to MemberID, frame []byte) {
	w.traceHash = crc32.Update(w.traceHash^uint32(w.now), crc32.IEEETable, frame)
	w.checkReportRate(from, to, frame)
	receiver := w.getMachine(to)
	if receiver == nil || w.isCut[[2]MemberID{from, to}] || w.random.Float64() < w.lossRate {
		return
	}
	frame = slices.Clone(frame)
	deliver := func() {
		receiver.call(func() {
			if receiver.member != nil {
				w.checkError(receiver.member.Receive(w.now, from, frame))
			}
		})
	}
	sender := w.getMachine(from)
	queueingDelay := max(sender.uplink.queueBytes(w.now, len(frame), w.uplinkRate), receiver.downlink.queueBytes(w.now, len(frame), receiver.downlinkRate))
	w.schedule(queueingDelay+w.roundTrip/2+w.drawDuration(w.jitter), func() {
		sender.queueingDelays[to] = queueingDelay
		deliver()
	})
	if w.random.Float64() < w.replayRate {
		w.schedule(w.drawDuration(maxReplayDelay), deliver)
	}
}

// line is one direction of a machine's network interface.
type line struct{ idleAt clock.Instant }

// queueBytes returns the time until byteCount more bytes have passed at rate.
func (l *line) queueBytes(now clock.Instant, byteCount int, rate int64) time.Duration {
	if rate == 0 {
		return 0
	}
	l.idleAt = max(l.idleAt, now).Add(time.Duration(byteCount) * time.Second / time.Duration(rate))
	return l.idleAt.Sub(now)
}

// checkReportRate detects members that answer each other's answers. A Raft frame can also cause a report, and
// a resumed process handles a backlog of them, so the limit is far above the normal 20 a second.
func (w *world) checkReportRate(from, to MemberID, frame []byte) {
	const maxReportsPerSecond = 400
	if w.now.Sub(w.countedFrom) > time.Second {
		w.reportCounts, w.countedFrom = map[[2]MemberID]int{}, w.now
	}
	if link := [2]MemberID{from, to}; frameKind(frame[1]) == kindReport {
		if w.reportCounts[link]++; w.reportCounts[link] > maxReportsPerSecond {
			w.failf("member %d sends member %d over %d reports a second", from, to, maxReportsPerSecond)
		}
	}
}

// isolate drops the frames that m sends, or receives, or both.
func (w *world) isolate(m *machine, cutsSending, cutsReceiving bool) {
	for _, other := range w.machines {
		w.isCut[[2]MemberID{m.id, other.id}], w.isCut[[2]MemberID{other.id, m.id}] = cutsSending, cutsReceiving
	}
}

func (m *machine) isRunning() bool { return m.member != nil && !m.isPaused }

func (m *machine) buildConfig() Config {
	w := m.world
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.random.Uint64())
	logger := slog.New(slog.DiscardHandler)
	if *logsTransitions {
		logger = slog.New(slog.NewTextHandler(w, nil))
	}
	return Config{
		ID: m.id, Name: "shard", Directory: m.disk, Marks: m, Random: rand.NewChaCha8(seed), Logger: logger,
		Syncs: new(counter.Counter), Limits: w.limits, Send: func(to MemberID, frame []byte) { w.sendFrame(m.id, to, frame) },
		Offload: m.offload, HasQueue: func(to MemberID) bool { return m.queueingDelays[to] > 50*time.Millisecond },
	}
}

// offload drops the job if the process ends first.
func (m *machine) offload(work func(), done func(clock.Instant)) {
	w, member, delay := m.world, m.member, m.world.syncTime
	if w.maxVerificationDelay > 0 && member.storage.file.UnverifiedBytes() > 0 {
		delay += w.drawDuration(w.maxVerificationDelay)
	}
	w.schedule(delay, func() {
		m.call(func() {
			if m.member == member {
				work()
				done(w.now)
			}
		})
	})
}

// start starts the process unless it is running.
func (m *machine) start() {
	if m.member != nil {
		return
	}
	config := m.buildConfig()
	m.world.checkSummary(config)
	member, err := Open(m.world.now, config)
	m.world.checkError(err)
	m.member, m.log, m.wakeAt = member, nil, clock.Never
	m.call(func() {})
}

// kill ends the process. Its mark survives.
func (m *machine) kill() {
	m.disk.Crash()
	m.member, m.isPaused, m.deferred = nil, false, nil
}

func (m *machine) losePower() {
	m.disk.LosePower()
	m.kill()
	m.mark = Mark{}
}

func (m *machine) resume() {
	deferred := m.deferred
	m.isPaused, m.deferred = false, nil
	for _, run := range deferred {
		m.call(run)
	}
}

// call is the driver: it runs an event on the machine, and then everything that is due.
func (m *machine) call(run func()) {
	if m.isPaused {
		m.deferred = append(m.deferred, run)
		return
	}
	w := m.world
	if run(); m.member == nil {
		return
	}
	deadline := w.now
	for round := 0; deadline <= w.now; round++ {
		if round > 1000 {
			w.failf("the deadline of member %d stays due", m.id)
		}
		if m.member.Deadline() <= w.now {
			m.member.Advance(w.now)
		}
		if m.log == nil || m.log.Err() != nil && m.member.state < StateRemoved {
			m.openLog()
		}
		deadline = min(m.application.advance(), m.member.Deadline())
	}
	if stopped := m.member; w.isSupervised && errors.Is(stopped.Err(), store.ErrDamaged) {
		w.schedule(0, func() {
			if m.member == stopped {
				m.kill()
				m.start()
			}
		})
	}
	if deadline < m.wakeAt || m.wakeAt <= w.now {
		if m.wakeAt = deadline; deadline != clock.Never {
			w.schedule(deadline.Sub(w.now), func() {
				if m.wakeAt == deadline {
					m.call(func() {})
				}
			})
		}
	}
}

func (m *machine) openLog() {
	m.log = m.member.OpenLog(m.world.now)
	m.application = m.world.newApplication(m, m.log)
}

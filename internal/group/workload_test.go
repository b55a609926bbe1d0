package group

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

const keyCount = 16

// history is what the applications have observed through their Logs. It outlives every machine.
type history struct {
	checksums    map[store.Position]uint32 // of every record that any Log has shown as committed
	generations  map[uint64]bool           // in which a Log has led
	acknowledged [keyCount]uint64          // the serial of each key's last committed write
	lastSerial   uint64
	era          uint64 // a member of an earlier one replays records that were given up

	commitCount, readCount, trimCount, replacementCount int
}

func newHistory() history {
	return history{checksums: map[store.Position]uint32{}, generations: map[uint64]bool{}}
}

// acceptLoss forgets what a forced recovery has given up.
func (h *history) acceptLoss(recovery Recovery, era uint64) {
	maps.DeleteFunc(h.checksums, func(position store.Position, _ uint32) bool { return position >= recovery.KeptEnd })
	h.acknowledged, h.era = [keyCount]uint64{}, era
}

// keyValueStore uses a Log as the delivery engine does: it replays while following, and as the leader it appends,
// reads behind barriers, and compacts by copying live records. It checks all that it sees against the history.
// A record is key (1) | serial (8) | padding.
type keyValueStore struct {
	machine *machine
	log     *Log
	next    store.Position // of the next committed record to apply
	// values is the committed state, and positions has each key's last record, which may be uncommitted.
	values    [keyCount]uint64
	positions [keyCount]store.Position
	isLeading bool
	reads     []pendingRead
	buffer    []byte
}

type pendingRead struct {
	barrier  BarrierID
	expected [keyCount]uint64 // what had been acknowledged when the read began
}

func newKeyValueStore(m *machine, log *Log) application {
	if previous, exists := m.application.(*keyValueStore); exists && previous.log.Err() == ErrReplaced && previous.next > 0 { //nolint:errorlint // never wrapped
		m.world.history.replacementCount++
	}
	return &keyValueStore{machine: m, log: log, next: log.Start()}
}

func (m *machine) getStore() *keyValueStore { return m.application.(*keyValueStore) }

func (s *keyValueStore) advance() clock.Instant {
	w, h := s.machine.world, &s.machine.world.history
	for s.log.Err() == nil && s.next < s.log.Committed() {
		s.applyNextRecord()
	}
	if s.log.IsLeading() && !s.isLeading {
		if h.generations[s.log.Generation()] || s.next != s.log.End() {
			w.failf("member %d leads generation %d, which has had a leader, or its End %d is not Committed %d", s.machine.id, s.log.Generation(), s.log.End(), s.next)
		}
		s.isLeading, h.generations[s.log.Generation()] = true, true
		s.startRead()
	}
	for ; len(s.reads) > 0 && s.log.HasPassed(s.reads[0].barrier); s.reads = s.reads[1:] {
		for key, expected := range s.reads[0].expected {
			if s.values[key] < expected {
				w.failf("member %d reads serial %d for key %d, expected at least the acknowledged %d", s.machine.id, s.values[key], key, expected)
			}
		}
		h.readCount++
	}
	return clock.Never
}

func (s *keyValueStore) applyNextRecord() {
	w, h := s.machine.world, &s.machine.world.history
	record, next, err := s.log.Read(s.next, s.buffer)
	if err != nil {
		if s.machine.member.storage.getError() == nil {
			w.failf("member %d reads position %d: %v", s.machine.id, s.next, err)
		}
		s.machine.member.Advance(w.now) // ends the Log
		return
	}
	if checksum := crc32.ChecksumIEEE(record); s.log.DataLossGeneration() == h.era || s.isLeading {
		if expected, exists := h.checksums[s.next]; exists && checksum != expected {
			w.failf("member %d has another committed record at position %d than an earlier reader", s.machine.id, s.next)
		}
		h.checksums[s.next] = checksum
	}
	key, serial := record[0], binary.LittleEndian.Uint64(record[1:])
	s.values[key], s.positions[key] = serial, max(s.positions[key], s.next)
	if s.isLeading {
		h.acknowledged[key] = max(h.acknowledged[key], serial)
		h.commitCount++
	}
	s.buffer, s.next = record, next
}

func (s *keyValueStore) startRead() {
	s.reads = append(s.reads, pendingRead{s.log.StartBarrier(), s.machine.world.history.acknowledged})
}

func (s *keyValueStore) writeKey(key, paddingSize int, isUrgent bool) store.Position {
	w := s.machine.world
	w.history.lastSerial++
	record := append(binary.LittleEndian.AppendUint64([]byte{byte(key)}, w.history.lastSerial), make([]byte, paddingSize)...)
	s.positions[key] = s.log.Append(w.now, record, isUrgent)
	return s.positions[key]
}

// compactLog copies the live records that precede Committed, and trims without waiting for the commit of the copies.
func (s *keyValueStore) compactLog() {
	w, before := s.machine.world, s.log.Committed()
	for key, position := range s.positions {
		if position != 0 && position < before {
			record, _, err := s.log.Read(position, nil)
			w.checkError(err)
			s.positions[key] = s.log.Append(w.now, record, false)
		}
	}
	s.log.Trim(w.now, before)
	w.history.trimCount++
}

// startLoad has every leading Log, including a stale one, do a random operation about once in each interval.
func (w *world) startLoad(interval time.Duration) {
	w.schedule(w.drawDuration(2*interval), func() { w.startLoad(interval) })
	for _, m := range w.machines {
		if m.isRunning() {
			m.call(m.getStore().runRandomOperation)
		}
	}
}

func (s *keyValueStore) runRandomOperation() {
	random := s.machine.world.random
	if !s.log.IsLeading() {
		if s.log.Err() == nil && s.log.GetCommittedTrim()-s.log.Start() > 16<<10 && random.IntN(8) == 0 {
			s.machine.application = nil // not counted as a replacement
			s.machine.openLog()
		}
		return
	}
	switch draw := random.IntN(100); {
	case draw < 15:
		s.startRead()
	case draw < 18:
		s.compactLog()
	case draw == 18 && random.IntN(8) == 0:
		s.writeKey(0, MaxRecordSize-9, true)
	default:
		for range 1 + random.IntN(4) {
			// Most keys are written rarely, so that they survive only through compaction's copies.
			s.writeKey(min(random.IntN(keyCount), random.IntN(keyCount), random.IntN(keyCount)), random.IntN(400), draw%4 != 0)
		}
	}
}

// commitRecords has the leader commit count records with paddingSize bytes of padding.
func (w *world) commitRecords(count, paddingSize int) {
	w.t.Helper()
	leader := w.waitForLeader()
	log, position := leader.log, store.Position(0)
	leader.call(func() {
		for number := range count {
			position = leader.getStore().writeKey(number%keyCount, paddingSize, true)
		}
	})
	w.waitUntil("a commit", func() bool { return log.Committed() > position })
}

// waitForConvergence waits until the group has its target voters, and each of them has every acknowledged write and a later commit.
func (w *world) waitForConvergence() {
	w.t.Helper()
	expected, serial := w.history.acknowledged, w.history.lastSerial
	var probed *Log
	w.waitUntil("that all voters replay a new commit", func() bool {
		leader := w.findLeader()
		if leader == nil {
			return false
		}
		if leader.log != probed {
			probed = leader.log
			leader.call(func() { leader.getStore().writeKey(0, 0, true) })
		}
		active := &leader.member.active
		if active.isJoint() || len(active.listLearners()) > 0 || len(active.Voters) != len(active.TargetVoters) {
			return false
		}
		for _, id := range active.Voters {
			if m := w.getMachine(id); m.member == nil || !m.member.hasReachedFloor() || m.getStore().values[0] <= serial || !m.getStore().hasValues(expected) {
				return false
			}
		}
		return true
	})
}

func (s *keyValueStore) hasValues(expected [keyCount]uint64) bool {
	for key, serial := range expected {
		if s.values[key] < serial {
			return false
		}
	}
	return true
}

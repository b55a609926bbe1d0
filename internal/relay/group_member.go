package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// groupDirectory, in the data directory, has a subdirectory for the machine's ID. That has one for each log, and that one for each member.
const groupDirectory, rosterDirectory = "group", "roster"

// groupMember is a machine's copy of one log.
type groupMember struct {
	*runner.Runner
	id          group.MemberID
	path        string
	marks       *runner.MarkFile // may be nil
	fileUpdates sync.WaitGroup   // of the marks and the origin
	syncs       counter.Counter  // guarded by the mutex of the Runner

	lifetime  context.Context // of its terms
	end       context.CancelFunc
	removedAt atomic.Int64 // the clock.Instant since which it is known to be removed, or 0
}

// getLogPath takes the index of a shard, or api.RosterIndex.
func (m *groupMachine) getLogPath(index int) string {
	name := strconv.Itoa(index)
	if index == api.RosterIndex {
		name = rosterDirectory
	}
	return filepath.Join(m.host.getDataDirectory(), groupDirectory, fmt.Sprint(m.settings.Self.ID), name)
}

func (m *groupMachine) openMember(index int, id group.MemberID) (_ *groupMember, err error) {
	host, limits := m.host, group.DefaultLimits()
	opened := &groupMember{id: id, path: filepath.Join(m.getLogPath(index), fmt.Sprint(id))}
	shared, name := host.limits.Replica, filepath.Base(m.getLogPath(index))
	limits.MaxLogBytes, limits.MaxUncommittedBytes, limits.MinFreeBytes = shared.MaxLogBytes, shared.MaxUncommittedBytes, shared.MinFreeBytes
	limits.MinSegmentBytes, limits.MaxSegmentBytes = shared.MinSegmentBytes, shared.MaxSegmentBytes
	configured := group.Config{
		ID: id, Name: "log-" + name, Key: grouplink.DeriveKey(m.shardKeys[0].Seed(), "log "+name),
		Send:         func(to group.MemberID, frame []byte) { m.links.Send(id, to, index, frame) },
		ScaleTimeout: m.links.ScaleTimeout, HasQueue: m.links.HasQueue,
		Random: rand.NewChaCha8(rawio.ReadSeed()), Logger: host.logger, Syncs: &opened.syncs, Limits: limits,
	}
	origin, err := readLogOrigin(opened.path)
	if err != nil {
		return nil, err
	}
	configured.IsRestored = origin == originCopied || origin == originDeclared
	opened.lifetime, opened.end = context.WithCancel(host.running)
	marks := newVolatileMarks(host.platform.VolatileDirectory)
	if opened.marks, err = marks.openMemberMark(m.getRelayID(), fmt.Sprintf(".%s.%d", name, id)); err != nil {
		host.logger.Warn("cannot keep the group's mark in memory, so every restart counts as a reboot", "error", err)
	} else {
		if configured.Marks = opened.marks; origin == originDeclared { // the memory may have been restored too
			opened.marks.StoreMark(group.Mark{})
		}
		opened.fileUpdates.Go(func() { marks.repairMarks(opened.lifetime) })
	}
	opened.Runner, err = runner.Open(runner.Config{
		Member: configured, Path: opened.path, OpenDirectory: host.platform.OpenDirectory, Stopping: opened.lifetime.Done(),
		ReadClock: host.systemClock.readClock, NewTimer: func(expire func() bool) (runner.Timer, error) { return host.platform.Clock.NewTimer(expire) },
		HandleLeaderChange: m.changes.notify, HandleFailure: host.fail,
	})
	if err != nil {
		opened.end()
		opened.closeMarks()
		return nil, err
	}
	if origin != originOriginal {
		opened.fileUpdates.Go(opened.saveOrigin)
	}
	return opened, nil
}

// openRoster sets this machine's logs aside if they are another group's, in which it has had the same ID.
func (m *groupMachine) openRoster() (*groupMember, error) {
	roster, err := m.openMember(api.RosterIndex, m.settings.Self.ID)
	if !errors.Is(err, group.ErrWrongKey) {
		return roster, err
	}
	path := filepath.Dir(m.getLogPath(api.RosterIndex))
	formerPath := fmt.Sprint(path, ".former-", m.host.systemClock.readCalendar().UnixMilli())
	if err := os.Rename(path, formerPath); err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	m.host.logger.Warn("this machine keeps the logs of another group; delete them if no data is missing", "path", formerPath)
	return m.openMember(api.RosterIndex, m.settings.Self.ID)
}

func (g *groupMember) closeMarks() {
	if g.fileUpdates.Wait(); g.marks != nil {
		g.marks.Close()
	}
}

func (g *groupMember) close() {
	g.end()
	g.Close()
	g.closeMarks()
}

// groupShard is a machine's part in one shard. It has a member only while the shard is assigned to the machine.
type groupShard struct {
	machine *groupMachine
	index   int

	member  atomic.Pointer[groupMember]
	serving atomic.Pointer[term]                  // which also takes requests
	peers   atomic.Pointer[overlay.PeerList]      // of the latest leader
	routes  atomic.Pointer[overlay.RouteSnapshot] // likewise; may be nil
	failure atomic.Pointer[error]                 // of the latest term, until another has replayed the log; see suspendTerms
	// addressedID is the highest member ID that a frame has had for this machine. A higher one than the member's
	// proves that the shard has removed that member, and has added the machine again.
	addressedID atomic.Uint64
	hasNewID    chan struct{} // with a capacity of 1
}

// openStoredMember opens the member with the highest ID in the data directory, if there is one.
func (s *groupShard) openStoredMember() error {
	entries, err := os.ReadDir(s.machine.getLogPath(s.index))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			s.addressedID.Store(max(s.addressedID.Load(), id))
		}
	}
	if s.addressedID.Load() == 0 {
		return nil
	}
	return s.openAddressedMember()
}

func (s *groupShard) openAddressedMember() error {
	opened, err := s.machine.openMember(s.index, group.MemberID(s.addressedID.Load()))
	if err == nil {
		s.member.Store(opened)
		s.machine.changes.notify()
	}
	return err
}

// findMember returns the member with that ID, or nil. A higher ID starts a member, which takes the sender's next frames.
func (s *groupShard) findMember(id group.MemberID) *groupMember {
	current := s.member.Load()
	if current != nil && current.id == id {
		return current
	}
	if highest := s.addressedID.Load(); uint64(id) > highest && s.addressedID.CompareAndSwap(highest, uint64(id)) {
		select {
		case s.hasNewID <- struct{}{}:
		default:
		}
	}
	if current != nil && current.id < id {
		current.end()
	}
	return nil
}

// runMembers runs one member after another, until the relay stops.
func (s *groupShard) runMembers(front *api.Handler) {
	host := s.machine.host
	for lastID := group.MemberID(0); host.running.Err() == nil; {
		if current := s.member.Load(); current != nil {
			s.runTerms(current, front)
			<-current.lifetime.Done()
			if lastID = current.id; host.running.Err() == nil {
				s.discardMember(current)
			}
		} else if s.addressedID.Load() > uint64(lastID) {
			if err := s.openAddressedMember(); err != nil {
				host.fail(err)
			}
		} else {
			select {
			case <-s.hasNewID:
			case <-host.running.Done():
			}
		}
	}
}

// discardMember deletes the files of a member that its shard has replaced. It keeps those of one that a
// forced recovery has barred, or may have, because they can hold the only copy of lost records.
func (s *groupShard) discardMember(discarded *groupMember) {
	status := discarded.GetStatus()
	s.member.Store(nil)
	discarded.close()
	logger := s.machine.host.logger.With("group_shard", s.index, "path", discarded.path)
	if discarded.removedAt.Load() == 0 || slices.ContainsFunc(status.Configuration.RecoveryTerms, func(term uint64) bool { return term > status.Term }) {
		logger.Warn("this machine keeps a log that the group no longer uses; delete it if no data is missing")
		return
	}
	if discarded.marks != nil {
		discarded.marks.Remove()
	}
	logger.Info("the shard has moved to other machines, and its log is deleted here", "error", os.RemoveAll(discarded.path))
}

func (s *groupShard) closeMember() {
	if current := s.member.Swap(nil); current != nil {
		current.close()
	}
}

func (g *groupMember) countSyncs() (count uint64) {
	g.RunStep(func(clock.Instant, *group.Member) { count = g.syncs.Value })
	return count
}

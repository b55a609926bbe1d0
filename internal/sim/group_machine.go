package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/node"
)

// machine is a relay's part in a group, as in package relay: for each shard that it stores a member, and one term after another. Its logs
// are in the relay's data directory. It has no API, so no request is held or forwarded, and a handover interrupts clients as a failover does.
type machine struct {
	relay *relay
	group *relayGroup
	id    layout.MachineID
	marks map[string]*mark // by the name of a log

	// These are nil while the process is down.
	members []*member // by shard; nil where it has none
	hosting *node.HostingIndex
}

// member is a machine's copy of a shard's log.
type member struct {
	*group.Member
	machine *machine
	shard   *groupShard
	id      group.MemberID
	term    *term // nil once it is removed
}

// mark implements group.MarkStore.
type mark struct {
	relay  *relay
	stored group.Mark
	bootID uint64
}

func (m *mark) LoadMark() group.Mark {
	if m.bootID != m.relay.bootID {
		return group.Mark{}
	}
	return m.stored
}

func (m *mark) StoreMark(stored group.Mark) { m.stored, m.bootID = stored, m.relay.bootID }

// logNameFormat takes the index of a shard and the ID of a member.
const logNameFormat = "group%d_%d_"

// start opens the stored member with the highest ID of each shard.
func (m *machine) start() error {
	createsGroup, ids := m.id == 1 && len(m.marks) == 0, make([]group.MemberID, len(m.group.shards))
	m.members, m.hosting = make([]*member, len(ids)), new(node.HostingIndex)
	names, err := m.relay.shards[0].data.List()
	for _, name := range names {
		var index int
		var id group.MemberID
		if _, err := fmt.Sscanf(name, logNameFormat, &index, &id); err == nil {
			ids[index] = max(ids[index], id)
		}
	}
	for index, id := range ids {
		if err == nil && (id != 0 || createsGroup) {
			err = m.openMember(index, cmp.Or(id, m.id))
		}
		if err == nil && createsGroup {
			err = m.members[index].CreateGroup(m.relay.Now())
		}
	}
	return err
}

// openMember replaces any earlier member of the shard. It leaves that one's files.
func (m *machine) openMember(shardIndex int, id group.MemberID) (err error) {
	if former := m.members[shardIndex]; former != nil {
		former.Close()
		former.closeTerm()
		m.members[shardIndex] = nil
	}
	r, limits, name := m.relay, group.DefaultLimits(), fmt.Sprintf(logNameFormat, shardIndex, id)
	limits.MaxLogBytes = r.world.plan.Limits.Replica.MaxLogBytes
	limits.MinSegmentBytes, limits.MaxSegmentBytes = r.world.plan.Limits.Replica.MinSegmentBytes, r.world.plan.Limits.Replica.MaxSegmentBytes
	m.marks[name] = cmp.Or(m.marks[name], &mark{relay: r})
	opened := &member{machine: m, shard: m.group.shards[shardIndex], id: id}
	opened.Member, err = group.Open(r.Now(), group.Config{
		ID: id, Name: name, Directory: r.shards[0].data, Send: opened.sendFrame, Marks: m.marks[name], Offload: r.Offload,
		Random: r.NewRandom(), Logger: r.logger, Syncs: new(counter.Counter), Limits: limits,
	})
	if err == nil {
		m.members[shardIndex] = opened
		opened.openTerm()
	}
	return err
}

// sendFrame loses and delays frames more than TCP would, which the member must tolerate.
func (m *member) sendFrame(to group.MemberID, frame []byte) {
	g, source := m.machine.group, m.machine.relay
	w, target, delay := g.world, g.machines[layout.GetMachine(to)-1], g.plan.Latency
	if w.isDegraded {
		delay += time.Duration(w.network.Random.Int64N(int64(w.plan.Degraded.Jitter) + 1))
	}
	if !w.network.IsReachable(source.Host, target.relay.Host) || w.isDegraded && w.network.Random.Float64() < w.plan.Degraded.LossRate {
		return
	}
	frame = slices.Clone(frame)
	target.relay.After(delay, func() {
		if target.members == nil {
			return
		}
		switch receiver := target.members[m.shard.index]; {
		case receiver == nil || receiver.id < to:
			if err := target.openMember(m.shard.index, to); err != nil {
				target.relay.handleExit(err)
				return
			}
		case receiver.id == to && receiver.Receive(target.relay.Now(), m.id, frame) != nil:
			source.reportViolation("machine %d has sent a malformed frame", m.machine.id)
		}
		target.relay.hasInput = true
	})
}

// listMembers accepts a nil m.
func (m *machine) listMembers() iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for index := 0; m != nil && index < len(m.members); index++ {
			if m.members[index] != nil && !yield(m.members[index]) {
				return
			}
		}
	}
}

func (m *member) getDeadline() clock.Instant {
	if t := m.term; t != nil && t.node != nil && t.node.Links.HasInput() {
		return 0
	} else if t != nil && t.node != nil {
		return min(m.Deadline(), t.node.Deadline())
	}
	return m.Deadline()
}

// advance returns why the process must exit, or nil.
func (m *member) advance(now clock.Instant) error {
	if m.Advance(now); m.Err() != nil || m.term == nil {
		return m.Err()
	}
	t := m.term
	err := t.advance(now)
	switch cause := t.log.Err(); {
	case cause == nil:
		return err
	case m.Err() != nil:
		return m.Err()
	}
	if m.closeTerm(); !errors.Is(t.log.Err(), group.ErrRemoved) {
		m.openTerm()
	}
	return nil
}

// stop runs when the process ends. It accepts a nil m.
func (m *machine) stop() {
	for stopped := range m.listMembers() {
		stopped.closeTerm()
	}
	if m != nil {
		m.members, m.hosting = nil, nil
	}
}

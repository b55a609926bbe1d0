package main

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	kindAppend = iota
	kindAck
	kindQuery
	kindReport
	kindFetch
	kindRecords
)

// majorityLog commits once the local disk and two of three replicas have synced. It replaces one
// member at a time, by a record that a majority of the old set must commit. A wiped owner reads a
// majority and copies the longest log. It has no encryption, fencing or truncation, which the
// measured scenarios do not need, and which would only add to its cost.
type majorityLog struct {
	*node
	log       *store.Log
	held      []*heldLog
	followers []*follower // three members, and perhaps a replacement
	changeEnd store.Position
	committed store.Position
	wakeAt    clock.Instant

	isRestoring bool
	reportCount int
	source      link.Peer
	sourceEnd   store.Position
}

type follower struct {
	*node
	sent, acknowledged store.Position
}

type heldLog struct {
	*store.Log
	owner        *node
	acknowledged store.Position
}

func newMajorityLog(n *node) *majorityLog {
	m := &majorityLog{node: n, isRestoring: n.members != nil}
	m.log = m.openLog("log")
	for _, member := range n.members {
		m.followers = append(m.followers, &follower{node: member})
	}
	return m
}

func (m *majorityLog) openLog(name string) *store.Log {
	return must(store.Open(name, store.Options{Directory: m.data, Syncs: &counter.Counter{}, MinSegmentBytes: 512 << 10, MaxSegmentBytes: 64 << 20}, nil))
}

func (m *majorityLog) IsReady() bool             { return !m.isRestoring && len(m.followers) >= 3 }
func (m *majorityLog) Committed() store.Position { return m.committed }

func (m *majorityLog) Append(now clock.Instant, record []byte, _ bool) store.Position {
	defer m.log.ScheduleSync(now)
	m.wakeAt = 0
	return m.log.Append(record)
}

func buildFrame(kind byte, position store.Position) []byte {
	return binary.LittleEndian.AppendUint64([]byte{byte(link.ProtocolReplica), kind}, uint64(position))
}

func (m *majorityLog) sendRecords(peer link.Peer, kind byte, log *store.Log, from store.Position) store.Position {
	for from < log.End() {
		frame, next, err := log.ReadBatch(buildFrame(kind, from), from, log.End())
		if !m.Transport.Send(m.Now(), peer, must(frame, err)) {
			break
		}
		from = next
	}
	return from
}

func (m *majorityLog) hasFailed(f *follower) bool {
	peer := m.FindPeer(f.Relay)
	return peer == link.NoPeer || m.Transport.Info(peer).Silent
}

func (m *majorityLog) recruitFollower() {
	for _, index := range m.network.Random.Perm(len(m.nodes)) {
		candidate := &follower{node: m.nodes[index]}
		if !m.hasFailed(candidate) && !slices.ContainsFunc(m.followers, func(f *follower) bool { return f.node == candidate.node }) {
			m.followers, m.wakeAt = append(m.followers, candidate), 0
			return
		}
	}
}

func (m *majorityLog) Deadline() clock.Instant {
	deadline := min(m.wakeAt, m.log.Deadline())
	for _, h := range m.held {
		deadline = min(deadline, h.Deadline())
	}
	return deadline
}

func (m *majorityLog) Advance(now clock.Instant) {
	m.wakeAt = clock.Never
	m.log.Advance(now)
	for _, h := range m.held {
		if h.Advance(now); h.Synced() > h.acknowledged {
			h.acknowledged = h.Synced()
			m.Transport.SendUnreliable(now, m.FindPeer(h.owner.Relay), buildFrame(kindAck, h.acknowledged))
		}
	}
	switch {
	case now < linkedAt:
		m.wakeAt = linkedAt
	case m.isRestoring:
	case len(m.followers) < 3:
		m.recruitFollower()
	default:
		for _, f := range m.followers {
			m.Transport.Hold(now, m.FindPeer(f.Relay), link.ProtocolReplica, 3*time.Second)
			f.sent = m.sendRecords(m.FindPeer(f.Relay), kindAppend, m.log, f.sent)
		}
		a, b, c := m.followers[0], m.followers[1], m.followers[2]
		median := max(min(a.acknowledged, b.acknowledged), min(max(a.acknowledged, b.acknowledged), c.acknowledged))
		m.committed, m.members = max(m.committed, min(m.log.Synced(), median)), []*node{a.node, b.node, c.node}
		m.reconfigure(now)
	}
}

func (m *majorityLog) reconfigure(now clock.Instant) {
	switch failedIndex := slices.IndexFunc(m.followers[:3], m.hasFailed); {
	case failedIndex < 0:
	case len(m.followers) == 3:
		m.recruitFollower()
	case m.hasFailed(m.followers[3]):
		m.followers, m.wakeAt = m.followers[:3], 0
	case m.changeEnd == 0 && m.followers[3].acknowledged > 0:
		m.Append(now, m.followers[3].ID[:], true)
		m.changeEnd = m.log.End()
	case m.changeEnd != 0 && min(m.committed, m.followers[3].acknowledged) >= m.changeEnd:
		m.followers, m.changeEnd, m.wakeAt = slices.Delete(m.followers, failedIndex, failedIndex+1), 0, 0
	}
}

func (m *majorityLog) findHeldLog(peer link.Peer) *heldLog {
	id := m.Transport.Info(peer).Relay
	if index := slices.IndexFunc(m.held, func(h *heldLog) bool { return h.owner.ID == id }); index >= 0 {
		return m.held[index]
	}
	owner := m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.ID == id })]
	m.held = append(m.held, &heldLog{Log: m.openLog(fmt.Sprint("held-", owner.Index)), owner: owner})
	return m.held[len(m.held)-1]
}

func (m *majorityLog) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	position := store.Position(binary.LittleEndian.Uint64(frame[2:]))
	batch, _ := store.ParseBatch(position, frame[10:])
	switch m.wakeAt = 0; frame[1] {
	case kindAppend:
		if h := m.findHeldLog(peer); h.End() == position {
			h.AppendBatch(batch)
			h.ScheduleSync(now)
		}
	case kindQuery:
		m.Transport.Send(now, peer, buildFrame(kindReport, m.findHeldLog(peer).End()))
	case kindFetch:
		m.sendRecords(peer, kindRecords, m.findHeldLog(peer).Log, 0)
	case kindRecords:
		m.log.AppendBatch(batch)
		m.log.ScheduleSync(now)
		m.isRestoring = m.log.End() < m.sourceEnd
	case kindAck, kindReport:
		for _, f := range m.followers {
			if m.FindPeer(f.Relay) == peer {
				f.acknowledged, f.sent = max(f.acknowledged, position), max(f.sent, position)
			}
		}
		if frame[1] == kindReport && m.reportCount < 2 {
			if position >= m.sourceEnd {
				m.source, m.sourceEnd = peer, position
			}
			if m.reportCount++; m.reportCount == 2 {
				m.Transport.Send(now, m.source, buildFrame(kindFetch, 0))
			}
		}
	}
}

func (m *majorityLog) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if m.isRestoring && slices.ContainsFunc(m.followers, func(f *follower) bool { return m.FindPeer(f.Relay) == peer }) {
		m.Transport.Send(now, peer, buildFrame(kindQuery, 0))
	}
}

func (m *majorityLog) HandlePeerSilent(clock.Instant, link.Peer, bool) { m.wakeAt = 0 }
func (m *majorityLog) HandlePeerDown(clock.Instant, link.Peer)         { m.wakeAt = 0 }

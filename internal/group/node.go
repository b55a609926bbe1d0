package group

import (
	"encoding/binary"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// This file connects the library's RawNode to storage and to the link. A commit is a pipeline:
//
//	Log.Append -> proposal -+-> leader's write   -> own acknowledgement -+-> commit at a majority
//	                        +-> frame -> follower's write -> its frame --+
//
// Entries are sent before the leader's write completes, and any number of proposals are in progress.
// Votes and acknowledgements, including a member's own, are held until what they state is durable.

const maxInflightAppends = 1024

// openNode replaces the node by a follower with the stored state, which is always up to date. That is the one way
// to step down, to raise the term, and to change the configuration of a member that does not lead.
func (m *Member) openNode() {
	s := m.storage
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(m.config.ID), Storage: nodeStorage{s, m}, Applied: s.commit, Logger: raftLogger{m.config.Logger},
		// Only a leader ticks, for its heartbeats. The other timers are in election.go.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: 1 << 20,
		MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: uint64(m.config.Limits.MaxInflightBytes),
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		m.stop(err)
		return
	}
	m.node, m.active, m.appliedIndex = node, *s.getConfigurationAt(s.commit), s.commit
	for range m.held.Len() { // the former node's messages to itself are void
		if held := m.held.PopFront(); held.to != m.config.ID {
			m.held.PushBack(held)
		}
	}
	m.setState(StateFollower)
}

// stepNode ignores the library's errors, which say that it has dropped a response from a member that it does not know.
func (m *Member) stepNode(message *raftpb.Message) { _ = m.node.Step(message) }

func (m *Member) handleMessage(now clock.Instant, sender *peer, message *raftpb.Message) {
	message.From, message.To = new(uint64(sender.id)), new(uint64(m.config.ID))
	isCurrent := message.GetTerm() >= m.storage.term
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if m.isFromResigningLeader(now, sender, message) { // its next request gets support, because its log may be the only complete one
			m.expireLeader(now, 0)
			return
		}
		if !m.canSupportCandidate(now, sender.id, message) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !m.canLead(now) {
			return
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp:
		if isCurrent {
			sender.respondedAt = now
		}
		if message.GetType() == raftpb.MsgAppResp && m.state.isLeading() && message.GetTerm() == m.storage.term {
			// The follower has lost what it acknowledged, or the response is late. The library would send the same append again, without a pause.
			if message.GetReject() && message.GetIndex() <= m.getMatchIndex(sender.id) {
				return
			}
			m.paceAppends(now, sender, message)
		}
	case raftpb.MsgHeartbeat:
		if isCurrent && m.endTermIfEntriesAreLost(message) {
			isCurrent = false
		}
		fallthrough
	case raftpb.MsgApp, raftpb.MsgSnap:
		if isCurrent {
			m.followLeader(now, sender.id)
		}
	}
	if m.held.Len() >= maxHeldFrames && message.GetType() != raftpb.MsgHeartbeat && !m.state.isLeading() { // a leader steps down at its next tick
		return
	}
	if snapshot := message.Snapshot; snapshot != nil {
		// The library refuses a snapshot that does not name its receiver, but a trim point may precede that member's addition.
		if decoded, _ := decodeSnapshot(snapshot.Data); !decoded.configuration.isMember(m.config.ID) {
			snapshot.Metadata.ConfState.Learners = append(snapshot.Metadata.ConfState.Learners, uint64(m.config.ID))
		}
	}
	m.stepNode(message)
}

// processOutput runs until the node has nothing more to do, and no held frame is durable.
func (m *Member) processOutput(now clock.Instant) {
	var acknowledgement heldFrame // the last of those that have become durable, which implies the earlier ones
	for m.state != StateStopped {
		switch err := m.storage.getError(); {
		case err != nil:
			m.config.Logger.Error("the log's disk has failed", "error", err)
			m.stop(err)
		case m.node != nil && m.node.HasReady():
			if ready := m.node.Ready(); m.storage.getError() == nil {
				m.handleReady(now, &ready)
			}
		case m.held.Len() > 0 && m.held.Front().syncedEnd <= m.storage.file.Synced():
			m.updateMark()
			if held := m.held.PopFront(); !m.isAcknowledgement(held) {
				m.releaseFrame(now, held)
			} else {
				if acknowledgement.message != nil && !held.implies(acknowledgement) {
					m.releaseFrame(now, acknowledgement)
				}
				acknowledgement = held
			}
		case acknowledgement.message != nil:
			m.releaseFrame(now, acknowledgement)
			acknowledgement = heldFrame{}
		default:
			m.updateMark()
			m.continueTransfer(now)
			m.checkReelectionTimeout(now)
			return
		}
	}
}

// isAcknowledgement reports whether held tells another member that entries are stored.
func (m *Member) isAcknowledgement(held heldFrame) bool {
	return held.to != m.config.ID && held.message.GetType() == raftpb.MsgAppResp && !held.message.GetReject()
}

// implies takes two acknowledgements.
func (f heldFrame) implies(earlier heldFrame) bool {
	return f.to == earlier.to && f.message.GetTerm() == earlier.message.GetTerm() && f.message.GetIndex() >= earlier.message.GetIndex()
}

func (m *Member) releaseFrame(now clock.Instant, held heldFrame) {
	if held.to == m.config.ID {
		m.stepNode(held.message)
		return
	}
	if message := held.message; message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
		m.election.campaignAt = now.Add(m.drawElectionTimeout(now)) // from now rather than from the start of the write
	}
	m.sendFrame(now, held.to, held.frame)
}

func (m *Member) handleReady(now clock.Instant, ready *raft.Ready) {
	m.storeReady(ready)
	for _, message := range ready.Messages {
		m.routeMessage(now, message)
	}
	if ready.SoftState != nil {
		m.changeRole(now, ready.RaftState)
	}
	for _, read := range ready.ReadStates {
		m.barriers.passed = max(m.barriers.passed, BarrierID(binary.LittleEndian.Uint64(read.RequestCtx)))
	}
	m.checkFloor()
	m.applyCommit()
}

// storeReady writes the term before the entries and the snapshot of that term.
func (m *Member) storeReady(ready *raft.Ready) {
	s, commit := m.storage, m.storage.commit
	if state := ready.HardState; state != nil {
		commit = state.GetCommit()
		if state.GetTerm() != s.term || MemberID(state.GetVote()) != s.vote {
			s.term, s.vote = state.GetTerm(), MemberID(state.GetVote())
			s.saveCheckpoint()
		}
	}
	if ready.Snapshot != nil {
		received, _ := decodeSnapshot(ready.Snapshot.Data) // decodeFrame has checked it
		m.replaceEntries(received)
	}
	for _, entry := range ready.Entries {
		s.appendEntry(entry, commit)
	}
	s.commit = commit
}

func (m *Member) routeMessage(now clock.Instant, message *raftpb.Message) {
	to := MemberID(message.GetTo())
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		for _, response := range message.Responses {
			m.holdFrame(MemberID(response.GetTo()), frame{message: response})
		}
	case raftpb.MsgStorageApply: // applyCommit has the effects, and readers fetch the records
		m.appliedIndex = message.Entries[len(message.Entries)-1].GetIndex()
		m.stepNode(message.Responses[0])
	case raftpb.MsgVote:
		// A candidate's term must be durable first: after a rollback, its voter may learn of that term from nobody else.
		m.holdFrame(to, frame{message: message})
	case raftpb.MsgHeartbeat:
		m.addCommitTerm(message)
		m.sendFrame(now, to, frame{message: message})
	case raftpb.MsgApp:
		if follower := m.getPeer(to); m.isAppendNeeded(now, follower, message) {
			follower.appendedAt, follower.sentCommit = now, message.GetCommit()
			m.sendAppend(now, follower, message)
		}
	case raftpb.MsgSnap:
		// A snapshot is one small frame. If it is lost, the next append is rejected and causes another.
		m.sendFrame(now, to, frame{message: message})
		m.node.ReportSnapshot(uint64(to), raft.SnapshotFinish)
	default:
		m.sendFrame(now, to, frame{message: message})
	}
}

// isAppendNeeded is false for most of the empty appends with which the library announces each commit, because the next append or
// heartbeat does that too. A follower needs one only to adopt a configuration at once, or to notice that the last append was lost.
func (m *Member) isAppendNeeded(now clock.Instant, follower *peer, message *raftpb.Message) bool {
	return len(message.Entries) > 0 || !isRecent(now, follower.appendedAt, heartbeatInterval/2) ||
		follower.sentCommit < m.storage.getConfigurationAt(message.GetCommit()).Index
}

// applyCommit acts on the commit index. It runs after every step of the node, so a configuration is in effect before
// the next campaign or proposal.
func (m *Member) applyCommit() {
	s := m.storage
	if committed := *s.getConfigurationAt(s.commit); committed.Index != m.active.Index {
		if m.state.isLeading() {
			m.applyConfigurationAsLeader(&committed)
		} else {
			m.openNode()
		}
		if !m.adoptConfiguration(&committed) {
			s.saveCheckpoint() // a restart must not return to a configuration whose voters may be gone
		}
	}
	if m.state == StateElected && s.hasEntry(entryID{s.term, s.commit}) {
		m.setState(StateLeader)
	}
	m.updateLog()
}

// replaceEntries discards the log, and with it the positions that a reader has seen.
func (m *Member) replaceEntries(replacement snapshot) {
	m.closeLog(ErrReplaced)
	m.storage.replaceEntries(replacement)
	for index := range m.held.Len() { // what they state may have been discarded before it was written
		held := m.held.At(index)
		held.syncedEnd = m.storage.file.End()
		m.held.Set(index, held)
	}
}

// trimStorage frees the entries that the group has declared dead, unless this member's reader still refers to them.
func (m *Member) trimStorage() {
	if m.node == nil {
		return
	}
	before := m.storage.getCommittedTrim()
	if m.log != nil {
		before = min(before, m.log.start)
	}
	m.storage.trimEntries(before, m.appliedIndex)
	m.storage.evictEntries(m.appliedIndex, m.config.Limits.CacheBytes)
}

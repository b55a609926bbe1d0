package group

import "mosaiccommons.example/hypermesh/internal/clock"

// The rejoin rule relies on the other voters for whatever a disk has lost. A member is restored while it has evidence of such
// a loss: from a start with an empty log or Config.IsRestored, until its durable log has reached the floor. If the restored
// voters are a quorum, they may have been the only ones with a commit. None of them then completes a round, so the others
// elect no leader, and only ForceRecovery continues the log, with its report of a loss.
//
// The state is the lowest bit of a query, so that reports keep their format: a restored member's queries are even, and it
// sets that bit in its answers. The queries of all others are odd, and get their own value back.
const restoredBit = 1

func (m *Member) drawQuery() uint64 {
	query := m.config.Random.Uint64() | restoredBit
	if m.isRestored {
		return max(query-restoredBit, 2) // 0 is no query
	}
	return query
}

func (m *Member) getAnswer(query uint64) uint64 {
	if m.isRestored {
		return query | restoredBit
	}
	return query
}

// checkRestoreCompleted ends the restored state once the floor is durable.
func (m *Member) checkRestoreCompleted() {
	if r := &m.rejoin; m.isRestored && r.markableFrom != 0 && m.storage.file.Synced() >= r.markableFrom {
		m.isRestored = false
		m.startRound()
	}
}

// isRoundRestored reports whether this member is restored, and is a quorum with those whose answers say the same.
func (m *Member) isRoundRestored() bool {
	return m.isRestored && m.storage.newest.isQuorum(func(id MemberID) bool {
		answer := m.rejoin.answers[id]
		return id == m.config.ID || answer != nil && answer.answer != m.rejoin.query
	})
}

// isQuorumRestored also works at a member that is not restored itself, because one that is sends queries all the time.
// One from before the last leader's frame proves nothing, since its sender may have copied that leader's log.
func (m *Member) isQuorumRestored(now clock.Instant) bool {
	return m.storage.newest.isQuorum(func(id MemberID) bool {
		other := m.findPeer(id)
		return id == m.config.ID && m.isRestored || other != nil && other.restoredAt > m.election.leaderHeardAt && isRecent(now, other.restoredAt, m.scaleTimeout(leaderTimeout))
	})
}

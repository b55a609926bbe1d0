package epoch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// pushRoundCount is the number of rounds with full fan-out after a new manifest. A relay misses
	// all of them with a probability near exp(-pushRoundCount * Fanout).
	pushRoundCount = 3
	// peersPerExtraContact raises the fan-out of large relays, which are most of a small relay's peers.
	peersPerExtraContact = 512
	// pollRoundsPerSecondOfDelay slows polling gently while something stays unavailable.
	pollRoundsPerSecondOfDelay = 60
	// misbehaviorBan is how long a peer with a wrong digest or a forged manifest is refused.
	misbehaviorBan = 5 * time.Minute
)

// gossipState paces exchanges. An exchange is an inventory each way, followed by missing manifests.
type gossipState struct {
	round          int // rounds since the last change
	nextRoundAt    clock.Instant
	linkBudget     ratelimit.Bucket // exchanges on links that are new or have resumed
	mismatchBudget ratelimit.Bucket
	peers          map[link.Peer]*peerBudget // only peers with recent activity; cleared every round
	silentSince    map[link.Peer]clock.Instant
}

// peerBudget keeps one peer from using up the relay's budgets.
type peerBudget struct{ requests, mismatches ratelimit.Bucket }

func newGossipState(now clock.Instant) gossipState {
	return gossipState{
		nextRoundAt: now, linkBudget: ratelimit.NewBucket(0.2, 8), mismatchBudget: ratelimit.NewBucket(8, 16),
		silentSince: map[link.Peer]clock.Instant{},
	}
}

// restartRounds has a round run at once, and continues the schedule from the given round or an earlier one.
func (g *gossipState) restartRounds(now clock.Instant, round int) {
	g.round, g.nextRoundAt = min(g.round, round), now
}

func (g *gossipState) getPeerBudget(peer link.Peer) *peerBudget {
	if g.peers == nil {
		g.peers = map[link.Peer]*peerBudget{}
	}
	if g.peers[peer] == nil {
		g.peers[peer] = &peerBudget{requests: ratelimit.NewBucket(4, 16), mismatches: ratelimit.NewBucket(1, 1)}
	}
	return g.peers[peer]
}

func (m *Manager) runGossipRound(now clock.Instant) {
	g, idleInterval := &m.gossip, m.config.Limits.AntiEntropyInterval.Duration
	if m.IsConfirmed(now) && !m.hasAnswerWithin(now, maxUnansweredRounds/2) { // before IsHandleCurrent fails
		g.round = min(g.round, pushRoundCount-1)
	}
	peers := slices.Collect(m.config.Links.Peers())
	contactCount, delay := m.config.Limits.Fanout+len(peers)/peersPerExtraContact, time.Duration(0)
	switch {
	case m.isPolling(now):
		delay = min(idleInterval, time.Duration(g.round/pollRoundsPerSecondOfDelay)*time.Second)
		if g.round >= pushRoundCount {
			// While most relays poll, each source is still asked once a second, which keeps its uploads busy.
			contactCount = 1
		}
	case g.round >= pushRoundCount:
		contactCount, delay = 1, idleInterval/2+time.Duration(m.random.Int64N(int64(idleInterval)))
	}
	for contactCount > 0 && len(peers) > 0 {
		index := m.random.IntN(len(peers))
		if !m.config.Links.Info(peers[index]).Silent {
			m.startExchange(now, peers[index])
			contactCount--
		}
		peers[index] = peers[len(peers)-1]
		peers = peers[:len(peers)-1]
	}
	g.round, g.nextRoundAt, g.peers = g.round+1, m.computeCoarseDeadline(now, delay), nil
}

// isPolling reports whether the relay waits for something that only peers can tell it: a manifest,
// a source of a snapshot, or whether they hold the epoch that is due.
func (m *Manager) isPolling(now clock.Instant) bool {
	if len(m.records) == 0 || !m.IsConfirmed(now) {
		return true
	}
	if index := m.findNewestDue(now); index >= 0 && m.records[index] != m.active && m.records[index].adoptedByPeersAt == clock.Never {
		return true
	}
	return slices.ContainsFunc(m.records, func(r *record) bool { return r.stage == stageManifest && m.needsSnapshot(now, r) })
}

func (m *Manager) startExchange(now clock.Instant, peer link.Peer) {
	m.counters.exchanges.Increment()
	m.survey.addRequest(now, peer)
	m.config.Links.Send(now, peer, m.encodeInventory(now, frameInventoryRequest))
}

// ReportMismatch starts an exchange with a peer that used an epoch that this relay does not hold,
// or that does not hold one of this relay's. It is rate-limited, so it may be called for every packet.
func (m *Manager) ReportMismatch(now clock.Instant, peer link.Peer) {
	if m.gossip.getPeerBudget(peer).mismatches.Take(now, 1) && m.gossip.mismatchBudget.Take(now, 1) {
		m.startExchange(now, peer)
	}
}

// HandlePeerUp starts an exchange on the first few links after a start or a quiet period, which is
// when a relay is most likely to be behind.
func (m *Manager) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if m.gossip.linkBudget.Take(now, 1) {
		m.startExchange(now, peer)
	}
}

// HandlePeerSilent treats a link that resumes after minOutage like a new one.
func (m *Manager) HandlePeerSilent(now clock.Instant, peer link.Peer, silent bool) {
	if silent {
		m.survey.removePeer(peer)
		m.gossip.silentSince[peer] = now
		return
	}
	if now.Sub(m.gossip.silentSince[peer]) >= minOutage {
		m.HandlePeerUp(now, peer)
	}
	delete(m.gossip.silentSince, peer)
}

// A shorter silence is mostly a saturated peer's, to whose queue each of its peers would add an exchange.
const minOutage = 8 * time.Second

// HandlePeerDown implements link.Handler.
func (m *Manager) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	delete(m.gossip.peers, peer)
	delete(m.gossip.silentSince, peer)
	for _, r := range m.records {
		r.reports.removePeer(peer)
	}
	m.survey.removePeer(peer)
}

// HandleFrame implements link.Handler.
func (m *Manager) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	reader := wire.NewReader(frame[1:])
	switch kind := frameKind(reader.Uint8()); kind {
	case frameInventoryRequest, frameInventoryReply:
		if theirs := readInventory(&reader); reader.Finish() == nil {
			m.handleInventory(now, peer, theirs, kind == frameInventoryRequest)
		}
	case frameManifest:
		if received := readAgedManifest(&reader); reader.Finish() == nil {
			m.handleManifest(now, peer, received)
		}
	case frameRenamesRequest:
		if pair := readSnapshotPair(&reader); reader.Finish() == nil {
			m.handleRenamesRequest(now, peer, pair)
		}
	case frameRenamesReply:
		if pair, accounts := readSnapshotPair(&reader), readAccounts(&reader); reader.Finish() == nil {
			m.handleRenamesReply(peer, pair, accounts)
		}
	case 0:
		reader.Fail()
	default: // a later release may add kinds
	}
	if reader.Err() != nil {
		m.counters.malformed.Increment()
	}
}

func (m *Manager) handleInventory(now clock.Instant, peer link.Peer, theirs inventory, needsReply bool) {
	if !m.gossip.getPeerBudget(peer).requests.Take(now, 1) {
		m.counters.rateLimited.Increment()
		return
	}
	for _, entry := range theirs.entries {
		switch r := m.findRecord(entry.number); {
		case r == nil || r.hash.Tag() != entry.tag:
		case r.stage == stageManifest && entry.stage >= stageSnapshot:
			m.addSource(now, r, peer)
		case r.stage != stageHeld || entry.stage != stageHeld:
		case entry.digest == r.epoch.Addresses.Digest():
			r.digestVotes++
		default:
			r.digestVotes--
			m.counters.digestMismatches.Increment()
			m.config.Logger.Warn("peer computed different addresses", "epoch", entry.number,
				"peer", m.config.Links.Info(peer).Endpoint, "peer_digest", entry.digest, "digest", r.epoch.Addresses.Digest())
			m.config.Links.Close(now, peer, misbehaviorBan)
			return
		}
	}
	if !needsReply {
		m.recordAnswer(now, peer, theirs) // the manifests that it lists have come before it
	}
	m.verifyActivation(now, peer, theirs.activeNumber, needsReply)
	for _, missing := range m.listMissingManifests(now, theirs) {
		if !m.config.Links.Send(now, peer, missing.appendEncoding(newFrame(frameManifest))) {
			return // the next exchange continues
		}
	}
	if needsReply {
		m.offerRenames(now, peer, theirs)
		m.config.Links.Send(now, peer, m.encodeInventory(now, frameInventoryReply))
	}
}

func (m *Manager) handleManifest(now clock.Instant, peer link.Peer, received agedManifest) {
	err := m.acceptManifest(now, received.manifest, received.age)
	if errors.Is(err, ErrUnauthorized) {
		m.config.Links.Close(now, peer, misbehaviorBan) // relays forward only what they verified
	} else if r := m.findRecord(received.manifest.Number); err == nil && r != nil && received.hasSnapshot {
		m.addSource(now, r, peer)
	}
}

// listMissingManifests returns the manifests that a relay with that inventory lacks, by ascending
// number, so that each can be verified when it arrives.
func (m *Manager) listMissingManifests(now clock.Instant, theirs inventory) []agedManifest {
	var missing []agedManifest
	for _, rotation := range m.trust.rotations[min(theirs.keyGeneration, m.trust.keyGeneration()):] {
		if m.findRecord(rotation.Number) == nil {
			missing = append(missing, agedManifest{age: maxTimeDifference, manifest: rotation})
		}
	}
	for _, r := range m.records {
		isListed := slices.ContainsFunc(theirs.entries, func(entry inventoryEntry) bool { return entry.tag == r.hash.Tag() })
		if !isListed {
			missing = append(missing, agedManifest{now.Sub(r.publishedAt), r.stage >= stageSnapshot, r.manifest})
		}
	}
	slices.SortFunc(missing, func(a, b agedManifest) int { return cmp.Compare(a.manifest.Number, b.manifest.Number) })
	return missing
}

// FindDisputedEpoch returns the newest held epoch for which most peers reported another digest, or nil.
func (m *Manager) FindDisputedEpoch() *Epoch {
	for _, r := range slices.Backward(m.records) {
		if r.stage == stageHeld && r.digestVotes < 0 {
			return r.epoch
		}
	}
	return nil
}

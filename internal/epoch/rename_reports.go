package epoch

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// requestsPerSecondOfDelay slows the requests to peers that never report.
	requestsPerSecondOfDelay = 10
	// maxOfferedBytes limits a report that was not requested, because each exchange repeats it.
	maxOfferedBytes = 1024
)

// renameReports is what peers say of a snapshot that this relay lacks. It trusts them as the survey does:
// a handle counts as kept only if most of the asked peers have reported, and none lists its account.
type renameReports struct {
	since        graph.Hash     // the earlier snapshot
	asked        []renameReport // at most surveySize
	requestCount int
	requestsAt   clock.Instant
}

type renameReport struct {
	peer       link.Peer
	isReceived bool
	accounts   []graph.Index // ascending
}

func (r *renameReports) findPeer(peer link.Peer) int {
	return slices.IndexFunc(r.asked, func(report renameReport) bool { return report.peer == peer })
}

// addPeer expects a report of peer about since, unless enough others are expected.
func (r *renameReports) addPeer(since graph.Hash, peer link.Peer) {
	if r.since != since {
		*r = renameReports{since: since}
	}
	if len(r.asked) < surveySize && r.findPeer(peer) < 0 {
		r.asked = append(r.asked, renameReport{peer: peer})
	}
}

func (r *renameReports) removePeer(peer link.Peer) {
	if index := r.findPeer(peer); index >= 0 {
		r.asked = slices.Delete(r.asked, index, index+1)
	}
}

// compareAccount reports whether account keeps the handle that it has in since. answerCount is the size of the survey.
func (r *renameReports) compareAccount(since graph.Hash, account graph.Index, answerCount int) (isKept, isKnown bool) {
	if r.since != since {
		return false, false
	}
	receivedCount, isKept := 0, true
	for _, report := range r.asked {
		if report.isReceived {
			_, isRenamed := slices.BinarySearch(report.accounts, account)
			receivedCount, isKept = receivedCount+1, isKept && !isRenamed
		}
	}
	return isKept, 2*receivedCount > max(len(r.asked), answerCount)
}

// requestRenames asks the surveyed peers that have the snapshot of later to compare it with the active one.
func (m *Manager) requestRenames(now clock.Instant, later *record) {
	reports, pair := &later.reports, snapshotPair{m.active.manifest.Snapshot, later.manifest.Snapshot}
	for _, answer := range m.survey.answers {
		if answer.hasSnapshot(later) {
			reports.addPeer(pair.earlier, answer.peer)
		}
	}
	isPending := slices.ContainsFunc(reports.asked, func(report renameReport) bool { return !report.isReceived })
	if !isPending || 2*len(reports.asked) <= len(m.survey.answers) || !m.isDue(now, reports.requestsAt) {
		return
	}
	reports.requestCount++
	reports.requestsAt = m.computeCoarseDeadline(now, min(maxRetryDelay, time.Duration(reports.requestCount)*time.Second/requestsPerSecondOfDelay))
	for _, report := range reports.asked {
		if !report.isReceived {
			m.config.Links.Send(now, report.peer, pair.appendEncoding(newFrame(frameRenamesRequest)))
		}
	}
}

// handleRenamesRequest answers only once the pair has been compared, so the peer repeats its request.
func (m *Manager) handleRenamesRequest(now clock.Instant, peer link.Peer, pair snapshotPair) {
	earlier, later := m.findSnapshotRecord(pair.earlier), m.findSnapshotRecord(pair.later)
	if earlier == nil || later == nil || !m.gossip.getPeerBudget(peer).requests.Take(now, 1) {
		return
	}
	accounts, isCompared := later.renames[pair.earlier]
	if !isCompared {
		m.compareSnapshots(now, pair.earlier, later)
	}
	if isCompared {
		m.sendRenames(now, peer, pair, accounts, link.MaxFrameSize)
	}
}

// offerRenames precedes an inventory reply. Otherwise a peer that learns from it that half of its peers hold an epoch
// would refuse every handle until its request is answered.
func (m *Manager) offerRenames(now clock.Instant, peer link.Peer, theirs inventory) {
	earlier := m.findRecord(surveyAnswer{inventory: theirs}.getActiveNumber())
	if earlier == nil {
		return
	}
	for _, later := range m.records {
		if accounts, isCompared := later.renames[earlier.manifest.Snapshot]; isCompared && !theirs.hasSnapshot(later) {
			m.sendRenames(now, peer, snapshotPair{earlier.manifest.Snapshot, later.manifest.Snapshot}, accounts, maxOfferedBytes)
		}
	}
}

func (m *Manager) sendRenames(now clock.Instant, peer link.Peer, pair snapshotPair, accounts []graph.Index, maxBytes int) {
	if len(accounts) > maxBytes {
		return
	}
	if frame := appendAccounts(pair.appendEncoding(newFrame(frameRenamesReply)), accounts); len(frame) <= maxBytes {
		m.config.Links.Send(now, peer, frame)
	}
}

func (i inventory) hasSnapshot(r *record) bool {
	return slices.ContainsFunc(i.entries, func(entry inventoryEntry) bool { return entry.tag == r.hash.Tag() && entry.stage >= stageSnapshot })
}

func (m *Manager) findSnapshotRecord(snapshot graph.Hash) *record {
	for _, r := range m.records {
		if r.manifest.Snapshot == snapshot && r.stage >= stageSnapshot {
			return r
		}
	}
	return nil
}

func (m *Manager) handleRenamesReply(peer link.Peer, pair snapshotPair, accounts []graph.Index) {
	_, isSurveyed := m.survey.requestedAt[peer]
	for _, r := range m.records {
		if isSurveyed && m.active != nil && pair == (snapshotPair{m.active.manifest.Snapshot, r.manifest.Snapshot}) { // see offerRenames
			r.reports.addPeer(pair.earlier, peer)
		}
		if index := r.reports.findPeer(peer); index >= 0 && pair == (snapshotPair{r.reports.since, r.manifest.Snapshot}) {
			r.reports.asked[index] = renameReport{peer, true, accounts}
		}
	}
}

// snapshotPair names a comparison:
//
//	earlier[32] later[32]
type snapshotPair struct{ earlier, later graph.Hash }

func (p snapshotPair) appendEncoding(buffer []byte) []byte {
	return append(append(buffer, p.earlier[:]...), p.later[:]...)
}

func readSnapshotPair(reader *wire.Reader) (pair snapshotPair) {
	reader.Fill(pair.earlier[:])
	reader.Fill(pair.later[:])
	return pair
}

// appendAccounts encodes ascending indexes:
//
//	count:varint difference:varint*
func appendAccounts(buffer []byte, accounts []graph.Index) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(accounts)))
	var previous graph.Index
	for _, account := range accounts {
		buffer, previous = binary.AppendUvarint(buffer, uint64(account-previous)), account
	}
	return buffer
}

func readAccounts(reader *wire.Reader) []graph.Index {
	accounts := make([]graph.Index, reader.Count(1))
	var previous graph.Index
	for index := range accounts {
		difference := reader.Uvarint()
		if difference > uint64(math.MaxUint32-previous) {
			reader.Fail()
		}
		previous += graph.Index(difference)
		accounts[index] = previous
	}
	return accounts
}

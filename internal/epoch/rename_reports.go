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

// requestsPerSecondOfDelay slows the requests to peers that never report.
const requestsPerSecondOfDelay = 10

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
	if reports.since != pair.earlier {
		*reports = renameReports{since: pair.earlier}
	}
	for _, answer := range m.survey.answers {
		hasSnapshot := slices.ContainsFunc(answer.entries, func(entry inventoryEntry) bool {
			return entry.tag == later.hash.Tag() && entry.stage >= stageSnapshot
		})
		if hasSnapshot && len(reports.asked) < surveySize && reports.findPeer(answer.peer) < 0 {
			reports.asked = append(reports.asked, renameReport{peer: answer.peer})
		}
	}
	isPending := slices.ContainsFunc(reports.asked, func(report renameReport) bool { return !report.isReceived })
	if !isPending || 2*len(reports.asked) <= len(m.survey.answers) || !m.isDue(now, reports.requestsAt) {
		return
	}
	reports.requestCount++
	reports.requestsAt = computeCoarseDeadline(now, min(maxRetryDelay, time.Duration(reports.requestCount)*time.Second/requestsPerSecondOfDelay))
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
	if !isCompared || len(accounts) > link.MaxFrameSize {
		return
	}
	if frame := appendAccounts(pair.appendEncoding(newFrame(frameRenamesReply)), accounts); len(frame) <= link.MaxFrameSize {
		m.config.Links.Send(now, peer, frame)
	}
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
	for _, r := range m.records {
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

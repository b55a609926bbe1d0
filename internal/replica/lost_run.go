package replica

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Only the last primary before a data loss has every committed record. Any other copy can end before a revocation or
// an acknowledgement, and that of a former primary still names itself. So the membership remembers the last one.

// maxLostRuns bounds the lost runs in a membership; the oldest are omitted.
const maxLostRuns = 8

// lostRun describes the last run before a data loss.
type lostRun struct {
	successor span // the first one after the loss
	namedPrimary
}

// namedPrimary is the primary of the membership that has version.
type namedPrimary struct {
	version   version
	primary   identity.RelayID
	relays    []namedRelay // of that membership; immutable
	endpoints []member     // of relays; not stored
}

func appendLostRuns(buffer []byte, runs []lostRun) []byte {
	for _, run := range runs {
		buffer = appendPosition(binary.LittleEndian.AppendUint64(buffer, uint64(run.successor.term)), run.successor.start)
		buffer = append(appendVersion(buffer, run.version), run.primary[:]...)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, 0) // no successor has this term
	for _, run := range runs {
		buffer = binary.AppendUvarint(buffer, uint64(len(run.relays)))
		for _, relay := range run.relays {
			buffer = wire.AppendBool(binary.LittleEndian.AppendUint32(buffer, uint32(relay.prefix)), relay.hasAnswered)
		}
	}
	return buffer
}

// readLostRuns also accepts an encoding that ends before the relays.
func readLostRuns(reader *wire.Reader) (runs []lostRun) {
	for reader.Len() > 0 {
		successorTerm := term(reader.Uint64())
		if successorTerm == 0 || len(runs) == maxLostRuns {
			break
		}
		run := lostRun{span{successorTerm, readPosition(reader)}, namedPrimary{version: readVersion(reader)}}
		reader.Fill(run.primary[:])
		runs = append(runs, run)
	}
	for index := 0; index < len(runs) && reader.Len() > 0; index++ {
		for range reader.Count(5) {
			runs[index].relays = append(runs[index].relays, namedRelay{relayPrefix(reader.Uint32()), reader.Bool()})
		}
	}
	return runs
}

// notePrimary keeps the latest known primary of each run. A start that never finished counts as the run before it.
func (o *owner) notePrimary(m *membership) {
	noted := namedPrimary{version: version{m.lineage.getLastTerm(), m.number}, primary: m.primary}
	if m.term == o.header.term { // beginTerm has noted its origin
		return
	}
	if m.term != noted.version.term && m.number > 0 { // that start has raised the number, perhaps to that of a failover
		noted.version.number--
	}
	if o.spool.primaries == nil {
		o.spool.primaries = map[term]namedPrimary{}
	}
	if m.primary != noRelay && o.spool.primaries[noted.version.term].version.isBefore(noted.version) {
		noted.endpoints = m.listDistinctRelays()
		for _, relay := range noted.endpoints {
			noted.relays = append(noted.relays, namedRelay{prefix: getRelayPrefix(relay.id)})
		}
		o.spool.primaries[noted.version.term] = noted
	}
}

// updateLostRuns returns the lost runs of m with the latest known primaries, and the one that ended the branch of lostTerm.
func (o *owner) updateLostRuns(m *membership, lostTerm term) (runs []lostRun, found lostRun) {
	runs = slices.Clone(m.lostRuns)
	index := 0
	for index < len(runs) && runs[index].successor.term <= lostTerm {
		index++
	}
	spanIndex, _ := m.lineage.findTerm(lostTerm + 1)
	if spanIndex == len(m.lineage) {
		return runs, found
	}
	if successor := m.lineage[spanIndex]; index == len(runs) || successor.term < runs[index].successor.term {
		runs = slices.Insert(runs, index, lostRun{successor: successor})
	}
	runs = o.refreshLostRuns(runs)
	if o.phase < phaseRunning {
		o.applyNewLoss(runs[:index], &runs[index])
	}
	return runs[max(0, len(runs)-maxLostRuns):], runs[index]
}

// applyNewLoss modifies results of refreshLostRuns in the start that has lost the records of ended.
func (o *owner) applyNewLoss(earlier []lostRun, ended *lostRun) {
	for index := range earlier {
		if earlier[index].hasAllAnswers() { // its tail may have added tokens that ended has revoked, so it must not add them again
			earlier[index].primary = noRelay
		}
	}
	if o.mayMembershipBeStale() {
		return
	}
	for index, relay := range ended.relays { // the keys directory has the last membership, so only the primary's tail is missing
		ended.relays[index].hasAnswered = relay.hasAnswered || relay.prefix != getRelayPrefix(ended.primary)
	}
}

// refreshLostRuns returns a copy of saved with the latest known primaries and answers.
func (o *owner) refreshLostRuns(saved []lostRun) (runs []lostRun) {
	for index, run := range saved {
		for notedTerm, noted := range o.spool.primaries {
			isInBranch := notedTerm < run.successor.term && (index == 0 || notedTerm >= saved[index-1].successor.term)
			if isInBranch && run.version.isBefore(noted.version) {
				run.namedPrimary = noted
			}
		}
		run.relays = o.applyAnswers(run, saved[index].relays)
		runs = append(runs, run)
	}
	return runs
}

// findCompleteStart reports whether r's copy reaches the last commit of run, provided that r was its last primary. Its records
// before start may also have been in the successor's log, which a later loss has taken, so the copy need not have their last state.
func (o *owner) findCompleteStart(r *remote, run lostRun) (start store.Position, isComplete bool) {
	isComplete = r.report.state == copyComplete
	if _, hasSuccessor := o.membership.lineage.findTerm(run.successor.term); hasSuccessor || run.successor.start == 0 {
		return 0, isComplete
	}
	fork, _ := r.report.findFork(o.membership.lineage)
	return run.successor.start, isComplete && r.report.start <= fork // compaction moves records past start
}

// findIntactRun returns the lost run that held is a complete copy of, if the lineage has all of its records.
func (o *owner) findIntactRun(held *report) (run lostRun, found bool) {
	if fork, isRelated := held.findFork(o.membership.lineage); held.state != copyComplete || !isRelated || fork < held.end {
		return run, false
	}
	for _, run := range o.membership.lostRuns {
		if held.history.getLastTerm() < run.successor.term {
			return run, true
		}
	}
	return run, false
}

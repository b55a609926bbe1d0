package replica

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Unless the keys directory was current, a lost run can have had a later primary than the last known one, and any one
// of its named relays can hold the only evidence. So no copy counts as complete until each of them has answered.

// relayPrefix is the start of a relay's ID. Whole IDs would exceed maxSealedMembershipSize.
type relayPrefix uint32

func getRelayPrefix(id identity.RelayID) relayPrefix {
	return relayPrefix(binary.LittleEndian.Uint32(id[:]))
}

// namedRelay is a member or witness of a lost run.
type namedRelay struct {
	prefix      relayPrefix
	hasAnswered bool
}

// firstReport describes what a relay stored before this process could overwrite it.
type firstReport struct {
	storedTerm       term // it answers for the lost runs whose successor is later
	hasUnspooledCopy bool
}

func (r lostRun) hasAllAnswers() bool {
	return !slices.ContainsFunc(r.relays, func(relay namedRelay) bool { return !relay.hasAnswered })
}

// noteFirstReport must receive the membership in received as held, which is zero if there is none.
func (o *owner) noteFirstReport(now clock.Instant, peer link.Peer, held *membership, received report) {
	id := o.Links.Info(peer).Relay
	if o.hasReported(id) || held.term == 0 && o.findRemote(peer) == nil && o.findWitness(peer) == nil && !o.isAnswerMissing(id) {
		return
	}
	noted := firstReport{held.lineage.getLastTerm(), received.state >= copyIncomplete}
	if received.mayHaveEvicted || held.term != 0 && held.term == o.header.term {
		noted.storedTerm = math.MaxUint64
	}
	if copyTerm := received.history.getLastTerm(); noted.hasUnspooledCopy && copyTerm != 0 {
		noted.storedTerm = min(noted.storedTerm, copyTerm)
	}
	if o.spool.firstReports == nil {
		o.spool.firstReports = map[relayPrefix]firstReport{}
	}
	o.spool.firstReports[getRelayPrefix(id)] = noted
	if o.isAnyAnswerMissing() {
		o.requestReview()
		if o.findRemote(peer) == nil {
			o.dismissIfUnnamed(now, peer) // see handleWitnessing
		}
	}
}

// noteSpooledCopy records that r has no late record that the spool lacks.
func (o *owner) noteSpooledCopy(r *remote) {
	if noted := o.spool.firstReports[getRelayPrefix(r.id)]; noted.hasUnspooledCopy {
		o.spool.firstReports[getRelayPrefix(r.id)] = firstReport{storedTerm: noted.storedTerm}
		o.requestReview()
	}
}

// handleWitnessing asks for the membership that peer stores before a dismissal, if a lost run may need it.
func (o *owner) handleWitnessing(now clock.Instant, peer link.Peer) {
	if o.isAnyAnswerMissing() && !o.hasReported(o.Links.Info(peer).Relay) {
		o.sendFrame(now, peer, beginFrame(o.frame, kindQuery, 0))
	} else {
		o.dismissIfUnnamed(now, peer)
	}
}

func (o *owner) hasReported(id identity.RelayID) bool {
	_, found := o.spool.firstReports[getRelayPrefix(id)]
	return found
}

func (o *owner) isAnyAnswerMissing() bool {
	return slices.ContainsFunc(o.membership.lostRuns, func(run lostRun) bool { return !run.hasAllAnswers() })
}

func (o *owner) isAnswerMissing(id identity.RelayID) bool {
	return slices.ContainsFunc(o.membership.lostRuns, func(run lostRun) bool {
		return slices.Contains(run.relays, namedRelay{prefix: getRelayPrefix(id)})
	})
}

// needsFirstReport reports whether a lost run awaits the answer of id, which this process has yet to receive.
func (o *owner) needsFirstReport(id identity.RelayID) bool {
	return o.isAnswerMissing(id) && !o.hasReported(id)
}

// mayEraseAnswer reports whether a membership that is sent to id could overwrite an answer that is not saved yet.
func (o *owner) mayEraseAnswer(id identity.RelayID) bool {
	return o.needsFirstReport(id) || o.phase == phaseRunning && o.overtaking == nil && o.isAnswerMissing(id) &&
		!areLostRunsEqual(o.refreshLostRuns(o.membership.lostRuns), o.membership.lostRuns)
}

// applyAnswers returns the relays of run, with the answers of previous and of this process.
func (o *owner) applyAnswers(run lostRun, previous []namedRelay) []namedRelay {
	relays := slices.Clone(run.relays)
	for index, relay := range relays {
		noted, found := o.spool.firstReports[relay.prefix]
		relays[index].hasAnswered = slices.Contains(previous, namedRelay{relay.prefix, true}) ||
			found && !noted.hasUnspooledCopy && noted.storedTerm < run.successor.term
	}
	return relays
}

func areLostRunsEqual(a, b []lostRun) bool {
	return bytes.Equal(appendLostRuns(nil, a), appendLostRuns(nil, b))
}

// reviewLostRuns saves new answers, and then marks the spooled copies that they prove to be complete.
func (o *owner) reviewLostRuns(now clock.Instant) {
	if runs := o.refreshLostRuns(o.membership.lostRuns); !areLostRunsEqual(runs, o.membership.lostRuns) {
		if o.overtaking == nil {
			o.saveLostRuns(runs)
		}
		return
	}
	for _, run := range o.membership.lostRuns {
		if !run.hasAllAnswers() {
			continue
		}
		source := copySource{run.successor.term, run.primary}
		if spooled, found := o.spool.wholeCopies[source]; found {
			delete(o.spool.wholeCopies, source)
			o.spoolLastCopy(now, spooled, run)
		}
	}
}

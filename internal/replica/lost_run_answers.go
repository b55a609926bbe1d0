package replica

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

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

// The bounds of the interval at which the relays that have not answered are dialled.
const (
	minAnswerQueryInterval = 2 * time.Second
	maxAnswerQueryInterval = 10 * time.Minute
)

const maxFormerWitnesses = 256

// answerCollector is the state of collecting the answers in one process.
type answerCollector struct {
	firstReports    map[relayPrefix]firstReport // may be nil
	formerWitnesses []relayPrefix               // that store a membership, were not named, and have not reported
	queryAt         clock.Instant
	queryInterval   time.Duration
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
	if o.hasReported(id) || held.term == 0 && o.findRemote(peer) == nil && o.findWitness(peer) == nil && !o.needsFirstReport(id) {
		return
	}
	noted := firstReport{held.lineage.getLastTerm(), received.state >= copyIncomplete}
	if held.term != 0 && held.term == o.header.term {
		noted.storedTerm = math.MaxUint64
	}
	if copyTerm := received.history.getLastTerm(); noted.hasUnspooledCopy && copyTerm != 0 {
		noted.storedTerm = min(noted.storedTerm, copyTerm)
	}
	if !received.isReliable() { // it may have lost the only record of a failover
		noted.storedTerm = math.MaxUint64
	}
	if o.spool.firstReports == nil {
		o.spool.firstReports = map[relayPrefix]firstReport{}
	}
	o.spool.firstReports[getRelayPrefix(id)] = noted
	o.requestReview()
	if index := slices.Index(o.spool.formerWitnesses, getRelayPrefix(id)); index >= 0 {
		o.spool.formerWitnesses = slices.Delete(o.spool.formerWitnesses, index, index+1)
		o.dismissIfUnnamed(now, peer)
	}
}

// noteSpooledCopy records that r has no late record that the spool lacks, and reports whether that is new.
func (o *owner) noteSpooledCopy(r *remote) (isNew bool) {
	noted := o.spool.firstReports[getRelayPrefix(r.id)]
	if noted.hasUnspooledCopy {
		o.spool.firstReports[getRelayPrefix(r.id)] = firstReport{storedTerm: noted.storedTerm}
		o.requestReview()
	}
	return noted.hasUnspooledCopy
}

// handleWitnessing dismisses a former witness only after its report, which a loss that is not known yet may need.
func (o *owner) handleWitnessing(now clock.Instant, peer link.Peer) {
	id, s := o.Links.Info(peer).Relay, &o.spool
	if o.hasReported(id) || o.membership.hasRelay(id) || len(s.formerWitnesses) == maxFormerWitnesses {
		o.dismissIfUnnamed(now, peer)
		return
	}
	if !slices.Contains(s.formerWitnesses, getRelayPrefix(id)) {
		s.formerWitnesses = append(s.formerWitnesses, getRelayPrefix(id))
	}
	o.requestFirstReport(now, peer)
}

func (o *owner) requestFirstReport(now clock.Instant, peer link.Peer) {
	if o.phase == phaseRunning && o.needsFirstReport(o.Links.Info(peer).Relay) && o.findRemote(peer) == nil {
		o.sendFrame(now, peer, beginFrame(o.frame, kindQuery, 0))
	}
}

// queryNamedRelays asks for the answers that run lacks, because its relays may not know the owner's present address.
func (o *owner) queryNamedRelays(now clock.Instant, run lostRun) {
	for _, relay := range o.spool.primaries[run.version.term].endpoints {
		if peer := o.findPeer(relay.id); peer != link.NoPeer {
			o.requestFirstReport(now, peer)
		} else if o.needsFirstReport(relay.id) && o.IsEndpointAllowed(relay.endpoint) {
			o.Links.Connect(now, relay.endpoint, relay.id)
		}
	}
}

func (o *owner) hasReported(id identity.RelayID) bool {
	_, found := o.spool.firstReports[getRelayPrefix(id)]
	return found
}

func (o *owner) isAnswerMissing(id identity.RelayID) bool {
	return slices.ContainsFunc(o.membership.lostRuns, func(run lostRun) bool {
		return slices.Contains(run.relays, namedRelay{prefix: getRelayPrefix(id)})
	})
}

// lacksAnswerSince reports whether the lost run that successor has ended, or a later one, lacks an answer.
func (o *owner) lacksAnswerSince(successor term) bool {
	return slices.ContainsFunc(o.membership.lostRuns, func(run lostRun) bool { return run.successor.term >= successor && !run.hasAllAnswers() })
}

// needsFirstReport reports whether a lost run may need the answer of id, which this process has yet to receive.
func (o *owner) needsFirstReport(id identity.RelayID) bool {
	switch {
	case o.hasReported(id):
		return false
	case o.isAnswerMissing(id):
		return true
	case o.phase != phaseRunning:
		return o.phase == phaseFencing && o.recovery.isLossAccepted && o.membership.hasRelay(id)
	}
	// A missing answer can show a later membership, which may name any relay.
	return o.lacksAnswerSince(0) && o.membership.hasRelay(id) || slices.Contains(o.spool.formerWitnesses, getRelayPrefix(id))
}

// mayEraseAnswer reports whether a membership that is sent to id could overwrite an answer that is not saved yet.
func (o *owner) mayEraseAnswer(id identity.RelayID) bool {
	return o.needsFirstReport(id) || o.phase == phaseRunning && o.overtaking == nil && o.isAnswerMissing(id) && o.hasUnsavedAnswers()
}

func (o *owner) hasUnsavedAnswers() bool {
	return !areLostRunsEqual(o.refreshLostRuns(o.membership.lostRuns), o.membership.lostRuns)
}

// saveAnswers must not depend on a commit, which can need a relay for which mayEraseAnswer is true.
func (o *owner) saveAnswers() {
	if o.hasUnsavedAnswers() {
		o.saveLostRuns(o.refreshLostRuns(o.membership.lostRuns))
	}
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

// listWaitingRuns returns the lost runs whose last known primary's copy is spooled, but not marked as complete.
func (o *owner) listWaitingRuns() []lostRun {
	return slices.DeleteFunc(slices.Clone(o.membership.lostRuns), func(run lostRun) bool {
		_, found := o.spool.wholeCopies[copySource{run.successor.term, run.primary}]
		return !found
	})
}

// reviewLostRuns marks the spooled copies that the saved answers prove to be complete. A later lost run counts too,
// because it can have revoked a token of the copy.
func (o *owner) reviewLostRuns(now clock.Instant) {
	if o.hasUnsavedAnswers() {
		return
	}
	s := &o.spool
	for _, run := range o.listWaitingRuns() {
		if source := (copySource{run.successor.term, run.primary}); !o.lacksAnswerSince(run.successor.term) {
			o.completeLastCopy(now, s.wholeCopies[source], run)
			delete(s.wholeCopies, source)
		}
	}
	if len(o.listWaitingRuns()) > 0 && o.pollTimer(now, s.queryAt) {
		s.queryInterval = min(max(2*s.queryInterval, minAnswerQueryInterval), maxAnswerQueryInterval)
		s.queryAt = now.Add(s.queryInterval)
		o.scheduleReview(s.queryAt)
		for _, run := range o.membership.lostRuns {
			o.queryNamedRelays(now, run)
		}
	}
}

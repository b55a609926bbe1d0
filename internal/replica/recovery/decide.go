package recovery

import (
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Step is what a start does next.
type Step uint8

// The steps. The first three are those of discovery; all but StepTrustKeys and StepBeginTerm are those of fencing.
const (
	StepWait      Step = iota
	StepTrustKeys      // make the keys KeysCurrent, and decide again
	StepBeginTerm      // choose the run's term, and save it with action.loss

	StepRecordLoss         // save action.loss
	StepRecordOutdatedData // save ProblemOutdated, so that a crash during the restore leaves no log that looks intact
	StepFetch              // copy action.fetch
	StepAppendMarker       // the local log has all that is to be had
)

// Loss says whether a start that went on now could lack committed records.
type Loss uint8

// The kinds, in ascending order of evidence.
const (
	LossNone Loss = iota // it is proved that it would not
	// LossUnproved means that both directories look intact, and only relays are absent. Records are missing only if
	// the disk is an older image.
	LossUnproved
	LossPossible // a directory or a named relay shows a rollback
)

// Grace is how long a step waits for relays that the start does not require. That matters only if a second disk has failed.
type Grace uint8

// The durations, in ascending order. Each counts from the first link, or in fencing from when the members were sent the term.
const (
	GraceNone       Grace = iota
	GraceComparison       // long enough for a linked member to answer
	GraceDiscovery        // long enough for replicas that the membership does not name to make contact
)

// Action is the result of decide.
type Action struct {
	Step  Step
	Grace Grace
	// Loss is LossNone exactly if nothing blocks the start. The operator's override does not change it.
	Loss Loss

	// Awaited are the relays without which loss cannot become LossNone, and lostDisks those that may have lost a later membership.
	Awaited, lostDisks RelaySet
	// Unfenced are the relays that lack the run's term, as long as the others are no write quorum.
	Unfenced RelaySet

	// Ancestry is the terms that the recovered log follows, and ReachableEnd how far the local log and the answers do.
	Ancestry     protocol.History
	ReachableEnd store.Position
	// RequiredEnd, unless it is zero, covers every committed record of ancestry. From then on any copy that reaches it will do.
	RequiredEnd store.Position
	Fetch       FetchPlan
}

// FetchPlan is the records that a start copies from one member.
type FetchPlan struct {
	Source     int // the index in evidence.relays
	Start, End store.Position
	NeedsReset bool // they replace the whole local log
}

// IsBlocked reports whether going on needs the operator's override.
func (a *Action) IsBlocked() bool { return a.Loss != LossNone }

// Decide returns what a start does next, and what it waits for. It modifies nothing.
func Decide(e Evidence) Action {
	p := newProof(&e)
	a := Action{Ancestry: p.chosenAncestry, ReachableEnd: p.reachableEnd, RequiredEnd: e.RequiredEnd, Awaited: p.listAwaited(), lostDisks: p.listLostDisks()}
	a.Loss = p.classifyLoss(&a)
	// The override applies only while a peer is reachable. Nothing could be committed before then, and that peer may be the awaited one.
	canProceed := e.HasHadPeer && (!a.IsBlocked() || e.Override.IsLossAccepted && e.HasPeer && e.Override.OfferedEnd <= a.ReachableEnd)
	if e.Term == 0 {
		p.decideDiscovery(&a, canProceed)
	} else {
		p.decideFencing(&a, canProceed)
	}
	return a
}

func (p *proof) decideDiscovery(a *Action, canProceed bool) {
	lacksMembership := func(r *Relay) bool { return r.StoredTerm == 0 && r.Role != RoleDeparted && !p.isExcused(r) }
	switch {
	case p.Keys == KeysUnverified && p.acceptsReadQuorum() && p.hasReadQuorum:
		a.Step = StepTrustKeys
	case !canProceed:
	case p.Keys == KeysStale || p.Keys == KeysUnverified && p.selectRelays(lacksMembership) != 0:
		a.Step, a.Grace = StepBeginTerm, GraceDiscovery
	case p.selectRelays(func(r *Relay) bool { return r.isReplica() && r.Report == nil }) != 0:
		a.Step, a.Grace = StepBeginTerm, GraceComparison
	default:
		a.Step = StepBeginTerm
	}
}

func (p *proof) decideFencing(a *Action, canProceed bool) {
	if unfenced := p.selectRelays(func(r *Relay) bool { return r.StoredTerm != p.Term }); p.NeedsWriteQuorum() && unfenced.countRelays() >= p.ReadQuorum {
		a.Unfenced = unfenced
	}
	if !canProceed || a.Unfenced != 0 && !p.Override.IsLossAccepted {
		return
	}
	if a.Unfenced != 0 || p.selectRelays(func(r *Relay) bool { return r.isReplica() && r.IsLinked && !p.isFinal(r) }) != 0 {
		a.Grace = GraceComparison
	}
	if a.RequiredEnd == 0 && p.DataProblem != "" && !a.IsBlocked() {
		a.RequiredEnd = a.ReachableEnd
	}
	p.compareLogs(a)
}

// compareLogs restores from the member that follows the ancestry farthest, unless none follows it farther than the local log.
func (p *proof) compareLogs(a *Action) {
	localEnd := p.Local.FindUsableEnd(p.chosenAncestry)
	source, sourceEnd := p.chooseSource(p.chosenAncestry, localEnd)
	switch {
	case a.IsBlocked() && p.LossTerm != p.Term:
		a.Step = StepRecordLoss
		return
	case sourceEnd <= localEnd:
		a.Step = StepAppendMarker
		return
	}
	held := p.Relays[source].Report
	if isAppendOnly := localEnd == p.Local.End && max(held.Start, held.Committed) <= localEnd; !isAppendOnly && p.DataProblem == "" {
		a.Step = StepRecordOutdatedData
		return
	}
	a.Step, a.Fetch = StepFetch, FetchPlan{source, max(localEnd, held.Start), sourceEnd, localEnd == 0 || held.Start > localEnd}
}

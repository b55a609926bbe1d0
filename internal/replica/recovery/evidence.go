package recovery

import (
	"math/bits"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Evidence is all that a start knows at one moment.
type Evidence struct {
	Directories
	// Term is the run's, and zero during discovery.
	Term protocol.Term
	// ReadQuorum is the protocol's, except in the model, which has fewer relays.
	ReadQuorum int

	// The best membership so far. Once the run has a term, so has the membership.
	Version          protocol.Version
	Ancestry         protocol.History
	LossTerm         protocol.Term
	AbsenceTolerance int
	Relays           []Relay // at most 64; the members first

	Local protocol.Extent // the synced records of the local log
	// LocalCommitted is the highest position that any local record, synced or not, states to have been committed.
	LocalCommitted store.Position
	// LocalHistory includes the records that are not synced.
	LocalHistory protocol.History

	// RequiredEnd is the action.RequiredEnd of an earlier step, or 0. It is a position in RequiredAncestry.
	RequiredEnd      store.Position
	RequiredAncestry protocol.History

	HasHadPeer, HasPeer bool // a link has existed since the start; one answers now
	Override            Override
}

// Override holds the operator's orders.
type Override struct {
	IsLossAccepted, IsFirstStartConfirmed bool
	// IsFirstStartExcluded says that something outside this log shows that the relay has run before.
	IsFirstStartExcluded bool
	// OfferedEnd is the farthest that a restore could have reached since the loss was accepted. That order gave up no earlier record.
	OfferedEnd store.Position
}

// Role is what the membership expects of a relay.
type Role uint8

// The roles, in ascending order of what a start needs from the relay.
const (
	RoleDeparted Role = iota // it was removed, and counts only in the size of a write quorum
	RoleWitness
	RoleReplica
	RoleBase // it holds the records before the primary's suffix
	RolePrimary
)

// Relay is what a start has heard from one relay of the membership.
type Relay struct {
	protocol.Member
	Role          Role
	IsEstablished bool
	IsLinked      bool

	// HasAnswered says that it has answered as a witness, and report is a member's answer on its present link, or nil.
	HasAnswered bool
	Report      *protocol.Report
	// IsReliable says that an answer came from a disk that shows no sign of having lost a later membership.
	IsReliable bool
	StoredTerm protocol.Term // of the membership in that answer

	// Stated is the extent of its copy in a statement for which IsVersionKnown, or nil.
	Stated *protocol.Extent
	// HasLostData says that it has lost its data directory, and LostVersion is the last membership that it had reported.
	HasLostData bool
	LostVersion protocol.Version
	// HasOtherDisk says that its secret shows another keys directory than the membership knows.
	HasOtherDisk bool
}

func (r *Relay) isReplica() bool { return r.Role >= RoleReplica }

// RelaySet has one bit for each index of evidence.relays.
type RelaySet uint64

// HasIndex reports whether the relay at index is in the set.
func (s RelaySet) HasIndex(index int) bool { return s&(1<<index) != 0 }

func (s RelaySet) countRelays() int { return bits.OnesCount64(uint64(s)) }

// IsVersionKnown is false if stored shows a run or a membership of which the membership with that version and ancestry knows nothing.
func IsVersionKnown(stored, own protocol.Version, ancestry protocol.History) bool {
	_, isAncestor := ancestry.FindTerm(stored.Term)
	return !own.IsBefore(stored) && (isAncestor || stored.Term == own.Term)
}

// chooseAncestry returns the terms that the recovered log must follow. They include a term whose marker was synced just before the
// last run ended. A higher term alone is not enough: an image may be of a run that no named relay heard of, and a later run may have a lower term.
func (e *Evidence) chooseAncestry() protocol.History {
	if e.Local.History.MayContinue(e.Ancestry) {
		return e.Local.History.AddAncestors(e.Ancestry)
	}
	return e.Ancestry
}

// selectRelays returns the relays that match.
func (e *Evidence) selectRelays(matches func(*Relay) bool) (selected RelaySet) {
	for index := range e.Relays {
		if matches(&e.Relays[index]) {
			selected |= 1 << index
		}
	}
	return selected
}

// findPrimary returns nil if no record was committed under the membership.
func (e *Evidence) findPrimary() *Relay {
	for index := range e.Relays {
		if e.Relays[index].Role == RolePrimary {
			return &e.Relays[index]
		}
	}
	return nil
}

// isFinal reports whether r is a member whose report will not change in the present phase. A replica that is fenced,
// or has no copy, acknowledges nothing more for an earlier term.
func (e *Evidence) isFinal(r *Relay) bool {
	return r.Report != nil && (e.Term == 0 || r.StoredTerm == e.Term || r.Report.State < protocol.CopyIncomplete)
}

// chooseSource returns the index of the member that can extend a log that ends at localEnd farthest, and how far. end is 0 without one.
func (e *Evidence) chooseSource(ancestry protocol.History, localEnd store.Position) (source int, end store.Position) {
	for index := range e.Relays {
		r := &e.Relays[index]
		if !e.isFinal(r) || r.Report.IsSuffix && r.Report.Start > localEnd {
			continue
		}
		if usableEnd := r.Report.FindUsableEnd(ancestry); usableEnd > end || usableEnd == end && r.Role == RolePrimary {
			source, end = index, usableEnd
		}
	}
	return source, end
}

// findReachableEnd returns how far a restore could follow ancestry, if need be from a whole copy and then from a suffix.
func (e *Evidence) findReachableEnd(ancestry protocol.History) store.Position {
	end := e.Local.FindUsableEnd(ancestry)
	for {
		_, sourceEnd := e.chooseSource(ancestry, end)
		if sourceEnd <= end {
			return end
		}
		end = sourceEnd
	}
}

// countMissingVotes returns how many answers the read quorum lacks. A newcomer has no vote, because a
// run that started from an older backup may not know it.
func (e *Evidence) countMissingVotes() int {
	return e.ReadQuorum - e.selectRelays(func(r *Relay) bool { return r.IsEstablished && r.IsReliable }).countRelays()
}

// acceptsReadQuorum reports whether the keys directory is as a clean shutdown left it.
func (e *Evidence) acceptsReadQuorum() bool {
	return e.Keys != KeysStale && e.ClosedTerm == e.Version.Term && e.findPrimary() != nil
}

// isMembershipMissing reports whether the local log shows that a later term than the membership's
// has committed records. The replicas of that term will make contact.
func (e *Evidence) isMembershipMissing() bool {
	index, _ := e.LocalHistory.FindTerm(e.Version.Term + 1)
	return index < len(e.LocalHistory) && e.LocalCommitted > e.LocalHistory[index].Start
}

// IsHistoryUnknown reports whether the keys may date from before the first commit, and no replica
// has shown what followed. Silence does not prove that the relay never ran.
func (e *Evidence) IsHistoryUnknown() bool {
	return e.MayMembershipBeStale() && e.findPrimary() == nil && !e.Override.IsFirstStartConfirmed
}

// MayBeFirstStart reports whether the history is unknown, and the local log shows no commit either.
func (e *Evidence) MayBeFirstStart() bool {
	return e.IsHistoryUnknown() && e.LocalCommitted == 0 && !e.Override.IsFirstStartExcluded
}

// FindRelay returns the index of the relay id, which the membership must name or list as departed.
func (e *Evidence) FindRelay(id identity.RelayID) int {
	return slices.IndexFunc(e.Relays, func(r Relay) bool { return r.ID == id })
}

package model

import "math/bits"

const (
	maxMembers = 5
	maxEntries = 4
)

// memberSet has bit i set for member i.
type memberSet uint8

func newSet(members ...int) (set memberSet) {
	for _, index := range members {
		set |= 1 << index
	}
	return set
}

func (s memberSet) contains(index int) bool { return s&(1<<index) != 0 }
func (s memberSet) countMembers() int       { return bits.OnesCount8(uint8(s)) }

// configuration is joint if outgoing is not empty. Any member outside it can act as a learner.
type configuration struct{ voters, outgoing memberSet }

func (c configuration) getAllVoters() memberSet { return c.voters | c.outgoing }

func (c configuration) isQuorum(set memberSet) bool {
	isMajority := func(of memberSet) bool { return of == 0 || 2*(set&of).countMembers() > of.countMembers() }
	return isMajority(c.voters) && isMajority(c.outgoing)
}

type entryKind uint8

const (
	dataEntry          entryKind = iota
	configurationEntry           // selects the scenario's next configuration
	copyEntry                    // compaction's copy of the one live record, whose original is the first entry
)

// entry is term<<2 | kind. Terms start at 1, so 0 marks the end of a log.
type entry uint8

func newEntry(term uint8, kind entryKind) entry { return entry(term<<2 | uint8(kind)) }
func (e entry) getTerm() uint8                  { return uint8(e >> 2) }
func (e entry) getKind() entryKind              { return entryKind(e & 3) }

// entryLog includes the trimmed entries, so that logs can be compared.
type entryLog [maxEntries]entry

func (l entryLog) getLength() (length uint8) {
	for length < maxEntries && l[length] != 0 {
		length++
	}
	return length
}

func (l entryLog) getPrefix(length uint8) entryLog {
	clear(l[length:])
	return l
}

func (l entryLog) hasPrefix(prefix entryLog) bool { return l.getPrefix(prefix.getLength()) == prefix }

func (l entryLog) getLastTerm() uint8 { return l[max(l.getLength(), 1)-1].getTerm() }

// getRank orders logs as an election does: by last term, and then by length.
func (l entryLog) getRank() uint8 { return l.getLastTerm()<<3 | l.getLength() }

func (l entryLog) countEntries(kind entryKind) (count uint8) {
	for _, e := range l[:l.getLength()] {
		if e.getKind() == kind {
			count++
		}
	}
	return count
}

// findEntryEnd returns the length of the shortest prefix that has count entries of kind.
func (l entryLog) findEntryEnd(kind entryKind, count uint8) (length uint8) {
	for length < maxEntries && l.getPrefix(length).countEntries(kind) < count {
		length++
	}
	return length
}

type role uint8

const (
	follower role = iota
	candidate
	leader
	rejoining
)

type member struct {
	log      entryLog
	term     uint8
	hasVoted bool
	commit   uint8 // length of the prefix that is known to be committed
	applied  uint8 // number of the configuration that Raft uses
	newest   uint8 // number of the newest committed configuration that the member has heard of

	trimmed  uint8 // length of the prefix that has been discarded
	complete uint8 // length from which the log claims to hold every live record

	role      role
	responses memberSet // a candidate's votes, or the confirmations of a leader's read barrier
	match     [maxMembers]uint8
}

func (m *member) becomeFollower(term uint8) {
	m.hasVoted = m.hasVoted && term == m.term
	m.term, m.role, m.responses, m.match = term, follower, 0, [maxMembers]uint8{}
}

// hasLiveRecord reports whether the untrimmed entries include the original or a copy.
func (m *member) hasLiveRecord() bool {
	return m.trimmed == 0 || m.log.countEntries(copyEntry) > m.log.getPrefix(m.trimmed).countEntries(copyEntry)
}

// queryRound is what the faulty member has collected from the reports of one round.
type queryRound struct {
	reporters memberSet
	term      uint8
	rank      uint8
	pending   uint8 // number of the last configuration in any reporter's log
}

// request is a vote request or an append that has been sent.
type request struct {
	role   role // of the sender; follower if there is no request
	term   uint8
	log    entryLog
	commit uint8
}

type state struct {
	members [maxMembers]member
	round   queryRound
	floor   uint8 // the faulty member supports no log of a lower rank
	delayed request

	// The remaining fields are history, which only the invariants read.
	committed     entryLog
	committedTerm uint8 // of the leader that committed the last entry
	electedTerms  uint8 // bit t is set once term t has had a leader
	violation     violation
}

type violation uint8

const (
	noViolation violation = iota
	twoLeaders
	lostEntry
	wrongCommit
	staleRead
	lostRecord
)

func (v violation) String() string {
	return [...]string{
		"no violation", "two leaders in one term", "a committed entry is lost", "a follower commits an entry that is not committed",
		"a read lacks a committed entry", "a log that claims to be complete lacks a live record",
	}[v]
}

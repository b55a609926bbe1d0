package model

import "slices"

const (
	maxPeerCount   = 4
	maxLogLength   = 8 // above any log's length
	maxImageCount  = 2
	maxSecretCount = 4 // of one peer
)

// peerSet has one bit for each peer.
type peerSet uint8

func (s peerSet) has(peer int) bool { return s&(1<<peer) != 0 }

// term is a generation times runsPerGeneration, plus the number of the run.
type term uint8

const runsPerGeneration = 8

// secret counts a peer's fences from 1. Zero is unknown.
type secret uint8

// log has the term of each record, and then zeros. A run's first record is its marker.
type log [maxLogLength]term

func (l log) getLength() int { return slices.Index(l[:], 0) }

func (l log) getLastTerm() term { return l[max(0, l.getLength()-1)] }

func (l log) appendRecord(recordTerm term) log {
	l[l.getLength()] = recordTerm
	return l
}

func (l log) hasPrefix(prefix log) bool {
	length := prefix.getLength()
	return slices.Equal(l[:length], prefix[:length])
}

type version struct {
	term   term
	number uint8
}

func (v version) isBefore(other version) bool {
	return v.term < other.term || v.term == other.term && v.number < other.number
}

type membership struct {
	version
	quorumTerm                         term
	named, members                     peerSet // the other named relays are witnesses
	established, unconfirmed, departed peerSet
	secrets                            [maxPeerCount]secret
	primary                            int8
	ancestry                           log
	formerPrimaries                    peerSet
	// absenceTolerance is 0 or 1, so a confirmation needs one or two relays.
	absenceTolerance, formerTolerance uint8
}

// disk is both directories of the owner.
type disk struct {
	membership membership
	log        log
	closedTerm term
	// These stay until a run begins.
	hasRebooted, areKeysStale, isLogOutdated bool
}

type statement struct {
	version version
	log     log
}

type peer struct {
	stored     membership
	log        log
	secret     secret
	statements [maxSecretCount]statement // by secret
}

// process is what the owner has in memory.
type process struct {
	isRunning bool
	// The peers that have confirmed the saved membership, that were active then, and that have a stream.
	confirmers, activeConfirmers, streaming peerSet
	isConfirmed                             bool // the saved membership does not show that yet
}

// budget is the number of events of each kind that may still happen.
type budget struct{ starts, changes, fences, appends, images uint8 }

type state struct {
	disk      disk
	process   process
	peers     [maxPeerCount]peer
	images    [maxImageCount]disk
	committed log
	budget    budget
}

func (s *state) violatesInvariant() bool {
	return s.process.isRunning && !s.disk.log.hasPrefix(s.committed)
}

// cutAt returns the first length records.
func (l log) cutAt(length int) log {
	clear(l[length:])
	return l
}

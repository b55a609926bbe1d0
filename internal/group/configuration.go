package group

import (
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// MemberID names one machine's copy of a log. A new member needs a higher ID than all earlier ones,
// so an ID is never reused, and a configuration tells a removed member from one that it predates.
type MemberID uint64

const (
	// MaxVoters is the size limit of a group.
	MaxVoters = 7

	maxMemberID MemberID = 1 << 48
)

// Configuration is a group's membership. Its lists ascend, and are never modified.
type Configuration struct {
	// Term and Index identify the entry that holds it. Index is 0 if no configuration is known.
	Term, Index uint64
	// Voters elect and commit by majority. So do OutgoingVoters, if there are any: the configuration is then joint.
	Voters, OutgoingVoters []MemberID
	// TargetVoters is what leaders change Voters to. Those that do not vote yet are learners.
	TargetVoters []MemberID
	// LastID is the highest ID that has been used.
	LastID MemberID
	// RecoveryTerms has the term of each forced recovery.
	RecoveryTerms []uint64
}

// getEra returns the term of the last forced recovery, or 0. Logs of different eras may differ in committed entries.
func (c *Configuration) getEra() uint64 {
	if len(c.RecoveryTerms) == 0 {
		return 0
	}
	return c.RecoveryTerms[len(c.RecoveryTerms)-1]
}

func (c *Configuration) isNewerThan(other *Configuration) bool {
	return cmp.Or(cmp.Compare(c.getEra(), other.getEra()), cmp.Compare(c.Index, other.Index)) > 0
}

func (c *Configuration) isJoint() bool { return len(c.OutgoingVoters) > 0 }

// IsVoter includes the outgoing voters.
func (c *Configuration) IsVoter(id MemberID) bool {
	return slices.Contains(c.Voters, id) || slices.Contains(c.OutgoingVoters, id)
}

func (c *Configuration) isMember(id MemberID) bool {
	return c.IsVoter(id) || slices.Contains(c.TargetVoters, id)
}

// IsRemoved reports whether id has left the group, and is false for a member that the configuration predates.
func (c *Configuration) IsRemoved(id MemberID) bool { return id <= c.LastID && !c.isMember(id) }

func (c *Configuration) listVoters() []MemberID { return mergeIDs(c.Voters, c.OutgoingVoters) }

// ListMembers returns the voters and the learners.
func (c *Configuration) ListMembers() []MemberID {
	return mergeIDs(c.Voters, c.OutgoingVoters, c.TargetVoters)
}

func (c *Configuration) listLearners() []MemberID { return subtractIDs(c.TargetVoters, c.listVoters()) }

// countSpareVoters returns how many of the voters that satisfy isCounted can be lost while they remain a quorum.
// It is negative if they are no quorum.
func (c *Configuration) countSpareVoters(isCounted func(MemberID) bool) int {
	count := countAboveMajority(c.Voters, isCounted)
	if c.isJoint() {
		count = min(count, countAboveMajority(c.OutgoingVoters, isCounted))
	}
	return count
}

func (c *Configuration) isQuorum(isCounted func(MemberID) bool) bool {
	return c.countSpareVoters(isCounted) >= 0
}

func countAboveMajority(voters []MemberID, isCounted func(MemberID) bool) int {
	count := -(len(voters)/2 + 1)
	for _, id := range voters {
		if isCounted(id) {
			count++
		}
	}
	return count
}

func mergeIDs(lists ...[]MemberID) []MemberID {
	merged := slices.Concat(lists...)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func subtractIDs(from, excluded []MemberID) []MemberID {
	return slices.DeleteFunc(slices.Clone(from), func(id MemberID) bool { return slices.Contains(excluded, id) })
}

func (c *Configuration) buildConfState() *raftpb.ConfState {
	convertIDs := func(ids []MemberID) (converted []uint64) {
		for _, id := range ids {
			converted = append(converted, uint64(id))
		}
		return converted
	}
	return &raftpb.ConfState{
		Voters: convertIDs(c.Voters), VotersOutgoing: convertIDs(c.OutgoingVoters), Learners: convertIDs(c.listLearners()), AutoLeave: new(false),
	}
}

func appendConfiguration(buffer []byte, c *Configuration) []byte {
	buffer = appendUvarints(buffer, c.Term, c.Index, uint64(c.LastID))
	return appendList(appendList(appendList(appendList(buffer, c.Voters), c.OutgoingVoters), c.TargetVoters), c.RecoveryTerms)
}

func readConfiguration(reader *wire.Reader) Configuration {
	c := Configuration{Term: readNumber(reader), Index: readNumber(reader), LastID: MemberID(readNumber(reader))}
	c.Voters, c.OutgoingVoters, c.TargetVoters = readVoters(reader, c.LastID), readVoters(reader, c.LastID), readVoters(reader, c.LastID)
	c.RecoveryTerms = readAscendingList(reader, c.Term)
	if isKnown := c.Index > 0; isKnown != (len(c.Voters) > 0) || isKnown != (len(c.TargetVoters) > 0) || isKnown != (c.LastID > 0) {
		reader.Fail()
	}
	return c
}

func readVoters(reader *wire.Reader, lastID MemberID) []MemberID {
	voters := readAscendingList(reader, lastID)
	if len(voters) > MaxVoters {
		reader.Fail()
	}
	return voters
}

// maxNumber bounds the terms, indexes, IDs and positions that decoders accept, so that their sums cannot overflow.
const maxNumber = 1 << 62

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readNumber(reader *wire.Reader) uint64 {
	value := reader.Uvarint()
	if value > maxNumber {
		reader.Fail()
	}
	return value
}

func appendList[T ~uint64](buffer []byte, values []T) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

// readAscendingList reads distinct values from 1 to limit.
func readAscendingList[T ~uint64](reader *wire.Reader, limit T) (values []T) {
	var previous T
	for range reader.Count(1) {
		value := T(reader.Uvarint())
		if value <= previous || value > limit {
			reader.Fail()
		}
		values, previous = append(values, value), value
	}
	return values
}

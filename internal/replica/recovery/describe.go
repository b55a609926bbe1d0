package recovery

import (
	"cmp"
	"fmt"
	"strings"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// DescribeWait returns for the operator which relays a start waits for, or "" if it waits for no particular one. a is decide(e).
func DescribeWait(e Evidence, a Action) string {
	switch {
	case e.MayBeFirstStart():
		return `the keys directory could be an early backup, because it has a key but names no replica; waiting for a replica to make contact; ` +
			`if this relay is new and has never been ready, run "hypermesh confirm-first-start"`
	case a.IsBlocked():
		p := newProof(&e)
		return fmt.Sprintf("%s; waiting for %s; only accepting data loss overrides this", e.describeSuspicion(), strings.Join(p.listMissing(&a), " and "))
	case a.Unfenced != 0:
		return DescribeQuorumWait("this start", a.Unfenced.countRelays()-e.ReadQuorum+1, e.listMembers(a.Unfenced))
	}
	return ""
}

// DescribeQuorumWait returns the text of a wait for requiredCount of relays to record subject.
func DescribeQuorumWait(subject string, requiredCount int, relays []protocol.Member) string {
	return fmt.Sprintf("nothing can be saved until %s is recorded by any %d of %v; only accepting data loss overrides this", subject, requiredCount, relays)
}

func (d *Directories) describeSuspicion() string {
	if d.Keys == KeysStale {
		return "the keys directory may be out of date"
	}
	return cmp.Or(d.DataProblem, "the machine restarted or the attributes of the files changed, so its disk may be an older image")
}

func (e *Evidence) listMembers(selected RelaySet) (members []protocol.Member) {
	for index, r := range e.Relays {
		if selected.HasIndex(index) {
			members = append(members, r.Member)
		}
	}
	return members
}

func (p *proof) listMissing(a *Action) (missing []string) {
	if p.isMembershipMissing() || p.IsHistoryUnknown() {
		missing = append(missing, "the replicas of the last run to make contact")
	}
	for index := range p.Relays {
		switch r := &p.Relays[index]; {
		case !a.Awaited.HasIndex(index):
		case !r.isReplica():
			missing = append(missing, fmt.Sprintf("witness %v, which may know of later replicas", r.Member))
		case p.isFinal(r):
			missing = append(missing, fmt.Sprintf("replica %v, which has lost part or all of its copy", r.Member))
		default:
			missing = append(missing, fmt.Sprintf("replica %v, which has not answered", r.Member))
		}
	}
	if len(missing) == 0 && p.lacksCommittedRecords() {
		missing = append(missing, fmt.Sprintf("a replica with the records that were committed up to position %d", p.CommittedEnd))
	}
	if p.Override.OfferedEnd > p.reachableEnd {
		missing = append(missing, fmt.Sprintf("the replica that had records up to position %d when the loss was accepted", p.Override.OfferedEnd))
	}
	if len(missing) == 0 && a.lostDisks != 0 {
		missing = append(missing, fmt.Sprintf("the former data directories of %v, which may have known of later replicas", p.listMembers(a.lostDisks)))
	}
	if missingCount := p.countMissingVotes(); p.acceptsReadQuorum() && missingCount > 0 && missingCount < len(missing) {
		missing[0] = fmt.Sprintf("any %d of: %s", missingCount, missing[0])
	}
	return missing
}

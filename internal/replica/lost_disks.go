package replica

// A start that may be a restore follows the newest membership that a named relay stores. If the relays that
// stored a later one have lost their disks, the answers look as if the log had never moved. Each token names
// its issuer's data directory, so the start can count those losses, and waits once two disks may have failed.

// diskID identifies a relay's data directory to one owner. Zero is unknown.
type diskID [4]byte

func (t token) getDiskID() diskID { return diskID(t[:]) }

// hasLostDisk reports whether relay has replaced the data directory that the membership names, and has
// stored no membership since. isReliable and present are from its answer.
func (o *owner) hasLostDisk(relay member, isReliable bool, present token) bool {
	named := o.membership.tokens[relay.id].token.getDiskID()
	return !isReliable && named != diskID{} && named != present.getDiskID() && !o.isExcused(relay.id)
}

// listLostDisks returns the named relays whose lost disks may hide a later membership, or nil.
func (o *owner) listLostDisks() (lost []member) {
	if o.phase != phaseDiscovering || !o.mayMembershipBeStale() || o.membership.primary == noRelay {
		return nil
	}
	for _, r := range o.remotes {
		if r.isMember && r.report != nil && o.hasLostDisk(r.member, r.report.isReliable(), o.peers[r.peer].token) {
			lost = append(lost, r.member)
		}
	}
	for _, w := range o.witnesses {
		if !w.isDeparted && !o.membership.hasMember(w.id) &&
			w.answer.isPresent && o.hasLostDisk(w.member, w.answer.isReliable, w.answer.token) {
			lost = append(lost, w.member)
		}
	}
	// One lost disk beside a reboot is within the fault model: it is then the only one that has failed.
	if o.recovery.areKeysCurrent && len(lost) < 2 {
		return nil
	}
	return lost
}

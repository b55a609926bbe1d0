package state

import (
	"bytes"
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Blocked returns the block list, which is sorted.
func (a *Account) Blocked() []identity.AccountID { return a.data.blocked }

// Allowed returns the allow list, which is sorted.
func (a *Account) Allowed() []identity.AccountID { return a.data.readSettings().allowed }

// GetRelation returns the list that peer is on.
func (a *Account) GetRelation(peer identity.AccountID) record.Relation {
	if _, found := searchID(a.Blocked(), peer); found {
		return record.RelationBlocked
	}
	if _, found := searchID(a.Allowed(), peer); found {
		return record.RelationAllowed
	}
	return record.RelationNone
}

// GetBlockedIn returns the record.Record.BlockedIn of the block of peer.
func (a *Account) GetBlockedIn(peer identity.AccountID) protocol.Incarnation {
	return a.data.blockedIn[peer]
}

// GetRelationSetIn returns the record.Record.SetIn of the block or allowance of peer.
func (a *Account) GetRelationSetIn(peer identity.AccountID) protocol.Incarnation {
	return a.data.readSettings().relationSetIn[peer]
}

// GetPeerList returns a list of recent peers, oldest first. It can have one several times.
func (a *Account) GetPeerList(name record.PeerListName) []record.PeerPrefix {
	if name == record.ListWrittenTo {
		return a.data.writtenTo
	}
	return a.data.readSettings().requests
}

// HasWrittenTo reports whether peer is among the last count entries of record.ListWrittenTo.
func (a *Account) HasWrittenTo(peer identity.AccountID, count int) bool {
	list, prefix := a.data.writtenTo, record.NewPeerPrefix(peer)
	for _, listed := range slices.Backward(list[max(0, len(list)-count):]) { // most messages continue a recent exchange
		if listed == prefix {
			return true
		}
	}
	return false
}

// OperatorBlocks is the senders that the operator blocks for all accounts of the log, sorted.
type OperatorBlocks []identity.AccountID

// OperatorBlocks returns the latest list that a record has stated.
func (s *State) OperatorBlocks() OperatorBlocks { return s.operatorBlocks }

// Contains reports whether sender is blocked.
func (b OperatorBlocks) Contains(sender identity.AccountID) bool {
	_, found := searchID(b, sender)
	return found
}

// WithMembership returns a copy of b with or without sender.
func (b OperatorBlocks) WithMembership(sender identity.AccountID, isMember bool) OperatorBlocks {
	return setMembership(slices.Clone(b), sender, isMember)
}

func searchID(sorted []identity.AccountID, id identity.AccountID) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, id, func(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) })
}

// setMembership adds id to a sorted list or removes it.
func setMembership(sorted []identity.AccountID, id identity.AccountID, isMember bool) []identity.AccountID {
	switch index, found := searchID(sorted, id); {
	case isMember && !found:
		return slices.Insert(sorted, index, id)
	case found && !isMember:
		return slices.Delete(sorted, index, index+1)
	}
	return sorted
}

// GetRelationBytes returns the charge for the block list and the allow list.
func (a *Account) GetRelationBytes() int64 { return a.data.getRelationBytes() }

func (d *accountData) getRelationBytes() int64 {
	return int64(len(d.blocked)+len(d.readSettings().allowed)) * SettingSize
}

func (s *State) applyBlock(owner *Account, applied *record.Record) {
	data, settings, formerBytes := owner.data, owner.data.getSettings(), owner.data.getRelationBytes()
	delete(data.blockedIn, applied.Peer)
	if applied.Relation == record.RelationBlocked && applied.BlockedIn != 0 {
		if data.blockedIn == nil {
			data.blockedIn = map[identity.AccountID]protocol.Incarnation{}
		}
		data.blockedIn[applied.Peer] = applied.BlockedIn
	}
	settings.unblocked = slices.DeleteFunc(settings.unblocked, func(peer identity.AccountID) bool { return peer == applied.Peer })
	if applied.Relation == record.RelationNone {
		settings.unblocked = append(settings.unblocked[max(0, len(settings.unblocked)+1-maxUnblockedCount):], applied.Peer)
		delete(settings.relationSetIn, applied.Peer)
	} else {
		if settings.relationSetIn == nil {
			settings.relationSetIn = map[identity.AccountID]protocol.Incarnation{}
		}
		settings.relationSetIn[applied.Peer] = cmp.Or(applied.SetIn, applied.BlockedIn) // earlier versions have only the latter
	}
	data.blocked = setMembership(data.blocked, applied.Peer, applied.Relation == record.RelationBlocked)
	settings.allowed = setMembership(settings.allowed, applied.Peer, applied.Relation == record.RelationAllowed)
	s.charge(owner, quota.ClassRetained, data.getRelationBytes()-formerBytes)
}

func (d *accountData) changePeerList(change *record.PeerListChange) {
	list, added := &d.writtenTo, change.Peers[max(0, len(change.Peers)-change.KeptCount):]
	if change.List == record.ListRequests {
		list = &d.getSettings().requests
	}
	*list = append(slices.Delete(*list, 0, max(0, len(*list)+len(added)-change.KeptCount)), added...)
}

// emitContacts restates the block list, the allow list and the lists of recent peers.
func (a *Account) emitContacts(blockedIn map[identity.AccountID]protocol.Incarnation, scratch *record.Record, emit Emit) {
	for _, peer := range a.data.blocked {
		*scratch = record.Record{Kind: record.KindBlock, Account: a.id, Peer: peer, Relation: record.RelationBlocked, BlockedIn: blockedIn[peer], SetIn: a.GetRelationSetIn(peer)}
		emit(scratch)
	}
	for _, peer := range a.Allowed() {
		*scratch = record.Record{Kind: record.KindBlock, Account: a.id, Peer: peer, Relation: record.RelationAllowed, SetIn: a.GetRelationSetIn(peer)}
		emit(scratch)
	}
	for name := range record.PeerListCount {
		if peers := a.GetPeerList(name); len(peers) > 0 {
			*scratch = record.Record{Kind: record.KindPeerList, Account: a.id, PeerList: record.PeerListChange{List: name, KeptCount: len(peers), Peers: peers}}
			emit(scratch)
		}
	}
}

func (a *Account) estimateContactBytes() (byteCount int64) {
	for name := range record.PeerListCount {
		if peers := a.GetPeerList(name); len(peers) > 0 {
			byteCount += SettingSize + 8*int64(len(peers))
		}
	}
	return byteCount + a.data.getRelationBytes()
}

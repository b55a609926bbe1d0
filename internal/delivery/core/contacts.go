package core

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// openWrittenToLength bounds record.ListWrittenTo under message.AcceptAnyone, where it only keeps answers unmarked. Nearly
// every active account has such a list, so its length counts for a large relay's memory.
const openWrittenToLength = 2 * message.MaxRecipients

// ChangeRelation is RestoreRelation for a choice that is made now.
func (l *EventLog) ChangeRelation(now clock.Instant, owner *Account, peer identity.AccountID, relation record.Relation) {
	l.RestoreRelation(now, owner, peer, relation, l.GetIncarnation(owner))
}

// RestoreRelation applies a choice from the incarnation setIn. It sets BlockedIn only where a later home may exist: after
// a move or a data loss.
func (l *EventLog) RestoreRelation(now clock.Instant, owner *Account, peer identity.AccountID, relation record.Relation, setIn protocol.Incarnation) {
	change := record.Record{Kind: record.KindBlock, Peer: peer, Relation: relation, SetIn: setIn}
	if relation == record.RelationBlocked && (owner.Home().MoveCounter > 0 || l.Log.DataLossGeneration() > 0) {
		change.BlockedIn = l.GetIncarnation(owner)
	}
	l.AppendSetting(now, owner, &change, true)
}

// AllowAnswer must precede the record of a message from sender to recipient, and shares its commit. It appends a record only
// for a stranger, or an entry that is halfway to being dropped. So the list has at least its last half of recipients.
func (l *EventLog) AllowAnswer(now clock.Instant, sender *Account, recipient identity.AccountID) {
	keptCount := record.MaxPeerListLength
	if sender.Policy().Accept == message.AcceptAnyone {
		keptCount = openWrittenToLength
	}
	if sender.HasWrittenTo(recipient, keptCount/2) || recipient == sender.ID() ||
		sender.GetRelation(recipient) != record.RelationNone || l.isFollowing(sender, recipient) {
		return
	}
	change := &l.peerListRecord
	change.Kind, change.PeerList.List, change.PeerList.KeptCount = record.KindPeerList, record.ListWrittenTo, keptCount
	change.PeerList.Peers = append(change.PeerList.Peers[:0], record.NewPeerPrefix(recipient))
	l.AppendSetting(now, sender, change, false)
}

func (l *EventLog) isFollowing(follower *Account, followee identity.AccountID) bool {
	active := l.Epochs.Active
	index, found := active.Snapshot.FindID(followee)
	location := follower.Locate(active)
	return found && location.Key != nil && l.rows.IsFollowing(active.Snapshot, location.Index, index)
}

// ForgetWrittenTo undoes AllowAnswer.
func (l *EventLog) ForgetWrittenTo(now clock.Instant, owner *Account, peer identity.AccountID) {
	list, prefix := owner.GetPeerList(record.ListWrittenTo), record.NewPeerPrefix(peer)
	if slices.Contains(list, prefix) {
		list = slices.DeleteFunc(slices.Clone(list), func(listed record.PeerPrefix) bool { return listed == prefix })
		l.AppendSetting(now, owner, &record.Record{Kind: record.KindPeerList, PeerList: record.PeerListChange{List: record.ListWrittenTo, KeptCount: len(list), Peers: list}}, true)
	}
}

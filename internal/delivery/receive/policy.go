package receive

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// maxScannedEntries bounds the work of countUnread.
const maxScannedEntries = 1 << 14

// isStranger reports whether the recipient neither follows the sender, nor has allowed it or written to it.
func (r *Receiver) isStranger(from *Source) bool {
	recipient, sender := from.recipient, from.sender
	return sender != recipient.ID() && !recipient.HasWrittenTo(sender, record.MaxPeerListLength) &&
		recipient.GetRelation(sender) != record.RelationAllowed && !r.isFollowed(from)
}

// isFollowed reports whether the recipient follows the sender in the active epoch, or in the
// request's if that is later: a relay that returns or activates late receives before it has caught up.
func (r *Receiver) isFollowed(from *Source) bool {
	held := r.epochs.GetActive()
	if held == nil {
		return true
	}
	if from.epochNumber > held.Number {
		held = cmp.Or(r.epochs.FindByNumber(from.epochNumber), held)
	}
	if binding := from.route.binding; from.route.local == nil && binding.Epoch == held.Tag {
		return r.rows.IsFollowing(held.Snapshot, binding.Recipient, binding.Sender)
	}
	senderIndex, hasSender := held.Snapshot.FindID(from.sender)
	recipientIndex, hasRecipient := held.Snapshot.FindID(from.recipient.ID())
	return hasSender && hasRecipient && r.rows.IsFollowing(held.Snapshot, recipientIndex, senderIndex)
}

// refusesSender reports whether the operator or the recipient blocks the sender, or the recipient refuses it as a stranger.
func (r *Receiver) refusesSender(from *Source) bool {
	return r.state.OperatorBlocks().Contains(from.sender) || from.recipient.GetRelation(from.sender) == record.RelationBlocked ||
		from.recipient.Policy().Accept == message.AcceptFollowed && r.isStranger(from)
}

// isRequest reports whether a message of the sender counts against message.MaxRequestMessages.
func (r *Receiver) isRequest(from *Source) bool {
	return from.recipient.Policy().Accept == message.AcceptRequests && r.isStranger(from)
}

// exceedsStrangerQuota reports whether the sender must wait for an acknowledgement, or until it is allowed.
func (r *Receiver) exceedsStrangerQuota(from *Source, pair *dedup.Pair) bool {
	quota := int(cmp.Or(int64(from.recipient.Policy().StrangerQuota), int64(r.limits.StrangerMessages)))
	return r.isRequest(from) && countRequests(from) >= message.MaxRequestMessages ||
		int(pair.UnreadCount()) >= quota && r.isStranger(from) && countUnread(from, pair) >= quota
}

func countRequests(from *Source) (count int) {
	prefix := record.NewPeerPrefix(from.sender)
	for _, listed := range from.recipient.GetPeerList(record.ListRequests) {
		if listed == prefix {
			count++
		}
	}
	return count
}

// recordRequest follows the record of a message for which isRequest is true.
func (r *Receiver) recordRequest(now clock.Instant, from *Source) {
	r.host.AppendRecord(now, &record.Record{Kind: record.KindPeerList, Account: from.recipient.ID(), PeerList: record.PeerListChange{
		List: record.ListRequests, KeptCount: record.MaxPeerListLength, Peers: []record.PeerPrefix{record.NewPeerPrefix(from.sender)},
	}})
}

// countUnread returns the number of the pair's messages that no token has acknowledged. The result can be too high if the
// mailbox has over maxScannedEntries both of those and of the others.
func countUnread(from *Source, pair *dedup.Pair) int {
	var acknowledged protocol.Sequence
	for token := range from.recipient.HeldTokens {
		acknowledged.RaiseTo(token.Acknowledged.Events)
	}
	entries, unread := from.recipient.Entries(), from.recipient.GetEntriesAfter(acknowledged)
	if len(unread) <= min(len(entries)/2, maxScannedEntries) {
		return countEntries(unread, pair)
	}
	return int(pair.UnreadCount()) - countEntries(entries[:min(len(entries)-len(unread), maxScannedEntries)], pair)
}

func countEntries(entries []mailbox.Entry, pair *dedup.Pair) (count int) {
	for index := range entries {
		if entries[index].Pair == pair.Slot {
			count++
		}
	}
	return count
}

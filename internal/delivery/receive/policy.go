package receive

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
)

// isStranger reports whether the recipient does not follow the sender in the active epoch, or in the
// request's if that is later: a relay that returns or activates late receives before it has caught up.
func (r *Receiver) isStranger(from *Source) bool {
	recipient, sender := from.recipient, from.sender
	if r.epochs.GetActive() == nil || sender == recipient.ID() {
		return false
	}
	snapshot := r.epochs.GetActive().Snapshot
	if from.epochNumber > r.epochs.GetActive().Number {
		snapshot = cmp.Or(r.epochs.FindByNumber(from.epochNumber), r.epochs.GetActive()).Snapshot
	}
	senderIndex, hasSender := snapshot.FindID(sender)
	recipientIndex, hasRecipient := snapshot.FindID(recipient.ID())
	if !hasSender || !hasRecipient {
		return true
	}
	_, isFollowed := slices.BinarySearch(r.rows.ReadFollows(snapshot, recipientIndex), senderIndex)
	return !isFollowed
}

// refusesSender reports whether the recipient blocks the sender, or refuses it as a stranger.
func (r *Receiver) refusesSender(from *Source) bool {
	return from.recipient.IsBlocked(from.sender) || from.recipient.Policy().RefusesStrangers && r.isStranger(from)
}

// exceedsStrangerQuota reads the follow graph only for a pair that has reached the quota.
func (r *Receiver) exceedsStrangerQuota(from *Source, pair *dedup.Pair) bool {
	quota := cmp.Or(int64(from.recipient.Policy().StrangerQuota), int64(r.limits.StrangerMessages))
	return int64(pair.UnreadCount()) >= quota && r.isStranger(from)
}

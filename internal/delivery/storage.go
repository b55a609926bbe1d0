package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// minHistoryShare is the least result of getHistoryShare.
const minHistoryShare = 64

// smallMessageSize is the size in bytes of a message that fits any account's reserve.
const smallMessageSize = 1 << 10

var (
	errStorageFull    = message.RefuseTemporarily(message.CodeOverloaded, "the relay's storage is full or behind")
	errImportTooLarge = message.RefuseTemporarily(message.CodeOverloaded, "the relay's storage has no room for this account; "+
		"if its replicas are the limit, it now looks for larger ones, so repeat this; otherwise free disk space, raise replica.max_log_bytes or delivery.total_mailbox_bytes, or redirect the export")
	errOwnEvents = message.RefuseTemporarily(message.CodeOverloaded, "this account has too many unacknowledged events; acknowledge them with each of its tokens")
	errOwnShare  = message.RefuseTemporarily(message.CodeOverloaded, "this account's recent and undelivered messages fill its share of the relay's storage")
)

// storage decides how much of the log each account may use.
type storage struct {
	*environment
	outbox    *outbox
	compactor *compactor
}

// getTotalLimit gives live data half of the log's capacity, so that compaction has space and copies a byte about once.
func (s *storage) getTotalLimit() int64 {
	return min(s.limits.TotalMailboxBytes, s.log.GetCapacity()/2-s.compactor.estimateIndexBytes())
}

// getAllowance returns how much an account may store of received messages, and separately of all else.
func (s *storage) getAllowance() int64 {
	return s.state.GetAllowance(s.getTotalLimit())
}

// isOversized reports whether a message of size bytes must wait for space. An account's last message may exceed
// its allowance, but not once the total is at its limit: many small accounts would then fill the log.
func (s *storage) isOversized(size int, allowance int64) bool {
	return int64(size) > max(allowance, smallMessageSize) && s.state.TotalUsage().Sum() >= s.getTotalLimit()
}

// GetImportBudget returns how many bytes, as GetStoredBytes counts them, imports may add.
func (s *storage) GetImportBudget() int64 {
	if !s.log.HasFreeSpace() {
		return -1
	}
	return s.getTotalLimit() - s.state.TotalUsage().Sum()
}

// ReclaimImportSpace must follow a refusal for lack of GetImportBudget. The log then compacts, and looks for larger replicas.
func (s *storage) ReclaimImportSpace(now clock.Instant) { s.reclaimSpace(now) }

// fitsImport reports whether an import of owner may go on with a piece of pieceSize bytes. An account of any size
// fits within the total limit, and beyond that only one that its reserve could hold.
func (s *storage) fitsImport(owner *account, pieceSize int) bool {
	return int64(pieceSize) <= max(s.GetImportBudget(), s.getAllowance()-owner.Usage().Sum())
}

// checkStorage returns an error if owner cannot store one more message for recipient. Messages with auto-retry
// can stay for days, so they leave half of a share to the account's others.
func (s *storage) checkStorage(now clock.Instant, owner *account, recipient identity.AccountID, size int, hasAutoRetry bool) (isInSecondShare bool, err error) {
	eventBytes, allowance := owner.Usage()[quota.ClassOwn], s.getAllowance()
	historyBytes := int64(max(0, s.state.History().CountEntries(owner.Index())-s.getHistoryShare())) * historyEntrySize
	fitsShare := func(messageBytes int64) bool {
		return eventBytes < s.limits.MailboxBytes && eventBytes+historyBytes+messageBytes < allowance && (!hasAutoRetry || 2*messageBytes < allowance)
	}
	retainedBytes := owner.Usage()[quota.ClassRetained] + owner.getVolatile().sending.submissions.estimateQueuedCharge()
	refusal, cause := errOwnShare, s.counters.refusedStorage
	switch {
	case !s.log.HasFreeSpace() || s.isOversized(size, allowance) || historyBytes > 0 && s.state.History().Len() >= s.limits.MaxHistoryMessages:
		refusal = errStorageFull
	case fitsShare(retainedBytes):
		return false, nil
	case fitsShare(s.outbox.measureSecondShare(owner, recipient, allowance)):
		return true, nil
	case eventBytes >= min(retainedBytes+historyBytes, s.limits.MailboxBytes, allowance):
		refusal, cause = errOwnEvents, s.counters.refusedMailbox
	}
	cause.Increment()
	s.reclaimSpace(now)
	return false, refusal
}

// reclaimSpace follows a refusal. No timer would, because nothing is appended to a full log.
func (s *storage) reclaimSpace(now clock.Instant) {
	s.log.RequestCapacity()
	s.outbox.expireOutbox(now)
	s.compactor.checkCompaction(now)
}

func (s *storage) getMailboxLimit() int64 { return min(s.limits.MailboxBytes, s.getAllowance()) }

// isMailboxFull reports whether the sender of pair has used up its share of the recipient's mailbox.
func (s *storage) isMailboxFull(recipient *state.Account, pair *dedup.Pair, size int) bool {
	limit := s.getMailboxLimit()
	isFull := admission.ExceedsShare(pair.UnreadBytes, recipient.Usage()[quota.ClassReceived], limit) || s.isOversized(size, limit)
	if isFull {
		s.log.RequestCapacity()
	}
	return isFull
}

// getHistoryShare returns how many statuses and idempotency keys an account has free of charge. Together
// those take up to an eighth of the log's capacity.
func (s *storage) getHistoryShare() int {
	totalCount := int(min(int64(s.limits.HistoryMessages), s.log.GetCapacity()/8/historyEntrySize))
	return max(minHistoryShare, totalCount/max(1, s.state.HostedCount()))
}

// StorageUse is what one account stores, with the overhead that byte limits count for each item.
type StorageUse struct {
	Account string // see epochSet.getName
	// ReceivedBytes is for unacknowledged messages, and OtherBytes for all else.
	ReceivedBytes, OtherBytes int64
	// IsFull says that the relay refuses at least the account's busiest sender, or the account itself.
	IsFull bool
}

// ListLargestAccounts returns up to count of the accounts that store the most, largest first.
func (s *storage) ListLargestAccounts(count int) (uses []StorageUse) {
	if !s.isPromoted() {
		return nil
	}
	for _, holder := range s.state.ListLargestAccounts(count) {
		received := holder.Usage[quota.ClassReceived]
		other := holder.Usage.Sum() - received
		uses = append(uses, StorageUse{s.epochs.getName(holder.Account), received, other, max(2*received, other) >= s.getMailboxLimit()})
	}
	return uses
}

// GetStoredBytes returns what an account stores.
func (s *storage) GetStoredBytes(id identity.AccountID) int64 {
	if found := s.findAccount(id); found != nil {
		return found.Usage().Sum()
	}
	return 0
}

package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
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
	errLeaving        = message.RefuseTemporarily(message.CodeNotReady, "the account's shard is changing its leader; repeat the request")
	errImportTooLarge = message.RefuseTemporarily(message.CodeOverloaded, "the relay's storage has no room for this account; "+
		"if its replicas are the limit, it now looks for larger ones, so repeat this; otherwise free disk space, raise replica.max_log_bytes or delivery.total_mailbox_bytes, or redirect the export")
	errHistoryTooLarge = message.RefuseTemporarily(message.CodeOverloaded, "the relay's storage has no room for this account's history; histories may take a quarter of the log's capacity. "+
		"If its replicas are the limit, it now looks for larger ones, so repeat this; otherwise free disk space, raise replica.max_log_bytes, or redirect the export")
	errOwnHistory = message.RefuseTemporarily(message.CodeOverloaded, "this account's history and mailbox fill its shares of the relay's storage; delete conversations, or lower history_days")
	errOwnLists   = message.RefuseTemporarily(message.CodeOverloaded, "this account's block and allow lists fill its share of the relay's storage")
	errOwnEvents  = message.RefuseTemporarily(message.CodeOverloaded, "this account has too many unacknowledged events; acknowledge them with each of its tokens")
)

// storage decides how much of the log each account may use.
type storage struct {
	*core.Environment
	sender        *send.Sender
	compactor     *compactor
	transcriptLog *core.TranscriptLog
}

// getMailCapacity gives half of the log's capacity to mail, the indexes and what the transcripts hold beyond their budget, so
// that compaction has space. Those are bounded by parts of the capacity, but that can drop, so mail keeps an eighth in any case.
func (s *storage) getMailCapacity() int64 {
	capacity := s.Log.GetCapacity()
	return max(capacity/8, capacity/2-s.compactor.estimateIndexBytes()+min(0, s.transcriptLog.GetFreeBytes()))
}

func (s *storage) getTotalLimit() int64 { return min(s.Limits.TotalMailboxBytes, s.getMailCapacity()) }

// getDeletionBudget returns how many bytes the deletion of a conversation may add to a transcript. Beyond the budget of all
// transcripts, that is up to half as much again, and at most half of what mail has free.
func (s *storage) getDeletionBudget() int64 {
	freeBytes := s.transcriptLog.GetFreeBytes()
	return min(freeBytes+s.transcriptLog.GetBudget()/2, max(0, freeBytes)+max(0, s.getMailCapacity()-s.State.GetStoredBytes())/2)
}

// getAllowance returns how much an account may store of received messages, and separately of all else.
func (s *storage) getAllowance() int64 {
	return s.State.GetAllowance(s.getTotalLimit(), false)
}

// getOwnerAllowance is getAllowance for the events of owner. Those that its history has no space for stay in the mailbox
// for days, so all such accounts together leave half of the shared space to the others.
func (s *storage) getOwnerAllowance(owner *core.Account) int64 {
	if owner.Policy().HistoryDays == 0 {
		return s.getAllowance()
	}
	return min(s.getAllowance(), max(0, s.transcriptLog.GetFreeShare(owner))+s.State.GetAllowance(s.getTotalLimit(), true))
}

// isOversized reports whether a message of size bytes must wait for space. An account's last message may exceed
// its allowance, but not once the total is at its limit: many small accounts would then fill the log.
func (s *storage) isOversized(size int, allowance int64) bool {
	return int64(size) > max(allowance, smallMessageSize) && s.State.GetStoredBytes() >= s.getTotalLimit()
}

// GetImportBudget returns how many bytes, as GetStoredBytes counts them, imports may add if one of their accounts hasHistory.
func (s *storage) GetImportBudget(hasHistory bool) int64 {
	if !s.Log.HasFreeSpace() {
		return -1
	}
	budget := s.getTotalLimit() - s.State.GetStoredBytes()
	if hasHistory {
		return min(budget, s.transcriptLog.GetFreeBytes())
	}
	return budget
}

// ReclaimImportSpace must follow a refusal for lack of GetImportBudget. The log then compacts, and looks for larger replicas.
func (s *storage) ReclaimImportSpace(now clock.Instant) { s.reclaimSpace(now) }

// fitsImport reports whether an import of owner may go on with a piece of pieceSize bytes. An account of any size
// fits within the total limit, and beyond that only one that its reserve could hold.
func (s *storage) fitsImport(owner *core.Account, pieceSize int) bool {
	return int64(pieceSize) <= max(s.GetImportBudget(false), s.getAllowance()-owner.Usage().Sum())
}

// CheckStorage returns an error if owner cannot store one more message for recipient. Messages with auto-retry
// can stay for days, so they leave half of a share to the account's others.
func (s *storage) CheckStorage(now clock.Instant, owner *core.Account, recipient identity.AccountID, size int, hasAutoRetry bool) (isInSecondShare bool, err error) {
	eventBytes, allowance := owner.Usage()[quota.ClassOwn], s.getOwnerAllowance(owner)
	historyBytes := int64(max(0, s.State.History().CountEntries(&owner.Account)-s.getHistoryShare())) * historyEntrySize
	fitsShare := func(messageBytes int64) bool {
		return eventBytes < s.Limits.MailboxBytes && eventBytes+historyBytes+messageBytes < allowance && (!hasAutoRetry || 2*messageBytes < allowance)
	}
	retainedBytes := owner.Usage()[quota.ClassRetained] + send.EstimateQueuedCharge(owner)
	refusal, cause := send.ErrOwnShare, s.Counters.RefusedStorage
	switch {
	case !s.Log.HasFreeSpace() || s.isOversized(size, allowance) || historyBytes > 0 && s.State.History().Len() >= s.Limits.MaxHistoryMessages:
		if refusal = s.selectSpaceRefusal(); refusal == errLeaving {
			cause = s.Counters.RefusedNotReady
		}
	case fitsShare(retainedBytes):
		return false, nil
	case fitsShare(s.sender.MeasureSecondShare(owner, recipient, allowance)):
		return true, nil
	case eventBytes >= min(retainedBytes+historyBytes, s.Limits.MailboxBytes, allowance):
		refusal, cause = selectEventsRefusal(owner), s.Counters.RefusedMailbox
	}
	cause.Increment()
	s.reclaimSpace(now)
	return false, refusal
}

// selectSpaceRefusal explains a lack of space that concerns all accounts.
func (s *storage) selectSpaceRefusal() *message.Refusal {
	if s.Log.IsLeaving() {
		return errLeaving
	}
	return errStorageFull
}

// checkTokenEventSpace bounds the events of an owner who creates tokens and acknowledges nothing. The bound is above that of
// sends, so an account whose share is full can still add a device.
func (s *storage) checkTokenEventSpace(owner *core.Account) error {
	if owner.Usage()[quota.ClassOwn] >= 2*s.getMailboxLimit(owner)+int64(s.Limits.TokensPerAccount)*smallMessageSize {
		return selectEventsRefusal(owner)
	}
	return nil
}

func selectEventsRefusal(owner *core.Account) *message.Refusal {
	if owner.AwaitsHistorySpace() {
		return errOwnHistory
	}
	return errOwnEvents
}

// reclaimSpace follows a refusal. No timer would, because nothing is appended to a full log.
func (s *storage) reclaimSpace(now clock.Instant) {
	s.Log.RequestCapacity()
	s.sender.ExpireOutcomes(now)
	s.compactor.checkCompaction(now)
}

func (s *storage) getMailboxLimit(owner *core.Account) int64 {
	return min(s.Limits.MailboxBytes, s.getOwnerAllowance(owner))
}

// isMailboxFull reports whether the sender of pair has used up its share of the recipient's mailbox.
func (s *storage) isMailboxFull(recipient *state.Account, pair *dedup.Pair, size int) bool {
	limit := s.getMailboxLimit(core.ToAccount(recipient))
	isFull := admission.ExceedsShare(pair.UnreadBytes(), recipient.Usage()[quota.ClassReceived], limit) || s.isOversized(size, limit)
	if isFull {
		s.Log.RequestCapacity()
	}
	return isFull
}

// getHistoryShare returns how many statuses and idempotency keys an account has free of charge. Together
// those take up to an eighth of the log's capacity.
func (s *storage) getHistoryShare() int {
	totalCount := int(min(int64(s.Limits.HistoryMessages), s.Log.GetCapacity()/8/historyEntrySize))
	return max(minHistoryShare, totalCount/max(1, s.State.HostedCount()))
}

// StorageUse is what one account stores, with the overhead that byte limits count for each item.
type StorageUse struct {
	Account string // see EpochSet.GetName
	// ReceivedBytes is for unacknowledged messages, and OtherBytes for all else.
	ReceivedBytes, OtherBytes int64
	// IsFull says that the relay refuses at least the account's busiest sender, or the account itself.
	IsFull bool
	// AwaitsHistorySpace says that acknowledgements free none of these bytes.
	AwaitsHistorySpace bool
}

// ListLargestAccounts returns up to count of the accounts that store the most, largest first.
func (s *storage) ListLargestAccounts(count int) (uses []StorageUse) {
	if !s.IsPromoted() {
		return nil
	}
	for _, holder := range s.State.ListLargestAccounts(count) {
		received := holder.Usage[quota.ClassReceived]
		other, owner := holder.Usage.Sum()-received, s.FindAccount(holder.Account)
		uses = append(uses, StorageUse{s.Epochs.GetName(holder.Account), received, other, max(2*received, other) >= s.getMailboxLimit(owner), owner.AwaitsHistorySpace()})
	}
	return uses
}

// GetStoredBytes returns what an account stores, with its transcript.
func (s *storage) GetStoredBytes(id identity.AccountID) int64 {
	if found := s.FindAccount(id); found != nil {
		return found.Usage().Sum() + found.Transcript().Usage().Bytes
	}
	return 0
}

// HasHistory reports whether a part of GetStoredBytes is the account's transcript.
func (s *storage) HasHistory(id identity.AccountID) bool {
	found := s.FindAccount(id)
	return found != nil && len(found.Transcript().Items()) > 0
}

// Shortages is what the storage refuses, apart from full mailboxes.
type Shortages struct {
	// WaitingCount accounts, such as WaitingAccount, have acknowledged events that their history has no space for.
	WaitingCount   int
	WaitingAccount string // see EpochSet.GetName
	RefusesPairs   bool   // of the recipients that exceed their reserve
}

// DescribeShortages returns the zero value unless the Engine is promoted.
func (s *storage) DescribeShortages() (shortages Shortages) {
	if !s.IsPromoted() {
		return shortages
	}
	shortages.WaitingCount, shortages.RefusesPairs = s.transcriptLog.WaitingCount, s.compactor.receiver.ExceedsPairBudget()
	for index := 0; shortages.WaitingCount > 0 && shortages.WaitingAccount == "" && index < len(s.State.Accounts()); index++ {
		if owner := s.GetAccount(index); owner.AwaitsHistorySpace() {
			shortages.WaitingAccount = s.Epochs.GetName(owner.ID())
		}
	}
	return shortages
}

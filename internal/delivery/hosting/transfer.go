package hosting

import (
	"encoding/binary"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	maxTransferBytes    = 24 << 10 // of the records in one request; above the size of any one, and exceeded only by one receipt
	maxTransfersPerStep = 16
	transferStepPause   = 20 * time.Millisecond
	minTransferInterval = 500 * time.Millisecond // doubles with each attempt
	maxTransferInterval = 16 * time.Second
)

// transferAgent sends pending transfers to their account's present home, as requests of the account to itself, and
// takes those of its former homes. Each account has one request in flight, and repeating one is harmless.
type transferAgent struct {
	*core.Environment
	queue    *transferQueue
	losses   *Salvager
	receiver *receive.Receiver
	network  forward.Sender
	sealer   *sealing.Sealer

	byCorrelationID map[uint64]*core.Account // of the requests in flight
}

// transferRequest is the volatile state of an account's requests.
type transferRequest struct {
	id           message.ID // of the request in flight, or zero
	endIndex     uint64     // follows its records
	home         record.Home
	attemptCount int
	retryAt      clock.Instant
	// confirmed is the state here when a later home last answered a request without records.
	confirmed record.Home
}

func (t *transferRequest) getCorrelationID() uint64 { return binary.LittleEndian.Uint64(t.id[:]) }

func (f *transferAgent) getTransferDeadline() clock.Instant {
	if f.State.CountSubset(state.SubsetTransferring) == 0 {
		return clock.Never
	}
	return f.queue.dueAt
}

func (f *transferAgent) sendDueTransfers(now clock.Instant) {
	if f.getTransferDeadline() > now {
		return
	}
	queue, transferCount := f.queue, 0
	queue.dueAt = clock.Never
	for _, owner := range f.ListAccounts(state.SubsetTransferring) {
		transfer := &getMoveState(owner).transfers.transfer
		if transfer.retryAt <= now && transferCount < maxTransfersPerStep {
			f.transferRecords(now, owner)
			transferCount++
		}
		queue.dueAt = min(queue.dueAt, max(transfer.retryAt, now.Add(transferStepPause)))
	}
}

// listNextRecords returns the records of one request, and the index that follows them. A send stays with its receipt.
func listNextRecords(a *core.Account) (records [][]byte, endIndex uint64) {
	byteCount := 0
	for _, stored := range a.PendingTransfers() {
		if byteCount += len(stored.Content) + binary.MaxVarintLen16; byteCount > maxTransferBytes && len(records) > 0 && !isReceiptOf(stored.Content, records[len(records)-1]) {
			break
		}
		records, endIndex = append(records, []byte(stored.Content)), stored.Index+1
	}
	return records, endIndex
}

func isReceiptOf(encoded string, encodedSend []byte) bool {
	var receipt, sent record.Record
	return receipt.Decode([]byte(encoded)) == nil && sent.Decode(encodedSend) == nil &&
		salvage.IsReceipt(&receipt.Event) && sent.Event.Type == record.TypeSent && sent.Event.ID == receipt.Event.ID
}

func (f *transferAgent) transferRecords(now clock.Instant, owner *core.Account) {
	if owner.IsServed() && f.Log.HasFreeSpace() {
		f.losses.takeOwnTransfers(now, owner)
		return
	}
	records, endIndex := listNextRecords(owner)
	f.sendTransfer(now, owner, records, endIndex)
}

// findTransferKey returns the key and binding of the account's requests to itself in held, or a zero key.
func findTransferKey(owner *core.Account, held *epoch.Epoch) (key sealing.Key, binding sealing.Binding) {
	if held == nil {
		return key, binding
	}
	index, found := held.Snapshot.FindID(owner.ID())
	if !found {
		return key, binding
	}
	listed := held.Snapshot.PublicKey(index)
	if private := owner.FindKey(listed); private != nil {
		key = deriveTransferKey(private)
	}
	for _, kept := range owner.TransferKeys() {
		if kept.PublicKey == listed {
			key = kept.PairKey
		}
	}
	return key, sealing.Binding{Epoch: held.Tag, Sender: index, Recipient: index}
}

// sendTransfer makes one attempt, if the active epoch lists a key that can seal it.
func (f *transferAgent) sendTransfer(now clock.Instant, owner *core.Account, records [][]byte, endIndex uint64) {
	transfer := &getMoveState(owner).transfers.transfer
	if transfer.id.IsZero() || transfer.endIndex != endIndex || transfer.home != owner.Home() {
		delete(f.byCorrelationID, transfer.getCorrelationID())
		binary.LittleEndian.PutUint64(transfer.id[:], f.Random.Uint64())
		binary.LittleEndian.PutUint64(transfer.id[8:], f.Random.Uint64())
		transfer.endIndex, transfer.home, transfer.attemptCount, f.byCorrelationID[transfer.getCorrelationID()] = endIndex, owner.Home(), 0, owner
	}
	transfer.retryAt = now.Add(min(minTransferInterval<<min(transfer.attemptCount, 8), maxTransferInterval))
	transfer.attemptCount++
	key, binding := findTransferKey(owner, f.Epochs.Active)
	if key.IsZero() {
		return
	}
	request := protocol.Transfer{ID: transfer.id, FormerMoveCounter: owner.Home().MoveCounter, Records: records}
	if len(owner.Keys()) > 0 {
		request.LatestKey = owner.Keys()[len(owner.Keys())-1].Public()
	}
	f.network.Send(now, forward.Request{
		Service: forward.ServiceDelivery, Epoch: f.Epochs.Active, Target: binding.Recipient, RequestID: transfer.getCorrelationID(),
		VaryPath: transfer.attemptCount > 1, Variation: uint16(transfer.attemptCount), Payload: f.sealer.SealRequest(key, binding, request.Append(nil)),
	})
}

// handleReply reports whether CorrelationID is that of a transfer.
func (f *transferAgent) handleReply(now clock.Instant, correlationID uint64, payload []byte) (isTransfer bool) {
	if len(f.byCorrelationID) == 0 || f.byCorrelationID[correlationID] == nil {
		return false
	}
	owner := f.byCorrelationID[correlationID]
	tag, sealed, err := sealing.ParseReply(payload)
	if err != nil { // such as a busy reply
		return true
	}
	key, binding := findTransferKey(owner, f.Epochs.FindByTag(tag))
	if key.IsZero() { // the account was discarded, or the epoch dropped, after the request
		f.Counters.LateReplies.Increment()
		return true
	}
	plaintext, err := f.sealer.OpenReply(key, binding, sealed)
	transfer, reply := &getMoveState(owner).transfers.transfer, &f.Buffers.Reply
	if err != nil || reply.Decode(plaintext) != nil {
		f.Counters.Unauthentic.Increment()
	} else if slices.Contains(reply.Answers, protocol.Answer{ID: transfer.id, Verdict: protocol.VerdictDelivered}) {
		delete(f.byCorrelationID, correlationID)
		f.queue.releaseTransfers(now, owner, transfer.endIndex)
		if transfer.endIndex == 0 {
			transfer.confirmed = transfer.home
		}
		if transfer.confirmed == owner.Home() && AwaitsImport(owner) {
			f.losses.accounts.setConfirmedMoveCounter(now, owner, owner.Home().MoveCounter+1)
		}
		*transfer, f.queue.dueAt = transferRequest{confirmed: transfer.confirmed}, 0
	}
	return true
}

// receiveTransfer answers only a former home of the recipient, and only once the records are committed.
func (f *transferAgent) receiveTransfer(now clock.Instant, from *receive.Source, transfer *protocol.Transfer) {
	owner, records := core.ToAccount(from.Recipient()), make([]record.Record, len(transfer.Records))
	for index, encoded := range transfer.Records {
		if late := &records[index]; late.Decode(encoded) != nil || !late.IsExportOf(owner.ID()) {
			f.Counters.Malformed.Increment()
			return
		}
	}
	if from.Sender() != owner.ID() || owner.Home().MoveCounter <= transfer.FormerMoveCounter || len(records) > 0 && !f.Log.HasFreeSpace() {
		return
	}
	if len(records) == 0 && transfer.LatestKey != (identity.PublicKey{}) && owner.FindKey(transfer.LatestKey) == nil {
		return
	}
	for index := range records {
		f.losses.takeTransferred(now, owner, &records[index], true)
	}
	f.receiver.ConfirmTransfer(now, from, transfer.ID)
}

// ProbeNewHome reports whether a home with a higher move counter and the latest key has answered for a retired account,
// and otherwise asks again. canProbe is false if the active epoch lists none of the account's keys.
func (m *Mover) ProbeNewHome(now clock.Instant, id identity.AccountID) (hasAnswered, canProbe bool) {
	return m.transferAgent.probeNewHome(now, id)
}

func (f *transferAgent) probeNewHome(now clock.Instant, id identity.AccountID) (hasAnswered, canProbe bool) {
	owner := f.FindAccount(id)
	if !f.IsPromoted() || owner == nil || !mayHaveLaterHome(owner) {
		return false, false
	}
	transfer := &getMoveState(owner).transfers.transfer
	if key, _ := findTransferKey(owner, f.Epochs.Active); key.IsZero() {
		return false, false
	}
	if transfer.confirmed != owner.Home() {
		records, endIndex := listNextRecords(owner)
		f.sendTransfer(now, owner, records, endIndex)
	}
	return transfer.confirmed == owner.Home(), true
}

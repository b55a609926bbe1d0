package accounts

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// transferWaitTimeout is how long a command waits for a transfer of its account before it is refused.
const transferWaitTimeout = 15 * time.Second

// operation is the change of an account's keys, home or shard that is in progress.
type operation uint8

const (
	operationNone operation = iota
	operationCreating
	operationRotatingKey
	operationChangingHandle
	operationExporting // until the account is retired; writing the file excludes nothing but another export
	operationImporting
	operationCancellingImport
	operationRebalancing
	operationRemoving
	operationResolvingQuarantine
	operationReconciling
)

// isTransfer reports whether the duration of o grows with the account's data. Any other ends within a few commit timeouts.
func (o operation) isTransfer() bool { return o == operationImporting || o == operationRebalancing }

// operationTable has the operation of each account that has one.
type operationTable map[identity.AccountID]operation

// begin waits for the account's present operation. Unless it returns an error, the caller must call end.
func (table operationTable) begin(t *Task, id identity.AccountID, next operation) error {
	for !t.waitUntil(transferWaitTimeout, func() bool { return table[id] == operationNone }) {
		if t.isCancelled() {
			return errCancelled
		} else if table[id].isTransfer() {
			return refuseTransferring(id)
		}
	}
	table[id] = next
	return nil
}

func refuseTransferring(id identity.AccountID) error {
	return message.RefuseTemporarily(message.CodeNotReady, "account %s is being imported, or moved between shards or relays", id)
}

// beginUnlessTransferring is begin, but returns false at once if the account is in a transfer.
func (table operationTable) beginUnlessTransferring(t *Task, id identity.AccountID, next operation) bool {
	t.waitUntil(noTimeout, func() bool { return table[id] == operationNone || table[id].isTransfer() })
	if table[id] != operationNone {
		return false
	}
	table[id] = next
	return true
}

func (table operationTable) end(id identity.AccountID) { delete(table, id) }

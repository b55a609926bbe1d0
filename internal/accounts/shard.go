package accounts

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// Shard gives a Coordinator access to one node of its relay. Both methods exclude all other users of the node.
type Shard interface {
	// RunStep calls input, and has the node advance afterwards.
	RunStep(input func(now clock.Instant, n *node.Node))
	// ReadNode calls read, which must cause no work. Offloaded work may call it too.
	ReadNode(read func(n *node.Node))
}

// shard is a running Shard, and what the Coordinator keeps for it.
type shard struct {
	driver    Shard
	scheduler *scheduler
	index     int
	tag       identity.RelayTag

	isReplayed           bool
	outdatedAccounts     []identity.AccountID // the queue of reconcileOutdatedAccounts
	pendingCreationCount int                  // of accounts that are assigned to the shard, and not placed yet
}

// runStep does nothing for the deferred calls of a task that Close ends.
func (s *shard) runStep(input func(now clock.Instant, n *node.Node)) {
	if !s.scheduler.isClosed {
		s.driver.RunStep(input)
	}
}

// readValue returns the result of read for the node of s.
func readValue[T any](s *shard, read func(n *node.Node) T) (value T) {
	s.driver.ReadNode(func(n *node.Node) { value = read(n) })
	return value
}

// commitResult runs start as a step of s, and waits until it calls done.
func commitResult[T any](t *Task, s *shard, start func(now clock.Instant, n *node.Node, done func(T, error))) (T, error) {
	return awaitResult(t, func(done func(T, error)) {
		s.runStep(func(now clock.Instant, n *node.Node) {
			n.DetectResume(now) // as before any request of a client
			start(now, n, done)
		})
	})
}

// commitChange is commitResult for a call without a result.
func (s *shard) commitChange(t *Task, start func(now clock.Instant, n *node.Node, done func(error))) error {
	_, err := commitResult(t, s, func(now clock.Instant, n *node.Node, done func(struct{}, error)) {
		start(now, n, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// awaitCommit returns once the records so far are committed.
func (s *shard) awaitCommit(t *Task) error {
	return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { n.Delivery.AwaitCommit(now, done) })
}

// checkCommits returns an error if the log cannot commit, so that a command is refused before it changes anything.
func (s *shard) checkCommits(t *Task) error {
	return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { n.CommitBarrier(now, done) })
}

// readCommitted returns the result of read once the settings of account id that it may reflect are committed.
func readCommitted[T any](t *Task, s *shard, id identity.AccountID, read func(*delivery.Engine, identity.AccountID) (T, error)) (result T, err error) {
	isUncommitted := readValue(s, func(n *node.Node) bool {
		result, err = read(n.Delivery, id)
		return err == nil && n.Delivery.HasUncommittedChange(id, message.ID{})
	})
	if isUncommitted {
		err = s.awaitCommit(t)
	}
	return result, err
}

// waitUntil reports whether condition held within timeout.
func (s *shard) waitUntil(t *Task, timeout time.Duration, condition func(*node.Node) bool) bool {
	return t.pollUntil(timeout, func() bool { return readValue(s, condition) })
}

// waitUntilVerified waits for the check of the local log, before which a shard does not know what else it waits for.
func (s *shard) waitUntilVerified(t *Task) error {
	if !s.waitUntil(t, noTimeout, func(n *node.Node) bool { return !n.Replication.IsVerifying() }) {
		return errCancelled
	}
	return nil
}

func (s *shard) isReady() bool {
	return readValue(s, func(n *node.Node) bool { return n.CheckReady(s.scheduler.now) == nil })
}

func (s *shard) getHosting(id identity.AccountID) (hosting hosting.Hosting, isRetired bool) {
	s.driver.ReadNode(func(n *node.Node) {
		hosting, isRetired = n.Delivery.Accounts.GetHosting(id), n.Delivery.Accounts.IsRetired(id)
	})
	return hosting, isRetired
}

// findExport returns the latest export of an account. Its Destination is 0 unless s still holds the exported data.
func (s *shard) findExport(id identity.AccountID) (subject importcancel.Subject) {
	s.driver.ReadNode(func(n *node.Node) {
		subject.Account = id
		subject.Export, subject.Destination = n.Delivery.Accounts.FindExport(id)
		subject.ExportEpoch = n.Delivery.Moves.GetExportEpoch(id)
	})
	return subject
}

// beginExport retires an account, and returns once that is committed.
func (s *shard) beginExport(t *Task, id identity.AccountID, move message.Move) (message.Export, error) {
	return commitResult(t, s, func(now clock.Instant, n *node.Node, done func(message.Export, error)) {
		n.Delivery.Moves.BeginExport(now, id, move, done)
		n.WithdrawIfRetired(now, id)
	})
}

// readExport is message.Mover.ReadExport, and waits for the disk outside the node.
func (s *shard) readExport(t *Task, id identity.AccountID, offset uint64) (piece []byte, next uint64, err error) {
	load := readValue(s, func(n *node.Node) func() { return n.Delivery.Moves.FindExportLoad(id, offset) })
	_ = t.offload(func() error { load(); return nil }) // ReadExport reports a failed load
	s.runStep(func(now clock.Instant, n *node.Node) { piece, next, err = n.Delivery.Moves.ReadExport(now, id, offset) })
	return piece, next, err
}

func (s *shard) importPiece(t *Task, id identity.AccountID, piece []byte) error {
	return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.Moves.ImportPiece(now, id, piece, done)
	})
}

// finishImport activates an account whose pieces and keys are appended, and returns once that is committed.
func (s *shard) finishImport(t *Task, id identity.AccountID) error {
	return s.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.Moves.FinishImport(now, id, done)
		n.AnnounceAccount(now, id)
	})
}

// abortImport has no effect once the account is activated.
func (s *shard) abortImport(id identity.AccountID) {
	s.runStep(func(now clock.Instant, n *node.Node) { n.Delivery.Moves.AbortImport(now, id) })
}

// addKeys appends the keys of record that the log lacks.
func (s *shard) addKeys(record accountstore.Record) {
	s.runStep(func(now clock.Instant, n *node.Node) {
		for _, key := range appendAccountKeys(nil, record) {
			n.AddAccount(now, key)
		}
	})
}

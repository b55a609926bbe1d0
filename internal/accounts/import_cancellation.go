package accounts

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// destinationTimeout is how long a command waits for the answer of an export's destination.
const destinationTimeout = 10 * time.Second

// Destinations asks the relay that an export is for, as importcancel.Service does. Each method repeats its request
// until there is a final answer or stop is called, and then calls done on any goroutine.
type Destinations interface {
	RequestCancellation(subject importcancel.Subject, key *identity.PrivateKey, done func(importcancel.Answer)) (stop func())
	QueryImport(subject importcancel.Subject, done func(importcancel.Answer)) (stop func())
}

// askDestination stops request after destinationTimeout.
func askDestination(t *Task, request func(done func(importcancel.Answer)) (stop func())) importcancel.Answer {
	pending, done := newFuture[importcancel.Answer](t)
	stop := request(func(answer importcancel.Answer) { done(answer, nil) })
	t.waitUntil(destinationTimeout, pending.hasResult)
	stop()
	t.blockUntil(clock.Never, pending.hasResult)
	return pending.value
}

// obtainImportCancellation returns nil once the destination of subject, which is another relay, has promised never to import it.
// Silence proves nothing: a relay that is down or cut off may have imported the export, and confirmed messages.
func (c *Coordinator) obtainImportCancellation(t *Task, home *shard, subject importcancel.Subject) (err error) {
	hosting, _ := home.getHosting(subject.Account)
	listedKey := c.shards.findListedKey(subject.Account)
	keyIndex := slices.IndexFunc(hosting.Keys, func(key *identity.PrivateKey) bool { return key.Public() == listedKey })
	if keyIndex < 0 {
		return message.Refuse(message.CodeConflict, "relay %s has not confirmed that it never imported the earlier export of account %s, and cannot be asked, "+
			"because the active epoch lists none of the exported keys. If it did not import the file, add force", subject.Destination, subject.Account)
	}
	subject.RequestCount, err = commitResult(t, home, func(now clock.Instant, n *node.Node, done func(uint32, error)) {
		n.Delivery.Accounts.RecordCancellationRequest(now, subject.Account, subject.Export, done)
	})
	if err != nil {
		return err
	}
	switch askDestination(t, func(done func(importcancel.Answer)) func() {
		return c.config.Destinations.RequestCancellation(subject, hosting.Keys[keyIndex], done)
	}) {
	case importcancel.AnswerCancelled:
		return nil
	case importcancel.AnswerImported:
		return message.Refuse(message.CodeConflict, "relay %s has imported the earlier export of account %s; export the account from its present home", subject.Destination, subject.Account)
	case importcancel.AnswerDataLoss:
		return message.Refuse(message.CodeConflict, "relay %s has lost records that may hold its import of the earlier export of account %s; "+
			"import that export there, or add force, which voids the account's tokens", subject.Destination, subject.Account)
	case importcancel.AnswerTransferring:
		return message.Refuse(message.CodeConflict, "relay %s is importing account %s, or moving it between its shards; "+
			"once that has ended, export the account from there, or repeat this if the import has failed", subject.Destination, subject.Account)
	default:
		return message.Refuse(message.CodeConflict, "relay %s has not confirmed that it never imported the earlier export of account %s, so it may hold messages that this relay lacks; "+
			"it is down, or no peer of this relay has a link to it. Repeat this, or finish the move with a new export and then move the account on from there. "+
			"If that ID was wrong, or that relay never got the file or is gone for good, add force",
			subject.Destination, subject.Account)
	}
}

// CancelImports answers old homes that ask this relay never to import their exports.
func (c *Coordinator) CancelImports(t *Task, subjects []importcancel.Subject) []importcancel.Answer {
	answers := make([]importcancel.Answer, len(subjects))
	_ = runEach(t, subjects, func(t *Task, index int, subject importcancel.Subject) error { // which returns no error
		answers[index] = c.cancelImport(t, subject)
		return nil
	})
	return answers
}

func (c *Coordinator) cancelImport(t *Task, subject importcancel.Subject) importcancel.Answer {
	if !c.operations.beginUnlessTransferring(t, subject.Account, operationCancellingImport) { // a wait would delay the answers for all other accounts
		return importcancel.AnswerTransferring
	}
	defer c.operations.end(subject.Account)
	c.shards.shareLossEnd()
	first := c.shards.getFirst()
	switch {
	case !c.placement.isReconciled():
		return importcancel.AnswerNone
	case c.shards.mayHaveImported(subject):
		return importcancel.AnswerImported
	case readValue(first, func(n *node.Node) bool { return n.Delivery.Moves.MayHaveLostImport(subject.ExportEpoch) }):
		return importcancel.AnswerDataLoss
	}
	if err := first.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.Accounts.CancelImport(now, subject.Account, subject.Export, subject.RequestCount, done)
	}); err != nil {
		return importcancel.AnswerNone
	}
	return importcancel.AnswerCancelled
}

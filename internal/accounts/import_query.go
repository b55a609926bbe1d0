package accounts

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// An old home learns of no revocation at the new one. So it takes a token of an exported account only with
// evidence, from after the start of the request, that the export has not been imported.

// CheckNotImported returns nil if it has that evidence for the latest export of account id.
func (c *Coordinator) CheckNotImported(t *Task, id identity.AccountID) error {
	if err := c.waitUntilReconciled(t); err != nil {
		return err
	}
	home := c.shards.chooseShard(id)
	subject := home.findExport(id)
	var answer importcancel.Answer
	switch {
	case subject.Destination == 0:
		return refuseChangedExport(id)
	case c.isExportUnfinished(subject):
		return nil
	case c.shards.findIndex(subject.Destination) >= 0:
		answer = c.AnswerImportQueries(t, []importcancel.Subject{subject})[0]
	default:
		answer = askDestination(t, func(done func(importcancel.Answer)) func() { return c.config.Destinations.QueryImport(subject, done) })
	}
	// The destination may have lost its records. A cancelled search for a later home proves nothing.
	if answer == importcancel.AnswerNotImported && !c.hasLaterHome(t, home, subject, false) && !t.isCancelled() {
		return nil
	}
	refusal := message.Refuse(message.CodeForbidden, "this relay is not the home of the account any more: it has moved to relay %s", subject.Destination)
	if answer == importcancel.AnswerNone {
		refusal = message.Refuse(message.CodeForbidden, "account %s is exported to relay %s, which has not confirmed that it has not imported the file, so the token may have been revoked there; "+
			`repeat this once that relay is ready. If that ID was wrong, or that relay is of an earlier version or out of reach, this relay's operator can run "account export"`, id, subject.Destination)
	}
	refusal.MovedTo = subject.Destination
	return refusal
}

// AnswerImportQueries denies imports only after a commit, which fails in a process with an outdated state.
func (c *Coordinator) AnswerImportQueries(t *Task, subjects []importcancel.Subject) []importcancel.Answer {
	answers := make([]importcancel.Answer, len(subjects))
	if !c.placement.isReconciled() {
		return answers
	}
	for index, subject := range subjects {
		if c.shards.mayHaveImported(subject) {
			answers[index] = importcancel.AnswerImported
		}
	}
	if slices.Contains(answers, importcancel.AnswerNone) && c.shards.getFirst().checkCommits(t) == nil {
		for index, answer := range answers {
			answers[index] = cmp.Or(answer, importcancel.AnswerNotImported)
		}
	}
	return answers
}

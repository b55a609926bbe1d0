package relay

import (
	"cmp"
	"context"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/relay/renunciation"
)

// An old home learns of no revocation at the new one. So it takes a token of an exported account only with
// evidence, from after the start of the request, that the export has not been imported.

// checkNotImported implements api.Config.CheckNotImported.
func (a *administration) checkNotImported(ctx context.Context, id identity.AccountID) error {
	r := a.relay
	if err := r.waitUntilSettled(ctx); err != nil {
		return err
	}
	home := r.chooseShard(id)
	subject := home.findExport(id)
	var answer renunciation.Answer
	switch {
	case subject.Destination == 0:
		return message.RefuseTemporarily(message.CodeConflict, "the export state of account %s changed during this request", id)
	case a.isExportUnfinished(subject):
		return nil
	case r.findShardIndex(subject.Destination) >= 0:
		answer = r.answerImportQueries([]renunciation.Subject{subject})[0]
	default:
		querying, cancel := context.WithTimeout(ctx, renunciationTimeout)
		defer cancel()
		answer = r.renunciations.QueryImport(querying, subject)
	}
	if answer == renunciation.AnswerNotImported && !a.hasLaterHome(ctx, home, subject, false) { // the destination may have lost its records
		return nil
	}
	refusal := message.Refuse(message.CodeForbidden, "this relay is not the home of the account any more: it has moved to relay %s", subject.Destination)
	if answer == renunciation.AnswerNone {
		refusal = message.Refuse(message.CodeForbidden, "account %s is exported to relay %s, which has not confirmed that it has not imported the file, so the token may have been revoked there; "+
			`repeat this once that relay is ready. If that ID was wrong, or that relay is of an earlier version or out of reach, this relay's operator can run "account export"`, id, subject.Destination)
	}
	refusal.MovedTo = subject.Destination
	return refusal
}

// isExportUnfinished reports whether this process has retired the account, and has written no whole file of it since.
func (a *administration) isExportUnfinished(subject renunciation.Subject) bool {
	unfinished, _ := a.unfinishedExports.Load(subject.Account)
	return unfinished == subject
}

// answerImportQueries denies imports only after a commit, which fails in a process with an outdated state.
func (r *Relay) answerImportQueries(subjects []renunciation.Subject) []renunciation.Answer {
	answers := make([]renunciation.Answer, len(subjects))
	if r.checkSettled() != nil {
		return answers
	}
	for index, subject := range subjects {
		if r.mayHaveImported(subject) {
			answers[index] = renunciation.AnswerImported
		}
	}
	if slices.Contains(answers, renunciation.AnswerNone) && r.checkCommits(r.running, r.primary) == nil {
		for index, answer := range answers {
			answers[index] = cmp.Or(answer, renunciation.AnswerNotImported)
		}
	}
	return answers
}

package core

import (
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ChangeSubject is a retried or cancelled message of an account or, with the zero ID, the account's settings.
type ChangeSubject struct {
	Account identity.AccountID
	ID      message.ID
}

// NoteChange records that the latest urgent record has changed subject.
func (q *CommitQueues) NoteChange(subject ChangeSubject) {
	if q.changeEnds == nil {
		q.changeEnds = map[ChangeSubject]store.Position{}
	}
	q.changeEnds[subject] = q.UrgentEnd
}

func (q *CommitQueues) dropCommittedChanges(committed store.Position) {
	for subject, end := range q.changeEnds {
		if end <= committed {
			delete(q.changeEnds, subject)
		}
	}
	if len(q.changeEnds) == 0 {
		q.changeEnds = nil
	}
}

// GetChangeEnd returns the position at which the latest change of subject is committed, or 0 if it is known to be.
func (q *CommitQueues) GetChangeEnd(subject ChangeSubject) store.Position {
	return q.changeEnds[subject]
}

package delivery

import (
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// changeSubject is a retried or cancelled message of an account or, with the zero ID, the account's settings.
type changeSubject struct {
	account identity.AccountID
	id      message.ID
}

// noteChange records that the latest urgent record has changed subject.
func (q *commitQueues) noteChange(subject changeSubject) {
	if q.changeEnds == nil {
		q.changeEnds = map[changeSubject]store.Position{}
	}
	q.changeEnds[subject] = q.urgentEnd
}

func (q *commitQueues) dropCommittedChanges(committed store.Position) {
	for subject, end := range q.changeEnds {
		if end <= committed {
			delete(q.changeEnds, subject)
		}
	}
	if len(q.changeEnds) == 0 {
		q.changeEnds = nil
	}
}

// HasUncommittedChange implements message.Service.
func (e *Engine) HasUncommittedChange(account identity.AccountID, id message.ID) bool {
	end, isFound := e.events.commits.changeEnds[changeSubject{account, id}]
	return isFound && end > e.log.Committed()
}

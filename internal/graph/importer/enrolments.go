package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

const submissionsPerTask = 64

// enrolmentSchema pairs each record with the account that the publishing network authenticated
// as its submitter. Without that column, anyone could enrol a key for any account.
var enrolmentSchema = schema{
	columns:       []column{accountColumn, {"enrolment", []string{"enrollment", "record"}}},
	requiredCount: 2,
}

// submission is one row of the enrolments file.
type submission struct {
	lineNumber int
	ordinal    int32
	text       string
	record     enrolment.Record
	err        error
}

// readEnrolments gives each account the key of its latest record, which overrides the accounts file.
func (m *importer) readEnrolments(ctx context.Context) error {
	if m.options.EnrolmentsPath == "" {
		return nil
	}
	submissions, err := m.readSubmissions(ctx)
	if err != nil {
		return err
	}
	accounts := m.builder.Accounts()
	parallel.ForEachChunk(0, len(submissions), submissionsPerTask, func(_, start, end int) {
		for index := start; index < end && ctx.Err() == nil; index++ {
			submissions[index].verifyRecord(accounts[submissions[index].ordinal].ID)
		}
	})
	if err := ctx.Err(); err != nil {
		return err
	}
	latest := map[int32]*enrolment.Record{}
	for index := range submissions {
		current := &submissions[index]
		if current.err != nil {
			return fmt.Errorf("%s: %w", describePath(m.options.EnrolmentsPath), lineError{current.lineNumber, current.err})
		}
		if previous := latest[current.ordinal]; previous == nil || compareRecords(&current.record, previous) > 0 {
			latest[current.ordinal] = &current.record
			accounts[current.ordinal].PublicKey = current.record.PublicKey
		}
	}
	return nil
}

func (m *importer) readSubmissions(ctx context.Context) ([]submission, error) {
	var submissions []submission
	unknownCount := 0
	err := m.readTable(ctx, m.options.EnrolmentsPath, enrolmentSchema, func(row row) error {
		if ordinal, found := m.ordinals[normalizeHandle(row.values[0])]; found {
			submissions = append(submissions, submission{lineNumber: row.lineNumber, ordinal: ordinal, text: string(row.values[1])})
		} else {
			unknownCount++
		}
		return nil
	})
	if unknownCount > 0 {
		m.logf(m.options.EnrolmentsPath, "ignoring %d records of accounts that are not in the graph", unknownCount)
	}
	return submissions, err
}

func (s *submission) verifyRecord(submitter identity.AccountID) {
	if s.record, s.err = enrolment.Parse(s.text); s.err == nil && s.record.Account != submitter {
		s.err = errors.New("enrolment record was created for a different account")
	}
}

// compareRecords orders by time, then by key, so that the latest record does not depend on row order.
func compareRecords(a, b *enrolment.Record) int {
	return cmp.Or(cmp.Compare(a.IssuedAt, b.IssuedAt), bytes.Compare(a.PublicKey[:], b.PublicKey[:]))
}

package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

const submissionsPerTask = 64

// The columns of enrolmentSchema.
const (
	submitterColumn = iota
	recordColumn
	submittedColumn
)

// enrolmentSchema pairs each record with the account that the publishing network authenticated
// as its submitter. Without that column, anyone could enrol a key for any account.
var enrolmentSchema = schema{
	columns: []column{
		submitterColumn: accountColumn,
		recordColumn:    {"enrolment", []string{"enrollment", "record"}},
		submittedColumn: {"submitted", []string{"submittedat"}},
	},
	requiredCount: 2,
	handleCount:   1,
}

// submission is one row of the enrolments file.
type submission struct {
	lineNumber int
	handle     string
	ordinal    int32 // absent if no account has that handle
	text       string
	submitted  int64 // by the publisher's clock or counter; 0 without that column
	isInteger  bool  // submitted was written as a number, whose unit and origin are unknown
	record     enrolment.Record
	err        error
}

// readEnrolments gives each account the key of its current record, which overrides the accounts file.
func (m *importer) readEnrolments(ctx context.Context) error {
	if m.options.EnrolmentsPath == "" {
		return nil
	}
	submissions, err := m.readSubmissions(ctx)
	if err != nil {
		return err
	}
	parallel.ForEachChunk(0, len(submissions), submissionsPerTask, func(_, start, end int) {
		for index := start; index < end && ctx.Err() == nil; index++ {
			submissions[index].record, submissions[index].err = enrolment.Parse(submissions[index].text)
		}
	})
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := m.applySubmissions(submissions); err != nil {
		return fmt.Errorf("%s: %w", describePath(m.options.EnrolmentsPath), err)
	}
	return nil
}

func (m *importer) readSubmissions(ctx context.Context) ([]submission, error) {
	var submissions []submission
	spellings := spellingCheck{}
	err := m.readTable(ctx, m.options.EnrolmentsPath, enrolmentSchema, func(row row) (err error) {
		current := submission{
			lineNumber: row.lineNumber, handle: normalizeHandle(row.values[submitterColumn]), ordinal: absent, text: string(row.values[recordColumn]),
		}
		if spelling := row.getSpelling(); spelling != string(row.values[submitterColumn]) {
			return fmt.Errorf("%+q may be the account %q or another one; remove the padding, or put the handle in quotation marks", spelling, current.handle)
		}
		if err := spellings.addRow(row, current.handle); err != nil {
			return err
		}
		if ordinal, found := m.ordinals[current.handle]; found {
			current.ordinal = ordinal
		} else if err := checkEnrolmentHeader(row); err != nil {
			return err
		}
		if row.hasColumn(submittedColumn) {
			text := string(row.values[submittedColumn])
			current.isInteger = isInteger(text)
			current.submitted, err = parseSubmitted(text, m.options.SubmittedOffset)
		}
		submissions = append(submissions, current)
		return err
	})
	return submissions, err
}

func (m *importer) applySubmissions(submissions []submission) error {
	accounts := m.builder.Accounts()
	byAccount, unmatched := map[int32][]*submission{}, map[identity.AccountID]*submission{}
	unmatchedCount := 0
	for index := range submissions {
		switch current := &submissions[index]; {
		case current.ordinal == absent:
			unmatchedCount++
			if current.err == nil {
				unmatched[current.record.Account] = current
			}
		case current.err != nil:
			return lineError{current.lineNumber, current.err}
		case current.record.Account != accounts[current.ordinal].ID:
			return lineError{current.lineNumber, errors.New("enrolment record was created for a different account; " +
				"delete the row if a former holder of the handle submitted it, or else correct the account's id")}
		default:
			byAccount[current.ordinal] = append(byAccount[current.ordinal], current)
		}
	}
	for ordinal := range accounts {
		if err := assignKey(&accounts[ordinal], byAccount[int32(ordinal)], unmatched[accounts[ordinal].ID]); err != nil {
			return err
		}
	}
	if unmatchedCount > 0 {
		m.logf(m.options.EnrolmentsPath, "ignoring %d records of accounts that are not in the graph", unmatchedCount)
	}
	return nil
}

// assignKey takes the account's own submissions, and any record for it under an unknown handle.
// That one may be from before a rename or from an impostor, so it can be neither skipped nor used.
func assignKey(account *graph.Account, own []*submission, unmatched *submission) error {
	if unmatched != nil && !slices.ContainsFunc(own, func(other *submission) bool { return other.text == unmatched.text }) {
		return lineError{unmatched.lineNumber, fmt.Errorf("no account is called %q, but the record is for the account now called %q; "+
			"export the submitter's current handle, or delete the row if another account submitted it", unmatched.handle, account.Handle)}
	}
	if len(own) == 0 {
		return nil
	}
	latest := own[0].submitted
	for _, current := range own {
		if current.isInteger != own[0].isInteger {
			return lineError{current.lineNumber, fmt.Errorf("submitted of account %q is an integer and a time, here and in line %d, "+
				"so the order of its records is unknown; export one form in all rows", account.Handle, own[0].lineNumber)}
		}
		latest = max(latest, current.submitted)
	}
	var records []enrolment.Record
	own = slices.DeleteFunc(own, func(current *submission) bool { return current.submitted < latest })
	for _, current := range own {
		records = append(records, current.record)
	}
	key, found := enrolment.FindCurrentKey(records)
	if !found {
		return lineError{own[len(own)-1].lineNumber, fmt.Errorf("account %q has records for several keys, also in line %d, and none replaces all the others; "+
			`add a column "submitted" with the time or serial number of each submission, or export only the last one`, account.Handle, own[0].lineNumber)}
	}
	account.PublicKey = key
	return nil
}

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
	lenientColumn: recordColumn,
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
		if err := row.checkUnpadded(current.handle); err != nil {
			return err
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

var errOtherAccount = errors.New("enrolment record was created for a different account; " +
	"delete the row if a former holder of the handle submitted it, or else correct the account's id")

// accountSubmissions holds the rows that concern one account.
type accountSubmissions struct {
	valid []*submission
	// skipped has the rows that may be its owner's: damaged ones under its handle, and records for it under another handle.
	skipped []*submission
}

func (m *importer) applySubmissions(submissions []submission) error {
	accounts := m.builder.Accounts()
	byID := map[identity.AccountID]*accountSubmissions{}
	getRows := func(id identity.AccountID) *accountSubmissions {
		if byID[id] == nil {
			byID[id] = &accountSubmissions{}
		}
		return byID[id]
	}
	unmatchedCount := 0
	for index := range submissions {
		current := &submissions[index]
		id, cause := current.record.Account, current.err
		switch {
		case current.ordinal == absent:
			unmatchedCount, cause = unmatchedCount+1, nil // see checkFormerHandles
		case cause != nil:
			id = accounts[current.ordinal].ID
		case id != accounts[current.ordinal].ID:
			cause = errOtherAccount
		default:
			getRows(id).valid = append(getRows(id).valid, current)
			continue
		}
		getRows(id).skipped = append(getRows(id).skipped, current)
		if err := m.skipSubmission(current, cause); err != nil {
			return err
		}
	}
	for ordinal := range accounts {
		if rows := byID[accounts[ordinal].ID]; rows != nil {
			if err := m.assignKey(&accounts[ordinal], rows); err != nil {
				return err
			}
		}
	}
	if unmatchedCount > 0 {
		m.logf(m.options.EnrolmentsPath, "ignoring %d records of accounts that are not in the graph", unmatchedCount)
	}
	return nil
}

// skipSubmission does nothing if cause is nil.
func (m *importer) skipSubmission(skipped *submission, cause error) error {
	if cause == nil || m.skipRow(m.options.EnrolmentsPath, skipped.lineNumber, cause) == nil {
		return nil
	}
	return lineError{skipped.lineNumber, cause}
}

// checkFormerHandles reports the records for account under a handle that no account has. Such a one may be from before a
// rename or from an impostor, so it cannot be used.
func (m *importer) checkFormerHandles(account *graph.Account, rows *accountSubmissions) error {
	rows.skipped = slices.DeleteFunc(rows.skipped, func(skipped *submission) bool {
		return slices.ContainsFunc(rows.valid, func(valid *submission) bool { return valid.text == skipped.text })
	})
	for _, skipped := range rows.skipped {
		if skipped.ordinal != absent {
			continue
		}
		if err := m.skipSubmission(skipped, fmt.Errorf("no account is called %q, but the record is for the account now called %q; "+
			"export the submitter's current handle, or delete the row if another account submitted it", skipped.handle, account.Handle)); err != nil {
			return err
		}
	}
	return nil
}

// assignKey gives account the key of its last record. Where a skipped row makes that uncertain, the account keeps its
// published key, so that a replaced one never returns.
func (m *importer) assignKey(account *graph.Account, rows *accountSubmissions) error {
	if err := m.checkFormerHandles(account, rows); err != nil {
		return err
	}
	latest, err := selectLatest(account.Handle, rows.valid)
	if err != nil {
		return err
	}
	var records []enrolment.Record
	for _, current := range latest {
		records = append(records, current.record)
	}
	key, isDecided := enrolment.FindCurrentKey(records)
	if len(latest) == 0 {
		key, isDecided = account.PublicKey, true
	} else if !isDecided {
		err = m.skipSubmission(latest[len(latest)-1], fmt.Errorf("account %q has records for several keys, also in line %d, and none replaces all the others; "+
			`add a column "submitted" with the time or serial number of each submission, or export only the last one`, account.Handle, latest[0].lineNumber))
	}
	mayBeLast := func(skipped *submission) bool {
		return len(latest) == 0 || skipped.isInteger != latest[0].isInteger || skipped.submitted >= latest[0].submitted
	}
	published, isKnown := m.findPublishedKey(account.ID)
	// If the other rows account for the published key, no skipped row has ever had an effect.
	isAccountedFor := isKnown && (published.IsZero() || published == account.PublicKey ||
		slices.ContainsFunc(rows.valid, func(valid *submission) bool { return valid.record.NamesKey(published) }))
	if !isDecided || !isAccountedFor && slices.ContainsFunc(rows.skipped, mayBeLast) {
		key = published
	}
	account.PublicKey = key
	return err
}

// findPublishedKey returns the key of an account in the previous snapshot, or zero. Without that snapshot it is not known.
func (m *importer) findPublishedKey(id identity.AccountID) (key identity.PublicKey, isKnown bool) {
	if m.builder.Previous == nil {
		return key, false
	}
	if index, found := m.builder.Previous.FindID(id); found {
		key = m.builder.Previous.PublicKey(index)
	}
	return key, true
}

// selectLatest returns those of an account's submissions that have the highest value of submitted.
func selectLatest(handle string, own []*submission) (latest []*submission, err error) {
	for _, current := range own {
		switch {
		case current.isInteger != own[0].isInteger:
			return nil, lineError{current.lineNumber, fmt.Errorf("submitted of account %q is an integer and a time, here and in line %d, "+
				"so the order of its records is unknown; export one form in all rows", handle, own[0].lineNumber)}
		case current.isInteger && slices.ContainsFunc(own, func(other *submission) bool { return haveDifferentTimeUnits(current.submitted, other.submitted) }):
			return nil, lineError{current.lineNumber, fmt.Errorf("submitted of account %q looks like Unix times in different units, such as seconds and milliseconds, "+
				"so the order of its records is unknown; export one unit in all rows", handle)}
		case len(latest) == 0 || current.submitted > latest[0].submitted:
			latest = []*submission{current}
		case current.submitted == latest[0].submitted:
			latest = append(latest, current)
		}
	}
	return latest, nil
}

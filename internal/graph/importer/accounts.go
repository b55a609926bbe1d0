package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// The columns of accountSchema.
const (
	handleColumn = iota
	stakeColumn
	publicKeyColumn
	idColumn
)

var accountColumn = column{"account", []string{"handle", "username"}}

var accountSchema = schema{
	columns: []column{
		handleColumn:    accountColumn,
		stakeColumn:     {"stake", []string{"stakes"}},
		publicKeyColumn: {"public_key", []string{"pubkey"}},
		idColumn:        {"id", []string{"accountid"}},
	},
	requiredCount: 1,
	handleCount:   1,
}

// groupedInteger matches digit grouping that cannot be read as a decimal fraction.
var groupedInteger = regexp.MustCompile(`^\d{1,3}((,\d{3}){2,}|(\.\d{3}){2,}|([ '_\x{a0}\x{202f}]\d{3})+)$`)

// ReadAccounts calls visit for each account of a file that Import would take as Options.AccountsPath. id may be empty.
// After an error, the accounts so far may have been misread.
func ReadAccounts(ctx context.Context, path string, standardInput io.Reader, log io.Writer, visit func(handle, id string)) error {
	m := newImporter(Options{AccountsPath: path, StandardInput: standardInput, Log: log})
	m.visitAccount = visit
	return m.readAccounts(ctx)
}

func (m *importer) readAccounts(ctx context.Context) error {
	if m.options.AccountsPath == "" {
		return nil
	}
	lineNumbers, totalStake := map[identity.AccountID]int{}, uint64(0)
	spellings := spellingCheck{}
	return m.readTable(ctx, m.options.AccountsPath, accountSchema, func(row row) error {
		account, err := m.parseAccount(row)
		if err := cmp.Or(err, m.checkAccountHeader(row)); err != nil {
			return err
		}
		isTotal := row.hasColumn(stakeColumn) && len(lineNumbers) > 1 && (account.Stake == totalStake || account.Stake == uint64(len(lineNumbers)))
		if isPlaceholderRow(row, isTotal) {
			return fmt.Errorf("%q looks like a missing value or a total, not a handle; delete the row, or quote the handle and give its id", account.Handle)
		}
		if err := spellings.addRow(row, account.Handle); err != nil {
			return err
		}
		totalStake += account.Stake
		if row.hasColumn(stakeColumn) {
			m.unlistedStake = 0
		}
		if ordinal, found := m.ordinals[account.Handle]; found {
			if first := m.builder.Accounts()[ordinal]; first != account {
				return fmt.Errorf("account %q has other values in line %d", account.Handle, lineNumbers[first.ID])
			}
			return nil
		}
		if first, found := lineNumbers[account.ID]; found {
			return fmt.Errorf("account %q has the same id as the account in line %d", account.Handle, first)
		}
		lineNumbers[account.ID] = row.lineNumber
		m.addAccount(account)
		if m.visitAccount != nil {
			m.visitAccount(account.Handle, string(row.values[idColumn]))
		}
		return nil
	})
}

// isPlaceholderRow reports whether row is a total, a missing value or a database client's footer.
// isTotal says that its stake is the sum or the count of the rows above.
func isPlaceholderRow(row row, isTotal bool) bool {
	handle, isQuoted, hasID := row.values[handleColumn], row.fields[handleColumn].isQuoted, len(row.values[idColumn]) > 0
	switch {
	case isTotal && isTotalLabel(handle):
		return !isQuoted || !hasID // spreadsheets can quote a label
	case rowCountFooter.Match(handle):
		return !isQuoted && !hasID && len(row.values[stakeColumn]) == 0
	default:
		return !isQuoted && (string(handle) == `\N` || string(handle) == "NULL")
	}
}

// isPublished reports whether the previous snapshot has the account with id.
func (m *importer) isPublished(id string) (isFound bool) {
	if m.builder.Previous != nil {
		_, isFound = m.builder.Previous.FindID(identity.DeriveAccountID(id))
	}
	return isFound
}

func (m *importer) parseAccount(row row) (account graph.Account, err error) {
	account.Handle, account.Stake = normalizeHandle(row.values[handleColumn]), defaultStake
	if err := graph.ValidateHandle(account.Handle); err != nil {
		return account, err
	}
	if account.ID, err = m.parseID(row.values[idColumn], account.Handle); err != nil {
		return account, err
	}
	if key := row.values[publicKeyColumn]; len(key) > 0 && !isMissingValue(key) {
		err = account.PublicKey.UnmarshalText(key)
	}
	if err == nil && row.hasColumn(stakeColumn) {
		account.Stake, err = parseStake(string(row.values[stakeColumn]))
	}
	return account, err
}

// parseID returns the ID of the account with handle, whose id may be empty. A pooled account has no identifier but its ID.
func (m *importer) parseID(id []byte, handle string) (identity.AccountID, error) {
	switch pooled, isID := identity.ParseAccountID(string(id)); {
	case isID && pooled.IsPooled():
		return pooled, nil
	case isFloatingPoint(string(id)) && !m.isPublished(string(id)):
		return pooled, fmt.Errorf("id %q was saved as a floating-point number, which would change the account's identity; export it as text", id)
	case isMissingValue(id) && string(id) != handle:
		return pooled, fmt.Errorf("id %q looks like a missing value; export the account's id, or leave it empty to use the handle", id)
	}
	return identity.DeriveAccountID(cmp.Or(string(id), handle)), nil
}

// parseStake accepts only spellings with one meaning. "1,000" and "1.000" depend on the locale,
// and a spreadsheet's "1.2E+15" has lost digits.
func parseStake(text string) (uint64, error) {
	digits := text
	for _, zeroFraction := range []string{".0", ".00", ",0", ",00"} {
		if integer, found := strings.CutSuffix(text, zeroFraction); found {
			digits = integer
		}
	}
	stake, err := strconv.ParseUint(digits, 10, 64)
	if err != nil && groupedInteger.MatchString(digits) {
		stake, err = strconv.ParseUint(normalizeName(digits), 10, 64)
	}
	if err != nil {
		return 0, fmt.Errorf("stake %.40q is not an integer from 0 to %d written with digits only", text, uint64(math.MaxUint64))
	}
	return stake, nil
}

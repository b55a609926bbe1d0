package importer

import (
	"bytes"
	"fmt"
	"regexp"
)

// isPlaceholder reports whether text is what databases, data frames and spreadsheets write where
// there is no handle: a missing value, a flag or the label of a total row.
func isPlaceholder(text []byte) bool {
	switch string(text) {
	case "true", "True", "TRUE", "false", "False", "FALSE":
		return true
	}
	return isMissingValue(text) || isTotalLabel(text)
}

func isMissingValue(text []byte) bool {
	switch string(text) {
	case `\N`, "NULL", "null", "(null)", "[NULL]", "None", "NaN", "nan", "NA", "N/A", "n/a", "<NA>", "#N/A", "#REF!", "undefined":
		return true
	}
	return false
}

func isTotalLabel(text []byte) bool {
	switch string(bytes.TrimSuffix(text, []byte(":"))) {
	case "Total", "TOTAL", "total", "Totals", "TOTALS", "Grand Total", "Grand total", "Subtotal", "Sum", "SUM", "Count", "COUNT":
		return true
	}
	return false
}

// rowCountFooter matches the last line of a database client's output.
var rowCountFooter = regexp.MustCompile(`^\(\d+ rows?( affected)?\)$`)

// isRuler reports whether a row is what sqlcmd, sqlite3 or Markdown put below a header.
func isRuler(text []byte) bool {
	isPadding := func(character rune) bool {
		return character == ':' || character == '+' || bytes.ContainsRune(separators, character)
	}
	rest := bytes.TrimLeftFunc(text, func(character rune) bool { return isLineCharacter(character) || isPadding(character) })
	return len(rest) == 0 && bytes.ContainsFunc(text, isLineCharacter)
}

// isLineCharacter includes Unicode's Box Drawing block.
func isLineCharacter(character rune) bool {
	return character == '-' || character == '=' || character >= '\u2500' && character <= '\u257f'
}

func newPlaceholderError(handle []byte) error {
	return fmt.Errorf("%q looks like a missing value, a flag or a total, not a handle; "+
		"delete the row, check the columns, or list that account in the accounts file", handle)
}

// headerCheck finds a header with unknown names that was read as the first follow. Such a row shares
// no account with any other, in a file whose other rows do share accounts.
type headerCheck struct {
	lineNumber  int
	handles     [2]string
	rowCount    int
	isConnected bool
}

func (c *headerCheck) addRow(row row) {
	c.rowCount++
	if c.rowCount == 1 {
		c.lineNumber, c.handles = row.lineNumber, [2]string{string(row.values[0]), string(row.values[1])}
		c.isConnected = !row.layout.mayHideHeader
		return
	}
	for _, handle := range row.values {
		c.isConnected = c.isConnected || string(handle) == c.handles[0] || string(handle) == c.handles[1]
	}
}

// findError takes the number of accounts that the rows name, and whether the accounts file lists one.
func (c *headerCheck) findError(accountCount int, isListed func(handle string) bool) error {
	if c.rowCount == 0 || c.isConnected || accountCount >= 2*c.rowCount || isListed(c.handles[0]) || isListed(c.handles[1]) {
		return nil
	}
	return lineError{c.lineNumber, fmt.Errorf("%.80q and %.80q occur in no other row, so they may be a header; %s", c.handles[0], c.handles[1], columnAdvice)}
}

package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const (
	absent = -1 // the position of a column that a file does not have, or an unknown ordinal
	// minNumericRows is the number of numeric rows that show a first row of words not to be data.
	minNumericRows = 8
	// foreignDelimiters around a column name show that another program has split or quoted the file differently.
	foreignDelimiters = ",;|'"
)

// column is one column of a schema. Aliases are in the form that normalizeName returns.
type column struct {
	name    string
	aliases []string
}

// schema lists a table's columns, the required ones first.
type schema struct {
	columns       []column
	requiredCount int
	handleCount   int // the leading columns that hold handles
	// lenientColumn, unless it is 0, holds what users submit. Its values are passed on even if they are empty or not UTF-8.
	lenientColumn int
	// headerOptional permits a file without a header, whose first fields are the required columns.
	headerOptional bool
	// positions, if set, has the field index of each column in a file without a header.
	positions []int
}

// layout describes how one file stores a schema.
type layout struct {
	separator     byte
	positions     []int    // the field index of each column
	fieldCount    int      // of the header or, without one, of every row
	header        []byte   // nil if the file has none
	names         [][]byte // the header's fields
	mayHideHeader bool     // the first data row could be a header with unknown names
	padding       headerPadding
	firstDataLine int
	warnings      []string
}

// lineError is an error in one line of a file.
type lineError struct {
	number int
	cause  error
}

func (e lineError) Error() string { return fmt.Sprintf("line %d: %v", e.number, e.cause) }

func (e lineError) Unwrap() error { return e.cause }

// detectLayout derives the layout from the first rows of a file and the comments among them.
func (s schema) detectLayout(rows, comments []line) (layout, error) {
	if len(comments) > 0 && bytes.HasPrefix(comments[0].text, []byte("%%MatrixMarket")) {
		return layout{}, lineError{comments[0].number, errors.New("MatrixMarket files are not supported; delete this line and the line " +
			"with the matrix's size, and pass --undirected if it says symmetric")}
	}
	for _, separator := range separators {
		for index, row := range rows {
			names := trySplit(row.text, separator)
			// A title such as "follows from May to June" contains column names too.
			isSentence := separator == whitespace && index+1 < len(rows) && len(trySplit(rows[index+1].text, separator)) != len(names)
			isUnsplit := len(names) == 1 && bytes.ContainsAny(names[0], ",;|") // such as ",account", which has an unnamed column
			if isSentence || isUnsplit || !s.isHeader(names) {
				continue
			}
			if s.positions != nil {
				return layout{}, lineError{row.number, fmt.Errorf("%.80q is a header; give the columns' names instead of numbers", row.text)}
			}
			return s.parseHeader(rows[:index], row, separator)
		}
	}
	if !s.headerOptional {
		return layout{}, s.newHeaderError(rows[0])
	}
	return s.detectHeaderlessLayout(rows, comments)
}

func (s schema) newHeaderError(row line) error {
	var names []string
	for _, column := range s.columns {
		names = append(names, column.name)
	}
	err := fmt.Errorf("found %.80q, expected a header row such as %q", row.text, strings.Join(names, ","))
	if s.headerOptional {
		err = fmt.Errorf("%w; %s", err, columnAdvice)
	}
	return lineError{row.number, err}
}

func (s schema) findColumn(name []byte) int {
	normalized := normalizeName(string(name))
	return slices.IndexFunc(s.columns, func(c column) bool {
		return normalized == normalizeName(c.name) || slices.Contains(c.aliases, normalized)
	})
}

func (s schema) locateColumns(names [][]byte) []int {
	positions := make([]int, len(s.columns))
	for column := range positions {
		positions[column] = slices.IndexFunc(names, func(name []byte) bool { return s.findColumn(name) == column })
	}
	return positions
}

func (s schema) isHeader(names [][]byte) bool {
	return !slices.Contains(s.locateColumns(names)[:s.requiredCount], absent)
}

func (s schema) parseHeader(titles []line, header line, separator byte) (layout, error) {
	names := trySplit(header.text, separator)
	result := layout{
		separator: separator, positions: s.locateColumns(names), fieldCount: len(names),
		header: header.text, names: names, firstDataLine: header.number + 1, padding: detectPadding(header, separator),
	}
	for position, name := range names {
		if column := s.findColumn(name); column == absent {
			result.warnings = append(result.warnings, fmt.Sprintf("ignoring the unknown column %q", name))
		} else if first := result.positions[column]; first != position {
			return layout{}, lineError{header.number, fmt.Errorf("columns %q and %q both mean %q", names[first], name, s.columns[column].name)}
		} else if trimmed := bytes.TrimSpace(name); len(bytes.Trim(trimmed, foreignDelimiters)) < len(trimmed) {
			return layout{}, lineError{header.number, fmt.Errorf(
				"column %q starts or ends with a second separator or an apostrophe, which would become part of its values; use one separator, and double quotes", name)}
		}
	}
	for _, title := range titles {
		if fields := trySplit(title.text, separator); len(fields) == len(names) && !slices.ContainsFunc(fields, containsSpace) {
			return layout{}, lineError{title.number, fmt.Errorf(
				"%.80q looks like data but precedes the header in line %d; move it down, or start it with # if it is a title", title.text, header.number)}
		}
	}
	return result, nil
}

func (s schema) detectHeaderlessLayout(rows, comments []line) (layout, error) {
	result := layout{separator: detectSeparator(rows)}
	isNumericRow := func(row line) bool {
		return isNumeric(trySplit(row.text, result.separator), s.requiredCount) || isNumeric(bytes.Fields(row.text), s.requiredCount)
	}
	firstNumeric := slices.IndexFunc(rows, isNumericRow)
	if firstNumeric >= 0 && !slices.ContainsFunc(rows[firstNumeric:], func(row line) bool { return !isNumericRow(row) }) {
		// In a numeric edge list, leading rows of another shape are titles.
		fieldCount := len(trySplit(rows[firstNumeric].text, result.separator))
		for ; firstNumeric > 0 && startsWithLetter(rows[0].text) && len(trySplit(rows[0].text, result.separator)) != fieldCount; firstNumeric-- {
			result.warnings = append(result.warnings, fmt.Sprintf("ignoring line %d as a title: %.80q", rows[0].number, rows[0].text))
			rows = rows[1:]
		}
		if firstNumeric > 0 && len(rows)-firstNumeric >= minNumericRows && s.positions == nil {
			return layout{}, s.newHeaderError(rows[0])
		}
		if result.separator == '\t' {
			result.separator = whitespace // such lists often mix tabs and spaces
		}
	}
	result.firstDataLine = rows[0].number
	first := trySplit(rows[0].text, result.separator)
	result.fieldCount = max(s.requiredCount, len(first))
	result.positions = s.positions
	if result.positions == nil {
		result.positions = s.locateCommentedColumns(comments, result)
	}
	if result.positions != nil {
		return result, nil
	}
	// Only numeric edge lists have a convention for further columns: they follow the two ends.
	isEdgeList := isNumericRow(rows[0]) && result.separator == whitespace
	if result.fieldCount > s.requiredCount && !isEdgeList {
		return layout{}, s.newHeaderError(rows[0])
	}
	if result.fieldCount > s.requiredCount {
		result.warnings = append(result.warnings, fmt.Sprintf("reading only %d of the %d columns", s.requiredCount, result.fieldCount))
	}
	if !isNumericRow(rows[0]) {
		result.mayHideHeader = true
		result.warnings = append(result.warnings, fmt.Sprintf("found no header row, so line %d is data: %.80q", rows[0].number, rows[0].text))
	}
	for position := range s.columns {
		result.positions = append(result.positions, position)
	}
	return result, nil
}

// locateCommentedColumns returns the positions that a header such as "# FromNodeId ToNodeId" gives, or nil.
func (s schema) locateCommentedColumns(comments []line, data layout) []int {
	for _, comment := range comments {
		names := trySplit(comment.text[1:], data.separator)
		if comment.number < data.firstDataLine && len(names) == data.fieldCount && s.isHeader(names) {
			return s.locateColumns(names)
		}
	}
	return nil
}

// detectSeparator returns the first separator that splits at least half of rows.
func detectSeparator(rows []line) byte {
	for _, separator := range separators {
		splitCount := 0
		for _, row := range rows {
			if len(trySplit(row.text, separator)) > 1 {
				splitCount++
			}
		}
		if 2*splitCount >= len(rows) {
			return separator
		}
	}
	return whitespace
}

// normalizeName keeps the letters and digits of a column name, in lower case.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// isNumeric reports whether the first count fields consist of digits.
func isNumeric(fields [][]byte, count int) bool {
	return len(fields) >= count && !slices.ContainsFunc(fields[:count], func(field []byte) bool {
		return len(field) == 0 || len(bytes.TrimLeft(field, "0123456789")) > 0
	})
}

func containsSpace(field []byte) bool { return bytes.ContainsFunc(field, unicode.IsSpace) }

func startsWithLetter(text []byte) bool { return bytes.IndexFunc(text, unicode.IsLetter) == 0 }

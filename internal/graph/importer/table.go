package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"
)

// sampleRowCount is the number of rows from which a file's layout is detected.
const sampleRowCount = 32

var errEmptyFile = errors.New("file is empty, expected at least a header row")

// tableReader yields the rows of a delimited text file in the column order of a schema.
type tableReader struct {
	allFields []field // of the current row, in the file's order
	schema    schema
	layout    layout
	lines     *lineReader
	sample    []line // lines that were read ahead and not yielded yet
	splitter  *fieldSplitter
	values    [][]byte
	fields    []field // from which values were read
	// commentedWords maps the first field of each comment such as "#go,alice" to its line number.
	// If that field turns out to be a handle, the comment was meant as data.
	commentedWords map[string]int
	// rowCount counts the data rows so far, and rowCountAtHeader those before the last header.
	rowCount, rowCountAtHeader int
}

func newTableReader(input io.Reader, schema schema) (*tableReader, error) {
	lines, err := newLineReader(input)
	if err != nil {
		return nil, err
	}
	r := &tableReader{schema: schema, lines: lines, values: make([][]byte, len(schema.columns)), commentedWords: map[string]int{}}
	r.fields = make([]field, len(schema.columns))
	var rows, comments []line
	for len(rows) < sampleRowCount {
		current, err := lines.readLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, lineError{current.number, err}
		}
		current = newLine(current.number, bytes.Clone(current.written))
		r.sample = append(r.sample, current)
		if current.isComment() {
			comments = append(comments, current)
		} else if len(bytes.Trim(current.text, string(separators)+`"`)) > 0 {
			rows = append(rows, current)
		}
	}
	r.layout.separator = whitespace
	if len(rows) > 0 {
		if r.layout, err = schema.detectLayout(rows, comments); err != nil {
			return nil, err
		}
	} else if !schema.headerOptional {
		return nil, errEmptyFile
	}
	r.splitter = newFieldSplitter(r.layout.separator)
	return r, nil
}

// forEachRow calls visit with each row's line number and values, which are valid during the call.
// A value is empty if its column is optional and absent.
func (r *tableReader) forEachRow(visit func(lineNumber int, values [][]byte) error) error {
	for {
		current, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return nil
		}
		isData := false
		if err == nil {
			isData, err = r.parseRow(current)
		}
		if isData {
			err = visit(current.number, r.values)
		}
		if err != nil {
			return lineError{current.number, err}
		}
	}
}

func (r *tableReader) readLine() (line, error) {
	if len(r.sample) == 0 {
		return r.lines.readLine()
	}
	current := r.sample[0]
	r.sample = r.sample[1:]
	return current, nil
}

// parseRow fills r.values if current is a data row.
func (r *tableReader) parseRow(current line) (isData bool, err error) {
	if current.isComment() {
		fields := trySplit(current.text, r.layout.separator)
		if len(fields) > 0 && len(fields) <= r.layout.fieldCount {
			r.commentedWords[string(fields[0])] = current.number
		}
		return false, r.checkComment(current, fields)
	}
	if current.number < r.layout.firstDataLine || bytes.Equal(current.text, r.layout.header) {
		r.rowCountAtHeader = r.rowCount
		return false, nil
	}
	fields, err := r.splitter.splitFields(current.written)
	hasText := func(value field) bool { return len(value.trimmed) > 0 }
	if !slices.ContainsFunc(fields, hasText) {
		return false, err
	}
	if r.mayFollowHeader() && isRuler(current.text) {
		return false, fmt.Errorf("%.80q looks like the ruler below a header; delete the row, or quote its handles", current.text)
	}
	hasExtraFields := len(fields) > r.layout.fieldCount && slices.ContainsFunc(fields[r.layout.fieldCount:], hasText)
	if hasExtraFields || len(fields) < r.layout.fieldCount && r.layout.header == nil {
		return false, fmt.Errorf("row %.80q does not have %d fields separated by %q", current.text, r.layout.fieldCount, r.layout.separator)
	}
	for column, position := range r.layout.positions {
		r.fields[column] = field{}
		if position != absent && position < len(fields) {
			r.fields[column] = fields[position]
		}
		value := r.fields[column].trimmed
		if column < r.schema.handleCount {
			value = r.fields[column].getHandle()
		}
		switch name := r.schema.columns[column].name; {
		case column > 0 && column == r.schema.lenientColumn:
		case len(value) == 0 && column < r.schema.requiredCount:
			return false, fmt.Errorf("row %.80q has no %s", current.text, name)
		case !utf8.Valid(value):
			return false, fmt.Errorf("%s %.80q is not valid UTF-8; save the file as UTF-8", name, value)
		}
		r.values[column] = value
	}
	if err := r.checkJoinedLines(current); err != nil {
		return false, err
	}
	r.rowCount, r.allFields = r.rowCount+1, fields
	return true, nil
}

// mayFollowHeader reports whether the previous row is a header, or may be one with unknown names.
func (r *tableReader) mayFollowHeader() bool {
	return r.rowCount == r.rowCountAtHeader || r.layout.mayHideHeader && r.rowCount == 1
}

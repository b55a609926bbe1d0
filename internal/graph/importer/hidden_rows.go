package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// checkComment fails if comment is also a whole row whose first column, which is no handle, starts with a comment marker.
func (r *tableReader) checkComment(comment line, fields [][]byte) error {
	layout := &r.layout
	isPreamble := comment.number < layout.firstDataLine && (layout.header != nil || r.schema.isHeader(fields))
	if isPreamble || slices.Contains(layout.positions[:r.schema.handleCount], 0) || !r.mayBeRow(comment.text, fields) {
		return nil
	}
	return fmt.Errorf("ambiguous comment: %.80q is also a row; put its first field in quotation marks, or delete the line", comment.text)
}

// mayBeRow takes text and its result of trySplit.
func (r *tableReader) mayBeRow(text []byte, fields [][]byte) bool {
	switch layout := &r.layout; {
	case layout.separator == whitespace:
		return len(fields) == layout.fieldCount && len(fields[0]) > 1
	case fields == nil: // a quotation mark is bare, or its field continues in the next line
		return layout.hasAllSeparators(text) || hasOpenQuote(text) && bytes.Contains(text, []byte{layout.separator, '"'})
	default:
		return layout.hasAllSeparators(text) && len(fields) <= layout.fieldCount && len(fields) > slices.Max(layout.positions[:r.schema.requiredCount])
	}
}

// checkJoinedLines fails if the lines of current, whose fields are in r.fields, are whole rows of a file without quoting.
// Only tabs and vertical bars separate free text in such files.
func (r *tableReader) checkJoinedLines(current line) error {
	if separator := r.layout.separator; separator != '\t' && separator != '|' || r.fields[0].isQuoted || bytes.IndexByte(current.written, '\n') < 0 {
		return nil
	}
	for text := range bytes.Lines(current.written) {
		if len(bytes.TrimSpace(text)) > 0 && !r.layout.hasAllSeparators(text) {
			return nil
		}
	}
	return errors.New("ambiguous quotation mark: the lines up to the next one are also whole rows; export the file as CSV, with every handle in quotation marks")
}

func (l *layout) hasAllSeparators(text []byte) bool {
	return bytes.Count(text, []byte{l.separator}) >= l.fieldCount-1
}

package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
)

// whitespace is the separator that stands for any run of spaces and tabs.
const whitespace = ' '

// separators lists the supported field separators in order of preference.
var separators = []byte{'\t', ',', ';', '|', whitespace}

// field is one value of a row.
type field struct {
	trimmed  []byte // without surrounding white space
	written  []byte // everything between its quotation marks or, without them, its separators
	isQuoted bool
}

// getHandle reads the field as a handle, to which white space inside quotation marks belongs.
func (f field) getHandle() []byte {
	if f.isQuoted {
		return f.written
	}
	return f.trimmed
}

// splitPadding returns what getHandle omits.
func (f field) splitPadding() (leading, trailing []byte) {
	leading, trailing, _ = bytes.Cut(f.written, f.getHandle())
	return leading, trailing
}

// fieldSplitter splits lines at one separator. Lines without quotation marks take a path that
// does not allocate; the others go through encoding/csv.
type fieldSplitter struct {
	separator   byte
	fields      []field
	quotedInput bytes.Reader
	quoted      *csv.Reader
}

func newFieldSplitter(separator byte) *fieldSplitter {
	s := &fieldSplitter{separator: separator}
	s.quoted = csv.NewReader(&s.quotedInput)
	s.quoted.Comma, s.quoted.TrimLeadingSpace = rune(separator), separator != '\t'
	s.quoted.FieldsPerRecord, s.quoted.ReuseRecord = -1, true
	return s
}

// splitFields returns the fields of text without trailing empty ones. The result is valid until the next call.
func (s *fieldSplitter) splitFields(written []byte) ([]field, error) {
	s.fields = s.fields[:0]
	text, margin := trimLine(written)
	switch {
	case bytes.IndexByte(text, '"') >= 0:
		if err := s.splitQuotedFields(written); err != nil {
			return nil, err
		}
	case s.separator == whitespace:
		for value := range bytes.FieldsSeq(text) {
			s.fields = append(s.fields, field{trimmed: value, written: value})
		}
	default:
		for value := range bytes.SplitSeq(written, []byte{s.separator}) {
			s.fields = append(s.fields, field{trimmed: bytes.TrimSpace(value[margin:]), written: value})
			margin = 0
		}
	}
	for len(s.fields) > 0 && len(s.fields[len(s.fields)-1].getHandle()) == 0 {
		s.fields = s.fields[:len(s.fields)-1]
	}
	return s.fields, nil
}

func (s *fieldSplitter) splitQuotedFields(written []byte) error {
	text, lineOffset := trimLine(written)
	s.quotedInput.Reset(text)
	record, err := s.quoted.Read()
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		return parseError.Err
	} else if err != nil {
		return err
	}
	lineNumber, _ := s.quoted.FieldPos(0)
	for index, value := range record {
		fieldLineNumber, columnNumber := s.quoted.FieldPos(index)
		for ; lineNumber < fieldLineNumber; lineNumber++ {
			lineOffset += bytes.IndexByte(written[lineOffset:], '\n') + 1
		}
		offset := lineOffset + columnNumber - 1
		current := field{written: []byte(value), isQuoted: bytes.HasPrefix(written[offset:], []byte{'"'})}
		current.trimmed = bytes.TrimSpace(current.written)
		if !current.isQuoted {
			start := bytes.LastIndexByte(written[:offset], s.separator) + 1
			current.written, _, _ = bytes.Cut(written[start:], []byte{s.separator})
		}
		s.fields = append(s.fields, current)
	}
	return nil
}

// trySplit returns the trimmed fields of text, or nil if text is malformed for that separator.
func trySplit(text []byte, separator byte) (values [][]byte) {
	fields, _ := newFieldSplitter(separator).splitFields(text)
	for _, current := range fields {
		values = append(values, current.trimmed)
	}
	return values
}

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

// fieldSplitter splits lines at one separator. Lines without quotation marks take a path that
// does not allocate; the others go through encoding/csv.
type fieldSplitter struct {
	separator   byte
	fields      [][]byte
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

// splitFields returns the fields of text without surrounding white space and without trailing
// empty fields. The result is valid until the next call.
func (s *fieldSplitter) splitFields(text []byte) ([][]byte, error) {
	s.fields = s.fields[:0]
	switch {
	case bytes.IndexByte(text, '"') >= 0:
		s.quotedInput.Reset(text)
		record, err := s.quoted.Read()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, parseError.Err
		}
		for _, field := range record {
			s.fields = append(s.fields, bytes.TrimSpace([]byte(field)))
		}
	case s.separator == whitespace:
		for field := range bytes.FieldsSeq(text) {
			s.fields = append(s.fields, field)
		}
	default:
		for field := range bytes.SplitSeq(text, []byte{s.separator}) {
			s.fields = append(s.fields, bytes.TrimSpace(field))
		}
	}
	for len(s.fields) > 0 && len(s.fields[len(s.fields)-1]) == 0 {
		s.fields = s.fields[:len(s.fields)-1]
	}
	return s.fields, nil
}

// trySplit returns the fields of text, or nil if text is malformed for that separator.
func trySplit(text []byte, separator byte) [][]byte {
	fields, _ := newFieldSplitter(separator).splitFields(text)
	return fields
}

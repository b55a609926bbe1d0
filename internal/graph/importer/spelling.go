package importer

import (
	"bytes"
	"fmt"
)

// headerPadding says on which sides a file's header pads its names. Spaces on those sides of an
// unquoted value are formatting.
type headerPadding struct{ isLeading, isTrailing bool }

func detectPadding(header line, separator byte) (padding headerPadding) {
	names, _ := newFieldSplitter(separator).splitFields(header.written)
	for _, name := range names {
		leading, trailing := name.splitPadding()
		padding.isLeading = padding.isLeading || len(leading) > 0
		padding.isTrailing = padding.isTrailing || len(trailing) > 0
	}
	return padding
}

// getSpelling returns the handle in the first column with every character that may belong to it.
func (r row) getSpelling() string {
	handle := r.fields[0]
	if !handle.isQuoted && r.layout.padding.isLeading {
		handle.written = bytes.TrimLeft(handle.written, " \t")
	}
	if !handle.isQuoted && r.layout.padding.isTrailing {
		handle.written = bytes.TrimRight(handle.written, " \t")
	}
	return string(handle.written)
}

// checkUnpadded refuses padding around the handle of an account that is to get a key, which would go to another one.
func (r row) checkUnpadded(handle string) error {
	if spelling := r.getSpelling(); spelling != string(r.values[0]) {
		return fmt.Errorf("%+q may be the account %q or another one; remove the padding, or put the handle in quotation marks", spelling, handle)
	}
	return nil
}

// spellingCheck finds rows of one file whose handles become equal only by trimming or normalization.
// They may be two users, and merging them would give one the other's account.
type spellingCheck map[string]firstSpelling

type firstSpelling struct {
	text       string
	lineNumber int
}

func (c spellingCheck) addRow(row row, handle string) error {
	spelling := row.getSpelling()
	first, found := c[handle]
	if !found {
		c[handle] = firstSpelling{spelling, row.lineNumber}
	} else if first.text != spelling {
		return fmt.Errorf("%+q, and %+q in line %d, may be one account or two; spell one account's handle alike, "+
			"and export handles in NFC and in quotation marks", spelling, first.text, first.lineNumber)
	}
	return nil
}

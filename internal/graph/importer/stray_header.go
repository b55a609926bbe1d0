package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
)

// A second header that differs from the first may order its columns otherwise, so it stops the import. Users choose
// their handles, so a follow of listed accounts and the row of a published account are always data.

func newStrayHeaderError(first, second string) error {
	return fmt.Errorf("a row with %q and %q looks like a header; keep one header, at the top, or list these accounts in the accounts file", first, second)
}

// checkAccountHeader refuses a row of the accounts file whose handle and id are the names of two columns, or that
// has all the names of the header.
func (m *importer) checkAccountHeader(row row) error {
	handle, id := row.values[handleColumn], row.values[idColumn]
	if !startsWithLetter(id) {
		return nil
	}
	first, second := accountSchema.findColumn(handle), accountSchema.findColumn(id)
	if (first == absent || second == absent || first == second) && !hasHeaderNames(row) || m.isPublished(string(id)) {
		return nil
	}
	return fmt.Errorf("the account %q with id %q looks like a header; keep one header, at the top", handle, id)
}

func hasHeaderNames(row row) bool {
	isMissing := func(name []byte) bool {
		return !slices.ContainsFunc(row.allFields, func(value field) bool { return bytes.EqualFold(value.trimmed, name) })
	}
	return !slices.ContainsFunc(row.layout.names, isMissing)
}

// checkEnrolmentHeader takes a row whose account is not in the graph.
func checkEnrolmentHeader(row row) error {
	var names [][]byte
	for _, value := range row.allFields {
		names = append(names, value.trimmed)
	}
	if enrolmentSchema.isHeader(names) {
		return errors.New("the row looks like a header; keep one header, at the top")
	}
	return nil
}

// shiftedHeaderCheck finds a header among the follows that names a column outside the two that are read.
type shiftedHeaderCheck struct {
	schema     schema
	candidates []shiftedHeader
	// ordinaryValues are names that other rows have at the same position, such as the state "following".
	ordinaryValues map[positionedValue]bool
}

type positionedValue struct {
	position int
	text     string
}

type shiftedHeader struct {
	handles [2]string
	name    positionedValue
}

func (c *shiftedHeaderCheck) addRow(row row) {
	for position, value := range row.allFields {
		if slices.Contains(row.layout.positions, position) || !startsWithLetter(value.trimmed) {
			continue
		}
		column := c.schema.findColumn(value.trimmed)
		if column == absent {
			continue
		}
		name := positionedValue{position, string(value.trimmed)}
		if slices.ContainsFunc(row.allFields, func(other field) bool { return c.schema.findColumn(other.trimmed) == 1-column }) {
			c.candidates = append(c.candidates, shiftedHeader{[2]string{string(row.values[0]), string(row.values[1])}, name})
		} else {
			c.ordinaryValues[name] = true
		}
	}
}

func (c *shiftedHeaderCheck) findError(isListed func(handle string) bool) error {
	for _, candidate := range c.candidates {
		if handles := candidate.handles; !c.ordinaryValues[candidate.name] && (!isListed(handles[0]) || !isListed(handles[1])) {
			return newStrayHeaderError(handles[0], handles[1])
		}
	}
	return nil
}

// strayHeaderCheck finds a header among the follows: a follow between two accounts that are named like the two columns, unless both are listed.
type strayHeaderCheck struct {
	schema       schema
	checkedCount int // of accounts
	listedCount  int
	columns      map[int32]int // by the ordinal of an account that has a column's name
	err          error
}

// addFollows takes all accounts so far, and the ordinals of a follower, its followee, and so on.
func (c *strayHeaderCheck) addFollows(accounts []graph.Account, ordinals []int32) {
	for ; c.checkedCount < len(accounts); c.checkedCount++ {
		if column := c.schema.findColumn([]byte(accounts[c.checkedCount].Handle)); column != absent {
			c.columns[int32(c.checkedCount)] = column
		}
	}
	for ; len(c.columns) > 1 && len(ordinals) > 0 && c.err == nil; ordinals = ordinals[2:] {
		first, isFirstName := c.columns[ordinals[0]]
		second, isSecondName := c.columns[ordinals[1]]
		if isFirstName && isSecondName && first != second && int(max(ordinals[0], ordinals[1])) >= c.listedCount {
			c.err = newStrayHeaderError(accounts[ordinals[0]].Handle, accounts[ordinals[1]].Handle)
		}
	}
}

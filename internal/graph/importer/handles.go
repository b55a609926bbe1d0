package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/internal/graph"
)

var floatingPoint = regexp.MustCompile(`^(\d+[.,]0+|\d([.,]\d+[eE]\+?|[eE]\+)\d+)$`)

// isFloatingPoint reports whether text looks like an integer that a spreadsheet or data frame converted.
func isFloatingPoint(text string) bool {
	return strings.ContainsAny(text, ".,+") && floatingPoint.MatchString(text)
}

func normalizeHandle(handle []byte) string { return string(norm.NFC.Bytes(handle)) }

// internHandle returns the ordinal of the account with that handle, which it adds if necessary.
func (m *importer) internHandle(text []byte) int32 {
	handle := normalizeHandle(text)
	if ordinal, found := m.ordinals[handle]; found {
		return ordinal
	}
	return m.addAccount(graph.Account{Handle: handle, Stake: m.unlistedStake})
}

func (m *importer) addAccount(account graph.Account) int32 {
	ordinal := int32(m.builder.AddAccount(account))
	m.ordinals[account.Handle] = ordinal
	return ordinal
}

func newCommentError(location, handle string) error {
	return fmt.Errorf("%s: ambiguous comment: %q is also a handle; put it in quotation marks, or delete the line", location, handle)
}

// checkHandles fails if a row was mistaken for a comment, and warns of handles that are legal but
// probably spelling variants.
func (m *importer) checkHandles() error {
	accounts := m.builder.Accounts()
	for _, account := range accounts {
		if location, found := m.commentedWords[account.Handle]; found {
			return newCommentError(location, account.Handle)
		}
	}
	hasLowerCaseVariant := func(account graph.Account) bool {
		if lower := strings.ToLower(account.Handle); lower != account.Handle {
			_, found := m.ordinals[lower]
			return found
		}
		return false
	}
	if index := slices.IndexFunc(accounts, hasLowerCaseVariant); index >= 0 {
		handle := accounts[index].Handle
		m.logf(m.options.FollowsPath, "handles are case-sensitive: %q and %q are different accounts", handle, strings.ToLower(handle))
	}
	if index := slices.IndexFunc(accounts, func(account graph.Account) bool { return isFloatingPoint(account.Handle) }); index >= 0 {
		m.logf(m.options.FollowsPath, "handle %q looks like a number that was saved as floating point", accounts[index].Handle)
	}
	return nil
}

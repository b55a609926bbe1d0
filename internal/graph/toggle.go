package graph

import (
	"encoding/binary"
	"slices"
)

// Toggle is the addition of an account to a list of accounts, or its removal.
type Toggle uint32

func newAddition(account Index) Toggle { return Toggle(account) << 1 }

func newRemoval(account Index) Toggle { return Toggle(account)<<1 | 1 }

// Account returns the account that is added or removed.
func (t Toggle) Account() Index { return Index(t >> 1) }

// Sign returns 1 for an addition and -1 for a removal.
func (t Toggle) Sign() int { return 1 - 2*int(t&1) }

// withAccount returns the same operation on another account.
func (t Toggle) withAccount(account Index) Toggle { return newAddition(account) | t&1 }

// encodeToggles appends a varint for each of toggles, whose accounts ascend: twice the number of
// skipped accounts, plus 1 for a removal.
func encodeToggles(buffer []byte, toggles []Toggle) []byte {
	var minimum Toggle
	for _, toggle := range toggles {
		buffer, minimum = binary.AppendUvarint(buffer, uint64(toggle-minimum)), (toggle|1)+1
	}
	return buffer
}

// decodeToggles is the inverse of encodeToggles. It does not detect malformed input.
func decodeToggles(toggles []Toggle, encoded []byte) []Toggle {
	count := len(toggles)
	toggles = slices.Grow(toggles, len(encoded))[:count+len(encoded)]
	var value, minimum Toggle
	var shift uint
	for _, octet := range encoded { // has no branch, because the length of a varint is unpredictable
		value += Toggle(octet&0x7f) << (shift % 32)
		toggles[count] = minimum + value
		continues := Toggle(int8(octet) >> 7) // all ones unless octet ends the varint
		minimum += ((value | 1) + 1) &^ continues
		count += int(1 &^ continues)
		value, shift = value&continues, (shift+7)&uint(continues)
	}
	return toggles[:count]
}

// appendDifference appends the toggles that turn the ascending list before into after.
func appendDifference(toggles []Toggle, before, after []Index) []Toggle {
	for len(before) > 0 || len(after) > 0 {
		switch {
		case len(after) == 0 || len(before) > 0 && before[0] < after[0]:
			toggles, before = append(toggles, newRemoval(before[0])), before[1:]
		case len(before) == 0 || after[0] < before[0]:
			toggles, after = append(toggles, newAddition(after[0])), after[1:]
		default:
			before, after = before[1:], after[1:]
		}
	}
	return toggles
}

// applyToggles appends the ascending list that toggles make of accounts.
func applyToggles(result, accounts []Index, toggles []Toggle) []Index {
	count := len(result)
	result = slices.Grow(result, len(accounts)+len(toggles))[:count+len(accounts)+len(toggles)]
	var accountIndex, toggleIndex uint
	for accountIndex < uint(len(accounts)) && toggleIndex < uint(len(toggles)) {
		// The sign bits replace branches that would be mispredicted for every second account.
		account, toggle := accounts[accountIndex], toggles[toggleIndex]
		isAccountFirst, isToggleFirst := (account-toggle.Account())>>31, (toggle.Account()-account)>>31
		result[count] = toggle.Account() + (account-toggle.Account())&-isAccountFirst
		count += int(isAccountFirst | 1&^Index(toggle))
		accountIndex, toggleIndex = accountIndex+uint(1-isToggleFirst), toggleIndex+uint(1-isAccountFirst)
	}
	for _, toggle := range toggles[toggleIndex:] {
		result[count] = toggle.Account()
		count += int(1 &^ toggle)
	}
	return append(result[:count], accounts[accountIndex:]...)
}

// mergeToggles appends the net effect of two consecutive lists. Opposite toggles cancel.
func mergeToggles(result, earlier, later []Toggle) []Toggle {
	for len(earlier) > 0 && len(later) > 0 {
		switch first, second := earlier[0], later[0]; {
		case first == second:
			earlier = earlier[1:]
		case first.Account() == second.Account():
			earlier, later = earlier[1:], later[1:]
		case first < second:
			result, earlier = append(result, first), earlier[1:]
		default:
			result, later = append(result, second), later[1:]
		}
	}
	return append(append(result, earlier...), later...)
}

// toggleMerger computes the net effect of any number of consecutive lists, in reusable buffers.
type toggleMerger struct {
	toggles, scratch []Toggle
	ends             []int // of each list in toggles
}

func (m *toggleMerger) reset() { m.toggles, m.ends = m.toggles[:0], m.ends[:0] }

func (m *toggleMerger) addList(encoded []byte) {
	m.toggles = decodeToggles(m.toggles, encoded)
	m.ends = append(m.ends, len(m.toggles))
}

// mergeLists merges neighbouring lists until one remains. The result is valid until reset.
func (m *toggleMerger) mergeLists() []Toggle {
	for len(m.ends) > 1 {
		merged, mergedEnds, start := m.scratch[:0], m.ends[:0], 0
		for pair := range slices.Chunk(m.ends, 2) {
			middle, end := pair[0], pair[len(pair)-1]
			merged = mergeToggles(merged, m.toggles[start:middle], m.toggles[middle:end])
			mergedEnds, start = append(mergedEnds, len(merged)), end
		}
		m.toggles, m.scratch, m.ends = merged, m.toggles, mergedEnds
	}
	return m.toggles
}

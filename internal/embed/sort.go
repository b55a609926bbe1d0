package embed

import "slices"

// sortKey packs a value above a unique payload, so that keys are distinct and every sorting
// algorithm puts them in the same order.
type sortKey uint64

func newSortKey(value, payload uint32) sortKey { return sortKey(value)<<32 | sortKey(payload) }

func (k sortKey) payload() uint32 { return uint32(k) }

func sortKeys(keys []sortKey) { slices.Sort(keys) }

package archive

import (
	"encoding/binary"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// An Index counts the items of the accounts that have at least this part of its run.
	maxCountedAccounts = 4096

	keySize          = len(identity.AccountID{}) + 8
	accountCountSize = len(identity.AccountID{}) + 4
)

// Index is the part of a run that is in memory.
type Index struct {
	firstKeys []Key // of each data page
	counts    []accountCount
	filter    filter
}

type accountCount struct {
	account identity.AccountID
	count   uint32
}

// findPages returns the range of the data pages that can have a key from lowest to highest.
func (x *Index) findPages(lowest, highest Key) (first, end int) {
	first = sort.Search(len(x.firstKeys), func(page int) bool { return x.firstKeys[page].compare(lowest) >= 0 })
	for end = first; end < len(x.firstKeys) && x.firstKeys[end].compare(highest) <= 0; {
		end++
	}
	return max(0, first-1), end
}

// encode returns the concatenation of the index pages:
//
//	count | first keys | count | accounts and their item counts (4) | salt (8) | home count | slots (4)
func (x *Index) encode() []byte {
	encoded := make([]byte, 0, len(x.firstKeys)*keySize+len(x.counts)*accountCountSize+4*len(x.filter.slots)+32)
	encoded = binary.AppendUvarint(encoded, uint64(len(x.firstKeys)))
	for _, key := range x.firstKeys {
		encoded = binary.LittleEndian.AppendUint64(append(encoded, key.Account[:]...), key.Suffix)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(x.counts)))
	for _, counted := range x.counts {
		encoded = binary.LittleEndian.AppendUint32(append(encoded, counted.account[:]...), counted.count)
	}
	encoded = binary.AppendUvarint(binary.LittleEndian.AppendUint64(encoded, x.filter.salt), x.filter.homeCount)
	for _, value := range x.filter.slots {
		encoded = binary.LittleEndian.AppendUint32(encoded, value)
	}
	return encoded
}

// DecodeIndex decodes the concatenated index pages of a run with dataPageCount other pages.
func DecodeIndex(encoded []byte, dataPageCount int) (*Index, error) {
	reader := wire.NewReader(encoded)
	x := &Index{firstKeys: make([]Key, reader.Count(keySize))}
	for page := range x.firstKeys {
		reader.Fill(x.firstKeys[page].Account[:])
		x.firstKeys[page].Suffix = reader.Uint64()
	}
	x.counts = make([]accountCount, reader.Count(accountCountSize))
	for index := range x.counts {
		reader.Fill(x.counts[index].account[:])
		x.counts[index].count = reader.Uint32()
	}
	x.filter = filter{salt: reader.Uint64(), homeCount: reader.Uvarint(), slots: make([]uint32, reader.Len()/4)}
	values := reader.Next(4 * len(x.filter.slots))
	for slot := range len(values) / 4 {
		x.filter.slots[slot] = binary.LittleEndian.Uint32(values[4*slot:])
	}
	if len(x.firstKeys) != dataPageCount || !slices.IsSortedFunc(x.firstKeys, Key.compare) || x.filter.homeCount == 0 || x.filter.homeCount > uint64(len(x.filter.slots)) {
		reader.Fail()
	}
	return x, reader.Finish()
}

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
	salt      uint64
	hashes    *hashSet // nil once a filter has them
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
//	count | first keys | count | accounts and their item counts (4) | salt (8) | for each segment: count | hashes (4)
func (x *Index) encode(itemCount int) []byte {
	encoded := make([]byte, 0, len(x.firstKeys)*keySize+len(x.counts)*accountCountSize+4*(itemCount+segmentCount))
	encoded = binary.AppendUvarint(encoded, uint64(len(x.firstKeys)))
	for _, key := range x.firstKeys {
		encoded = binary.LittleEndian.AppendUint64(append(encoded, key.Account[:]...), key.Suffix)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(x.counts)))
	for _, counted := range x.counts {
		encoded = binary.LittleEndian.AppendUint32(append(encoded, counted.account[:]...), counted.count)
	}
	encoded = binary.LittleEndian.AppendUint64(encoded, x.salt)
	for _, hashes := range x.hashes {
		encoded = binary.AppendUvarint(encoded, uint64(len(hashes)))
		for _, hash := range hashes {
			encoded = binary.LittleEndian.AppendUint32(encoded, hash)
		}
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
	x.salt, x.hashes = reader.Uint64(), &hashSet{}
	for segment := range x.hashes {
		hashes := make([]uint32, reader.Count(4))
		stored := reader.Next(4 * len(hashes))
		for index := range hashes {
			hashes[index] = binary.LittleEndian.Uint32(stored[4*index:])
		}
		if x.hashes[segment] = hashes; !slices.IsSorted(hashes) {
			reader.Fail()
		}
	}
	if len(x.firstKeys) != dataPageCount || !slices.IsSortedFunc(x.firstKeys, Key.compare) {
		reader.Fail()
	}
	return x, reader.Finish()
}

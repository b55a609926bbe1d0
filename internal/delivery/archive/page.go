package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// pageSize lets a data page fill a bundle of the log. A larger item is a page by itself.
	pageSize = 4000
	// MaxPageSize is the size limit of any page, in bytes.
	MaxPageSize = 30 << 10
	// MaxValueSize is the size limit of an item's value, in bytes.
	MaxValueSize = MaxPageSize - maxItemOverhead

	maxItemOverhead = 3 + len(identity.AccountID{}) + 8
)

// Key names an item. Several items may have the same.
type Key struct {
	Account identity.AccountID
	Suffix  uint64
}

func (k Key) compare(other Key) int {
	if k.Account != other.Account {
		return bytes.Compare(k.Account[:], other.Account[:])
	}
	return cmp.Compare(k.Suffix, other.Suffix)
}

// computeHash is not secret. A filter mixes its salt into it.
func (k Key) computeHash() uint64 {
	return fixed.Hash(fixed.Hash(binary.LittleEndian.Uint64(k.Account[:]))^binary.LittleEndian.Uint64(k.Account[8:])) ^ k.Suffix
}

// Item is a key and its value.
type Item struct {
	Key
	Value []byte
}

// appendItem appends to a data page:
//
//	2 × size of the value, plus 1 if the account follows (varint) | account (16) | suffix (8) | value
func appendItem(page []byte, item Item, namesAccount bool) []byte {
	if header := 2 * uint64(len(item.Value)); namesAccount {
		page = append(binary.AppendUvarint(page, header+1), item.Account[:]...)
	} else {
		page = binary.AppendUvarint(page, header)
	}
	return append(binary.LittleEndian.AppendUint64(page, item.Suffix), item.Value...)
}

// VisitItems calls visit for each item of account in a data page, in order. The values alias page.
func VisitItems(page []byte, account identity.AccountID, visit func(Item) error) error {
	var item Item
	for reader, isMatch := wire.NewReader(page), false; reader.Len() > 0; {
		header := min(reader.Uvarint(), 2*MaxPageSize)
		if header%2 == 1 {
			if isMatch {
				break
			}
			reader.Fill(item.Account[:])
			isMatch = item.Account == account
		}
		if item.Suffix, item.Value = reader.Uint64(), reader.Next(int(header/2)); reader.Err() != nil {
			return reader.Err()
		}
		if isMatch {
			if err := visit(item); err != nil {
				return err
			}
		}
	}
	return nil
}

package archive

import (
	"math/bits"
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

const (
	fractionBits = 22
	// maxDisplacement keeps the difference of any two values that a lookup compares within 31 bits.
	maxDisplacement = 1<<(31-fractionBits) - 2
)

// filter is an immutable set of hashes that takes 4.4 bytes for each, and contains one in 4.6 million others. A lookup
// reads one cache line or two, which matters because it asks the filter of every run.
//
// It is an ordered hash table. A hash, scaled to homeCount, has its home slot as the integer part. Its value is the low bits
// of that, and fractionBits more. The values ascend, modulo 2^32, and each is at or after its home.
type filter struct {
	salt      uint64 // a secret, so that nobody can choose keys with the same home
	homeCount uint64
	slots     []uint32
}

func (f *filter) locateHash(hash uint64) (home int, value uint32) {
	return scaleHash(fixed.Hash(hash^f.salt), f.homeCount)
}

func scaleHash(salted, homeCount uint64) (home int, value uint32) {
	integer, fraction := bits.Mul64(salted, homeCount)
	return int(integer), uint32(integer<<fractionBits | fraction>>(64-fractionBits))
}

// getEmptyValue ends every lookup that reaches a free slot.
func getEmptyValue(slot int) uint32 { return uint32(slot+1)<<fractionBits - 1 }

// buildFilter overwrites hashes.
func buildFilter(salt uint64, hashes []uint64) filter {
	for index, hash := range hashes {
		hashes[index] = fixed.Hash(hash ^ salt)
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	built := filter{salt: salt, homeCount: uint64(len(hashes)+len(hashes)/9) + 1}
	for !built.placeHashes(hashes) { // which has a probability of about e^-100
		built.homeCount *= 2
	}
	return built
}

// placeHashes reports whether each of the ascending hashes is within maxDisplacement of its home.
func (f *filter) placeHashes(hashes []uint64) bool {
	f.slots = make([]uint32, 0, f.homeCount+maxDisplacement)
	for _, hash := range hashes {
		home, value := scaleHash(hash, f.homeCount)
		if f.fillSlots(home); len(f.slots)-home > maxDisplacement {
			return false
		}
		f.slots = append(f.slots, value)
	}
	f.fillSlots(int(f.homeCount))
	return true
}

func (f *filter) fillSlots(end int) {
	for len(f.slots) < end {
		f.slots = append(f.slots, getEmptyValue(len(f.slots)))
	}
}

// containsValue takes the results of locateHash.
func (f *filter) containsValue(home int, value uint32) bool {
	for _, stored := range f.slots[home:] {
		if int32(stored-value) >= 0 {
			return stored == value
		}
	}
	return false
}

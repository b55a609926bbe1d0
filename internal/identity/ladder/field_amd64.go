//go:build !purego

package ladder

import (
	"encoding/binary"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	limbCount = 5
	limbBits  = 51
)

// element holds one number modulo p = 2^255 - 19 for each lane, in radix 2^51, lowest limb first.
// Every limb is below 2^51 + 2^15, so it fits the 52-bit multiplier. The result of an operation may
// alias its operands.
type element [limbCount][LaneCount]uint64

// workspace provides elements that start on a cache line, which Go does not offer for a variable.
// Alignment affects only speed.
type workspace struct {
	elements  [14]element // the last one is padding
	usedCount int
}

func (w *workspace) allocate() *element {
	const cacheLineSize = 64
	unaligned := unsafe.Pointer(&w.elements[:len(w.elements)-1][w.usedCount])
	w.usedCount++
	return (*element)(unsafe.Add(unaligned, -uintptr(unaligned)%cacheLineSize))
}

//go:noescape
func add(result, a, b *element)

//go:noescape
func subtract(result, a, b *element)

//go:noescape
func multiply(result, a, b *element)

// swapLanes exchanges lane i of a and b if bit i of mask is set.
//
//go:noescape
func swapLanes(a, b *element, mask uint8)

// divide sets result to a * b^(p - 2), which is a / b, or zero if b is zero.
func divide(result, a, b *element) {
	var storage workspace
	power, ones2, ones5 := storage.allocate(), storage.allocate(), storage.allocate()
	// appendBits shifts the exponent of power left by count bits, and adds that of factor.
	appendBits := func(count int, factor *element) {
		for range count {
			multiply(power, power, power)
		}
		multiply(power, power, factor)
	}
	// The exponent of onesN is N one bits. In binary, p - 2 is 250 one bits followed by 01011.
	*power = *b
	appendBits(1, b)
	*ones2 = *power
	appendBits(2, ones2)
	appendBits(1, b)
	*ones5 = *power
	for range 49 {
		appendBits(5, ones5)
	}
	appendBits(2, b)
	appendBits(3, ones2)
	multiply(result, a, power)
}

func newConstant(value uint64) (constant element) {
	for lane := range LaneCount {
		constant[0][lane] = value
	}
	return constant
}

// decodeElement ignores bit 255 of each number.
func decodeElement(numbers *Lanes) (decoded element) {
	for limb := range limbCount {
		offset := min(limb*limbBits/8, 24)
		for lane := range LaneCount {
			word := binary.LittleEndian.Uint64(numbers[lane][offset:])
			decoded[limb][lane] = word >> (limb*limbBits - 8*offset) & (1<<limbBits - 1)
		}
	}
	return decoded
}

// encode returns the canonical form of each lane.
func (e *element) encode() (numbers Lanes) {
	radix := convertWord(1 << limbBits)
	for lane := range LaneCount {
		var sum field.Element
		for limb := limbCount - 1; limb >= 0; limb-- {
			term := convertWord(e[limb][lane])
			sum.Add(sum.Multiply(&sum, &radix), &term)
		}
		numbers[lane] = [32]byte(sum.Bytes())
	}
	return numbers
}

func convertWord(word uint64) (converted field.Element) {
	var number [32]byte
	binary.LittleEndian.PutUint64(number[:], word)
	_, _ = converted.SetBytes(number[:]) // fails only for a length other than 32
	return converted
}

//go:build !purego

package ladder

import (
	"encoding/binary"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const limbCount = 10

type vector [LaneCount]uint64

// element holds one number modulo p = 2^255 - 19 for each lane, in limbs of alternately 26 and 25 bits.
//
// It is reduced if every limb is below 2^bits + 2^17. add and subtract take reduced operands, and
// give limbs below 3 * 2^bits + 2^17. The other operations take those too, and give a reduced result:
// 19 times such a limb fits the 32-bit multiplier, and each sum of terms is below 2^63.
// The result of an operation may alias its operands.
type element [limbCount]vector

// getLimbPosition returns the position of a limb's lowest bit.
func getLimbPosition(limb int) int { return (51*limb + 1) / 2 }

func getLimbRadix(limb int) uint64 { return 1 << (26 - limb%2) }

// workspace provides elements that start on a cache line, which Go does not offer for a variable.
// Alignment affects only speed.
type workspace struct {
	elements  [13]element // the last one is padding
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

//go:noescape
func square(result, a *element)

//go:noescape
func scale(result, a *element, factor uint32)

// swapLanes exchanges the lanes of a and b whose mask is all ones. The other masks must be zero.
//
//go:noescape
func swapLanes(a, b *element, masks *vector)

// divide sets result to a * b^(p - 2), which is a / b, or zero if b is zero.
func divide(result, a, b *element) {
	var storage workspace
	power, cube, block := storage.allocate(), storage.allocate(), storage.allocate()
	// appendBits shifts the exponent of power left by count bits, and adds that of factor.
	appendBits := func(count int, factor *element) {
		for range count {
			square(power, power)
		}
		multiply(power, power, factor)
	}
	// In binary, p - 2 is 250 ones followed by 01011. The run of ones grows to 2, 4, 5, 25 and 250.
	*power = *b
	appendBits(1, b)
	*cube = *power
	appendBits(2, cube)
	appendBits(1, b)
	*block = *power
	for range 4 {
		appendBits(5, block)
	}
	*block = *power
	for range 9 {
		appendBits(25, block)
	}
	appendBits(2, b)
	appendBits(3, cube)
	multiply(result, a, power)
}

// decodeElement ignores bit 255 of each number.
func decodeElement(numbers *Lanes) (decoded element) {
	for limb := range limbCount {
		offset := min(getLimbPosition(limb)/8, 24)
		for lane := range LaneCount {
			word := binary.LittleEndian.Uint64(numbers[lane][offset:])
			decoded[limb][lane] = word >> (getLimbPosition(limb) - 8*offset) & (getLimbRadix(limb) - 1)
		}
	}
	return decoded
}

// encode returns the canonical form of each lane.
func (e *element) encode() (numbers Lanes) {
	for lane := range LaneCount {
		var sum field.Element
		for limb := limbCount - 1; limb >= 0; limb-- {
			radix, term := convertWord(getLimbRadix(limb)), convertWord(e[limb][lane])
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

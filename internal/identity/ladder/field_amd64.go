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
	elements  [15]element // the last one is padding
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

// selectLanes copies the lanes of a whose mask is all ones. The other masks must be zero.
//
//go:noescape
func selectLanes(result, a *element, masks *vector)

// unpacked is an element in the representation of the scalar library.
type unpacked [LaneCount]field.Element

func (u *unpacked) pack() (packed element) {
	for lane := range u {
		number := u[lane].Bytes()
		for limb := range packed {
			offset := min(getLimbPosition(limb)/8, len(number)-8)
			word := binary.LittleEndian.Uint64(number[offset:])
			packed[limb][lane] = word >> (getLimbPosition(limb) - 8*offset) & (getLimbRadix(limb) - 1)
		}
	}
	return packed
}

func (e *element) unpack() (numbers unpacked) {
	pairRadix := convertWord(1 << 51)
	for lane := range numbers {
		sum := &numbers[lane]
		for limb := limbCount - 2; limb >= 0; limb -= 2 {
			pair := convertWord(e[limb][lane] + e[limb+1][lane]*getLimbRadix(limb))
			sum.Add(sum.Multiply(sum, &pairRadix), &pair)
		}
	}
	return numbers
}

func convertWord(word uint64) (converted field.Element) {
	var number [32]byte
	binary.LittleEndian.PutUint64(number[:], word)
	_, _ = converted.SetBytes(number[:]) // fails only for a length other than 32
	return converted
}

// divide returns the quotient of each lane, or zero where the denominator is zero. It inverts only
// the product of the denominators (Montgomery's trick).
func divide(numerators, denominators unpacked) unpacked {
	var zero, one, product field.Element
	product.Set(one.One())
	for lane := range LaneCount {
		numerator, denominator := &numerators[lane], &denominators[lane]
		isZero := denominator.Equal(&zero)
		numerator.Multiply(numerator.Select(&zero, numerator, isZero), &product)
		product.Multiply(&product, denominator.Select(&one, denominator, isZero))
	}
	inverse := product.Invert(&product)
	for lane := LaneCount - 1; lane >= 0; lane-- {
		numerators[lane].Multiply(&numerators[lane], inverse)
		inverse.Multiply(inverse, &denominators[lane])
	}
	return numerators
}

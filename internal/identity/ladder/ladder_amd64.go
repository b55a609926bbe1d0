//go:build !purego

package ladder

import (
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

// IsSupported is true if the processor can run Multiply.
var IsSupported = cpu.X86.HasAVX2

// Multiply returns X25519(scalar, (1 + y) / (1 - y)) for each lane, where y is the coordinate in an
// Ed25519 public key. The result is zero for a point of low order.
func Multiply(scalars, publicKeys *Lanes) (products Lanes) {
	var y, one field.Element
	var numerators, denominators unpacked
	for lane := range publicKeys {
		_, _ = y.SetBytes(publicKeys[lane][:]) // fails only for a length other than 32
		numerators[lane].Add(one.One(), &y)
		denominators[lane].Subtract(&one, &y)
	}
	for lane, product := range divide(runLadder(scalars, divide(numerators, denominators))) {
		products[lane] = [32]byte(product.Bytes())
	}
	return products
}

// runLadder follows RFC 7748, section 5, and uses its names. The sum of the two points does not
// depend on their order, so each conditional swap only has to select the point to double.
func runLadder(scalars *Lanes, u unpacked) (x, z unpacked) {
	const a24 = 121665
	var storage workspace
	x1, x2, z2, x3, z3 := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	a, aa, b, bb := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	c, d, da, cb, e := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	*x1, *x2 = u.pack(), element{{1, 1, 1, 1}}
	*x3, *z3 = *x1, *x2
	swaps := listSwaps(scalars)
	for position := len(swaps) - 1; position >= 0; position-- {
		add(a, x2, z2)
		subtract(b, x2, z2)
		add(c, x3, z3)
		subtract(d, x3, z3)
		multiply(da, d, a)
		multiply(cb, c, b)
		selectLanes(a, c, &swaps[position])
		selectLanes(b, d, &swaps[position])
		square(aa, a)
		square(bb, b)
		subtract(z3, da, cb)
		add(x3, da, cb)
		square(z3, z3)
		subtract(e, aa, bb)
		scale(z2, e, a24)
		multiply(x2, aa, bb)
		add(z2, z2, aa)
		multiply(z2, z2, e)
		multiply(z3, z3, x1)
		square(x3, x3)
	}
	return x2.unpack(), z2.unpack() // bit 0 of a clamped scalar is clear, so no lane is left swapped
}

// listSwaps returns masks for the lanes in which a bit of the clamped scalar differs from the next higher one.
func listSwaps(scalars *Lanes) (swaps [255]vector) {
	for lane, scalar := range scalars {
		scalar[0] &= 248
		scalar[31] |= 64
		var higher uint64
		for position := len(swaps) - 1; position >= 0; position-- {
			bit := uint64(scalar[position/8] >> (position % 8) & 1)
			swaps[position][lane], higher = -(bit ^ higher), bit
		}
	}
	return swaps
}

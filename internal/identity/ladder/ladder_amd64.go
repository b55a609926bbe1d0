//go:build !purego

package ladder

import "golang.org/x/sys/cpu"

// IsSupported is true if the processor can run Multiply.
var IsSupported = cpu.X86.HasAVX2

// Multiply returns X25519(scalar, (1 + y) / (1 - y)) for each lane, where y is the coordinate in an
// Ed25519 public key. The result is zero for a point of low order. Names follow RFC 7748, section 5.
func Multiply(scalars, publicKeys *Lanes) Lanes {
	const a24 = 121665
	var storage workspace
	x1, x2, z2, x3, z3 := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	a, aa, b, bb := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	c, d, e := storage.allocate(), storage.allocate(), storage.allocate()
	one, y := element{{1, 1, 1, 1}}, decodeElement(publicKeys)
	add(a, &one, &y)
	subtract(b, &one, &y)
	divide(x1, a, b)

	*x2, *x3, *z3 = one, *x1, one
	for position := 254; position >= 0; position-- {
		var swapped vector
		for lane := range swapped {
			swapped[lane] = -(getClampedBit(&scalars[lane], position) ^ getClampedBit(&scalars[lane], position+1))
		}
		swapLanes(x2, x3, &swapped)
		swapLanes(z2, z3, &swapped)

		add(a, x2, z2)
		subtract(b, x2, z2)
		add(c, x3, z3)
		subtract(d, x3, z3)
		multiply(d, d, a)
		multiply(c, c, b)
		square(aa, a)
		square(bb, b)
		add(x3, d, c)
		subtract(z3, d, c)
		subtract(e, aa, bb)
		square(z3, z3)
		scale(z2, e, a24)
		square(x3, x3)
		add(z2, z2, aa)
		multiply(x2, aa, bb)
		multiply(z3, z3, x1)
		multiply(z2, z2, e)
	}
	divide(x2, x2, z2) // bit 0 of a clamped scalar is clear, so no lane is left swapped
	return x2.encode()
}

func getClampedBit(scalar *[32]byte, position int) uint64 {
	switch {
	case position == 254:
		return 1
	case position < 3 || position == 255:
		return 0
	}
	return uint64(scalar[position/8] >> (position % 8) & 1)
}

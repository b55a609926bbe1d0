//go:build !purego

package ladder

import "golang.org/x/sys/cpu"

// IsSupported is true if the processor can run Multiply.
var IsSupported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// Multiply returns X25519(scalar, (1 + y) / (1 - y)) for each lane, where y is the coordinate in an
// Ed25519 public key. The result is zero for a point of low order. Names follow RFC 7748, section 5.
func Multiply(scalars, publicKeys *Lanes) Lanes {
	var storage workspace
	x1, x2, z2, x3, z3 := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	a, aa, b, bb := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	c, d, e, a24 := storage.allocate(), storage.allocate(), storage.allocate(), storage.allocate()
	one, y := newConstant(1), decodeElement(publicKeys)
	add(a, &one, &y)
	subtract(b, &one, &y)
	divide(x1, a, b)

	*x2, *x3, *z3, *a24 = one, *x1, one, newConstant(121665)
	var previous, swapped uint8
	for position := 254; position >= 0; position-- {
		current := gatherClampedBits(scalars, position)
		previous, swapped = current, current^previous
		swapLanes(x2, x3, swapped)
		swapLanes(z2, z3, swapped)

		add(a, x2, z2)
		subtract(b, x2, z2)
		add(c, x3, z3)
		subtract(d, x3, z3)
		multiply(d, d, a)
		multiply(c, c, b)
		multiply(aa, a, a)
		multiply(bb, b, b)
		add(x3, d, c)
		subtract(z3, d, c)
		subtract(e, aa, bb)
		multiply(z3, z3, z3)
		multiply(z2, e, a24)
		multiply(x3, x3, x3)
		add(z2, z2, aa)
		multiply(x2, aa, bb)
		multiply(z3, z3, x1)
		multiply(z2, z2, e)
	}
	divide(x2, x2, z2) // bit 0 of a clamped scalar is clear, so no lane is left swapped
	return x2.encode()
}

// gatherClampedBits returns a mask whose bit i is the bit at position of lane i's clamped scalar.
func gatherClampedBits(scalars *Lanes, position int) (mask uint8) {
	switch {
	case position == 254:
		return 0xff
	case position < 3:
		return 0
	}
	for lane := range scalars {
		mask |= scalars[lane][position/8] >> (position % 8) & 1 << lane
	}
	return mask
}

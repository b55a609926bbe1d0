// Package fixed provides elementary functions of integers. Unlike package math, they return the
// same bits on every architecture. "Qn" denotes a fixed-point value with n fractional bits.
package fixed

import (
	"math"
	"math/bits"
)

const (
	// One is 1.0 in Q62.
	One uint64 = 1 << 62
	// HalfPi is π/2 in Q62, rounded down.
	HalfPi uint64 = 0x6487ed5110b4611a
	// Ln2 is the natural logarithm of 2 in Q62, rounded down.
	Ln2 uint64 = 0x2c5c85fdf473de6a
)

// Mul returns floor(value * factor / 2^62): value scaled by a Q62 factor. The result must be below 2^64.
func Mul(value, factor uint64) uint64 {
	high, low := bits.Mul64(value, factor)
	return high<<2 | low>>62
}

// Sqrt returns floor(sqrt(value)).
func Sqrt(value uint64) uint64 {
	// The floating-point root is only a first guess, so the result is the same on every architecture.
	root := min(uint64(math.Sqrt(float64(value))), math.MaxUint32)
	for root*root > value {
		root--
	}
	for root < math.MaxUint32 && (root+1)*(root+1) <= value {
		root++
	}
	return root
}

// Log2 returns the base-2 logarithm of a nonzero value with fractionBits (at most 56) fractional
// bits, rounded down. Each squaring of the mantissa yields one bit.
func Log2(value uint64, fractionBits int) uint64 {
	result := uint64(bits.Len64(value) - 1)
	mantissa := value << bits.LeadingZeros64(value) >> 1 // Q62, in [1, 2)
	for range fractionBits {
		mantissa = Mul(mantissa, mantissa)
		bit := mantissa >> 63
		mantissa >>= bit
		result = result<<1 | bit
	}
	return result
}

// Sin returns the sine of x, for x in [0, HalfPi]. Both are Q62.
func Sin(x uint64) uint64 {
	sums := sumTaylorTerms(x)
	return min(One, sums[1]-sums[3])
}

// SinhCosh returns the hyperbolic sine and cosine of x, for x in [0, HalfPi]. All are Q62.
func SinhCosh(x uint64) (sinh, cosh uint64) {
	sums := sumTaylorTerms(x)
	return sums[1] + sums[3], sums[0] + sums[2]
}

// sumTaylorTerms returns the sums of x^k / k!, grouped by k mod 4.
func sumTaylorTerms(x uint64) (sums [4]uint64) {
	for k, term := uint64(0), One; term != 0; k++ {
		sums[k%4] += term
		term = Mul(term, x) / (k + 1)
	}
	return sums
}

// Hash returns the first output of the SplitMix64 generator seeded with value. It is a bijection
// with good avalanche, for reproducible pseudo-random choices; it is not cryptographic.
func Hash(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

package geometry

import (
	"math"
	"math/bits"
)

// Distance is an order-preserving code of a hyperbolic distance d. It is 0 only between equal
// addresses. It encodes the left side of the hyperbolic law of haversines,
//
//	sinh²(d/2) = sinh²((r1 - r2)/2) + sinh(r1) sinh(r2) sin²(gap/2),
//
// which has no subtraction and so stays accurate for adjacent angles. The sum is a 128-bit Q56
// integer; the code is its bit length in the top byte, then its 56 leading bits.
type Distance uint64

// MaxDistance exceeds the distance between any two addresses.
const MaxDistance Distance = math.MaxUint64

const (
	mantissaBits    = 56
	sumFractionBits = 56
)

// Float64 returns the hyperbolic distance, for display.
func (d Distance) Float64() float64 {
	bitLength, mantissa := int(d>>mantissaBits), d&(1<<mantissaBits-1)
	return 2 * math.Asinh(math.Sqrt(math.Ldexp(float64(mantissa), bitLength-mantissaBits-sumFractionBits)))
}

// ShiftLeft multiplies the encoded sum by 2^bitCount. d must be the distance between two distinct
// addresses, and bitCount at most 127.
func (d Distance) ShiftLeft(bitCount uint8) Distance { return d + Distance(bitCount)<<mantissaBits }

// Target is an address prepared for repeated distance computations.
type Target struct {
	address    Address
	radius     Radius // clamped to DiskRadius
	sinhRadius uint64 // Q30
}

// NewTarget prepares address as a target.
func NewTarget(address Address) Target {
	radius := min(address.Radius, DiskRadius)
	return Target{address: address, radius: radius, sinhRadius: computeHalfSinh(2 * radius)}
}

// DistanceFrom returns the distance from address to the target. It is symmetric.
func (t *Target) DistanceFrom(address Address) Distance {
	if address == t.address {
		return 0
	}
	radius := min(address.Radius, DiskRadius)
	radialGap := max(radius, t.radius) - min(radius, t.radius)
	return max(1, t.computeDistance(radius, radialGap, AngularGap(address.Angle, t.address.Angle)))
}

// LowerBound returns a value that does not exceed DistanceFrom of any address whose radius is at
// least minRadius and whose angular gap to the target is at least gap.
func (t *Target) LowerBound(minRadius Radius, gap Angle) Distance {
	radius := min(minRadius, DiskRadius)
	return t.computeDistance(radius, max(radius, t.radius)-t.radius, min(gap, HalfTurn))
}

// computeDistance is non-decreasing in each parameter, which is what makes LowerBound a bound.
func (t *Target) computeDistance(radius, radialGap Radius, gap Angle) Distance {
	// sinh(DiskRadius) < 2^34, so each Q28 factor is below 2^62 and the sum is below 2^125.
	sine := computeHalfSine(gap)
	first, _ := bits.Mul64(t.sinhRadius, sine)
	second, _ := bits.Mul64(computeHalfSinh(2*radius), sine)
	radial := computeHalfSinh(radialGap) >> 2

	angularHigh, angularLow := bits.Mul64(first, second)
	radialHigh, radialLow := bits.Mul64(radial, radial)
	low, carry := bits.Add64(angularLow, radialLow, 0)
	return encodeDistance(angularHigh+radialHigh+carry, low)
}

func encodeDistance(high, low uint64) Distance {
	width := uint64(128)
	if high == 0 {
		high, low, width = low, 0, 64
	}
	zeros := uint64(bits.LeadingZeros64(high))
	leading := high<<zeros | low>>(64-zeros)
	return Distance((width-zeros)<<mantissaBits | leading>>(64-mantissaBits))
}

package geometry

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

const referencePrecision = 256

func newBigFloat(value float64) *big.Float {
	return new(big.Float).SetPrec(referencePrecision).SetFloat64(value)
}

// sumSeries returns (sinh x, cosh x) for sign 1 and (sin x, cos x) for sign -1.
func sumSeries(x *big.Float, sign float64) (odd, even *big.Float) {
	odd, even = newBigFloat(0), newBigFloat(0)
	term := newBigFloat(1)
	for k := 0.0; k < 200; k += 2 {
		even.Add(even, term)
		term.Mul(term, x).Quo(term, newBigFloat(k+1))
		odd.Add(odd, term)
		term.Mul(term, x).Quo(term, newBigFloat(sign*(k+2)))
	}
	return odd, even
}

// computeReferenceDistance evaluates the hyperbolic law of cosines in 256-bit floating point.
func computeReferenceDistance(a, b Address) float64 {
	sinhA, coshA := sumSeries(newBigFloat(a.Radius.Float64()), 1)
	sinhB, coshB := sumSeries(newBigFloat(b.Radius.Float64()), 1)
	_, cosine := sumSeries(newBigFloat(AngularGap(a.Angle, b.Angle).Float64()), -1)
	coshDistance := coshA.Mul(coshA, coshB).Sub(coshA, sinhA.Mul(sinhA, sinhB).Mul(sinhA, cosine))
	excess, _ := coshDistance.Sub(coshDistance, newBigFloat(1)).Float64()
	return 2 * math.Asinh(math.Sqrt(max(0, excess)/2))
}

// generatePair returns addresses whose angular gap is uniform on a logarithmic scale.
func generatePair(random *rand.Rand) (a, b Address) {
	a = Address{Radius(random.Uint32N(uint32(DiskRadius) + 1)), Angle(random.Uint32())}
	b = Address{Radius(random.Uint32N(uint32(DiskRadius) + 1)), a.Angle + Angle(random.Uint32()>>random.UintN(33))}
	if random.UintN(4) == 0 {
		b.Radius = a.Radius
	}
	return a, b
}

func measureDistance(a, b Address) Distance {
	target := NewTarget(a)
	return target.DistanceFrom(b)
}

func TestDistanceMatchesHighPrecisionReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pairs := [][2]Address{
		{{DiskRadius, 0}, {DiskRadius, HalfTurn}},
		{{DiskRadius, 0}, {DiskRadius, math.MaxUint32}},
		{{0, 0}, {DiskRadius, 7}},
		{{0, 0}, {0, 7}},
	}
	for range 2000 {
		a, b := generatePair(random)
		pairs = append(pairs, [2]Address{a, b})
	}
	for _, pair := range pairs {
		a, b := pair[0], pair[1]
		distance, expected := measureDistance(a, b), computeReferenceDistance(a, b)
		if math.Abs(distance.Float64()-expected) > 1e-6 {
			t.Fatalf("distance(%v, %v) = %.9f, expected %.9f", a, b, distance.Float64(), expected)
		}
		if distance != measureDistance(b, a) || (distance == 0) != (a == b) || distance == MaxDistance {
			t.Fatalf("distance(%v, %v) = %#x, reverse %#x", a, b, distance, measureDistance(b, a))
		}
	}
}

func TestLowerBoundNeverExceedsDistance(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 200000 {
		a, b := generatePair(random)
		if random.UintN(16) == 0 {
			b.Radius = Radius(random.Uint32())
		}
		target, gap := NewTarget(a), AngularGap(a.Angle, b.Angle)
		minRadius, minGap := b.Radius-b.Radius>>random.UintN(33), gap-gap>>random.UintN(33)
		if bound := target.LowerBound(minRadius, minGap); bound > target.DistanceFrom(b) {
			t.Fatalf("LowerBound(%d, %d) = %#x exceeds distance(%v, %v)", minRadius, minGap, bound, a, b)
		}
	}
}

func TestTablesAreMonotonic(t *testing.T) {
	for x := range 2 * DiskRadius {
		if computeHalfSinh(x) >= computeHalfSinh(x+1) {
			t.Fatalf("computeHalfSinh does not increase at %d", x)
		}
	}
	for gap := sineStep; gap <= HalfTurn; gap += sineStep {
		if computeHalfSine(gap-1) > computeHalfSine(gap) {
			t.Fatalf("computeHalfSine decreases at %d", gap)
		}
	}
}

func BenchmarkDistanceFrom(b *testing.B) {
	random := rand.New(rand.NewPCG(3, 3))
	var addresses [1024]Address
	for index := range addresses {
		addresses[index] = Address{DiskRadius - Radius(random.Uint32N(uint32(4*RadiusUnit))), Angle(random.Uint32())}
	}
	target := NewTarget(addresses[0])
	for index := 0; b.Loop(); index++ {
		target.DistanceFrom(addresses[index%len(addresses)])
	}
}

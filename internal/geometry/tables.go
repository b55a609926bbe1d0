package geometry

import "mosaiccommons.example/hypermesh/internal/fixed"

const (
	sineIntervals = 1024
	sineStep      = HalfTurn / sineIntervals
	fineSteps     = 512
	coarseSteps   = 2*DiskRadius/fineSteps + 1
)

type sinhCosh struct{ sinh, cosh uint64 }

// The tables total 22 KiB and are filled from integer series, never from package math.
var (
	sineTable   [sineIntervals + 2]uint64 // Q62; the last entry pads the interpolation at HalfTurn
	fineTable   [fineSteps]sinhCosh       // Q62, in steps of half a radius unit
	coarseTable [coarseSteps]sinhCosh     // Q30, in steps of fineSteps fine steps
)

func init() {
	for index := range uint64(sineIntervals) {
		sineTable[index] = fixed.Sin(fixed.HalfPi / sineIntervals * index)
	}
	sineTable[sineIntervals], sineTable[sineIntervals+1] = fixed.One, fixed.One

	const fineStep = fixed.One / uint64(2*RadiusUnit)
	for index := range uint64(fineSteps) {
		fineTable[index].sinh, fineTable[index].cosh = fixed.SinhCosh(fineStep * index)
	}
	stepSinh, stepCosh := fixed.SinhCosh(fineStep * fineSteps)
	value := sinhCosh{cosh: 1 << 30}
	for index := range coarseTable {
		coarseTable[index] = value
		value = sinhCosh{
			sinh: fixed.Mul(value.sinh, stepCosh) + fixed.Mul(value.cosh, stepSinh),
			cosh: fixed.Mul(value.cosh, stepCosh) + fixed.Mul(value.sinh, stepSinh),
		}
	}
}

// computeHalfSine returns sin(gap/2) in Q62 by linear interpolation, which is monotonic and has a
// relative error below 4e-7.
func computeHalfSine(gap Angle) uint64 {
	lower, upper := sineTable[gap/sineStep], sineTable[gap/sineStep+1]
	return lower + (upper-lower)/uint64(sineStep)*uint64(gap%sineStep)
}

// computeHalfSinh returns sinh(x/2) in Q30 for x up to 2*DiskRadius, by the addition formula.
func computeHalfSinh(x Radius) uint64 {
	coarse, fine := &coarseTable[x/fineSteps], &fineTable[x%fineSteps]
	return fixed.Mul(coarse.sinh, fine.cosh) + fixed.Mul(coarse.cosh, fine.sinh)
}

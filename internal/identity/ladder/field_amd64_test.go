//go:build !purego

package ladder

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

const limbLimit = 1<<limbBits + 1<<15

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// generateElement favours the limbs at which a carry or a bound could go wrong.
func generateElement(random *rand.Rand) (generated element) {
	edges := []uint64{0, 1, 1<<limbBits - 19, 1<<limbBits - 1, 1 << limbBits, limbLimit - 1}
	for limb := range generated {
		for lane := range LaneCount {
			if generated[limb][lane] = random.Uint64N(limbLimit); random.IntN(LaneCount-1) < lane {
				generated[limb][lane] = edges[random.IntN(len(edges))]
			}
		}
		generated[limb][1] = limbLimit - 1 - random.Uint64N(2)
	}
	return generated
}

func evaluateLane(e *element, lane int) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb[lane]))
	}
	return value
}

func TestOperationsMatchBigIntegersAndKeepLimbsBounded(t *testing.T) {
	if !IsSupported {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	divideIntegers := func(result, a, b *big.Int) *big.Int {
		return result.Mul(a, result.Exp(b, new(big.Int).Sub(modulus, big.NewInt(2)), modulus))
	}
	for _, operation := range []struct {
		name       string
		apply      func(result, a, b *element)
		reference  func(result, a, b *big.Int) *big.Int
		roundCount int
	}{
		{"add", add, (*big.Int).Add, 10000},
		{"subtract", subtract, (*big.Int).Sub, 10000},
		{"multiply", multiply, (*big.Int).Mul, 10000},
		{"divide", divide, divideIntegers, 200},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range operation.roundCount {
			a, b := generateElement(random), generateElement(random)
			result := a
			operation.apply(&result, &result, &b)
			for lane, encoded := range result.encode() {
				expected := operation.reference(new(big.Int), evaluateLane(&a, lane), evaluateLane(&b, lane))
				slices.Reverse(encoded[:])
				isUnbounded := slices.ContainsFunc(result[:], func(limb [LaneCount]uint64) bool { return limb[lane] >= limbLimit })
				if isUnbounded || new(big.Int).SetBytes(encoded[:]).Cmp(expected.Mod(expected, modulus)) != 0 {
					t.Fatalf("%s(%x, %x) = %x, expected %x in lane %d", operation.name, a, b, result, expected, lane)
				}
			}
		}
	}
}

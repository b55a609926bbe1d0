//go:build !purego

package ladder

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// getLimbLimit takes a multiple of 1 for a reduced element, and 3 for a sum or difference.
func getLimbLimit(limb int, multiple uint64) uint64 { return multiple*getLimbRadix(limb) + 1<<17 }

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// generateElement favours the limbs at which a carry or a bound could go wrong.
func generateElement(random *rand.Rand, multiple uint64) (generated element) {
	for limb := range generated {
		radix, limit := getLimbRadix(limb), getLimbLimit(limb, multiple)
		edges := []uint64{0, 1, radix - 19, radix - 1, radix, limit - 1}
		generated[limb] = vector{random.Uint64N(limit), edges[random.IntN(len(edges))], limit - 1, (limit - 1) * random.Uint64N(2)}
	}
	return generated
}

func evaluateLane(e *element, lane int) *big.Int {
	sum := new(big.Int)
	for limb := range e {
		term := new(big.Int).SetUint64(e[limb][lane])
		sum.Add(sum, term.Lsh(term, uint(getLimbPosition(limb))))
	}
	return sum
}

func isWithinLimits(e *element, multiple uint64) bool {
	for limb := range e {
		if slices.Max(e[limb][:]) >= getLimbLimit(limb, multiple) {
			return false
		}
	}
	return true
}

func TestOperationsMatchBigIntegersAndKeepLimbsBounded(t *testing.T) {
	if !IsSupported {
		t.Skip("the processor has no AVX2")
	}
	for _, operation := range []struct {
		name                            string
		apply                           func(result, a, b *element)
		reference                       func(result, a, b *big.Int) *big.Int
		operandMultiple, resultMultiple uint64
	}{
		{"add", add, (*big.Int).Add, 1, 3},
		{"subtract", subtract, (*big.Int).Sub, 1, 3},
		{"multiply", multiply, (*big.Int).Mul, 3, 1},
		{
			"square", func(result, a, _ *element) { square(result, a) },
			func(result, a, _ *big.Int) *big.Int { return result.Mul(a, a) }, 3, 1,
		},
		{
			"scale", func(result, a, _ *element) { scale(result, a, math.MaxUint32) },
			func(result, a, _ *big.Int) *big.Int { return result.Mul(a, big.NewInt(math.MaxUint32)) }, 3, 1,
		},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range 10000 {
			a, b := generateElement(random, operation.operandMultiple), generateElement(random, operation.operandMultiple)
			result := a
			operation.apply(&result, &result, &b)
			for lane, number := range result.unpack() {
				encoded := number.Bytes()
				expected := operation.reference(new(big.Int), evaluateLane(&a, lane), evaluateLane(&b, lane))
				slices.Reverse(encoded)
				if !isWithinLimits(&result, operation.resultMultiple) || new(big.Int).SetBytes(encoded).Cmp(expected.Mod(expected, modulus)) != 0 {
					t.Fatalf("%s(%x, %x) = %x, expected %x in lane %d", operation.name, a, b, result, expected, lane)
				}
			}
		}
	}
}
